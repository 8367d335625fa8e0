#include "media/rtp/understatement.h"

#include <gtest/gtest.h>

#include <cmath>

#include "base/file.h"
#include "base/random.h"
#include "media/rtp/capture_clock.h"
#include "media/scratch.h"
#include "media/syntax/h264.h"
#include "support/known_bug.h"

namespace sidelink::media {
namespace {

constexpr double kDeclared = 10;

Bytes first_frame_of_x264(const std::vector<std::string>& options) {
  const Scratch scratch;
  std::vector<std::string> words{"-f", "lavfi", "-i", "testsrc2=64x256", "-frames:v", "1", "-c:v", "libx264"};
  words.insert(words.end(), options.begin(), options.end());
  words.push_back(scratch.path("first.h264"));
  run_ffmpeg(words);
  const std::string file = read_file(words.back()).value();
  return {file.begin(), file.end()};
}

const Bytes& prompt_start() {
  static const Bytes frame = first_frame_of_x264({"-tune", "zerolatency", "-threads", "2"});
  return frame;
}

// Picture n is captured at n frame intervals. All times are in milliseconds.
struct Ffmpeg {
  double waited = 0;  // by its first picture, until it opened its output
  Bytes start = prompt_start();
  double lag = 0;
  double report_held_up = 0;
  uint32_t base = 0xfff00000;
  int next = 0;
  double wall_rate = 1;  // of the clock from which both times of a report come

  static double capture(int n) { return n * 100.0 / 3; }
  uint32_t ticks(double ms) const { return base + static_cast<uint32_t>(std::llround(ms * 90)); }

  // How old the last of so many frames is taken to be, if that is known.
  std::optional<double> send(int frames, CaptureClock& clock) {
    std::optional<double> age;
    for (const int end = next + frames; next < end; ++next) {
      const double at = std::max(capture(next) + lag, waited + 2.0 * next) + kDeclared;
      const Instant arrived{from_ms(at)};
      const double sent = at * wall_rate - report_held_up;
      if (next % 150 == 0)
        clock.on_report({7, static_cast<uint64_t>(std::ldexp(3.9e9 + sent / 1e3, 32)),
                         ticks(sent - waited - kDeclared + 1), arrived});
      if (next == 0)
        for (const ByteView unit : h264::split_units(start)) clock.on_unit(unit, ticks(0), arrived);
      const Instant captured = clock.time_of(ticks(capture(next)), arrived).capture;
      age = clock.doubt().empty() ? std::optional(to_ms(arrived - captured)) : std::nullopt;
    }
    return age;
  }
};

CaptureClock new_car() { return CaptureClock({from_ms(kDeclared)}); }

CaptureClock restarted(const CaptureClock& clock) {
  return CaptureClock({.delay_min = from_ms(kDeclared), .recalled = clock.understatement().record()});
}

TEST(Understatement, AnEncoderThatHoldsNothingBackIsFreshOnceItsFirstWaitHasDrained) {
  for (const double waited : {0, 30, 120, 500, 3000}) {
    Ffmpeg camera{waited};
    CaptureClock clock = new_car();
    EXPECT_NEAR(camera.send(120, clock).value_or(-1), kDeclared, 1) << waited;
    EXPECT_NEAR(camera.send(3000, clock).value_or(-1), kDeclared, 1) << waited;
    clock = restarted(clock);
    EXPECT_NEAR(camera.send(200, clock).value_or(-1), kDeclared, 1) << waited;
  }
}

TEST(Understatement, OneThatMayHoldPicturesBackIsRefused) {
  const std::vector<std::vector<std::string>> settings{
      {"-preset", "ultrafast", "-threads", "1"},
      {"-tune", "zerolatency", "-threads", "2", "-x264-params", "sliced-threads=0"},
      {"-tune", "zerolatency", "-rc-lookahead", "5", "-mbtree", "1"}};
  for (const std::vector<std::string>& options : settings) {
    Ffmpeg camera{500, first_frame_of_x264(options)};
    CaptureClock clock = new_car();
    EXPECT_EQ(camera.send(400, clock), std::nullopt) << options.back();
  }
}

TEST(Understatement, SoIsOneWhoseStartWasNotHeard) {
  Ffmpeg camera{.waited = 500, .next = 100};
  CaptureClock clock = new_car();
  EXPECT_EQ(camera.send(400, clock), std::nullopt);
}

TEST(Understatement, ItHidesNoLagFromTheCarsNextRun) {
  for (const double waited : {35, 48, 120, 500})
    for (const int healthy : {60, 400})
      for (const double lag : {40, 120, 300, 500}) {
        Ffmpeg camera{waited};
        CaptureClock clock = new_car();
        camera.send(healthy, clock);
        camera.lag = lag;
        camera.send(200, clock);
        clock = restarted(clock);
        EXPECT_NEAR(camera.send(200, clock).value_or(-1), lag + kDeclared, 6) << waited << " " << healthy;
      }
}

TEST(Understatement, NorOneThatCreeps) {
  Ffmpeg camera{500};
  CaptureClock clock = new_car();
  camera.send(400, clock);
  for (; camera.lag < 100; camera.lag += 0.5)
    ASSERT_GT(camera.send(10, clock).value_or(-1), camera.lag + kDeclared - 6);
}

// No more can be told from reports that are held up on their way.
TEST(KnownBugOfCameraClocks, AnUnderstatementOfUnder20MsHidesNoLagFromTheCarsNextRun) {
  Ffmpeg camera{18};
  CaptureClock clock = new_car();
  camera.send(400, clock);
  camera.lag = 40;
  clock = restarted(clock);
  known_bug([&] { EXPECT_GT(camera.send(200, clock).value_or(-1), 40 + kDeclared - 6); });
}

// It may have stamped that picture only as it read it.
TEST(CaptureClock, TheFirstPictureAfterAGapIsOldIfItComesFromX264) {
  Ffmpeg camera;
  CaptureClock clock = new_car();
  camera.send(40, clock);
  camera.next += 4;
  EXPECT_NEAR(camera.send(1, clock).value_or(-1), Ffmpeg::capture(4) + kDeclared, 2);
  EXPECT_NEAR(camera.send(1, clock).value_or(-1), kDeclared, 2);
}

TEST(CaptureClock, AnX264CameraWhoseGapsAreSkipsLosesNoPictureAfterTheSecond) {
  Ffmpeg camera;
  CaptureClock clock = new_car();
  for (int skip = 0; skip < 6; ++skip) {
    camera.send(40, clock);
    camera.next += 2;
    EXPECT_EQ(camera.send(1, clock).value_or(-1) < kDeclared + 2, skip >= 2) << skip;
  }
}

TEST(Understatement, SeveralLateReportsInARowAreNotHeldAgainstTheCamera) {
  for (const int sound_first : {0, 300})
    for (const int late : {3, 30}) {
      Ffmpeg camera;
      CaptureClock clock = new_car();
      camera.send(sound_first, clock);
      camera.report_held_up = 45;
      camera.send(150 * late, clock);
      camera.report_held_up = 0;
      EXPECT_NEAR(camera.send(450, clock).value_or(-1), kDeclared, 2) << sound_first << " " << late;
      clock = restarted(clock);
      EXPECT_NEAR(camera.send(200, clock).value_or(-1), kDeclared, 2) << sound_first << " " << late;
    }
}

std::optional<double> age_after_reports_late_by(const std::vector<double>& holds, int sound_first) {
  Ffmpeg camera;
  CaptureClock clock = new_car();
  camera.send(sound_first, clock);
  for (const double hold : holds) {
    camera.report_held_up = hold;
    camera.send(150, clock);
  }
  camera.report_held_up = 0;
  camera.send(450, clock);
  clock = restarted(clock);
  return camera.send(200, clock);
}

TEST(Understatement, NorAreOnesThatBecomePromptByDegrees) {
  for (const int sound_first : {0, 300})
    for (const std::vector<double>& holds :
         {std::vector<double>{48, 48, 32, 16}, {48, 48, 36, 24, 12}, {48, 48, 48, 48, 48, 48, 48, 30, 15}})
      EXPECT_NEAR(age_after_reports_late_by(holds, sound_first).value_or(-1), kDeclared, 2)
          << sound_first << " " << holds.size();
}

// A camera with a fast clock, whose frames fall behind as slowly, gives the same packets.
TEST(KnownBugOfCameraClocks, ReportsThatBecomePromptByUnder2MsASecondEndNoVideo) {
  const std::optional<double> age = age_after_reports_late_by({48, 48, 40, 32, 24, 16, 8}, 0);
  known_bug([&] { EXPECT_NEAR(age.value_or(-1), kDeclared, 2); });
}

// One whose clock was set back, and which then lags, gives the same packets.
TEST(KnownBugOfCameraClocks, ReportsThatAreLateUntilTheCarRestartsEndNoVideo) {
  Ffmpeg camera;
  CaptureClock clock = new_car();
  camera.report_held_up = 45;
  camera.send(300, clock);
  camera.report_held_up = 0;
  clock = restarted(clock);
  known_bug([&] { EXPECT_NEAR(camera.send(450, clock).value_or(-1), kDeclared, 2); });
}

TEST(Understatement, AFastClockTakesNothingBackDuringALag) {
  Ffmpeg camera{500};
  CaptureClock clock = new_car();
  camera.send(400, clock);
  const Duration amount = clock.understatement().amount();
  camera.lag = 300;
  camera.wall_rate = 1.0019;
  camera.report_held_up = Ffmpeg::capture(300) * 0.0019;  // so that it has not stepped
  camera.send(3000, clock);
  EXPECT_EQ(clock.understatement().amount(), amount);
}

// Reports whose clocks are set back are just like reports that are held up from then on.
TEST(Understatement, AClockThatWasSetBackHidesNoLagFromTheCarsNextRun) {
  for (const double waited : {0, 120})
    for (const double step : {100, 1000})
      for (const double lag : {100, 200, 1000})
        for (const int lagging : {60, 9000}) {
          Ffmpeg camera{waited};
          CaptureClock clock = new_car();
          camera.send(400, clock);
          camera.report_held_up = step;
          camera.send(450, clock);
          camera.lag = lag;
          camera.send(lagging, clock);
          clock = restarted(clock);
          EXPECT_GT(camera.send(200, clock).value_or(-1), lag + kDeclared - 26)
              << waited << " " << step << " " << lag << " " << lagging;
          camera.lag = 0;
          clock = restarted(clock);
          EXPECT_NEAR(camera.send(200, clock).value_or(-1), kDeclared, 2) << waited << " " << step;
        }
}

std::optional<double> age_after_an_unseen_step(double step, double lag) {
  Ffmpeg camera{120};
  CaptureClock clock = new_car();
  camera.send(400, clock);
  camera.report_held_up = step;
  camera.lag = lag;
  clock = restarted(clock);
  return camera.send(400, clock);
}

TEST(Understatement, OneThatWasSetBackWhileTheCarWasOffVouchesForNoFrame) {
  EXPECT_EQ(age_after_an_unseen_step(1000, 200), std::nullopt);
}

// Its packets are those of a prompt camera.
TEST(KnownBugOfCameraClocks, AClockThatIsSetBackWhileTheCarIsOffHidesNoLagOfThatSize) {
  const std::optional<double> age = age_after_an_unseen_step(200, 200);
  known_bug([&] { EXPECT_GT(age.value_or(200), 150); });
}

TEST(Understatement, ItIsNotHeldAgainstTheCamerasNextRun) {
  Ffmpeg before{500}, after{.base = 12345, .next = 1000};
  CaptureClock clock = new_car();
  before.send(400, clock);
  clock = restarted(clock);
  EXPECT_NEAR(after.send(200, clock).value_or(-1), kDeclared, 1);
}

TEST(Understatement, ReportsThatAreHeldUpMakeNoFrameOlder) {
  SeededEntropy entropy(1);
  Ffmpeg camera;
  CaptureClock clock = new_car();
  for (int report = 0; report < 300; ++report) {
    ASSERT_NEAR(camera.send(150, clock).value_or(kDeclared), kDeclared, 1) << report;
    camera.report_held_up = report % 10 == 5 ? 200 : static_cast<double>(entropy.next() % 20);
  }
}

}  // namespace
}  // namespace sidelink::media
