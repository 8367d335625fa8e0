#include "car/ahead/facing.h"

#include <algorithm>
#include <utility>

namespace sidelink::car {
namespace {

// A course that differs from the last by more than this many degrees is a reversal.
constexpr double kReversal = 120;

// After walking pace this many are enough, since the car may have turned unseen before it changed gear.
constexpr double kSetOffMax = 70;

// A course within this many degrees of the way that the car faced shows that it still does.
constexpr double kSameWay = 45;

// A car is in a forward gear once it has gone so many metres at a speed that is brisk for reversing, or so
// many at any. If it was seen to set off the opposite way, it needs a speed at which nobody reverses.
constexpr double kForwardMetres = 20;
constexpr double kBriskSpeed = 4.5;
constexpr double kForwardSpeed = 8;
constexpr double kReversedMax = 200;

// A car can turn round at walking pace, within the noise of its positions. The headings that it gives
// meanwhile are followed no faster than a car can steer, and count once they differ from its last course by
// more than their own error. Those that it cannot be facing cast doubt after so many metres.
constexpr double kDegreesPerMetreMax = 20;
constexpr double kRoughError = 12;
constexpr double kAstrayMax = 3;

// Headings that keep jumping by so many degrees are noise, even where two happen to agree. A turn that
// they show is then in doubt, until the positions show it too.
constexpr double kJitterMax = 10;
constexpr double kJitteryTurnMax = 22;
constexpr double kJitterShare = 0.15;

constexpr double kStoppedSpeed = 0.01;
constexpr double kCrawlSpeedMax = 0.45;
constexpr double kCrawlSpeedMin = 0.16;  // of the mean, which noise alone seldom reaches
constexpr double kCrawlSeconds = 8;
constexpr double kCrawlTurnMax = 22;  // The mean lags in a turn by about as many degrees again.

constexpr double kCreptMin = 4;     // metres
constexpr double kCreptErrors = 5;  // standard errors, which noise alone does not reach

constexpr double kBackedMin = 2.5;
constexpr double kDriftSpeed = 0.25;  // at which the fixes of a car that stands may wander

// After a jump of more than this many metres, as through a tunnel, the old course says nothing.
constexpr double kJumpMax = 50;

bool is_across(double turn) { return std::abs(std::remainder(turn, 180)) > kSameWay; }

}  // namespace

double Facing::turn_to(double heading) const {
  return driven_ ? turn_between(steered_.value_or(driven_->heading), heading) : 0;
}

bool Facing::is_forward(const Position& position, const Course& course, double speed, double turn_max) const {
  const double turn = std::abs(turn_to(course.heading));
  if (driven_ ? turn <= (doubted_at_ ? kSameWay : turn_max) : speed >= kForwardSpeed) return true;
  const bool fast = speed >= (turn > kReversal ? kForwardSpeed : kBriskSpeed);
  return offset_between(doubted_at_.value_or(position), position).length() >=
         (fast ? kForwardMetres : kReversedMax);
}

// A car that moves across the way that it faced has turned, in a gear that is not known. So a course that
// comes round to that way again proves nothing.
void Facing::doubt(const Position& position, double heading) {
  doubted_at_ = doubted_at_.value_or(position);
  if (is_across(turn_to(heading))) driven_.reset();
}

void Facing::follow(const Position& position, const Course& course, double speed, double turn_max) {
  position_ = position;
  crept_astray_ = furthest_ = 0;
  if (!is_forward(position, course, speed, turn_max)) return doubt(position, course.heading);
  // A chord lags in a turn, so the headings since the last one stand, unless it has proved the other gear.
  const bool steered = std::exchange(steered_lately_, false);
  if (!steered || !driven_ || std::abs(turn_to(course.heading)) > kReversal) steered_.reset();
  doubted_at_.reset();
  driven_ = course;
}

void Facing::drive(const Position& position, const Course& course, double speed) {
  steered_lately_ = false;
  crawl_ = {};
  follow(position, course, speed, std::exchange(lingered_, false) ? kSetOffMax : kReversal);
}

void Facing::linger(const Lingering& fix) {
  lingered_ = true;
  // Exactly 0 is what many receivers say when they have no course.
  if (fix.heading.value_or(0) != 0) creep(fix, *fix.heading);
  if (has_crawled_astray(fix)) doubt(fix.position, heading_of(crawl_));
  if (has_backed(fix)) {
    doubted_at_ = doubted_at_.value_or(fix.position);
    position_ = fix.position;
    furthest_ = 0;
  }
  const Offset chord = offset_between(position_, fix.position);
  if (crept_astray_ == 0 && chord.length() > std::max(kCreptMin, kCreptErrors * fix.error))
    follow(fix.position, {heading_of(chord), std::atan2(fix.error, chord.length()) / to_radians(1)}, 0,
           kReversal);
}

// One velocity at a crawl is mostly noise, but their mean over some seconds is not.
bool Facing::has_crawled_astray(const Lingering& fix) {
  // A true stop must not dilute the mean of a car that inches on in fits.
  if (fix.speed.value_or(INFINITY) < kStoppedSpeed) return false;
  const bool crawls = fix.heading.value_or(0) != 0 && fix.speed.value_or(INFINITY) < kCrawlSpeedMax;
  const Offset velocity = crawls ? direction_of(*fix.heading) * *fix.speed : Offset{};
  crawl_ = crawl_ + (velocity - crawl_) * std::min(fix.seconds / kCrawlSeconds, 1.0);
  return crawl_.length() > kCrawlSpeedMin &&
         std::abs(std::remainder(turn_to(heading_of(crawl_)), 180)) > kCrawlTurnMax;
}

// A turn in three points may end where it began, so its fixes show it only by going back on their way.
bool Facing::has_backed(const Lingering& fix) {
  if (!driven_ || fix.speed.value_or(INFINITY) <= kSpeedError) return false;
  // The smoothed position overshoots at a stop, and the other is noisy, so both must agree.
  const auto along = [&](const Position& position) {
    return offset_between(position_, position).along(direction_of(driven_->heading));
  };
  const double smoothed = along(fix.position);
  const double unsmoothed = along(fix.unsmoothed);
  furthest_ = std::max(furthest_ - kDriftSpeed * fix.seconds, std::min(smoothed, unsmoothed));
  return furthest_ - std::max(smoothed, unsmoothed) > std::max(kBackedMin, kCreptErrors * fix.scatter);
}

// Noise gives headings at random, while those of a car that moves follow one another.
void Facing::creep(const Lingering& fix, double heading) {
  const double change = turn_between(std::exchange(last_given_, heading), heading);
  const double speed = fix.speed.value_or(0);
  const double most = kDegreesPerMetreMax * speed * fix.seconds;
  const bool follows = change != 0 && std::abs(std::remainder(change, 180)) <= most + kRoughError;
  jitter_ = std::lerp(jitter_, std::max(0.0, std::abs(std::remainder(change, 180)) - most), kJitterShare);
  const double metres = speed > kSpeedError ? speed * fix.seconds : 0;
  const double turn = turn_to(heading);
  const bool astray = std::abs(turn) > kSameWay;
  crept_astray_ = std::clamp(crept_astray_ + (astray ? metres : -metres), 0.0, 2 * kAstrayMax);
  if (!driven_ || metres == 0) return;
  if (follows && !is_across(turn)) {
    const double step = std::clamp(std::remainder(turn, 180), -most, most);  // in either gear
    steered_ = std::fmod(heading - turn + step + 720, 360);
    steered_lately_ = true;
  }
  if (crept_astray_ > kAstrayMax) doubt(fix.position, heading);
}

void Facing::jump_to(const Position& position, bool unseen) {
  const bool has_driven = driven_.has_value();
  if (offset_between(position_, position).length() > kJumpMax) *this = {};
  if (unseen && has_driven) doubted_at_ = position;
  position_ = position;
  furthest_ = 0;
}

std::optional<Course> Facing::course() const {
  if (doubted_at_ || !driven_) return std::nullopt;
  if (jitter_ > kJitterMax && std::abs(turn_to(driven_->heading)) > kJitteryTurnMax) return std::nullopt;
  return std::abs(turn_to(driven_->heading)) > kRoughError ? Course{*steered_, kRoughError} : driven_;
}

}  // namespace sidelink::car
