#include "node/car/car_service.h"

#include <spdlog/spdlog.h>

#include "base/background.h"
#include "base/detached.h"
#include "base/file.h"
#include "car/fleet_settings.h"
#include "node/car/display/raw_output.h"
#include "node/car/display/rtp_output.h"
#include "node/car/health/channel_status.h"
#include "node/car/links/given_radio.h"
#include "node/car/local_api.h"
#include "node/car/source/camera.h"
#include "node/car/source/picture_stream.h"
#include "node/car/source/rtp_input.h"
#include "node/io/ask.h"
#include "node/io/ask_disk.h"
#include "node/io/busy.h"
#include "node/service/monitoring.h"

namespace sidelink::node {
namespace {

std::optional<GnssTime> present_min(const Clock& clock) {
  const std::optional<wire::SharedTime> vouched = clock.shared_time();
  if (!vouched) return std::nullopt;
  const auto wall = std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch());
  return GnssTime{(wall - vouched->error) % 24h};
}

void log_change(car::SharedClockState& logged, car::SharedClockState state) {
  using enum car::SharedClockState;
  if (state < kUsed || state == kProving || std::exchange(logged, state) == state) return;
  if (state == kUsed) return spdlog::info("deadlines follow the shared clock");
  spdlog::warn("deadlines do not follow the shared clock: {}",
               state == kDisagrees ? "the two cars' wall clocks contradict their messages' stamps"
               : state == kUnsynchronised
                   ? "the kernel does not vouch for this car's wall clock to within 2 ms"
                   : "the car that it watches shares no synchronised clock");
}

// Both from the start of closing. The first leaves time to store what no relay has acknowledged within 1.5 s.
constexpr Duration kReportsWait = 1400ms;
constexpr Duration kThreadsWait = 2800ms;
constexpr Duration kClosingPoll = 10ms;
constexpr Duration kFeedEndWait = 800ms;

Result<std::unique_ptr<Screen>> open_output(const OutputConfig& config, const std::filesystem::path& data) {
  if (config.rtp) return open_rtp_output(config, data);
  if (!config.raw.empty()) return open_raw_output(config.raw, config.raw_size);
  return std::make_unique<Screen>();
}

Result<std::unique_ptr<DirectLink>> open_direct(EventLoop& loop, const CarConfig& config) {
  const double stream_mbps = config.video.encoder.bitrate_mbps;
  if (config.given_sockets)
    return GivenRadio::open(loop, *config.given_sockets, stream_mbps, config.direct.interface);
  return Radio::open(loop, config.direct, config.direct_to, stream_mbps);
}

void mark_signed_city(const std::filesystem::path& data, const MemberFiles& files) {
  const auto mark = [data, files] {
    note_signed_city(data, files);
    return true;
  };
  if (files.signed_city_unasked) ask_disk(mark, false);
}

std::vector<Address> relay_addresses(const wire::City& city) {
  std::vector<Address> addresses(city.sites.size());
  std::ranges::transform(city.sites, addresses.begin(), &wire::Site::address);
  return addresses;
}

}  // namespace

CarService::CarService(CarConfig config, MemberFiles member_files)
    : config_(std::move(config)),
      own_(CarId{member_files.identity.credential.id}),
      member_files_(std::move(member_files)),
      choice_(own_, config_.site) {}

Result<CarService::Handle> CarService::open(CarConfig config) {
  const auto add_learnt = [&](wire::Trust& trust) {
    const auto read = [data = config.member.data] { return stored_revocations(data); };
    for (const Bytes& record : ask_disk(read, std::vector<Bytes>())) trust.apply_revocations(record);
  };
  Result<MemberFiles> member_files =
      load_member_files(config.member, wire::Role::kCar, Clock().wall(), nullptr, add_learnt);
  if (!member_files) return fail(member_files.error());
  if (config.site && member_files->city->find(*config.site) == nullptr) {
    // On a car that has driven before, the site has been retired since, and nobody is there to mend the
    // config.
    const auto unknown =
        blame(config.member.file, "site",
              {fmt::format("{} has no site {}", config.member.city.string(), raw(*config.site))});
    const auto has_driven = [data = config.member.data] {
      std::error_code ignored;
      return std::filesystem::exists(data, ignored);
    };
    if (!ask_disk(has_driven, true)) return unknown;
    spdlog::warn("{}; the car chooses another", unknown.value().message);
  }
  Handle service(new CarService(std::move(config), std::move(*member_files)));
  for (const auto step :
       {&CarService::open_links, &CarService::start_core, &CarService::start_video, &CarService::start_http})
    if (const Result<> done = (*service.*step)(); !done) return fail(done.error());
  if (CarService* car = service.get(); car->config_.gpsd)
    car->gpsd_.emplace(
        *car->config_.gpsd, car->config_.gpsd_device, std::bind_front(&CarService::set_fix, car),
        [car](std::string text) {
          car->network_.loop().post([car, text = std::move(text)] { car->gpsd_trouble_ = text; });
        });
  mark_signed_city(service->config_.member.data, service->member_files_);
  service->driver_record_.start();
  return service;
}

Result<> CarService::open_links() {
  auto direct = open_direct(network_.loop(), config_);
  if (!direct) return blame(config_.member.file, "direct", direct.error());
  auto cellular = Modem::open(config_.cellular, relay_addresses(*member_files_.city), config_.translator);
  if (!cellular) return blame(config_.member.file, "cellular", cellular.error());
  direct_ = std::move(*direct);
  cellular_ = std::move(*cellular);
  if (config_.record.empty()) return {};
  const auto make_folder = [folder = config_.record] {
    std::error_code error;
    std::filesystem::create_directories(folder, error);
    return error;
  };
  if (const std::error_code error = ask_disk(make_folder, std::error_code());
      error && !is_disk_fault(error.value()))
    return blame(config_.member.file, "record", {config_.record.string() + ": " + error.message()});
  recorder_.emplace(config_.record, clock_.wall(), config_.radio_mbps, *direct_, *cellular_);
  return {};
}

Result<> CarService::start_core() {
  auto opening =
      ask_disk([folder = config_.member.data, car = own_, fleet = member_files_.city->trust.root().key] {
        return StateFile::open(folder, car, fleet);
      });
  std::optional<StateFile> file;
  if (is_answered(opening)) {
    Result<StateFile> opened = opening.get();
    if (!opened) return blame(config_.member.file, "data", opened.error());
    file = std::move(*opened);
  }
  const CarState state = file ? file->state() : CarState{};
  const auto city = std::make_shared<wire::City>(*member_files_.city);
  for (const Bytes& record : state.revocations) city->trust.apply_revocations(record);

  EventLoop& loop = network_.loop();
  process_.emplace(
      loop, clock_,
      CarLinks{recorder_ ? recorder_->direct() : *direct_, config_.direct_to,
               recorder_ ? recorder_->cellular() : *cellular_, [this] { return direct_->too_slow(); },
               [this] { return direct_->down(); }, config_.given_sockets.value_or(GivenSockets{}).reserve},
      car::Config{member_files_.identity, city, config_.policy, state.entries},
      [this](ReceivedFrame frame) { watches_->deliver(std::move(frame)); });
  process_->on_piece([this](const ReceivedPiece& piece) { watches_->deliver(piece); });
  process_->annex_with(
      [this](Instant capture) { return annexes_.of(capture, fixes_.newest_with_whole_error()); });
  watches_.emplace(loop, *process_, fixes_);
  disk_writer_.emplace(loop, *process_, *watches_, std::move(file), recorder_ ? &*recorder_ : nullptr,
                       member_files_.revocations_given);
  if (opening.valid()) disk_writer_->await_file(std::move(opening));
  feeds_.emplace(FeedKeeper::Calls{
      .open_configured = std::bind_front(&CarService::open_source, this),
      .on_open =
          [this](std::shared_ptr<SourceState> source) {
            network_.loop().post([this, source = std::move(source)] { source->horizon = horizon_; });
          },
      .on_stop =
          [this] { network_.loop().post([this] { process_->change().stop_streaming(process_->now()); }); }});
  files_.start();
  trouble_task_.emplace(loop, [this] { return look_for_trouble(); });
  process_->change().restore({}, state.revocations);
  follow_settings();
  follow_site();
  loop.post(run_promptly);  // A loss must be asked for while a tile is being decoded on the same core.
  network_.start();
  running_ = true;
  return {};
}

Instant CarService::look_for_trouble() {
  const car::Car& core = process_->core();
  clock_monitor_.look(clock_.wall(), core.clock_error(), member_files_.identity.credential, core.trust(),
                      clock_.now());
  if (const auto& renewal = core.renewal()) keep_renewal(*renewal);
  follow_late_renewal();
  follow_settings();
  path_monitor_.look(core, process_->troubles().repairs, cellular_->counters().datagrams_in);
  log_change(shared_clock_logged_, core.shared_clock_state());
  version_monitor_.look(core.counters()[car::Counter::kOldVersion], "a car in range", clock_.now());
  for (const Overdue* work : {&feeds_->overdue(), &std::as_const(Busy::all())}) std::ignore = work->check();
  std::ignore = disk_health();
  return system_now() + 1s;
}

void CarService::follow_late_renewal() {
  LateRenewal& late = member_files_.late_renewal;
  if (closing_ || !late.valid() || !is_answered(late)) return;
  if (late.get().first) {
    if (!std::exchange(late_renewal_seen_, true)) reload_in_background();
    return;
  }
  const auto again = std::make_shared<std::packaged_task<RenewalRead()>>(
      [data = config_.member.data, trust = member_files_.city->trust] { return read_renewal(data, trust); });
  late = again->get_future().share();
  disk_writer_->post([again] { (*again)(); });  // not on the thread of reloads, since it may hang
}

// It is used only once it is on the disk, so the city never hears of a credential that a power cut could
// undo.
void CarService::keep_renewal(const wire::Credential& renewal) {
  disk_writer_->store(config_.member.data, renewal, [this, renewal] {
    if (process_->core().renewal() != renewal) return;
    member_files_.identity.credential = renewal;
    process_->change().set_identity(member_files_.identity);
    spdlog::info("took a renewed credential from its relay, good until {}", text_of(renewal.expiry));
  });
}

Result<> CarService::start_video() {
  for (const OutputConfig& output : config_.outputs) {
    Result<std::unique_ptr<Screen>> screen = open_output(output, config_.member.data);
    if (!screen) return blame(output.table, output.rtp ? "rtp" : "raw", screen.error());
    (*screen)->witness = std::make_shared<Witness>(driver_record_, output.name, (*screen)->traits.proof);
    outputs_.emplace_back(output.name, watches_->open(std::move(*screen)));
    ask(network_.loop(),
        [this] { outputs_.back().second->view.explain_absence(std::string(kNothingShownYet)); });
    if (Result<> watching = output.watch ? watch(*output.watch, output.name) : Result<>(); !watching)
      return blame(output.table, "watch", watching.error());
  }
  const VideoConfig& video = config_.video;
  const Result<> streaming = video.autostart ? start_streaming() : Result<>();
  if (!streaming) return blame(video.table, video.rtp ? "rtp" : "source", streaming.error());
  return {};
}

Result<> CarService::start_http() {
  if (!config_.member.http) return {};
  std::vector<Route> routes = monitoring_routes(
      network_.loop(), [this] { return readiness(); }, [this] { return metrics(); });
  std::ranges::move(local_api_routes(*this, own_users_), std::back_inserter(routes));
  auto server = HttpServer::open(*config_.member.http, routes);
  if (!server) return blame(config_.member.file, "http", server.error());
  http_ = std::move(*server);
  return {};
}

void CarService::say_farewell() {
  const Instant until = system_now() + kReportsWait;
  feeds_->end();
  // A viewer's outlet waits for its callback when it is destroyed, so that comes after the reports.
  const auto outlets = ask(network_.loop(), [this] {
    closing_ = true;
    std::vector stopped{stop_showing({})};
    for (const WatchStatus& watch : watches_->status()) stopped.push_back(stop_showing({watch.car}));
    return stopped;
  });
  const auto closed = [this] { return ask(network_.loop(), [this] { return process_->core().closed(); }); };
  while (!closed() && system_now() < until) std::this_thread::sleep_for(kClosingPoll);
  if (!closed()) spdlog::warn("no relay acknowledged the last report, so it is kept for the next drive");
  await_viewers(std::nullopt);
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
  gpsd_.reset();
  survey_.reset();
  if (feeds_) feeds_->finish();
  files_.finish();
  network_.finish();
}

void CarService::reload_in_background() {
  if (reload_waits_.exchange(true)) return;
  files_.loop().post([this] {
    reload_waits_ = false;
    log_reload(reload());
  });
}

Result<> CarService::reload() {
  EventLoop& loop = network_.loop();
  const MemberFiles running = ask(loop, [&] {
    MemberFiles files = member_files_;
    const auto with_learnt = std::make_shared<wire::City>(*files.city);
    with_learnt->trust.catch_up_with(process_->core().trust());
    files.city = with_learnt;
    return files;
  });
  const Result<MemberFiles> loaded =
      load_member_files(config_.member, wire::Role::kCar, clock_.wall(), &running);
  if (loaded) mark_signed_city(config_.member.data, *loaded);
  ask(loop, [&] {
    reloaded_ = loaded.has_value();
    if (!loaded) return;
    member_files_ = *loaded;
    late_renewal_seen_ = false;
    follow_city();
    if (loaded->identity.credential != running.identity.credential)
      process_->change().set_identity(loaded->identity);
  });
  return loaded.map([](const MemberFiles&) {});
}

void CarService::follow_city() {
  city_ = std::make_shared<const wire::City>(process_->core().slips().laid_over(*member_files_.city));
  cellular_->set_relays(relay_addresses(*city_));
  process_->set_city(city_);
  follow_site();
}

// The core follows the rest by itself.
void CarService::follow_settings() {
  if (closing_) return;
  const car::Car& core = process_->core();
  if (std::exchange(slip_changes_, core.slip_changes()) != core.slip_changes()) follow_city();
  const auto given = core.settings().find(wire::Setting::kBitrateMbps);
  const double mbps = given == core.settings().end() ? config_.video.encoder.bitrate_mbps : given->second;
  // The core took it between two streams, but the next may have begun since.
  if (!core.watched() && bitrate_mbps_.exchange(mbps) != mbps) {
    direct_->set_stream_mbps(mbps);
    feeds_->reopen();
  }
  if (!survey_ && !config_.direct.interface.empty() &&
      with_settings(config_.policy, core.settings()).direct_resend)
    survey_.emplace(config_.direct.interface,
                    [this](double share) { std::ignore = set_channel_busy(share); });
}

CarConfig CarService::config_in_force() const {
  CarConfig config = config_;
  config.video.encoder.bitrate_mbps = bitrate_mbps_;
  return config;
}

void CarService::follow_site() {
  const SiteId site = choice_.site(*city_);
  if (site != site_) process_->change().set_site(site_ = site, process_->now());
}

Result<> CarService::set_site(std::optional<SiteId> site) {
  return ask(network_.loop(), [&]() -> Result<> {
    if (site && city_->find(*site) == nullptr) return fail("the city has no site {}", raw(*site));
    choice_.name(site);
    follow_site();
    return {};
  });
}

Result<> CarService::set_cell(std::string_view name) {
  constexpr size_t kBytesMax = 64;
  if (name.size() > kBytesMax) return fail("a cell's name may have at most {} bytes", kBytesMax);
  ask(network_.loop(), [&] { process_->change().set_cell(wire::cell_named(name)); });
  return {};
}

void CarService::set_service(bool available) {
  ask(network_.loop(), [&] {
    cellular_->set_service(available);
    process_->wake();
  });
}

Result<> CarService::set_radio_suspended(std::optional<std::string> cause) {
  auto* radio = dynamic_cast<GivenRadio*>(direct_.get());
  if (radio == nullptr) return fail("only a radio whose sockets were given to the car can be suspended");
  network_.loop().post([radio, cause = std::move(cause)] { radio->set_suspended(cause); });
  return {};
}

Result<> CarService::set_channel_busy(double share) {
  if (!(share >= 0 && share <= 1)) return fail("the channel's busy share must be from 0 to 1");
  ask(network_.loop(), [&] { process_->change().set_channel_busy(share, process_->now()); });
  return {};
}

std::string CarService::output_trouble() const {
  for (const OutputConfig& output : config_.outputs)
    if (const Result<unsigned> way = output.rtp ? way_off_cellular(*output.rtp) : 0; !way)
      return fmt::format("nothing is sent to the output \"{}\": {}", output.name, way.error().message);
  return "";
}

Result<> CarService::set_fix(const car::Fix& fix) {
  return ask(network_.loop(), [&] {
    const bool was_disbelieved = fixes_.disbelieved(process_->now());
    return fixes_.take(fix, process_->now(), present_min(clock_)).map([&](const Pose& pose) {
      if (!was_disbelieved && fixes_.disbelieved(process_->now()))
        spdlog::warn("ignoring fixes that repeat with no new GNSS time, or do not agree with their speed");
      process_->change().set_pose(pose);
      choice_.move_to(pose.position(), *city_);
      follow_site();
    });
  });
}

Result<> CarService::set_horizon(std::optional<media::Horizon> horizon) {
  if (horizon && !(horizon->x >= 0 && horizon->x <= 1 && horizon->y >= 0 && horizon->y <= 1))
    return fail("the horizon's x and y are shares of the picture, from 0 to 1");
  network_.loop().post([this, horizon] {
    horizon_ = horizon;
    if (const auto source = feeds_->status().source) source->horizon = horizon;
  });
  return {};
}

FeedKeeper::Opened CarService::open_source(const std::stop_token& stop, bool awaited) {
  if (config_.video.rtp)
    return open_rtp_input(network_.loop(), *process_, config_, camera_gate_, camera_memory_);
  // A car that starts by itself may be up before its camera, and can watch others without one.
  return open_camera(network_.loop(), *process_, config_in_force(), own_,
                     {stop, awaited && !config_.video.autostart, camera_memory_});
}

Result<> CarService::start_streaming(Duration patience) {
  const VideoConfig& video = config_.video;
  if (!video.rtp && video.source.empty()) return fail("the config file's [video] has no source or rtp");
  return feeds_->start_configured(patience);
}

Result<> CarService::send_picture(const media::Picture& picture, Instant capture, media::Count count,
                                  const media::RowWaiter& await_rows) {
  if (count == media::Count::kNone && !config_.video.sensor.count_bytes.empty())
    return fail(
        "sensor_count_bytes is read only from a V4L2 camera that sidelink opens itself: give each "
        "picture's count with sidelink_set_sensor_count(), or take that key out");
  const auto open = [this] {
    return PictureFeed::open(network_.loop(), *process_, config_in_force().video.encoder);
  };
  return feeds_->use_own(open, [&](Feed* feed) -> Result<> {
    auto* pictures = dynamic_cast<PictureFeed*>(feed);
    if (pictures == nullptr) return fail("another source is streaming; stop that first");
    return pictures->send(picture, capture, {.direct = config_.video.sensor.direct, .count = count},
                          await_rows);
  });
}

void CarService::set_frame_bytes(Instant capture, const Bytes& bytes) {
  ask_at_once(network_.loop(), [&] { annexes_.add_own(capture, bytes); });
}

Result<> CarService::start_encoded(const OwnEncoder& encoder) {
  bool opened = false;
  const auto open = [&] {
    opened = true;
    return EncodedFeed::open(network_.loop(), *process_, encoder, config_.video.outside_encoder());
  };
  return feeds_->use_own(open, [&](Feed*) {
    return opened ? Result<>() : fail("another source is streaming; stop that first");
  });
}

Result<> CarService::use_encoded(const std::function<Result<>(EncodedFeed&)>& use) {
  return feeds_->use_own({}, [&](Feed* feed) {
    auto* frames = dynamic_cast<EncodedFeed*>(feed);
    return frames == nullptr ? fail("no stream of encoded frames has been started") : use(*frames);
  });
}

void CarService::stop_streaming() { feeds_->stop(kFeedEndWait); }

std::vector<car::HeardOffer> CarService::offers() {
  return ask(network_.loop(), [&] {
    const Instant now = process_->now();
    const Pose own = fixes_.current(now);
    std::vector<car::HeardOffer> offers = process_->core().offers(now);
    for (car::HeardOffer& offer : offers)
      if (offer.pose && !agree_on_the_present(*offer.pose, own)) offer.pose.reset();
    return offers;
  });
}

Result<> CarService::watch(const Target& target, std::shared_ptr<Screen> screen) {
  std::string name = target.car ? fmt::format("car-{}", raw(*target.car)) : "ahead";
  while (std::ranges::count(config_.outputs, name, &OutputConfig::name) > 0) name += "-viewer";
  screen->witness = std::make_shared<Witness>(driver_record_, name, screen->traits.proof);
  const std::shared_ptr<Outlet> outlet = watches_->open(std::move(screen));
  await_viewers(target);
  return ask(network_.loop(), [&] { return show(target, outlet); });
}

Result<> CarService::watch(const Target& target, const std::optional<std::string>& output, Instant asked) {
  if (target.car == own_) return fail("a car cannot watch itself");
  return ask(network_.loop(), [&]() -> Result<> {
    for (const auto& [name, outlet] : outputs_) {
      if (shown_on(*outlet) != target) continue;
      if (output.value_or(name) == name) return {};
      return fail("it is already being watched on output \"{}\"", name);
    }
    for (const auto& [name, outlet] : outputs_) {
      const std::optional<Target> shown = shown_on(*outlet);
      if (output ? name != *output : shown.has_value()) continue;
      if (Result<> free = check_unwatched(target); !free) return free;
      if (shown) stop_showing(*shown);
      const bool is_new = target.car && !process_->core().watch_state(*target.car);
      Result<> switched = show(target, outlet);
      if (is_new) process_->change().note_asked_earlier(*target.car, system_now() - asked);
      if (!switched && shown) std::ignore = show(*shown, outlet);  // too many cars are watched
      return switched;
    }
    if (output) return fail("the config file has no output \"{}\"", *output);
    return fail("none of the config file's {} [[outputs]] is free", outputs_.size());
  });
}

// A viewer's outlet comes back to be destroyed here, so that no callback follows.
bool CarService::unwatch(const Target& target) {
  std::promise<void> ended;  // as it goes, after the outlet
  const std::shared_ptr<Outlet> outlet = ask(network_.loop(), [&] {
    std::erase_if(viewers_ending_, [](const auto& each) { return is_answered(each.second); });
    viewers_ending_.emplace_back(target, ended.get_future());
    return stop_showing(target);
  });
  return outlet != nullptr;
}

void CarService::await_viewers(const std::optional<Target>& target) {
  for (const auto& [whose, ended] : ask(network_.loop(), [this] { return viewers_ending_; }))
    if (target.value_or(whose) == whose) ended.wait();
}

Result<> CarService::check_unwatched(const Target& target) const {
  if (target.car == own_) return fail("a car cannot watch itself");
  if (closing_) return fail("the car is stopping");
  if (!target.car && follower_) return fail("the car ahead is already being watched");
  if (target.car && watches_->has(*target.car, Watches::As::kNumber))
    return fail("car {} is already being watched", raw(*target.car));
  return {};
}

Result<> CarService::show(const Target& target, const std::shared_ptr<Outlet>& outlet) {
  if (Result<> free = check_unwatched(target); !free) return free;
  if (target.car) return watches_->add(*target.car, Watches::As::kNumber, outlet);
  follower_ = std::make_unique<Follower>(network_.loop(), *process_, fixes_, *watches_, outlet);
  return {};
}

std::shared_ptr<Outlet> CarService::stop_showing(const Target& target) {
  if (!target.car) return follower_ ? std::exchange(follower_, nullptr)->outlet() : nullptr;
  return watches_->remove(*target.car, Watches::As::kNumber);
}

std::optional<Target> CarService::shown_on(const Outlet& outlet) const {
  if (follower_ && follower_->outlet().get() == &outlet) return Target{};
  const std::optional<CarId> car = watches_->shown_on(outlet);
  return car ? std::optional(Target{car}) : std::nullopt;
}

CarStatus CarService::status() {
  return ask(network_.loop(), [this] { return snapshot(); });
}

CarStatus CarService::snapshot() {
  const car::Car& core = process_->core();
  CarStatus status{.car = own_,
                   .site = site_,
                   .path = core.path_state(),
                   .relay = core.relay(),
                   .path_trouble = cellular_->stuck() ? "the modem is stuck" : path_monitor_.trouble(core),
                   .shared_clock = core.shared_clock_state(),
                   .round_trip = core.last_round_trip(),
                   .modem_up = cellular_->is_up() && !cellular_->stuck(),
                   .modem_trouble = cellular_->trouble(),
                   .radio_trouble = direct_->trouble(),
                   .channel = core.channel(process_->now()),
                   .stream = core.own_stream(),
                   .receivers = core.receiver_count(),
                   .below_floor = core.below_floor(),
                   .entries_held = core.held_entries().size(),
                   .clock_trouble = clock_monitor_.trouble(),
                   .gpsd_trouble = gpsd_trouble_,
                   .settings_version = core.slips().settings_version(),
                   .settings = core.settings(),
                   .month = core.month().status(),
                   .watches = watches_->status()};
  // A record that has no room stops no video and loses no bill, so it leaves the car ready.
  if (const Result<> disk = disk_health().and_then([this] { return driver_record_.written(); }); !disk)
    status.disk_trouble = disk.error().message;
  if (follower_) status.ahead = follower_->status();
  const FeedKeeper::Status feed = feeds_->status();
  status.streaming = feed.wanted;
  if (feed.source && status.disk_trouble.empty()) status.disk_trouble = feed.source->disk_trouble;
  status.source_trouble = feed.source ? feed.source->trouble : feed.trouble;
  if (!feed.source) return status;
  status.floor_warning = feed.source->floor_warning;
  if (status.receivers > 0) status.coverage = feed.source->coverage;
  return status;
}

std::string CarService::name_of_output(const Screen* screen) const {
  for (const auto& [name, output] : outputs_)
    if (output->screen.get() == screen) return name;
  return "";
}

std::optional<Address> CarService::http_address() const {
  return http_ ? std::optional(http_->address()) : std::nullopt;
}

// Video does not need cellular, so a car without it is still ready.
Result<> CarService::readiness() {
  if (!process_->core().trust().still_valid(member_files_.identity.credential, clock_.wall()))
    return fail(
        "this car's credential has been revoked, or has expired by a clock that reads {}. If it has expired, "
        "give it the list from `sidelink renew`, and reload it",
        text_of(clock_.wall()));
  if (!direct_->down().empty()) return fail("{}", direct_->down());
  return disk_health().and_then([this] { return feeds_->overdue().check(); }).and_then([] {
    return Busy::all().check();
  });
}

Result<> CarService::disk_health() const {
  const Result<> state = disk_writer_->health();
  const Result<> record = driver_record_.timely();
  return state ? record : state;
}

Metrics CarService::metrics() {
  const car::Car& core = process_->core();
  const ViewCounters& views = watches_->counters();
  Metrics out("sidelink_car_");
  out.catalogue(core.counters());
  out.port("direct", direct_->counters());
  out.port("cellular", cellular_->counters());
  if (const auto source = feeds_->status().source) {
    out.port("camera", source->counters);
    out.gauge("view_share", "The share of the picture that the last frame sent covers",
              source->coverage.value_or(Coverage{}).share());
  }
  out.member_files(member_files_, reloaded_);
  clock_monitor_.add_metrics(out);
  out.counter("narrow_frames_shown", "Frames shown with reduced detail", views.narrow);
  out.counter("frames_late", "Whole frames that were ready too late to show", views.late);
  out.counter("frames_undecoded", "Whole frames that could not be decoded", views.undecoded);
  out.counter("frames_untaken", "Pictures that no reader of an output took in time", views.untaken);
  out.counter("views_lost", "Times that a view was blanked", views.lost);
  out.counter("disk_failures", "Writes of state, traces or the driver's record that failed or hung",
              disk_writer_->failures() + driver_record_.failures());
  out.gauge("ready", "Whether /ready says so", readiness().has_value());
  out.gauge("streaming", "Whether a stream is being sent", core.watched());
  out.gauge("receivers", "Cars that watch this one", core.receiver_count());
  out.gauge("watches", "Cars that this one has asked to watch", watches_->status().size());
  out.gauge("below_floor", "Whether the source is under its floor rate", core.below_floor());
  out.gauge("radio_too_slow", "Whether the radio carries less than the stream needs", direct_->too_slow());
  add_channel_metrics(out, core.channel(process_->now()));
  out.gauge("modem_up", "Whether the cellular link is up", process_->modem_up());
  PathMonitor::add_metrics(out, core);
  out.gauge("attached", "Whether a relay is in use", core.relay().has_value());
  out.gauge("entries_held", "Ledger entries that no relay has acknowledged", core.held_entries().size());
  return out;
}

}  // namespace sidelink::node
