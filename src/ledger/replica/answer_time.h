// How long an answer may take before its request counts as lost, estimated as TCP does (RFC 6298). So a peer
// that is far or has fallen behind is waited for, and is not sent everything twice.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace sidelink::ledger {

class AnswerTime {
 public:
  AnswerTime(Duration least, Duration most) : least_(least), most_(most) {}

  // Only of an answer that is known to be to the first try.
  void note(Duration took) {
    deviation_ += (std::chrono::abs(took - usual_) - deviation_) / 4;
    usual_ += (took - usual_) / 8;
  }
  Duration patience() const {
    return std::clamp(usual_ + std::max(4 * deviation_, usual_ / 2), least_, most_);
  }

 private:
  Duration least_;
  Duration most_;
  Duration usual_{};
  Duration deviation_{};
};

}  // namespace sidelink::ledger
