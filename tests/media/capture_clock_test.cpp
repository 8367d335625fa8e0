#include "media/capture_clock.h"

#include <gtest/gtest.h>

#include <cmath>
#include <functional>

#include "base/random.h"

namespace sidelink::media {
namespace {

using Milliseconds = std::function<double(int frame)>;

double nominal(int frame) { return frame * 100.0 / 3; }

// How old each frame is taken to be when it arrives.
std::vector<double> ages(int frames, const Milliseconds& arrival, const Milliseconds& stamp = nominal,
                         CaptureTiming timing = {}) {
  CaptureClock clock(timing);
  std::vector<double> all;
  for (int n = 0; n < frames; ++n) {
    const Instant arrived{from_ms(arrival(n))};
    all.push_back(
        to_ms(arrived - clock.capture(static_cast<uint32_t>(std::llround(stamp(n) * 90) - 9000), arrived)));
  }
  return all;
}

double least_from(const std::vector<double>& all, int first) {
  return *std::min_element(all.begin() + first, all.end());
}
double most_from(const std::vector<double>& all, int first) {
  return *std::max_element(all.begin() + first, all.end());
}

TEST(CaptureClock, AFrameThatWasHeldUpIsThatMuchOlder) {
  CaptureClock clock({10ms});
  clock.capture(-3000, Instant{40ms});
  EXPECT_EQ(clock.capture(0, Instant{50ms}), Instant{40ms}) << "the quickest so far";
  EXPECT_NEAR(to_ms(clock.capture(9000, Instant{175ms}) - Instant{140ms}), 0, 0.3);
}

TEST(CaptureClock, AFirstPacketThatCameEarlySetsNoStandard) {
  EXPECT_LT(most_from(ages(60, [](int n) { return nominal(n) + (n == 0 ? 0 : 53); }), 2), 1);
}

TEST(CaptureClock, FollowsACameraWhoseClockDriftsForAnHour) {
  for (const double interval : {33.300, 33.367}) {
    EXPECT_EQ(most_from(ages(108'000, [&](int n) { return n * interval; }), 0), 0);
    SeededEntropy entropy(1);
    const auto jitter = [&] { return static_cast<double>(entropy.next() % 20'000) / 1e3; };
    EXPECT_LT(most_from(ages(108'000, [&](int n) { return n * interval + jitter(); }), 0), 25);
  }
}

TEST(CaptureClock, ABacklogIsStaleButAPauseIsForgiven) {
  const auto backlog = [](int n) { return n < 10 ? nominal(n) : std::max(nominal(n), 3000.0 + n * 10); };
  for (int n = 0; const double age : ages(200, backlog)) {
    EXPECT_NEAR(age, backlog(n) - nominal(n), 5) << n;
    ++n;
  }
  for (const double pause : {2500, 60'000}) {
    const auto paused = ages(200, [&](int n) { return nominal(n) + (n < 10 ? 0 : pause); });
    EXPECT_GT(paused[24], pause - 5);
    EXPECT_LT(most_from(paused, 55), 1);
  }
}

TEST(CaptureClock, AnEncoderThatStaysBehindStaysStale) {
  for (const double lag : {20, 80, 140, 350, 600, 1500})
    for (const double drift : {-1e-3, 0.0, 1e-3})
      for (const int frames_to_fall : {1, 4, 40}) {
        if (lag > 150 && frames_to_fall > 4) continue;  // which is a spell at a lower rate
        const auto arrival = [&](int n) {
          return nominal(n) * (1 + drift) +
                 (n < 9000 ? lag * std::clamp(n - 60, 0, frames_to_fall) / frames_to_fall : 0);
        };
        const auto all = ages(9100, [&](int n) { return std::max(arrival(n), arrival(std::min(n, 8999))); });
        SCOPED_TRACE(testing::Message() << lag << " ms in " << frames_to_fall << ", drift " << drift);
        EXPECT_GT(*std::min_element(all.begin() + 100, all.begin() + 9000), lag - 6) << "for five minutes";
        EXPECT_LT(most_from(all, 9050), 3) << "once it has caught up";
      }
}

TEST(CaptureClock, VideoIsBackAfterASpellAtALowerRateWithFixedSteps) {
  for (const double fps : {5, 10, 15, 20, 25})
    for (int start = 60; start < 75; ++start) {
      const auto arrival = [&](int n) {
        return nominal(n) + std::clamp<double>(n - start, 0, fps) * (1000 / fps - nominal(1));
      };
      EXPECT_LT(most_from(ages(300, arrival), start + static_cast<int>(fps) + 50), 1)
          << fps << " from " << start;
    }
}

TEST(CaptureClock, ALowerRateThatLastsIsFollowed) {
  const auto dusk = [](int n) { return nominal(n) + nominal(std::max(n - 60, 0)); };
  EXPECT_LT(most_from(ages(600, dusk), 140), 1);
  EXPECT_LT(most_from(ages(600, dusk, nominal, {.counted = true}), 64), 1);
  EXPECT_LT(most_from(ages(600, dusk, dusk), 0), 1) << "with truthful timestamps";
  const auto uneven = [](int n) { return nominal(n) + n % 3; };
  EXPECT_GT(least_from(ages(600, dusk, uneven), 140), 2000) << "timestamps that vary are no count";
}

TEST(CaptureClock, CountedTimestampsStillShowABacklog) {
  const auto backlog = [](int n) { return n < 60 ? nominal(n) : std::max(nominal(n), 2500.0 + (n - 60)); };
  const auto all = ages(90, backlog, nominal, {.counted = true});
  for (int n = 60; n < 90; ++n) EXPECT_NEAR(all[n], backlog(n) - nominal(n), 3) << n;
}

TEST(CaptureClock, AJumpOfTheCamerasClockChangesNoAge) {
  for (const double jump : {-1e6, -100.0, 5000.0, 1e7})
    for (const double lag : {0, 80}) {
      const auto all = ages(
          300, [&](int n) { return nominal(n) + (n < 30 ? 0 : lag); },
          [&](int n) { return nominal(n) + (n < 100 ? 0 : jump); });
      EXPECT_NEAR(least_from(all, 30), lag, 3) << jump;
      EXPECT_NEAR(most_from(all, 30), lag, 3) << jump;
    }
}

}  // namespace
}  // namespace sidelink::media
