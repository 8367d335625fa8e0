// Work that runs on other threads and must end soon, such as reading a camera or drawing a picture. The
// watchdog and a car's readiness look at it. A thread that merely waits for work is not busy.
#pragma once

#include "base/overdue.h"

namespace sidelink::node {

// Marks its scope as such work. It may be used on any thread.
class Busy {
 public:
  explicit Busy(std::string_view work) : job_(all().begin(work)) {}  // a literal

  static Overdue& all();  // of this process

 private:
  Overdue::Job job_;
};

}  // namespace sidelink::node
