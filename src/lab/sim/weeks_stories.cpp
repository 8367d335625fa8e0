#include "lab/sim/weeks_stories.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "lab/scenario/draw.h"

namespace sidelink::lab::sim {
namespace {

constexpr std::array kDaySeconds{0.1, 0.2, 0.2, 0.4, 1.0};
constexpr Range kDaysAway{9, 45};
constexpr double kDayMs = 86'400e3;

// One story, which strikes one car.
class Story {
 public:
  Story(Scenario& scenario, Dice dice, double trouble_s)
      : scenario_(scenario),
        dice_(dice),
        trouble_s_(trouble_s),
        convoy_(dice.of("convoy").below(scenario.groups.front().count)),
        car_(dice.of("car").below(scenario.groups.front().cars)),
        site_(scenario.groups.front().sites.front()) {}

  // No relay hears the cars for a while, and one of them is then parked with all that it holds.
  void park_with_a_backlog() {
    const double from_s = dice_.of("from").chance(0.3) ? 0 : draw("at", {0.2, trouble_s_ / 2});
    const double parked_s = from_s + draw("cut", {1, 3});
    cut_off_all(CutFrom::kCars, from_s, parked_s);
    kill_car(parked_s, parked_s + away_s());
  }

  // A car loses power, and with it counts that its relay has. In its next run no relay hears it, and it is
  // parked.
  void park_after_a_power_cut() {
    const double cut_s = draw("at", {1, trouble_s_ / 3});
    const double back_s = cut_s + draw("for", {0.01, 0.3});
    const double deaf_s = back_s + draw("heard", {0, 1.5});
    const double parked_s = deaf_s + draw("cut", {1.2, 2});
    end_the_first_day(parked_s, std::min(scenario_.city.day_s, 0.2));
    kill_car(cut_s, back_s);
    cut_off_all(CutFrom::kCars, deaf_s, parked_s);
    kill_car(parked_s, parked_s + away_s());
  }

  // A busy relay loses its backhaul, and then stops with counts that only its own disk holds.
  void stop_a_relay_with_its_counts() {
    const double from_s = draw("at", {0.2, trouble_s_ / 2});
    const double stopped_s = from_s + draw("cut", {1, 3});
    add(Fault::kCut, from_s, stopped_s, {site_}).from = CutFrom::kRelays;
    add(Fault::kKill, stopped_s, stopped_s + away_s(), {site_});
  }

  void roll_back_a_car() {
    const double at_s = draw("at", {1, trouble_s_});
    restore_car(at_s, at_s + draw("for", {0.01, 2}), draw("age", {0, at_s}));
  }

  // A car stores bytes before it knows the date, reports them, and is then rolled back to before that.
  void roll_back_an_undated_car() {
    const double heard_s = draw("cut", {1.5, 2.5});
    cut_off_all(CutFrom::kCars, 0, heard_s);
    const double at_s = draw("at", {heard_s + 1, trouble_s_});
    restore_car(at_s, at_s + draw("for", {0.01, 2}), heard_s);
    step_clock(car_, 0, -3 * kDayMs);
  }

  // A sender's uplinks are lost for a while. Just after it has found a relay again, it forgets those that
  // came through since, so that its own count and the relay's each lack some.
  void roll_back_after_lost_uplinks() {
    car_ = 0;
    const double cut_s = draw("at", {1, 3});
    const double heard_s = cut_s + draw("cut", {1, 2});
    const double off_s = heard_s + draw("heard", {0.7, 1.5});
    last_until(off_s + 1);
    if (scenario_.city.sites > 1) stay_at_one_relay(off_s);
    cut_off_all(CutFrom::kCars, cut_s, heard_s);
    restore_car(off_s, off_s + draw("for", {0.01, 1}), off_s - draw("age", {0.4, 0.8}));
  }

  // Each of the others takes one day, and begins with lost datagrams, which could hide later ones.

  // A car's disk is full while none of its reports can be saved, and it is switched off.
  void fill_a_cars_disk() {
    const double full_s = lose_datagrams(0.5) + 1.5;
    const double off_s = full_s + draw("full", {1.5, 3});
    last_until(off_s + 1);
    cut_off_all(CutFrom::kRelays, full_s, off_s + draw("cut", {0, 0.5}));
    restore_car(off_s, off_s + draw("for", {0.01, 1}), full_s);
  }

  // The same, but the relay is away for weeks with its counts, and the car is back the same day.
  void return_with_uplinks_that_the_car_forgot() {
    const double full_s = lose_datagrams(0.5) + 1.5;
    const double off_s = full_s + draw("full", {1.5, 3});
    end_the_first_day(off_s + 3, 0.1);
    last_until(off_s + 3 + away_s());
    stay_at_one_relay(off_s);
    add(Fault::kCut, full_s, off_s, {site_}).from = CutFrom::kRelays;
    add(Fault::kKill, off_s, off_s + 3 + away_s(), {site_});
    restore_car(off_s, off_s + 0.05, full_s);
  }

  // A run loses its counts, and the next ends with a backlog. The disk is put back to before that backlog,
  // and weeks later to after it.
  void restore_a_disk_twice() {
    const double lost_s = draw("lost", {1.5, 3});
    const double older_s = lose_datagrams(lost_s + 1) + draw("calm", {0, 2});
    const double newer_s = older_s + draw("backlog", {2, 3});
    end_the_first_day(newer_s + 3, 0.1);
    const double again_s = newer_s + 3 + away_s();
    last_until(again_s + 0.1);
    cut_off_all(CutFrom::kRelays, 0.3, lost_s);
    restore_car(lost_s, lost_s + 0.05, 0);
    cut_off_all(CutFrom::kCars, older_s, newer_s);
    restore_car(newer_s, newer_s + 0.05, older_s);
    restore_car(again_s, again_s + 0.05, newer_s);
  }

  // A receiver restarts on another day, and then rejoins its stream on the first. Only it knows of what it
  // gets then, since the relay has no backhaul and loses its disk. It is parked for weeks.
  void rejoin_a_stream(SiteId fragile) {
    Group& group = scenario_.groups.front();
    car_ = std::max(car_, 1U);
    site_ = fragile;
    const double left_s = lose_datagrams(0.5) + 1.5;
    const double back_s = left_s + 3;
    const double parked_s = back_s + draw("rejoined", {2, 3});
    end_the_first_day(parked_s + 2, 0.1);
    last_until(parked_s + 2 + away_s());
    stay_at_one_relay(parked_s);
    for (const auto& [at_s, ms] : {std::pair(left_s, kDayMs), std::pair(back_s, -kDayMs)}) {
      kill_car(at_s, at_s + 0.05);
      for (uint32_t car = 0; car < group.cars; ++car) step_clock(car, at_s, ms);
    }
    add(Fault::kCut, back_s, parked_s, {fragile}).from = CutFrom::kRelays;
    add(Fault::kKill, parked_s, parked_s + 0.1, {fragile}).disk = DiskFate::kEmpty;
    kill_car(parked_s, parked_s + 2 + away_s());
  }

 private:
  static RunTime moment(double seconds) { return from_ms(std::floor(1e3 * seconds)); }
  double draw(const char* name, Range range) const { return dice_.of(name).within(range); }
  double away_s() const { return draw("days", kDaysAway) * scenario_.city.day_s; }

  void last_until(double until_s) {
    const double more_s = std::max(0.0, std::ceil(until_s - trouble_s_));
    trouble_s_ += more_s;
    scenario_.duration_s += more_s;
  }

  void end_the_first_day(double at_s, double day_s) {
    scenario_.city.days_from_s = to_seconds(moment(at_s));
    scenario_.city.day_s = day_s;
  }

  Event& add(Fault fault, double from_s, double until_s, std::vector<SiteId> sites = {}) {
    from_s = std::min(from_s, trouble_s_ - 0.01);
    return scenario_.events.emplace_back(
        Event{.fault = fault,
              .at = moment(from_s),
              .until = moment(std::clamp(until_s, from_s + 0.005, trouble_s_)),
              .sites = std::move(sites)});
  }

  Event& kill_car(double from_s, double until_s) {
    Event& kill = add(Fault::kKillCar, from_s, until_s);
    kill.convoy = convoy_;
    kill.car = car_;
    return kill;
  }

  // It starts again with its disk as that was at `stored_s`, as it would if the disk had been full since.
  void restore_car(double from_s, double until_s, double stored_s) {
    Event& kill = kill_car(from_s, until_s);
    kill.disk = DiskFate::kOld;
    kill.ms = std::floor(std::max(0.0, to_ms(kill.at) - 1e3 * stored_s));
  }

  void step_clock(uint32_t car, double at_s, double ms) {
    scenario_.events.push_back(
        {.fault = Fault::kClockStep, .at = moment(at_s), .ms = ms, .convoy = convoy_, .car = car});
  }

  Event& cut_off_all(CutFrom from, double from_s, double until_s) {
    Event& cut = add(Fault::kCut, from_s, until_s);
    cut.from = from;
    for (uint32_t site = 0; site < scenario_.city.sites; ++site)
      cut.sites.push_back(static_cast<SiteId>(site));
    return cut;
  }

  void stay_at_one_relay(double until_s) {
    scenario_.groups.front().sites = {site_};
    scenario_.groups.front().handoff_every_s = {};
    std::erase(cut_off_all(CutFrom::kCars, 0, until_s).sites, site_);
  }

  // In cuts too short to end a stream's repairs. Gives when they are over.
  double lose_datagrams(double from_s) {
    constexpr int kCuts = 4;
    constexpr double kEveryS = 0.6;
    last_until(from_s + kCuts * kEveryS);
    for (int cut = 0; cut < kCuts; ++cut, from_s += kEveryS)
      cut_off_all(CutFrom::kCars, from_s, from_s + draw("lossy", {0.1, 0.3}));
    return from_s;
  }

  Scenario& scenario_;
  Dice dice_;
  double trouble_s_;
  uint32_t convoy_;
  uint32_t car_;
  SiteId site_;
};

}  // namespace

void add_weeks_stories(Scenario& scenario, double trouble_s, std::span<const SiteId> fragile) {
  const Dice dice = Dice(scenario.seed).of("weeks stories");
  const auto story = [&](const char* name) { return Story(scenario, dice.of(name), trouble_s); };
  const bool weeks = dice.of("weeks").chance(0.25);
  if (weeks) scenario.city.day_s = kDaySeconds.at(dice.of("day").below(kDaySeconds.size()));
  if (weeks && dice.of("backlog").chance(0.4)) story("parked").park_with_a_backlog();
  if (weeks && dice.of("power cut").chance(0.3)) story("twice").park_after_a_power_cut();
  if (weeks && scenario.city.sites > 1 && dice.of("relay away").chance(0.4))
    story("stopped").stop_a_relay_with_its_counts();
  if (dice.of("undated").chance(weeks ? 0.1 : 0.01)) story("no date").roll_back_an_undated_car();
  for (uint64_t i = 0; i < 2 && dice.of("rollback")[i].chance(weeks ? 0.4 : 0.05); ++i)
    Story(scenario, dice.of("rolled back")[i], trouble_s).roll_back_a_car();

  const uint64_t hidden = dice.of("hidden bytes").below(weeks ? 12 : 40);
  if (hidden == 0) story("full").fill_a_cars_disk();
  if (hidden == 1 && weeks) story("restored").restore_a_disk_twice();
  if (hidden == 2 && weeks && !fragile.empty()) story("forgot").return_with_uplinks_that_the_car_forgot();
  if (hidden == 3 && weeks && !fragile.empty()) story("rejoined").rejoin_a_stream(fragile.front());
  if (hidden == 4 && !weeks) story("lost uplinks").roll_back_after_lost_uplinks();
}

}  // namespace sidelink::lab::sim
