// What the fleet's cars have spent this month, against their limits, as one relay last read it. It never
// changes, so all workers share it. wire/month.h says what cars make of it.
#pragma once

#include <map>
#include <memory>

#include "wire/credential_list.h"
#include "wire/slips.h"

namespace sidelink::relay {

using CarTotals = std::vector<std::pair<CarId, int64_t>>;  // ascending

// Two whole readings of the ledger. All of the newest was read after all of the earlier. Steps are counted
// from the earlier one, and only if the newest leaves room. So of all the readings from which any relay has
// given steps, the last includes every other's, even if the relays are cut off from each other.
struct Readings {
  wire::Month month{};
  std::shared_ptr<const CarTotals> newest;
  std::shared_ptr<const CarTotals> earlier;
};

class Spending {
 public:
  struct Pool {
    std::string name;  // empty for the fleet's
    int64_t limit = 0;
    int64_t spent = 0;
    int64_t cars = 0;

    int64_t step() const {
      return std::max(limit / wire::kStepsInPool / std::max<int64_t>(cars, 1), wire::kStepMin);
    }
  };
  // Of the cars that have a limit of their own.
  struct Cars {
    size_t near_limit = 0;  // past 80% of it
    size_t at_limit = 0;    // within its reserve
    size_t heading_past = 0;
  };

  Spending(const wire::Slips& slips, const wire::CredentialList* enrolled, Readings readings);

  std::optional<Bytes> news_for(CarId car, const wire::Holdings& held) const;

  wire::Month month() const { return readings_.month; }
  const std::vector<Pool>& pools() const { return pools_; }
  Cars count_cars(const wire::Slips& slips, double month_share_gone) const;

 private:
  struct Terms {
    int64_t step = 0;
    bool closed = false;
  };

  void lay(const wire::CarRange& cars, const Pool& pool);

  uint32_t rank_;
  Readings readings_;
  std::vector<Pool> pools_;
  std::map<uint64_t, Terms> terms_{{0, {}}};  // by the first car of each run
};

}  // namespace sidelink::relay
