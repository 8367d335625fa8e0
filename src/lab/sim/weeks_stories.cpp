#include "lab/sim/weeks_stories.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "lab/scenario/draw.h"

namespace sidelink::lab::sim {
namespace {

constexpr std::array kDaySeconds{0.1, 0.2, 0.2, 0.4, 1.0};
constexpr Range kDaysAway{9, 45};

Event& add(Scenario& scenario, Fault fault, double from_s, double until_s, double trouble_s) {
  const auto moment = [](double seconds) { return from_ms(std::floor(1e3 * seconds)); };
  from_s = std::min(from_s, trouble_s - 0.01);
  return scenario.events.emplace_back(Event{
      .fault = fault, .at = moment(from_s), .until = moment(std::clamp(until_s, from_s + 0.005, trouble_s))});
}

Event& kill_a_car(Scenario& scenario, Dice dice, double from_s, double until_s, double trouble_s) {
  Event& kill = add(scenario, Fault::kKillCar, from_s, until_s, trouble_s);
  kill.convoy = dice.of("convoy").below(scenario.groups.front().count);
  kill.car = dice.of("car").below(scenario.groups.front().cars);
  return kill;
}

void cut_off_all_cars(Scenario& scenario, double from_s, double until_s, double trouble_s) {
  Event& cut = add(scenario, Fault::kCut, from_s, until_s, trouble_s);
  cut.from = CutFrom::kCars;
  for (uint32_t site = 0; site < scenario.city.sites; ++site) cut.sites.push_back(static_cast<SiteId>(site));
}

// No relay hears the cars for a while, and one of them is then parked with all that it holds.
void park_with_a_backlog(Scenario& scenario, Dice dice, double trouble_s) {
  const double from_s = dice.of("from").chance(0.3) ? 0 : dice.of("at").within({0.2, trouble_s / 2});
  const double parked_s = from_s + dice.of("cut").within({1, 3});
  cut_off_all_cars(scenario, from_s, parked_s, trouble_s);
  kill_a_car(scenario, dice, parked_s, parked_s + dice.of("days").within(kDaysAway) * scenario.city.day_s,
             trouble_s);
}

// A car loses power, and with it counts that its relay has. In its next run no relay hears it, and it is
// parked.
void park_after_a_power_cut(Scenario& scenario, Dice dice, double trouble_s) {
  const double cut_s = dice.of("at").within({1, trouble_s / 3});
  const double back_s = cut_s + dice.of("for").within({0.01, 0.3});
  const double deaf_s = back_s + dice.of("heard").within({0, 1.5});
  const double parked_s = deaf_s + dice.of("cut").within({1.2, 2});
  // All of that is on one day.
  scenario.city.days_from_s = std::floor(1e3 * parked_s) / 1e3;
  scenario.city.day_s = std::min(scenario.city.day_s, 0.2);
  kill_a_car(scenario, dice, cut_s, back_s, trouble_s);
  cut_off_all_cars(scenario, deaf_s, parked_s, trouble_s);
  kill_a_car(scenario, dice, parked_s, parked_s + dice.of("days").within(kDaysAway) * scenario.city.day_s,
             trouble_s);
}

// A busy relay loses its backhaul, and then stops with counts that only its own disk holds.
void stop_a_relay_with_its_counts(Scenario& scenario, Dice dice, double trouble_s) {
  const double from_s = dice.of("at").within({0.2, trouble_s / 2});
  const double stopped_s = from_s + dice.of("cut").within({1, 3});
  const SiteId site = scenario.groups.front().sites.front();
  Event& cut = add(scenario, Fault::kCut, from_s, stopped_s, trouble_s);
  cut.from = CutFrom::kRelays;
  cut.sites = {site};
  const double back_s = stopped_s + dice.of("days").within(kDaysAway) * scenario.city.day_s;
  add(scenario, Fault::kKill, stopped_s, back_s, trouble_s).sites = {site};
}

void roll_back_a_car(Scenario& scenario, Dice dice, double trouble_s) {
  const double at_s = dice.of("at").within({1, trouble_s});
  Event& kill = kill_a_car(scenario, dice, at_s, at_s + dice.of("for").within({0.01, 2}), trouble_s);
  kill.disk = DiskFate::kOld;
  kill.ms = std::floor(dice.of("age").within({0, to_ms(kill.at)}));
}

// A car stores bytes before it knows the date, reports them, and is then rolled back to before that.
void roll_back_an_undated_car(Scenario& scenario, Dice dice, double trouble_s) {
  const double heard_s = dice.of("cut").within({1.5, 2.5});
  cut_off_all_cars(scenario, 0, heard_s, trouble_s);
  const double at_s = dice.of("at").within({heard_s + 1, trouble_s});
  Event& kill = kill_a_car(scenario, dice, at_s, at_s + dice.of("for").within({0.01, 2}), trouble_s);
  kill.disk = DiskFate::kOld;
  kill.ms = std::floor(to_ms(kill.at) - 1e3 * heard_s);
  const Event step{.fault = Fault::kClockStep, .ms = -3 * 86'400e3, .convoy = kill.convoy, .car = kill.car};
  scenario.events.push_back(step);
}

}  // namespace

void add_weeks_stories(Scenario& scenario, double trouble_s) {
  const Dice dice = Dice(scenario.seed).of("weeks stories");
  const bool weeks = dice.of("weeks").chance(0.25);
  if (weeks) scenario.city.day_s = kDaySeconds.at(dice.of("day").below(kDaySeconds.size()));
  if (weeks && dice.of("backlog").chance(0.4)) park_with_a_backlog(scenario, dice.of("parked"), trouble_s);
  if (weeks && dice.of("power cut").chance(0.3))
    park_after_a_power_cut(scenario, dice.of("twice"), trouble_s);
  if (weeks && scenario.city.sites > 1 && dice.of("relay away").chance(0.4))
    stop_a_relay_with_its_counts(scenario, dice.of("stopped"), trouble_s);
  if (dice.of("undated").chance(weeks ? 0.1 : 0.01))
    roll_back_an_undated_car(scenario, dice.of("no date"), trouble_s);
  for (uint64_t i = 0; i < 2 && dice.of("rollback")[i].chance(weeks ? 0.4 : 0.05); ++i)
    roll_back_a_car(scenario, dice.of("rolled back")[i], trouble_s);
}

}  // namespace sidelink::lab::sim
