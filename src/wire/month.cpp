#include "wire/month.h"

#include "wire/credential_record.h"
#include "wire/fields.h"

namespace sidelink::wire {
namespace {

constexpr std::chrono::year_month kFirstMonth = std::chrono::year{1970} / 1;

}  // namespace

Month month_of(WallTime time) {
  const std::chrono::year_month_day date{day_of(time)};
  return static_cast<Month>((date.year() / date.month() - kFirstMonth).count());
}

Day first_day(Month month) { return (kFirstMonth + std::chrono::months{static_cast<int>(month)}) / 1; }

double share_left(WallTime time) {
  const Month month = month_of(time);
  const Day end = first_day(after(month));
  return to_seconds(end - time) / to_seconds(end - first_day(month));
}

// Sums of a few such amounts cannot overflow.
int64_t get_amount(ByteReader& in) {
  return static_cast<int64_t>(std::min<uint64_t>(in.get_varint(), 4 * kLimitMax));
}

Bytes encode(const MonthWord& word) {
  Bytes record;
  ByteWriter out(record);
  out.put(word.rank);
  out.put(RecordKind::kMonthWord);
  out.put(word.month);
  put_flags(out, word.closed);
  for (const int64_t amount : {word.spent, word.step, word.ceiling}) out.put_varint(amount);
  return record;
}

std::optional<MonthWord> parse_month_word(ByteView record) {
  ByteReader in(record);
  MonthWord word{.rank = in.get<uint32_t>()};
  if (in.get<RecordKind>() != RecordKind::kMonthWord) return {};
  word.month = in.get<Month>();
  get_flags(in, word.closed);
  for (int64_t* amount : {&word.spent, &word.step, &word.ceiling}) *amount = get_amount(in);
  return in.finished() ? std::optional(word) : std::nullopt;
}

void put_wish(ByteWriter& out, const MonthWish& wish) {
  out.put(wish.month);
  put_flags(out, wish.any, wish.closed);
  out.put_varint(wish.spent_from);
  out.put_varint(wish.ceiling_from);
}

MonthWish get_wish(ByteReader& in) {
  MonthWish wish{in.get<Month>()};
  get_flags(in, wish.any, wish.closed);
  wish.spent_from = get_amount(in);
  wish.ceiling_from = get_amount(in);
  return wish;
}

}  // namespace sidelink::wire
