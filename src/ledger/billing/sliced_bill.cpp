#include "ledger/billing/sliced_bill.h"

#include <map>
#include <mutex>

#include "ledger/in_flight.h"
#include "ledger/read.h"

namespace sidelink::ledger {
namespace {

constexpr uint64_t kSlicesAtOnce = 6;
// With one line for each car and day, a shard's answer for this long is small.
constexpr std::chrono::days kShortPeriod{62};
constexpr uint64_t kCarsGuessed = 100;  // in a shard that is not weighed

struct Slice {
  CarId first{};
  CarId last{UINT32_MAX};
  uint64_t lines = 0;
};

// About how many lines each car has. It only guides the slicing, so one home's word is enough, and if none
// answers, the read that follows says why.
std::map<CarId, uint64_t> weigh_cars(const Layout& layout, Question question, const AskSite& ask) {
  const Grouping& by = question.grouping;
  const bool detailed = by.stream || question.filter.stream;
  const uint64_t car_day_lines_max = detailed ? UINT64_MAX : (by.site ? layout.sites().size() : 1);
  question.want = Question::Want::kDigests;
  std::map<CarId, uint64_t> lines;
  for (const Section section :
       {Section::kEntries, Section::kStatements, Section::kOldDetails, Section::kDetails, Section::kLegs}) {
    if (section > Section::kStatements && !detailed) continue;
    question.filter.section = section;
    const std::span<const SiteId> homes = layout.homes(question.shard);
    for (size_t i = 0; i < homes.size(); ++i) {
      const Result<Answer> answer = ask(homes[(question.shard + i) % homes.size()], question);
      if (!answer) continue;
      for (const Answer::CarDay& each : answer->car_days)
        lines[to_entry_key(each.summary.key).car] += std::min(each.weight, car_day_lines_max);
      break;
    }
  }
  return lines;
}

// The slices cover every car's number, including those that the weighing missed.
std::vector<Slice> plan_slices(const Layout& layout, const Question& question, const AskSite& ask,
                               uint64_t slice_lines) {
  const Filter& filter = question.filter;
  std::vector<Slice> slices(1);
  if (!question.grouping.stream && !question.grouping.site && !filter.stream &&
      filter.day_last - filter.day_first < kShortPeriod)
    return {{.lines = kCarsGuessed * ((filter.day_last - filter.day_first).count() + 1)}};
  for (const auto& [car, lines] : weigh_cars(layout, question, ask)) {
    if (slices.back().lines > 0 && slices.back().lines + lines > slice_lines) {
      slices.back().last = CarId{raw(car) - 1};
      slices.push_back({.first = car});
    }
    slices.back().lines += lines;
  }
  return slices;
}

}  // namespace

Result<> read_bill_in_slices(const Layout& layout, const Filter& filter, const Grouping& grouping,
                             const AskSite& ask, const LineSink& take, size_t threads, uint64_t slice_lines) {
  if (filter.car) return read_bill(layout, filter, grouping, ask, threads).and_then(take);
  std::mutex mutex;
  const auto take_in_turn = [&](const std::vector<BillLine>& lines) {
    const std::scoped_lock lock(mutex);
    return take(lines);
  };
  InFlight in_flight(kSlicesAtOnce * slice_lines);
  return for_each_shard(filter, threads, [&](Shard shard) -> Result<> {
    Question question{layout.fingerprint(), shard, filter, grouping};
    const auto read = [&] { return read_shard_bill(layout, question, ask).and_then(take_in_turn); };
    for (const Slice& slice : plan_slices(layout, question, ask, slice_lines)) {
      question.filter.car_first = slice.first;
      question.filter.car_last = slice.last;
      if (Result<> done = in_flight.hold_during(slice.lines, read); !done) return done;
    }
    return {};
  });
}

}  // namespace sidelink::ledger
