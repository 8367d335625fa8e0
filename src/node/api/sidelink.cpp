// The library's C interface to a car's life, place, offers and status.
#include "sidelink/sidelink.h"

#include <openssl/crypto.h>
#include <spdlog/spdlog.h>

#include <cmath>

#include "node/api/calls.h"
#include "sidelink/radio.h"

namespace sidelink {
namespace {

// What is made as the library loads outlasts the program's static objects, one of which may close a vehicle.
[[gnu::constructor]] void outlast_the_program() {
  spdlog::default_logger();
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);  // no option of the program's says the opposite
}

static_assert(SIDELINK_WATCHES_MAX == car::kWatchesMax);

car::Fix fix_of(const SidelinkLocation& location, std::optional<double> accuracy) {
  const int64_t age_ns = sidelink_now_ns() - std::max<int64_t>(location.fix_ns, 0);
  return {.latitude = location.latitude,
          .longitude = location.longitude,
          .heading = std::isnan(location.heading) ? std::nullopt : std::optional(location.heading),
          .speed = location.speed < 0 ? std::nullopt : std::optional(location.speed),
          .accuracy = accuracy,
          .age = Duration(age_ns / 1000),
          .age_stated = true};
}

// Cut short if it does not fit.
void copy_text(const std::string& text, std::span<char> to) { to[text.copy(to.data(), to.size() - 1)] = 0; }

SidelinkWatchState state_of(const node::WatchStatus& watch) {
  if (!watch.refusal.empty()) return SIDELINK_REFUSED;
  if (watch.state == car::WatchState::kWatching) return SIDELINK_WATCHING;
  return watch.state == car::WatchState::kJoining ? SIDELINK_JOINING : SIDELINK_WAITING;
}

}  // namespace
}  // namespace sidelink

using namespace sidelink;
using namespace sidelink::api;

const char* sidelink_error() { return error_last.c_str(); }
int64_t sidelink_now_ns() { return nanoseconds_of(std::chrono::steady_clock::now()); }

static SidelinkVehicle* open_vehicle(const char* config_path, std::optional<node::GivenSockets> sockets) {
  SidelinkVehicle* vehicle = nullptr;
  attempt({config_path}, [&] {
    spdlog::default_logger_raw();  // The log's thread starts here, where a failure can be reported.
    return node::load_car_config(config_path, false, std::move(sockets))
        .and_then([&](node::CarConfig config) {
          const media::PictureFitter fitter(config.video.encoder.format.size);
          const Duration capture_delay = config.video.timing.delay_min;
          return node::CarService::open(std::move(config)).map([&](node::CarService::Handle service) {
            vehicle = new SidelinkVehicle{std::move(service), fitter, capture_delay};
          });
        });
  });
  return vehicle;
}

SidelinkVehicle* sidelink_open(const char* config_path) { return open_vehicle(config_path, {}); }

SidelinkVehicle* sidelink_open_on_radio(const char* config_path, const SidelinkRadio* radio) {
  if (!attempt({radio}, [] { return Result<>(); })) return nullptr;
  node::GivenSockets sockets{radio->video_socket, radio->message_socket, radio->receive_socket,
                             radio->payload_bytes_max};
  if (radio->on_reserve != nullptr) {
    sockets.reserve = [given = *radio](const car::Reservation& wanted) {
      given.on_reserve(given.context, std::chrono::nanoseconds(wanted.period).count(), wanted.bytes);
    };
  }
  return open_vehicle(config_path, std::move(sockets));
}

bool sidelink_set_radio_suspended(SidelinkVehicle* vehicle, const char* cause) {
  return attempt({vehicle}, [&] {
    return vehicle->service->links().set_radio_suspended(cause != nullptr ? std::optional<std::string>(cause)
                                                                          : std::nullopt);
  });
}

void sidelink_close(SidelinkVehicle* vehicle) { delete vehicle; }

bool sidelink_reload(SidelinkVehicle* vehicle) {
  return attempt({vehicle}, [&] { return vehicle->service->membership().reload(); });
}

bool sidelink_set_location(SidelinkVehicle* vehicle, const SidelinkLocation* location) {
  return attempt({vehicle, location},
                 [&] { return vehicle->service->position().set_fix(fix_of(*location, std::nullopt)); });
}

bool sidelink_set_fix(SidelinkVehicle* vehicle, const SidelinkLocation* location, double accuracy) {
  return attempt({vehicle, location},
                 [&] { return vehicle->service->position().set_fix(fix_of(*location, accuracy)); });
}

bool sidelink_set_timed_fix(SidelinkVehicle* vehicle, const SidelinkLocation* location, double accuracy,
                            int64_t gnss_ns) {
  return sidelink_set_full_fix(vehicle, location, accuracy, gnss_ns, NAN);
}

bool sidelink_set_full_fix(SidelinkVehicle* vehicle, const SidelinkLocation* location, double accuracy,
                           int64_t gnss_ns, double altitude) {
  return attempt({vehicle, location}, [&] {
    car::Fix fix = fix_of(*location, std::isnan(accuracy) ? std::nullopt : std::optional(accuracy));
    fix.time = Duration(gnss_ns / 1000);
    if (!std::isnan(altitude)) fix.altitude = altitude;
    return vehicle->service->position().set_fix(fix);
  });
}

bool sidelink_corner(SidelinkVehicle* vehicle, SidelinkCorner* corner) {
  return attempt({vehicle, corner}, [&] {
    const node::FollowerStatus now = vehicle->service->status().corner.value_or(
        node::FollowerStatus{.reason = "the corner is not being watched"});
    const car::Sighting seen = now.vantage.corner.value_or(car::Sighting{});
    *corner = {now.car ? int64_t{raw(*now.car)} : -1, seen.roadside, now.metres.value_or(0),
               seen.metres_right(), seen.looks};
    copy_text(now.reason, corner->reason);
    return Result<>();
  });
}

bool sidelink_set_site(SidelinkVehicle* vehicle, uint16_t site) {
  return attempt({vehicle}, [&] { return vehicle->service->position().set_site(SiteId{site}); });
}

bool sidelink_set_cell(SidelinkVehicle* vehicle, const char* name) {
  return attempt({vehicle, name}, [&] { return vehicle->service->position().set_cell(name); });
}

bool sidelink_set_service(SidelinkVehicle* vehicle, bool available) {
  return attempt({vehicle}, [&] {
    vehicle->service->links().set_service(available);
    return Result<>();
  });
}

bool sidelink_set_channel_busy(SidelinkVehicle* vehicle, double share) {
  return attempt({vehicle}, [&] { return vehicle->service->links().set_channel_busy(share); });
}

bool sidelink_offers(SidelinkVehicle* vehicle, SidelinkOffer* offers, size_t capacity, size_t* count) {
  return attempt({vehicle, count, capacity == 0 ? static_cast<void*>(count) : offers}, [&] {
    const std::vector<car::HeardOffer> all = vehicle->service->watching().offers();
    *count = all.size();
    for (size_t i = 0; i < std::min(capacity, all.size()); ++i) {
      const car::HeardOffer& offer = all[i];
      offers[i] = {raw(offer.car), codec_of(offer.codec), offer.full, offer.pose.has_value()};
      if (!offer.pose) continue;
      const Position at = offer.pose->position_at(node::system_now());
      offers[i].location = {at.latitude, at.longitude, offer.pose->heading.value_or(NAN), offer.pose->speed,
                            sidelink_now_ns()};
    }
    return Result<>();
  });
}

bool sidelink_status(SidelinkVehicle* vehicle, SidelinkStatus* status) {
  return attempt({vehicle, status}, [&] {
    const node::CarStatus now = vehicle->service->status();
    *status = {.car = raw(now.car),
               .site = raw(now.site),
               .relay = now.relay ? raw(*now.relay) : -1,
               .modem_up = now.modem_up,
               .entries_held = now.entries_held,
               .streaming = now.streaming,
               .receivers = now.receivers,
               .below_floor = now.below_floor};
    status->ahead = now.ahead && now.ahead->car ? int64_t{raw(*now.ahead->car)} : -1;
    if (now.ahead) copy_text(now.ahead->reason, status->ahead_trouble);
    copy_text(now.modem_trouble, status->modem_trouble);
    copy_text(now.radio_trouble, status->radio_trouble);
    copy_text(now.source_trouble, status->source_trouble);
    for (const node::WatchStatus& watch : now.watches) {
      // A car that is also watched as the one ahead is listed once.
      if (status->watch_count > 0 && status->watches[status->watch_count - 1].car == raw(watch.car)) continue;
      SIDELINK_ASSERT(status->watch_count < SIDELINK_WATCHES_MAX);
      SidelinkWatchStatus& out = status->watches[status->watch_count++];
      out = {raw(watch.car), state_of(watch), watch.view_lost};
      copy_text(watch.reason, out.reason);
    }
    return Result<>();
  });
}
