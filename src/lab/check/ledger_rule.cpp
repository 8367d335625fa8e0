// Promise 4: what the ledger's queries answered, against the acknowledgements and the bytes that the meter
// saw.
#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "lab/check/left_aside.h"
#include "lab/check/rules.h"

namespace sidelink::lab::check {
namespace {

using namespace record;

constexpr double kGapShareMax = 0.001;
constexpr double kGapShareMaxWithFaults = 0.005;

// One direction of one car's bytes for one stream at one site, on whichever days.
struct Line {
  StreamId stream{};
  SiteId site{};
  Direction direction{};

  friend auto operator<=>(const Line&, const Line&) = default;  // NOLINT(modernize-use-nullptr)
};

using Amounts = std::map<Line, uint64_t>;

uint64_t amount(const Amounts& amounts, const Line& line) {
  const auto found = amounts.find(line);
  return found == amounts.end() ? 0 : found->second;
}

// The acknowledged totals of one line. A car names its earlier runs but not its present one, so the meter
// cannot tell which of the runs that it saw a name stands for, and must not add a run to itself.
class Acknowledged {
 public:
  void add(size_t run, std::optional<WriterId> writer, uint64_t bytes) {
    uint64_t& total = writer ? named_[*writer] : runs_[run];
    total = std::max(total, bytes);
    if (writer) run_named_below_ = std::max(run_named_below_, run);
  }

  uint64_t of_run(size_t run) const { return runs_.contains(run) ? runs_.at(run) : 0; }

  uint64_t at_least() const {
    uint64_t named = 0, earlier = 0, later = 0;
    for (const auto& [writer, bytes] : named_) named += bytes;
    for (const auto& [run, bytes] : runs_) (run < run_named_below_ ? earlier : later) += bytes;
    return std::max(named, earlier) + later;
  }

 private:
  std::map<WriterId, uint64_t> named_;
  std::map<size_t, uint64_t> runs_;
  size_t run_named_below_ = 0;
};

class CarLedger {
 public:
  CarLedger(const Convoy& convoy, CarId car, Findings& findings)
      : convoy_(convoy), car_(car), findings_(findings) {
    for (const MeteredDatagram& datagram : convoy.all<MeteredDatagram>())
      if (datagram.car == car) datagrams_.push_back(&datagram);
  }

  // Answers must come in the order in which they were asked.
  void check_answer(const LedgerAnswer& answer) {
    ++findings_.ledger.answers;
    Amounts answered;
    for (const LedgerRow& row : answer.rows) add_row(answered, row);
    for (; acknowledged_next_ < datagrams_.size() && datagrams_[acknowledged_next_]->at < answer.at;)
      note_acknowledgement(*datagrams_[acknowledged_next_++]);
    for (const auto& [line, legs] : acknowledged_) {
      uint64_t bytes = 0;
      for (const auto& [leg, acknowledged] : legs) bytes += acknowledged.at_least();
      if (amount(answered, line) < bytes)
        violate(kAcknowledgedLost, answer, line, answered, bytes, "acknowledged");
    }

    for (; carried_next_ < datagrams_.size() && datagrams_[carried_next_]->at <= answer.answered;
         ++carried_next_)
      carried_[line_of(*datagrams_[carried_next_])] +=
          billed(*datagrams_[carried_next_]) ? datagrams_[carried_next_]->bytes : 0;
    for (const auto& [line, bytes] : answered) {
      const uint64_t carried = amount(carried_, line);
      if (bytes > carried) violate(kDoubleCounted, answer, line, answered, carried, "sent");
    }
    if (answer.settled) settled_ = &answer;
  }

  void measure_gap(const SiteFaults& faults) {
    Amounts metered;
    for (const MeteredDatagram* datagram : datagrams_) {
      if (billed(*datagram)) metered[line_of(*datagram)] += datagram->bytes;
    }
    LedgerSums& figures = findings_.ledger;
    if (settled_ == nullptr) {
      figures.cars_unanswered += metered.empty() ? 0 : 1;
      return;
    }
    find_reported();
    Amounts answered;
    for (const LedgerRow& row : settled_->rows) add_row(answered, row);
    for (const auto& [line, bytes] : metered) {
      figures.metered_bytes += bytes;
      if (const uint64_t entered = amount(answered, line); entered < bytes)
        figures.short_bytes += unexplained(line, bytes - entered, faults);
    }
    for (const auto& [line, bytes] : answered)
      figures.over_bytes += bytes - std::min(bytes, amount(metered, line));
  }

 private:
  using Leg = std::pair<StreamId, SiteId>;  // with its day

  Line line_of(StreamId stream, SiteId site, Direction direction) const {
    return totals_only_ ? Line{{}, kNoSite, direction} : Line{on_day(stream, {}), site, direction};
  }

  Line line_of(const MeteredDatagram& datagram) const {
    return line_of(datagram.stream.value_or(StreamId{}), datagram.relay, datagram.direction);
  }

  void for_each_line(const LedgerRow& row, const std::function<void(const Line&, uint64_t)>& visit) const {
    visit(line_of(row.stream, row.site, Direction::kUp), row.up);
    visit(line_of(row.stream, row.site, Direction::kDown), row.down);
  }

  void add_row(Amounts& amounts, const LedgerRow& row) const {
    for_each_line(row, [&](const Line& line, uint64_t bytes) { amounts[line] += bytes; });
  }

  // What the ledger is known to have of that leg.
  uint64_t entered(const Leg& leg, Direction direction) const {
    uint64_t bytes = 0;
    for (const LedgerRow& row : settled_->rows) {
      if (Leg{row.stream, row.site} == leg) bytes += direction == Direction::kUp ? row.up : row.down;
    }
    const auto legs = acknowledged_.find(line_of(leg.first, leg.second, direction));
    if (legs == acknowledged_.end() || !legs->second.contains(leg)) return bytes;
    return std::max(bytes, legs->second.at(leg).at_least());
  }

  // The promise binds from the moment that the relay sends its reply, whether or not the car hears it.
  void note_acknowledgement(const MeteredDatagram& datagram) {
    const bool up = datagram.direction == Direction::kUp;
    if (up && datagram.fate != CellularFate::kDelivered) return;
    // Each run numbers its reports afresh, and a relay may still be answering an earlier run's stream.
    size_t& run = run_heard_[{datagram.stream.value_or(StreamId{}), datagram.relay}];
    if (up) run = restarts_by(datagram.at);
    if (!datagram.report_number()) return;
    const std::tuple name{datagram.relay, run, *datagram.report_number()};
    if (up) {
      reports_[name] = &datagram;
      return;
    }
    const auto report = reports_.find(name);
    if (report == reports_.end()) return;
    for (const ReportedEntry& entry : report->second->entries) {
      ++findings_.ledger.acknowledgements;
      for_each_line(entry.totals, [&](const Line& line, uint64_t bytes) {
        acknowledged_[line][{entry.totals.stream, entry.totals.site}].add(run, entry.writer, bytes);
      });
    }
  }

  // A run's acknowledged totals stand for the first datagrams that it saw.
  void find_reported() {
    std::map<std::pair<Line, size_t>, uint64_t> seen;
    for (const MeteredDatagram* datagram : datagrams_) {
      const bool up = datagram->direction == Direction::kUp;
      if (up ? !billed(*datagram) : datagram->fate != CellularFate::kDelivered) continue;
      const size_t run = restarts_by(up ? datagram->at : datagram->arrival);
      uint64_t bytes = 0;
      for (const auto& [leg, acknowledged] : acknowledged_[line_of(*datagram)])
        bytes += acknowledged.of_run(run);
      const uint64_t so_far = seen[{line_of(*datagram), run}] += datagram->bytes;
      if (so_far <= bytes) reported_.insert(datagram);
    }
  }

  bool kills_car(const CarFault& fault) const {
    return fault.trouble == CarTrouble::kKilled && fault.car == car_;
  }

  size_t restarts_by(Instant at) const {
    return std::ranges::count_if(convoy_.all<CarFault>(), [&](const CarFault& fault) {
      return kills_car(fault) && fault.until <= at;
    });
  }

  // If so, the car has no other entry for that leg.
  bool used_by_one_run(const Leg& leg) const {
    std::set<size_t> runs;
    for (const MeteredDatagram* datagram : datagrams_) {
      if (datagram->direction == Direction::kUp && datagram->relay == leg.second && datagram->stream &&
          same_stream(*datagram->stream, leg.first))
        runs.insert(restarts_by(datagram->at));
    }
    return runs.size() <= 1;
  }

  // The most that the line would gain if the car's held entries were saved.
  uint64_t still_held(const Line& line) const {
    Amounts held;
    for (const HeldEntry& entry : convoy_.all<HeldEntry>()) {
      if (entry.car != car_) continue;
      LedgerRow gain = entry.totals;
      if (used_by_one_run({gain.stream, gain.site})) {
        gain.up -= std::min(gain.up, entered({gain.stream, gain.site}, Direction::kUp));
        gain.down -= std::min(gain.down, entered({gain.stream, gain.site}, Direction::kDown));
      }
      add_row(held, gain);
    }
    return std::min(amount(held, line), unentered_that_car_saw(line));
  }

  // The least that the line would gain from another car's deposit, if no relay has answered that car since.
  // Once it has had a second's reach to one, that leaves only what was not delivered.
  uint64_t still_kept(const Line& line, const SiteFaults& faults) const {
    Instant last_at = kLongAgo;
    uint64_t undelivered = 0;
    for (const MeteredDatagram* datagram : datagrams_) {
      if (line_of(*datagram) != line) continue;
      last_at = datagram->at;
      if (billed(*datagram) && datagram->fate != CellularFate::kDelivered) undelivered += datagram->bytes;
    }
    if (last_at == kLongAgo) return 0;
    uint64_t most = 0;
    for (const KeptEntry& entry : convoy_.all<KeptEntry>()) {
      const LedgerRow& row = entry.totals;
      if (entry.owner != car_ || line_of(row.stream, row.site, line.direction) != line) continue;
      const bool answered =
          std::ranges::any_of(convoy_.all<MeteredDatagram>(), [&](const MeteredDatagram& each) {
            return each.car == entry.car && each.direction == Direction::kDown && each.at > last_at;
          });
      const uint64_t total = line.direction == Direction::kUp ? row.up : row.down;
      if (answered) continue;
      const uint64_t gain = total - std::min(total, entered({row.stream, row.site}, line.direction));
      most = std::max(
          most, car_could_report(convoy_, faults, entry.car, last_at) ? std::min(gain, undelivered) : gain);
    }
    return std::min(most, unentered_that_car_saw(line));
  }

  // No entry of a car's can make up for a downlink that never reached it.
  uint64_t unentered_that_car_saw(const Line& line) const {
    uint64_t acknowledged = 0;
    uint64_t unreported = 0;
    for (const MeteredDatagram* datagram : datagrams_) {
      if (line_of(*datagram) == line &&
          (line.direction == Direction::kUp || datagram->fate == CellularFate::kDelivered))
        (reported_.contains(datagram) ? acknowledged : unreported) += datagram->bytes;
    }
    Amounts entered;
    for (const LedgerRow& row : settled_->rows) add_row(entered, row);
    return unreported - std::min(unreported, std::max(amount(entered, line), acknowledged) - acknowledged);
  }

  // Lists what the promise leaves aside of a line's missing bytes, and gives the rest.
  uint64_t unexplained(const Line& line, uint64_t missing, const SiteFaults& faults) {
    const auto set_aside = [&](const Rule& rule, Instant at, uint64_t bytes_max, const char* why) {
      const uint64_t bytes = std::min(missing, bytes_max);
      if (bytes == 0) return;
      missing -= bytes;
      findings_.ledger.set_aside_bytes += bytes;
      findings_.set_aside(
          rule, at,
          fmt::format("{} bytes of {}{} {}", bytes, convoy_.name_of(car_),
                      line.site == kNoSite ? "" : fmt::format(" at site {}", raw(line.site)), why));
    };
    set_aside(kStillHeld, settled_->at, std::max(still_held(line), still_kept(line, faults)),
              "are still held by a car");
    for (const bool last_second : {true, false}) {
      uint64_t bytes = 0;
      Instant first = kNever;
      for (const MeteredDatagram* datagram :
           missing > 0 ? std::span(datagrams_) : std::span<const MeteredDatagram*>()) {
        if (!billed(*datagram) || line_of(*datagram) != line || reported_.contains(datagram) ||
            in_last_second(convoy_, faults, *datagram) != last_second ||
            (!last_second && datagram->fate == CellularFate::kDelivered) ||
            !never_reached_a_disk(convoy_, faults, *datagram))
          continue;
        bytes += datagram->bytes;
        first = std::min(first, datagram->at);
      }
      last_second
          ? set_aside(kLastSecond, first, bytes, "were sent in a killed party's last second")
          : set_aside(kReachedNoDisk, first, bytes, "were undelivered, and counted on no disk that survived");
    }
    return missing;
  }

  void violate(const Rule& rule, const LedgerAnswer& answer, const Line& line, const Amounts& answered,
               uint64_t bytes, const char* how) {
    findings_.violate(
        rule, answer.at,
        fmt::format("a query gave {} bytes {} for {}, stream {:016x}, site {}, and {} had been {}",
                    amount(answered, line), line.direction == Direction::kUp ? "up" : "down",
                    convoy_.name_of(car_), raw(line.stream), raw(line.site), bytes, how));
  }

  const Convoy& convoy_;
  const CarId car_;
  Findings& findings_;
  // Release 0.3.0 recorded no streams in a run of weeks, so there a car has one line each way.
  const bool totals_only_ = !convoy_.all<LedgerLegs>().empty();
  std::vector<const MeteredDatagram*> datagrams_;
  size_t acknowledged_next_ = 0;
  size_t carried_next_ = 0;
  std::map<Leg, size_t> run_heard_;  // the run that each relay last heard from, on each stream
  std::map<std::tuple<SiteId, size_t, uint16_t>, const MeteredDatagram*> reports_;
  std::map<Line, std::map<Leg, Acknowledged>> acknowledged_;
  std::set<const MeteredDatagram*> reported_;
  Amounts carried_;
  const LedgerAnswer* settled_ = nullptr;
};

}  // namespace

void check_ledger(const Convoy& convoy, const SiteFaults& faults, Findings& findings) {
  for (const CarId car : convoy.info().cars) {
    CarLedger ledger(convoy, car, findings);
    for (const LedgerAnswer& answer : convoy.all<LedgerAnswer>())
      if (answer.car == car) ledger.check_answer(answer);
    ledger.measure_gap(faults);
  }
  check_days(convoy, findings);
  add_ledger_video(convoy, findings);
}

double ledger_gap_share(const LedgerSums& ledger) {
  return share_of(ledger.short_bytes + ledger.over_bytes, ledger.metered_bytes);
}

void conclude_ledger(const RunInfo& run, Findings& findings) {
  const Instant end{run.duration};
  const double limit = findings.faults.empty() ? kGapShareMax : kGapShareMaxWithFaults;
  const LedgerSums& ledger = findings.ledger;
  if (ledger_gap_share(ledger) > limit)
    findings.violate(kIncomplete, end,
                     fmt::format("the settled ledger is {} bytes short and {} over, of {}; {}% is allowed",
                                 ledger.short_bytes, ledger.over_bytes, ledger.metered_bytes, 100 * limit));

  if (ledger.cars_unanswered == 0) conclude_ledger_video(run, findings);

  // With a relay gone for good, "I cannot be sure" may be the right last answer.
  const bool relay_gone = std::ranges::any_of(findings.faults, [](const FaultSpan& fault) {
    using enum SiteTrouble;
    const auto is = [&](SiteTrouble trouble) { return fault.what == name_of(trouble); };
    return fault.until == kNever &&
           (is(kKilled) || fault.what == kPowerCut || is(kPaused) || is(kCut) || is(kFullDisk));
  });
  if (ledger.cars_unanswered > 0 && !relay_gone)
    findings.violate(
        kNoAnswer, end,
        fmt::format("no query answered for {} cars once the run had settled", ledger.cars_unanswered));
}

}  // namespace sidelink::lab::check
