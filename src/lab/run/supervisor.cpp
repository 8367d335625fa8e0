#include "lab/run/supervisor.h"

#include <sys/resource.h>

#include "base/file.h"
#include "lab/scenario/file.h"
#include "lab/world/run_records.h"

namespace sidelink::lab::run {
namespace {

constexpr Duration kPatience = 60s;  // with processes that should be starting or finishing

// Every process is told of the start this far ahead.
constexpr Duration kLeadIn = 300ms;

// Every process is told of a fault this far ahead.
constexpr Duration kNotice = 20ms;

// Each car of a street has a socket, and several when its address changes.
void allow_many_descriptors() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

RunClock choose_zero(const std::optional<MachinePart>& part) {
  const auto wall = std::chrono::floor<Duration>(std::chrono::system_clock::now());
  const Duration ahead = part ? from_seconds(part->start_unix_s) - wall.time_since_epoch() : kLeadIn;
  return {node::system_now() + ahead, std::chrono::floor<std::chrono::seconds>(wall + ahead)};
}

std::string records_name(const char* role, const std::optional<MachinePart>& part) {
  if (!part) return role;
  return part->street ? fmt::format("{}-of-streets-{}", role, *part->street)
                      : fmt::format("{}-of-site-{}", role, raw(part->sites.front()));
}

Result<> write_times(const Scenario& scenario, const std::filesystem::path& folder, const RunClock& clock,
                     RunTime cameras_until) {
  record::RunInfo info = run_info(scenario, "run");
  info.wall_at_start = clock.wall_at_zero;
  info.duration = cameras_until;
  return record::write_run_info(folder, info);
}

}  // namespace

Result<std::unique_ptr<Supervisor>> Supervisor::start(node::EventLoop& loop, const Scenario& scenario,
                                                      Options options, OnEnd on_end) {
  if (scenario.limits.any()) return fail("only `sidelink sim` can run a scenario that has [limits]");
  if (scenario.city.day_s > 0 || std::ranges::count(scenario.events, Fault::kRetire, &Event::fault) > 0 ||
      std::ranges::any_of(scenario.events, &Event::rolls_back_a_car))
    return fail("`retire`, `day_s` and a car's `disk` work only under `sidelink sim`");
  allow_many_descriptors();
  std::unique_ptr<Supervisor> run(new Supervisor(loop, scenario, std::move(options), std::move(on_end)));
  const Result<> launched = run->launch_relays().and_then([&] { return run->streets_.launch(); });
  if (!launched) return fail(launched.error());
  return run;
}

Supervisor::Supervisor(node::EventLoop& loop, const Scenario& scenario, Options options, OnEnd on_end)
    : loop_(loop),
      scenario_(scenario),
      options_(std::move(options)),
      on_end_(std::move(on_end)),
      run_setup_{.folder = options_.folder,
                 .cars = loopback_address(0),
                 .policy = scenario.policy,
                 .apart = options_.part.has_value(),
                 .pictures = options_.pictures},
      give_up_(node::system_now() + kPatience),
      streets_(loop, scenario, run_setup_, options_, std::bind_front(&Supervisor::take_stock, this)),
      patience_(loop, [this] { return watch_patience(); }) {
  if (options_.part && options_.part->street)
    run_setup_.cars.ip = options_.part->streets[*options_.part->street].ip;
}

Supervisor::~Supervisor() = default;

Result<> Supervisor::open_folder() {
  const record::RunInfo info = run_info(scenario_, "run");
  std::error_code error;
  const bool has_had_a_run = std::filesystem::exists(run_setup_.folder / record::kRunFile, error);
  for (const char* name : {"disks", "relays", "views"}) {
    const std::filesystem::path leftover = run_setup_.folder / name;
    if (options_.part || !std::filesystem::exists(leftover, error)) continue;
    if (!has_had_a_run)
      return fail("{}: a run would delete this, and no run made it; give another --out", leftover.string());
    std::filesystem::remove_all(leftover, error);
    if (error) return fail("{}: {}", leftover.string(), error.message());
  }
  if (Result<> begun = record::begin_records(run_setup_.folder, info); !begun) return begun;
  auto recorder = record::Recorder::open(run_setup_.folder, records_name("supervisor", options_.part), info);
  if (!recorder) return fail(recorder.error());
  recorder_ = std::move(*recorder);
  return write_file_atomically(run_setup_.scenario_file(), to_toml(scenario_));
}

Result<> Supervisor::launch_relays() {
  const std::optional<MachinePart>& part = options_.part;
  run_setup_.relays = part ? part->relays : std::vector(scenario_.city.sites, loopback_address(0));
  std::map<SiteId, RelayPorts> ports;
  for (uint32_t number = 0; number < scenario_.city.sites; ++number) {
    const auto site = static_cast<SiteId>(number);
    if (part && std::ranges::find(part->sites, site) == part->sites.end()) continue;
    auto reserved = reserve_ports(run_setup_.relays[number]);
    if (!reserved) return fail(reserved.error());
    run_setup_.relays[number] = reserved->traffic->local_address();
    ports.emplace(site, std::move(*reserved));
  }
  auto product = Product::configure(scenario_, [&](SiteId site) { return run_setup_.relays[raw(site)]; });
  if (!product) return fail(product.error());
  product_.emplace(std::move(*product));
  if (Result<> opened = open_folder(); !opened) return opened;

  const std::filesystem::path disks =
      part && !part->disks.empty() ? part->disks : run_setup_.folder / "disks";
  for (auto& [site, reserved] : ports) {
    RelayKeeper::Setup setup{site,
                             std::move(reserved),
                             disks / fmt::format("site-{}", raw(site)),
                             options_.workers,
                             options_.syncs_ignored,
                             std::bind_front(&Supervisor::take_stock, this)};
    RelayKeeper& relay =
        relays_.try_emplace(site, loop_, scenario_, run_setup_, *recorder_, std::move(setup)).first->second;
    if (Result<> launched = relay.launch(); !launched) return launched;
  }
  return {};
}

Result<> Supervisor::begin() {
  clock_ = choose_zero(options_.part);
  if (Result<> written = write_times(scenario_, run_setup_.folder, *clock_, scenario_.duration()); !written)
    return written;
  phase_ = Phase::kRunning;
  give_up_ = kNever;
  for (auto& [site, relay] : relays_) relay.start(*clock_);
  if (options_.part && !options_.part->street) return {};

  if (clock_->now() > RunTime{})
    return fail("the start had passed by {:.1f} s when the streets were ready", to_seconds(clock_->now()));
  for (const Event& event : scenario_.events) record_site_fault(scenario_, event, *recorder_);
  auto recorder = record::Recorder::open(run_setup_.folder, records_name("auditor", options_.part),
                                         run_info(scenario_, "run"));
  if (!recorder) return fail(recorder.error());
  streets_.start(*clock_);
  // With too many relays gone for good, the ledger rightly refuses to answer. Their disks must still hold
  // every entry, so the relays are then brought back and the ledger is asked again.
  const auto on_unanswered = [this] {
    for (auto& [site, relay] : relays_) relay.heal();
  };
  const auto on_done = [this](const Result<>& recorded, const Result<>& answered) {
    if (!answered) outcome_.unsettled = answered.error();
    recorded ? finish() : end(recorded);
  };
  auditor_.emplace(loop_, scenario_, *product_, streets_.cars(), *clock_, std::move(*recorder),
                   Auditor::Hooks{on_unanswered, on_done}, run_setup_.folder);
  return {};
}

void Supervisor::finish() {
  if (phase_ > Phase::kRunning) return;
  phase_ = Phase::kStreetsFinishing;
  give_up_ = node::system_now() + kPatience;
  patience_.wake(give_up_);
  streets_.tell({{"do", "finish"}});
  take_stock({});
}

// Moves to the next phase once every process has done its part in this one.
void Supervisor::take_stock(const Result<>& news) {
  if (!news) return end(news);
  const auto all_relays = [&](bool (RelayKeeper::*reached)() const) {
    return std::ranges::all_of(relays_, [&](const auto& entry) { return (entry.second.*reached)(); });
  };
  if (phase_ == Phase::kPreparing && streets_.ready() && all_relays(&RelayKeeper::ready)) {
    if (const Result<> begun = begin(); !begun) return end(begun);
  }
  if (phase_ == Phase::kStreetsFinishing && streets_.finished()) {
    phase_ = Phase::kRelaysFinishing;
    for (auto& [site, relay] : relays_) relay.finish();
  }
  if (phase_ == Phase::kRelaysFinishing && all_relays(&RelayKeeper::finished)) end(recorder_->close());
}

void Supervisor::end(const Result<>& result) {
  if (std::exchange(phase_, Phase::kEnded) == Phase::kEnded) return;
  on_end_(result.map([&] { return outcome_; }));
}

Instant Supervisor::watch_patience() {
  if (node::system_now() < give_up_) return give_up_;
  end(fail("the processes took over {} s to {}", to_seconds(kPatience),
           phase_ == Phase::kPreparing ? "start" : "finish"));
  return kNever;
}

Progress Supervisor::progress() const {
  Progress progress{.cars = streets_.counts(), .lag_p99 = streets_.lag_p99(), .end = cameras_until_};
  if (clock_) progress.now = clock_->now();
  for (const auto& [site, relay] : relays_) {
    add_to(progress.relays, relay.counts());
    progress.sites.push_back(relay.view());
  }
  return progress;
}

// It begins a moment from now, so that every process hears of it in time. It ends with the cameras at the
// latest, so that the run settles when it was going to.
Result<Event> Supervisor::live_event(Fault fault, SiteId site, Duration span) {
  if (!relays_.contains(site)) return fail("there is no site {}", raw(site));
  const RunTime at = clock_ ? clock_->now() + kNotice : kEndOfTime;
  if (at < kNotice || at >= cameras_until_) return fail("the cameras are not running");
  if (span <= Duration{}) return fail("it must last for some time");
  const RunTime until = at + std::min(span, cameras_until_ - at);
  faults_until_ = std::max(faults_until_, until);
  return Event{.fault = fault, .at = at, .until = until, .sites = {site}};
}

Result<> Supervisor::cut_short() {
  if (!auditor_ || !scenario_.events.empty()) return fail("this run cannot be cut short");
  const RunTime at =
      std::chrono::ceil<std::chrono::seconds>(std::max(clock_->now() + kLeadIn, faults_until_));
  if (at >= cameras_until_) return {};
  cameras_until_ = at;
  streets_.tell({{"do", "stop_cameras"}, {"at", at.count()}});
  auditor_->settle_at(at + kSettleTime);
  return write_times(scenario_, run_setup_.folder, *clock_, at);
}

Result<> Supervisor::black_out(SiteId site, Duration span, double level, uint32_t car) {
  if (std::clamp(level, 0.0, 1.0) != level) return fail("a blackout's level is from 0 to 1");
  return live_event(Fault::kBlackout, site, span).map([&](Event event) {
    event.level = level;
    event.car = car;
    record_site_fault(scenario_, event, *recorder_);
    streets_.tell({{"do", "blackout"},
                   {"at", event.at.count()},
                   {"until", event.until.count()},
                   {"sites", event.sites},
                   {"level", level},
                   {"car", car}});
  });
}

Result<> Supervisor::kill_relay(SiteId site, Duration span) {
  return live_event(Fault::kKill, site, span).map([&](const Event& event) {
    record_site_fault(scenario_, event, *recorder_);
    relays_.at(site).add(event);
  });
}

Result<> Supervisor::hand_off(uint32_t convoy, SiteId site) {
  if (convoy >= scenario_.convoy_count()) return fail("there is no convoy {}", convoy);
  return live_event(Fault::kBlackout, site, 1s).map([&](const Event& /*event*/) {
    streets_.tell({{"do", "hand_off"}, {"convoy", convoy}, {"site", site}});
  });
}

}  // namespace sidelink::lab::run
