// Whether a link and this process are fit for AF_XDP.
#pragma once

#include <string>

#include "base/result.h"

namespace sidelink::node::xdp {

struct Link {
  unsigned interface = 0;
  uint32_t queues_in = 1;
  uint32_t queues_out = 1;
};

// The error says what is missing.
Result<Link> examine(const std::string& name);

}  // namespace sidelink::node::xdp
