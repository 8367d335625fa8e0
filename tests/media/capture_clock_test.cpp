#include "media/rtp/capture_clock.h"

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

TEST(CaptureClock, ABacklogIsStale) {
  const auto backlog = [](int n) { return n < 10 ? nominal(n) : std::max(nominal(n), 3000.0 + n * 10); };
  for (int n = 0; const double age : ages(200, backlog)) {
    EXPECT_NEAR(age, backlog(n) - nominal(n), 5) << n;
    ++n;
  }
}

TEST(CaptureClock, APauseInTheTimestampsIsALagUnlessItIsLongOrTheyAreKnownToCount) {
  const auto paused = [](double pause) { return [=](int n) { return nominal(n) + (n < 10 ? 0 : pause); }; };
  EXPECT_GT(least_from(ages(900, paused(2500)), 10), 2494);
  EXPECT_LT(most_from(ages(900, paused(2500), nominal, {.counted = true}), 13), 1);
  EXPECT_LT(most_from(ages(900, paused(60'000)), 13), 1);
}

TEST(CaptureClock, AnEncoderThatStaysBehindStaysStale) {
  for (const double lag : {20, 80, 140, 350, 600, 1500, 2500, 20'000})
    for (const double drift : {-1e-3, 0.0, 1e-3})
      for (const double fall_per_frame : {1.0, 4.0, 10.0, lag / 3, lag}) {
        const double fall = lag / fall_per_frame;
        if (fall > 400) continue;
        const auto arrival = [&](int n) {
          return nominal(n) * (1 + drift) + (n < 9000 ? lag * std::clamp((n - 60) / fall, 0.0, 1.0) : 0);
        };
        const auto all = ages(9900, [&](int n) { return std::max(arrival(n), arrival(std::min(n, 8999))); });
        SCOPED_TRACE(testing::Message() << lag << " ms in " << fall << " frames, drift " << drift);
        const double unknown = std::abs(drift) * nominal(1) * fall;  // its drift has yet to be measured
        const int fallen = 60 + static_cast<int>(std::ceil(fall));
        const int caught_up = 9005 + static_cast<int>(lag / nominal(1));
        EXPECT_GT(*std::min_element(all.begin() + fallen, all.begin() + 9000), lag - 6 - unknown);
        EXPECT_LT(most_from(all, caught_up), 3 + unknown);
      }
}

TEST(CaptureClock, ALagThatGrowsAsSlowlyAsAClockMightDriftIsStillALag) {
  for (const double growth : {5e-4, 1e-3, 2e-3, 5e-3})
    for (const double drift : {-1e-4, 0.0, 1e-3}) {
      const auto lag = [&](int n) { return std::clamp(nominal(n - 1800) * growth, 0.0, 200.0); };
      const auto all = ages(30'000, [&](int n) { return nominal(n) * (1 + drift) + lag(n); });
      EXPECT_GT(least_from(all, 15'000), 190) << growth << " on top of " << drift;
    }
}

// The arrivals of a camera that has a lower rate from frame `start` on, for that long.
Milliseconds with_spell(double fps, int start, double seconds = 1) {
  return [=](int n) {
    return nominal(n) + std::clamp<double>(n - start, 0, fps * seconds) * (1000 / fps - nominal(1));
  };
}

TEST(CaptureClock, VideoIsBackAfterASpellAtALowerRateWithFixedSteps) {
  for (const double fps : {5, 10, 15, 20})
    for (const double seconds : {1, 3, 600})
      for (int start = 60; start < 75; ++start) {
        const int end = start + static_cast<int>(fps * seconds);
        EXPECT_LT(most_from(ages(end + 200, with_spell(fps, start, seconds)), end + 50), 2)
            << fps << " from " << start << " for " << seconds;
      }
}

TEST(CaptureClock, AStallInASpellDoesNotHideIt) {
  const Milliseconds spell = with_spell(15, 60);
  for (const double stall : {20, 50, 100, 150})
    for (int at = 55; at < 80; ++at) {
      const auto arrival = [&](int n) { return n < at ? spell(n) : std::max(spell(n), spell(at) + stall); };
      EXPECT_LT(most_from(ages(300, arrival), 140), 2) << stall << " ms at " << at;
    }
}

TEST(CaptureClock, ASpellExcusesNoOtherLag) {
  const Milliseconds spell = with_spell(15, 200);
  EXPECT_NEAR(least_from(ages(600, [&](int n) { return spell(n) + (n < 60 ? 0 : 80); }), 60), 80, 3);
  for (const int at : {200, 207, 216, 230, 400})
    EXPECT_GT(least_from(ages(600, [&](int n) { return spell(n) + (n < at ? 0 : 150); }), at), 145) << at;
  const auto draining = [&](int n) { return std::max(nominal(n), spell(n) - std::max(n - 215, 0) * 0.4); };
  EXPECT_NEAR(ages(600, draining).back(), draining(599) - nominal(599), 6);
}

TEST(CaptureClock, TimestampsThatHaveFollowedAClockAreNeverTakenForACount) {
  const Milliseconds spell = with_spell(15, 60);
  EXPECT_GT(least_from(ages(600, spell, [](int n) { return nominal(n) + n % 3 * 0.1; }), 75), 495);
  const auto skipped = [](int n) { return n < 20 ? 0 : nominal(1); };
  const auto all = ages(
      600, [&](int n) { return spell(n) + skipped(n); }, [&](int n) { return nominal(n) + skipped(n); });
  EXPECT_GT(least_from(all, 75), 495);
}

TEST(CaptureClock, ALowerRateThatLastsIsFollowedOnlyIfItCannotBeALag) {
  const auto dusk = [](int n) { return nominal(n) + nominal(std::max(n - 60, 0)); };
  EXPECT_GT(least_from(ages(600, dusk), 140), 2000);
  EXPECT_LT(most_from(ages(600, dusk, nominal, {.counted = true}), 64), 1);
  EXPECT_LT(most_from(ages(600, dusk, dusk), 0), 1) << "with truthful timestamps";
}

TEST(CaptureClock, CountedTimestampsStillShowABacklog) {
  const auto backlog = [](int n) { return n < 60 ? nominal(n) : std::max(nominal(n), 2500.0 + (n - 60)); };
  const auto all = ages(90, backlog, nominal, {.counted = true});
  for (int n = 60; n < 90; ++n) EXPECT_NEAR(all[n], backlog(n) - nominal(n), 3) << n;
}

TEST(CaptureClock, AJumpOfTheCamerasClockChangesNoAge) {
  for (const double jump : {-1e6, -100.0, 500.0, 5000.0, 1e7})
    for (const double lag : {0, 80}) {
      const auto all = ages(
          300, [&](int n) { return nominal(n) + (n < 30 ? 0 : lag); },
          [&](int n) { return nominal(n) + (n < 100 ? 0 : jump); });
      EXPECT_NEAR(least_from(all, 30), lag, 3) << jump;
      EXPECT_NEAR(most_from(all, 30), lag, 3) << jump;
    }
}

TEST(CaptureClock, AJumpAfterAFrameThatWasHeldUpLeavesNoLag) {
  const auto arrival = [](int n) { return nominal(n) + (n % 60 == 59 ? 25 : 0); };
  const auto all = ages(600, arrival, [](int n) { return nominal(n % 60); });
  EXPECT_LT(all[590], 1);
}

// A camera that has been 3 s behind for a while.
class Behind : public testing::Test {
 protected:
  void SetUp() override {
    film(60);
    now_ += 3s;
    film(90);
  }

  // Gives the last frame's age.
  double film(int frames) {
    Instant capture;
    for (int n = 0; n < frames; ++n) capture = clock_.capture(timestamp_ += 3000, now_ += 33'333us);
    return to_ms(now_ - capture);
  }

  void interrupt(Duration silence, int32_t ticks) {
    clock_.note_break();
    now_ += silence;
    timestamp_ += ticks;
  }

  CaptureClock clock_;
  Instant now_;
  uint32_t timestamp_ = 0;
};

TEST_F(Behind, ItsRestartEndsTheLag) {
  interrupt(500ms, -450'000);
  EXPECT_LT(film(3), 1);
  EXPECT_TRUE(clock_.settled());
}

TEST_F(Behind, ANewSessionThatSkipsTheQueueEndsTheLag) {
  interrupt(500ms, 315'000);
  EXPECT_LT(film(3), 6);
}

TEST_F(Behind, ALagThatOutlastsTheSessionStaysOne) {
  interrupt(500ms, -45'000);  // the server begins with the last second's frames, all at once
  for (int n = 0; n < 30; ++n) clock_.capture(timestamp_ += 3000, now_);
  EXPECT_NEAR(film(300), 3000, 6);
}

TEST_F(Behind, ABacklogAfterALongSilenceIsWithheldFromItsFirstFrame) {
  now_ += 60s;
  film(1);
  EXPECT_TRUE(clock_.in_first_backlog());
}

TEST(CaptureClock, FramesThatAlwaysOutrunTheirTimestampsAreShownInTheEnd) {
  CaptureClock clock;
  for (int n = 0; n < 400; ++n) {
    clock.capture(3600 * n, Instant{n * 16'667us});
    EXPECT_EQ(clock.in_first_backlog(), n > 2 && n < 300) << n;
  }
}

}  // namespace
}  // namespace sidelink::media
