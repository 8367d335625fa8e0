#include "lab/streets/path.h"

#include <algorithm>

namespace sidelink::lab {
namespace {

// In metres a second, each second.
constexpr double kSidewaysMax = 3;
constexpr double kChangeMax = 2;

// The place in `rising` at which that value lies: an index, and a share of the next step.
std::pair<size_t, double> find(const std::vector<double>& rising, double value) {
  const auto next =
      std::clamp<size_t>(std::ranges::upper_bound(rising, value) - rising.begin(), 1, rising.size() - 1);
  return {next - 1, (value - rising[next - 1]) / (rising[next] - rising[next - 1])};
}

}  // namespace

void Path::add(const Spot& spot) {
  metres_.push_back(length() + std::max(1e-6, (spot.place - spots_.back().place).length()));
  spots_.push_back(spot);
}

Path& Path::extend(double metres, double degrees) {
  const double steps = std::ceil(metres / kStep);
  for (int step = 0; step < steps; ++step) {
    const Spot last = spots_.back();
    add({last.place + direction_of(last.heading + degrees / steps / 2) * (metres / steps),
         last.heading + degrees / steps});
  }
  return *this;
}

Path Path::aside(double right) const {
  const auto shifted = [&](const Spot& spot) {
    return Spot{spot.place + direction_of(spot.heading + 90) * right, spot.heading};
  };
  Path path(shifted(spots_.front()));
  for (size_t i = 1; i < spots_.size(); ++i) path.add(shifted(spots_[i]));
  return path;
}

Path Path::reversed() const {
  Path path({spots_.back().place, spots_.back().heading + 180});
  for (size_t i = spots_.size() - 1; i-- > 0;) path.add({spots_[i].place, spots_[i].heading + 180});
  return path;
}

Spot Path::at(double metres) const {
  const auto [index, share] = find(metres_, metres);
  const Spot& from = spots_[index];
  const Spot& to = spots_[index + 1];
  return {from.place + (to.place - from.place) * share,
          std::lerp(from.heading, to.heading, std::clamp(share, 0.0, 1.0))};
}

double Path::metres_to(const Offset& place) const {
  const auto squared = [&](const Spot& spot) { return (spot.place - place).along(spot.place - place); };
  return metres_[std::ranges::min_element(spots_, {}, squared) - spots_.begin()];
}

Run::Run(Path path, double speed, double stops_at)
    : path_(std::move(path)), speed_(speed), stops_(stops_at <= path_.length()) {
  std::vector<double> speeds(static_cast<size_t>(std::min(stops_at, path_.length())) + 1, speed);
  for (size_t i = 0; i < speeds.size(); ++i) {
    const auto metres = static_cast<double>(i);
    const double bending = to_radians(std::abs(path_.at(metres + 1).heading - path_.at(metres).heading));
    speeds[i] = std::min(speed, std::sqrt(kSidewaysMax / std::max(bending, 1e-9)));
  }
  if (stops_) speeds.back() = 0;
  const auto limit = [](double& one, double by) { one = std::min(one, std::sqrt(by * by + 2 * kChangeMax)); };
  for (size_t i = speeds.size() - 1; i > 0; --i) limit(speeds[i - 1], speeds[i]);
  for (size_t i = 1; i < speeds.size(); ++i) {
    limit(speeds[i], speeds[i - 1]);
    seconds_.push_back(seconds_.back() + 2 / (speeds[i - 1] + speeds[i]));
  }
}

Run& Run::passing(double metres, double seconds) {
  const double later = seconds - seconds_at(metres);
  for (double& each : seconds_) each += later;
  return *this;
}

double Run::seconds_at(double metres) const {
  const double within = std::clamp(metres, 0.0, static_cast<double>(seconds_.size() - 1));
  const size_t index = std::min(static_cast<size_t>(within), seconds_.size() - 2);
  return std::lerp(seconds_[index], seconds_[index + 1], within - static_cast<double>(index)) +
         (stops_ && metres > within ? 0 : (metres - within) / speed_);
}

double Run::metres_at(double seconds) const {
  const auto [index, share] = find(seconds_, seconds);
  return static_cast<double>(index) + (stops_ ? std::min(share, 1.0) : share);
}

}  // namespace sidelink::lab
