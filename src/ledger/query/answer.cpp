// One home's side of a query.
#include "base/quota.h"
#include "ledger/query/bill.h"
#include "ledger/query/copying.h"
#include "ledger/query/day_lines.h"
#include "ledger/query/live_legs.h"
#include "ledger/query/transfer.h"

namespace sidelink::ledger {
namespace {

constexpr std::chrono::days kShortPeriod{100};

Result<std::vector<KeyRange>> ranges_of(const RowSource& store, const Question& question) {
  std::vector<KeyRange> ranges(question.car_days.size());
  std::ranges::transform(question.car_days, ranges.begin(),
                         [](const RowKey& key) { return branch(key, Level::kCar); });
  if (!ranges.empty()) return ranges;

  const Filter& filter = question.filter;
  const auto first = std::max(filter.day_first, Filter{}.day_first);
  const auto last = std::min(filter.day_last, Filter{}.day_last);
  if (first > last) return ranges;
  const auto key = [&](std::chrono::sys_days day, CarId car = {}) {
    return car_day_key(question.shard, filter.section, day, filter.car.value_or(car));
  };
  const KeyRange period{branch(key(first), Level::kDay).first, branch(key(last), Level::kDay).last};
  if (!filter.car && !filter.sliced()) return std::vector{period};
  const auto add = [&](Day day) {
    ranges.push_back({key(day, filter.car_first), branch(key(day, filter.car_last), Level::kCar).last});
  };
  // Trying each day of a short period is quicker than finding out which of them have rows.
  if (last - first < kShortPeriod) {
    ranges.reserve((last - first).count() + 1);
    for (Day day = first; day <= last; day += kOneDay) add(day);
    return ranges;
  }
  return store.days(period).map([&](const std::vector<RowKey>& used) {
    for (const RowKey& day : used) add(day.day());
    return std::move(ranges);
  });
}

bool passes(const Filter& filter, const Row& row) {
  const EntryKey key = to_entry_key(row.key);
  if (row.key.section() != Section::kEntries)
    return filter.closed.empty() || std::ranges::binary_search(filter.closed, key.stream);
  return filter.admits(key.stream, key.site) &&
         !std::ranges::binary_search(filter.closed, row.key.day(), {},
                                     [](StreamId each) { return day_of(each); });
}

// Whether digests of whole cars' days will do, so that most rows need not be read.
bool may_skim(const Question& question) {
  const Filter& filter = question.filter;
  return question.live_apart && question.want == Question::Want::kDigests &&
         filter.section == Section::kEntries && !filter.stream && !filter.site;
}

void add_rests(std::vector<Answer::CarDay>& car_days, std::span<const Summary> rests, const Filter& filter) {
  const auto key_of = [](const Answer::CarDay& each) { return each.summary.key; };
  const auto visited = std::ssize(car_days);
  for (const Summary& rest : rests) {
    if (!passes(filter, {rest.key})) continue;
    const auto end = car_days.begin() + visited;
    const auto found = std::ranges::lower_bound(car_days.begin(), end, rest.key, std::less{}, key_of);
    if (found != end && found->summary.key == rest.key) {
      found->summary.digest ^= rest.digest;
    } else {
      car_days.push_back({rest});
    }
  }
  std::ranges::inplace_merge(car_days, car_days.begin() + visited, std::less{}, key_of);
}

}  // namespace

Result<Answer> answer_from(const RowSource& all, const Question& question) {
  const std::unique_ptr<RowSource> earlier =
      question.live_apart && question.cut != Cut{} ? all.before(question.cut) : nullptr;
  const RowSource& store = earlier ? *earlier : all;
  if (question.is_about_files()) return show_files(store, question);
  if (question.want == Question::Want::kStated) return answer_from_files(store, question);
  if (question.want == Question::Want::kLegs) return show_legs(store, question);
  const Result<std::vector<KeyRange>> ranges = ranges_of(store, question);
  if (!ranges) return fail(ranges.error());
  Answer answer;
  if (question.want == Question::Want::kCars)
    return store.cars(*ranges).map([&](const std::vector<Summary>& cars) {
      for (const Summary& car : cars) answer.car_days.push_back({car});
      return std::move(answer);
    });
  Bill bill(question.grouping, question.filter.site);
  RowKey car_day_last;
  const std::vector<Row> changing = question.live_apart && !ranges->empty()
                                        ? store.changing({ranges->front().first, ranges->back().last})
                                        : std::vector<Row>();
  auto next_changing = changing.begin();
  const auto is_live = [&](const RowKey& key) {
    while (next_changing != changing.end() && next_changing->key < key &&
           !of_one_leg(next_changing->key, key))
      ++next_changing;
    return next_changing != changing.end() && of_one_leg(next_changing->key, key);
  };
  const RowVisitor visit = [&](const Row& row) {
    give_way_now_and_then();
    if (!passes(question.filter, row)) return;
    if (question.want == Question::Want::kRows) {
      // Rows are large, so it pays to move them less often than the vector would.
      if (answer.rows.size() == answer.rows.capacity()) answer.rows.reserve(5 + 5 * answer.rows.size());
      return answer.rows.push_back(row);
    }
    if (answer.car_days.empty() || car_day_last < row.key) {
      if (!answer.car_days.empty()) answer.car_days.back().lines = bill.take();
      const KeyRange car_day = branch(row.key, Level::kCar);
      answer.car_days.push_back({{car_day.first, 0}, {}});
      car_day_last = car_day.last;
    }
    if (is_live(row.key)) return answer.rows.push_back(row);
    answer.car_days.back().summary.digest ^= digest(row);
    answer.car_days.back().weight += weight_of(row);
    if (question.want == Question::Want::kLines) bill.add(row);
  };
  const auto add = [&](const std::vector<Summary>& rests) {
    add_rests(answer.car_days, rests, question.filter);
  };
  const Result<> scanned =
      may_skim(question) ? store.skim(*ranges, changing, visit).map(add) : store.scan(*ranges, visit);
  if (!scanned) return fail(scanned.error());
  if (!answer.car_days.empty()) answer.car_days.back().lines = bill.take();
  return answer;
}

Result<Answer> answer_or_save(Store& store, const Question& question) {
  if (!question.writes()) return answer_from(store, question);
  return (question.want == Question::Want::kPut ? store.save_day(*question.content)
                                                : store.save(question.rows))
      .map([] { return Answer{}; });
}

AskSite ask_store(const RowSource& store, const ShardSet& shards) {
  return [&store, shards](SiteId, const Question& question) {
    return shards[question.shard] ? answer_from(store, question) : Answer{};
  };
}

}  // namespace sidelink::ledger
