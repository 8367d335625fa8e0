// The emulator's process: the links and the meter of some convoys, driven by the real clock. Their cars run
// inside it, or in processes that it starts.

#include "base/background.h"
#include "lab/run/cell_network.h"
#include "lab/run/cores.h"
#include "lab/run/local_cars.h"
#include "lab/run/remote_cars.h"
#include "lab/run/seating.h"
#include "lab/run/shared_memory.h"
#include "lab/scenario/draw.h"
#include "lab/world/run_records.h"
#include "lab/world/shared_radio.h"

namespace sidelink::lab::run {
namespace {

// A busy street has something due every few microseconds. Sleeping at least this long gathers it into
// batches.
constexpr Duration kSleepMin = 100us;
constexpr Range kStallGapMs{20, 180};

class StreetWorker final : public Worker {
 public:
  StreetWorker(WorkerContext& context, SharedMemory shares, SharedMemory loads, CellSockets sockets,
               std::unique_ptr<record::Recorder> recorder)
      : context_(context),
        shares_(std::move(shares)),
        loads_(std::move(loads)),
        recorder_(std::move(recorder)),
        network_(std::move(sockets), context.scenario, shares_.as<SiteShare>(), loads_.as<CellLoad>(), clock_,
                 *recorder_, lag_),
        local_cars_(context, *recorder_),
        task_(context.loop, [this] { return cycle(); }) {}

  Result<> prepare() {
    for (const uint32_t index : context_.orders.at("convoys")) {
      EmulatedConvoy& convoy =
          convoys_.emplace_back(context_.scenario, index, network_, shares_.as<SiteShare>(), *recorder_);
      if (const ConvoyRange neighbours = neighbours_of(context_.scenario, index); neighbours.contended) {
        if (index == neighbours.first) radios_.emplace_back(context_.scenario, neighbours, *recorder_);
        radios_.back().add(convoy);
      }
      wakes_.push_back(convoy.next_wakeup());
      const auto rearm = [this, &convoy, lane = wakes_.size() - 1] { wakes_[lane] = convoy.next_wakeup(); };
      if (Result<> added = network_.add(convoy, rearm); !added) return added;
      for (uint32_t position = 0; seating() != Seating::kPacked && position < convoy.plan().cars.size();
           ++position)
        process_for(convoy.plan(), position).add(convoy, position, rearm);
    }
    for (auto& [name, process] : processes_) {
      if (Result<> launched = process.launch(task_); !launched) return launched;
    }
    if (std::ranges::any_of(
            convoys_, [&](const EmulatedConvoy& one) { return runs_codec(context_.scenario, one.plan()); })) {
      keep_to(cores_.emulator);
      run_promptly();
    }
    take_stock();
    return {};
  }

  void start(const RunClock& clock) override {
    clock_ = clock;
    for (auto& [name, process] : processes_) process.start(clock);
    for (EmulatedConvoy& convoy : convoys_) {
      for (uint32_t position = 0; seating() == Seating::kPacked && position < convoy.plan().cars.size();
           ++position)
        convoy.seat(position, local_cars_.add(convoy.plan(), position, convoy.host(position), clock_));
    }
    if (stall_ms().high > 0) stall_next_ = {};
    phase_ = Phase::kRunning;
    task_.watch(network_.descriptor());
    task_.wake();
  }

  void obey(const std::string& command, const ControlMessage& message) override {
    if (command == "stop_cameras") {
      for (EmulatedConvoy& convoy : convoys_) convoy.stop_cameras(Duration(message.at("at").get<int64_t>()));
      for (auto& [name, process] : processes_) process.tell(message);
      return;
    }
    for (size_t lane = 0; lane < convoys_.size(); ++lane) {
      EmulatedConvoy& convoy = convoys_[lane];
      if (command == "blackout") {
        convoy.add_blackout({.fault = Fault::kBlackout,
                             .at = Duration(message.at("at").get<int64_t>()),
                             .until = Duration(message.at("until").get<int64_t>()),
                             .sites = message.at("sites"),
                             .level = message.at("level"),
                             .car = message.at("car")});
      } else if (message.at("convoy") == convoy.plan().index) {
        convoy.hand_off(message.at("site"), clock_.now());
      }
      wakes_[lane] = convoy.next_wakeup();
    }
    task_.wake();
  }

  void finish() override {
    phase_ = Phase::kFinishing;
    local_cars_.record_held_entries();
    for (auto& [name, process] : processes_) process.finish();
    take_stock();
  }

 private:
  enum class Phase : uint8_t { kPreparing, kReady, kRunning, kFinishing, kFinished };

  Seating seating() const { return context_.orders.at("seating"); }
  Range stall_ms() const {
    return {context_.orders.at("stall_ms").at(0), context_.orders.at("stall_ms").at(1)};
  }

  RemoteCars& process_for(const ConvoyPlan& convoy, uint32_t position) {
    const CarPlan& car = convoy.cars[position];
    const Cores cores = runs_codec(context_.scenario, convoy) ? cores_.codecs : usable_cores();
    const bool sends = !car.sessions.empty();
    const std::string name = seating() == Seating::kOwn
                                 ? fmt::format("car-{}", raw(car.id))
                                 : fmt::format("{}-{}", context_.orders.at("name").get<std::string>(),
                                               sends ? "senders" : "receivers");
    const auto [place, added] =
        processes_.try_emplace(name, context_, *recorder_, name, cores, [this] { take_stock(); });
    if (added && !sends && !has_process_fault(car)) stallable_.push_back(&place->second);
    return place->second;
  }

  // Moves on once all of the cars' processes have.
  void take_stock() {
    const auto all = [&](auto reached) {
      return std::ranges::all_of(processes_, [&](const auto& entry) { return (entry.second.*reached)(); });
    };
    if (phase_ == Phase::kPreparing && all(&RemoteCars::ready)) {
      phase_ = Phase::kReady;
      context_.parent.send({{"is", "ready"}});
    } else if (phase_ == Phase::kFinishing && all(&RemoteCars::finished)) {
      // The meter must see what was sent last, because the cars and relays have counted it.
      receive();
      const Result<> carried = network_.advance(kEndOfTime - 1us);
      phase_ = Phase::kFinished;
      task_.unwatch(network_.descriptor());
      report();
      recorder_->add(lag_.figures());
      context_.leave(carried.and_then([&] { return recorder_->close(); }));
    }
  }

  void receive() {
    network_.receive();
    for (auto& [name, process] : processes_) process.receive();
  }

  void carry(RunTime now) {
    if (network_.next_wakeup() > now) return;
    if (Result<> carried = network_.advance(now); !carried) context_.leave(std::move(carried));
  }

  void run_radios(RunTime now) {
    if (radios_.empty()) return;
    for (SharedRadio& radio : radios_) radio.advance(now);
    std::ranges::transform(convoys_, wakes_.begin(), &EmulatedConvoy::next_wakeup);
  }

  Instant cycle() {
    if (phase_ != Phase::kRunning && phase_ != Phase::kFinishing) return kNever;
    receive();
    if (phase_ != Phase::kRunning) return kNever;
    const RunTime began = clock_.now();
    RunTime now = began;
    carry(now);
    run_radios(now);
    for (size_t lane = 0; lane < wakes_.size(); ++lane) {
      const RunTime due = wakes_[lane];
      if (due > now) continue;
      EmulatedConvoy& convoy = convoys_[lane];
      lag_.note(due, now);
      convoy.advance(now);
      wakes_[lane] = convoy.next_wakeup();
      now = clock_.now();
      if (processes_.empty()) {
        record_if_stalled(convoy.plan().cars, {due, now}, *recorder_);
      } else {
        unflushed_.emplace_back(&convoy, due);
      }
      carry(now);
    }
    flush_to_cars();
    if (now >= stall_next_) toggle_stall(now);
    if (now >= report_next_) report();
    RunTime next = std::min({std::ranges::min(wakes_), network_.next_wakeup(), stall_next_, report_next_});
    for (const SharedRadio& radio : radios_) next = std::min(next, radio.next_wakeup());
    return clock_.to_system(std::max(next, began + kSleepMin));
  }

  // The meter has dated each arrival already, so a car that gets one late counts as stalled until then.
  void flush_to_cars() {
    for (auto& [name, process] : processes_) process.flush();
    for (const auto& [convoy, due] : unflushed_)
      record_if_stalled(convoy->plan().cars, {due, clock_.now()}, *recorder_);
    unflushed_.clear();
  }

  // Stops the receivers' processes for a while, and then lets them run for a while.
  void toggle_stall(RunTime now) {
    const bool frozen = ++stall_toggles_ % 2 == 0;
    for (RemoteCars* process : stallable_) process->set_frozen(frozen);
    const Dice dice = Dice(context_.scenario.seed).of("stall")[convoys_.front().plan().index][stall_toggles_];
    stall_next_ = now + from_ms(dice.within(frozen ? stall_ms() : kStallGapMs));
  }

  void report() {
    report_next_ = clock_.now() + kReportEvery;
    NamedCounts counts = local_cars_.counts();
    counts["downlinks_lost_on_the_wire"] = network_.lost_on_the_wire();
    for (const auto& [name, process] : processes_) add_to(counts, process.counts());
    context_.parent.send({{"is", "figures"}, {"counts", counts}, {"lag_p99", lag_.figures().p99.count()}});
    if (Result<> cameras = local_cars_.check_cameras(); !cameras) context_.leave(std::move(cameras));
  }

  WorkerContext& context_;
  SharedMemory shares_;
  SharedMemory loads_;
  std::unique_ptr<record::Recorder> recorder_;
  CoreSplit cores_ = split_cores(usable_cores());
  RunClock clock_;
  LagMeter lag_;
  CellNetwork network_;
  std::deque<EmulatedConvoy> convoys_;
  std::deque<SharedRadio> radios_;
  std::vector<RunTime> wakes_;  // each convoy's, side by side for a quick scan
  LocalCars local_cars_;
  std::map<std::string, RemoteCars> processes_;
  std::vector<RemoteCars*> stallable_;
  std::vector<std::pair<const EmulatedConvoy*, RunTime>> unflushed_;  // and when each was due
  Phase phase_ = Phase::kPreparing;
  RunTime report_next_{};
  RunTime stall_next_ = kEndOfTime;
  uint64_t stall_toggles_ = 0;
  node::Task task_;
};

}  // namespace

Result<std::unique_ptr<Worker>> make_street_worker(WorkerContext& context) {
  auto shares = SharedMemory::map(Descriptor(kChannelDescriptor + 1));
  if (!shares) return fail(shares.error());
  auto loads = SharedMemory::map(Descriptor(kChannelDescriptor + 2));
  if (!loads) return fail(loads.error());
  auto sockets = CellSockets::open(context.run_setup);
  if (!sockets) return fail(sockets.error());
  auto recorder = record::Recorder::open(context.run_setup.folder, context.orders.at("name"),
                                         run_info(context.scenario, "run"));
  if (!recorder) return fail(recorder.error());
  auto street = std::make_unique<StreetWorker>(context, std::move(*shares), std::move(*loads),
                                               std::move(*sockets), std::move(*recorder));
  if (const Result<> prepared = street->prepare(); !prepared) return fail(prepared.error());
  return street;
}

}  // namespace sidelink::lab::run
