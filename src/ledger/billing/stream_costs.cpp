#include "ledger/billing/stream_costs.h"

#include "wire/usage.h"

namespace sidelink::ledger {

void StreamCosts::add(const BillLine& line) {
  Cost& cost = streams_[{line.stream, line.site, line.day}];
  cost.billed += line.billed.total();
  if (line.video.stream_bytes > cost.stream_bytes) cost = {cost.billed, line.video.stream_bytes, line.car};
}

StreamCosts::Part StreamCosts::shown_part(StreamId stream, SiteId site, Day day) const {
  return {shown_.stream ? stream : StreamId{}, site, day};
}

void StreamCosts::finish() {
  for (const auto& [part, cost] : std::exchange(streams_, {})) {
    if (cost.stream_bytes == 0) continue;
    const auto& [stream, site, day] = part;
    for (auto* sum : {&lines_.try_emplace({cost.sender, shown_part(stream, site, day)}, 0).first->second,
                      &totals_.try_emplace(cost.sender, 0).first->second}) {
      if (same_stream(stream, wire::kManyStreams)) sum->reset();
      if (*sum) **sum += cost.billed;
    }
  }
}

std::optional<uint64_t> StreamCosts::of(CarId sender, const BillLine& line) const {
  const auto found = lines_.find({sender, shown_part(line.stream, line.site, line.day)});
  return found == lines_.end() ? std::nullopt : found->second;
}

std::optional<uint64_t> StreamCosts::total_of(CarId sender) const {
  const auto found = totals_.find(sender);
  return found == totals_.end() ? std::nullopt : found->second;
}

}  // namespace sidelink::ledger
