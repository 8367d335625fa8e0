#include "car/ahead/road_behind.h"

#include <algorithm>
#include <utility>

namespace sidelink::car {
namespace {

constexpr double kMarkGap = 4;  // metres
constexpr size_t kMarksMax = 64;

constexpr double kTurnMin = 30;    // degrees
constexpr double kTurnBegins = 6;  // and so many short of its whole angle

// A street's grade is about this, and is a new one after so many metres.
constexpr double kGrade = 0.02;
constexpr double kGradeLasts = 200;
constexpr double kDriftVariance = 0.04;  // of the altitudes' error, gained in each second

constexpr double kErrorMin = 0.3;
constexpr int kScatterSamples = 20;
constexpr double kGapSecondsMin = 0.5;  // Altitudes that come more often share their errors.
constexpr double kLastingShare = 0.5;   // of one altitude's error, which no smoothing removes

}  // namespace

void RoadBehind::Height::advance(double driven, double seconds) {
  const double kept = std::exp(-driven / kGradeLasts);
  metres += grade * driven;
  variance += driven * (2 * covariance + driven * grade_variance) + kDriftVariance * seconds;
  covariance = kept * (covariance + driven * grade_variance);
  grade_variance = std::lerp(kGrade * kGrade, grade_variance, kept * kept);
  grade *= kept;
}

void RoadBehind::Height::see(double altitude, double its_variance) {
  const double all = variance + its_variance;
  const double stray = altitude - metres;
  metres += stray * variance / all;
  grade += stray * covariance / all;
  grade_variance -= covariance * covariance / all;
  covariance -= covariance * variance / all;
  variance -= variance * variance / all;
}

void RoadBehind::measure(double altitude, double error_min, double seconds) {
  if (height_) {
    const double stray = altitude - height_->metres;
    if (const std::optional<double> last = std::exchange(last_stray_, stray)) {
      scatter_samples_ = std::min(scatter_samples_ + 1, kScatterSamples);
      scatter_variance_ += (std::pow(stray - *last, 2) / 2 - scatter_variance_) / scatter_samples_;
    }
  }
  error_ = std::max({kErrorMin, error_min, std::sqrt(scatter_variance_)});
  if (height_)
    height_->see(altitude, error_ * error_ * kGapSecondsMin / std::clamp(seconds, 1e-3, kGapSecondsMin));
  else
    height_ = {.metres = altitude, .variance = error_ * error_, .grade_variance = kGrade * kGrade};
}

void RoadBehind::mark(const Pose& pose) {
  if (!pose.heading) return marks_.clear();
  const auto metres_to = [&](const Mark& each) {
    return offset_between(each.position, pose.position()).length();
  };
  const bool moved_on = marks_.empty() || (pose.speed > 0.5 && metres_to(marks_.back()) >= kMarkGap);
  if (moved_on) marks_.push_back({pose.position(), *pose.heading});
  while (marks_.size() > kMarksMax || (!marks_.empty() && metres_to(marks_.front()) > kOriginMax))
    marks_.pop_front();
}

std::optional<Origin> RoadBehind::origin_of(const Pose& pose) const {
  if (marks_.size() < 2 || !pose.heading) return std::nullopt;
  const auto turn_since = [&](const Mark& each) {
    return std::abs(turn_between(each.heading, *pose.heading));
  };
  const double widest = turn_since(std::ranges::max(marks_, {}, turn_since));
  const Mark& origin = widest < kTurnMin
                           ? marks_.front()
                           : *std::find_if(marks_.rbegin(), marks_.rend(), [&](const Mark& each) {
                               return turn_since(each) >= widest - kTurnBegins;
                             });
  return Origin{offset_between(pose.position(), origin.position), origin.heading};
}

void RoadBehind::describe(Pose& pose, std::optional<double> altitude, double error_min) {
  const Duration gap = pose.at - std::exchange(at_, pose.at);
  if (gap > kPoseLife) marks_.clear();
  if (gap > kPoseLife || !altitude) {
    height_.reset();
    last_stray_.reset();
  }
  mark(pose);
  pose.origin = origin_of(pose);
  if (!altitude) return;
  if (height_) height_->advance(pose.speed * to_seconds(gap), to_seconds(gap));
  measure(*altitude, error_min, to_seconds(gap));
  pose.altitude = height_->metres;
  pose.altitude_error = std::hypot(std::sqrt(height_->variance), std::max(error_min, kLastingShare * error_));
  pose.grade = height_->grade;
}

}  // namespace sidelink::car
