#include "ledger/query/late_entries.h"

#include <fmt/ranges.h>

#include "ledger/query/bill.h"
#include "ledger/query/manifests.h"
#include "ledger/query/read.h"

namespace sidelink::ledger {
namespace {

// One look at some of a shard's entries. Most are repeats, or about to be dropped, so only those that count
// are written back.
class LateReader {
 public:
  LateReader(const Layout& layout, const Question& question, const ClosedDays& days, const AskSite& ask,
             LateEntriesByCar& late, WholeStatements* whole = nullptr)
      : layout_(layout),
        asked_(question),
        days_(days),
        rivals_(days.rivals()),
        ask_(ask),
        late_(late),
        whole_(whole != nullptr ? *whole : own_whole_) {}

  Result<> read_days(Day first, Day last) {
    Span span{std::max(first, kFirstPlausibleDay), last};
    return list(span).and_then([&] { return find(span); }).and_then([&] { return judge_all(); });
  }

  Result<> read_undated() {
    if (const auto last = days_.last_closed(); last && asked_.filter.day_last <= *last) return {};
    Span early{Day{}, kFirstPlausibleDay - kOneDay};
    Span late{kLastPlausibleDay + kOneDay, kNoDay};
    return side_by_side(layout_, {[&] { return list(early); }, [&] { return list(late); }})
        .and_then([&] { return find(early); })
        .and_then([&] { return find(late); })
        .and_then([&] { return judge_all(); });
  }

  // Looks again at the adjustments that closed days bill. One that rests on a day which was closed out of
  // turn, or is for undated bytes, is compared with all else that is billed for its leg.
  Result<> audit(const std::set<Day>& out_of_turn) {
    auditing_ = true;
    Question question = about(asked_.filter.day_first, asked_.filter.day_last);
    question.filter.section = Section::kDetails;
    question.filter.closed = days_.statements(question.filter.day_first, question.filter.day_last);
    const auto take = [&](const std::vector<Row>& rows) {
      for_each_branch(rows, Level::kCar, [&](std::span<const Row> packed) {
        for (const Row& entry : unpack_entries(packed)) suspect(entry, packed.front().key.day(), out_of_turn);
      });
      return Result<>{};
    };
    return read_rows(layout_, question, ask_, take).and_then([&] { return judge_all(); });
  }

  Unsettled unsettled;

 private:
  struct Span {
    Day first;
    Day last;
    std::vector<RowKey> car_days{};  // that have entries
  };

  bool rivalled() const { return auditing_ || !rivals_.empty(); }
  bool wanted(Day day) const { return asked_.filter.day_first <= day && day <= asked_.filter.day_last; }

  bool is_old(Day day) const { return days_.closed(day) && days_.state(day).statement < kFirstKeepingBallot; }

  void suspect(const Row& entry, Day billed_in, const std::set<Day>& out_of_turn) {
    const Day day = entry.key.day();
    const RowKey car_day = branch(entry.key, Level::kCar).first;
    const auto upset = out_of_turn.lower_bound(day);
    const bool repeatable = !is_plausible(day) || (upset != out_of_turn.end() && *upset <= billed_in);
    const bool creditable = is_old(day) && !is_old(billed_in);
    if (is_plausible(day) && !is_old(billed_in) &&
        days_.next_short_of(CloseStage::kDecided, day) < billed_in) {
      unsettled.unfounded[billed_in].insert(to_entry_key(car_day).car);
    } else if (repeatable || creditable) {
      found_[car_day].push_back(entry);
      if (repeatable) repeatable_.insert(car_day);
      if (creditable) creditable_[car_day][billed_in].push_back(entry);
    }
  }

  void judge_billed(CarId car, std::span<const Row> entries, std::span<const Row> packed) {
    const RowKey car_day = branch(entries.front().key, Level::kCar).first;
    if (repeatable_.contains(car_day)) note_overbilled(car, judge_late_entries(entries, packed, true));
    for (const auto& [billed_in, billed] : creditable_[car_day]) {
      std::vector<Row> earlier;
      std::ranges::copy_if(packed, std::back_inserter(earlier),
                           [&, limit = billed_in](const Row& row) { return row.key.day() < limit; });
      if (judge_late_entries(billed, earlier).credited) unsettled.credited[billed_in].insert(car);
    }
  }

  void note_overbilled(CarId car, const Judgement& judged) {
    for (const Day day : judged.overbilled) {
      if (wanted(day)) unsettled.overbilled[day].insert(car);
    }
  }

  Question about(Day first, Day last, std::optional<CarId> car = {}) const {
    const Filter& cars = asked_.filter;
    return {.layout = layout_.fingerprint(),
            .shard = asked_.shard,
            .filter = {.day_first = first,
                       .day_last = last,
                       .car = car ? car : cars.car,
                       .car_first = cars.car_first,
                       .car_last = cars.car_last}};
  }

  Result<> list(Span& span) const {
    return list_car_days(layout_, about(span.first, span.last), ask_).map([&](std::vector<RowKey> found) {
      span.car_days = std::move(found);
    });
  }

  Result<> find(const Span& span) {
    const auto& [first, last, car_days] = span;
    const auto take = [&](const std::vector<Row>& rows) {
      for (const Row& row : rows) found_[branch(row.key, Level::kCar).first].push_back(row);
      // A rival's entries must be judged with those of the same car and day.
      return rivals_.empty() ? judge_all() : Result<>{};
    };
    Result<> read = merge_rows(layout_, about(first, last), car_days, ask_, take, &unheld_);
    for (const Proposal& rival : rivals_) {
      if (read && (!is_plausible(first) || rival.day >= first)) read = find_in(rival, first, last);
    }
    return read;
  }

  Result<> find_in(const Proposal& rival, Day first, Day last) {
    Question question = about(rival.day, rival.day);
    question.filter.closed = {rival.id()};
    std::set<CarId> legs_missing;
    const auto take = [&](const std::vector<Row>& rows) {
      for_each_branch(rows, Level::kCar, [&](std::span<const Row> packed) {
        const CarId car = to_entry_key(packed.front().key).car;
        for (const Row& row : packed) {
          if (row.key.section() == Section::kStatements &&
              !std::ranges::all_of(unpack_statement(row), is_adjustment))
            legs_missing.insert(car);
        }
        for (const Row& entry : unpack_entries(packed)) {
          const Day day = entry.key.day();
          if (day == rival.day) legs_missing.erase(car);
          if (first <= day && day <= last) found_[branch(entry.key, Level::kCar).first].push_back(entry);
        }
      });
      return Result<>{};
    };
    Result<> read = whole_.check(layout_, asked_.shard, {rival}, ask_);
    const bool own_day = first <= rival.day && rival.day <= last;
    for (const Section section : kPackedSections) {
      question.filter.section = section;
      if (read && (own_day || section == Section::kDetails)) read = read_rows(layout_, question, ask_, take);
    }
    // An earlier release swept a rival without a manifest, and what is left of it is all that there will be.
    if (read && rival.manifest && rival.statement >= kFirstKeepingBallot && !legs_missing.empty())
      return fail(statement_missing(rival.day));
    return read;
  }

  // Undated entries of a car with no plausible day are shown under their own day, or the next open one.
  Result<Day> day_due(CarId car, Day own) const {
    const Day next_open = days_.next_short_of(CloseStage::kDecided, own);
    if (is_plausible(own)) return next_open;
    const std::optional<Day> last = days_.last_closed();
    Question question = about(kFirstPlausibleDay, kLastPlausibleDay, car);
    const Result<std::vector<RowKey>> open = list_car_days(layout_, question, ask_);
    if (!open) return fail(open.error());
    if (!last) return open->empty() ? next_open : open->front().day();
    if (open->empty() || open->front().day() <= *last + kOneDay) return *last + kOneDay;
    question.filter.section = Section::kStatements;
    question.filter.closed = days_.statements({}, kNoDay);
    return list_car_days(layout_, question, ask_).map([&](const std::vector<RowKey>& stated) {
      return stated.empty() ? open->front().day() : *last + kOneDay;
    });
  }

  // An entry whose statement is missing would be billed a second time.
  Result<> check_statements_needed() {
    if (found_.empty()) return {};
    const Day first = found_.begin()->first.day();
    const bool dated = is_plausible(first) && is_plausible(found_.rbegin()->first.day());
    const Day last = days_.next_short_of(CloseStage::kDecided, found_.rbegin()->first.day());
    std::vector<Proposal> needed = dated ? days_.standing(first, last) : days_.standing({}, kNoDay);
    return whole_.check(layout_, asked_.shard, std::move(needed), ask_);
  }

  Result<> judge_all() {
    if (Result<> whole = check_statements_needed(); !whole) return whole;
    Question question = about({}, kNoDay);
    question.filter.closed = days_.statements({}, kNoDay);
    for (auto next = found_.begin(); next != found_.end();) {
      const auto batch = next;
      std::set<RowKey> keys;
      for (; next != found_.end() && keys.size() < kCarDaysAtOnce; ++next) {
        for (const RowKey& key : packed_keys_for(next->first, days_, rivalled()))
          keys.insert(branch(key, Level::kCar).first);
      }
      std::map<CarId, std::vector<Row>> packed;
      Result<> read = merge_rows(layout_, question, std::vector(keys.begin(), keys.end()), ask_,
                                 [&](const std::vector<Row>& rows) {
                                   for (const Row& row : rows)
                                     packed[to_entry_key(row.key).car].push_back(row);
                                   return Result<>{};
                                 });
      for (auto each = batch; read && each != next; ++each) {
        const CarId car = to_entry_key(each->first).car;
        normalize(each->second);
        read = judge(car, each->second, packed[car]);
      }
      if (!read) return read;
    }
    found_.clear();
    return write_back();
  }

  Result<> judge(CarId car, std::span<const Row> entries, std::span<const Row> packed) {
    if (auditing_) {
      judge_billed(car, entries, packed);
      return {};
    }
    Judgement judged = judge_late_entries(entries, packed, rivalled());
    note_overbilled(car, judged);
    if (judged.due.entries.empty() && judged.archives.empty()) return {};
    const Result<Day> found = day_due(car, entries.front().key.day());
    if (!found) return fail(found.error());
    const Day due = *found;
    if (!wanted(due)) return {};
    for (const Day day : judged.archives) {
      if (days_.state(day).statement >= kFirstKeepingBallot) return fail(statement_missing(day));
      unsettled.archives[day].insert(car);
    }
    if (judged.credited) unsettled.credited[due].insert(car);
    if (judged.due.entries.empty()) return {};
    for (BillLine& line : judged.due.lines) {
      line.day = due;
      line.adjustment = due != entries.front().key.day() ? line.billed.total() : 0;
    }
    for (const Row& entry : judged.due.entries) counting_.insert(entry.key);
    late_[car].add(std::move(judged.due));
    return {};
  }

  Result<> write_back() {
    std::erase_if(unheld_, [&](const Row& row) { return !counting_.contains(row.key); });
    counting_.clear();
    return write_rows(layout_, asked_.shard, std::exchange(unheld_, {}), ask_);
  }

  const Layout& layout_;
  const Question& asked_;
  const ClosedDays& days_;
  const std::vector<Proposal> rivals_;
  const AskSite& ask_;
  LateEntriesByCar& late_;
  WholeStatements own_whole_;
  WholeStatements& whole_;
  bool auditing_ = false;
  std::map<RowKey, std::vector<Row>> found_;  // by car and day, until they are judged
  std::vector<Row> unheld_;                   // of those, the ones that too few homes hold
  std::set<RowKey> counting_;                 // and the ones that add something
  std::set<RowKey> repeatable_;               // of the audit's cars and days
  std::map<RowKey, std::map<Day, std::vector<Row>>> creditable_;  // their entries, by the day that bills them
};

// Each run's late entries are due in the day after it.
std::vector<std::pair<Day, Day>> runs_of_closed_days(const ClosedDays& days) {
  std::vector<std::pair<Day, Day>> runs;
  for (const auto& [day, state] : days.begun()) {
    if (is_plausible(day) && days.closed(day) && !days.closed(day + kOneDay))
      runs.emplace_back(days.previous_open(day) + kOneDay, day);
  }
  return runs;
}

// Whether the question's closed days need no audit: each was closed once, by a release that keeps its
// entries, after all earlier days that have any.
Result<bool> were_closed_in_turn(const Layout& layout, Question question, const ClosedDays& days,
                                 const AskSite& ask) {
  if (days.standing(question.filter.day_first, question.filter.day_last).empty()) return true;
  const std::vector<std::pair<Day, Day>> runs = runs_of_closed_days(days);
  if (runs.size() != 1 || !days.closed_out_of_turn().empty() ||
      std::ranges::any_of(days.standing({}, kNoDay),
                          [](const Proposal& each) { return each.statement < kFirstKeepingBallot; }))
    return false;
  question.filter = {kFirstPlausibleDay, runs.front().first - kOneDay, question.filter.car};
  return list_car_days(layout, question, ask).map([](const std::vector<RowKey>& open) {
    return open.empty();
  });
}

}  // namespace

Result<> read_late_entries(const Layout& layout, const Question& question, const ClosedDays& days,
                           const AskSite& ask, LateEntriesByCar& late, WholeStatements* whole) {
  for (const auto& [first, last] : runs_of_closed_days(days)) {
    if (last + kOneDay < question.filter.day_first || last + kOneDay > question.filter.day_last) continue;
    if (Result<> read = LateReader(layout, question, days, ask, late, whole).read_days(first, last); !read)
      return read;
  }
  return {};
}

Result<> read_undated_entries(const Layout& layout, const Question& question, const ClosedDays& days,
                              const AskSite& ask, LateEntriesByCar& late, WholeStatements* whole) {
  return LateReader(layout, question, days, ask, late, whole).read_undated();
}

Result<LateEntriesByCar> read_adjustments_due(const Layout& layout, const Question& question,
                                              const ClosedDays& days, const AskSite& ask,
                                              WholeStatements* whole) {
  LateEntriesByCar late;
  LateEntriesByCar undated;
  return side_by_side(layout,
                      {[&] { return read_late_entries(layout, question, days, ask, late, whole); },
                       [&] { return read_undated_entries(layout, question, days, ask, undated, whole); }})
      .map([&] {
        for (auto& [car, due] : undated) late[car].add(std::move(due));
        return std::move(late);
      });
}

void Unsettled::add(Unsettled&& more) {
  for (const auto kind : kKinds) {
    for (auto& [day, cars] : more.*kind) (this->*kind)[day].merge(cars);
  }
}

Result<Unsettled> read_unsettled(const Layout& layout, const Question& question, const ClosedDays& days,
                                 const AskSite& ask) {
  // No figure is given out from here, so no entry need be written back.
  const AskSite without_writing = [&](SiteId site, const Question& asked) {
    return asked.want == Question::Want::kWrite && asked.rows.front().key.section() == Section::kEntries
               ? Answer{}
               : ask(site, asked);
  };
  LateEntriesByCar unused;
  Unsettled all;
  for (const auto& [first, last] : runs_of_closed_days(days)) {
    const std::vector<Proposal> standing = days.standing(first, last);
    const auto old = std::ranges::find_if(standing.rbegin(), standing.rend(), [](const Proposal& each) {
      return each.statement < kFirstKeepingBallot;
    });
    if (first > question.filter.day_last || old == standing.rend()) continue;
    LateReader reader(layout, question, days, without_writing, unused);
    if (Result<> read = reader.read_days(first, old->day); !read) return fail(read.error());
    all.add(std::move(reader.unsettled));
  }
  const Result<bool> regular = were_closed_in_turn(layout, question, days, ask);
  if (!regular) return fail(regular.error());
  if (*regular) return all;
  LateReader reader(layout, question, days, without_writing, unused);
  return reader.audit(days.closed_out_of_turn()).map([&] {
    all.add(std::move(reader.unsettled));
    return std::move(all);
  });
}

Result<ArchivesWanted> read_archives_wanted(const Layout& layout, const Filter& filter, const AskSite& ask,
                                            size_t threads) {
  const auto read = [&](Shard shard) {
    return read_closed_days(layout, shard, ask).and_then([&](const ClosedDays& days) {
      return read_unsettled(layout, {layout.fingerprint(), shard, filter}, days, ask);
    });
  };
  Unsettled all;
  const auto keep = [&](Unsettled& more) { all.add(std::move(more)); };
  return gather_shards(filter, threads, read, keep).map([&] { return std::move(all.archives); });
}

std::string name_cars(const CarsByDay& by_day) {
  constexpr size_t kCarsNamedMax = 50;
  std::set<uint32_t> cars;
  for (const auto& [day, some] : by_day) {
    for (const CarId car : some) cars.insert(raw(car));
  }
  const auto named = std::next(cars.begin(), static_cast<ptrdiff_t>(std::min(cars.size(), kCarsNamedMax)));
  return fmt::format("car {}{}", fmt::join(cars.begin(), named, ", "),
                     named == cars.end() ? "" : " and others");
}

std::string describe(const ArchivesWanted& archives) {
  std::vector<std::string> files;
  for (const auto& [day, waiting] : archives) files.push_back(to_string(day) + ".db");
  return fmt::format(
      "the bill of {} may be short: late entries are saved, but an earlier release dropped what they must "
      "be compared with. Restore the archive {}, or that month's",
      name_cars(archives), fmt::join(files, ", "));
}

}  // namespace sidelink::ledger
