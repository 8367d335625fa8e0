// While it lives, the standard error tells how far the ledger's long passes have come: every second on a
// terminal, and otherwise every half minute.
#pragma once

#include <thread>

namespace sidelink::cli {

class ProgressLine {
 public:
  ProgressLine();

 private:
  std::jthread thread_;
};

}  // namespace sidelink::cli
