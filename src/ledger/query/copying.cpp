#include "ledger/query/copying.h"

#include <ranges>

#include "ledger/query/transfer.h"
#include "ledger/rows/legs.h"

namespace sidelink::ledger {
namespace {

// Each of many threads holds a batch, so one has only as many cars' days as the last suggests would have so
// many rows.
constexpr size_t kBatchRows = 32'768;
constexpr size_t kCarDaysAtFirst = 16;

bool is_proved(const ListedCarDay& listed, std::span<const Row> rows) {
  uint64_t sum = 0;
  for (const Row& row : rows) sum ^= digest(row);
  return !rows.empty() && sum == listed.digest;
}

class Batch {
 public:
  explicit Batch(std::span<const ListedCarDay> listed) : listed_(listed), rows_(listed.size()) {}

  void take_earlier(const EarlierRows& earlier) {
    for (size_t i = 0; i < listed_.size() && earlier; ++i) {
      if (listed_[i].digest) offer(i, earlier(listed_[i].key));
    }
  }

  // It stops at the first home that answers. One that has other rows by now would not be the only one.
  void fetch_from_one_home(const Layout& layout, Question question, const AskSite& ask) {
    question.want = Question::Want::kLegs;
    question.car_days = missing(
        [](const ListedCarDay& each) { return each.digest && each.key.section() == Section::kEntries; });
    if (question.car_days.empty()) return;
    std::ignore = ask_any_home(layout, question, ask, [&](const Answer& answer) {
      for (size_t i = 0; i < answer.car_days.size(); ++i) {
        if (const size_t place = place_of(answer.car_days[i].summary.key); place < listed_.size())
          offer(place, legs_in(answer, i));
      }
      return Result<>();
    });
  }

  Result<> merge_the_rest(const Layout& layout, const Question& question, const AskSite& ask,
                          std::vector<Row>* unheld) {
    const RowSink keep = [&](const std::vector<Row>& rows) {
      for_each_branch(rows, Level::kCar, [&](std::span<const Row> car_day) {
        if (const size_t place = place_of(branch(car_day.front().key, Level::kCar).first);
            place < listed_.size())
          rows_[place].assign(car_day.begin(), car_day.end());
      });
      return Result<>();
    };
    return merge_rows(layout, question, missing([](const ListedCarDay&) { return true; }), ask, keep, unheld);
  }

  std::vector<Row> take() {
    std::vector<Row> all;
    for (std::vector<Row>& rows : rows_) std::ranges::move(std::exchange(rows, {}), std::back_inserter(all));
    return all;
  }

 private:
  void offer(size_t place, std::vector<Row> rows) {
    if (is_proved(listed_[place], rows)) rows_[place] = std::move(rows);
  }

  size_t place_of(const RowKey& key) const {
    const auto found = std::ranges::lower_bound(listed_, key, std::less{}, &ListedCarDay::key);
    return found != listed_.end() && found->key == key ? found - listed_.begin() : listed_.size();
  }

  std::vector<RowKey> missing(const auto& wanted) const {
    std::vector<RowKey> keys;
    for (size_t i = 0; i < listed_.size(); ++i) {
      if (rows_[i].empty() && wanted(listed_[i])) keys.push_back(listed_[i].key);
    }
    return keys;
  }

  std::span<const ListedCarDay> listed_;
  std::vector<std::vector<Row>> rows_;
};

}  // namespace

// With the live legs apart, a home need not read its entries. A car that has any is left to be merged.
Result<std::vector<ListedCarDay>> list_with_digests(const Layout& layout, Question question,
                                                    const AskSite& ask) {
  question.want = Question::Want::kDigests;
  question.live_apart = question.filter.section == Section::kEntries && layout.majority(question.shard) > 1;
  return ask_majority(layout, question, ask).map([](const std::vector<Answer>& answers) {
    struct Tally {
      uint64_t digest = 0;
      size_t homes = 0;  // that have it
    };
    std::map<RowKey, Tally> tallies;
    for (const Answer& answer : answers) {
      for (const Answer::CarDay& each : answer.car_days) {
        Tally& tally = tallies.try_emplace(each.summary.key, each.summary.digest).first->second;
        tally.homes += tally.digest == each.summary.digest ? 1 : 0;
      }
    }
    for (const Answer& answer : answers) {
      for (const Row& live : answer.rows) tallies[branch(live.key, Level::kCar).first].homes = 0;
    }
    std::vector<ListedCarDay> listed;
    listed.reserve(tallies.size());
    for (const auto& [key, tally] : tallies)
      listed.push_back({key, tally.homes == answers.size() ? std::optional(tally.digest) : std::nullopt});
    return listed;
  });
}

Result<> copy_rows(const Layout& layout, const Question& question, std::span<const ListedCarDay> car_days,
                   const AskSite& ask, const EarlierRows& earlier, const RowSink& take,
                   std::vector<Row>* unheld) {
  for (size_t count = kCarDaysAtFirst; !car_days.empty();) {
    count = std::min(count, car_days.size());
    Batch batch(car_days.first(count));
    car_days = car_days.subspan(count);
    batch.take_earlier(earlier);
    batch.fetch_from_one_home(layout, question, ask);
    if (Result<> merged = batch.merge_the_rest(layout, question, ask, unheld); !merged) return merged;
    const std::vector<Row> rows = batch.take();
    if (Result<> taken = take(rows); !taken) return taken;
    uint64_t weight = 1;
    for (const Row& row : rows) weight += weight_of(row);
    count = std::clamp<size_t>(count * kBatchRows / weight, 1, kCarDaysMax);
  }
  return {};
}

Result<Answer> show_legs(const RowSource& store, Question question) {
  if (question.car_days.empty()) {
    question.want = Question::Want::kCars;
    Result<Answer> listed = answer_from(store, question);
    if (!listed || listed->car_days.empty()) return listed;
    for (const Answer::CarDay& each : listed->car_days | std::views::take(kCarDaysMax))
      question.car_days.push_back(each.summary.key);
  }
  question.want = Question::Want::kRows;
  return answer_from(store, question).map([](const Answer& unpacked) {
    Answer answer;
    for_each_branch(unpacked.rows, Level::kCar, [&](std::span<const Row> entries) {
      if (entries.front().key.section() != Section::kEntries) return;
      answer.car_days.push_back({{branch(entries.front().key, Level::kCar).first}});
      answer.contents.push_back(pack_legs(entries));
    });
    return answer;
  });
}

std::vector<Row> legs_in(const Answer& answer, size_t index) {
  if (index >= answer.contents.size()) return {};
  return unpack_legs(answer.car_days[index].summary.key, answer.contents[index]);
}

}  // namespace sidelink::ledger
