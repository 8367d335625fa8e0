#include "relay/lobby.h"

namespace sidelink::relay {

// One that is too old for an answer, as after a pause, is only counted, which costs little.
bool Lobby::keeps(const Address& from, ByteView datagram, Moment moment) {
  if ((waiting_.empty() && !lags_) || moment.waited_max() > kLife) return false;
  if (waiting_.size() < kPlaces && datagram.size() <= wire::kDatagramBytesMax)
    waiting_.push_back({from, Bytes(datagram.begin(), datagram.end()), moment});
  else
    counters_.add(Counter::kAttachesShed);
  return true;
}

std::optional<Lobby::Attach> Lobby::take(bool behind, Instant now) {
  // A few that are left over from a pause are all counted.
  for (; waiting_.size() > kAtOnceMax && now - waiting_.front().moment.arrived > kLife; waiting_.pop_front())
    counters_.add(Counter::kAttachesShed);
  if (waiting_.empty() || now < free_at_ + (behind ? kBusyGap : kGap)) return {};
  free_at_ = behind ? now : std::max(free_at_, now - kAtOnceMax * kGap) + kGap;
  Attach first = std::move(waiting_.front());
  waiting_.pop_front();
  first.moment.now = now;
  counters_.add(Counter::kAttachesDelayed);
  return first;
}

}  // namespace sidelink::relay
