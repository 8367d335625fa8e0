#include "car/channel/station_limit.h"

#include <algorithm>

namespace sidelink::car {
namespace {

// A datagram may wait for its turn and for the radio, and so be on the air in a later second.
constexpr Duration kCountedFor = 1s + 70ms;

// Video stops at this part of the limit, and aims at a lower one, since frames vary.
constexpr double kVideoPart = 0.94;
constexpr double kVideoPartAimed = 0.8;
constexpr Duration kAheadBorne = 40ms;

// From this busy share on, a station sends for one part in kSteepness x (busy - kBusy) / busy of the time.
constexpr double kBusy = 0.62;
constexpr double kSteepness = 4000;

}  // namespace

void StationLimit::note_busy(double busy_share) {
  share_ = busy_share > kBusy ? std::min(share_most_, busy_share / (kSteepness * (busy_share - kBusy)))
                              : share_most_;
}

double StationLimit::video_share() const { return kVideoPartAimed * share_; }

// A datagram counts by the share that held when it was sent, so a fall slows the car and does not silence it.
bool StationLimit::has_room(Duration airtime, double share, Instant now) {
  for (; !sent_.empty() && now - sent_.front().first > kCountedFor; sent_.pop_front())
    taken_ -= sent_.front().second;
  return to_seconds(taken_) * share_ / share_most_ + to_seconds(airtime) <= share;
}

bool StationLimit::take(Duration airtime, Instant now) {
  if (!has_room(airtime, share_, now)) return false;
  taken_ += sent_.emplace_back(now, from_ms(to_ms(airtime) * (share_most_ / share_))).second;
  paid_until_ =
      std::min(std::max(paid_until_, now) + from_seconds(to_seconds(airtime) / video_share()), now + 1s);
  return true;
}

bool StationLimit::is_ahead(Instant now) const { return paid_until_ - now > kAheadBorne; }

bool StationLimit::has_room_for_video(Duration airtime, Instant now) {
  return has_room(airtime, kVideoPart * share_, now);
}

}  // namespace sidelink::car
