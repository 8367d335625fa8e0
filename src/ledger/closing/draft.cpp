#include "ledger/closing/draft.h"

#include "ledger/query/packing.h"
#include "ledger/query/transfer.h"

namespace sidelink::ledger {
namespace {

constexpr size_t kCarDaysAtFirst = 32;
constexpr size_t kEntriesAtOnce = 12'000;  // about 250 kB

uint64_t digest_of(std::span<const Row> rows) {
  uint64_t all = 0;
  for (const Row& row : rows) all ^= digest(row);
  return all;
}

}  // namespace

// With the live legs apart, a home reads only its table of digests.
Result<CarDigests> read_car_digests(const Layout& layout, Shard shard, const Filter& period,
                                    const AskSite& ask) {
  const Question question{.layout = layout.fingerprint(),
                          .shard = shard,
                          .filter = period,
                          .want = Question::Want::kDigests,
                          .live_apart = true};
  return ask_majority(layout, question, ask).map([](const std::vector<Answer>& answers) {
    std::map<RowKey, std::vector<uint64_t>> by_home;
    for (size_t home = 0; home < answers.size(); ++home) {
      const auto add = [&](const RowKey& key, uint64_t part) {
        by_home.try_emplace(branch(key, Level::kCar).first, answers.size()).first->second[home] ^= part;
      };
      for (const Answer::CarDay& each : answers[home].car_days) add(each.summary.key, each.summary.digest);
      for (const Row& row : answers[home].rows) add(row.key, digest(row));
    }
    CarDigests digests;
    for (const auto& [key, each] : by_home) {
      const bool agreed = std::ranges::count(each, each.front()) == std::ssize(each);
      digests.emplace_hint(digests.end(), key, agreed ? std::optional(each.front()) : std::nullopt);
    }
    return digests;
  });
}

std::vector<RowKey> Draft::list(const Layout& layout, Shard shard, std::span<const Day> days,
                                const AskSite& ask) {
  std::vector<RowKey> car_days;
  const Filter period{std::max(days.front(), kFirstPlausibleDay), std::min(days.back(), kLastPlausibleDay)};
  const Question question{layout.fingerprint(), shard, period, {}, Question::Want::kCars};
  std::ignore = ask_any_home(layout, question, ask, [&](const Answer& answer) {
    for (const Answer::CarDay& each : answer.car_days) {
      if (std::ranges::binary_search(days, each.summary.key.day())) car_days.push_back(each.summary.key);
    }
    return Result<>();
  });
  return car_days;
}

Draft::Draft(const Layout& layout, Shard shard, std::span<const RowKey> car_days, const AskSite& ask) {
  Question question{.layout = layout.fingerprint(), .shard = shard, .want = Question::Want::kRows};
  size_t count = kCarDaysAtFirst;
  const auto keep = [&](const Answer& answer) {
    for_each_branch(answer.rows, Level::kCar, [&](std::span<const Row> entries) {
      const RowKey& key = entries.front().key;
      cars_[branch(key, Level::kCar).first] = {
          digest_of(entries), pack(to_entry_key(key).car, statement_id(key.day(), 0), entries)};
    });
    count = std::clamp<size_t>(count * kEntriesAtOnce / (1 + answer.rows.size()), 1, kCarDaysMax);
    return Result<>();
  };
  while (!car_days.empty()) {
    const std::span<const RowKey> batch = car_days.first(count = std::min(count, car_days.size()));
    car_days = car_days.subspan(count);
    question.car_days.assign(batch.begin(), batch.end());
    if (!ask_any_home(layout, question, ask, keep)) return;
  }
}

bool Draft::take(const RowKey& car_day, uint64_t digest, StreamId statement, std::vector<Row>& packed) {
  auto car = cars_.extract(car_day);
  if (!car || car.mapped().digest != digest) return false;
  for (Row& row : car.mapped().packed) {
    EntryKey key = to_entry_key(row.key);
    key.stream = statement;
    row.key = to_key(key, row.key.section());
    packed.push_back(std::move(row));
  }
  return true;
}

}  // namespace sidelink::ledger
