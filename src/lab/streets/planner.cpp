// Draws a drive from its seed.
#include <functional>

#include "base/random.h"
#include "lab/streets/drive.h"

namespace sidelink::lab {
namespace {

constexpr double kArm = 500;  // Every street runs so many metres each way from the corner.
constexpr double kLane = 3.5;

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
  Planner(uint64_t seed, const CornerSpec& spec) : spec_(spec), draws_(mix(seed)), extras_(mix(~seed)) {
    drive_.seed = seed;
    drive_.gnss = spec.gnss;
    drive_.origin = moved(drive_.origin, Offset{extras_.between(-1, 1), extras_.between(-1, 1)} * 20'000);
    drive_.rotation = draws_.between(0, 360);
    drive_.slope = Offset{draws_.normal(), draws_.normal()} * 0.015;
    drive_.hills = draws_.between(0, 1);
    drive_.map_error = Offset{draws_.normal(), draws_.normal()} * 1.5;
    drive_.range_hidden = draws_.within(spec.hidden_range_m);
    drive_.enters_s = spec.corner_at_s + draws_.between(0, 1);
    drive_.our_road = Path({{0, -kArm}, 0}).straight(kArm);
  }

  Drive corner(std::span<const Role> more) {
    lay_out();
    for (const Role role : spec_.cameras) camera(role);
    if (spec_.cameras.empty()) {
      const bool several = drive_.layout != Layout::kRoundabout && drive_.layout != Layout::kStraight;
      do camera(Role::kUseful);
      while (several && drive_.actors.size() < 4 && draws_.chance(0.35));
      while (drive_.actors.size() < 8 && draws_.chance(0.7)) camera(Role::kDecoy);
    }
    for (const Role role : more) camera(role);
    if (!spec_.cameras.empty() && !drive_.next_roads.empty()) add_lorry();
    drive_.ends_s = drive_.leaves_s + 4;
    return drive_;
  }

  Drive following(bool bends) {
    drive_.layout = bends ? Layout::kBend : Layout::kStraight;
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
  using enum Role;

  double town_speed() { return draws_.within(spec_.speed_kmh) / 3.6; }
  double draw(const Range& given, const Range& usual) {
    return draws_.within(given.high > 0 ? given : usual);
  }
  Path lane_of(const Path& street) const { return street.aside(side_ * kLane / 2); }
  void add(std::string_view role, const Run& run, double raised = 0) {
    drive_.actors.push_back({role, run, raised});
  }

  void add(Role role, const Run& run, double raised = 0) { add(kRoleNames[raw(role)], run, raised); }

  // The first whose bound a draw is under, unless a role was asked for.
  Role pick(Role asked, std::initializer_list<std::pair<double, Role>> roles) {
    const double kind = draws_.between(0, 1);
    if (asked != kUseful && asked != kDecoy) return asked;
    return std::ranges::find_if(roles, [&](const auto& each) { return kind < each.first; })->second;
  }

  void lay_out() {
    using enum Layout;
    const auto has_room = [&] {
      return std::ranges::all_of(spec_.cameras,
                                 [&](Role role) { return has_place_for(drive_.layout, role); });
    };
    do {
      const double kind = draws_.between(0, 1);
      const Layout drawn = kind < 0.5   ? (draws_.chance(0.35) ? kTee : kCrossing)
                           : kind < 0.8 ? kBend
                           : kind < 0.9 ? kRoundabout
                                        : kStraight;
      drive_.layout = spec_.layout == kAny ? drawn : spec_.layout;
    } while (spec_.layout == kAny && !has_room());
    const Layout layout = drive_.layout;
    layout == kBend         ? bend()
    : layout == kRoundabout ? roundabout()
    : layout == kStraight   ? no_corner()
                            : crossing();
  }

  // It passes the corner just before we get there.
  void add_lorry() {
    const Path& road = drive_.next_roads[0];
    const Spot camera = drive_.actors[1].run.at(drive_.enters_s - 3);
    const bool same_way =
        std::abs(turn_between(camera.heading, road.at(road.metres_to(camera.place)).heading)) < 90;
    const Path lane = lane_of(same_way ? road.reversed() : road);
    drive_.lorry = Run(lane, 7).passing(lane.metres_to({}), drive_.enters_s - 1);
  }

  void camera(Role role) {
    if (role == kDeadEnd || role == kRoadsideAtDeadEnd) return dead_end(role);
    role >= kDecoy || !add_useful_ ? decoy(std::max(role, kDecoy)) : add_useful_(role);
  }

  void set_off(const Path& path, double speed, double enters, double leaves) {
    add("ours", Run(path, speed).passing(enters, drive_.enters_s));
    drive_.leaves_s = drive_.actors[0].run.seconds_at(leaves);
  }

  void tell(double degrees, bool indicates) {
    using enum Told;
    const double kind = draws_.between(0, 1);
    drive_.turn = degrees < 0 ? car::Turn::kLeft : degrees > 0 ? car::Turn::kRight : car::Turn::kStraight;
    drive_.told = spec_.told != kAny         ? spec_.told
                  : kind < 0.25              ? kRoute
                  : !indicates || kind < 0.6 ? kNothing
                  : kind < 0.8               ? kTurn
                                             : kTurnAndMetres;
  }

  // It stands beside that spot of a street, and looks roughly along it. Its approach is read off a map.
  void roadside(Role role, const Spot& spot, Spot approach, double raised, bool has_altitude) {
    const Offset place =
        spot.place + direction_of(spot.heading + 90) * (draws_.sign() * draws_.between(3.5, 6));
    const double heading = spot.heading + draws_.between(-10, 10);
    const Run run =
        Run(Path({place - direction_of(heading) * 2, heading}).straight(3), 1, 2).passing(2, -100);
    approach.place = approach.place + Offset{extras_.normal(), extras_.normal()};
    approach.heading += 3 * extras_.normal();
    drive_.actors.push_back({kRoleNames[raw(role)], run, raised, true, has_altitude,
                             spec_.approach_enrolled ? std::optional(approach) : std::nullopt});
  }

  // It has taken that way, whose bend ends `past` metres along, and may stand just beyond.
  void turned(Role asked, const Path& way, double past) {
    if (pick(asked, {{0.5, kTurned}, {1, kStopped}}) == kTurned)
      return add(kTurned, Run(way, town_speed()).passing(past, drive_.enters_s - draws_.between(3, 9)));
    const double stops = past + draws_.between(5, 40);
    add(kStopped, Run(way, town_speed(), stops).passing(stops, drive_.enters_s - draws_.between(4, 35)));
  }

  Path taking(double degrees) { return lane_of(turning_at({}, 0, degrees, draw(spec_.radius_m, {7, 12}))); }
  static double clear_of(const Path& way, double degrees) { return way.metres_to(direction_of(degrees) * 9); }

  void crossing() {
    const bool ends = drive_.layout == Layout::kTee;
    const double right = draw(spec_.degrees, {60, 120});
    const auto any_arm = [=, this] { return draws_.chance(0.5) ? right : right - 180; };
    if (!ends) drive_.our_road.straight(kArm);
    drive_.next_roads = {street_through({}, right)};
    const double degrees = ends || draws_.chance(0.6) ? any_arm() : 0;
    const Path ours = taking(degrees);
    set_off(ours, town_speed(), kArm - 8, clear_of(ours, degrees));
    tell(degrees, true);
    add_useful_ = [=, this](Role asked) { at_crossing(asked, any_arm(), degrees); };
  }

  void at_crossing(Role asked, double arm, double our_arm) {
    const Path across = lane_of(street_through({}, arm));
    const Role role = pick(asked, {{0.35, kTurned}, {0.6, kCrossing}, {0.75, kWaiting}, {1, kRoadside}});
    if (role == kCrossing) {
      // One in four turns into our road.
      const Path way = draws_.chance(0.25) ? lane_of(turning_at({}, arm, turn_between(arm, 180), 9)) : across;
      add(role, Run(way, town_speed()).passing(kArm - 8, drive_.enters_s + draws_.between(-4, 1)));
    } else if (role == kWaiting) {
      const double line = kArm - draws_.between(7, 12);
      add(role, Run(across, town_speed(), line).passing(line, drive_.enters_s - draws_.between(3, 35)));
    } else if (role == kRoadside) {
      roadside(role, street_through({}, arm).at(kArm + draws_.between(-25, 5)), {{0, -8}, 0}, 0,
               draws_.chance(0.3));
    } else {
      const double same = our_arm != 0 ? our_arm : arm;
      const Path way = taking(same);
      turned(asked, way, clear_of(way, same));
    }
  }

  void bend() {
    const double radius = draw(spec_.radius_m, {15, 60});
    const double degrees = draws_.sign() * draw(spec_.degrees, {55, 115});
    const double begins = kArm - radius * std::tan(to_radians(std::abs(degrees) / 2));
    const double length = radius * to_radians(std::abs(degrees));
    const Path road = turning_at({}, 0, degrees, radius);
    const Path lane = lane_of(road);
    const Offset exit = road.at(begins + length).place;
    drive_.our_road = Path({{0, -kArm}, 0}).straight(begins);
    drive_.next_roads = {Path(road.at(begins)).turn(degrees, radius).straight(kArm)};
    set_off(lane, town_speed(), begins, lane.metres_to(exit));
    tell(degrees, false);
    add_useful_ = [=, this](Role asked) {
      const Role role = pick(asked, {{0.7, kTurned}, {0.85, kOncoming}, {1, kRoadside}});
      if (role == kRoadside)
        return roadside(role, road.at(begins + length * draws_.between(0.4, 1)), road.at(begins), 0,
                        draws_.chance(0.3));
      if (role != kOncoming) return turned(asked, lane, lane.metres_to(exit));
      const Path back = lane_of(road.reversed());
      add(role,
          Run(back, town_speed()).passing(back.metres_to(exit), drive_.enters_s + draws_.between(-3, 1)));
    };
  }

  void roundabout() {
    const double radius = draw(spec_.radius_m, {10, 18});
    constexpr double kFlare = 12;  // the radius of a way in or out
    const double flare = std::acos((kFlare + kLane / 2) / (kFlare + radius)) / to_radians(1);
    const double straight = kArm - (kFlare + radius) * std::sin(to_radians(flare));
    const auto round = [=, this](double heading) {
      const int exit = static_cast<int>(draws_.between(1, 4));
      const Offset start = direction_of(heading) * -kArm + direction_of(heading + 90) * (side_ * kLane / 2);
      Path way = Path({start, heading}).straight(straight).turn(side_ * flare, kFlare);
      return way.turn(-side_ * (90 * exit - 180 + 2 * flare), radius)
          .turn(side_ * flare, kFlare)
          .straight(kArm);
    };
    drive_.our_road = street_through({}, 0);
    drive_.next_roads = {street_through({}, 90), Path({{-radius, 0}, 0}).turn(360, radius)};
    const Path ours = round(0);
    set_off(ours, town_speed(), straight, straight + kFlare * to_radians(flare));
    tell(0, false);
    add_useful_ = [=, this](Role asked) {
      const double heading = draws_.sign() * 90;
      if (pick(asked, {{0.3, kRoadside}, {1, kCircling}}) == kRoadside)
        return roadside(kRoadside, street_through({}, heading).at(kArm - radius - draws_.between(3, 15)),
                        {{0, straight - kArm}, 0}, 0, false);
      add(kCircling,
          Run(round(heading), town_speed()).passing(straight, drive_.enters_s + draws_.between(-4, 0)));
    };
  }

  void no_corner() {
    drive_.our_road.straight(kArm);
    set_off(lane_of(drive_.our_road), town_speed(), kArm, kArm + 10);
    tell(0, false);
  }

  // At that time we are about so many metres from the corner, on our way to it.
  double when_before(double metres) const { return drive_.actors[0].run.seconds_at(kArm - metres); }

  void decoy(Role asked) {
    const double before = draws_.between(100, 160) - (drive_.layout == Layout::kBend ? 0 : 60);
    const double near_s = when_before(before) + draws_.between(-5, 1);
    const Offset beside{draws_.sign() * draws_.between(18, 60), -before};
    const Path parallel = street_through(beside, draws_.chance(0.5) ? 0 : 180);
    drive_.later_roads.push_back(parallel);
    const Path bridge = street_through({0, -before}, draws_.sign() * draws_.between(60, 120));
    const double raised = draws_.sign() * draws_.between(6, 9);
    const Role role = pick(asked, {{0.2, kBridge},
                                   {0.25, kRoadsideOnBridge},
                                   {0.45, kParallel},
                                   {0.5, kRoadsideOnParallel},
                                   {0.75, kOffParallel},
                                   {0.85, kParked},
                                   {1, kBehind}});
    if (role == kBridge) return add(role, Run(lane_of(bridge), town_speed()).passing(kArm, near_s), raised);
    if (role == kRoadsideOnBridge)  // for the drivers on a ramp beside our road
      return roadside(role, bridge.at(kArm + draws_.between(-15, 5)), {beside, 0}, raised, true);
    if (role == kParallel) return add(role, Run(lane_of(parallel), town_speed()).passing(kArm, near_s));
    if (role == kRoadsideOnParallel) return roadside(role, parallel.at(kArm), {beside, 90}, 0, false);
    if (role == kOffParallel) {
      const double heading = parallel.at(0).heading;
      const double away = turn_between(heading, beside.east < 0 ? -90 : 90);
      const double stops = draws_.chance(0.5) ? kArm + draws_.between(10, 30) : INFINITY;
      return add(
          role,
          Run(lane_of(turning_at(beside, heading, away, 9)), town_speed(), stops).passing(kArm, near_s - 3));
    }
    const Path same = lane_of(Path({{0, -kArm}, 0}).straight(kArm - before));
    if (role == kParked) return add(role, Run(same.aside(side_ * 3), 9, same.length() - 1).passing(0, -100));
    add(role, Run(drive_.actors[0].run).passing(kArm - draws_.between(20, 60), drive_.enters_s));
  }

  // A side street that ends at a parallel one, or a street behind the houses at which ours ends.
  void dead_end(Role role) {
    if (drive_.layout == Layout::kTee && role == kDeadEnd) {
      const Path behind = street_through({0, draws_.between(25, 50)}, draws_.sign() * 90);
      return add(role,
                 Run(lane_of(behind), town_speed()).passing(kArm, drive_.enters_s + draws_.between(-2, 2)));
    }
    const Offset beside{draws_.sign() * draws_.between(18, 60), -draws_.between(100, 160)};
    const double heading = beside.east < 0 ? 90 : -90;
    drive_.later_roads.push_back(street_through(beside, 0));
    if (role == kRoadsideAtDeadEnd)
      return roadside(role, street_through(beside, heading).at(kArm - draws_.between(5, 25)),
                      {beside - Offset{0, 8}, 0}, 0, false);
    const Path way = turning_at(beside, heading, draws_.sign() * 90, 9);
    add(role,
        Run(lane_of(way), town_speed()).passing(kArm, when_before(-beside.north) + draws_.between(-3, 1)));
  }

  const CornerSpec& spec_;
  Draws draws_;
  Draws extras_;                 // for what does not change the streets or the traffic
  double side_ = draws_.sign();  // of the road, on which cars drive
  Drive drive_;
  std::function<void(Role)> add_useful_;  // none if there is no corner
};

}  // namespace

Drive draw_corner(uint64_t seed, const CornerSpec& spec, std::span<const Role> more) {
  return Planner(seed, spec).corner(more);
}

Drive draw_following(uint64_t seed, const Gnss& gnss, bool bend) {
  return Planner(seed, {.gnss = gnss, .corner_at_s = kDrawnCornerAt}).following(bend);
}

}  // namespace sidelink::lab
