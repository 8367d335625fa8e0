#include "media/rtp/capture_clock.h"

#include <gmock/gmock.h>

#include <cmath>
#include <functional>

#include "base/random.h"
#include "support/known_bug.h"

namespace sidelink::media {
namespace {

using Milliseconds = std::function<double(int frame)>;

double nominal(int frame) { return frame * 100.0 / 3; }

uint32_t ticks(double ms) { return static_cast<uint32_t>(std::llround(ms * 90) - 9000); }

// A report that is sent just after each 150th frame has arrived. Its clocks are functions of that frame.
struct Reports {
  Milliseconds wall;
  Milliseconds stamp;
  double after = 2;
};

// How old each frame is taken to be when it arrives.
std::vector<double> ages(int frames, const Milliseconds& arrival, const Milliseconds& stamp = nominal,
                         CaptureTiming timing = {}, const std::optional<Reports>& reports = {}) {
  CaptureClock clock(timing);
  std::vector<double> all;
  for (int n = 0; n < frames; ++n) {
    const Instant arrived{from_ms(arrival(n))};
    all.push_back(to_ms(arrived - clock.time_of(ticks(stamp(n)), arrived).capture));
    if (!reports || n % 150 != 10) continue;
    const auto wall =
        static_cast<uint64_t>(std::ldexp(3.9e9 + (reports->wall(n) + reports->after) / 1e3, 32));
    clock.on_report({0, wall, ticks(reports->stamp(n) + reports->after), arrived + from_ms(reports->after)});
  }
  return all;
}

// The doubt of each of 600 frames, with a report as each 150th arrives.
std::vector<std::string> doubts(const Milliseconds& arrival, const Milliseconds& reported,
                                const Milliseconds& wall = nullptr) {
  CaptureClock clock;
  std::vector<std::string> all;
  for (int n = 0; n < 600; ++n) {
    const Instant arrived{from_ms(arrival(n))};
    clock.time_of(ticks(nominal(n)), arrived);
    all.emplace_back(clock.doubt());
    const auto date = static_cast<uint64_t>(std::ldexp(3.9e9 + (wall ? wall : arrival)(n) / 1e3, 32));
    if (n % 150 == 10) clock.on_report({0, date, ticks(reported(n)), arrived});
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
  clock.time_of(-3000, Instant{40ms});
  EXPECT_EQ(clock.time_of(0, Instant{50ms}).capture, Instant{40ms}) << "the quickest so far";
  EXPECT_NEAR(to_ms(clock.time_of(9000, Instant{175ms}).capture - Instant{140ms}), 0, 0.3);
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

TEST(CaptureClock, VideoReturnsAfterTheWallClockStepsBack) {
  const auto stepped = [](int n) { return nominal(n) - (n >= 200 ? 25 : 0) - (n >= 500 ? 30 : 0); };
  const std::vector<double> all = ages(2400, nominal, stepped, {}, Reports{stepped, stepped});
  ASSERT_LT(all[199], 5);
  EXPECT_LT(most_from(all, 800), 20);
}

TEST(CaptureClock, AStepBackIsForgivenByTheNextReportAndALagBesideItIsNot) {
  SeededEntropy entropy(1);
  for (const double step : {8, 15, 25, 55, 120})
    for (const double lag : {0, 80})
      for (const int at : {200, 309, 310, 311, 312}) {
        SCOPED_TRACE(testing::Message() << step << " ms at " << at << ", behind by " << lag);
        // This lag is the network's, and so holds up the reports too.
        const auto arrival = [&](int n) {
          return nominal(n) + (n < 250 ? 0 : lag) + static_cast<double>(entropy.next() % 1000) / 1e3;
        };
        const auto stepped = [&](int n) { return nominal(n) - (n >= at ? step : 0); };
        const auto all = ages(900, arrival, stepped, {}, Reports{stepped, stepped});
        EXPECT_GT(least_from(all, 250), lag - 3);
        EXPECT_LT(most_from(all, 465), lag + 3);
      }
}

TEST(CaptureClock, OddTimestampsExcuseNoQueueOnTheWay) {
  const auto arrival = [](int n) { return nominal(n) + (n < 200 ? 0 : 25) + (n < 500 ? 0 : 30); };
  const std::vector<Milliseconds> cameras{nominal, [](int n) { return nominal(n) - (n % 50 == 0 ? 25 : 0); },
                                          [](int n) { return nominal(n) - (n % 2) * 12; },
                                          [](int n) { return std::floor(nominal(n) / 10) * 10; }};
  for (const Milliseconds& stamp : cameras)
    EXPECT_GT(least_from(ages(2400, arrival, stamp, {}, Reports{nominal, nominal}), 500), 50);
}

TEST(CaptureClock, TimestampsThatAreLateNowAndThenExcuseNoQueueOnTheWay) {
  const auto arrival = [](int n) { return nominal(n) + (n < 400 ? 0 : 100); };
  for (const int every : {11, 13, 17, 30, 45})
    for (const int late_for : {1, every / 3})
      for (const double late : {7, 10, 15}) {
        const auto stamp = [=](int n) { return nominal(n) + (n % every < late_for ? late : 0); };
        EXPECT_GT(least_from(ages(1500, arrival, stamp, {}, Reports{nominal, nominal}), 400), 100 - late - 6)
            << every << " " << late_for << " " << late;
      }
}

TEST(CaptureClock, TimestampsThatRunFastAndArePutRightExcuseNoQueueOnTheWay) {
  for (const int every : {13, 20, 45, 100})
    for (const double ahead : {7, 9, 15})
      for (int from = 400; from < 550; from += 7) {
        const auto arrival = [=](int n) { return nominal(n) + (n < from ? 0 : 100); };
        const auto stamp = [=](int n) { return nominal(n) + ahead * (n % every) / (every - 1); };
        ASSERT_GT(least_from(ages(1500, arrival, stamp, {}, Reports{nominal, nominal}), from),
                  100 - ahead - 6)
            << every << " " << ahead << " " << from;
      }
}

TEST(CaptureClock, TwoStepsBackBetweenTwoReportsAreBothForgiven) {
  const auto stepped = [](int n) { return nominal(n) - (n >= 200 ? 25 : 0) - (n >= 230 ? 30 : 0); };
  EXPECT_LT(most_from(ages(900, nominal, stepped, {}, Reports{stepped, stepped}), 320), 5);
}

// Its packets are those of timestamps that jitter, behind a queue.
TEST(KnownBugOfCameraClocks, VideoReturnsAfterAClockIsSetBackAmidJitter) {
  const auto stepped = [](int n) { return nominal(n) - (n >= 200 ? 55 : 0); };
  const auto stamp = [&](int n) { return stepped(n) - (n % 4 == 2 ? 30 : 0); };
  const double age = ages(901, nominal, stamp, {}, Reports{stepped, stepped}).back();
  known_bug([&] { EXPECT_LT(age, 20); });
}

// Its timestamps are those of a camera that ran ahead, and came back.
TEST(KnownBugOfCameraClocks, VideoReturnsAfterAClockIsSetBackJustAfterASkip) {
  const auto taken = [](int n) { return nominal(n + (n >= 180 ? 2 : 0)); };
  const auto stepped = [&](int n) { return taken(n) - (n >= 200 ? 55 : 0); };
  const double age = ages(900, taken, stepped, {}, Reports{stepped, stepped}).back();
  known_bug([&] { EXPECT_LT(age, 20); });
}

// As ffmpeg with -use_wallclock_as_timestamps. It stalls at each 40th picture, and then reads those that
// wait.
Milliseconds read_after(double stall, double pace) {
  return
      [=](int n) { return std::max(nominal(n), n < 40 ? 0 : nominal(n - n % 40) + stall + pace * (n % 40)); };
}

TEST(CaptureClock, AnEncoderThatStampsPicturesAsItReadsThemHidesNoLongStallOnceItsQueueHasShown) {
  for (const double stall : {60, 150, 600})
    for (const double pace : {2, 12}) {
      const Milliseconds read = read_after(stall, pace);
      const auto all = ages(400, read, read);
      for (int n = 41; n < 400; ++n) EXPECT_NEAR(all[n], read(n) - nominal(n), 4) << stall << " " << n;
    }
}

// Up to that picture, its packets are those of the next test's camera.
TEST(KnownBugOfCameraClocks, TheFirstPictureAfterSuchAnEncodersFirstStallIsKnownToBeOld) {
  const Milliseconds read = read_after(nominal(4), 2);
  known_bug([&] { EXPECT_GT(ages(41, read, read).back(), 50); });
}

TEST(CaptureClock, ACameraThatSkipsPicturesOrSlowsDownLosesNoOthers) {
  const auto skipping = [](int n) { return nominal(n + n / 40 * 4) + (n % 2 == 0 ? 10 : 0); };
  const auto slowing = [](int n) { return nominal(n + 3 * std::max(n - 59, 0)); };
  for (const Milliseconds& time : {Milliseconds(skipping), Milliseconds(slowing)})
    EXPECT_LT(most_from(ages(200, time, time), 0), 1);
}

// They say that frames arrive 200 ms before their capture, as those of ffmpeg can.
TEST(CaptureClock, ImpossibleReportsVouchForNoFrame) {
  for (const double understated : {5, 45, 60, 205, 3005}) {
    const std::vector<std::string> all = doubts(nominal, [&](int n) { return nominal(n) - understated; });
    for (int n = 11; n < 600; ++n)
      ASSERT_EQ(all[n].find("arrive before their capture") != std::string::npos, understated > 50)
          << understated << " " << n;
  }
}

// It counts from its first frame, which had waited while it probed its input.
TEST(CaptureClock, AReportThatABacklogMadePossibleIsImpossibleOnceThatHasDrained) {
  const auto arrival = [](int n) { return std::max(nominal(n), 500 + 2.0 * n); };
  const std::vector<std::string> all = doubts(arrival, [&](int n) { return arrival(n) - 495; });
  EXPECT_EQ(std::ranges::count(all, ""), 0);
}

TEST(CaptureClock, OneReportThatIsHeldUpCostsNoFrame) {
  const auto sent = [](int n) { return nominal(n) + 2 - (n == 310 ? 150 : 0); };
  EXPECT_EQ(std::ranges::count(doubts(nominal, sent, sent), ""), 600 - 11);
}

TEST(CaptureClock, ABacklogIsStale) {
  const auto backlog = [](int n) { return n < 10 ? nominal(n) : std::max(nominal(n), 3000.0 + n * 10); };
  for (int n = 0; const double age : ages(200, backlog)) {
    EXPECT_NEAR(age, backlog(n) - nominal(n), 5) << n;
    ++n;
  }
}

TEST(CaptureClock, APauseInTheTimestampsIsALagUnlessItIsLong) {
  const auto paused = [](double pause) { return [=](int n) { return nominal(n) + (n < 10 ? 0 : pause); }; };
  EXPECT_GT(least_from(ages(900, paused(2500)), 10), 2494);
  EXPECT_LT(most_from(ages(900, paused(60'000)), 13), 1);
}

TEST(CaptureClock, AnEncoderThatStaysBehindStaysStale) {
  for (const double lag : {20, 80, 140, 350, 600, 1500, 2500, 20'000})
    for (const double drift : {-1e-3, 0.0, 1e-3})
      for (const double fall_per_frame : {1.0, 4.0, 10.0, lag / 40, lag / 3, lag}) {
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

double warming_up(int frame, double ms) { return ms * std::max(1 - frame / 90.0, 0.0); }

TEST(CaptureClock, AnEncoderThatWarmsUpIsNoEvidenceAgainstASlowClock) {
  for (const double warm_up : {5, 10, 20, 40})
    for (const double drift : {3e-4, 1e-3, 1.5e-3}) {
      const auto all = ages(9000, [&](int n) { return nominal(n) * (1 + drift) + warming_up(n, warm_up); });
      EXPECT_LT(most_from(all, 0), 3) << warm_up << " ms, drift " << drift;
    }
}

TEST(CaptureClock, NorIsOneThatGetsQuickerLater) {
  for (const int at : {150, 330, 540, 900, 1800})
    for (const double gain : {10, 20, 30})
      for (const double drift : {3e-4, 1e-3}) {
        const auto delay = [&](int n) { return warming_up(std::max(n - at, 0), gain); };
        const auto all = ages(9000, [&](int n) { return nominal(n) * (1 + drift) + delay(n); });
        EXPECT_LT(most_from(all, 0), 3) << gain << " ms at " << at << ", drift " << drift;
      }
}

TEST(CaptureClock, ALagThatCreepsAfterAWarmUpIsStillALag) {
  for (const double growth : {5e-4, 1e-3, 2e-3})
    for (const double drift : {-1e-3, 0.0, 1e-3}) {
      const auto lag = [&](int n) { return std::clamp(nominal(n - 1800) * growth, 0.0, 200.0); };
      const auto plain = [&](int n) { return nominal(n) * (1 + drift) + lag(n); };
      const auto all = ages(30'000, [&](int n) { return plain(n) + warming_up(n, 20); });
      EXPECT_GT(least_from(all, 15'000), std::min(190.0, least_from(ages(30'000, plain), 15'000) - 1))
          << growth << " on top of " << drift;
    }
}

double wandering_lag(int frame, int first) {
  return frame < first ? 0 : 110 + 10 * std::sin((frame - first) / 15.0);
}

TEST(KnownBugOfCameraClocks, ARiseInTheFirstSecondsWearsNoWanderingLagAway) {
  const auto rise = [](int n) { return std::min(n / 15.0, 12.0); };
  const auto all = ages(9000, [&](int n) { return nominal(n) + rise(n) + wandering_lag(n, 210); });
  known_bug([&] { EXPECT_GT(least_from(all, 210), 70); });
}

TEST(CaptureClock, ASlowClockThatIsWellKnownHasItsVideoBackAfterAWanderingLag) {
  const auto arrival = [](int n) { return nominal(n) * 1.001 + (n < 3600 ? wandering_lag(n, 1800) : 0); };
  const auto all = ages(4500, [&](int n) { return std::max(arrival(n), arrival(std::min(n, 3599))); });
  EXPECT_LT(most_from(all, 3700), 6);
}

TEST(KnownBugOfCameraClocks, VideoReturnsAfterALongLagThatFollowsAWarmUp) {
  const auto lag = [](int n) { return n < 1050 ? std::max(n - 150, 0) / 3.0 : 0; };
  const auto arrival = [&](int n) { return nominal(n) + warming_up(n, 20) + lag(n); };
  const auto all = ages(2400, [&](int n) { return std::max(arrival(n), arrival(std::min(n, 1049))); });
  known_bug([&] { EXPECT_LT(most_from(all, 1500), 10); });
}

TEST(CaptureClock, ALagThatGrowsAsSlowlyAsAClockMightDriftIsStillALag) {
  for (const double growth : {5e-4, 1e-3, 2e-3, 5e-3})
    for (const double drift : {-1e-4, 0.0, 1e-3}) {
      const auto lag = [&](int n) { return std::clamp(nominal(n - 1800) * growth, 0.0, 200.0); };
      const auto all = ages(30'000, [&](int n) { return nominal(n) * (1 + drift) + lag(n); });
      EXPECT_GT(least_from(all, 15'000), 190) << growth << " on top of " << drift;
    }
}

TEST(CaptureClock, ALagThatLooksLikeASpellAtALowerRateIsStillALag) {
  for (const double fps : {5, 10, 15, 20}) {
    const double lag = fps * (1000 / fps - nominal(1));
    const auto arrival = [&](int n) { return nominal(n) + std::clamp((n - 60) / fps, 0.0, 1.0) * lag; };
    EXPECT_GT(least_from(ages(3000, arrival), 80), lag - 6) << fps;
    EXPECT_GT(least_from(ages(3000, arrival, nominal, {}, {{arrival, arrival}}), 80), lag - 6) << fps;
  }
}

// Arrivals that fall behind their timestamps by that much at frame 60.
Milliseconds behind(double ms) {
  return [=](int n) { return nominal(n) + (n < 60 ? 0 : ms); };
}

TEST(CaptureClock, ASlipIsExcusedByTheNextReport) {
  for (const double slip : {nominal(1), nominal(2), 500.0, 4000.0}) {
    const auto all = ages(600, behind(slip), nominal, {}, {{behind(slip), nominal}});
    EXPECT_NEAR(all[160], slip, 4) << "until then it may be a lag";
    EXPECT_LT(most_from(all, 161), 1) << slip;
  }
}

// Its packets are those of a camera that is 67 ms behind, which NoReportExcusesALag withholds.
TEST(KnownBug, ACountingCameraWhoseReportsDoNotSlipWithItIsWithheldForGood) {
  const auto all = ages(900, behind(67), nominal, {}, {{behind(67), behind(67)}});
  known_bug([&] { EXPECT_LT(all.back(), 50); });
}

TEST(CaptureClock, NoReportExcusesALag) {
  const Milliseconds late = behind(80);
  const auto least = [&](const Reports& reports) {
    return least_from(ages(900, late, nominal, {}, reports), 60);
  };
  EXPECT_GT(least({late, late}), 76) << "the encoder is behind";
  EXPECT_GT(least({nominal, nominal}), 76) << "the network holds up the reports too";
  EXPECT_GT(least({late, nominal, 0}), 76) << "the reports only repeat the last frame's timestamp";
  for (const int frames : {-2, 1})
    EXPECT_GT(least({late, [=](int n) { return nominal(n + frames); }, 0}), 76) << "or a nearby frame's";
  EXPECT_GT(least({[&](int n) { return late(n) + (n < 300 ? 0 : 9000); }, late}), 76) << "its date is set";
}

TEST(CaptureClock, ASlipExcusesNoLagBesideIt) {
  const auto arrival = [](int n) { return behind(500)(n) + (n < 70 ? 0 : 80); };
  const auto all = ages(900, arrival, nominal, {}, {{arrival, behind(80)}});
  EXPECT_NEAR(least_from(all, 170), 80, 4);
  EXPECT_NEAR(most_from(all, 170), 80, 4);
}

TEST(CaptureClock, TimestampsThatStepByWholeMillisecondsAreFollowedByTheirReports) {
  const auto stamp = [](int n) { return n * 33.0; };
  EXPECT_GT(ages(900, nominal, stamp).back(), 200)
      << "without reports, this is an encoder that is 1% too slow";
  EXPECT_LT(most_from(ages(9000, nominal, stamp, {}, {{nominal, stamp}}), 320), 4);
  const auto lag = [](int n) { return n < 900 ? 0 : 80; };
  const auto arrival = [&](int n) { return nominal(n) + lag(n); };
  const auto present = [&](int n) { return stamp(n) + lag(n) * 0.99; };
  EXPECT_GT(least_from(ages(9000, arrival, stamp, {}, {{arrival, present}}), 900), 70);
}

TEST(CaptureClock, ReportsGiveAwayALagThatWasThereFromTheStart) {
  const auto held = [](double ms) {
    return ages(600, nominal, nominal, {}, {{nominal, [=](int n) { return nominal(n) + ms; }}}).back();
  };
  for (const double ms : {3, 40, 90, 1500}) EXPECT_NEAR(held(ms), ms, 1);
  EXPECT_NEAR(held(1e7), 0, 1) << "reports of another clock";
}

TEST(CaptureClock, ReportsGiveAwayALagThatGrowsAsSlowlyAsDrift) {
  const auto arrival = [](int n) { return nominal(n) * 1.0015; };
  const auto all = ages(3000, arrival, nominal, {}, {{arrival, arrival}});
  for (int n = 0; n < 3000; ++n) EXPECT_NEAR(all[n], arrival(n) - nominal(n), 1) << n;
}

TEST(CaptureClock, AReportThatWasHeldUpMakesNoFrameYounger) {
  CaptureClock clock;
  for (int n = 0; n < 150; ++n) {
    const Instant arrived{from_ms(nominal(n) + 300)};
    const Duration age = arrived - clock.time_of(ticks(nominal(n)), arrived).capture;
    if (n > 0) {  // the first report follows the first frame
      EXPECT_NEAR(to_ms(age), 300, 1) << n;
    }
    const double sent = nominal(n) + 305 - (n == 90 ? 290 : 0);
    if (n % 30 == 0)
      clock.on_report({0, static_cast<uint64_t>(std::ldexp(sent / 1e3, 32)), ticks(sent), arrived + 5ms});
  }
}

TEST(CaptureClock, ReportsWithoutAWallClockStillGiveAges) {
  const auto arrival = [](int n) { return nominal(n) * 1.0015; };
  const auto all = ages(3000, arrival, nominal, {}, {{[](int) { return 0.0; }, arrival}});
  for (int n = 0; n < 3000; ++n) EXPECT_NEAR(all[n], arrival(n) - nominal(n), 1) << n;
}

TEST(CaptureClock, ReportsThatShareAQueueWithTheFramesHideNoLagOnceItDrains) {
  const auto arrival = [](int n) {
    return nominal(n) + (n < 100 ? 0 : std::clamp(10.0 * (400 - n), 0.0, 290.0));
  };
  const auto all = ages(600, arrival, nominal, {}, {{nominal, [](int n) { return nominal(n) + 300; }}});
  EXPECT_GT(least_from(all, 11), 295);
}

TEST(CaptureClock, ALagThatReportsHaveShownOutlastsTheSessionUntilOneClearsIt) {
  for (const bool cleared : {true, false}) {
    CaptureClock clock;
    const auto age = [&](int n, double offset) {
      const Instant arrived{from_ms(nominal(n))};
      return to_ms(arrived - clock.time_of(ticks(nominal(n) + offset), arrived).capture);
    };
    clock.on_report({0, 0, ticks(301), Instant{1ms}});
    for (int n = 0; n < 30; ++n) EXPECT_NEAR(age(n, 0), 300, 1);
    clock.note_break();
    for (int n = 60; n < 200; ++n) EXPECT_NEAR(age(n, 1e6), 300, 1) << n;
    if (cleared) clock.on_report({0, 0, ticks(nominal(199) + 1e6 + 1), Instant{from_ms(nominal(199) + 1)}});
    for (int n = 200; n < 350; ++n) EXPECT_NEAR(age(n, 1e6), cleared ? 0 : 300, 1) << n;
    for (int n = 350; n < 400; ++n) age(n, 1e6);
    EXPECT_LT(age(400, 1e6), 1) << "this is another camera, which sends no reports";
  }
}

TEST(CaptureClock, TheWarningNamesWhatIsKnown) {
  using testing::HasSubstr;
  CaptureClock clock;
  for (int n = 0; n < 9; ++n) clock.time_of(ticks(nominal(n)), Instant{from_ms(nominal(n))});
  EXPECT_THAT(clock.explain(80ms), HasSubstr("no usable RTCP sender reports"));
  clock.on_report({0, 0, ticks(270), Instant{270ms}});
  clock.time_of(ticks(nominal(9)), Instant{from_ms(nominal(9))});
  EXPECT_THAT(clock.explain(80ms), HasSubstr("the camera or its network is behind"));
}

TEST(CaptureClock, NoFrameIsCalledFreshWithoutARecentReportOfItsOwnTimestamps) {
  CaptureClock clock;
  int n = 0;
  // Gives how many of them were in doubt.
  const auto film = [&](int frames, double offset) {
    int doubted = 0;
    for (const int end = n + frames; n < end; ++n) {
      clock.time_of(ticks(nominal(n) + offset), Instant{from_ms(nominal(n))});
      doubted += clock.doubt().empty() ? 0 : 1;
    }
    return doubted;
  };
  const auto report = [&](double offset) {
    clock.on_report({0, 0, ticks(nominal(n) + offset - 5), Instant{from_ms(nominal(n) - 5)}});
  };
  EXPECT_EQ(film(300, 0), 300);
  EXPECT_THAT(std::string(clock.doubt()), testing::HasSubstr("require_reports"));
  report(0);
  EXPECT_EQ(film(300, 0), 0);
  EXPECT_EQ(film(30, 1e6), 30) << "the timestamps have jumped";
  report(1e6);
  EXPECT_EQ(film(1000, 1e6), 100) << "the reports have stopped";
  EXPECT_EQ(CaptureClock({.require_reports = false}).doubt(), "");
}

TEST(CaptureClock, ACameraWhoseReportsSayNothingIsNotToldThatItSendsNone) {
  for (const double offset : {0.0, 60'000.0}) {
    CaptureClock clock;
    int n = 0;
    // Gives the doubt after a report and five seconds of frames.
    const auto film = [&](double ahead) {
      clock.on_report({0, 0, ticks(nominal(n) + ahead), Instant{from_ms(nominal(n))}});
      for (const int end = n + 150; n < end; ++n)
        clock.time_of(ticks(nominal(n)), Instant{from_ms(nominal(n))});
      return std::string(clock.doubt());
    };
    EXPECT_THAT(film(offset), testing::HasSubstr("until the camera sends"));
    EXPECT_THAT(film(offset), testing::HasSubstr("only repeat a frame's timestamp, or are on another clock"));
    EXPECT_EQ(film(1), "");
  }
}

// Such reports are the same whatever the camera's lag.
TEST(CaptureClock, ReportsThatRepeatAFramesTimestampGiveVideoOnlyIfNoneAreRequired) {
  for (const bool required : {true, false}) {
    CaptureClock clock({.require_reports = required});
    for (int n = 0; n < 3000; ++n) {
      clock.time_of(ticks(nominal(n)), Instant{from_ms(nominal(n))});
      if (n % 150 == 10) clock.on_report({0, 0, ticks(nominal(n)), Instant{from_ms(nominal(n) + 7)}});
      ASSERT_EQ(clock.doubt().empty(), !required) << n;
    }
  }
}

// Any frames may be lost, and a report may be read long before or after the frame that it repeats.
TEST(CaptureClock, NoLossOrStallMakesSuchAReportVouchForAFrame) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SeededEntropy entropy(seed);
    CaptureClock clock;
    std::vector<uint32_t> stamps;
    stamps.reserve(400);
    for (int n = 0; n < 400; ++n) stamps.push_back(ticks(nominal(n)) + entropy.next() % (seed % 2 * 300 + 1));
    const auto arrival = [](int n) { return Instant{from_ms(nominal(n) + 200)}; };
    const int first = static_cast<int>(entropy.next() % 3);
    for (int n = 0, repeated = 0, read_after = 0; n < 350; ++n) {
      if (n < first || entropy.next() % 5 == 0) {
        clock.note_break();
      } else {
        clock.time_of(stamps[n], arrival(n));
        ASSERT_FALSE(clock.doubt().empty()) << seed << " at " << n;
      }
      if (n != read_after) continue;
      clock.on_report({0, 0, stamps[repeated], arrival(repeated) + 4ms});
      repeated += 40;
      read_after = repeated + static_cast<int>(entropy.next() % 37) - 18;
    }
  }
}

TEST(CaptureClock, TrueReportsGiveVideoThoughFramesAreLost) {
  CaptureClock clock;
  for (int n = 0; n < 9000; ++n) {
    if (n % 7 == 6) {
      clock.note_break();
    } else {
      clock.time_of(ticks(nominal(n)), Instant{from_ms(nominal(n) + 10)});
      ASSERT_EQ(clock.doubt().empty(), n > 10) << n;
    }
    if (n % 150 == 10) clock.on_report({0, 0, ticks(nominal(n) + 14), Instant{from_ms(nominal(n) + 14)}});
  }
}

TEST(CaptureClock, TheFirstReportTellsASlipBeforeItFromALag) {
  const auto arrival = [](int n) { return nominal(n) + (n < 6 ? 0 : 67); };
  EXPECT_LT(most_from(ages(600, arrival, nominal, {}, {{arrival, nominal}}), 11), 1);
  EXPECT_GT(least_from(ages(600, arrival, nominal, {}, {{arrival, arrival}}), 6), 63);
  const auto understated = [&](int n) { return arrival(n) - 40; };
  EXPECT_GT(least_from(ages(600, arrival, nominal, {}, {{arrival, understated}}), 6), 63);
}

TEST(CaptureClock, OnlyAGapThatIsUnusualMayHideFrames) {
  CaptureClock clock;
  const auto skipped_at = [&](int n) {
    return clock.time_of(ticks(nominal(n)), Instant{from_ms(nominal(n))}).skipped;
  };
  for (int n = 0; n < 20; ++n) skipped_at(n + n / 2);
  for (int n = 20; n < 40; ++n) EXPECT_EQ(skipped_at(n + n / 2), 0U);
  EXPECT_EQ(skipped_at(58 + 17), 16U);
}

TEST(CaptureClock, ALowerRateThatLastsIsFollowedOnlyIfItCannotBeALag) {
  const auto dusk = [](int n) { return nominal(n) + nominal(std::max(n - 60, 0)); };
  EXPECT_GT(least_from(ages(600, dusk), 140), 2000);
  EXPECT_LT(most_from(ages(600, dusk, dusk), 0), 1) << "with truthful timestamps";
}

TEST(CaptureClock, TimestampsThatStandStillShowNoFrameToBeFresh) {
  const auto backlog = [](int n) { return n < 60 ? nominal(n) : std::max(nominal(n), 3000.0 + (n - 60)); };
  const auto all = ages(150, backlog, [](int) { return 7.0; });
  for (int n = 0; n < 150; ++n) EXPECT_GT(all[n], backlog(n) - nominal(n) - 3) << n;
  EXPECT_GT(least_from(all, 2), 50);
}

// A small step back is taken for a lag until then.
TEST(CaptureClock, AJumpOfTheCamerasClockHidesNoLagAndLeavesNoneAfterTheNextReport) {
  for (const double jump : {-1e6, -200.0, -100.0, -30.0, -20.0, -5.0, 500.0, 5000.0, 1e7})
    for (const double lag : {0, 80}) {
      const auto arrival = [&](int n) { return nominal(n) + (n < 30 ? 0 : lag); };
      const auto offset = [&](int n) { return n < 100 ? 0 : jump; };
      const auto stamp = [&](int n) { return nominal(n) + offset(n); };
      EXPECT_NEAR(least_from(ages(300, arrival, stamp), 30), lag, 3) << jump;
      if (std::abs(jump) > 150) {
        EXPECT_NEAR(most_from(ages(300, arrival, stamp), 100), lag, 3) << jump;
      }
      const auto all =
          ages(300, arrival, stamp, {}, {{arrival, [&](int n) { return arrival(n) + offset(n); }}});
      EXPECT_NEAR(least_from(all, 30), lag, 3) << jump;
      if (jump == -5) continue;  // the next test's
      EXPECT_NEAR(most_from(all, std::abs(jump) > 150 ? 100 : 165), lag, 3) << jump;
    }
}

// Between two reports it is no more than a clock may drift, so they prove no slip.
TEST(CaptureClock, AStepBackOf5MsIsTakenForALagAndIsThenWornAway) {
  for (const double lag : {0, 80}) {
    const auto arrival = [&](int n) { return nominal(n) + (n < 30 ? 0 : lag); };
    const auto offset = [](int n) { return n < 100 ? 0 : -5; };
    const auto all = ages(900, arrival, [&](int n) { return nominal(n) + offset(n); }, {},
                          {{arrival, [&](int n) { return arrival(n) + offset(n); }}});
    EXPECT_NEAR(most_from(all, 100), lag + 5, 0.1);
    EXPECT_GE(least_from(all, 100), lag - 1);
    EXPECT_LE(most_from(all, 220), lag + 3) << "4 s later";
  }
}

TEST(CaptureClock, ALagThatBeginsAtAJumpIsALag) {
  const auto stamp = [](int n) { return nominal(n) + (n < 60 ? 0 : 1e6); };
  EXPECT_GT(least_from(ages(300, behind(100), stamp), 60), 96);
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
    for (int n = 0; n < frames; ++n) capture = clock_.time_of(timestamp_ += 3000, now_ += 33'333us).capture;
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
  for (int n = 0; n < 30; ++n) clock_.time_of(timestamp_ += 3000, now_);
  EXPECT_NEAR(film(300), 3000, 6);
}

TEST_F(Behind, ABacklogAfterALongSilenceIsWithheldFromItsFirstFrame) {
  now_ += 60s;
  film(1);
  EXPECT_TRUE(clock_.in_backlog());
}

// The frames are read in batches, as they are from a TCP connection when the decoder can barely keep up.
TEST(CaptureClock, ABacklogIsWithheldHoweverSlowlyItDrains) {
  for (const double speed : {1.1, 1.25, 2.0, 4.0})
    for (const int batch : {1, 15}) {
      SCOPED_TRACE(testing::Message() << speed << " times as fast, in batches of " << batch);
      CaptureClock clock;
      int stale = 0;
      int withheld = 0;
      for (int n = 0; n < 9000; ++n) {
        const double arrival = std::max(20'000 + nominal(n - n % batch) / speed, nominal(n));
        const Instant arrived{from_ms(arrival)};
        const Duration age = arrived - clock.time_of(ticks(nominal(n)), arrived).capture;
        const bool shown = clock.settled() && !clock.in_backlog() && age < 50ms;
        stale += shown && arrival - nominal(n) > 50 ? 1 : 0;
        withheld += !shown && arrival == nominal(n) ? 1 : 0;
      }
      // Frames that come nearly at their pace give no sign until they have gained 50 ms.
      EXPECT_LE(stale, batch == 1 && speed < 4.0 / 3 ? 50 / (nominal(1) * (0.975 - 1 / speed)) + 1 : 0);
      EXPECT_LE(withheld, 15) << "video is back within half a second";
    }
}

TEST(CaptureClock, FramesThatAlwaysOutrunTheirTimestampsAreShownOnlyIfThoseAreKnownToBeFast) {
  const auto shown = [](bool reports) {
    CaptureClock clock;
    std::vector<bool> all;
    for (uint32_t n = 0; n < 400; ++n) {
      const Instant arrived{n * 16'667us};
      const Duration age = arrived - clock.time_of(3600 * n, arrived).capture;
      all.push_back(clock.settled() && !clock.in_backlog() && age < 50ms);
      if (reports && n % 60 == 0) clock.on_report({0, uint64_t{n / 60} << 32, 3600 * n + 200, arrived + 1ms});
    }
    return all;
  };
  const std::vector<bool> unknown = shown(false);
  const std::vector<bool> reported = shown(true);
  for (int n = 3; n < 400; ++n) {
    EXPECT_FALSE(unknown[n]) << n;
    EXPECT_EQ(reported[n], n >= 300) << n;
  }
}

}  // namespace
}  // namespace sidelink::media
