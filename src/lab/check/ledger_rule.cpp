// Promise 4: what the ledger's queries answered, against the acknowledgements and the bytes that the meter
// saw.
#include <fmt/core.h>

#include <algorithm>

#include "lab/check/rules.h"

namespace sidelink::lab::check {
namespace {

using namespace record;

constexpr double kGapShareMax = 0.001;
constexpr double kGapShareMaxWithFaults = 0.005;
constexpr Duration kKilledPartyLoses = 1s;
// A car's last report counts its own acknowledgement before that is sent, and it may never be.
constexpr uint64_t kAcknowledgementBytesMax = 100;

// One direction of one car's bytes for one stream at one site, on whichever days.
struct Line {
  StreamId stream{};
  SiteId site{};
  Direction direction{};

  friend auto operator<=>(const Line&, const Line&) = default;  // NOLINT(modernize-use-nullptr)
};

using Amounts = std::map<Line, uint64_t>;

template <typename Visit>
void for_each_line(const LedgerRow& row, Visit visit) {
  visit(Line{on_day(row.stream, {}), row.site, Direction::kUp}, row.up);
  visit(Line{on_day(row.stream, {}), row.site, Direction::kDown}, row.down);
}

void add_row(Amounts& amounts, const LedgerRow& row) {
  for_each_line(row, [&](const Line& line, uint64_t bytes) { amounts[line] += bytes; });
}

uint64_t amount(const Amounts& amounts, const Line& line) {
  const auto found = amounts.find(line);
  return found == amounts.end() ? 0 : found->second;
}

Line line_of(const CellularDatagram& datagram) {
  return {on_day(datagram.stream.value_or(StreamId{}), {}), datagram.relay, datagram.direction};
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
    for (const CellularDatagram& datagram : convoy.all<CellularDatagram>())
      if (datagram.car == car) datagrams_.push_back(&datagram);
  }

  // Answers must come in the order in which they were asked.
  void check_answer(const LedgerAnswer& answer) {
    ++findings_.ledger.answers;
    Amounts answered;
    for (const LedgerRow& row : answer.rows) add_row(answered, row);
    for (; acknowledged_next_ < datagrams_.size() && datagrams_[acknowledged_next_]->at < answer.at;)
      note_acknowledgement(*datagrams_[acknowledged_next_++]);
    for (const auto& [line, days] : acknowledged_) {
      uint64_t bytes = 0;
      for (const auto& [day, acknowledged] : days) bytes += acknowledged.at_least();
      if (amount(answered, line) < bytes)
        violate(kAcknowledgedLost, answer, line, answered, bytes, "acknowledged");
    }

    // A relay cannot tell that a car is in an outage, so unbilled bytes are no sign of counting twice.
    for (; carried_next_ < datagrams_.size() && datagrams_[carried_next_]->at <= answer.answered;
         ++carried_next_)
      carried_[line_of(*datagrams_[carried_next_])] += datagrams_[carried_next_]->bytes;
    for (const auto& [line, bytes] : answered) {
      const uint64_t carried = amount(carried_, line);
      const size_t ahead = line.direction == Direction::kDown ? restarts_by(answer.answered) + 1 : 0;
      if (bytes > carried + ahead * kAcknowledgementBytesMax)
        violate(kDoubleCounted, answer, line, answered, carried, "sent");
    }
    if (answer.settled) settled_ = std::move(answered);
  }

  void measure_gap(const SiteFaults& faults) {
    Amounts metered, set_aside;
    for (const CellularDatagram* datagram : datagrams_) {
      if (!billed(*datagram)) continue;
      metered[line_of(*datagram)] += datagram->bytes;
      if (in_last_second(*datagram, faults)) set_aside[line_of(*datagram)] += datagram->bytes;
    }
    LedgerSums& figures = findings_.ledger;
    if (!settled_) {
      figures.cars_unanswered += metered.empty() ? 0 : 1;
      return;
    }
    for (const HeldEntry& held : convoy_.all<HeldEntry>())
      if (held.car == car_) add_row(set_aside, held.totals);
    for (const auto& [line, bytes] : metered) {
      const uint64_t missing = bytes - std::min(bytes, amount(*settled_, line));
      const uint64_t excused = std::min(missing, amount(set_aside, line));
      figures.metered_bytes += bytes;
      figures.set_aside_bytes += excused;
      figures.short_bytes += missing - excused;
    }
    for (const auto& [line, bytes] : *settled_)
      figures.over_bytes += bytes - std::min(bytes, amount(metered, line));
  }

 private:
  // The promise binds from the moment that the relay sends its reply, whether or not the car hears it.
  void note_acknowledgement(const CellularDatagram& datagram) {
    if (!datagram.report_number()) return;
    const std::pair name{datagram.relay, *datagram.report_number()};
    if (datagram.direction == Direction::kUp) {
      if (datagram.fate == CellularFate::kDelivered) reports_[name] = &datagram;
      return;
    }
    const auto report = reports_.find(name);
    if (report == reports_.end()) return;
    const size_t run = restarts_by(report->second->at);
    for (const ReportedEntry& entry : report->second->entries) {
      ++findings_.ledger.acknowledgements;
      for_each_line(entry.totals, [&](const Line& line, uint64_t bytes) {
        acknowledged_[line][day_of(entry.totals.stream)].add(run, entry.writer, bytes);
      });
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

  bool in_last_second(const CellularDatagram& datagram, const SiteFaults& faults) const {
    const auto soon_after = [&](Instant at) {
      return datagram.at <= at && at <= datagram.at + kKilledPartyLoses;
    };
    const auto ends_car = [&](const CarFault& fault) { return kills_car(fault) && soon_after(fault.at); };
    const auto ends_relay = [&](const SiteFault& fault) {
      return fault.trouble == SiteTrouble::kKilled && fault.site == datagram.relay && soon_after(fault.at);
    };
    return std::ranges::any_of(convoy_.all<CarFault>(), ends_car) ||
           std::ranges::any_of(faults.injected(), ends_relay);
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
  std::vector<const CellularDatagram*> datagrams_;
  size_t acknowledged_next_ = 0;
  size_t carried_next_ = 0;
  std::map<std::pair<SiteId, uint16_t>, const CellularDatagram*> reports_;
  std::map<Line, std::map<std::chrono::sys_days, Acknowledged>> acknowledged_;
  Amounts carried_;

  std::optional<Amounts> settled_;
};

}  // namespace

void check_ledger(const Convoy& convoy, const SiteFaults& faults, Findings& findings) {
  for (const CarId car : convoy.info().cars) {
    CarLedger ledger(convoy, car, findings);
    for (const LedgerAnswer& answer : convoy.all<LedgerAnswer>())
      if (answer.car == car) ledger.check_answer(answer);
    ledger.measure_gap(faults);
  }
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

  // With a relay gone for good, "I cannot be sure" may be the right last answer.
  const bool relay_gone = std::ranges::any_of(findings.faults, [](const FaultSpan& fault) {
    using enum SiteTrouble;
    const auto is = [&](SiteTrouble trouble) { return fault.what == name_of(trouble); };
    return fault.until == kNever && (is(kKilled) || is(kPaused) || is(kCut) || is(kFullDisk));
  });
  if (ledger.cars_unanswered > 0 && !relay_gone)
    findings.violate(
        kNoAnswer, end,
        fmt::format("no query answered for {} cars once the run had settled", ledger.cars_unanswered));
}

}  // namespace sidelink::lab::check
