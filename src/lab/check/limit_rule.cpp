#include "lab/check/limit_rule.h"

#include <fmt/core.h>

#include "lab/check/repair_path.h"
#include "lab/check/thin_rule.h"

namespace sidelink::lab::check {
namespace {

using namespace record;

constexpr Duration kStopsWithin = 5s;
constexpr Duration kResumesWithin = 15s;
constexpr Duration kLastRepairWithin = 1s;  // one that was asked for before may still be on its way
constexpr int64_t kStepMin = 2'000'000;
constexpr int64_t kUnsentMax = 3000;  // a car counts an uplink a moment before the meter does

int64_t reserve_of(int64_t limit) { return std::max<int64_t>(limit / 100, 200'000); }

// When the meter's count of those of the car's datagrams reached that many bytes.
Instant when_spent(const Convoy& convoy, CarId car, int64_t bytes, bool (*counts)(const MeteredDatagram&)) {
  if (bytes <= 0) return {};
  for (const MeteredDatagram& each : convoy.all<MeteredDatagram>()) {
    if (each.car == car && counts(each)) bytes -= each.bytes;
    if (bytes <= 0) return each.at;
  }
  return kNever;
}

bool is_any(const MeteredDatagram& /*datagram*/) { return true; }
bool is_known_to_car(const MeteredDatagram& datagram) {
  return datagram.direction == Direction::kUp ? billed(datagram) : datagram.fate == CellularFate::kDelivered;
}

// The longest time in that span for which the car was in one stream with a way to a relay.
Duration longest_reach(const Convoy& convoy, const SiteFaults& faults, CarId car, Interval span) {
  Duration longest{};
  for (const Stream& stream : convoy.streams()) {
    for (const Viewing& viewing : stream.viewings) {
      if ((viewing.receiver != car && stream.sender != car) || says_thin(convoy, stream)) continue;
      const RepairPath path(convoy, viewing, faults, RepairPath::Bars::kPassedOver);
      const Interval watched{std::max(span.from, path.joined()),
                             std::min({span.until, viewing.until, stream.last_capture()})};
      longest = std::max(longest, path.longest_existence(watched, path.find_unaffordable()));
    }
  }
  return longest;
}

class CarLimits {
 public:
  CarLimits(const Convoy& convoy, const SiteFaults& faults, CarId car, Findings& findings)
      : convoy_(convoy), faults_(faults), car_(car), findings_(findings) {}

  void check() {
    for (const Barred& span : bars_) {
      const char* doubt = why_not(span);
      if (doubt != nullptr)
        findings_.violate(kBarredWithoutCause, span.from,
                          of_car(std::string("said that it was barred, ") + doubt));
      if (doubt == nullptr)
        findings_.set_aside(kBarred, span.from, of_car("had no repairs, by a stop or a limit"));
      if (span.bar == Bar::kTotalSpent) ++findings_.failover.said_total_spent[second_of(span.from)];
      check_no_repairs(span);
    }
    if (is_stopped()) demand_bar({limits_.stopped_from, limits_.stopped_until}, "it was stopped");
    if (limits_.car_bytes == 0) return;
    if (const Instant over = when_spent(convoy_, car_, limits_.car_bytes + 1, billed);
        over < limits_.month_until)
      findings_.violate(kOverLimit, over, of_car(fmt::format("was billed over {} bytes", limits_.car_bytes)));
    const Instant due =
        when_spent(convoy_, car_, limits_.car_bytes - reserve_of(limits_.car_bytes), is_known_to_car);
    // A car that is killed forgets its last second's bytes.
    const auto killed = [&](const CarFault& fault) {
      return fault.car == car_ && fault.trouble == CarTrouble::kKilled;
    };
    if (std::ranges::none_of(convoy_.all<CarFault>(), killed))
      demand_bar({due, limits_.month_until}, "it had reached its limit");
  }

 private:
  std::string of_car(const std::string& what) const { return convoy_.name_of(car_) + " " + what; }
  bool is_stopped() const { return std::ranges::count(limits_.stopped, car_) > 0; }
  bool had_spent(int64_t bytes, Instant by) const {
    return when_spent(convoy_, car_, bytes - kUnsentMax, is_any) <= by;
  }

  const char* why_not(const Barred& span) const {
    if (span.bar == Bar::kOwnLimit)
      return limits_.car_bytes > 0 && had_spent(limits_.car_bytes - reserve_of(limits_.car_bytes), span.from)
                 ? nullptr
                 : "short of its limit";
    if (span.bar == Bar::kStopped) {
      if (!is_stopped() || span.from < limits_.stopped_from) return "though nobody had stopped it";
      return longest_reach(convoy_, faults_, car_, {limits_.stopped_until, span.until}) > kResumesWithin
                 ? "long after its stop had ended"
                 : nullptr;
    }
    if (limits_.total_bytes == 0) return "though the fleet had no limit";
    return span.bar == Bar::kTotalUnknown && !had_spent(kStepMin * 3 / 4, span.from)
               ? "before it had used its step"
               : nullptr;
  }

  void check_no_repairs(const Barred& span) {
    const auto repair =
        std::ranges::find_if(convoy_.all<MeteredDatagram>(), [&](const MeteredDatagram& each) {
          return each.car == car_ && is_repair(each) && each.at > span.from + kLastRepairWithin &&
                 each.at < span.until;
        });
    if (repair != convoy_.all<MeteredDatagram>().end())
      findings_.violate(kRepairWhileBarred, repair->at,
                        of_car("sent or got a repair while it said that it was barred"));
  }

  void demand_bar(Interval due, const char* since) {
    std::vector<Barred> ends = bars_;
    ends.push_back({{kNever, kNever}});
    for (const Barred& next : ends) {
      if (longest_reach(convoy_, faults_, car_, {due.from, std::min(due.until, next.from)}) > kStopsWithin)
        return findings_.violate(kNotBarred, due.from,
                                 of_car(fmt::format("went on for over 5 s, though {}", since)));
      due.from = std::max(due.from, next.until);
    }
  }

  const Convoy& convoy_;
  const SiteFaults& faults_;
  const CarId car_;
  Findings& findings_;
  const LimitsInfo& limits_ = convoy_.run().limits;
  const std::vector<Barred> bars_ = bars_of(convoy_, car_);
};

}  // namespace

void check_limits(const Convoy& convoy, const SiteFaults& faults, Findings& findings) {
  for (const CarId car : convoy.info().cars) CarLimits(convoy, faults, car, findings).check();
}

void conclude_limits(const RunInfo& run, Findings& findings) {
  const int64_t limit = run.limits.total_bytes;
  if (limit == 0) return;
  const BySecond& said = findings.failover.said_total_spent;
  int64_t spent = 0;
  int64_t spent_when_said = 0;
  for (const auto& [second, bytes] : findings.timeline.cellular_bytes) {
    spent += static_cast<int64_t>(bytes);
    if (!said.empty() && second <= said.begin()->first) spent_when_said = spent;
  }
  if (!said.empty() && spent_when_said < limit)
    findings.violate(
        kBarredWithoutCause, Instant{said.begin()->first * 1s},
        fmt::format("a car said that the fleet's {} bytes were spent, when {} were", limit, spent_when_said));
  int64_t cars = 0;
  for (const ConvoyInfo& convoy : run.convoys) cars += std::ssize(convoy.cars);
  if (run.limits.month_until == kNever && spent > limit + std::max(limit / 20, cars * kStepMin))
    findings.violate(kOverLimit, Instant{run.duration},
                     fmt::format("the fleet was billed {} bytes, under a limit of {}", spent, limit));
}

}  // namespace sidelink::lab::check
