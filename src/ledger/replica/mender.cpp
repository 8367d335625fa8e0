#include "ledger/replica/mender.h"

namespace sidelink::ledger {
namespace {

constexpr Duration kRest = 5s;  // once every home has been tried

}  // namespace

void Mender::review(std::span<const DayLabel> lacking) {
  std::erase_if(tries_, [&](const auto& each) {
    return each.second.next != kNever &&
           !std::ranges::binary_search(lacking, each.first, {}, &DayLabel::shard);
  });
  while (!lacking.empty() && context_.errand_driver) {
    const auto files = std::ranges::equal_range(lacking, lacking.front().shard, {}, &DayLabel::shard);
    fetch(files.front().shard, files.front().day(), files.back().day());
    lacking = lacking.subspan(files.size());
  }
}

// A disk can have files of shards that are not at home on it, whose homes it does not greet.
void Mender::fetch(Shard shard, Day first, Day last) {
  Tries& tries = tries_[shard];
  std::vector<SiteId> sources = context_.layout.epoch(shard).homes;
  std::erase_if(sources, [&](SiteId site) {
    return site == context_.self || (context_.at_home[shard] && !roster_.reachable(site));
  });
  if (context_.now < tries.next || sources.empty()) return;
  const SiteId source = sources[(shard + tries.count++) % sources.size()];
  const Duration rest = tries.count % sources.size() == 0 ? kRest : 0s;
  tries.next = kNever;
  context_.send_errand({0, shard, source, first, last},
                       [this, shard, rest] { tries_[shard].next = context_.now + rest; });
}

}  // namespace sidelink::ledger
