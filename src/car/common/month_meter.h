// A car's cellular bytes in this month, against its own limit and its pools' (wire/month.h). Repairs stop
// short of each bound, and leave a reserve from which the car goes on asking relays for news. It counts with
// no limit too, since one may be set in the middle of a month. Only a time on which two clocks agree changes
// the month.
#pragma once

#include <optional>

#include "base/ids.h"
#include "wire/month.h"
#include "wire/settings.h"

namespace sidelink::car {

enum class Bar : uint8_t {
  kNone,
  kStopped,  // by the fleet's `repair = false`
  kOwnLimit,
  kPoolSpent,
  kPoolUnheard  // it has used its step, and no relay has known the pool's total since
};

struct MonthStatus {
  wire::Month month{};
  int64_t bytes = 0;
  std::optional<int64_t> limit;
  Bar bar = Bar::kNone;
  bool whole = false;  // it has counted since the month began, or a relay has told it what the ledger has
};

class MonthMeter {
 public:
  // `run_bytes` is all that this run of the car has counted.
  void advance(uint64_t run_bytes, std::optional<WallTime> agreed);
  void follow(const wire::Settings& settings, uint32_t rank);

  Bar bar() const;  // why the car has no repairs
  bool may_spend(size_t bytes) const;
  bool may_ask() const;  // while it is barred: the reserve must last until the month's end

  std::optional<wire::MonthWish> wish() const;  // none without a limit
  void take(const wire::MonthWord& word, SiteId teller);
  size_t words_taken() const { return words_taken_; }
  // A relay that is revoked may have lied, so the next one's word replaces its own.
  SiteId teller() const { return teller_; }
  void doubt_teller();

  Bytes to_store() const;
  void restore(ByteView record);  // at most once

  MonthStatus status() const {
    return {month_, count(), limit_, bar(), counted_from_start_ || teller_ != kNoSite};
  }

 private:
  struct Bound {
    int64_t most = 0;
    int64_t reserve = 0;

    static Bound over(int64_t count, int64_t limit, int64_t reserve);
  };

  int64_t count() const { return counted_ + learnt_; }
  void begin(wire::Month month);
  void bound_anew();

  wire::Month month_{};
  std::optional<WallTime> agreed_;
  int64_t counted_ = 0;
  int64_t learnt_ = 0;   // what the ledger has beyond that, as after a lost disk
  int64_t before_ = 0;   // the month before, in case two wrong clocks have ended it
  int64_t undated_ = 0;  // of `counted_`, what this run spent before it knew the month
  uint64_t run_bytes_ = 0;
  bool counted_from_start_ = false;

  uint32_t rank_ = 0;
  bool stopped_ = false;
  std::optional<int64_t> limit_;
  std::optional<Bound> own_;
  std::optional<Bound> pool_;
  wire::MonthWord word_;  // the best of this month's
  SiteId teller_ = kNoSite;
  size_t words_taken_ = 0;
};

}  // namespace sidelink::car
