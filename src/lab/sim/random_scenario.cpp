#include "lab/sim/random_scenario.h"

#include <algorithm>

#include "lab/scenario/draw.h"
#include "lab/sim/clock_stories.h"
#include "lab/sim/ledger_stories.h"
#include "lab/sim/metro_stories.h"
#include "lab/sim/weeks_stories.h"
#include "wire/month.h"

namespace sidelink::lab::sim {
namespace {

constexpr double kTenureAndWarningS = 35;

// Seconds more of trouble for a long hold, and of the run after it, so that a whole window of the cap
// follows.
constexpr double kHoldLonger = 12;
constexpr double kHoldSequel = 4;

// Lower seeds never draw that radio, so that those which tests and known issues name keep their scenarios.
constexpr uint64_t kNrV2xSeedMin = 10'000'000'000;

// Draws in sequence: one seed only ever has to give one scenario.
class RandomScenario {
 public:
  explicit RandomScenario(uint64_t seed) : dice_(Dice(seed).of("search")) { scenario_.seed = seed; }

  Scenario draw() {
    scenario_.name = "random";
    trouble_s_ = round_ms(between(4, 14));
    const bool long_hold = dice_.of("hold")[0].chance(0.04);
    if (long_hold) trouble_s_ += kHoldLonger;
    scenario_.duration_s = trouble_s_ + (long_hold ? kHoldSequel : 0) + to_seconds(kHealedTime);
    draw_city();
    scenario_.groups.resize(chance(0.3) ? 2 : 1);
    const uint32_t overhead_bytes = pick({28U, 28U, 28U, 28U, 48U, 48U, 100U});
    for (Group& group : scenario_.groups) {
      draw_convoys(group);
      draw_video(group.video);
      draw_direct(group.direct);
      draw_cellular(group.cellular);
      group.cellular.overhead_bytes = overhead_bytes;
      // The least rate that is owed a repair path is where a failover is hardest to pay for.
      if (overhead_bytes == 48 && group.video.bitrate_mbps == 1) group.video.bitrate_mbps = 0.7;
    }
    draw_channel();
    draw_nr_v2x();
    for (uint32_t stories = pick({0U, 1U, 2U, 3U, 4U, 6U}); stories > 0; --stories) draw_story();
    for (uint32_t stories = pick({0U, 0U, 1U, 2U}); stories > 0; --stories) draw_path_story();
    add_ledger_stories(scenario_, trouble_s_, fragile_);
    draw_closes();
    add_weeks_stories(scenario_, trouble_s_, fragile_);
    draw_codec();
    scenario_.policy.direct_resend = dice_.of("resend")[0].chance(0.1);
    add_clock_stories(scenario_, trouble_s_);
    if (long_hold) draw_long_hold();
    add_metro_stories(scenario_, trouble_s_);
    std::ranges::stable_sort(scenario_.events, {}, &Event::at);
    return scenario_;
  }

 private:
  static double round_ms(double seconds) { return std::round(seconds * 1e3) / 1e3; }
  double between(double low, double high) { return dice_[drawn_++].within({low, high}); }
  double scale(double low, double high) { return low * std::pow(high / low, between(0, 1)); }
  bool chance(double share) { return dice_[drawn_++].chance(share); }
  uint32_t below(size_t count) { return static_cast<uint32_t>(dice_[drawn_++].below(count)); }
  template <typename T>
  T pick(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }
  SiteId any_site() { return static_cast<SiteId>(below(scenario_.city.sites)); }

  // Half of the pairs begin together.
  void draw_closes() {
    const Dice dice = dice_.of("closes");
    if (!dice[0].chance(0.3)) return;
    const double first_s = round_ms(dice[1].within({0.5, trouble_s_}));
    const double second_s = dice[2].chance(0.5) ? first_s : round_ms(dice[3].within({first_s, trouble_s_}));
    scenario_.city.close_at_s = {first_s, second_s};
  }

  // A real camera, and frames in pieces from an encoder that may be too slow for them.
  void draw_codec() {
    const Dice dice = dice_.of("codec");
    VideoSpec& video = scenario_.groups.front().video;
    if (video.keyframe_every > 0 || !dice[0].chance(0.4)) return;
    video.built_in = true;
    video.capture_ms = round_ms(dice[1].within({0, 10}));
    video.encode_ms = round_ms(dice[2].within({2, dice[3].chance(0.2) ? 30.0 : 9.0}));
    video.decode_ms = round_ms(dice[4].within({1, 4}));
  }

  // Several convoys on one channel. A small share fills it with few streams, and a long run has some yield.
  void draw_channel() {
    const Dice dice = dice_.of("channel");
    if (!dice[0].chance(0.15)) return;
    Group& group = scenario_.groups.front();
    group.count = group.channel = 2 + static_cast<uint32_t>(dice[1].below(group.chain ? 2 : 6));
    group.video.adaptive = dice[2].chance(0.85);
    group.road_spacing_m = dice[3].chance(0.25) ? std::round(dice[4].within({150, 500})) : 0;
    group.beacons = dice[5].chance(0.3);
    if (dice[6].chance(0.7)) group.direct.delay_ms = {0.3, 0.9};
    group.direct.turns = dice[7].chance(0.9);
    group.direct.priority = dice[21].chance(0.8);
    group.video.triggered = dice[22].chance(0.3);
    if (!dice[8].chance(0.35)) return;
    group.direct.channel_share = dice[20].chance(0.25) ? 0.12 : 0.3;  // one place, or three
    if (!dice[9].chance(0.4)) return;
    trouble_s_ += kTenureAndWarningS;
    scenario_.duration_s += kTenureAndWarningS;
  }

  void draw_nr_v2x() {
    const Dice dice = dice_.of("nr-v2x");
    if (scenario_.seed < kNrV2xSeedMin || !dice[0].chance(0.5)) return;
    Group& group = scenario_.groups.front();
    group.channel = std::max(group.channel, 1U);
    group.beacons = dice[1].chance(0.5);
    group.direct.crowding = 0;
    group.direct.nr_v2x = {.bandwidth_mhz = dice[2].chance(0.5) ? 20U : 40U,
                           .subcarrier_khz = dice[3].chance(0.2) ? 15U : 30U,
                           .mcs = dice[4].chance(0.3) ? 16U : 22U,
                           .window_ms = dice[5].chance(0.3) ? 20.0 : 10.0,
                           .short_window_ms = dice[6].chance(0.3) ? 10.0 : 5.0,
                           .timing_lost_share = dice[7].chance(0.2) ? 0.02 : 0,
                           .timing_lost_s = {0.1, 0.5},
                           .described = dice[8].chance(0.9)};
  }

  void draw_city() {
    CitySpec& city = scenario_.city;
    city.sites = pick({1U, 2U, 3U, 3U, 3U, 4U, 5U, 5U, 6U, 9U});
    city.backhaul_delay_ms = pick({1.0, 1.0, 1.0, 0.5, 4.0});
    city.backhaul_loss = pick({0.0, 0.0, 0.0, 0.001, 0.02});
    if (chance(0.1)) city.cell_uplink_mbps = pick({1.0, 2.0, 5.0});
    const size_t covered = city.sites >= 5 ? 2 : city.sites >= 3 ? 1 : 0;
    while (fragile_.size() < covered) fragile_.push_back(any_site());
  }

  void draw_convoys(Group& group) {
    group.count = 1 + below(2);
    group.receivers = pick({1U, 2U, 3U, 3U});
    group.chain = chance(0.15);
    group.cars = group.receivers + 1 + (group.chain ? below(2) : 0);
    group.placement = Placement::kListed;
    group.sites = {any_site(), any_site()};
    if (chance(0.5)) group.handoff_every_s = pick<Range>({{1, 3}, {2, 5}, {3, 8}});
    if (chance(0.3)) group.start_s = {0, 3};
    if (chance(0.3)) group.join_s = {0, 1};
    if (chance(0.3)) group.session_s = pick<Range>({{0.2, 4}, {2, 20}, {5, 10}});
    if (chance(0.3)) group.idle_s = {0.05, 1};
    // The widest range also puts some clocks just below the wrap of the wire's timestamps.
    if (chance(0.5)) group.clock_offset_ms = pick<Range>({{-500, 500}, {-3.6e6, 3.6e6}, {1.65e6, 1.66e6}});
    if (chance(0.5)) group.clock_drift_ppm = {-80, 80};
  }

  void draw_video(VideoSpec& video) {
    video.bitrate_mbps = pick({4.0, 4.0, 4.0, 4.0, 0.25, 0.5, 1.0, 2.0, 2.0, 6.0});
    video.adaptive = chance(0.5);
    video.fps = pick({30.0, 30.0, 30.0, 25.0, 29.97});
    video.encode_ms = pick({4.0, 4.0, 0.0, 8.0});
    if (chance(0.15)) video.keyframe_every = pick({10U, 30U});
    video.stock_player = video.keyframe_every == 30;
  }

  void draw_direct(DirectSpec& direct) {
    if (chance(0.2)) direct.reorder_share = 0.2;
    if (chance(0.2)) direct.reorder_ms = {1, 8};
    if (chance(0.2)) direct.duplicate_share = 0.05;
    direct.fade_loss = pick({0.02, 0.02, 0.005, 0.05});
    direct.burst_loss = pick({0.02, 0.02, 0.0, 0.1});
    direct.shared = pick({0.5, 0.5, 0.0, 1.0});
  }

  void draw_cellular(CellularSpec& cellular) {
    cellular.leg_delay_ms = pick<Range>({{1.5, 20}, {1.5, 20}, {1.5, 20}, {1, 5}, {3, 40}});
    cellular.hold_ms = pick({100.0, 100.0, 0.0, 1000.0});
    cellular.spike_share = pick({0.01, 0.01, 0.0, 0.05});
    cellular.loss = pick({0.001, 0.001, 0.0, 0.005});
    if (chance(0.3)) cellular.duplicate_share = 0.05;
    if (chance(0.5)) cellular.handoff_outage_ms = {20, 50};
    cellular.handoff_new_address = chance(0.5);
  }

  // Faults that overlap find more than faults apart, so most come in clusters.
  void draw_story() {
    const double at_s = between(0.2, trouble_s_ - 0.5);
    if (!fragile_.empty() && chance(0.25)) return draw_disk_loss_amid_lag(at_s);
    if (!fragile_.empty() && chance(0.15)) return draw_disk_loss_amid_vote(at_s);
    if (chance(0.1)) return draw_power_cut(at_s);
    for (uint32_t faults = 1 + below(3); faults > 0; --faults) draw_fault(at_s + scale(0.001, 2));
  }

  // Troubles of the repair path in which nothing is plainly down.
  void draw_path_story() {
    const double at_s = between(0.2, trouble_s_ - 0.5);
    const Fault fault = pick({Fault::kDetour, Fault::kDetour, Fault::kStallUplink, Fault::kSlowLeg,
                              Fault::kPause, Fault::kLag, Fault::kDropRepairs});
    if (fault == Fault::kDetour) return draw_quick_handoffs(at_s);
    if (fault == Fault::kPause) return draw_stutter(at_s);
    Event& event = add(fault, at_s, fault == Fault::kStallUplink ? scale(0.05, 2) : between(1, 10));
    if (fault == Fault::kSlowLeg) event.ms = pick({15.0, 25.0, 40.0, 60.0});
    if (fault == Fault::kLag) event.ms = std::round(scale(50, 300));
    if (strikes_a_car(fault)) return draw_car(event);
    event.sites = some_sites();
  }

  void draw_car(Event& event) {
    event.convoy = below(scenario_.groups.front().count);
    event.car = below(scenario_.groups.front().cars);
  }

  // A modem keeps a car's uplinks for longer than a window of the cap, and then delivers them all.
  void draw_long_hold() {
    Event& event = add(Fault::kStallUplink, between(1, 4), trouble_s_);
    draw_car(event);
    if (chance(0.7)) event.car = 0;
  }

  // To a neighbour and back, perhaps while what the car sent before is still held up.
  void draw_quick_handoffs(double at_s) {
    Event car;
    draw_car(car);
    const auto strike = [&](Event& event) {
      event.convoy = car.convoy;
      event.car = car.car;
    };
    if (chance(0.5)) strike(add(Fault::kStallUplink, at_s + between(-0.05, 0.1), scale(0.05, 0.5)));
    for (uint32_t detours = 1 + below(3); detours > 0; --detours) {
      const double for_s = between(0.02, 0.12);
      strike(add(Fault::kDetour, at_s, for_s));
      at_s += for_s + between(0.03, 0.12);
    }
  }

  // A starved relay, which runs only for moments.
  void draw_stutter(double at_s) {
    const std::vector<SiteId> sites = some_sites();
    const double until_s = std::min(at_s + between(2, 8), trouble_s_ - 0.02);
    const double paused_s = scale(0.08, 0.5);
    const double every_s = paused_s + scale(0.005, 0.05);
    for (int turn = 0; at_s + turn * every_s < until_s; ++turn)
      add(Fault::kPause, at_s + turn * every_s, paused_s).sites = sites;
  }

  Event& add(Fault fault, double at_s, double for_s) {
    Event& event = scenario_.events.emplace_back(Event{fault});
    event.at = from_seconds(round_ms(std::min(at_s, trouble_s_ - 0.01)));
    if (fault != Fault::kClockStep)
      event.until = std::min(event.at + from_seconds(round_ms(for_s)), from_seconds(trouble_s_));
    return event;
  }

  std::vector<SiteId> some_sites() {
    std::vector<SiteId> sites = {chance(0.6) ? scenario_.groups.front().sites.front() : any_site()};
    for (int more = 0; more < 2 && chance(0.25); ++more) sites.push_back(any_site());
    std::ranges::sort(sites);
    sites.erase(std::unique(sites.begin(), sites.end()), sites.end());
    return sites;
  }

  void draw_fault(double at_s) {
    using enum Fault;
    const Fault fault = pick({kBlackout, kBlackout, kCellOutage, kKill, kKill, kKill, kPause, kPause, kCut,
                              kCut, kCut, kSlowDisk, kFullDisk, kClockStep, kKillCar, kPauseCar});
    Event& event = add(fault, at_s, chance(0.6) ? between(1, 6) : scale(0.01, 1));
    if (strikes_a_car(fault)) {
      draw_car(event);
      if (fault == kClockStep) event.ms = pick({30.0, -30.0, 3.6e6, -3.6e6});
      return;
    }
    event.sites = some_sites();
    if (fault == kBlackout) event.level = pick({1.0, 1.0, 0.6, 0.3});
    if (fault == kSlowDisk) event.ms = std::round(scale(5, 2000));
    if (fault == kKill) draw_disk_fate(event);
    if (fault == kCut) draw_cut(event);
  }

  void draw_disk_fate(Event& kill) {
    kill.disk = static_cast<DiskFate>(below(fragile_.empty() ? 2 : 4));
    if (kill.disk == DiskFate::kEmpty || kill.disk == DiskFate::kOld)
      kill.sites = {fragile_[below(fragile_.size())]};
  }

  void draw_cut(Event& cut) {
    cut.from = static_cast<CutFrom>(below(4));
    if (cut.from == CutFrom::kListed) cut.from_sites = {any_site()};
    cut.one_way = chance(0.4);
    cut.held = chance(0.2);
  }

  void draw_power_cut(double at_s) {
    std::vector<SiteId> all(scenario_.city.sites);
    for (size_t site = 0; site < all.size(); ++site) all[site] = static_cast<SiteId>(site);
    if (chance(0.5)) {
      Event& slow = add(Fault::kSlowDisk, at_s, 2);
      slow.sites = all;
      slow.ms = std::round(scale(20, 1000));
    }
    Event& cut = add(Fault::kKill, at_s + between(0, 2), scale(0.01, 2));
    cut.sites = all;
    cut.disk = DiskFate::kPowerLoss;
  }

  // Some homes fall behind, and meanwhile one that is up to date loses its disk and comes straight back.
  void draw_disk_loss_amid_lag(double at_s) {
    const double lost_s = at_s + between(0.2, 2);
    for (uint32_t laggards = 1 + below(4); laggards > 0; --laggards) {
      const Fault fault = pick({Fault::kCut, Fault::kCut, Fault::kSlowDisk, Fault::kFullDisk, Fault::kPause});
      Event& lag = add(fault, at_s, lost_s - at_s + scale(0.01, 2));
      lag.sites = {any_site()};
      if (fault == Fault::kSlowDisk) lag.ms = std::round(scale(100, 2000));
      if (fault == Fault::kCut) draw_cut(lag);
    }
    lose_disk(fragile_[below(fragile_.size())], lost_s);
  }

  // A busy relay's writes reach one home, which then loses its disk. The others get them late, or cannot
  // store them.
  void draw_disk_loss_amid_vote(double at_s) {
    const SiteId voter = fragile_[below(fragile_.size())];
    const SiteId acceptor = scenario_.groups.front().sites.front();
    const double lost_s = at_s + between(0.2, 1);
    const double held_s = lost_s - at_s + between(0.1, 0.5);
    std::vector<SiteId> late, full;
    for (uint32_t number = 0; number < scenario_.city.sites; ++number) {
      const auto site = static_cast<SiteId>(number);
      if (site != voter) (site == acceptor || chance(0.25) ? full : late).push_back(site);
    }
    if (!full.empty()) add(Fault::kFullDisk, at_s, held_s + 1).sites = full;
    if (!late.empty()) {
      Event& cut = add(Fault::kCut, at_s, held_s);
      cut.sites = {acceptor};
      cut.from = CutFrom::kListed;
      cut.from_sites = late;
      cut.one_way = cut.held = true;
    }
    lose_disk(voter, lost_s);
  }

  void lose_disk(SiteId site, double at_s) {
    Event& loss = add(Fault::kKill, at_s, scale(0.005, 0.3));
    loss.sites = {site};
    loss.disk = pick({DiskFate::kEmpty, DiskFate::kOld});
  }

  Dice dice_;
  uint64_t drawn_ = 0;
  Scenario scenario_;
  double trouble_s_ = 0;         // every fault has ended by then
  std::vector<SiteId> fragile_;  // the only sites whose disks may be lost
};

}  // namespace

Scenario random_scenario(uint64_t seed) { return RandomScenario(seed).draw(); }

Scenario with_drawn_limits(Scenario scenario, double chance) {
  const Dice dice = Dice(scenario.seed).of("limits");
  if (!dice.of("any").chance(chance)) return scenario;
  LimitsSpec& limits = scenario.limits;
  if (dice.of("has own").chance(0.6))
    limits.car_bytes = wire::reserve_in_limit(0) + dice.of("own").below(250'000);
  if (dice.of("has total").chance(0.4))
    limits.total_bytes = 1 + dice.of("total").below(200'000) * scenario.car_count();
  // Most runs end, or cross into a new month, before a car could have gone far past its limit.
  if (scenario.city.day_s == 0 && dice.of("one month").chance(0.7)) {
    scenario.midnight_at = 12h;
    scenario.duration_s += 8;
  }
  if (limits.any() && !dice.of("stops").chance(0.4)) return scenario;
  limits.stopped_share = 0.5;
  limits.stopped_s.low = std::ceil(dice.of("from").unit() * scenario.duration_s / 2);
  limits.stopped_s.high = limits.stopped_s.low + std::ceil(dice.of("for").unit() * scenario.duration_s / 2);
  return scenario;
}

}  // namespace sidelink::lab::sim
