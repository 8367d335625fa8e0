#include "ledger/late_entries.h"

#include "ledger/packing.h"

namespace sidelink::ledger {
namespace {

using RowsByCar = std::map<CarId, std::vector<Row>>;

RowSink sort_into(RowsByCar& cars) {
  return [&cars](const std::vector<Row>& rows) {
    for (const Row& row : rows) cars[to_entry_key(row.key).car].push_back(row);
    return Result<>{};
  };
}

// One look at some of a shard's entries. Most are repeats, or about to be dropped, so only those that count
// are written back.
class LateReader {
 public:
  LateReader(const Layout& layout, const Question& question, const ClosedDays& days, const AskSite& ask,
             LateEntriesByCar& late)
      : layout_(layout), asked_(question), days_(days), ask_(ask), late_(late) {}

  Result<> read_due_in(Day open) {
    const Day last = open - kOneDay;
    const Day first = std::max(days_.previous_open(last) + kOneDay, kFirstPlausibleDay);
    if (Result<> found = find(first, last); !found) return found;
    Question question = about(first, last);
    question.filter.closed = days_.statements(first, last);
    for (auto next = found_.begin(); next != found_.end();) {
      const auto batch = next;
      std::vector<RowKey> car_days;
      for (; next != found_.end() && car_days.size() < kCarDaysAtOnce; ++next) {
        for (Day day = next->second.front().key.day(); day <= last; day += kOneDay) {
          for (const Section section : kPackedSections)
            car_days.push_back(car_day_key(asked_.shard, section, day, next->first));
        }
      }
      std::ranges::sort(car_days, std::less{});
      RowsByCar packed;
      std::vector<Row> on_a_majority_already;
      Result<> read =
          merge_rows(layout_, question, car_days, ask_, sort_into(packed), &on_a_majority_already);
      if (!read) return read;
      for (auto car = batch; car != next; ++car) judge(car->first, packed[car->first], open);
    }
    return write_back();
  }

  Result<> read_undated() {
    const std::optional<Day> last_closed = days_.last_closed();
    if (last_closed && !wanted(*last_closed + kOneDay)) return {};
    Result<> read = find(Day{}, kFirstPlausibleDay - kOneDay).and_then([&] {
      return find(kLastPlausibleDay + kOneDay, kNoDay);
    });
    for (auto car = found_.begin(); read && car != found_.end(); ++car) {
      read = (last_closed ? Result<std::optional<Day>>(*last_closed + kOneDay) : first_day_of(car->first))
                 .and_then([&](std::optional<Day> due) { return judge_undated(car->first, due); });
    }
    return read.and_then([&] { return write_back(); });
  }

 private:
  bool wanted(Day day) const { return asked_.filter.day_first <= day && day <= asked_.filter.day_last; }

  Question about(Day first, Day last, std::optional<CarId> car = {}) const {
    const Filter& cars = asked_.filter;
    return {.layout = layout_.fingerprint(),
            .shard = asked_.shard,
            .filter = {.day_first = first,
                       .day_last = last,
                       .car = car ? car : cars.car,
                       .car_first = cars.car_first,
                       .car_last = cars.car_last},
            .launch = asked_.launch};
  }

  Result<> find(Day first, Day last) {
    return read_rows(layout_, about(first, last), ask_, sort_into(found_), &unheld_);
  }

  Result<std::optional<Day>> first_day_of(CarId car) const {
    return list_car_days(layout_, about(kFirstPlausibleDay, kLastPlausibleDay, car), ask_)
        .map([](const std::vector<RowKey>& keys) {
          return keys.empty() ? std::nullopt : std::optional(keys.front().day());
        });
  }

  // Any closed day may have taken them in. They are among its lasting details, unless 0.2.0 closed their own
  // day.
  Result<> judge_undated(CarId car, std::optional<Day> due) {
    if (due && !wanted(*due)) return {};
    RowsByCar packed;
    std::vector<Row> on_a_majority_already;
    for (const auto& [section, last] : {std::pair(Section::kStatements, kFirstPlausibleDay - kOneDay),
                                        std::pair(Section::kDetails, kFirstPlausibleDay - kOneDay),
                                        std::pair(Section::kLastingDetails, kNoDay)}) {
      Question question = about(Day{}, last, car);
      question.filter.section = section;
      question.filter.closed = days_.statements({}, last);
      if (question.filter.closed.empty()) continue;
      if (Result<> read = read_rows(layout_, question, ask_, sort_into(packed), &on_a_majority_already);
          !read)
        return read;
    }
    judge(car, packed[car], due);
    return {};
  }

  // If the car has no plausible day in which they are due, they are shown under their own, or the next open
  // one.
  void judge(CarId car, std::span<const Row> packed, std::optional<Day> due) {
    const ClosedEntries closed(days_, packed);
    for_each_branch(found_.at(car), Level::kCar, [&](std::span<const Row> entries) {
      const Day own = entries.front().key.day();
      const Day shown = due.value_or(days_.next_short_of(CloseStage::kDecided, own));
      if (wanted(shown)) add(car, closed.judge(entries), shown, shown != own);
    });
  }

  void add(CarId car, LateEntries judged, Day shown, bool as_adjustments) {
    if (judged.entries.empty()) return;
    for (BillLine& line : judged.due.lines) {
      line.day = shown;
      line.adjustment = as_adjustments ? line.billed.total() : 0;
    }
    std::ranges::move(judged.entries, std::back_inserter(counting_));
    late_[car].add(std::move(judged.due));
  }

  Result<> write_back() {
    normalize(counting_);
    std::erase_if(unheld_, [&](const Row& row) {
      return !std::ranges::binary_search(counting_, row.key, std::less{}, &Row::key);
    });
    return write_rows(layout_, asked_.shard, unheld_, ask_);
  }

  const Layout& layout_;
  const Question& asked_;
  const ClosedDays& days_;
  const AskSite& ask_;
  LateEntriesByCar& late_;
  RowsByCar found_;
  std::vector<Row> unheld_;    // of those, the ones that too few homes hold
  std::vector<Row> counting_;  // and the ones that add something
};

}  // namespace

Result<> read_late_entries(const Layout& layout, const Question& question, const ClosedDays& days,
                           const AskSite& ask, LateEntriesByCar& late) {
  for (const auto& [day, state] : days.begun()) {
    const Day next = day + kOneDay;
    if (!is_plausible(day) || !days.closed(day) || days.closed(next) || next < question.filter.day_first ||
        next > question.filter.day_last)
      continue;
    if (Result<> read = LateReader(layout, question, days, ask, late).read_due_in(next); !read) return read;
  }
  return {};
}

Result<> read_undated_entries(const Layout& layout, const Question& question, const ClosedDays& days,
                              const AskSite& ask, LateEntriesByCar& late) {
  return LateReader(layout, question, days, ask, late).read_undated();
}

}  // namespace sidelink::ledger
