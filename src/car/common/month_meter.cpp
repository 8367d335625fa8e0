#include "car/common/month_meter.h"

#include <cmath>
#include <utility>

#include "wire/fields.h"

namespace sidelink::car {
namespace {

using enum wire::Setting;
using wire::reserve_in_limit;

constexpr uint8_t kFormat = 1;

// Datagrams are counted a moment after they are sent, and a few more may be on their way down.
constexpr int64_t kUncounted = 8'000;
// Clocks that agree may differ by seconds, which must not take a month back.
constexpr auto kSurelyEarlier = 1h;

int64_t reserve_in_step(int64_t step) { return step / 4; }

}  // namespace

// A car that is given a limit which it has already passed must still hear of the next.
MonthMeter::Bound MonthMeter::Bound::over(int64_t count, int64_t limit, int64_t reserve) {
  if (count > limit - 2 * kUncounted) return {count + reserve, reserve};
  return {limit, std::min(reserve, limit - count)};
}

void MonthMeter::bound_anew() {
  own_ = limit_ ? std::optional(Bound::over(count(), *limit_, reserve_in_limit(*limit_))) : std::nullopt;
}

void MonthMeter::advance(uint64_t run_bytes, std::optional<WallTime> agreed) {
  const auto more = static_cast<int64_t>(run_bytes - std::exchange(run_bytes_, run_bytes));
  counted_ += more;
  if (!agreed) {
    undated_ += more;
    return;
  }
  if (std::exchange(agreed_, agreed) == agreed) return;
  if (wire::month_of(*agreed) > month_) begin(wire::month_of(*agreed));
  if (wire::month_of(*agreed + kSurelyEarlier) < month_) begin(wire::month_of(*agreed));
  undated_ = 0;
}

void MonthMeter::begin(wire::Month month) {
  const wire::Month old = std::exchange(month_, month);
  if (old == wire::Month{}) return;
  if (month > old) {
    before_ = count() - undated_;
    counted_ = undated_;
    counted_from_start_ = true;
  } else {
    counted_ = count() + std::exchange(before_, 0);
    counted_from_start_ = false;
  }
  learnt_ = 0;
  word_ = {.step = word_.step, .ceiling = counted_ + word_.step};
  if (pool_) pool_ = Bound{word_.ceiling, reserve_in_step(word_.step)};
  bound_anew();
}

void MonthMeter::follow(const wire::Settings& settings, uint32_t rank) {
  rank_ = rank;
  stopped_ = settings.contains(kRepair) && settings.at(kRepair) == 0;
  const auto limit = settings.contains(kCarLimit)
                         ? std::optional<int64_t>(std::llround(settings.at(kCarLimit)))
                         : std::nullopt;
  if (std::exchange(limit_, limit) != limit) bound_anew();
  if (settings.contains(kPooled) == pool_.has_value()) return;
  // No repair waits for the first word.
  word_.closed = false;
  word_.step = pool_ ? 0 : wire::kStepMin;
  word_.ceiling = count() + word_.step;
  pool_ = pool_ ? std::nullopt : std::optional(Bound{word_.ceiling, reserve_in_step(word_.step)});
}

Bar MonthMeter::bar() const {
  if (own_ && count() >= own_->most - own_->reserve) return Bar::kOwnLimit;
  if (pool_ && word_.closed) return Bar::kPoolSpent;
  if (stopped_) return Bar::kStopped;
  return pool_ && count() >= pool_->most - pool_->reserve ? Bar::kPoolUnheard : Bar::kNone;
}

bool MonthMeter::may_spend(size_t bytes) const {
  const auto fits = [&](const std::optional<Bound>& bound) {
    return !bound || count() + static_cast<int64_t>(bytes) + kUncounted <= bound->most;
  };
  return fits(own_) && fits(pool_);
}

// Half of a reserve may go at once, and a quarter as the month passes. The last quarter is for a car whose
// clocks disagree, which needs a relay's to learn that the month is over.
bool MonthMeter::may_ask() const {
  const double kept = agreed_ ? (1 + wire::share_left(*agreed_)) / 4 : 0;
  const auto allows = [&](const std::optional<Bound>& bound) {
    return !bound || static_cast<double>(bound->most - count()) > kept * static_cast<double>(bound->reserve);
  };
  return allows(own_) && allows(pool_);
}

std::optional<wire::MonthWish> MonthMeter::wish() const {
  if (!own_ && !pool_) return {};
  const int64_t grain = limit_ ? reserve_in_limit(*limit_) / 4 : word_.step;
  return wire::MonthWish{.month = month_,
                         .any = word_.rank != rank_,
                         .closed = word_.closed,
                         .spent_from = word_.spent + grain,
                         .ceiling_from = word_.ceiling + word_.step / 4};
}

// Under one month and one rank, totals only grow. So a relay whose reading is older takes nothing back.
void MonthMeter::take(const wire::MonthWord& word, SiteId teller) {
  const std::optional<wire::MonthWish> wanted = wish();
  if (!wanted || word.rank != rank_ || !wanted->is_met_by(word)) return;
  ++words_taken_;
  teller_ = teller;
  const wire::MonthWord old = std::exchange(word_, word);
  const int64_t count_before = count();
  learnt_ = std::max(wanted->any ? 0 : learnt_, word.spent - counted_);
  const int64_t jump = count() - count_before;
  if (own_ && std::abs(jump) > own_->reserve / 4) bound_anew();
  if (!wanted->any) {
    word_.spent = std::max(word.spent, old.spent);
    word_.ceiling = std::max(word.ceiling, old.ceiling);
    word_.closed = word.closed || old.closed;
  }
  if (!pool_) return;
  word_.step = std::max(word.step, wire::kStepMin);
  const int64_t reserve = reserve_in_step(word_.step);
  if (!word_.closed) {
    if (wanted->any || word_.ceiling > old.ceiling) pool_ = Bound::over(count(), word_.ceiling, reserve);
  } else if (!old.closed) {
    pool_ = Bound::over(count(), std::min(pool_->most, count_before + reserve) + jump, reserve);
  }
}

void MonthMeter::doubt_teller() {
  teller_ = kNoSite;
  word_ = {.step = word_.step, .ceiling = count() - learnt_ + word_.step};
  learnt_ = 0;
  if (pool_) pool_ = Bound{word_.ceiling, reserve_in_step(word_.step)};
  bound_anew();
}

Bytes MonthMeter::to_store() const {
  Bytes record;
  ByteWriter out(record);
  out.put(kFormat);
  out.put(rank_);
  out.put(month_);
  out.put(teller_);
  wire::put_flags(out, own_.has_value(), pool_.has_value(), counted_from_start_);
  for (const int64_t amount : {counted_, learnt_, before_, limit_.value_or(0)}) out.put_varint(amount);
  for (const Bound& bound : {own_.value_or(Bound()), pool_.value_or(Bound())}) {
    out.put_varint(bound.most);
    out.put_varint(bound.reserve);
  }
  out.put_bytes(encode(word_));
  return record;
}

// A slow disk may bring the record when this run has already counted, and learnt its month.
void MonthMeter::restore(ByteView record) {
  ByteReader in(record);
  MonthMeter stored;
  if (in.get<uint8_t>() != kFormat) return;
  stored.rank_ = in.get<uint32_t>();
  stored.month_ = in.get<wire::Month>();
  stored.teller_ = in.get<SiteId>();
  bool has_own = false;
  bool has_pool = false;
  wire::get_flags(in, has_own, has_pool, stored.counted_from_start_);
  for (int64_t* amount : {&stored.counted_, &stored.learnt_, &stored.before_}) *amount = wire::get_amount(in);
  const int64_t limit = wire::get_amount(in);
  const Bound own{wire::get_amount(in), wire::get_amount(in)};
  const Bound pool{wire::get_amount(in), wire::get_amount(in)};
  const std::optional<wire::MonthWord> word = wire::parse_month_word(in.get_rest());
  if (!word || !in.ok() || (month_ != wire::Month{} && stored.month_ != month_)) return;
  const int64_t known = count();
  counted_ += stored.counted_;
  learnt_ = std::max(stored.learnt_, known - counted_);
  month_ = stored.month_;
  before_ = stored.before_;
  counted_from_start_ = stored.counted_from_start_;
  if (rank_ > stored.rank_ || words_taken_ > 0) return bound_anew();
  word_ = *word;
  teller_ = stored.teller_;
  limit_ = has_own ? std::optional(limit) : std::nullopt;
  own_ = has_own ? std::optional(own) : std::nullopt;
  pool_ = has_pool ? std::optional(pool) : std::nullopt;
}

}  // namespace sidelink::car
