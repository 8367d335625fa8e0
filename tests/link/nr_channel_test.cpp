#include "lab/link/nr_channel.h"

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

namespace sidelink::lab {
namespace {

NrChannel convoy(const NrSpec& spec = {}, uint64_t seed = 1) {
  return {spec, Propagation(Group{}, 1, Dice(seed)), Dice(seed)};
}

std::vector<Medium::Outcome> run_until(NrChannel& channel, RunTime end) {
  std::vector<Medium::Outcome> outcomes;
  while (channel.next_event() < end)
    if (auto outcome = channel.step()) outcomes.push_back(std::move(*outcome));
  return outcomes;
}

TEST(NrChannel, SendsAFrameInOrderInFewBlocksWithinItsWindow) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    NrChannel channel = convoy({}, seed);
    for (int packet = 0; packet < 15; ++packet) channel.offer(0, 100us, 1232, Medium::kBestEffort);
    const auto outcomes = run_until(channel, 1s);
    ASSERT_EQ(outcomes.size(), 15);
    EXPECT_TRUE(std::ranges::is_sorted(outcomes, {}, &Medium::Outcome::start));
    std::set<RunTime> slots;
    for (const Medium::Outcome& outcome : outcomes) slots.insert(outcome.start);
    EXPECT_EQ(slots.size(), 4);
    EXPECT_GE(*slots.begin(), 1500us);
    EXPECT_LE(*slots.rbegin(), 10'500us);
    EXPECT_NEAR(to_ms(channel.busy_time(1)), 1.65, 0.051);
  }
}

TEST(NrChannel, ARadioWithoutTimingDropsAllThatItIsGiven) {
  NrChannel channel = convoy({.timing_lost_share = 1});
  channel.offer(0, 0us, 100, Medium::kVoice);
  EXPECT_TRUE(run_until(channel, 1s).at(0).dropped);
}

TEST(NrChannel, ARadiosReservationsNeverShareASlotThoughTheirPeriodsDiffer) {
  NrChannel channel = convoy();
  channel.reserve(0, Medium::kBestEffort, 33ms, 17'000);
  channel.reserve(0, Medium::kSafety, 100ms, 300);
  std::array<std::set<RunTime>, Medium::kCategories> slots;
  for (RunTime time{}; time < 60s; time += 1ms) {
    if (time % 33ms == 0us) channel.offer(0, time, 17'000, Medium::kBestEffort);
    if (time % 100ms == 0us) channel.offer(0, time, 300, Medium::kSafety);
    for (const Medium::Outcome& sent : run_until(channel, time + 1ms))
      slots.at(sent.category).insert(sent.start);
  }
  EXPECT_EQ(slots[Medium::kSafety].size(), 600);
  for (const RunTime beacon : slots[Medium::kSafety])
    EXPECT_FALSE(slots[Medium::kBestEffort].contains(beacon));
}

// With three slots to choose from, a collision that did not persist would recur one time in three.
TEST(NrChannel, RadiosThatReserveOneSlotAreDeafToEachOtherAndKeepColliding) {
  int collisions = 0;
  int repeats = 0;
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    NrChannel channel = convoy({.window_ms = 2}, seed);
    for (const uint32_t car : {0, 1}) channel.reserve(car, Medium::kBestEffort, 100ms, 5000);
    bool collided = false;
    for (RunTime time{}; time < 2s; time += 100ms) {
      for (const uint32_t car : {0, 1}) channel.offer(car, time, 4900, Medium::kBestEffort);
      const auto sent = run_until(channel, time + 100ms);
      const bool before = std::exchange(collided, sent.at(0).start == sent.at(1).start);
      EXPECT_EQ(std::ranges::count(sent[0].heard_by, sent[1].from), collided ? 0 : 1);
      collisions += collided ? 1 : 0;
      repeats += collided && before ? 1 : 0;
    }
  }
  EXPECT_GT(repeats, 0.85 * collisions);
}

using Curve = std::array<double, 3>;  // the share received at 100, 300 and 500 m

// WiLabV2Xsim's preset nr_sbsps_highway: 200 cars on a ring of 2 km, each with 300 bytes every 100 ms, in
// free space, with 6 dB from their antennas and no fading.
Curve highway(double threshold_dbm, double keep_chance, bool reserves) {
  constexpr uint32_t kCars = 200;
  const Dice dice(1);
  const Group group{.cars = 1, .road_spacing_m = 20, .road_speed_kmh = {58, 82}};
  NrChannel channel({.bandwidth_mhz = 20,
                     .mcs = 7,
                     .shannon_share = 0.4,
                     .lead_ms = 0.5,
                     .window_ms = 99,
                     .keep_chance = keep_chance,
                     .threshold_dbm = threshold_dbm},
                    Propagation(group, kCars, dice, {.gain_db = 6, .far_exponent = 2, .fades = false}), dice);
  for (uint32_t car = 0; reserves && car < kCars; ++car)
    channel.reserve(car, Medium::kBestEffort, 100ms, 300);
  Curve heard{};
  Curve due{};
  for (RunTime time{}; time < 10s; time += 100ms) {
    for (uint32_t car = 0; car < kCars; ++car) {
      const Duration start = from_seconds(dice[car].unit());
      if (time + 100ms > start)
        channel.offer(car, time + start % 100ms, 300 - NrPool::kHeaderBytes, Medium::kBestEffort);
    }
    for (const Medium::Outcome& outcome : run_until(channel, time + 100ms)) {
      for (uint32_t car = 0; time >= 1s && car < kCars; ++car) {
        const auto tens = static_cast<size_t>(channel.propagation().distance_m(outcome.from, car) / 10);
        if (tens % 20 != 9 || tens > 49) continue;
        due.at(tens / 20) += 1;
        heard.at(tens / 20) += std::ranges::binary_search(outcome.heard_by, car) ? 1 : 0;
      }
    }
  }
  std::ranges::transform(heard, due, heard.begin(), std::divides());
  return heard;
}

// The figures are from the page "Examples" of WiLabV2Xsim's wiki (Todisco, Bazzi, Wu and Toh; commit
// a4e78d0).
TEST(NrChannel, LosesAboutAsMuchWithDistanceAsWiLabV2Xsim) {
  const std::array<std::pair<Curve, Curve>, 5> cases{{{highway(-94, 0.8, true), {0.958, 0.685, 0.528}},
                                                      {highway(-94, 0, true), {0.955, 0.682, 0.531}},
                                                      {highway(-126, 0.8, true), {0.982, 0.879, 0.750}},
                                                      {highway(-126, 0, true), {0.938, 0.824, 0.761}},
                                                      {highway(-94, 0, false), {0.820, 0.566, 0.454}}}};
  for (const auto& [ours, published] : cases) {
    fmt::print("ours {:.3f}, published {:.3f}\n", fmt::join(ours, " "), fmt::join(published, " "));
    for (size_t point = 0; point < ours.size(); ++point)
      EXPECT_NEAR(ours.at(point), published.at(point), 0.1);
  }
}

}  // namespace
}  // namespace sidelink::lab
