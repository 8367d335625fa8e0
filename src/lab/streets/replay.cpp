#include "lab/streets/replay.h"

#include "base/random.h"
#include "wire/joining.h"
#include "wire/pose_context.h"

namespace sidelink::lab {
namespace {

constexpr Duration kOfferGap = 500ms;
constexpr Duration kListedFor = 1500ms;
constexpr Duration kFixAge = 100ms;
constexpr double kOffersLost = 0.1;

// With the rounding of an offer.
Pose through_the_air(Pose pose, Instant now) {
  pose.at -= now.time_since_epoch();
  Bytes bytes;
  ByteWriter out(bytes);
  wire::put_pose(out, pose);
  wire::put_pose_context(out, pose);
  ByteReader in(bytes);
  const Pose plain = wire::get_pose(in);
  Pose heard = wire::get_pose_context(in, plain);
  heard.at += now.time_since_epoch();
  heard.time = pose.time;
  return heard;
}

}  // namespace

Replay::Replay(const Drive& drive, double heard_from_s)
    : drive_(drive),
      heard_from_s_(heard_from_s),
      draws_(mix(mix(drive.seed))),
      shared_(draw_error(drive.gnss.shared_m)) {
  for (size_t actor = 0; actor < drive.actors.size(); ++actor) {
    Unit& unit = units_.emplace_back();
    unit.lasting = draw_error(drive.gnss.own_m);
    unit.phase = kStep * static_cast<int>(draws_.between(0, 10));
  }
}

Replay::Error Replay::draw_error(double metres) {
  return {Offset{draws_.normal(), draws_.normal()} * metres, 1.5 * metres * draws_.normal()};
}

bool Replay::in_range(size_t actor) const {
  return seconds() >= heard_from_s_ && drive_.range_used(0, actor, seconds()) < 1;
}

void Replay::place(size_t actor) {
  const Actor& it = drive_.actors[actor];
  const Gnss& gnss = drive_.gnss;
  Unit& unit = units_[actor];
  const double then = to_seconds(time_ - kFixAge);
  const Spot spot = it.run.at(then);
  const double altitude = drive_.altitude_of(it, then);
  if (it.roadside) return unit.fixes.stand_at(drive_.mount_of(it), now());
  const double kept = std::exp(-1 / kLastsSeconds / gnss.fixes_per_s);
  const Error drift = draw_error(gnss.own_m * std::sqrt(1 - kept * kept));
  unit.lasting = {unit.lasting.level * kept + drift.level, unit.lasting.up * kept + drift.up};
  const Error scatter = draw_error(gnss.scatter_m);
  const Position at = drive_.position_of(spot.place + shared_.level + unit.lasting.level + scatter.level);
  const Offset velocity =
      direction_of(spot.heading + drive_.rotation + 0.5 * draws_.normal()) * it.run.speed_at(then) +
      Offset{draws_.normal(), draws_.normal()} * std::min(0.1, gnss.scatter_m / 2);
  unit.new_fix = {.latitude = at.latitude,
                  .longitude = at.longitude,
                  .heading = velocity.length() < 0.5 ? 0 : heading_of(velocity),
                  .speed = velocity.length(),
                  .accuracy = std::hypot(gnss.scatter_m, gnss.own_m, gnss.shared_m),
                  .age = kFixAge,
                  .time = 12h + time_ - kFixAge,
                  .age_stated = true,
                  .altitude = altitude + shared_.up + unit.lasting.up + scatter.up};
  SIDELINK_ASSERT(unit.fixes.take(*unit.new_fix, now()));
}

bool Replay::step() {
  time_ += kStep;
  offers_.clear();
  for (size_t actor = 0; actor < units_.size(); ++actor) {
    Unit& unit = units_[actor];
    unit.new_fix.reset();
    if ((time_ + unit.phase) % (1000ms / drive_.gnss.fixes_per_s) == 0us || drive_.actors[actor].roadside)
      place(actor);
    if (actor == 0) continue;
    if ((time_ + 3 * unit.phase) % kOfferGap == 0us && unit.fixes.newest() && !draws_.chance(kOffersLost) &&
        in_range(actor)) {
      unit.heard = through_the_air(*unit.fixes.newest(), now());
      unit.heard_at = now();
    }
    if (now() - unit.heard_at <= kListedFor)
      offers_.push_back({.car = CarId{static_cast<uint32_t>(actor)}, .pose = unit.heard});
  }
  return seconds() <= drive_.ends_s;
}

}  // namespace sidelink::lab
