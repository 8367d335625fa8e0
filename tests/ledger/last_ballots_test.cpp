#include "ledger/query/last_ballots.h"

#include <gtest/gtest.h>

#include "ledger/model_city.h"
#include "ledger/query/read.h"

namespace sidelink::ledger {
namespace {

class BallotsOfTheLastStep : public testing::Test {
 protected:
  // How many homes it had to ask.
  size_t read_ballots(const AskSite& ask, Shard shard = 0) {
    EXPECT_TRUE(read_closed_days(layout_, shard, ask).has_value());
    return std::exchange(answered_, 0);
  }
  void read_entries(const AskSite& ask) {
    EXPECT_TRUE(read_shard(layout_, {layout_.fingerprint(), 0}, ask).has_value());
    answered_ = 0;
  }

  const Layout layout_{first_sites(5)};
  std::set<SiteId> down_;
  size_t answered_ = 0;
  LastBallots steps_{[this](SiteId home, const Question&) -> Result<Answer> {
    if (down_.contains(home)) return fail("down");
    ++answered_;
    return Answer{};
  }};
};

TEST_F(BallotsOfTheLastStep, ServeOnceAndOnlyForTheirShard) {
  EXPECT_EQ(read_ballots(steps_.next_step()), 3);
  const AskSite second = steps_.next_step();
  EXPECT_EQ(read_ballots(second), 0);
  EXPECT_EQ(read_ballots(second), 3);
  EXPECT_EQ(read_ballots(steps_.next_step(), 1), 3);
}

TEST_F(BallotsOfTheLastStep, NeverServeAfterAnotherQuestion) {
  down_ = {layout_.homes(0)[0]};
  read_ballots(steps_.next_step());
  down_.clear();
  const AskSite second = steps_.next_step();
  EXPECT_EQ(read_ballots(second), 1);
  read_entries(second);
  down_ = {layout_.homes(0)[0]};
  EXPECT_EQ(read_ballots(second), 3);
  read_entries(second);
  EXPECT_EQ(read_ballots(steps_.next_step()), 3);
}

}  // namespace
}  // namespace sidelink::ledger
