// Monthly limits, as cars and relays speak of them. A car keeps to its own limit by its own count. A limit
// that cars share is a pool, and each of its cars may be one step ahead of what the ledger had when the pool
// was last seen to have room. So whatever is cut off, a pool is passed by no more than a step for each car.
#pragma once

#include <algorithm>
#include <optional>

#include "base/bytes.h"
#include "base/calendar.h"

namespace sidelink::wire {

enum class Month : uint16_t {};  // in UTC, since January 1970, which stands for an unknown one

Month month_of(WallTime time);
Day first_day(Month month);
inline Month after(Month month) { return static_cast<Month>(static_cast<int>(month) + 1); }
double share_left(WallTime time);  // of its month

inline constexpr int64_t kLimitMin = 1'000'000;
inline constexpr int64_t kLimitMax = 8'000'000'000'000'000;  // a double holds it exactly

// Repairs stop this far short of a car's limit. It has room for those on their way, and hundreds of
// questions.
constexpr int64_t reserve_in_limit(int64_t limit) { return std::max<int64_t>(limit / 100, 200'000); }

// A step must outlast the way from a car through the ledger and back, which takes up to 15 s.
inline constexpr int64_t kStepMin = 2'000'000;
inline constexpr int64_t kStepsInPool = 20;  // all its cars' steps together are this part of a pool

// What a relay tells one car. It travels as a record, but unsigned: see RecordKind::kMonthWord.
struct MonthWord {
  uint32_t rank = 0;  // of the settings that it goes by
  Month month{};
  int64_t spent = 0;    // by this car, in the ledger
  int64_t step = 0;     // 0 for a car in no pool
  int64_t ceiling = 0;  // how far its count may go, unless `closed`
  bool closed = false;  // one of its pools is spent
};
Bytes encode(const MonthWord& word);
std::optional<MonthWord> parse_month_word(ByteView record);

// What would be news to a car that has a limit.
struct MonthWish {
  Month month{};
  bool any = false;  // it has had no word for this month and its settings
  bool closed = false;
  int64_t spent_from = 0;
  int64_t ceiling_from = 0;

  bool is_met_by(const MonthWord& word) const {
    return word.month == month &&
           (any || word.spent >= spent_from ||
            (!closed && word.step > 0 && (word.closed || word.ceiling >= ceiling_from)));
  }
};
void put_wish(ByteWriter& out, const MonthWish& wish);
MonthWish get_wish(ByteReader& in);

int64_t get_amount(ByteReader& in);  // a varint of bytes

}  // namespace sidelink::wire
