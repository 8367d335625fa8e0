// The one test for work that hangs. A job that never returns never fails either, so whoever hands one to a
// disk, a device or another thread marks it here, and readiness, the log and the counters ask this.
#pragma once

#include <memory>
#include <string_view>

#include "base/result.h"
#include "base/time.h"

namespace sidelink {

// Any thread may use it. Its clock stands still while the machine is suspended, as the work does.
class Overdue {
 public:
  static constexpr Duration kPatience = 5s;

  // Work is under way until the last copy of this has gone, so a posted function can carry it. It may outlive
  // the Overdue.
  using Job = std::shared_ptr<const void>;

  explicit Overdue(Duration patience = kPatience);

  [[nodiscard]] Job begin(std::string_view work);  // a literal, such as "writing to the disk"
  bool busy() const;

  // Fails, naming the oldest job, if that has gone on for longer than the patience. The first call that finds
  // this logs and counts it, and the first that finds it over logs that. So call it every second or so.
  Result<> check() const;
  uint64_t count() const;  // of the times that work became overdue

  // The same test with another patience. It logs and counts nothing.
  Result<> within(Duration patience) const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace sidelink
