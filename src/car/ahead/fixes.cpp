#include "car/ahead/fixes.h"

#include <algorithm>

namespace sidelink::car {
namespace {

constexpr double kAccuracyMax = 10'000;
constexpr Duration kAgeMax = 60s;
constexpr int kDriftDivisor = 1000;  // No computer's clock gains more than one part in so many.

constexpr double kErrorMin = 0.1;  // metres
constexpr double kScatterMin = 1;  // A receiver that smooths its fixes is less exact than it looks.
constexpr int kScatterSamples = 20;
constexpr double kJump = 6;           // standard errors
constexpr double kClearSpeed = 3;     // standard errors
constexpr double kCourseAgrees = 45;  // degrees

// Most of a stated error comes from the sky, and moves cars that are near each other alike. So the scatter of
// the fixes counts instead, down to this share of it. See journal/car-ahead-believed.md.
constexpr double kOwnErrorShare = 0.2;

// Fixes that come more often than this share their errors, so they tell no more.
constexpr double kGapSecondsMin = 0.2;

// The root mean square of a lag that may be anything up to kPresentsApartMax.
constexpr double kUnknownLagSeconds = 0.29;

// A receiver's altitude errs this many times as far as its position does on each axis.
constexpr double kUpwardErrors = 1.5;
constexpr double kAltitudeMin = -500;
constexpr double kAltitudeMax = 6000;
constexpr double kSurveyError = 0.5;

// The checks are written so that NaN fails too.
Result<> check(const Fix& fix) {
  const auto within = [](std::optional<double> value, double most) {
    return !value || (*value >= 0 && *value <= most);
  };
  if (Result<> sound = check_position({fix.latitude, fix.longitude}); !sound) return sound;
  if (fix.altitude && !is_altitude(*fix.altitude))
    return fail("altitude must be from {} to {} metres", kAltitudeMin, kAltitudeMax);
  if (!within(fix.heading, 360)) return fail("heading must be from 0 to 360");
  if (!within(fix.speed, kSpeedMax)) return fail("speed must be from 0 to {} metres a second", kSpeedMax);
  if (!within(fix.accuracy, kAccuracyMax)) return fail("accuracy must be from 0 to {} metres", kAccuracyMax);
  if (fix.age < 0us || fix.age > kAgeMax) return fail("the fix must be from 0 to {} ms old", kAgeMax / 1ms);
  if (fix.time && *fix.time < 0us) return fail("the fix's time must not be negative");
  return {};
}

std::optional<GnssTime> time_of(const Fix& fix) {
  return fix.time ? std::optional(GnssTime{*fix.time % 24h}) : std::nullopt;
}

// Beyond the greatest age, one of the two clocks is wrong, or the drive is a recording.
std::optional<Duration> lag_of(const Fix& fix, std::optional<GnssTime> present_min) {
  if (!fix.time || !present_min) return std::nullopt;
  const Duration lag = *present_min - *time_of(fix) - fix.age;
  return lag <= kAgeMax ? std::optional(lag) : std::nullopt;
}

Position position_of(const Fix& fix) { return {fix.latitude, fix.longitude}; }

bool moves_clearly(const MotionFilter& filter) {
  return filter.velocity().length() > std::max(kMovingSpeed, kClearSpeed * filter.velocity_error());
}

// The way in which the car is moving, if this fix shows it.
std::optional<Course> course_of(const Fix& fix, const MotionFilter& filter) {
  if (fix.speed && *fix.speed < kMovingSpeed) return std::nullopt;
  if (fix.speed && fix.heading) return Course{*fix.heading};
  if (!moves_clearly(filter)) return std::nullopt;
  // With no speed given, the car may have stopped a moment ago, and then its heading is 0 or anything.
  const Course seen{heading_of(filter.velocity()),
                    filter.velocity_error() / filter.velocity().length() / to_radians(1)};
  const double given = fix.heading.value_or(0);
  return given != 0 && std::abs(turn_between(seen.heading, given)) < kCourseAgrees ? Course{given} : seen;
}

}  // namespace

bool is_altitude(double metres) { return metres >= kAltitudeMin && metres <= kAltitudeMax; }

Result<> check_position(const Position& position) {
  if (!(std::abs(position.latitude) <= 90)) return fail("latitude must be from -90 to 90");
  if (!(std::abs(position.longitude) <= 180)) return fail("longitude must be from -180 to 180");
  return {};
}

Result<> check(const Mount& mount) {
  if (mount.position == Position{}) return fail("latitude and longitude are both 0, which is in the ocean");
  if (const auto& approach = mount.approach) {
    const Fix there{approach->position.latitude, approach->position.longitude, approach->heading};
    if (const Result<> sound = check(there); !sound) return fail("the approach's {}", sound.error().message);
    if (const double apart = offset_between(mount.position, approach->position).length(); apart > kOriginMax)
      return fail("the approach must be within {} m of the camera, and is {:.0f} m from it", kOriginMax,
                  apart);
  }
  return check(Fix{.latitude = mount.position.latitude,
                   .longitude = mount.position.longitude,
                   .heading = mount.heading,
                   .altitude = mount.altitude});
}

void Fixes::stand_at(const Mount& mount, Instant now) {
  newest_ = {.latitude = mount.position.latitude,
             .longitude = mount.position.longitude,
             .heading = mount.heading,
             .at = now,
             .accuracy = kSurveyError,
             .roadside = true,
             .altitude = mount.altitude,
             .altitude_error = kSurveyError};
  if (mount.approach)
    newest_->origin = {offset_between(mount.position, mount.approach->position), mount.approach->heading};
}

// The newest fix is compared with the line through the two before it.
void Fixes::Scatter::see(const Seen& fix) {
  if (!recent_.empty() && fix.at == recent_.back().at) return;
  if (recent_.size() == 2) {
    const double ratio = to_seconds(fix.at - recent_[1].at) / to_seconds(recent_[1].at - recent_[0].at);
    const Offset stray = offset_between(recent_[1].position, fix.position) -
                         offset_between(recent_[0].position, recent_[1].position) * ratio;
    const double gain = 2 * (1 + std::pow(1 + ratio, 2) + std::pow(ratio, 2));
    samples_ = std::min(samples_ + 1, kScatterSamples);
    variance_ += (std::pow(stray.length(), 2) / gain - variance_) / samples_;
    recent_.pop_front();
  }
  recent_.push_back(fix);
}

double Fixes::Scatter::metres() const { return std::sqrt(variance_); }

// Without a time, a source that has hung cannot be told from a receiver that holds still.
bool Fixes::repeats(const Fix& fix) const {
  if (!last_) return false;
  if (fix.time) return fix.time == last_->time;
  return position_of(fix) == position_of(*last_) && fix.speed == last_->speed &&
         fix.heading == last_->heading;
}

// Gives the fix's instant by the fixes' own times. No queue reorders fixes, so a time that goes back has been
// corrected.
Instant Fixes::advance_to(const Fix& fix, Instant at) {
  const Fix last = std::exchange(last_, fix).value_or(fix);
  const Duration waited = at - std::exchange(last_at_, at);
  const Duration advance = fix.time && last.time ? *time_of(fix) - *time_of(last) : 0us;
  const Duration drift = slip_ > kPresentsApartMax ? 0us : waited / kDriftDivisor;
  slip_ = advance > 0us ? std::max(0us, slip_ + waited - advance - drift) : 0us;
  return last_seen_ += advance > 0us ? advance : waited;
}

// The filter starts afresh after a pause in the fixes, or a jump that no car could have made.
MotionFilter& Fixes::track(const Seen& fix, Instant at, double error, bool has_course) {
  const Duration gap = fix.at - std::exchange(tracked_seen_, fix.at);
  const bool paused = at - std::exchange(tracked_at_, at) > kPoseLife || !filter_;
  if (!paused) {
    const double seconds = to_seconds(std::clamp(gap, 0us, kPoseLife));
    gap_seconds_ = std::lerp(gap_seconds_, seconds, 0.3);
    filter_->advance(seconds);
    if (filter_->surprise(fix.position, error) < kJump) {
      filter_->see_position(fix.position, error);
      return *filter_;
    }
  }
  scatter_.skip();
  facing_.jump_to(fix.position, paused || !has_course);
  return filter_.emplace(fix.position, error);
}

std::optional<Pose> Fixes::newest_with_whole_error() const {
  std::optional<Pose> pose = newest_;
  if (!pose) return pose;
  pose->accuracy = std::max(pose->accuracy, whole_error_);
  pose->altitude_error = std::max(pose->altitude_error, kUpwardErrors * stated_error_);
  pose->at -= proved_lag_.value_or(0us);
  return pose;
}

Result<Pose> Fixes::take(const Fix& fix, Instant now, std::optional<GnssTime> present_min) {
  if (const Result<> checked = check(fix); !checked) return fail(checked.error());
  if (newest_ && newest_->roadside) return fail("this is a roadside camera, whose config fixes its position");
  const Instant at = now - fix.age;
  if (newest_ && at < newest_->at) return *newest_;
  // A repeat makes the pose no younger. One without a time may still be a new fix, so the heading is kept.
  const bool repeat = newest_ && repeats(fix);
  if (repeat && newest_->expired(at)) disbelieved_at_ = now;
  if (repeat && fix.time) return *newest_;
  const Seen seen{position_of(fix), advance_to(fix, at)};

  double error = std::max(kScatterMin, scatter_.metres());
  if (fix.accuracy)
    error = std::max(kErrorMin, std::clamp(error, kOwnErrorShare * *fix.accuracy, *fix.accuracy));
  if (!judge_.believes(seen.position, fix.speed, error, seen.at) && newest_) {
    disbelieved_at_ = now;
    return *newest_;
  }
  MotionFilter& filter = track(seen, at, error, fix.speed >= kMovingSpeed && fix.heading);
  scatter_.see(seen);
  if (fix.speed && *fix.speed < kMovingSpeed)
    filter.see_velocity({}, kSpeedError + *fix.speed);
  else if (fix.speed && fix.heading)
    filter.see_velocity(direction_of(*fix.heading) * *fix.speed,
                        kSpeedError + *fix.speed * to_radians(Course{}.error));

  if (const std::optional<Course> course = course_of(fix, filter))
    facing_.drive(filter.position(), *course, fix.speed.value_or(filter.velocity().length()));
  else
    facing_.linger(
        {filter.position(), seen.position, gap_seconds_, error, scatter_.metres(), fix.heading, fix.speed});
  const double seen_speed = moves_clearly(filter) ? std::min(filter.velocity().length(), kSpeedMax) : 0;
  const std::optional<Course> facing = facing_.course();
  const std::optional<Duration> lag = lag_of(fix, present_min);
  proved_lag_ = lag && std::chrono::abs(*lag) <= kPresentsApartMax ? lag : std::nullopt;
  if (proved_lag_) slip_ = std::clamp(*proved_lag_, 0us, slip_);
  const double speed = fix.speed.value_or(seen_speed);
  whole_error_ = std::hypot(std::max(error, fix.accuracy.value_or(0)),
                            proved_lag_ || fix.age_stated ? 0 : speed * kUnknownLagSeconds);
  stated_error_ = fix.accuracy.value_or(0);
  Pose& pose = newest_.emplace(
      Pose{.latitude = filter.position().latitude,
           .longitude = filter.position().longitude,
           .heading = facing ? std::optional(facing->heading) : std::nullopt,
           .speed = speed,
           .at = repeat ? newest_->at : at,
           .accuracy = error * std::sqrt(std::max(kGapSecondsMin, gap_seconds_)),
           .heading_error = facing.value_or(Course{}).error,
           .time = time_of(fix),
           .slipped = fix.age_unknown || slip_ > kPresentsApartMax || lag > kPresentsApartMax});
  road_.describe(pose, fix.altitude, kUpwardErrors * kOwnErrorShare * stated_error_);
  return pose;
}

}  // namespace sidelink::car
