// Judges what was shown in a drive, from where each camera truly was. It shares no geometry with the cars.
#pragma once

#include <string>

#include "lab/streets/replay.h"

namespace sidelink::lab {

struct CornerVerdict {
  bool due = false;      // A camera that saw the next road was in range from 4.5 s to 3 s before the corner.
  bool in_time = false;  // One was shown 3 s before it.
  std::string_view due_role;
  std::string_view wrong;  // the role of a camera that was shown, and was on no road of ours
  double astray_s = 0;     // the longest for which the one shown was on our roads, and did not see the next
  bool broken =
      false;  // After a view in time, there was none before we left the corner, though its camera still saw.
  bool mislabelled = false;  // It was said to look left where it looked right, or the other way.
  std::string doubt;         // why none was shown in time
};

// For any chooser, such as real processes. Tell it of each step.
class CornerJudge {
 public:
  explicit CornerJudge(const Drive& drive);
  void see(const Replay& replay, std::optional<size_t> shown, double looks);
  CornerVerdict verdict() const;

 private:
  bool is_on(const Path& road, size_t actor, double seconds) const;
  bool sees_next_road(size_t actor, double seconds) const;
  bool is_useful(size_t actor, double seconds) const;

  const Drive& drive_;
  std::vector<bool> due_;
  std::optional<size_t> last_shown_;
  double astray_s_ = 0;
  CornerVerdict verdict_;
};

// With the product's own chooser. A choice counts as shown once a stream could have been joined.
CornerVerdict judge_corner(const Drive& drive);

struct FollowingVerdict {
  std::optional<double> picked_s;  // from first hearing the leader
  bool wrong = false;              // another car was picked
  bool dropped = false;            // the leader was, after it had been picked, and while it was in range
};

FollowingVerdict judge_following(const Drive& drive, double heard_from_s);

}  // namespace sidelink::lab
