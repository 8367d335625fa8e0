#include "car/ahead/trail.h"

#include <algorithm>

namespace sidelink::car {
namespace {

// Marks are this many metres apart, so that the noise of a standing car leaves none.
constexpr double kMarkGap = 4;

constexpr double kLength = 250;  // metres
constexpr double kStrayMax =
    20;  // A car that is this many metres behind or beside its last mark has left its trail.
constexpr double kBendMax = 60;  // degrees

// A turn's radius is measured between these angles.
constexpr double kSwingBegun = 12;
constexpr double kSwingMade = 42;
constexpr double kSwingErrorMax = 3;

}  // namespace

Trail::Mark Trail::mark_at(Instant now, double heading_otherwise) const {
  Mark mark{newest_.position_at(now), newest_.heading.value_or(heading_otherwise), newest_.heading_error};
  if (marks_.empty()) return mark;
  const Mark& last = marks_.back();
  const Offset way = direction_of(last.heading + turn_between(last.heading, mark.heading) / 2);
  mark.odometer = last.odometer + offset_between(last.position, mark.position).along(way);
  return mark;
}

void Trail::extend(const Pose& pose) {
  newest_ = pose;
  if (!pose.heading) return;
  const Mark mark = mark_at(pose.at, 0);
  if (!marks_.empty() && mark.odometer < marks_.back().odometer + kMarkGap) {
    if (offset_between(marks_.back().position, mark.position).length() < kStrayMax) return;
    marks_.clear();
  }
  marks_.push_back(mark);
  while (marks_.size() > 2 && mark.odometer - marks_[1].odometer > kLength) marks_.pop_front();
}

// On a steady bend, the line between two cars runs midway between their headings. A bend that begins between
// them puts one aside by up to half of its angle.
std::optional<Placing> Trail::place_behind(const Mark& mark, const Lookout& us) {
  const double bend = turn_between(us.heading, mark.heading);
  const Offset road = direction_of(us.heading + bend / 2);
  const Offset apart = offset_between(us.position, mark.position);
  const Placing placing{
      apart.along(road), -apart.right_of(road),
      apart.length() * to_radians((us.heading_error + mark.heading_error) / 2 + std::abs(bend) / 2)};
  if (std::abs(bend) > kBendMax || std::abs(placing.right) > us.reach + placing.guess) return std::nullopt;
  return placing;
}

// From that mark on. Where marks are missing, the line across the gap stands for them.
double Trail::widest_turn(size_t first, double heading) const {
  double widest = 0;
  const auto see = [&](double way, double error) {
    const double turn = turn_between(heading, way);
    if (const double sure = std::abs(turn) - 2 * error; sure > std::abs(widest))
      widest = std::copysign(sure, turn);
  };
  for (size_t i = first; i < marks_.size(); ++i) {
    see(marks_[i].heading, marks_[i].heading_error);
    if (i == first) continue;
    if (const Offset leg = offset_between(marks_[i - 1].position, marks_[i].position);
        leg.length() > kStrayMax)
      see(heading_of(leg), 0);
  }
  return widest;
}

void Trail::describe_turn(Placing& placing, size_t first, const Lookout& us, const Mark& present) const {
  placing.turn = widest_turn(first, us.heading);
  placing.to_turn = placing.ahead;
  const auto swing = [&](size_t mark) { return std::abs(turn_between(us.heading, marks_[mark].heading)); };
  // Where the swing comes to that angle, on the way to that mark.
  const auto odometer_at = [&](size_t mark, double degrees) {
    const double share =
        swing(mark - 1) < degrees ? (degrees - swing(mark - 1)) / (swing(mark) - swing(mark - 1)) : 0;
    return std::lerp(marks_[mark - 1].odometer, marks_[mark].odometer, share);
  };
  const size_t least = std::max<size_t>(first, 1);
  size_t made = least;
  while (made < marks_.size() && swing(made) < kSwingMade) ++made;
  if (made >= marks_.size()) return;
  size_t begun = made;
  while (begun > least && swing(begun - 1) >= kSwingBegun) --begun;
  // Headings that are worked out from positions lag, and make a corner look like a bend.
  if (marks_[made].heading_error > kSwingErrorMax) return;
  placing.to_turn -= present.odometer - odometer_at(begun, kSwingBegun);
  placing.turn_radius = (odometer_at(made, kSwingMade) - odometer_at(begun, kSwingBegun)) /
                        to_radians(kSwingMade - kSwingBegun);
}

// The nearest point of the line through the marks, unless that is one of its ends.
std::optional<Placing> Trail::place_on_marks(const Lookout& us, const Mark& present) const {
  std::optional<Placing> best;
  size_t next_mark = 0;
  double nearest = us.reach;
  for (size_t i = 0; i < marks_.size(); ++i) {
    const bool last = i + 1 == marks_.size();
    const Mark& from = marks_[i];
    const Mark& to = last ? present : marks_[i + 1];
    const Offset leg = offset_between(from.position, to.position);
    if (to.odometer <= from.odometer) continue;
    const Offset way = leg * (1 / leg.length());
    const Offset ours = offset_between(from.position, us.position);
    const double share = std::clamp(ours.along(way) / leg.length(), 0.0, 1.0);
    const double distance = (ours - leg * share).length();
    const double its_heading = from.heading + share * turn_between(from.heading, to.heading);
    if (distance > nearest || std::abs(turn_between(us.heading, its_heading)) > kBendMax) continue;
    nearest = distance;
    next_mark = i + 1;
    best = Placing{.ahead = present.odometer - std::lerp(from.odometer, to.odometer, share),
                   .right = (ours - leg * share).right_of(direction_of(its_heading))};
    if ((i == 0 && share == 0) || (last && share == 1)) best.reset();
  }
  if (best) describe_turn(*best, next_mark, us, present);
  return best;
}

std::optional<Placing> Trail::place_newest(const Lookout& us, Instant now) const {
  return place_behind(mark_at(now, us.heading), us);
}

std::optional<Placing> Trail::place(const Lookout& us, Instant now) const {
  const Mark present = mark_at(now, us.heading);
  if (const auto placing = place_on_marks(us, present)) return placing;
  std::optional<Placing> placing = place_behind(present, us);
  // It may have turned a corner before we came to where its trail begins.
  std::optional<Placing> start = marks_.empty() ? std::nullopt : place_behind(marks_.front(), us);
  if (!start || start->ahead < 0) return placing;
  start->ahead += present.odometer - marks_.front().odometer;
  if (!placing) placing = start;
  describe_turn(*placing, 0, us, present);
  return placing;
}

}  // namespace sidelink::car
