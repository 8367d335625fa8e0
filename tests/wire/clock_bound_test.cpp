#include "wire/clock_bound.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace sidelink::wire {
namespace {

TEST(Timestamp, DifferencesAndUnwrappingCrossTheWrap) {
  const Instant before{Duration{UINT32_MAX} - 5ms};
  EXPECT_EQ(timestamp_of(before + 9ms) - timestamp_of(before), 9ms);
  EXPECT_EQ(timestamp_of(before) - timestamp_of(before + 9ms), -9ms);
  EXPECT_EQ(timestamp_of(before) + 9ms, timestamp_of(before + 9ms));
  EXPECT_EQ(unwrap(timestamp_of(before), before + 35min), before);
  EXPECT_EQ(ahead(2, UINT32_MAX), 3);
}

TEST(ClockBound, ASlowMessageDoesNotLoosenIt) {
  ClockBound bound;
  bound.observe({Timestamp{1000}, Timestamp{3000}});
  bound.observe({Timestamp{11'000}, Timestamp{90'000}});
  EXPECT_EQ(bound.best()->sent, Timestamp{1000});
}

// Three hours, so that both clocks wrap twice.
TEST(ClockBound, IsNeverLateAndSeldomMuchEarlyUnderAnyDriftOffsetAndDelays) {
  for (uint64_t seed = 0; seed < 22; ++seed) {
    SeededEntropy draw(seed);
    const double drift = (static_cast<double>(seed % 11) - 5) * 100e-6;
    const Instant peer_start{Duration{draw.next() >> 20}};
    const Instant our_start{Duration{draw.next() >> 20}};
    const auto peer = [&](Duration at) { return timestamp_of(peer_start + at + from_ms(to_ms(at) * drift)); };
    const auto ours = [&](Duration at) { return timestamp_of(our_start + at); };
    ClockBound bound;
    for (Duration at = 0s; at < 3h; at += Duration{draw.next() % 2'000'000}) {
      const Duration delay{draw.next() % 2 * (draw.next() % 200'000)};
      bound.observe({peer(at), ours(at + delay)});
      for (const Duration ahead : std::initializer_list<Duration>{-1s, 0s, 50ms, 1min})
        ASSERT_GE(peer(at + ahead) - bound.to_peer(ours(at + ahead)), 0us) << "seed " << seed;
      ASSERT_LE(peer(at) - bound.to_peer(ours(at)), delay + 200us) << "seed " << seed;
    }
  }
}

TEST(ClockBound, KeepsItsSampleWhileAQueueDrains) {
  ClockBound bound;
  bound.observe({Timestamp{}, Timestamp{} + 1ms});
  for (Duration at = 1s, delay = 90ms; delay > 10ms; at += 33ms, delay -= 2ms) {
    bound.observe({Timestamp{} + at, Timestamp{} + (at + delay)});
    ASSERT_EQ(bound.best()->sent, Timestamp{}) << to_ms(delay);
  }
}

}  // namespace
}  // namespace sidelink::wire
