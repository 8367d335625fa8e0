// Random cameras whose true capture times are known, in virtual time.
#include <gtest/gtest.h>

#include <cmath>

#include "base/random.h"
#include "media/rtp/capture_clock.h"

namespace sidelink::media {
namespace {

constexpr uint64_t kSeeds = 1000;

// Times are in milliseconds. Each member function films for a while, and keeps the worst error.
class Camera {
 public:
  explicit Camera(uint64_t seed) : entropy_(seed) {}

  double between(double least, double most) {
    return least + (most - least) * static_cast<double>(entropy_.next() % 1'000'000) / 1e6;
  }
  double spread_over(double least, double most) { return std::exp(between(std::log(least), std::log(most))); }
  double one_of(std::initializer_list<double> all) { return all.begin()[entropy_.next() % all.size()]; }

  void send_reports() { report_at_ = 0; }
  // Its timestamps jitter, come from a clock that ticks coarsely, or now and then repeat the one before.
  void spoil_stamps() {
    const double kind = one_of({0, 1, 2});
    stamp_jitter_ = kind == 0 ? between(1, 4) : 0;
    tick_ = kind == 1 ? one_of({1, 4, 10}) : 0;
    repeats_ = kind == 2 ? one_of({0.003, 0.03}) : 0;
  }
  void film(double span) {
    for (const double end = taken_ + span; taken_ < end;) frame(interval_, interval_);
  }
  // The encoder's lag moves to `lag`, by that share of the time that passes.
  void move_lag(double lag, double share) {
    while (lag_ != lag) {
      lag_ = std::clamp(lag, lag_ - share * interval_, lag_ + share * interval_);
      moving_ += interval_;
      frame(interval_, interval_);
    }
  }
  // The sensor has a lower rate. `counting` timestamps keep their step.
  void slow_down(double factor, double span, bool counting) {
    for (const double end = taken_ + span; taken_ < end;)
      frame(interval_ * factor, counting ? interval_ : interval_ * factor);
  }
  void skip(double frames) { frame(interval_ * (1 + frames), interval_ * (1 + frames)); }

  // A lag that only makes up for a fast clock cannot be seen.
  double creep_min() const { return 1e-3 + std::max(-drift_, 0.0); }
  // Jitter may hide some lag, and drift is only reckoned while the lag moves.
  double error_max() const { return 15 + 1e-4 * moving_; }
  double hidden_most() const { return hidden_most_; }  // by how much a frame was taken to be too young
  double age_least_of(double span) {
    age_least_ = 1e9;
    film(span);
    return age_least_;
  }

 private:
  static uint32_t ticks(double ms) { return static_cast<uint32_t>(std::llround(ms * 90)); }

  // The camera's wall clock is true, whatever its timestamps do.
  void report() {
    const double since_capture = (arrived_ + 0.5 - taken_) / (1 + drift_);
    const double wall_s = 3.9e9 + (arrived_ + 0.5) / 1e3;
    clock_.on_report({0, static_cast<uint64_t>(std::ldexp(wall_s, 32)), ticks(stamp_ + since_capture),
                      Instant{from_ms(arrived_ + 0.5 + between(0, jitter_))}});
    report_at_ = arrived_ + between(1000, 5000);
  }

  void frame(double passed, double stamped) {
    taken_ += passed * (1 + drift_);
    stamp_ += stamped;
    const double hiccup = taken_ > 1000 && between(0, 1) < 0.002 ? between(0, 25) : 0;
    arrived_ = std::max(taken_ + lag_ + between(0, jitter_) + hiccup, arrived_ + 0.01);
    if (between(0, 1) < loss_) return clock_.note_break();
    const Instant arrived{from_ms(arrived_)};
    if (repeats_ == 0 || between(0, 1) >= repeats_)
      told_ = stamp_ - (tick_ > 0 ? std::fmod(stamp_, tick_) : 0) +
              (stamp_jitter_ > 0 ? between(-stamp_jitter_, stamp_jitter_) : 0);
    const double age = to_ms(arrived - clock_.time_of(ticks(told_), arrived).capture);
    if (arrived_ >= report_at_) report();
    age_least_ = std::min(age_least_, age);
    // A frame that is known to be far too old is withheld, whatever its exact age.
    if (age < 50) hidden_most_ = std::max(hidden_most_, arrived_ - taken_ - age);
  }

  SeededEntropy entropy_;
  CaptureClock clock_;
  double interval_ = 1000 / one_of({15, 25, 30, 30, 60});
  double drift_ = one_of({0, 0, -1e-3, 1e-3}) + between(-5e-5, 5e-5);
  double jitter_ = one_of({0, 0.3, 1, 4});
  double loss_ = one_of({0, 0, 0.002});
  double stamp_ = std::pow(2, 32) / 90 - between(0, 100'000);  // it wraps
  double stamp_jitter_ = 0;
  double tick_ = 0;
  double repeats_ = 0;
  double told_ = 0;  // the last frame's timestamp
  double taken_ = 0;
  double report_at_ = INFINITY;
  double lag_ = 0;
  double moving_ = 0;
  double arrived_ = 0;
  double hidden_most_ = 0;
  double age_least_ = 0;
};

TEST(CaptureClockProperty, NoLagOfATruthfulCameraIsHiddenAndVideoIsBackWhenItEnds) {
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    Camera camera(seed);
    camera.film(camera.between(60'000, 120'000));
    if (seed % 2 == 0) camera.send_reports();
    const bool skips = camera.between(0, 1) < 0.5;
    for (int frames = 1; skips && frames < 4; ++frames) camera.skip(frames);
    for (int trouble = 0; trouble < 3; ++trouble) {
      const bool sudden = camera.between(0, 1) < 0.4;
      const double share = sudden ? 1e6 : camera.spread_over(camera.creep_min(), 5);
      camera.move_lag(camera.spread_over(20, std::min(share * 200'000, 20'000.0)), share);
      camera.film(camera.spread_over(100, 60'000));
      if (skips) camera.slow_down(camera.between(1, 4), camera.between(0, 3000), false);
      camera.move_lag(0, camera.spread_over(0.02, 1));
      EXPECT_LT(camera.age_least_of(1000), camera.error_max()) << "seed " << seed;
      camera.film(camera.between(2000, 20'000));
    }
    EXPECT_LT(camera.hidden_most(), camera.error_max()) << "seed " << seed;
  }
}

TEST(CaptureClockProperty, InexactTimestampsWearNoLagAway) {
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    Camera camera(seed);
    camera.spoil_stamps();
    if (seed % 2 == 0) camera.send_reports();
    camera.film(camera.spread_over(3000, 60'000));
    EXPECT_LT(camera.age_least_of(1000), camera.error_max()) << "seed " << seed;
    const double lag = camera.spread_over(70, 2000);
    camera.move_lag(lag, 1e6);
    EXPECT_GT(camera.age_least_of(300'000), lag - camera.error_max()) << "seed " << seed;
    camera.move_lag(0, 1);
    camera.film(6000);
    EXPECT_LT(camera.age_least_of(1000), camera.error_max()) << "seed " << seed;
  }
}

TEST(CaptureClockProperty, ACountingCameraThatReportsIsBackAfterEachSlowSpellAndItsLagsStillCount) {
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    Camera camera(seed);
    camera.send_reports();
    camera.film(camera.between(2000, 60'000));
    for (int spell = 0; spell < 3; ++spell) {
      camera.slow_down(camera.one_of({1.5, 2, 2, 3}), camera.spread_over(1000, 30'000), true);
      camera.film(5200);
      EXPECT_LT(camera.age_least_of(500), camera.error_max()) << "seed " << seed;
      camera.move_lag(camera.spread_over(60, 5000), 1e6);
      EXPECT_GT(camera.age_least_of(camera.spread_over(500, 20'000)), 50) << "seed " << seed;
      camera.move_lag(0, 1);
      camera.film(camera.between(2000, 10'000));
    }
  }
}

}  // namespace
}  // namespace sidelink::media
