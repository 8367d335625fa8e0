#include "ledger/query/doubts.h"

#include <fmt/ranges.h>

#include "ledger/query/fibers.h"
#include "ledger/query/read.h"
#include "ledger/query/sections.h"

namespace sidelink::ledger {
namespace {

Result<std::map<Day, int64_t>> read_closed_twice(const Layout& layout, Question question,
                                                 const ClosedDays& days, const AskSite& ask) {
  const std::vector<Proposal> rivals = days.rivals(question.filter.day_first, question.filter.day_last);
  question.grouping = {.stream = false};
  const auto read = [&](StreamId id) {
    question.filter = {day_of(id), day_of(id), question.filter.car, {}, {}, Section::kStatements, {id}};
    return read_shard(layout, question, ask);
  };
  const auto bytes = [](const BillLine& line) { return std::tuple(line.car, line.site, line.billed); };
  std::map<Day, int64_t> more;
  for (const Proposal& rival : rivals) {
    const Result<std::vector<BillLine>> standing = read(days.statement(rival.day));
    const Result<std::vector<BillLine>> other = standing ? read(rival.id()) : standing;
    if (!other) return fail(other.error());
    if (std::ranges::equal(*standing, *other, {}, bytes, bytes)) continue;
    int64_t& sum = more[rival.day] = 0;
    for (const BillLine& line : *other) sum += static_cast<int64_t>(line.billed.total());
    for (const BillLine& line : *standing) sum -= static_cast<int64_t>(line.billed.total());
  }
  return more;
}

}  // namespace

std::string Doubts::warning() const {
  std::vector<std::string> reasons;
  if (!losses.empty())
    reasons.push_back(describe(losses, lost_together) +
                      (endless ? fmt::format(". {}", kNameTheLastDay) : ""));
  for (const auto& [day, more] : closed_twice)
    reasons.push_back(
        fmt::format("{} was closed twice. These are the figures of the later statement, and the earlier one "
                    "has {} bytes {}",
                    to_string(day), std::abs(more), more < 0 ? "fewer" : "more"));
  if (!unsettled.archives.empty()) reasons.push_back(describe(unsettled.archives));
  if (!unsettled.overbilled.empty())
    reasons.push_back(fmt::format(
        "the bill of {} is too high: a day was closed twice, and an adjustment in {} repeats bytes of it",
        name_cars(unsettled.overbilled), to_string(unsettled.overbilled.begin()->first)));
  if (!unsettled.unfounded.empty())
    reasons.push_back(
        fmt::format("the bill of {} may be too high: an adjustment in {} is for an earlier day whose "
                    "statement the relays "
                    "lack. Restore the earlier archives",
                    name_cars(unsettled.unfounded), to_string(unsettled.unfounded.begin()->first)));
  if (!unsettled.credited.empty())
    reasons.push_back(
        fmt::format("the bill of {} may be short: late bytes in {} were taken for ones that release 0.3.0 "
                    "had billed in a sum",
                    name_cars(unsettled.credited), to_string(unsettled.credited.begin()->first)));
  return fmt::format("{}", fmt::join(reasons, "; "));
}

// Only what had ended a doubt before the bill was read counts for it. Losses are read afterwards, because a
// home records one before it answers for what is left.
Result<Doubts> read_with_doubts(const Layout& layout, const Filter& filter, const AskSite& ask,
                                size_t threads, const std::function<Result<>()>& read_bill) {
  struct Before {
    std::set<Loss> made_up;
    ClosedDays days;
  };
  std::vector<Before> before(kShards);
  const auto read_before = [&](Shard shard) {
    return read_losses(layout, shard, ask).and_then([&](const Losses& losses) -> Result<> {
      if (losses.all().empty()) return {};
      return read_closed_days(layout, shard, ask).map([&](ClosedDays days) {
        before[shard] = {losses.made_up(layout), std::move(days)};
      });
    });
  };

  Doubts doubts;
  std::map<Day, size_t> shards_closed;
  std::mutex mutex;
  const auto read_after = [&](Shard shard) -> Result<> {
    const Result<ClosedDays> days = read_closed_days(layout, shard, ask);
    if (!days) return fail(days.error());
    const Question question{layout.fingerprint(), shard, filter};
    Result<Unsettled> unsettled =
        filter.due_is_stated ? Unsettled{} : read_unsettled(layout, question, *days, ask);
    if (!unsettled) return fail(unsettled.error());
    const Result<std::map<Day, int64_t>> twice = read_closed_twice(layout, question, *days, ask);
    if (!twice) return fail(twice.error());
    return read_losses(layout, shard, ask).map([&](const Losses& losses) {
      const std::scoped_lock lock(mutex);
      for (const auto& [day, more] : *twice) doubts.closed_twice[day] += more;
      doubts.unsettled.add(std::move(*unsettled));
      doubts.unsettled.add(stated_unsettled(losses.rows(), filter));
      for (const Proposal& each : days->standing(filter.day_first, filter.day_last))
        ++shards_closed[each.day];
      for (const Loss& loss : losses.all()) {
        if (before[shard].made_up.contains(loss) ||
            !losses.touches(loss, before[shard].days, filter.day_first, filter.day_last))
          continue;
        doubts.losses.insert(loss);
        doubts.lost_together.merge(std::set(losses.lost_together(loss)));
        doubts.endless |= !losses.last_day(loss);
      }
    });
  };
  return for_each_shard(filter, threads, read_before)
      .and_then(read_bill)
      .and_then([&] { return for_each_shard(filter, threads, read_after); })
      .map([&] {
        for (const auto& [day, shards] : shards_closed) {
          if (!filter.car && shards + filter.left_out.count() < kShards)
            doubts.half_closed = doubts.half_closed.value_or(day);
        }
        return std::move(doubts);
      });
}

Result<bool> await_close(const Layout& layout, Filter filter, Day day, const AskSite& ask, size_t threads,
                         Duration patience) {
  constexpr int kLooksInPatience = 20;
  auto advanced = std::chrono::steady_clock::now();
  for (;; pause_for(patience / kLooksInPatience)) {
    const auto began = std::chrono::steady_clock::now();
    ShardSet done = filter.left_out;
    const auto read = [&](Shard shard) {
      return read_closed_days(layout, shard, ask).map([&](const ClosedDays& days) {
        return ShardSet().set(shard, days.closed(day));
      });
    };
    const Result<> looked =
        gather_shards(filter, threads, read, [&](const ShardSet& closed) { done |= closed; });
    if (!looked) return fail(looked.error());
    if (done.all()) return true;
    if (std::exchange(filter.left_out, done) != done) advanced = std::chrono::steady_clock::now();
    if (began - advanced >= patience) return false;
  }
}

}  // namespace sidelink::ledger
