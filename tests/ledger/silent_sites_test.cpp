// A site that was silent is not waited for again, unless a majority needs it.
#include "ledger/query/silent_sites.h"

#include "ledger/closing_city.h"

namespace sidelink::ledger {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

class ClosingWithSilentSites : public Closing {
 protected:
  void SetUp() override {
    Closing::SetUp();
    save({count(0, Side::kCar, 10, 0)});
  }

  // In the order in which they are asked.
  SiteId home(size_t place) const { return layout_.homes(kShard)[(kShard + place) % 5]; }

  AskSite connect() {
    return silent_.asking_last([this](SiteId site, const Question& question) -> Result<Answer> {
      const std::scoped_lock lock(mutex_);
      if (!paused_.contains(site)) return city_.ask()(site, question);
      ++waits_;
      return fail("no answer");
    });
  }
  Result<bool> close_day() {
    return close_days(layout_, kShard, std::array{day(0)}, city_.entropy, connect());
  }
  Result<uint64_t> billed() {
    return read_bill(layout_, {day(0), day(0), kCar}, kBySite, connect()).map([](const auto& lines) {
      return sum_of(lines).billed.total();
    });
  }

  SilentSites silent_;
  std::mutex mutex_;
  std::set<SiteId> paused_;
  int waits_ = 0;
};

TEST_F(ClosingWithSilentSites, EachIsWaitedForOnceInAllSteps) {
  paused_ = {home(0), home(1)};
  EXPECT_TRUE(close_day().value());
  EXPECT_TRUE(mark_archived(layout_, kShard, std::array{day(0)}, connect()));
  EXPECT_EQ(billed().value(), 10);
  EXPECT_EQ(waits_, 2);
}

TEST_F(ClosingWithSilentSites, OneThatWritesFarMoreSlowlyThanTheOthersIsAskedLast) {
  for (size_t place = 0; place < 3; ++place) silent_.note_write(home(place), place == 0 ? Duration(1h) : 1ms);
  paused_ = {home(0)};
  EXPECT_TRUE(close_day().value());
  EXPECT_EQ(waits_, 0);
}

TEST_F(ClosingWithSilentSites, TheyAreAskedAgainWhenAMajorityNeedsThem) {
  paused_ = {home(0), home(1)};
  EXPECT_TRUE(close_day().value());
  paused_ = {home(2), home(3)};
  EXPECT_TRUE(mark_archived(layout_, kShard, std::array{day(0)}, connect()));
  EXPECT_EQ(billed().value(), 10);
  EXPECT_EQ(waits_, 4);
}

TEST_F(ClosingWithSilentSites, TheBillIsWholeWhicheverSitesAreRemembered) {
  for (unsigned remembered = 0; remembered < 1U << 5; ++remembered) {
    for (size_t place = 0; place < 5; ++place) silent_.note(home(place), (remembered >> place & 1U) == 0);
    const Question question{layout_.fingerprint(), kShard, {}, kBySite};
    Layout layout = layout_;
    layout.asks_at_once = remembered % 2 == 0;
    EXPECT_EQ(sum_of(read_shard(layout, question, connect()).value()).billed.total(), 10) << remembered;
  }
}

TEST_F(ClosingWithSilentSites, AMinorityClosesNothing) {
  for (size_t place = 0; place < 5; ++place) silent_.note(home(place), false);
  paused_ = {home(0), home(2), home(4)};
  EXPECT_THAT(close_day().error().message,
              AllOf(HasSubstr("needs 3 of its 5 homes, and 2 answered"), Not(HasSubstr(kPassedOver))));
  EXPECT_EQ(waits_, 3);
  EXPECT_EQ(rows_held(Section::kStatements, 0), 0);
}

}  // namespace
}  // namespace sidelink::ledger
