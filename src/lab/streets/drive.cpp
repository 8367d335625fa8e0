#include "lab/streets/drive.h"

#include "base/random.h"

namespace sidelink::lab {
namespace {

constexpr Position kOrigin{36.85, -76.29};
constexpr double kArm = 500;  // Every street runs so many metres each way from the corner.
constexpr double kLane = 3.5;
constexpr double kEntersAfter = 25;  // seconds
constexpr double kHillsApart = 300;

// A line through that place, which it reaches after kArm.
Path street_through(const Offset& place, double heading) {
  return Path({place - direction_of(heading) * kArm, heading}).straight(2 * kArm);
}

// It comes to that place on one heading, and cuts the corner to leave on another.
Path turning_at(const Offset& place, double heading, double degrees, double radius) {
  const double tangent = radius * std::tan(to_radians(std::abs(degrees) / 2));
  return Path({place - direction_of(heading) * kArm, heading})
      .straight(kArm - tangent)
      .turn(degrees, radius)
      .straight(kArm);
}

// We come from the south, and the corner is at the origin.
class Planner {
 public:
  Planner(uint64_t seed, const Gnss& gnss) : draws_(mix(seed)) {
    drive_.seed = seed;
    drive_.gnss = gnss;
    drive_.rotation = draws_.between(0, 360);
    drive_.slope = Offset{draws_.normal(), draws_.normal()} * 0.015;
    drive_.hills = draws_.between(0, 1);
    drive_.map_error = Offset{draws_.normal(), draws_.normal()} * 1.5;
    drive_.range_hidden = draws_.between(90, 220);
    drive_.enters_s = kEntersAfter + draws_.between(0, 1);
    drive_.our_road = Path({{0, -kArm}, 0}).straight(kArm);
  }

  Drive corner(bool dead_ends) {
    const double kind = draws_.between(0, 1);
    kind < 0.5 ? crossing() : kind < 0.8 ? bend() : kind < 0.9 ? roundabout() : no_corner();
    while (drive_.actors.size() < 8 && draws_.chance(0.7)) decoy();
    if (dead_ends) dead_end();
    drive_.ends_s = drive_.leaves_s + 4;
    return drive_;
  }

  Drive following(bool bends) {
    drive_.layout = bends ? "bend" : "straight";
    const double radius = draws_.between(20, 150);
    const double degrees = bends ? draws_.sign() * draws_.between(45, 110) : 0;
    const double speed = bends ? draws_.between(6, 14) : draws_.between(10, 28);
    const double gap = bends ? draws_.between(15, 120) : draws_.between(1, 2) * speed;
    const Path lane = turning_at({}, 0, degrees, radius);
    const double begins = kArm - radius * std::tan(to_radians(std::abs(degrees) / 2));
    drive_.enters_s += gap / speed;
    set_off(lane, speed, begins, begins + radius * to_radians(std::abs(degrees)));
    add("leader", Run(lane, speed).passing(begins + gap, drive_.enters_s));
    if (draws_.chance(0.5))
      add("next lane", Run(lane.aside(draws_.sign() * kLane), speed)
                           .passing(begins + gap * draws_.between(0.3, 1.5), drive_.enters_s));
    add("behind", Run(lane, speed).passing(begins - draws_.between(10, 40), drive_.enters_s));
    drive_.ends_s = drive_.leaves_s + 5;
    return drive_;
  }

 private:
  double town_speed() { return draws_.between(6, 14); }
  Path lane_of(const Path& street) const { return street.aside(side_ * kLane / 2); }
  void add(std::string_view role, const Run& run, double raised = 0) {
    drive_.actors.push_back({role, run, raised});
  }

  void set_off(const Path& path, double speed, double enters, double leaves) {
    add("ours", Run(path, speed).passing(enters, drive_.enters_s));
    drive_.leaves_s = drive_.actors[0].run.seconds_at(leaves);
  }

  void tell(double degrees, bool indicates) {
    using enum Drive::Told;
    const double kind = draws_.between(0, 1);
    drive_.turn = degrees < 0 ? car::Turn::kLeft : degrees > 0 ? car::Turn::kRight : car::Turn::kStraight;
    drive_.told = kind < 0.25                ? kRoute
                  : !indicates || kind < 0.6 ? kNothing
                  : kind < 0.8               ? kTurn
                                             : kTurnAndMetres;
  }

  // It stands beside that spot of a street, and looks roughly along it.
  void roadside(std::string_view role, const Spot& spot, double raised, bool has_altitude) {
    const Offset place =
        spot.place + direction_of(spot.heading + 90) * (draws_.sign() * draws_.between(3.5, 6));
    const double heading = spot.heading + draws_.between(-10, 10);
    const Run run =
        Run(Path({place - direction_of(heading) * 2, heading}).straight(3), 1, 2).passing(2, -100);
    drive_.actors.push_back({role, run, raised, true, has_altitude});
  }

  // It has taken that way, whose bend ends `past` metres along, and may stand just beyond.
  void turned(const Path& way, double past) {
    if (draws_.chance(0.5))
      return add("turned", Run(way, town_speed()).passing(past, drive_.enters_s - draws_.between(3, 9)));
    const double stops = past + draws_.between(5, 40);
    add("stopped", Run(way, town_speed(), stops).passing(stops, drive_.enters_s - draws_.between(4, 35)));
  }

  void crossing() {
    const bool ends = draws_.chance(0.35);
    drive_.layout = ends ? "tee" : "crossing";
    const double right = draws_.between(60, 120);
    const auto any_arm = [&] { return draws_.chance(0.5) ? right : right - 180; };
    const auto taking = [&](double degrees) { return turning_at({}, 0, degrees, draws_.between(7, 12)); };
    const auto clear_of = [](const Path& way, double degrees) {
      return way.metres_to(direction_of(degrees) * 9);
    };
    if (!ends) drive_.our_road.straight(kArm);
    drive_.next_roads = {street_through({}, right)};
    const double degrees = ends || draws_.chance(0.6) ? any_arm() : 0;
    const Path ours = lane_of(taking(degrees));
    set_off(ours, town_speed(), kArm - 8, clear_of(ours, degrees));
    tell(degrees, true);
    do {
      const double arm = any_arm();
      const Path across = lane_of(street_through({}, arm));
      const double kind = draws_.between(0, 1);
      if (kind < 0.35) {
        const double same = degrees != 0 ? degrees : arm;
        const Path way = lane_of(taking(same));
        turned(way, clear_of(way, same));
      } else if (kind < 0.6) {
        // One in four turns into our road.
        const Path way =
            draws_.chance(0.25) ? lane_of(turning_at({}, arm, turn_between(arm, 180), 9)) : across;
        add("crossing", Run(way, town_speed()).passing(kArm - 8, drive_.enters_s + draws_.between(-4, 1)));
      } else if (kind < 0.75) {
        const double line = kArm - draws_.between(7, 12);
        add("waiting",
            Run(across, town_speed(), line).passing(line, drive_.enters_s - draws_.between(3, 35)));
      } else {
        roadside("roadside", street_through({}, arm).at(kArm + draws_.between(-25, 5)), 0,
                 draws_.chance(0.3));
      }
    } while (drive_.actors.size() < 4 && draws_.chance(0.35));
  }

  void bend() {
    drive_.layout = "bend";
    const double radius = draws_.between(15, 60);
    const double degrees = draws_.sign() * draws_.between(55, 115);
    const double begins = kArm - radius * std::tan(to_radians(std::abs(degrees) / 2));
    const Path road = turning_at({}, 0, degrees, radius);
    const Path lane = lane_of(road);
    const Spot exit = road.at(begins + radius * to_radians(std::abs(degrees)));
    drive_.our_road = Path({{0, -kArm}, 0}).straight(begins);
    drive_.next_roads = {Path(road.at(begins)).turn(degrees, radius).straight(kArm)};
    set_off(lane, town_speed(), begins, lane.metres_to(exit.place));
    tell(degrees, false);
    do {
      const double kind = draws_.between(0, 1);
      const Path back = lane_of(road.reversed());
      if (kind < 0.7)
        turned(lane, lane.metres_to(exit.place));
      else if (kind < 0.85)
        add("oncoming", Run(back, town_speed())
                            .passing(back.metres_to(exit.place), drive_.enters_s + draws_.between(-3, 1)));
      else
        roadside("roadside",
                 road.at(begins + radius * to_radians(std::abs(degrees)) * draws_.between(0.4, 1)), 0,
                 draws_.chance(0.3));
    } while (drive_.actors.size() < 4 && draws_.chance(0.35));
  }

  void roundabout() {
    drive_.layout = "roundabout";
    const double radius = draws_.between(10, 18);
    constexpr double kFlare = 12;  // the radius of a way in or out
    const double flare = std::acos((kFlare + kLane / 2) / (kFlare + radius)) / to_radians(1);
    const double straight = kArm - (kFlare + radius) * std::sin(to_radians(flare));
    const auto round = [&](double heading, int exit) {
      const Offset start = direction_of(heading) * -kArm + direction_of(heading + 90) * (side_ * kLane / 2);
      Path way = Path({start, heading}).straight(straight).turn(side_ * flare, kFlare);
      return way.turn(-side_ * (90 * exit - 180 + 2 * flare), radius)
          .turn(side_ * flare, kFlare)
          .straight(kArm);
    };
    drive_.our_road = street_through({}, 0);
    drive_.next_roads = {street_through({}, 90), Path({{-radius, 0}, 0}).turn(360, radius)};
    const auto any_exit = [&] { return static_cast<int>(draws_.between(1, 4)); };
    const Path ours = round(0, any_exit());
    set_off(ours, town_speed(), straight, straight + kFlare * to_radians(flare));
    tell(0, false);
    const double heading = draws_.sign() * 90;
    if (draws_.chance(0.3))
      return roadside("roadside", street_through({}, heading).at(kArm - radius - draws_.between(3, 15)), 0,
                      false);
    add("circling", Run(round(heading, any_exit()), town_speed())
                        .passing(straight, drive_.enters_s + draws_.between(-4, 0)));
  }

  void no_corner() {
    drive_.layout = "none";
    drive_.our_road.straight(kArm);
    set_off(lane_of(drive_.our_road), town_speed(), kArm, kArm + 10);
    tell(0, false);
    decoy();
  }

  // At that time we are about so many metres from the corner, on our way to it.
  double when_before(double metres) const { return drive_.actors[0].run.seconds_at(kArm - metres); }

  void decoy() {
    const double before = draws_.between(100, 160) - (drive_.layout == "bend" ? 0 : 60);
    const double near_s = when_before(before) + draws_.between(-5, 1);
    const Offset beside{draws_.sign() * draws_.between(18, 60), -before};
    const Path parallel = street_through(beside, draws_.chance(0.5) ? 0 : 180);
    drive_.later_roads.push_back(parallel);
    const Path bridge = street_through({0, -before}, draws_.sign() * draws_.between(60, 120));
    const double raised = draws_.sign() * draws_.between(6, 9);
    const double kind = draws_.between(0, 1);
    if (kind < 0.2) return add("bridge", Run(lane_of(bridge), town_speed()).passing(kArm, near_s), raised);
    if (kind < 0.25)
      return roadside("roadside on a bridge", bridge.at(kArm + draws_.between(-15, 5)), raised, true);
    if (kind < 0.45) return add("parallel", Run(lane_of(parallel), town_speed()).passing(kArm, near_s));
    if (kind < 0.5) return roadside("roadside on a parallel street", parallel.at(kArm), 0, false);
    if (kind < 0.75) {
      const double heading = parallel.at(0).heading;
      const double away = turn_between(heading, beside.east < 0 ? -90 : 90);
      const double stops = draws_.chance(0.5) ? kArm + draws_.between(10, 30) : INFINITY;
      return add(
          "off a parallel street",
          Run(lane_of(turning_at(beside, heading, away, 9)), town_speed(), stops).passing(kArm, near_s - 3));
    }
    const Path same = lane_of(Path({{0, -kArm}, 0}).straight(kArm - before));
    if (kind < 0.85) return add("parked", Run(same.aside(side_ * 3), 9, same.length() - 1).passing(0, -100));
    add("behind", Run(drive_.actors[0].run).passing(kArm - draws_.between(20, 60), drive_.enters_s));
  }

  // A side street that ends at a parallel one, or a street behind the houses at which ours ends.
  void dead_end() {
    if (drive_.layout == "tee") {
      const Path behind = street_through({0, draws_.between(25, 50)}, draws_.sign() * 90);
      return add("behind the tee",
                 Run(lane_of(behind), town_speed()).passing(kArm, drive_.enters_s + draws_.between(-2, 2)));
    }
    const Offset beside{draws_.sign() * draws_.between(18, 60), -draws_.between(100, 160)};
    const Path way = turning_at(beside, beside.east < 0 ? 90 : -90, draws_.sign() * 90, 9);
    add("toward a parallel street",
        Run(lane_of(way), town_speed()).passing(kArm, when_before(-beside.north) + draws_.between(-3, 1)));
  }

  Draws draws_;
  double side_ = draws_.sign();  // of the road, on which cars drive
  Drive drive_;
};

}  // namespace

double Drive::ground_at(const Offset& place) const {
  const double phase = 2 * std::numbers::pi / kHillsApart;
  return 40 + place.along(slope) +
         hills * (std::sin(place.east * phase + rotation) + std::sin(place.north * phase + 2 * rotation));
}

Position Drive::position_of(const Offset& place) const {
  return moved(kOrigin, direction_of(rotation) * place.north + direction_of(rotation + 90) * place.east);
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

Drive draw_corner(uint64_t seed, const Gnss& gnss, bool dead_ends) {
  return Planner(seed, gnss).corner(dead_ends);
}

Drive draw_following(uint64_t seed, const Gnss& gnss, bool bend) {
  return Planner(seed, gnss).following(bend);
}

}  // namespace sidelink::lab
