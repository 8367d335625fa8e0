// Backups in a folder: what each one fetches, and that each is whole whatever happened to the last.
#include "ledger/sqlite/backup_folder.h"

#include "ledger/closing_city.h"
#include "ledger/open_store.h"
#include "ledger/service/codec.h"
#include "ledger/sqlite/folder.h"
#include "ledger/sqlite/restore.h"
#include "support/scratch_folder.h"

namespace sidelink::ledger {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

const FleetMark kOurs = wire::PublicKey{1};

class FolderOfBackups : public Closing {
 protected:
  void drive(int on, size_t cars = 20, uint64_t streams = 200) {
    std::vector<LedgerEntry> entries;
    for (uint32_t car = 0; entries.size() < cars * streams; ++car) {
      for (uint64_t i = 0; i < streams && shard_of(CarId{car}) == kShard; ++i)
        entries.push_back(
            count(on, Side::kCar, city_.entropy.next() >> 44, i, city_.entropy.next() >> 16, CarId{car}));
    }
    for (auto& [id, node] : city_.nodes) ASSERT_TRUE(node.store->save(to_rows(entries)));
    city_.run_for(25s);
  }

  // It is stopped after that many questions about the shard.
  Result<> back_up(int questions = INT_MAX, const FleetMark& fleet = kOurs) {
    const auto place = BackupFolder::open(backups_, fleet, now_);
    if (!place) return fail(place.error());
    moved_ = 0;
    const AskSite ask = [&](SiteId home, const Question& question) -> Result<Answer> {
      if (question.shard != kShard) return city_.ask()(home, question);
      if (--questions < 0) return fail("stopped");
      Result<Answer> answer = city_.ask()(home, question);
      moved_ += encode(question).size() + (answer ? encode(*answer).size() : 0);
      return answer;
    };
    const auto read = [&](const RowSink& take) {
      return read_sections(layout_, {}, ask, take, 1, place->get());
    };
    return write_backup((*place)->next_backup(), read, {},
                        {fleet, {}, [&] { return (*place)->take_files(); }})
        .map([&](size_t) { added_ = (*place)->files_added(); });
  }

  std::vector<BillLine> bill_of(const Layout& layout, const AskSite& ask) const {
    return read_bill(layout, {.left_out = ~ShardSet().set(kShard)}, {}, ask).value();
  }
  std::vector<BillLine> bill_in(const fs::path& path) const {
    return bill_of(lone_layout(), open_backup(backup_at(path).value()).value());
  }
  void expect_whole() { EXPECT_EQ(bill_in(backups_), bill_of(layout_, city_.ask())); }
  std::vector<fs::path> day_files() const { return DayFolder(backups_ / "any.db").list(kShard); }

  const ScratchFolder folder_;
  const fs::path backups_ = folder_ / "backups";
  WallTime now_{day(9)};
  size_t moved_ = 0;
  size_t added_ = 0;
};

TEST_F(FolderOfBackups, ADailyOneMovesEachEntryOnce) {
  for (int on = 0; on < 4; ++on) drive(on);
  close(0, 2);
  ASSERT_TRUE(back_up());
  EXPECT_EQ(added_, 3);
  const std::vector<BillLine> first = bill_in(backups_);
  const fs::path first_backup = backup_at(backups_).value();
  expect_whole();

  drive(4);
  drive(3, 1, 5);  // it comes after the backup, and before the close
  drive(1, 1, 5);  // and this is an adjustment
  close(3, 3);
  ASSERT_TRUE(back_up());
  EXPECT_EQ(added_, 1);
  EXPECT_LT(moved_, 1.5 * static_cast<double>(fs::file_size(day_files().back())));
  expect_whole();
  EXPECT_EQ(bill_in(first_backup), first);

  ASSERT_TRUE(back_up());
  EXPECT_LT(moved_, fs::file_size(day_files().back()) / 4);
}

TEST_F(FolderOfBackups, OneThatIsStoppedAtAnyQuestionLeavesTheLastAsItWas) {
  drive(0, 3, 5);
  drive(1, 3, 5);
  close(0, 0);
  ASSERT_TRUE(back_up());
  const std::vector<BillLine> before = bill_in(backups_);
  drive(2, 3, 5);
  drive(3, 3, 5);
  close(1, 2);
  int questions = 0;
  for (; !back_up(questions); questions += 2) ASSERT_EQ(bill_in(backups_), before);
  EXPECT_GT(questions, 20);
  expect_whole();
  EXPECT_EQ(day_files().size(), 3);
}

TEST_F(FolderOfBackups, ADamagedFileIsRefusedAndThenFetchedAgain) {
  for (int on = 0; on < 3; ++on) drive(on, 3, 5);
  close(0, 2);
  ASSERT_TRUE(back_up());
  const std::vector<fs::path> files = day_files();
  fs::remove(files[0]);
  fs::resize_file(files[1], 200);
  overwrite(files[2], fs::file_size(files[2]) - 9, "altered");
  EXPECT_THAT(open_backup(backup_at(backups_).value()).error().message, HasSubstr("it is missing"));
  EXPECT_FALSE(restore_backup(backup_at(backups_).value(), folder_ / "relay", {site(0), kOurs}));
  size_t fetched = 0;
  for (int days = 0; days < 30; ++days, now_ += kOneDay, fetched += added_) ASSERT_TRUE(back_up());
  EXPECT_EQ(fetched, 3);
  expect_whole();
}

TEST_F(FolderOfBackups, ADamagedLastBackupOnlyCostsTraffic) {
  drive(0);
  ASSERT_TRUE(back_up());
  const fs::path last = backup_at(backups_).value();
  overwrite(last, fs::file_size(last) / 2, std::string(20'000, 'x'));
  ASSERT_TRUE(back_up());
  expect_whole();
  overwrite(backup_at(backups_).value(), 0, std::string(5000, 'x'));
  close(0, 0);
  ASSERT_TRUE(back_up());
  expect_whole();
}

TEST_F(FolderOfBackups, IsRestoredWithItsFilesHoweverOften) {
  for (int on = 0; on < 3; ++on) drive(on, 3, 5);
  close(0, 1);
  ASSERT_TRUE(back_up());
  for (int times = 0; times < 2; ++times) {
    EXPECT_EQ(restore_backup(backup_at(backups_).value(), folder_ / "relay", {site(0), kOurs}).value().files,
              2);
    EXPECT_EQ(bill_in(folder_ / "relay/ledger.db"), bill_of(layout_, city_.ask()));
  }
  EXPECT_THAT(BackupFolder::open(folder_ / "relay", kOurs, now_).error().message, HasSubstr("of their own"));
}

TEST_F(FolderOfBackups, TakesNoOtherFleetsAndOneRunAtATimeAndOutlastsAClockThatGoesBack) {
  EXPECT_THAT(backup_at(folder_ / ".").error().message, HasSubstr("no finished backup"));
  ASSERT_TRUE(back_up());
  EXPECT_THAT(back_up(INT_MAX, wire::PublicKey{2}).error().message, HasSubstr("another fleet's"));
  drive(0, 1, 1);
  now_ -= 24h;
  ASSERT_TRUE(back_up());
  expect_whole();
  const auto running = BackupFolder::open(backups_, kOurs, now_);
  EXPECT_THAT(back_up().error().message, HasSubstr("another backup is being made"));
}

}  // namespace
}  // namespace sidelink::ledger
