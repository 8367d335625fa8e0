// Says in the log that a car or relay runs a release that is no longer served, which would otherwise just be
// silent.
#pragma once

#include <spdlog/spdlog.h>

#include "base/time.h"

namespace sidelink::node {

class VersionMonitor {
 public:
  // `datagrams` counts such datagrams so far, and `who` names the sender of the last.
  void look(uint64_t datagrams, std::string_view who, Instant now) {
    if (datagrams == logged_ || now - logged_at_ < 1min) return;
    spdlog::warn("{} speaks an older version of the wire, and is ignored until it is upgraded", who);
    logged_ = datagrams;
    logged_at_ = now;
  }

 private:
  uint64_t logged_ = 0;
  Instant logged_at_ = kLongAgo;
};

}  // namespace sidelink::node
