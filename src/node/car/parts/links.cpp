#include "node/car/parts/links.h"

#include "car/sides/fleet_settings.h"
#include "node/car/health/channel_status.h"
#include "node/car/links/given_radio.h"
#include "node/car/parts/car_status.h"
#include "node/io/ask.h"
#include "node/io/ask_disk.h"
#include "node/service/metrics.h"

namespace sidelink::node {
namespace {

Result<std::unique_ptr<DirectLink>> open_direct(EventLoop& loop, const CarConfig& config) {
  const double stream_mbps = config.video.encoder.bitrate_mbps;
  if (config.given_sockets)
    return GivenRadio::open(loop, *config.given_sockets, stream_mbps, config.direct.interface);
  return Radio::open(loop, config.direct, config.direct_to, stream_mbps);
}

std::vector<Address> relay_addresses(const wire::City& city) {
  std::vector<Address> addresses(city.sites.size());
  std::ranges::transform(city.sites, addresses.begin(), &wire::Site::address);
  return addresses;
}

}  // namespace

Result<> LinksPart::open(CarBase& car) {
  auto direct = open_direct(car.network.loop(), car.config);
  if (!direct) return blame(car.config.member.file, "direct", direct.error());
  auto cellular = Modem::open(car.config.cellular, relay_addresses(*car.city), car.config.translator);
  if (!cellular) return blame(car.config.member.file, "cellular", cellular.error());
  car.direct = std::move(*direct);
  car.cellular = std::move(*cellular);
  if (car.config.record.empty()) return {};
  const auto make_folder = [folder = car.config.record] {
    std::error_code error;
    std::filesystem::create_directories(folder, error);
    return error;
  };
  if (const std::error_code error = ask_disk(make_folder, std::error_code());
      error && !is_disk_fault(error.value()))
    return blame(car.config.member.file, "record", {car.config.record.string() + ": " + error.message()});
  car.recorder.emplace(car.config.record, car.clock.wall(), car.config.radio_mbps, *car.direct,
                       *car.cellular);
  return {};
}

void LinksPart::set_service(bool available) {
  ask(car_.network.loop(), [&] {
    car_.cellular->set_service(available);
    car_.process->wake();
  });
}

Result<> LinksPart::set_radio_suspended(std::optional<std::string> cause) {
  auto* radio = dynamic_cast<GivenRadio*>(car_.direct.get());
  if (radio == nullptr) return fail("only a radio whose sockets were given to the car can be suspended");
  car_.network.loop().post([radio, cause = std::move(cause)] { radio->set_suspended(cause); });
  return {};
}

Result<> LinksPart::set_channel_busy(double share) {
  if (!(share >= 0 && share <= 1)) return fail("the channel's busy share must be from 0 to 1");
  ask(car_.network.loop(), [&] { car_.process->change().set_channel_busy(share, car_.process->now()); });
  return {};
}

void LinksPart::follow_city() { car_.cellular->set_relays(relay_addresses(*car_.city)); }

void LinksPart::follow_settings() {
  if (!survey_ && !car_.config.direct.interface.empty())
    survey_.emplace(car_.config.direct.interface,
                    [this](double share) { std::ignore = set_channel_busy(share); });
}

void LinksPart::report(CarStatus& status) const {
  status.modem_up = car_.cellular->is_up() && !car_.cellular->stuck();
  status.modem_trouble = car_.cellular->trouble();
  status.radio_trouble = car_.direct->trouble();
  status.channel = car_.process->core().channel(car_.process->now());
}

void LinksPart::add_metrics(Metrics& out) const {
  out.port("direct", car_.direct->counters());
  out.port("cellular", car_.cellular->counters());
  out.gauge("radio_too_slow", "Whether the radio carries less than the stream needs",
            car_.direct->too_slow());
  out.gauge("radio_keeps_an_address", "Whether the radio has an address that the car cannot change",
            car_.direct->keeps_an_address());
  add_channel_metrics(out, car_.process->core().channel(car_.process->now()));
  out.gauge("modem_up", "Whether the cellular link is up", car_.process->modem_up());
}

}  // namespace sidelink::node
