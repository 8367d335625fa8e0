// Reads how busy the radio's channel is from its driver's survey, as `iw dev NAME survey dump` does. Some
// drivers ask their firmware first, so it has a thread of its own.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/descriptor.h"
#include "node/io/loop_thread.h"

namespace sidelink::node {

// Turns a driver's counts of milliseconds into shares.
class SurveyCounts {
 public:
  // Takes the body of one message of a survey. Gives the busy share since the last, if it is of the channel
  // in use and its counts have moved on.
  std::optional<double> take(ByteView body);

 private:
  std::optional<uint64_t> active_ms_;
  uint64_t busy_ms_ = 0;
};

class ChannelSurvey {
 public:
  // `take` is called on that thread, and never for an interface without a survey.
  ChannelSurvey(std::string interface, std::function<void(double)> take);
  ~ChannelSurvey() { thread_.finish(); }

 private:
  bool read();

  const std::string interface_;
  const std::function<void(double)> take_;
  SurveyCounts counts_;
  LoopThread thread_;
  Task task_;
};

}  // namespace sidelink::node
