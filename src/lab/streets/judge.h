// Judges what was shown in a drive, from where each camera truly was. It shares no geometry with the cars.
#pragma once

#include <span>
#include <string>

#include "lab/record/scene.h"

namespace sidelink::lab {

struct CornerVerdict {
  bool due = false;      // A camera that saw the next road was in range from 4.5 s to 3 s before the corner.
  bool in_time = false;  // One was shown 3 s before it.
  std::string due_role;
  std::string wrong;  // the role of a camera that was shown, and was on no road of ours
  Instant wrong_at = kNever;
  double astray_s = 0;  // the longest for which the one shown was on our roads, and did not see the next
  // After a view in time, there was none before we left the corner, though its camera still saw.
  bool broken = false;
  Instant mislabelled_at = kNever;  // It was said to look left where it looked right, or the other way.
  std::string doubt;                // why none was shown in time
};

// For any chooser. Tell it what the screen has at each of the scene's steps, in order.
class CornerJudge {
 public:
  static constexpr Duration kLead = 3s;

  explicit CornerJudge(const record::Scene& scene);
  void see(Instant at, std::optional<size_t> shown, bool looks_right);  // by its place among the tracks
  CornerVerdict verdict() const;

 private:
  const record::Step& step_of(size_t track, Instant at) const;
  bool is_on(std::span<const record::Road> roads, size_t track, Instant at) const;
  bool is_on_ours(size_t track, Instant at) const;
  bool sees_next_road(size_t track, Instant at) const;
  bool is_useful(size_t track, Instant at) const;

  const record::Scene& scene_;
  std::vector<bool> due_;
  std::optional<size_t> last_shown_;
  double astray_s_ = 0;
  CornerVerdict verdict_;
};

}  // namespace sidelink::lab
