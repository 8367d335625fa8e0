#include "node/car/car_service.h"

#include <spdlog/spdlog.h>

#include "base/background.h"
#include "base/detached.h"
#include "car/common/config.h"
#include "car/common/counter.h"
#include "node/car/local_api.h"
#include "node/io/ask.h"
#include "node/io/ask_disk.h"
#include "node/service/monitoring.h"

namespace sidelink::node {
namespace {

// Both from the start of closing. The first leaves time to store what no relay has acknowledged within 1.5 s.
constexpr Duration kReportsWait = 1400ms;
constexpr Duration kThreadsWait = 2800ms;
constexpr Duration kClosingPoll = 10ms;

}  // namespace

CarService::CarService(CarConfig config, const MemberFiles& files)
    : car_{.config = std::move(config), .own = CarId{files.identity.credential.id}, .city = files.city} {}

Result<CarService::Handle> CarService::open(CarConfig config) {
  const Result<MemberFiles> files = MembershipPart::load(config);
  if (!files) return fail(files.error());
  Handle service(new CarService(std::move(config), *files));
  const Result<> started = LinksPart::open(service->car_)
                               .and_then([&] { return service->start_core(*files); })
                               .and_then([&] { return service->watching_->start(); })
                               .and_then([&] { return service->streaming_->start(); })
                               .and_then([&] { return service->start_http(); });
  if (!started) return fail(started.error());
  service->position_.start();
  MembershipPart::mark_signed_city(service->car_.config.member.data, *files);
  service->car_.driver_record.start();
  return service;
}

Result<> CarService::start_core(MemberFiles files) {
  auto opening =
      ask_disk([folder = car_.config.member.data, car = car_.own, fleet = files.city->trust.root().key] {
        return StateFile::open(folder, car, fleet);
      });
  std::optional<StateFile> file;
  if (is_answered(opening)) {
    Result<StateFile> opened = opening.get();
    if (!opened) return blame(car_.config.member.file, "data", opened.error());
    file = std::move(*opened);
  }
  const CarState state = file ? file->state() : CarState{};
  const auto city = std::make_shared<wire::City>(*files.city);
  for (const Bytes& record : state.revocations) city->trust.apply_revocations(record);

  EventLoop& loop = car_.network.loop();
  car_.process.emplace(
      loop, car_.clock,
      CarLinks{car_.recorder ? car_.recorder->direct() : *car_.direct, car_.config.direct_to,
               car_.recorder ? car_.recorder->cellular() : *car_.cellular,
               [this] { return car_.direct->too_slow(); }, [this] { return car_.direct->down(); },
               car_.config.given_sockets.value_or(GivenSockets{}).reserve,
               [this] { car_.direct->change_addresses(); }},
      car::Config{files.identity, city, *car_.config.policy, state.entries},
      [this](ReceivedFrame frame) { watching_->watches().deliver(std::move(frame)); });
  car_.process->on_piece([this](const ReceivedPiece& piece) { watching_->watches().deliver(piece); });
  watching_.emplace(car_);
  disk_writer_.emplace(loop, *car_.process, watching_->watches(), std::move(file),
                       car_.recorder ? &*car_.recorder : nullptr, files.revocations_given);
  if (opening.valid()) disk_writer_->await_file(std::move(opening));
  streaming_.emplace(car_);
  membership_.emplace(car_, std::move(files), *disk_writer_, [this] { follow_city(); });
  health_.emplace(car_, *disk_writer_, *streaming_, membership_->credential());
  each_second_.emplace(loop, [this] {
    membership_->follow_renewals();
    follow_settings();
    health_->look();
    return system_now() + 1s;
  });
  car_.process->change().restore({}, state.revocations);
  follow_settings();
  position_.follow_site();
  loop.post(run_promptly);  // A loss must be asked for while a tile is being decoded on the same core.
  car_.network.start();
  running_ = true;
  return {};
}

Result<> CarService::start_http() {
  if (!car_.config.member.http) return {};
  std::vector<Route> routes = monitoring_routes(
      car_.network.loop(), [this] { return health_->readiness(); }, [this] { return metrics(); });
  std::ranges::move(local_api_routes(*this, car_.own_users), std::back_inserter(routes));
  auto server = HttpServer::open(*car_.config.member.http, routes);
  if (!server) return blame(car_.config.member.file, "http", server.error());
  http_ = std::move(*server);
  return {};
}

void CarService::say_farewell() {
  const Instant until = system_now() + kReportsWait;
  streaming_->end();
  // A viewer's outlet waits for its callback when it is destroyed, so that comes after the reports.
  const auto outlets = ask(car_.network.loop(), [this] {
    car_.closing = true;
    return watching_->stop_showing_all();
  });
  const auto closed = [this] {
    return ask(car_.network.loop(), [this] { return car_.process->core().closed(); });
  };
  while (!closed() && system_now() < until) std::this_thread::sleep_for(kClosingPoll);
  if (!closed()) spdlog::warn("no relay acknowledged the last report, so it is kept for the next drive");
  watching_->await_viewers(std::nullopt);
}

bool CarService::close(CarService* service) {
  const Instant until = system_now() + kThreadsWait;
  if (service->running_) service->say_farewell();
  std::future<void> gone;
  try {
    gone = run_detached([service] { delete service; });
  } catch (const std::system_error&) {
    delete service;
    return true;
  }
  if (gone.wait_until(to_steady(until)) == std::future_status::ready) return true;
  spdlog::error("a disk or a device has hung, and is not waited for");
  return false;
}

// Whatever asks the loop goes before it. The loop goes on storing the car's state meanwhile.
CarService::~CarService() {
  http_.reset();
  position_.finish();
  links_.finish();
  if (streaming_) streaming_->finish();
  if (membership_) membership_->finish();
  car_.network.finish();
}

void CarService::follow_city() {
  links_.follow_city();
  car_.process->set_city(car_.city);
  position_.follow_site();
}

// The core follows the rest by itself.
void CarService::follow_settings() {
  if (car_.closing) return;
  membership_->follow_slips();
  streaming_->follow_settings();
  links_.follow_settings();
}

CarStatus CarService::status() {
  return ask(car_.network.loop(), [this] {
    CarStatus status{.car = car_.own};
    health_->report(status);
    links_.report(status);
    position_.report(status);
    membership_->report(status);
    watching_->report(status);
    streaming_->report(status);
    return status;
  });
}

Metrics CarService::metrics() {
  Metrics out("sidelink_car_");
  out.catalogue(car_.process->core().counters());
  health_->add_metrics(out);
  links_.add_metrics(out);
  membership_->add_metrics(out);
  watching_->add_metrics(out);
  streaming_->add_metrics(out);
  return out;
}

std::optional<Address> CarService::http_address() const {
  return http_ ? std::optional(http_->address()) : std::nullopt;
}

}  // namespace sidelink::node
