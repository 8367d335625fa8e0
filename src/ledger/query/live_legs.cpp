#include "ledger/query/live_legs.h"

namespace sidelink::ledger {
namespace {

constexpr size_t kGuessesMax = 4;  // about the first home's legs

struct Leg {
  std::span<const Row> rows;  // merged
  uint64_t digest = 0;
};

// One home's answer, read a car's day at a time.
class Home {
 public:
  explicit Home(const Answer& answer) : car_days_(answer.car_days), rows_left_(answer.rows) {}

  const RowKey* next_key() const { return car_days_.empty() ? nullptr : &car_days_.front().summary.key; }
  const Answer::CarDay* rest() const { return rest_; }
  uint64_t digest() const { return rest_ != nullptr ? rest_->summary.digest : 0; }
  std::span<const Row> rows() const { return rows_; }
  std::span<const uint64_t> others() const {
    return others_;
  }  // the digests of the legs that it did not give

  void go_to(const RowKey& car_day) {
    rest_ = !car_days_.empty() && *next_key() == car_day ? car_days_.data() : nullptr;
    car_days_ = car_days_.subspan(rest_ != nullptr ? 1 : 0);
    const RowKey last = branch(car_day, Level::kCar).last;
    const auto end = std::ranges::find_if(rows_left_, [&](const Row& row) { return last < row.key; });
    rows_ = {rows_left_.begin(), end};
    rows_left_ = {end, rows_left_.end()};
  }

  void note_others(std::span<const Leg> legs) {
    others_.clear();
    for (const Leg& leg : legs) {
      if (!gave(leg)) others_.push_back(leg.digest);
    }
  }

  // Whether its rest is `common` and some of those legs.
  bool has_as_rest(uint64_t common) {
    const std::optional<unsigned> found = digests_making(common ^ digest(), others_);
    in_rest_ = found.value_or(0);
    return found.has_value();
  }
  void guess(unsigned in_rest) { in_rest_ = in_rest; }
  bool has_in_rest(const Leg& leg) const {
    for (size_t i = 0; in_rest_ >> i != 0; ++i) {
      if ((in_rest_ >> i & 1) != 0 && others_[i] == leg.digest) return true;
    }
    return false;
  }

  bool gave(const Row& row) const {
    const auto found = std::ranges::lower_bound(rows_, row.key, std::less{}, &Row::key);
    return found != rows_.end() && *found == row;
  }

 private:
  bool gave(const Leg& leg) const {
    return std::ranges::any_of(rows_,
                               [&](const Row& row) { return of_one_leg(row.key, leg.rows.front().key); });
  }

  std::span<const Answer::CarDay> car_days_;
  std::span<const Row> rows_left_;
  const Answer::CarDay* rest_ = nullptr;
  std::span<const Row> rows_;
  std::vector<uint64_t> others_;
  unsigned in_rest_ = 0;  // a bit for each of those
};

std::vector<Leg> legs_of(std::span<const Row> rows) {
  std::vector<Leg> legs;
  for (const Row& row : rows) {
    if (legs.empty() || !of_one_leg(legs.back().rows.front().key, row.key)) legs.push_back({{&row, 0}});
    legs.back().rows = {legs.back().rows.data(), &row + 1};
    legs.back().digest ^= digest(row);
  }
  return legs;
}

// What is common has no row of any of the legs, since some home has given each apart.
bool find_common_rest(std::span<Home> homes) {
  Home& first = homes.front();
  for (unsigned guess = 0; guess < 1U << std::min(first.others().size(), kGuessesMax); ++guess) {
    uint64_t common = first.digest();
    for (size_t i = 0; guess >> i != 0; ++i) common ^= (guess >> i & 1) != 0 ? first.others()[i] : 0;
    first.guess(guess);
    if (std::ranges::all_of(homes.subspan(1), [&](Home& home) { return home.has_as_rest(common); }))
      return true;
  }
  return false;
}

std::optional<RowKey> next_car_day(std::span<const Home> homes) {
  std::optional<RowKey> next;
  for (const Home& home : homes) {
    if (const RowKey* key = home.next_key()) next = std::min(*key, next.value_or(*key));
  }
  return next;
}

}  // namespace

JoinedAnswers join_answers(std::span<const Answer> answers) {
  JoinedAnswers joined;
  std::vector<Home> homes(answers.begin(), answers.end());
  std::vector<Row> merged;
  while (const std::optional<RowKey> car_day = next_car_day(homes)) {
    merged.clear();
    for (Home& home : homes) {
      home.go_to(*car_day);
      merged.insert(merged.end(), home.rows().begin(), home.rows().end());
    }
    normalize(merged);
    const std::vector<Leg> legs = legs_of(merged);
    for (Home& home : homes) home.note_others(legs);
    if (!find_common_rest(homes)) {
      joined.differing.push_back(*car_day);
      continue;
    }
    if (homes.front().rest() != nullptr) joined.agreed.push_back(homes.front().rest());
    for (const Leg& leg : legs) {
      if (!homes.front().has_in_rest(leg))
        joined.live.insert(joined.live.end(), leg.rows.begin(), leg.rows.end());
      std::ranges::copy_if(leg.rows, std::back_inserter(joined.unheld), [&](const Row& row) {
        return !std::ranges::all_of(
            homes, [&](const Home& home) { return home.gave(row) || home.has_in_rest(leg); });
      });
    }
  }
  return joined;
}

}  // namespace sidelink::ledger
