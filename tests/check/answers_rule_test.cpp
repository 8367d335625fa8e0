// Sure answers that contradict each other, and their nearest neighbours that do not.
#include "check/drive.h"

namespace sidelink::lab::check {
namespace {

class AnswersRule : public testing::Test {
 protected:
  AnswersRule() { drive.spend(at(2900ms), 50'000); }

  LedgerAnswer& answer(Duration asked, uint64_t up) {
    return drive.add(LedgerAnswer{at(asked), kSender, at(asked + 10ms), false, {{kStream, kHome, up, 0}}});
  }

  Drive drive;
};

TEST_F(AnswersRule, NoTotalFallsEvenIfItWasNeverAcknowledged) {
  answer(3s, 40'000);
  LedgerAnswer& later = answer(4s, 40'000);
  EXPECT_THAT(drive.broken(), nothing());
  later.rows[0].up = 39'999;
  EXPECT_THAT(drive.broken(), only(kTotalFell));
  later.rows.clear();
  EXPECT_THAT(drive.broken(), only(kTotalFell));
}

TEST_F(AnswersRule, QueriesThatOverlapHaveNoOrder) {
  answer(3s, 40'000);
  LedgerAnswer& second = answer(3009ms, 30'000);
  EXPECT_THAT(drive.broken(), nothing());
  second.at = at(3010ms);
  EXPECT_THAT(drive.broken(), only(kTotalFell));
}

TEST_F(AnswersRule, ARehearsalMustKeepUpButBindsNothing) {
  answer(3s, 40'000).rehearsed = true;
  answer(4s, 30'000);
  EXPECT_THAT(drive.broken(), nothing());
  answer(5s, 20'000).rehearsed = true;
  EXPECT_THAT(drive.broken(), only(kTotalFell));
}

TEST_F(AnswersRule, TheCarsOwnCountIsComparedOnlyWithItself) {
  answer(3s, 40'000);
  answer(3s, 30'000);
  answer(4s, 40'000);
  LedgerAnswer& by_car = answer(4s, 30'000);
  EXPECT_THAT(drive.broken(), nothing());
  by_car.rows[0].up = 20'000;
  EXPECT_THAT(drive.broken(), only(kTotalFell));
}

}  // namespace
}  // namespace sidelink::lab::check
