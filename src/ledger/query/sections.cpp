#include "ledger/query/sections.h"

#include "ledger/query/copying.h"
#include "ledger/query/day_copies.h"
#include "ledger/query/found_stamps.h"
#include "ledger/query/late_entries.h"
#include "ledger/query/losses.h"
#include "ledger/query/manifests.h"
#include "ledger/query/read.h"

namespace sidelink::ledger {
namespace {

constexpr int kTriesMax = 5;
// No machine knows this start. It stands for any that a relay of 0.5.0, which writes none, made in a close.
constexpr uint32_t kUnwrittenStart = 0;

// Among the losses, with the day and the car as their mark.
constexpr uint32_t kUnsettled = kFirstStatedTag;  // plus the kind

uint16_t number_of(Day day) { return static_cast<uint16_t>(day.time_since_epoch().count()); }
Day day_numbered(uint64_t number) { return Day{std::chrono::days(number)}; }

std::vector<Row> rows_of(Shard shard, const LateEntriesByCar& late, const Unsettled& unsettled) {
  std::vector<Row> rows;
  for (uint32_t kind = 0; kind < Unsettled::kKinds.size(); ++kind) {
    for (const auto& [day, cars] : unsettled.*Unsettled::kKinds[kind]) {
      for (const CarId car : cars)
        rows.push_back(
            {marked_key(shard, Section::kLosses, {number_of(day), raw(car), kUnsettled + kind}), 1});
    }
  }
  for (const auto& [car, due] : late) {
    std::map<Day, Adjustments> by_day;
    for (const BillLine& line : due.lines) by_day[line.day].lines.push_back(line);
    for (const auto& [day, lines] : by_day)
      std::ranges::move(pack(car, statement_id(day, 0), {}, lines), std::back_inserter(rows));
    rows.insert(rows.end(), due.entries.begin(), due.entries.end());
  }
  normalize(rows);
  return rows;
}

class ShardCopier {
 public:
  ShardCopier(const Layout& layout, Question question, const AskSite& ask, const RowSink& take,
              BackupPlace* place)
      : layout_(layout), question_(std::move(question)), ask_(ask), take_(take), place_(place) {}

  // In this order, an entry that is dropped meanwhile is in a statement that is read, with its ballot.
  Result<> run() {
    const Filter filter = question_.filter;
    const Result<Losses> losses_before = read_losses(layout_, shard(), ask_);
    if (!losses_before) return fail(losses_before.error());
    Result<> read = filter.section == Section::kEntries ? copy(Section::kEntries) : Result<>{};
    read = read.and_then([&] { return read_ballots(); });
    if (read && has_period(filter)) read = copy_what_is_due();
    const ClosedDays all_days(ballots_);
    std::erase_if(ballots_, [&](const Row& row) {
      return day_of_ballot(row) < filter.day_first || day_of_ballot(row) > filter.day_last;
    });
    read = read.and_then([&] { return copy_statements(); });
    for (const Section section : {Section::kOldTallies, Section::kStandings})
      read = read.and_then([&] { return copy(section); });
    return read.and_then([&] { return copy_found_stamps(); })
        .and_then([&] { return read_losses(layout_, shard(), ask_); })
        .and_then([&](const Losses& losses) {
          return take_(losses.for_backup(*losses_before, layout_, all_days));
        });
  }

 private:
  Shard shard() const { return question_.shard; }

  Result<> copy(Section section) const {
    Question question = question_;
    question.filter.section = section;
    return copy(question, take_);
  }

  Result<> copy(const Question& question, const RowSink& take) const {
    EarlierRows earlier;
    if (place_ != nullptr)
      earlier = [&](const RowKey& car_day) { return place_->earlier_rows(branch(car_day, Level::kCar)); };
    return list_with_digests(layout_, question, ask_).and_then([&](const std::vector<ListedCarDay>& listed) {
      return copy_rows(layout_, question, listed, ask_, earlier, take);
    });
  }

  // Whatever lies between the days that have come as files is copied as rows.
  Result<> copy_statements() const {
    const ClosedDays days(ballots_);
    const Result<std::set<Day>> filed = copy_day_files(layout_, question_, days, ask_, take_, place_);
    if (!filed) return fail(filed.error());
    std::vector<Proposal> others = days.decided();
    std::erase_if(others, [&](const Proposal& each) { return filed->contains(each.day); });
    Result<> read =
        check_statements(layout_, shard(), others, ask_).and_then([&] { return take_(ballots_); });
    Question between = question_;
    const auto copy_up_to = [&](Day last) {
      between.filter.day_last = last;
      for (const Section section : kPackedSections) {
        between.filter.section = section;
        if (read && between.filter.day_first <= last) read = copy(between, take_);
      }
    };
    for (const Day day : *filed) {
      copy_up_to(day - kOneDay);
      between.filter.day_first = day + kOneDay;
    }
    copy_up_to(question_.filter.day_last);
    return read;
  }

  // A statement of an earlier release has none. It was made before now, so it gets those that are here now.
  Result<> copy_found_stamps() const {
    Question question = question_;
    question.filter.section = Section::kLosses;  // under plausible days, that has nothing else
    question.filter.day_first = std::max<Day>(question.filter.day_first, kFirstPlausibleDay);
    std::vector<Proposal> bare = ClosedDays(ballots_).standing(question.filter.day_first, kLastPlausibleDay);
    std::set<StreamId> found;
    Result<> read = copy(question, [&](const std::vector<Row>& rows) {
      for (const Row& row : rows) found.insert(statement_of_found(row));
      return take_(rows);
    });
    std::erase_if(bare, [&](const Proposal& each) { return found.contains(each.id()); });
    if (!read || bare.empty()) return read;
    return read_every_stamp(layout_, shard(), ask_).and_then([&](FoundStamps stamps) {
      stamps.starts.insert(kUnwrittenStart);
      stamps.start_count = stamps.starts.size();
      std::vector<Row> rows;
      for (const Proposal& each : bare)
        std::ranges::move(rows_of_found(shard(), each, stamps), std::back_inserter(rows));
      normalize(rows);
      return take_(rows);
    });
  }

  Result<> read_ballots() {
    return read_marked_rows(layout_, shard(), Section::kBallots, ask_).map([&](std::vector<Row> rows) {
      ballots_ = std::move(rows);
    });
  }

  // It must be worked out from the very ballots that are copied.
  Result<> copy_what_is_due() {
    for (int tries = 0; tries < kTriesMax; ++tries) {
      const ClosedDays days(ballots_);
      const Result<LateEntriesByCar> late = read_adjustments_due(layout_, question_, days, ask_);
      if (!late) return fail(late.error());
      const Result<Unsettled> unsettled = read_unsettled(layout_, question_, days, ask_);
      if (!unsettled) return fail(unsettled.error());
      if (Result<> read = read_ballots(); !read) return read;
      if (ClosedDays(ballots_).statements({}, kNoDay) == days.statements({}, kNoDay))
        return take_(rows_of(shard(), *late, *unsettled));
    }
    return fail("the ledger cannot be sure: days were closed while it was read");
  }

  const Layout& layout_;
  const Question question_;
  const AskSite& ask_;
  const RowSink& take_;
  BackupPlace* const place_;
  std::vector<Row> ballots_;
};

}  // namespace

Row lacking_row(Shard shard) { return {marked_key(shard, Section::kLosses, {.tag = kLastStatedTag}), 1}; }

bool states_what_is_due(const Row& row) {
  return row.key.section() == Section::kStatements &&
         to_entry_key(row.key).stream == statement_id(row.key.day(), 0);
}

bool states_what_is_unsettled(const Row& row) {
  const uint32_t tag = mark_of(row.key).tag;
  return row.key.section() == Section::kLosses && kFirstStatedTag <= tag && tag <= kLastStatedTag;
}

Unsettled stated_unsettled(std::span<const Row> rows, const Filter& filter) {
  Unsettled unsettled;
  for (const Row& row : rows) {
    const Mark mark = mark_of(row.key);
    const Day day = day_numbered(mark.number);
    const auto car = static_cast<CarId>(mark.serial);
    if (mark.tag - kUnsettled >= Unsettled::kKinds.size() || filter.car.value_or(car) != car) continue;
    const auto kind = Unsettled::kKinds[mark.tag - kUnsettled];
    if (kind == &Unsettled::archives || (filter.day_first <= day && day <= filter.day_last))
      (unsettled.*kind)[day].insert(car);
  }
  return unsettled;
}

Result<> read_sections(const Layout& layout, const Filter& filter, const AskSite& ask, const RowSink& take,
                       size_t threads, BackupPlace* place) {
  std::mutex mutex;
  const RowSink take_in_turn = [&](const std::vector<Row>& rows) {
    const std::scoped_lock lock(mutex);
    return take(rows);
  };
  for (size_t shard = 0; shard < kShards; ++shard) {
    if (!filter.left_out[shard]) continue;
    if (Result<> taken = take({lacking_row(shard)}); !taken) return taken;
  }
  return for_each_shard("copying", filter, threads, [&](Shard shard) {
    return ShardCopier(layout, {layout.fingerprint(), shard, filter}, ask, take_in_turn, place).run();
  });
}

}  // namespace sidelink::ledger
