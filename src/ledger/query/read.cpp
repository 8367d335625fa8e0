#include "ledger/query/read.h"

#include "ledger/query/bill.h"
#include "ledger/query/day_lines.h"
#include "ledger/query/late_entries.h"
#include "ledger/query/losses.h"
#include "ledger/query/manifests.h"
#include "ledger/query/packing.h"
#include "ledger/query/sections.h"

namespace sidelink::ledger {
namespace {

constexpr int kTriesMax = 3;
constexpr std::string_view kClosedMeanwhile = "the ledger cannot be sure: days were closed while it was read";

// One shard's bill, for as long as the same days stay closed.
class ShardReader {
 public:
  ShardReader(const Layout& layout, Question question, const ClosedDays& days, const AskSite& ask,
              WholeStatements& whole)
      : layout_(layout),
        question_(std::move(question)),
        days_(days),
        ask_(ask),
        whole_(whole),
        bill_(question_.grouping) {
    question_.filter.closed = days.statements(filter().day_first, filter().day_last);
  }

  Result<std::vector<BillLine>> read() {
    return side_by_side(layout_, {[&] { return add_open_days(); }, [&] { return add_closed_days(); },
                                  [&] { return add_adjustments_due(); }})
        .map([&] { return bill_.take(); });
  }

 private:
  const Filter& filter() const { return question_.filter; }

  void add(const BillLine& line) {
    const std::scoped_lock lock(mutex_);
    if (filter().admits(line.stream, line.site)) bill_.add(line);
  }

  void add_all(const std::vector<BillLine>& lines) {
    const std::scoped_lock lock(mutex_);
    for (const BillLine& line : lines) bill_.add(line);
  }

  Result<> add_lines(const Question& question) {
    return read_shard(layout_, question, ask_).map([&](const std::vector<BillLine>& lines) {
      add_all(lines);
    });
  }

  Result<> add_open_days() {
    Question question = question_;
    question.filter.section = Section::kEntries;
    question.filter.day_first = std::max(filter().day_first, kFirstPlausibleDay);
    question.filter.day_last = std::min(filter().day_last, kLastPlausibleDay);
    return add_lines(question);
  }

  Result<> add_closed_days() {
    std::vector<Proposal> statements = days_.standing(filter().day_first, filter().day_last);
    if (std::ranges::any_of(whole_.billed, [&](StreamId id) {
          return !days_.closed(day_of(id)) || days_.statement(day_of(id)) != id;
        }))
      return fail("{}", kClosedMeanwhile);
    std::erase_if(statements, [&](const Proposal& each) { return whole_.billed.contains(each.id()); });
    const bool by_stream = question_.grouping.stream || filter().stream;
    if (!by_stream) add_all(read_filed_lines(layout_, question_, statements, ask_));
    if (statements.empty()) return {};
    return whole_.check(layout_, question_.shard, statements, ask_).and_then([&] {
      return by_stream ? add_closed_streams() : add_lines(about_statements(question_, statements));
    });
  }

  // A statement has no streams, but the entries behind it do.
  Result<> add_closed_streams() {
    Bill stated({.stream = false});
    Bill detailed({.stream = false});
    Bill streams({});
    const auto take = [&](const std::vector<Row>& rows) {
      for (const Row& row : rows) {
        if (row.key.section() != Section::kStatements) break;
        for (const BillLine& line : unpack_statement(row)) is_adjustment(line) ? add(line) : stated.add(line);
      }
      for_each_branch(rows, Level::kCar, [&](std::span<const Row> packed) {
        const RowKey& key = packed.front().key;
        // Undated entries are billed by their adjustments, even in their own day.
        if (key.section() == Section::kDetails && !is_plausible(key.day())) return;
        for (const Row& entry : unpack_entries(packed)) {
          if (entry.key.day() == key.day()) streams.add(entry);
        }
      });
      return Result<>{};
    };
    Question question = question_;
    for (const Section section : kPackedSections) {
      question.filter.section = section;
      if (Result<> read = read_rows(layout_, question, ask_, take); !read) return read;
    }
    for (BillLine& line : streams.take()) {
      line.open = 0;
      detailed.add(line);
      add(line);
    }
    const std::vector<BillLine> expected = stated.take();
    const std::vector<BillLine> found = detailed.take();
    const auto lacking = std::ranges::mismatch(expected, found).in1;
    if (lacking == expected.end()) return {};
    if (days_.state(lacking->day).statement >= kFirstKeepingBallot)
      return fail(statement_missing(lacking->day));
    return fail(
        "an earlier release dropped the streams of {}; restore its archive, or read that with --backup",
        to_string(lacking->day));
  }

  Result<> add_adjustments_due() {
    if (filter().due_is_stated) return add_adjustments_stated();
    return read_adjustments_due(layout_, question_, days_, ask_, &whole_)
        .map([&](const LateEntriesByCar& late) {
          for (const auto& [car, due] : late) {
            for (const BillLine& line : due.lines) add(line);
          }
        });
  }

  Result<> add_adjustments_stated() {
    Question question = question_;
    question.filter.section = Section::kStatements;
    question.filter.closed.clear();
    return read_rows(layout_, question, ask_, [&](const std::vector<Row>& rows) {
      for (const Row& row : rows) {
        if (!states_what_is_due(row)) continue;
        for (BillLine& line : unpack_statement(row)) {
          line.open = line.billed.total();
          add(line);
        }
      }
      return Result<>{};
    });
  }

  const Layout& layout_;
  Question question_;
  const ClosedDays& days_;
  const AskSite& ask_;
  WholeStatements& whole_;
  std::mutex mutex_;  // guards the bill
  Bill bill_;
};

// Only over a network does time pass for a closer while this pauses.
Result<ClosedDays> read_after_fence(const Layout& layout, const Question& question, const AskSite& ask) {
  constexpr Duration kPauseMin = 20ms;
  const auto began = std::chrono::steady_clock::now();
  for (;;) {
    Result<ClosedDays> days = read_closed_days(layout, question.shard, ask);
    const auto waited = std::chrono::steady_clock::now() - began;
    if (!days || !days->first_fenced(question.filter.day_first, question.filter.day_last) ||
        !layout.asks_at_once || waited >= kFenceLasts)
      return days;
    pause_for(kPauseMin + std::chrono::duration_cast<Duration>(waited / 8));
  }
}

// A loss can take a close back to an earlier stage, after the day's archive has been made.
Error why_undecided(const Layout& layout, Shard shard, const ClosedDays& days, Day day, const AskSite& ask) {
  const Result<Losses> losses = read_losses(layout, shard, ask);
  if (!losses) return losses.error();
  return losses->touch(layout, days, day, day)
             ? closed_in_part(day, "more disks were lost than the ledger covers")
             : being_closed(day);
}

}  // namespace

Error being_closed(Day day) {
  return {fmt::format(
      "the ledger cannot be sure: {0} is being closed; if nothing is closing it any more, finish with "
      "`sidelink ledger close {0}`",
      to_string(day))};
}

Error closed_in_part(Day day, const std::string& loss) {
  return {fmt::format(
      "the ledger cannot be sure: {} is closed in only some shards. If it has an archive, restore that, and "
      "do not close it again: {}",
      to_string(day), loss)};
}

AskSite ignoring_undecided(AskSite ask) {
  return [ask = std::move(ask)](SiteId site, Question question) {
    if (question.car_days == std::vector{ballots_of(question.shard).first})
      question.want = Question::Want::kRows;
    Result<Answer> answer = ask(site, question);
    if (!answer || answer->rows.empty() || answer->rows.front().key.section() != Section::kBallots)
      return answer;
    const ClosedDays days(answer->rows);
    std::erase_if(answer->rows, [&](const Row& row) { return !days.closed(day_of_ballot(row)); });
    return answer;
  };
}

// The ballots are read last too. If none had been written by then, whoever closes later sees all that was
// read.
Result<std::vector<BillLine>> read_shard_bill(const Layout& layout, const Question& question,
                                              const AskSite& ask, WholeStatements* whole) {
  const Filter& filter = question.filter;
  WholeStatements own_whole;
  Result<ClosedDays> days = read_after_fence(layout, question, ask);
  std::optional<std::vector<StreamId>> closed_when_read;
  Result<std::vector<BillLine>> lines;
  for (int tries = 0; days; ++tries) {
    if (const std::optional<Day> day = days->first_fenced(filter.day_first, filter.day_last))
      return fail(why_undecided(layout, question.shard, *days, *day, ask));
    std::vector<StreamId> closed;
    for (const Proposal& each : days->decided({}, filter.day_last)) closed.push_back(each.id());
    if (closed == closed_when_read) return lines;
    if (tries == kTriesMax) return fail("{}", kClosedMeanwhile);
    closed_when_read = std::move(closed);
    lines = ShardReader(layout, question, *days, ask, whole != nullptr ? *whole : own_whole).read();
    if (!lines) return lines;
    days = read_after_fence(layout, question, ask);
  }
  return fail(days.error());
}

Result<std::vector<BillLine>> read_bill(const Layout& layout, const Filter& filter, const Grouping& grouping,
                                        const AskSite& ask, size_t threads) {
  Bill bill(grouping);
  const auto read = [&](Shard shard) {
    return read_shard_bill(
        layout, {.layout = layout.fingerprint(), .shard = shard, .filter = filter, .grouping = grouping},
        ask);
  };
  const auto keep = [&](const std::vector<BillLine>& lines) {
    for (const BillLine& line : lines) bill.add(line);
  };
  return gather_shards(filter, threads, read, keep).map([&] { return bill.take(); });
}

Result<std::optional<Day>> oldest_open_day(const RowSource& store, const ShardSet& shards) {
  std::optional<Day> oldest;
  const auto note = [&](Day day) { oldest = std::min(day, oldest.value_or(day)); };
  for (size_t shard = 0; shard < kShards; ++shard) {
    if (!shards[shard]) continue;
    const auto closed = read_closed_days(lone_layout(), shard, ask_store(store));
    const auto days = store.days(branch(shard_range(shard).first, Level::kSection));
    if (!closed || !days) return fail(closed ? days.error() : closed.error());
    for (const RowKey& key : *days) {
      if (is_plausible(key.day()) && !closed->closed(key.day())) note(key.day());
    }
    for (const auto& [day, state] : closed->begun()) {
      if (state.stage < CloseStage::kArchived) note(day);
    }
  }
  return oldest;
}

}  // namespace sidelink::ledger
