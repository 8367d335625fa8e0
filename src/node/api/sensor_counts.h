// The sensor's counts that the car's software has given, each until its picture follows. Any thread may call
// it.
#pragma once

#include <map>
#include <mutex>

#include "media/picture/sensor_counter.h"

namespace sidelink::api {

class SensorCounts {
 public:
  void add(uint32_t count, int bits, int64_t capture_ns) {
    const std::scoped_lock lock(mutex_);
    verdicts_[capture_ns] = counter_.judge(count, bits, Instant{Duration{capture_ns / 1000}});
    if (verdicts_.size() > kWaitingMax) verdicts_.erase(verdicts_.begin());
  }

  media::Count of(int64_t capture_ns) {
    const std::scoped_lock lock(mutex_);
    const auto found = verdicts_.find(capture_ns);
    return found == verdicts_.end() ? media::Count::kNone : found->second;
  }

  void begin_again() {
    const std::scoped_lock lock(mutex_);
    counter_ = {};
  }

 private:
  static constexpr size_t kWaitingMax = 32;

  std::mutex mutex_;
  media::SensorCounter counter_;
  std::map<int64_t, media::Count> verdicts_;
};

}  // namespace sidelink::api
