#include "ledger/billing/stream_costs.h"

#include "wire/usage.h"

namespace sidelink::ledger {

StreamCosts::Key StreamCosts::key_of(const BillLine& line) const {
  return {shown_.car ? line.car : CarId{}, shown_.stream ? line.stream : StreamId{},
          shown_.site ? line.site : SiteId{}, shown_.day || shown_.month ? line.day : Day{}};
}

void StreamCosts::add(const BillLine& line) {
  const StreamId name = on_day(line.stream, Day{});
  const Video& video = line.video;
  Stream& stream = streams_[name];
  stream.billed += line.billed.total();
  stream.stream_bytes += video.stream_bytes;
  stream.rescued += video.rescued;
  stream.due += video.due;
  if (video.stream_bytes + video.due + video.rescued > 0 && car_.value_or(line.car) == line.car &&
      site_.value_or(line.site) == line.site)
    parts_.push_back({video.stream_bytes, video.rescued, video.due, name, key_of(line)});
}

void StreamCosts::finish() {
  for (const Part& part : std::exchange(parts_, {})) {
    const Stream& stream = streams_.at(part.stream);
    const auto share_out = [&](std::optional<double>& sum, uint64_t amount, uint64_t whole) {
      if (amount == 0) return;
      if (same_stream(part.stream, wire::kManyStreams)) sum.reset();
      if (sum)
        *sum += static_cast<double>(stream.billed) * static_cast<double>(amount) / static_cast<double>(whole);
    };
    for (StreamCost* cost : {&lines_[part.shown], &total_}) {
      share_out(cost->of_video, part.stream_bytes, stream.stream_bytes);
      // A stream that rescued nothing still paid for the chance.
      stream.rescued > 0 ? share_out(cost->of_rescues, part.rescued, stream.rescued)
                         : share_out(cost->of_rescues, part.due, stream.due);
    }
  }
  streams_.clear();
}

StreamCost StreamCosts::of(const BillLine& line) const {
  const auto found = lines_.find(key_of(line));
  return found == lines_.end() ? StreamCost{{}, {}} : found->second;
}

}  // namespace sidelink::ledger
