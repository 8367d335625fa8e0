#include "lab/streets/drive.h"

namespace sidelink::lab {
namespace {

constexpr double kHillsApart = 300;
constexpr double kRangeInSight = 300;

record::Road road_of(const Path& path) {
  record::Road road;
  const std::vector<Spot>& spots = path.spots();
  for (size_t i = 0; i < spots.size(); ++i)
    if (i == 0 || i + 1 == spots.size() || spots[i - 1].heading != spots[i + 1].heading)
      road.push_back({spots[i].place.east, spots[i].place.north});
  return road;
}

}  // namespace

double Drive::ground_at(const Offset& place) const {
  const double phase = 2 * std::numbers::pi / kHillsApart;
  return 40 + place.along(slope) +
         hills * (std::sin(place.east * phase + rotation) + std::sin(place.north * phase + 2 * rotation));
}

Position Drive::position_of(const Offset& place) const {
  return moved(origin, direction_of(rotation) * place.north + direction_of(rotation + 90) * place.east);
}

// A route comes at the start, a distance 10 s before the corner, and an indicator 6 s before it.
std::optional<car::Intent> Drive::intent_at(double seconds) const {
  const auto comes = [&](double due) { return seconds >= due && seconds < due + 0.0999; };
  const Run& ours = actors[0].run;
  if (told == Told::kTurn && comes(enters_s - 6)) return car::Intent{turn};
  if (told == Told::kTurnAndMetres && comes(enters_s - 10))
    return car::Intent{turn, (map_error - ours.at(seconds).place).length()};
  if (told != Told::kRoute || !comes(0.95)) return std::nullopt;
  car::Intent intent;
  std::optional<Spot> last;
  for (const Spot& spot : ours.path().spots()) {
    if (last && std::abs(spot.heading - last->heading) < 12 && (spot.place - last->place).length() < 25)
      continue;
    intent.route.push_back(position_of(spot.place + map_error));
    last = spot;
  }
  return intent;
}

car::Mount Drive::mount_of(const Actor& roadside) const {
  const auto on_map = [&](double heading) { return std::fmod(heading + rotation + 720, 360); };
  const Spot spot = roadside.run.at(0);
  car::Mount mount{position_of(spot.place), on_map(spot.heading)};
  if (roadside.has_altitude) mount.altitude = altitude_of(roadside, 0);
  if (roadside.approach)
    mount.approach = {position_of(roadside.approach->place), on_map(roadside.approach->heading)};
  return mount;
}

double Drive::range_used(size_t from, size_t to, double seconds) const {
  const Spot here = actors[std::min(from, to)].run.at(seconds);
  const Offset apart = actors[std::max(from, to)].run.at(seconds).place - here.place;
  const double aside = std::abs(apart.right_of(direction_of(here.heading)));
  const double along = std::abs(apart.along(direction_of(here.heading)));
  return (aside + along) / (aside < kStreetWidth ? kRangeInSight : range_hidden);
}

record::Scene Drive::scene(double from_s, Instant zero, std::span<const CarId> cars) const {
  const auto at = [&](double seconds) { return zero + from_seconds(seconds); };
  record::Scene scene{at(from_s),       cars[0],    at(enters_s),
                      at(leaves_s),     at(ends_s), static_cast<double>(turn),
                      road_of(our_road)};
  for (const Path& road : next_roads) scene.next_roads.push_back(road_of(road));
  for (const Path& road : later_roads) scene.later_roads.push_back(road_of(road));
  for (size_t actor = 0; actor < actors.size(); ++actor) {
    const Actor& it = actors[actor];
    record::Track& track =
        scene.tracks.emplace_back(record::Track{cars[actor], std::string(it.role), it.raised != 0});
    for (Duration time = from_seconds(from_s); time <= from_seconds(std::max(ends_s, leaves_s));
         time += record::Scene::kStep) {
      const Spot spot = it.run.at(to_seconds(time));
      track.steps.push_back(
          {{spot.place.east, spot.place.north}, spot.heading, range_used(0, actor, to_seconds(time)) < 1});
    }
  }
  return scene;
}

}  // namespace sidelink::lab
