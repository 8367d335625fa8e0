// What a month's spending will come to, at the pace of its last days.
#pragma once

#include "console/month.h"

namespace sidelink::console {

struct Forecast {
  double bytes = 0;
  double bytes_low = 0;  // if each day that is left is like the lightest of those, and the heaviest
  double bytes_high = 0;
  double bytes_per_day = 0;
  int whole_days = 0;  // that it goes by. With none, it goes by today so far

  bool is_rough() const;  // it has seen no whole week, which has both working days and a weekend
};

// The day on which spending began is no whole one, unless it is the month's first. Since it may have begun
// late on that day, a pace that has been seen counts too until there is a whole one.
Forecast forecast_of(const Daily& daily, const ledger::Period& month, WallTime now,
                     double bytes_per_s_seen = 0);

}  // namespace sidelink::console
