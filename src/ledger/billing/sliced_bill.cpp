#include "ledger/billing/sliced_bill.h"

#include <map>
#include <mutex>

#include "ledger/query/day_lines.h"
#include "ledger/query/in_flight.h"
#include "ledger/query/late_entries.h"
#include "ledger/query/manifests.h"
#include "ledger/query/read.h"

namespace sidelink::ledger {
namespace {

constexpr uint64_t kSlicesAtOnce = 12;
// With one line for each car and day, a shard's answer for this long is small.
constexpr std::chrono::days kShortPeriod{62};
constexpr uint64_t kLightLines = 4;     // so many such lines count as one in flight, if they were weighed
constexpr uint64_t kCarsGuessed = 100;  // in a shard that is not weighed

struct Slice {
  CarId first{};
  CarId last{UINT32_MAX};
  uint64_t lines = 0;
  bool weighed = true;
};

// About how many lines each car or each day has. It only guides the slicing, so one home's word is enough,
// and if none answers, the read that follows says why.
template <typename Key>
std::map<Key, uint64_t> weigh(const Layout& layout, Question question, const AskSite& ask,
                              Key (*key_of)(const RowKey&), bool open_days_only = false) {
  const Grouping& by = question.grouping;
  const bool detailed = by.stream || question.filter.stream;
  const uint64_t car_day_lines_max = detailed ? UINT64_MAX : (by.site ? layout.sites().size() : 1);
  question.want = car_day_lines_max == 1 ? Question::Want::kCars : Question::Want::kDigests;
  std::map<Key, uint64_t> lines;
  for (const Section section :
       {Section::kEntries, Section::kStatements, Section::kOldDetails, Section::kDetails, Section::kLegs}) {
    if ((section > Section::kStatements && !detailed) || (section != Section::kEntries && open_days_only))
      continue;
    question.filter.section = section;
    const Epoch& epoch = layout.epoch(question.shard);
    const std::span<const SiteId> homes = epoch.homes;
    for (size_t i = 0; i < homes.size(); ++i) {
      const Result<Answer> answer =
          ask(homes[(question.shard + i) % homes.size()], addressed(epoch, question));
      if (!answer || answer->referral) continue;
      for (const Answer::CarDay& each : answer->car_days)
        lines[key_of(each.summary.key)] += std::clamp<uint64_t>(each.weight, 1, car_day_lines_max);
      break;
    }
  }
  return lines;
}

bool has_one_line_a_day(const Question& question) {
  return !question.grouping.stream && !question.grouping.site && !question.filter.stream;
}

// If the shard need not be weighed.
std::optional<Slice> only_slice(const Question& question, uint64_t slice_lines) {
  const Filter& filter = question.filter;
  if (!has_one_line_a_day(question)) return std::nullopt;
  if (filter.car) return Slice{};
  if (filter.day_last - filter.day_first >= kShortPeriod) return std::nullopt;
  return Slice{.lines = std::max(kCarsGuessed * ((filter.day_last - filter.day_first).count() + 1),
                                 kSlicesAtOnce * slice_lines / kBulkThreads),
               .weighed = false};
}

// Whether the days' files give few lines, however many cars and days they have.
bool files_sum_it_up(const Question& question) {
  const Grouping& by = question.grouping;
  return !by.stream && !question.filter.stream && !question.filter.car &&
         (!by.car || (!by.site && !by.day && !by.month));
}

// Says whether those were all of the closed days.
Result<bool> read_files_ahead(const Layout& layout, const Question& question, const AskSite& ask,
                              WholeStatements& whole, const LineSink& take) {
  return read_closed_days(layout, question.shard, ask).and_then([&](const ClosedDays& days) {
    std::vector<Proposal> left = days.standing(question.filter.day_first, question.filter.day_last);
    for (const Proposal& each : left) whole.billed.insert(each.id());
    const std::vector<BillLine> lines = read_filed_lines(layout, question, left, ask);
    for (const Proposal& each : left) whole.billed.erase(each.id());
    return take(lines).map([&] { return left.empty(); });
  });
}

// The slices cover every car's number, including those that the weighing missed.
std::vector<Slice> plan_slices(const Layout& layout, const Question& question, const AskSite& ask,
                               uint64_t slice_lines, bool open_days_only) {
  if (const std::optional<Slice> only = only_slice(question, slice_lines)) return {*only};
  std::vector<Slice> slices(1);
  for (const auto& [car, lines] : weigh(
           layout, question, ask, +[](const RowKey& key) { return to_entry_key(key).car; }, open_days_only)) {
    if (slices.back().lines > 0 && slices.back().lines + lines > slice_lines) {
      slices.back().last = CarId{raw(car) - 1};
      slices.push_back({.first = car});
    }
    slices.back().lines += lines;
  }
  return slices;
}

// Only undated bytes can change their day, and only if this changes.
using Placing = std::pair<std::vector<StreamId>, std::set<std::pair<CarId, Day>>>;

Result<Placing> read_placing(const Layout& layout, const Question& question, const AskSite& ask) {
  return read_closed_days(layout, question.shard, ask).and_then([&](const ClosedDays& days) {
    LateEntriesByCar undated;
    return read_undated_entries(layout, question, days, ask, undated).map([&] {
      Placing placing{days.statements({}, question.filter.day_last), {}};
      for (const auto& [car, due] : undated) {
        for (const BillLine& line : due.lines) placing.second.emplace(car, line.day);
      }
      return placing;
    });
  });
}

using PartReader = std::function<Result<>(const Question&, uint64_t lines)>;

// For a slice that is one car's, and too long.
Result<> read_day_by_day(const Layout& layout, const Question& question, const AskSite& ask,
                         uint64_t slice_lines, const PartReader& read) {
  const Result<Placing> before = read_placing(layout, question, ask);
  if (!before) return fail(before.error());
  Question part = question;
  uint64_t part_lines = 0;
  for (const auto& [day, lines] : weigh(
           layout, question, ask, +[](const RowKey& key) { return key.day(); })) {
    if (part_lines > 0 && part_lines + lines > slice_lines) {
      part.filter.day_last = day - kOneDay;
      if (Result<> done = read(part, std::exchange(part_lines, 0)); !done) return done;
      part.filter.day_first = day;
    }
    part_lines += lines;
  }
  part.filter.day_last = question.filter.day_last;
  return read(part, part_lines)
      .and_then([&] { return read_placing(layout, question, ask); })
      .and_then([&](const Placing& after) {
        return after == *before ? Result<>()
                                : fail(
                                      "the ledger cannot be sure: days were closed, or undated bytes came or "
                                      "moved, while it was read. Ask again");
      });
}

}  // namespace

Result<> read_bill_in_slices(const Layout& layout, const Filter& filter, const Grouping& grouping,
                             const AskSite& ask, const LineSink& take, size_t threads, uint64_t slice_lines) {
  std::mutex mutex;
  uint64_t taken = 0;
  const auto take_in_turn = [&](const std::vector<BillLine>& lines) -> Result<> {
    const std::scoped_lock lock(mutex);
    taken += lines.size();
    if (taken > filter.lines_max)
      return fail("that takes over {} lines; ask for a shorter period, or one site", filter.lines_max);
    return take(lines);
  };
  InFlight in_flight(kSlicesAtOnce * slice_lines);
  return for_each_shard("reading the bill", filter, threads, [&](Shard shard) -> Result<> {
    Question question{layout.fingerprint(), shard, filter, grouping};
    WholeStatements whole;
    Result<bool> all_filed = false;
    if (files_sum_it_up(question) && !only_slice(question, slice_lines))
      all_filed = read_files_ahead(layout, question, ask, whole, take_in_turn);
    if (!all_filed) return fail(all_filed.error());
    const PartReader read = [&](const Question& part, uint64_t lines) {
      return in_flight.hold_during(
          lines, [&] { return read_shard_bill(layout, part, ask, &whole).and_then(take_in_turn); });
    };
    const std::vector<Slice> slices = plan_slices(layout, question, ask, slice_lines, *all_filed);
    for (const Slice& slice : slices) {
      question.filter.car_first = slice.first;
      question.filter.car_last = slice.last;
      const Result<> done =
          slice.weighed && slice.lines > slice_lines
              ? read_day_by_day(layout, question, ask, slice_lines, read)
              : read(question,
                     slice.lines / (slice.weighed && has_one_line_a_day(question) ? kLightLines : 1));
      if (!done) return fail(done.error());
    }
    return slices.size() > 1 ? whole.check_again(layout, shard, ask) : Result<>();
  });
}

}  // namespace sidelink::ledger
