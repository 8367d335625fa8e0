// Measures how late a real-time process does its work, and tells the checker of each stall.
#pragma once

#include <span>

#include "lab/record/recorder.h"
#include "lab/scenario/plan.h"
#include "lab/world/interfaces.h"
#include "node/io/histogram.h"

namespace sidelink::lab::run {

// Ordinary wake-ups are far quicker than this.
inline constexpr Duration kStallMin = 2ms;

// Work for these cars was due at one time, and was not done until another.
inline void record_if_stalled(std::span<const CarPlan> cars, Span span, record::Recorder& recorder) {
  if (span.until - span.from < kStallMin) return;
  for (const CarPlan& car : cars)
    recorder.add(
        record::CarFault{recorded(span.from), car.id, record::CarTrouble::kStalled, recorded(span.until)});
}

class LagMeter {
 public:
  void note(RunTime due, RunTime done) {
    const Duration lag = std::max(done - due, Duration{});
    lags_.add(lag);
    max_ = std::max(max_, lag);
  }

  record::HarnessLag figures() const { return {lags_.quantile(0.99), max_}; }

 private:
  node::Histogram lags_;
  Duration max_{};
};

}  // namespace sidelink::lab::run
