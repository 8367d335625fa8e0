// A fixture for tests of what a trip's cars have told the ledger.
#pragma once

#include "ledger/query/query.h"
#include "support/trip_test.h"

namespace sidelink::test {

class Reports : public TripTest {
 protected:
  ledger::AskSite ask() {
    return
        [this](SiteId site, const ledger::Question& question) { return trip->core(site).answer(question); };
  }

  Video video_of(CarId car) {
    const ledger::Grouping whole{.stream = false, .site = false, .day = false};
    const auto lines = ledger::read_bill(ledger::layout_of(trip->city), {.car = car}, whole, ask()).value();
    return lines.empty() ? Video{} : lines.front().video;
  }
};

}  // namespace sidelink::test
