#include "media/picture/sensor_counter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace sidelink::media {
namespace {

constexpr double kRateMax = 240;  // until it has been measured
constexpr double kRateSlack = 2;
constexpr double kQueuedMax = 4;        // pictures, which may come with any timestamps
constexpr uint64_t kBufferedMax = 256;  // counts: a driver's 32 buffers, of every eighth exposure
constexpr uint64_t kEarlierMax = 4096;  // counts of a loop that began before the first one that we were given
constexpr Duration kPaceLasts = 3s;

}  // namespace

double SensorCounter::reach(Duration time) const {
  const double rate = seconds_ < 1 ? kRateMax : kRateSlack * counted_ / seconds_;
  return kQueuedMax * (steps_ > 0 ? counted_ / steps_ : 1) + rate * to_seconds(time);
}

Count SensorCounter::judge(uint32_t count, int bits, Instant capture) {
  const Reading now{count, std::max(capture, last_.at)};
  const Reading last = std::exchange(last_, now);
  if (last.at == kLongAgo) {
    newest_ = now;
    return Count::kNew;
  }
  const uint64_t mask = (uint64_t{1} << bits) - 1;
  const auto follows = [&](const Reading& earlier) {
    const uint64_t step = (count - earlier.count) & mask;
    return step > 0 && step <= mask / 2 && static_cast<double>(step) <= reach(now.at - earlier.at);
  };
  const uint64_t ahead = (count - newest_.count) & mask;
  const uint64_t behind = (newest_.count - count) & mask;
  // The first count may itself be the stray one, until another has followed it.
  const bool jumps_ahead = ahead < behind || (span_ == 0 && behind > kBufferedMax);

  if (follows(newest_) && behind > gone_back_) {
    // A step fades over its own time too, so the pace is measured anew after a standby.
    const double passed = to_seconds(now.at - newest_.at);
    const double kept = std::exp(-passed / to_seconds(kPaceLasts));
    steps_ = (steps_ + 1) * kept;
    counted_ = (counted_ + static_cast<double>(ahead)) * kept;
    seconds_ = (seconds_ + passed) * kept;
    span_ += ahead;
  } else if (span_ > 0 && behind <= std::max(span_, kEarlierMax)) {
    gone_back_ = std::max(gone_back_, behind);
    return Count::kOld;
  } else if (jumps_ahead && follows(last)) {
    span_ = span_ == 0 ? (count - last.count) & mask : span_ + ahead;
  } else {
    return Count::kOld;
  }
  newest_ = now;
  gone_back_ = 0;
  return Count::kNew;
}

}  // namespace sidelink::media
