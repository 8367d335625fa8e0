#include "lab/run/relay_keeper.h"

#include "lab/disk/faulty_disk.h"
#include "lab/world/interfaces.h"

namespace sidelink::lab::run {
namespace {

namespace fs = std::filesystem;

Duration span_in(const ControlMessage& message, const char* key) {
  return Duration(message.at(key).get<int64_t>());
}

Result<> outcome_for(const fs::path& folder, std::error_code error) {
  if (error) return fail("{}: {}", folder.string(), error.message());
  return {};
}

}  // namespace

RelayKeeper::RelayKeeper(node::EventLoop& loop, const Scenario& scenario, const RunSetup& run_setup,
                         record::Recorder& recorder, Setup setup)
    : loop_(loop),
      scenario_(scenario),
      run_setup_(run_setup),
      recorder_(recorder),
      setup_(std::move(setup)),
      task_(loop, [this] { return cycle(); }) {}

Result<> RelayKeeper::launch() {
  discard_waiting(*setup_.ports.traffic);
  // Two processes can take turns only at one socket, and workers have their own.
  const bool has_two_processes = std::ranges::any_of(scenario_.events, [&](const Event& event) {
    return event.names(setup_.site) && event.runs_a_second_process();
  });
  auto child =
      Child::start(loop_, {.name = fmt::format("relay-{}", raw(setup_.site)),
                           .orders = {{"role", "relay"},
                                      {"run_setup", run_setup_},
                                      {"site", setup_.site},
                                      {"disk", path_to_message(second_turn_ ? second_disk() : setup_.disk)},
                                      {"workers", has_two_processes ? 0 : setup_.workers},
                                      {"answers_queries", !second_turn_},
                                      {"syncs_ignored", setup_.syncs_ignored}},
                           .descriptors = {setup_.ports.traffic->descriptor()},
                           .on_message = std::bind_front(&RelayKeeper::hear, this),
                           .on_end = [this](const Result<>& end) {
                             bury();
                             setup_.on_change(end);
                           }});
  if (!child) return fail(child.error());
  child_ = std::move(*child);
  if (clock_) child_->send({{"do", "start"}, {"clock", *clock_}});
  return {};
}

void RelayKeeper::start(const RunClock& clock) {
  clock_ = clock;
  child_->send({{"do", "start"}, {"clock", clock}});
  for (const Event& event : scenario_.events) {
    if (event.names(setup_.site) && event.until > clock.now()) add(event);
  }
}

void RelayKeeper::add(const Event& event) {
  const Event* kept = &events_.emplace_back(event);
  if (event.fault == Fault::kKill && event.disk == DiskFate::kOld && event.at > kOldDiskAge)
    changes_.add(event.at - kOldDiskAge, {Change::Kind::kCopyDisk, kept});
  changes_.add(event.at, {Change::Kind::kBegin, kept});
  for (const RunTime turn : event.turns()) changes_.add(turn, {Change::Kind::kEnd, kept});
  changes_.add(event.until, {Change::Kind::kEnd, kept});
  task_.wake();
}

void RelayKeeper::heal() {
  changes_ = {};
  events_.clear();
  if (const Result<> matched = match_faults(clock_->now()); !matched) setup_.on_change(matched);
}

void RelayKeeper::finish() {
  changes_ = {};
  end_aside();
  if (finished()) return;
  child_->send({{"do", "finish"}});
  child_->thaw();
}

Instant RelayKeeper::cycle() {
  if (!clock_) return kNever;
  while (changes_.next() <= clock_->now()) {
    const RunTime time = changes_.next();
    if (const Result<> applied = apply(changes_.take(), time); !applied) setup_.on_change(applied);
  }
  return clock_->to_system(changes_.next());
}

Result<> RelayKeeper::apply(const Change& change, RunTime time) {
  if (change.kind == Change::Kind::kCopyDisk) return copy_disk(*change.event);
  if (change.kind == Change::Kind::kBegin && change.event->fault == Fault::kKill) {
    child_.reset();
    bury();
    end_aside();
    if (Result<> spoilt = spoil_disk(*change.event); !spoilt) return spoilt;
  }
  return match_faults(time);
}

// Both read the site's one socket. The first keeps the query port, so queries wait during the second's turns.
void RelayKeeper::take_turns(RunTime time) {
  const auto event = std::ranges::find_if(
      events_, [&](const Event& each) { return each.runs_a_second_process() && each.covers(time); });
  const bool second_turn = event != events_.end() && event->is_second_turn(time);
  if (std::exchange(second_turn_, second_turn) != second_turn) {
    if (child_) child_->freeze();
    if (child_) child_->await_frozen();
    std::swap(child_, aside_);
    std::swap(figures_, figures_aside_);
    frozen_ = child_ != nullptr;
  }
  if (event != events_.end()) return;
  end_aside();
  std::error_code absent;
  fs::remove_all(second_disk(), absent);
}

void RelayKeeper::end_aside() {
  aside_.reset();
  record_figures(figures_aside_);
}

// Events may overlap, so the state follows from all that are in force.
Result<> RelayKeeper::match_faults(RunTime time) {
  take_turns(time);
  bool paused = false;
  bool full = false;
  double slow_ms = 0;
  for (const Event& event : events_) {
    if (!event.covers(time)) continue;
    if (event.fault == Fault::kKill) return {};
    paused = paused || event.fault == Fault::kPause;
    full = full || event.fault == Fault::kFullDisk;
    if (event.fault == Fault::kSlowDisk) slow_ms += event.ms;
  }
  if (!child_) {
    if (Result<> launched = launch(); !launched) return launched;
  }
  child_->send({{"do", "disk"}, {"slow_ms", slow_ms}, {"full", full}});
  if (std::exchange(frozen_, paused) != paused) paused ? child_->freeze() : child_->thaw();
  return {};
}

fs::path RelayKeeper::old_disk(const Event& event) const {
  return fmt::format("{}.until-{}us", setup_.disk.string(), event.at.count());
}

// The relay is stopped meanwhile, so that the copy is of one instant.
Result<> RelayKeeper::copy_disk(const Event& event) {
  const bool running = child_ && !frozen_;
  if (running) child_->freeze();
  if (child_) child_->await_frozen();
  std::error_code error;
  fs::remove_all(old_disk(event), error);
  if (fs::exists(setup_.disk, error))
    fs::copy(setup_.disk, old_disk(event), fs::copy_options::recursive, error);
  if (running) child_->thaw();
  return outcome_for(old_disk(event), error);
}

Result<> RelayKeeper::spoil_disk(const Event& event) {
  std::error_code error;
  if (event.disk == DiskFate::kKept || !fs::exists(setup_.disk, error)) return {};
  if (event.disk == DiskFate::kPowerLoss) return cut_power(setup_.disk);
  fs::remove_all(second_disk(), error);
  fs::remove_all(setup_.disk, error);
  if (!error && fs::exists(old_disk(event), error)) fs::rename(old_disk(event), setup_.disk, error);
  return outcome_for(setup_.disk, error);
}

void RelayKeeper::bury() {
  ready_ = frozen_ = false;
  record_figures(figures_);
}

void RelayKeeper::record_figures(ControlMessage& figures) {
  if (figures.is_null()) return;
  recorder_.add(record::RelayFigures{setup_.site, figures.at("datagrams"), span_in(figures, "cpu"),
                                     span_in(figures, "hold_p99"), figures.at("rss_bytes_max"),
                                     figures.at("counts").at("backhaul_bytes")});
  add_to(counts_of_past_lives_, figures.at("counts"));
  figures = {};
}

void RelayKeeper::hear(const ControlMessage& message) {
  const std::string kind = message.at("is");
  if (kind == "figures") figures_ = message;
  if (kind == "stall") {
    recorder_.add(record::SiteFault{recorded(span_in(message, "from")), setup_.site,
                                    record::SiteTrouble::kStalled, recorded(span_in(message, "until"))});
  }
  if (kind == "ready") {
    ready_ = true;
    setup_.on_change({});
  }
}

RelayView RelayKeeper::view() const {
  if (finished()) return {setup_.site, RelayState::kDown};
  if (frozen_) return {setup_.site, RelayState::kPaused};
  if (figures_.is_null()) return {setup_.site, RelayState::kStarting};
  return {setup_.site, RelayState::kRunning, figures_.at("cars")};
}

NamedCounts RelayKeeper::counts() const {
  NamedCounts sum = counts_of_past_lives_;
  if (!figures_.is_null()) add_to(sum, figures_.at("counts"));
  return sum;
}

}  // namespace sidelink::lab::run
