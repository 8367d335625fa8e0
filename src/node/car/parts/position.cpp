#include "node/car/parts/position.h"

#include <spdlog/spdlog.h>

#include "node/car/parts/car_status.h"
#include "node/io/ask.h"

namespace sidelink::node {
namespace {

std::optional<GnssTime> present_min(const Clock& clock) {
  const std::optional<wire::SharedTime> vouched = clock.shared_time();
  if (!vouched) return std::nullopt;
  const auto wall = std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch());
  return GnssTime{(wall - vouched->error) % 24h};
}

}  // namespace

void PositionPart::move_to(const Pose& pose) {
  car_.process->change().set_pose(pose);
  choice_.move_to(pose.position(), *car_.city);
  follow_site();
}

Instant PositionPart::stand() {
  car_.fixes.stand_at(car_.config.roadside.value(), car_.process->now());
  move_to(car_.fixes.newest().value());
  return system_now() + kPoseLife / 5;
}

void PositionPart::start() {
  if (car_.config.roadside)
    ask(car_.network.loop(),
        [this] { standing_.emplace(car_.network.loop(), [this] { return stand(); }).wake(stand()); });
  if (!car_.config.gpsd) return;
  gpsd_.emplace(*car_.config.gpsd, car_.config.gpsd_device, std::bind_front(&PositionPart::set_fix, this),
                [this](std::string text) {
                  car_.network.loop().post([this, text = std::move(text)] { gpsd_trouble_ = text; });
                });
}

void PositionPart::follow_site() {
  const SiteId site = choice_.site(*car_.city);
  if (site != site_) car_.process->change().set_site(site_ = site, car_.process->now());
}

Result<> PositionPart::set_site(std::optional<SiteId> site) {
  return ask(car_.network.loop(), [&]() -> Result<> {
    if (site && car_.city->find(*site) == nullptr) return fail("the city has no site {}", raw(*site));
    choice_.name(site);
    follow_site();
    return {};
  });
}

Result<> PositionPart::set_cell(std::string_view name) {
  constexpr size_t kBytesMax = 64;
  if (name.size() > kBytesMax) return fail("a cell's name may have at most {} bytes", kBytesMax);
  ask(car_.network.loop(), [&] { car_.process->change().set_cell(wire::cell_named(name)); });
  return {};
}

Result<> PositionPart::set_fix(const car::Fix& fix) {
  return ask(car_.network.loop(), [&] {
    const bool was_disbelieved = car_.fixes.disbelieved(car_.process->now());
    return car_.fixes.take(fix, car_.process->now(), present_min(car_.clock)).map([&](const Pose& pose) {
      if (!was_disbelieved && car_.fixes.disbelieved(car_.process->now()))
        spdlog::warn("ignoring fixes that repeat with no new GNSS time, or do not agree with their speed");
      move_to(pose);
    });
  });
}

void PositionPart::report(CarStatus& status) const {
  status.site = site_;
  status.gpsd_trouble = gpsd_trouble_;
}

}  // namespace sidelink::node
