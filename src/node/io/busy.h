// Shows the watchdog work that runs on other threads and must end soon, such as reading a camera or drawing
// a picture. A thread that merely waits for work is not busy.
#pragma once

#include <list>
#include <optional>
#include <string_view>

#include "base/time.h"

namespace sidelink::node {

// Marks its scope as such work. It may be used on any thread.
class Busy {
 public:
  explicit Busy(std::string_view work);  // a literal, such as "reading the camera"
  ~Busy();
  Busy(const Busy&) = delete;
  Busy& operator=(const Busy&) = delete;

  // The oldest work of this process, if it has gone on for longer than that.
  static std::optional<std::string_view> stuck_for(Duration patience);

 private:
  std::string_view work_;
  Instant since_;
  std::list<const Busy*>::iterator place_;
};

}  // namespace sidelink::node
