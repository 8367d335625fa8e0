#include "lab/check/channel_use.h"

#include <algorithm>

namespace sidelink::lab::check {
namespace {

using namespace record;

// A stream has its place a little before its first frame is on the air.
constexpr Duration kBeginsWithin = 1s;

template <typename Record>
const Record* newest_by(std::span<const Record> records, CarId car, Instant at) {
  const auto from = std::make_reverse_iterator(std::ranges::upper_bound(records, at, {}, &Record::at));
  const auto found = std::ranges::find(from, records.rend(), car, &Record::car);
  return found == records.rend() ? nullptr : &*found;
}

}  // namespace

const Claimed* ChannelUse::claim_at(CarId car, Instant at) const { return newest_by(claims_, car, at); }

const Crowd* ChannelUse::crowd_at(CarId car, Instant at) const {
  return newest_by(crowds_, car, at + kCrowdSlot);
}

bool ChannelUse::was_full(CarId car, Instant at) const {
  for (Instant time = at + kBeginsWithin; time >= at - kCrowdSlot; time -= kCrowdSlot) {
    if (const Crowd* crowd = crowd_at(car, time); crowd != nullptr && crowd->full) return true;
  }
  return false;
}

// A car claims a standing just after the frame at which it came by it.
bool ChannelUse::waits(CarId car, Instant capture) const {
  const auto says_so = [&](Instant at) {
    const Claimed* claim = claim_at(car, at);
    return claim != nullptr && claim->standing == Standing::kWaiting;
  };
  return (says_so(capture) || says_so(capture + 2 * kFrameDeadline)) && was_full(car, capture);
}

bool ChannelUse::is_ending_its_wait(CarId car, Instant earlier, Instant capture) const {
  const Claimed* then = claim_at(car, capture);
  return then != nullptr && then->standing == Standing::kWaiting && then->at <= earlier &&
         claim_at(car, capture + 2 * kFrameDeadline)->standing >= Standing::kSending;
}

bool ChannelUse::has_company(CarId car, Instant at) const {
  const auto accompanied = [&](Instant time) {
    const Crowd* crowd = crowd_at(car, time);
    return crowd != nullptr && crowd->streams_in_earshot > 0;
  };
  return accompanied(at) || accompanied(at - 1s);
}

double ChannelUse::fair_frame_bytes(CarId car, Instant capture, double sent_bytes, double nominal_bytes,
                                    double fps) const {
  const Crowd* crowd = crowd_at(car, capture);
  if (crowd == nullptr) return nominal_bytes;
  return std::min(nominal_bytes, std::max(sent_bytes, static_cast<double>(crowd->equal_bytes_per_s) / fps));
}

}  // namespace sidelink::lab::check
