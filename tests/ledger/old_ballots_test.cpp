// A command reads the ballots of an old ledger once, and still sees each change at once.
#include "ledger/closing_city.h"

namespace sidelink::ledger {
namespace {

constexpr int kDays = 40;

class OldBallots : public Closing {
 protected:
  void SetUp() override {
    Closing::SetUp();
    networked_.asks_at_once = true;
    std::vector<Row> rows;
    rows.reserve(kDays);
    for (int number = 0; number < kDays; ++number) rows.push_back(ballot(number, CloseStage::kDecided));
    for (const SiteId home : first_sites(5)) ASSERT_TRUE(city_.nodes[home].store->save(rows));
  }

  Row ballot(int number, CloseStage stage) const {
    return ballot_row(kShard, ballot_, stage, {day(number), ballot_});
  }
  SiteId home(size_t turn) const { return layout_.homes(kShard)[(kShard + turn) % 5]; }
  ClosedDays read(const std::function<AskSite(AskSite)>& wrap = std::identity()) {
    rows_sent_ = 0;
    const AskSite ask = [&](SiteId site, const Question& question) {
      const std::scoped_lock lock(mutex_);
      Result<Answer> answer = city_.ask()(site, question);
      rows_sent_ += answer ? answer->rows.size() : 0;
      return answer;
    };
    return read_closed_days(networked_, kShard, wrap(ask)).value();
  }

  static inline Ballot ballots_drawn = kFirstKeepingBallot;  // what is known outlives a test
  const Ballot ballot_ = ++ballots_drawn;
  Layout networked_{first_sites(5)};
  std::mutex mutex_;
  size_t rows_sent_ = 0;
};

TEST_F(OldBallots, TravelOnlyOnce) {
  ASSERT_EQ(read().closed_count(), kDays);
  EXPECT_EQ(read().closed_count(), kDays);
  EXPECT_EQ(rows_sent_, 0);
  city_.stop(home(0));
  EXPECT_EQ(read().closed_count(), kDays);
  EXPECT_EQ(rows_sent_, 0);
}

TEST_F(OldBallots, ComeFromOneHomeWhileTheyAreFew) {
  const auto from_the_fifth_day = [](const auto& each) { return day_of_ballot(each.second) >= day(5); };
  for (auto& [id, node] : city_.nodes) erase_if(node.disk.totals, from_the_fifth_day);
  read();
  city_.stop(home(0));
  EXPECT_EQ(read().closed_count(), 5);
  EXPECT_EQ(rows_sent_, 5);
}

TEST_F(OldBallots, OneThatAnyOneHomeOfTheMajorityHasIsSeenAndWrittenBack) {
  for (int turn = 0; turn < 3; ++turn) {
    read();
    const Row fence = ballot(kDays + turn, CloseStage::kPrepared);
    ASSERT_TRUE(city_.nodes[home(turn)].store->save({fence}));
    EXPECT_EQ(read().state(day(kDays + turn)).stage, CloseStage::kPrepared);
    for (size_t other = 0; other < 3; ++other)
      EXPECT_TRUE(city_.nodes[home(other)].disk.totals.contains(fence.key));
  }
}

TEST_F(OldBallots, OneThatIsKnownIsForgottenWithTheDisks) {
  read();
  for (auto& [id, node] : city_.nodes) node.disk.totals.erase(ballot(7, CloseStage::kDecided).key);
  EXPECT_FALSE(read().closed(day(7)));
}

TEST_F(OldBallots, AReaderThatIgnoresAFenceHidesItFromNoOther) {
  ASSERT_TRUE(write_rows(layout_, kShard, std::array{ballot(kDays, CloseStage::kPrepared)}, city_.ask()));
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(read().state(day(kDays)).stage, CloseStage::kPrepared);
    EXPECT_EQ(read(ignoring_undecided).state(day(kDays)).stage, CloseStage::kOpen);
  }
}

}  // namespace
}  // namespace sidelink::ledger
