// A close that another overtakes in one shard. Such a rival may need long, as it does behind many bills.
#include "ledger/closing_city.h"
#include "ledger/sqlite/close.h"
#include "support/scratch_folder.h"

namespace sidelink::ledger {
namespace {

class OvertakenClose : public testing::Test {
 protected:
  // The rival prepares just after this close has, or before it begins. It decides once the shard has had that
  // many more questions.
  void close_with_rival(int questions, bool first = false) {
    ASSERT_TRUE(city_.run_until([&] { return city_.all_ready(); }, 10s));
    overtaken_ = first;
    if (first) write_rivals(CloseStage::kPrepared, 0);
    std::mutex mutex;
    AskSite ask = [&](SiteId home, const Question& question) {
      const std::scoped_lock lock(mutex);
      Result<Answer> answer = city_.ask()(home, question);
      if (question.shard != kShard) return answer;
      if (question.want == Question::Want::kWrite && !std::exchange(overtaken_, true)) {
        write_rivals(CloseStage::kPrepared, 0);
      } else if (overtaken_ && --questions == 0) {
        write_rivals(CloseStage::kDecided, kRival);
      }
      return answer;
    };
    ASSERT_TRUE(close_and_archive(layout_, day(0), day(0), folder_ / "day.db", [&] { return ask; }));
  }
  ClosedDays::State state() const { return read_closed_days(layout_, kShard, city_.ask())->state(day(0)); }

  static constexpr Ballot kRival = kFirstKeepingBallot + (Ballot{9} << 32);

 private:
  void write_rivals(CloseStage stage, Ballot statement) {
    EXPECT_TRUE(write_rows(layout_, kShard,
                           std::array{ballot_row(kShard, kRival, stage, {day(0), statement})}, city_.ask()));
  }

  ModelCity city_{1, 1};
  const Layout layout_{first_sites(1)};
  const ScratchFolder folder_;
  bool overtaken_ = false;
};

TEST_F(OvertakenClose, LetsItsRivalFinish) {
  close_with_rival(8);
  EXPECT_EQ(state().highest, kRival);
}

TEST_F(OvertakenClose, TakesOverFromARivalThatHasStopped) {
  close_with_rival(1000);
  EXPECT_GT(state().statement, kRival);
}

TEST_F(OvertakenClose, DoesNotOutbidARivalThatBeganFirst) {
  close_with_rival(8, true);
  EXPECT_EQ(state().highest, kRival);
}

}  // namespace
}  // namespace sidelink::ledger
