#include "lab/world/ledger_audit.h"

#include "car/usage/spare_copies.h"
#include "lab/world/closing_plan.h"
#include "lab/world/interfaces.h"
#include "lab/world/product.h"
#include "ledger/query/read.h"

namespace sidelink::lab {
namespace {

ledger::Filter days_of(const Scenario& scenario, WallTime start) {
  double reach_ms = 2 * to_ms(scenario.duration() + 1min);
  for (const Group& group : scenario.groups)
    reach_ms += std::max(-group.clock_offset_ms.low, group.clock_offset_ms.high);
  for (const Event& event : scenario.events)
    reach_ms +=
        event.fault == Fault::kClockStep || event.fault == Fault::kRelayClockStep ? std::abs(event.ms) : 0;
  using std::chrono::days;
  return {std::max(std::chrono::floor<days>(start - from_ms(reach_ms)), std::chrono::sys_days{}),
          std::chrono::floor<days>(start + from_ms(reach_ms)) + days_skipped(scenario, scenario.duration()) +
              days{2}};  // for adjustments
}

}  // namespace

RunTime settled_at(const Scenario& scenario) {
  constexpr Duration kOverhangMax = 30s;
  RunTime quiet = scenario.duration();
  for (const Event& event : scenario.events) {
    if (event.until <= scenario.duration() + kOverhangMax) quiet = std::max(quiet, event.until);
  }
  return quiet + kSettleTime;
}

bool keeps_a_disk_away(const Scenario& scenario) {
  const RunTime settled = settled_at(scenario);
  return std::ranges::any_of(scenario.events, [&](const Event& event) {
    return event.fault == Fault::kKill && event.disk != DiskFate::kEmpty && event.covers(settled);
  });
}

void record_held(const LedgerEntry& entry, Instant at, record::Recorder& recorder) {
  const auto& [key, up, down, video] = entry;
  if (key.side != Side::kCar) return;
  recorder.add(record::HeldEntry{at, key.car, {key.stream, key.site, up, down}});
  recorder.add(record::HeldVideo{
      {at, key.car, video.due, video.shown, video.rescued, video.stream_bytes, key.stream, key.site}});
}

void record_kept(const wire::Trust& trust, CarId keeper, ByteView stored_spares, Instant at,
                 record::Recorder& recorder) {
  car::SpareCopies spares(keeper, trust.root().key);
  spares.restore(stored_spares);
  for (ByteView bytes; !(bytes = spares.orphan(at)).empty(); spares.note_handed_in(bytes, true, at)) {
    const wire::Deposit deposit = wire::check_deposit(bytes, trust, WallTime{}).value_or(wire::Deposit());
    for (const wire::ReportEntry& entry : deposit.entries) {
      if (entry.side == Side::kCar)
        recorder.add(
            record::KeptEntry{at, keeper, deposit.car, {entry.stream, entry.site, entry.up, entry.down}});
    }
  }
}

LedgerAudit::LedgerAudit(const Scenario& scenario, record::Recorder& recorder, std::function<RunTime()> now,
                         std::vector<CarId> cars, std::optional<WallTime> wall_at_start)
    : days_(wall_at_start ? days_of(scenario, *wall_at_start) : ledger::Filter{}),
      closing_(scenario.city.day_s > 0 || closes_days(scenario)),
      whole_fleet_(cars.empty() || cars.size() == scenario.car_count()),
      cars_(std::move(cars)),
      layout_(wire::City{.sites = sites_of(scenario.city)}),
      recorder_(recorder),
      now_(std::move(now)) {
  if (!whole_fleet_) return;
  cars_.resize(scenario.car_count());
  for (uint32_t i = 0; i < cars_.size(); ++i) cars_[i] = CarId{i + 1};
}

size_t LedgerAudit::sample(size_t count, const ledger::AskSite& ask) {
  size_t answered = 0;
  for (size_t i = 0; i < std::min(count, cars_.size()); ++i) {
    if (query({&cars_[sampled_++ % cars_.size()], 1}, false, ask, 1)) ++answered;
  }
  return answered;
}

size_t LedgerAudit::rehearse(size_t count, const ledger::AskSite& ask) {
  rehearsing_ = true;
  const size_t answered = sample(count, [&](SiteId site, const ledger::Question& question) {
    return question.writes() ? ledger::Answer{} : ask(site, question);
  });
  rehearsing_ = false;
  return answered;
}

Result<> LedgerAudit::settle(const ledger::AskSite& ask, size_t threads) {
  if (whole_fleet_) return query(cars_, true, ask, threads);
  for (; settled_ < cars_.size(); ++settled_) {
    if (Result<> answered = query({&cars_[settled_], 1}, true, ask, 1); !answered) return answered;
  }
  return {};
}

Result<> LedgerAudit::learn_closed_days(std::span<const CarId> cars, const ledger::AskSite& ask) {
  ledger::ShardSet asked;
  for (const CarId car : cars) {
    const ledger::Shard shard = ledger::shard_of(car);
    if (!closing_ || asked[shard]) continue;
    asked.set(shard);
    const auto days = ledger::read_closed_days(layout_, shard, ask);
    if (!days) return fail(days.error());
    for (const auto& [day, state] : days->begun()) {
      if (days->closed(day)) closed_[shard].insert(day);
    }
  }
  return {};
}

// `cars` is one car, or the whole fleet in order.
Result<> LedgerAudit::query(std::span<const CarId> cars, bool settled, const ledger::AskSite& ask,
                            size_t threads) {
  ledger::Filter filter = cars.size() == 1 ? days_ : ledger::Filter{};
  if (cars.size() == 1) filter.car = cars.front();
  if (Result<> learnt = learn_closed_days(cars, ask); !learnt) return learnt;
  const Instant asked = recorded(now_());
  const auto lines = ledger::read_bill(layout_, filter, {}, ask, threads);
  if (!lines) return fail(lines.error());
  const Instant answered = recorded(now_());
  auto line = lines->begin();
  for (const CarId car : cars) {
    record::LedgerAnswer answer{asked, car, answered, settled, {}, rehearsing_};
    // In the billed figure, a relay's count can hide the loss of a car's acknowledged entry.
    record::LedgerAnswer by_cars = answer;
    std::map<Day, record::ClosedDay> closed;
    for (const Day day : closed_[ledger::shard_of(car)])
      closed[day] = {asked, car, static_cast<uint16_t>(day.time_since_epoch().count())};
    // A car of which the ledger has nothing is answered for too.
    if (settled && (line == lines->end() || line->car != car)) recorder_.add(record::LedgerVideo{asked, car});
    for (; line != lines->end() && line->car == car; ++line) {
      const Video& video = line->video;
      if (settled)
        recorder_.add(record::LedgerVideo{asked, car, video.due, video.shown, video.rescued,
                                          video.stream_bytes, line->stream, line->site});
      answer.rows.push_back({line->stream, line->site, line->billed.up, line->billed.down});
      by_cars.rows.push_back({line->stream, line->site, line->by_cars.up, line->by_cars.down});
      if (const auto day = closed.find(line->day); day != closed.end()) {
        day->second.billed.push_back(answer.rows.back());
        day->second.by_car.push_back(by_cars.rows.back());
      }
    }
    for (const auto& [day, statement] : closed) recorder_.add(statement);
    recorder_.add(answer);
    if (!settled) recorder_.add(by_cars);
  }
  SIDELINK_ASSERT(line == lines->end());
  return {};
}

}  // namespace sidelink::lab
