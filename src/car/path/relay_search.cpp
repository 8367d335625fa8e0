#include "car/path/relay_search.h"

namespace sidelink::car {

using enum Trouble;

// A padded sounding is dear, and if none passes, it is seldom the relays that mind a datagram's size. So a
// relay that has had so many waits this long for the next.
constexpr std::array<Duration, 4> kPaddedGaps{0s, kRoundGap, 6s, 30s};

void RelaySearch::note_tried(SiteId site, Instant trouble_since, Instant now) {
  Rival& rival = rivals_[site];
  if (rival.tried < trouble_since) rival.padded_soundings = 0;
  rival.tried = tried_at_ = now;
  rival.answered = false;
}

Instant RelaySearch::all_tried(SiteId in_use, Instant since) const {
  Instant last = kLongAgo;
  for (const SiteId site : link_.candidates(stream_)) {
    if (site != in_use) last = std::max(last, tried_since(site, since) ? rival(site).tried : kNever);
  }
  return last;
}

int64_t RelaySearch::reach(SiteId site) const {
  if (!link_.in_reach(link_.home(), site)) return -1;
  return std::ranges::count_if(homes_, [&](SiteId home) { return link_.in_reach(home, site); });
}

bool RelaySearch::misplaced(SiteId in_use, Instant now) const {
  if (in_use == link_.home() && reach(in_use) == std::ssize(homes_)) return false;
  return std::ranges::any_of(link_.candidates(stream_),
                             [&](SiteId site) { return would_do(site, in_use, kMisplaced, now); });
}

// A silent relay may only have restarted, so it takes a turn itself.
bool RelaySearch::would_do(SiteId site, SiteId in_use, Trouble trouble, Instant now) const {
  if (trouble == kNone || site == in_use) return trouble == kSilent;
  if (trouble >= kDoubted) return true;
  if (reach(site) != reach(in_use)) return reach(site) > reach(in_use);
  return trouble == kAstray || (site == link_.home() && now >= rival(site).shunned);
}

std::pair<SiteId, Instant> RelaySearch::next_try(SiteId in_use, Trouble trouble, Instant since,
                                                 Instant now) const {
  std::vector<SiteId> sites = link_.candidates(stream_);
  std::ranges::stable_sort(sites, {}, [&](SiteId site) {
    const Instant failed =
        rival(site).answered && !rival(site).slow ? kLongAgo : rival(site).tried + kFailoverMax;
    return std::tuple(site == in_use, -reach(site), std::max({rival(site).shunned, failed, now}),
                      site != left_last_);
  });
  // Only these two are sure to be the relay's own fault. The others may last for as long as the stream.
  const Duration gap_max = trouble >= kUnfit ? kRoundGap : 2 * kRoundGap;
  const Instant from = tried_at_ + kTryGap;
  std::pair first{kNoSite, kNever};
  for (const SiteId site : sites) {
    const Duration gap_min = trouble < kDoubted ? kRoundGap : rival(site).answered ? kMoveWait : kRepeatGap;
    const int padded =
        trouble == kAstray ? std::min<int>(rival(site).padded_soundings, kPaddedGaps.size() - 1) : 0;
    const Duration gap_padded = kPaddedGaps.at(padded);
    const Instant due =
        repeat_at(rival(site).tried, since, std::max(gap_min, gap_padded), std::max(gap_max, gap_padded));
    if (due < first.second && would_do(site, in_use, trouble, now)) first = {site, due};
  }
  return {first.first, std::max(first.second, from)};
}

}  // namespace sidelink::car
