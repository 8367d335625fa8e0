#include "lab/sim/simulate.h"

#include <deque>

#include "car/common/counter.h"
#include "lab/link/backhaul.h"
#include "lab/scenario/draw.h"
#include "lab/sim/closer.h"
#include "lab/sim/convoy_partition.h"
#include "lab/sim/huge_pages.h"
#include "lab/sim/limit_keeper.h"
#include "lab/sim/site_partition.h"
#include "lab/sim/thread_team.h"
#include "lab/world/ledger_audit.h"
#include "lab/world/run_records.h"
#include "relay/counter.h"
#include "wire/key_memo.h"

namespace sidelink::lab::sim {
namespace {

constexpr uint32_t kConvoysPerRoad = 16;
constexpr uint32_t kRoadsMax = 128;
constexpr uint32_t kCarsPerThread = 400;
constexpr uint32_t kCarsForHugePages = 200;

constexpr Duration kErrandsEvery = 100ms;
constexpr Duration kAuditEvery = 200ms;

// In each spell of this length, audits either all write back or all leave the ledger as it is.
constexpr Duration kAuditSpell = 3s;

constexpr size_t kAuditCars = 16;

size_t thread_count(const Scenario& scenario, const Options& options) {
  if (options.threads != 0) return options.threads;
  return std::clamp(scenario.car_count() / kCarsPerThread, 1U,
                    std::max(1U, std::thread::hardware_concurrency()));
}

template <typename Name>
void add_counters(const char* role, const Counters<Name>& counters, std::map<std::string, uint64_t>& sums) {
  counters.for_each(
      [&](const CounterInfo& info, uint64_t value) { sums[fmt::format("{}.{}", role, info.name)] += value; });
}

class Simulation {
 public:
  Simulation(const Scenario& scenario, const Options& options, Product product)
      : scenario_(scenario),
        options_(options),
        world_(scenario, std::move(product)),
        sites_(scenario.city.sites),
        convoys_(std::clamp(scenario.convoy_count() / kConvoysPerRoad, 1U, kRoadsMax)),
        threads_(thread_count(scenario, options)),
        team_(threads_, sites_.size() + convoys_.size()) {}

  Result<Outcome> run() {
    if (const Result<> built = build(); !built) return fail(built.error());
    if (const Result<> ran = run_until(settled_at(scenario_)); !ran) return fail(ran.error());
    Outcome outcome;
    Result<> answered = keeps_a_disk_away(scenario_) ? ask_without_that_disk() : ask_until_answered();
    if (!answered && !first_error()) {
      // With too many relays gone for good the ledger rightly refuses. It must still hold every entry.
      for (const auto& site : sites_) site->machine().revive(now_);
      answered = run_until(now_ + kSettleTime).and_then([&] { return ask_until_answered(); });
    }
    if (const std::optional<Error> error = first_error()) return fail(*error);
    if (!answered) outcome.unsettled = answered.error();
    finish(outcome);
    for (const auto& recorder : recorders_) {
      if (const Result<> closed = recorder->close(); !closed) return fail(closed.error());
    }
    return outcome;
  }

 private:
  // One recorder for each partition, and a last one for the run as a whole.
  Result<> build() {
    const record::RunInfo info = run_info(scenario_, "sim");
    if (Result<> begun = record::begin_records(options_.folder, info); !begun) return begun;
    for (size_t i = 0; i <= sites_.size() + convoys_.size(); ++i) {
      auto recorder = record::Recorder::open(options_.folder, fmt::format("sim-{:04}", i), info,
                                             record::Pace::kVirtualTime);
      if (!recorder) return fail(recorder.error());
      recorders_.push_back(std::move(*recorder));
    }
    std::vector<std::vector<ConvoyRange>> dealt(convoys_.size());
    size_t turn = 0;
    for (const ConvoyRange& neighbours : neighbourhoods(scenario_))
      dealt[turn++ % dealt.size()].push_back(neighbours);
    team_.run([&](size_t job) {
      if (job < sites_.size()) {
        sites_[job] = std::make_unique<SitePartition>(static_cast<SiteId>(job), world_, *recorders_[job]);
        world_.sites[job] = sites_[job].get();
      } else {
        const size_t partition = job - sites_.size();
        convoys_[partition] =
            std::make_unique<ConvoyPartition>(job, world_, *recorders_[job], dealt[partition]);
      }
    });
    for (const Event& event : scenario_.events) record_site_fault(scenario_, event, *recorders_.back());
    audit_.emplace(
        scenario_, *recorders_.back(), [this] { return now_; }, std::vector<CarId>{},
        simulated_start(scenario_));
    const auto add_closer = [&](std::vector<PlannedClose> plans) {
      if (plans.empty()) return;
      closers_.emplace_back(scenario_, std::move(plans), audit_->layout(), ask_any_site(),
                            Dice(scenario_.seed).of("closer")[closers_.size()]);
    };
    for (const PlannedClose& plan : planned_closes(scenario_, simulated_start(scenario_))) add_closer({plan});
    add_closer(timer_closes(scenario_, simulated_start(scenario_)));
    return {};
  }

  Result<> run_until(RunTime end) {
    RunTime window_end{};
    const std::function<void(size_t)> run_window = [&](size_t job) {
      job < sites_.size() ? sites_[job]->run_until(window_end)
                          : convoys_[job - sites_.size()]->run_until(window_end);
    };
    while (now_ < end) {
      // No window straddles two slots of airtime: cars read the slots before the one that others are filling.
      window_end = std::min({end, now_ + world_.window, (now_ / Airtime::kSlot + 1) * Airtime::kSlot});
      team_.run(run_window);
      now_ = window_end;
      if (now_ % kErrandsEvery == 0us) run_errands();
      if (now_ % kAuditEvery == 0us) audit();
      if (now_ % 1s != 0us) continue;
      if (const std::optional<Error> error = first_error()) return fail(*error);
      if (options_.progress) options_.progress(now_);
      keep_limits();
      if (now_ % 5s == 1s && scenario_.car_count() >= kCarsForHugePages) put_heap_on_huge_pages();
      // Over time a site's records touch every convoy, each with a buffer of its own.
      for (size_t site = 0; site < sites_.size(); ++site) {
        if ((now_ / 1s + site) % 10 == 0) recorders_[site]->flush();
      }
    }
    return {};
  }

  // Every other audit cannot reach some of the relays, so that it reads majorities that a lucky one would
  // not.
  void audit() {
    for (Closer& closer : closers_) closer.take_turn(now_, now_ >= scenario_.duration());
    const uint64_t round = now_ / kAuditEvery;
    const Dice dice = Dice(scenario_.seed).of("audit")[round];
    const auto ask = [&](SiteId site, const ledger::Question& question) -> Result<ledger::Answer> {
      if (round % 2 == 1 && dice[raw(site)][question.shard].chance(0.3)) return fail("out of reach");
      return sites_[raw(site)]->machine().answer(question);
    };
    const bool writes_back = Dice(scenario_.seed).of("audit writes")[now_ / kAuditSpell].chance(0.4);
    writes_back ? audit_->sample(kAuditCars, ask) : audit_->rehearse(kAuditCars, ask);
  }

  void run_errands() {
    for (size_t index = 0; index < sites_.size(); ++index) {
      const auto asker = static_cast<SiteId>(index);
      sites_[index]->machine().run_errands(now_, [&](SiteId site, const ledger::Question& question) {
        return backhaul_.joins(asker, site, now_) ? ask_any_site()(site, question) : fail("it is cut off");
      });
    }
  }

  void keep_limits() {
    if (!scenario_.limits.any()) return;
    if (!limit_keeper_) limit_keeper_.emplace(run_info(scenario_, "sim").limits, scenario_, world_.product);
    std::vector<RelayMachine*> relays(sites_.size());
    std::ranges::transform(sites_, relays.begin(), [](const auto& site) { return &site->machine(); });
    limit_keeper_->take_turn(now_, relays, audit_->layout(), ask_any_site());
  }

  ledger::AskSite ask_any_site() {
    return [this](SiteId site, const ledger::Question& question) {
      return sites_[raw(site)]->machine().answer(question);
    };
  }

  // What was acknowledged must be there without the disk of a relay that is still down. The ledger need not
  // be complete until that relay is back, so these answers are not the settled ones.
  Result<> ask_without_that_disk() {
    audit_->sample(scenario_.car_count(), ask_any_site());
    return fail("a relay is still down");
  }

  Result<> ask_until_answered() {
    const ledger::AskSite ask = ask_any_site();
    for (const RunTime give_up = now_ + kAnswerPatience;;) {
      Result<> answered = audit_->settle(ask, threads_);
      if (answered || now_ >= give_up) return answered;
      if (Result<> ran = run_until(now_ + 1s); !ran) return ran;
    }
  }

  std::optional<Error> first_error() const {
    for (const auto& site : sites_) {
      if (site->machine().error()) return site->machine().error();
    }
    for (const auto& partition : convoys_) {
      for (const EmulatedCar& emulated : partition->vehicles()) {
        if (emulated.error()) return emulated.error();
      }
    }
    return std::nullopt;
  }

  void finish(Outcome& outcome) {
    for (const auto& site : sites_) {
      site->record_figures();
      if (const ledger::RelayWithLedger* core = site->machine().core())
        add_counters("relay", core->relay().counters(), outcome.counters);
    }
    for (const auto& partition : convoys_) {
      for (EmulatedCar& emulated : partition->vehicles()) {
        emulated.record_held_entries();
        if (emulated.car() != nullptr) add_counters("car", emulated.car()->counters(), outcome.counters);
      }
    }
  }

  const Scenario& scenario_;
  const Options& options_;
  World world_;
  const BackhaulModel backhaul_{scenario_};
  std::vector<std::unique_ptr<record::Recorder>> recorders_;
  std::vector<std::unique_ptr<SitePartition>> sites_;
  std::vector<std::unique_ptr<ConvoyPartition>> convoys_;
  std::optional<LedgerAudit> audit_;
  std::deque<Closer> closers_;
  std::optional<LimitKeeper> limit_keeper_;
  size_t threads_;
  ThreadTeam team_;
  RunTime now_{};
};

}  // namespace

Result<Outcome> simulate(const Scenario& scenario, const Options& options) {
  if (std::ranges::count(scenario.events, Fault::kFlood, &Event::fault) > 0)
    return fail("`flood` works only under `sidelink run`, since computing takes no time here");
  const wire::KeyMemo memo;
  Result<Product> product = Product::configure(scenario, [](SiteId site) { return address_of(site); });
  if (!product) return fail(product.error());
  return Simulation(scenario, options, std::move(*product)).run();
}

}  // namespace sidelink::lab::sim
