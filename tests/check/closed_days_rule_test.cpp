// A closed day that changes, and its nearest neighbours that do not.
#include "check/drive.h"

namespace sidelink::lab::check {
namespace {

TEST(ClosedDaysRule, ItNeitherGrowsNorShrinksThoughAnotherDayMayDiffer) {
  Drive drive;
  const ClosedDay first{at(3s), kSender, 20'000, {{kStream, kHome, 900, 0}}, {{kStream, kHome, 800, 0}}};
  drive.add(first);
  ClosedDay& later = drive.add(first);
  later.at = at(4s);
  EXPECT_THAT(drive.broken(), nothing());
  later.billed[0].up = 901;
  EXPECT_THAT(drive.broken(), only(kClosedDayChanged));
  later.billed = first.billed;
  later.by_car.clear();
  EXPECT_THAT(drive.broken(), only(kClosedDayChanged));
  later.day = 20'001;
  EXPECT_THAT(drive.broken(), nothing());
}

}  // namespace
}  // namespace sidelink::lab::check
