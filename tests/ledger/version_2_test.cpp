// Files of format 2, as the released program wrote them, open with every figure unchanged.
#include "ledger/closing_city.h"
#include "ledger/open_store.h"
#include "ledger/sqlite/backup.h"
#include "support/scratch_folder.h"

namespace sidelink::ledger {
namespace {

namespace fs = std::filesystem;

constexpr Day kRolledUp{std::chrono::year{2027} / 1 / 5};
constexpr Day kDetailed{std::chrono::year{2027} / 1 / 13};
constexpr Day kFirstOpen{std::chrono::year{2027} / 1 / 16};
constexpr CarId kSender{1};

std::string printed(const std::vector<BillLine>& lines, const Grouping& by) {
  std::string text;
  for (const BillLine& line : lines) {
    text += fmt::format("{},{},{}{},{},{},{},{},{},{},{},{},{},{}\n", raw(line.car), to_string(line.day),
                        by.stream ? fmt::format("s{:016x},", raw(line.stream)) : "", raw(line.site),
                        line.billed.up, line.billed.down, line.billed.total(), line.by_cars.total(),
                        line.by_relays.total(), line.disputed, line.unreported, line.open, line.adjustment,
                        line.unbilled);
  }
  return text;
}

class Version2 : public Closing {
 protected:
  void SetUp() override {
    fs::copy(VERSION_2_FILES, folder_.path(), fs::copy_options::recursive);
    for (const Row& row : rows_in(*OpenStore(folder_ / "killed-relay"))) {
      for (auto& [id, node] : city_.nodes) node.disk.totals[row.key] = row;
    }
    for (const SiteId id : first_sites(5)) {
      city_.stop(id);
      ASSERT_TRUE(city_.start(id));
    }
    Closing::SetUp();
  }

  std::string released(const char* name) const {
    const std::string text = read_file(folder_ / name).value();
    return text.substr(text.find('\n') + 1);
  }
  std::string bill_in(const fs::path& file, const Grouping& by = kBySite) const {
    return printed(bill_from_backup(folder_ / file, {}, by).value(), by);
  }
  uint64_t billed() {
    return sum_of(read_bill(layout_, {.car = kSender}, kBySite, city_.ask()).value()).billed.total();
  }
  void close_a_month() {
    for (Day on = kFirstOpen; on < kFirstOpen + std::chrono::days{30}; on += kOneDay) {
      ASSERT_TRUE(close_days(layout_, shard_of(kSender), std::array{on}, city_.entropy, city_.ask()).value());
      ASSERT_TRUE(mark_archived(layout_, shard_of(kSender), std::array{on}, city_.ask()));
    }
    city_.run_for(25s);
  }
  static LedgerEntry late(Day on, uint64_t up, const Tally& tally = {}) {
    return {{kSender, make_stream_id(on, up << 16), site(0), Side::kCar, WriterId{up}}, up, 0, {}, tally};
  }

  const ScratchFolder folder_;
};

TEST_F(Version2, ALedgerABackupAndAnArchiveGiveTheReleasedBills) {
  const std::string backup = read_file(folder_ / "backup.db").value();
  EXPECT_EQ(bill_in("killed-relay/ledger.db"), released("bill.csv"));
  EXPECT_EQ(bill_in("backup.db"), released("bill.csv"));
  EXPECT_EQ(bill_in("archive.db", {}), released("streams.csv"));
  for (const char* name : {"archive.db", "backup.db"})
    ASSERT_TRUE(restore_backup(folder_ / name, ~ShardSet(), folder_ / "new"));
  EXPECT_EQ(bill_in("new/ledger.db"), released("bill.csv"));
  EXPECT_EQ(read_file(folder_ / "backup.db").value(), backup);
  const Video video = sum_of(bill_from_backup(folder_ / "backup.db", {}, kBySite).value()).video;
  EXPECT_EQ(video, (Video{898, 898 - 64, 86, 11'966'133}));
}

TEST_F(Version2, DetailsThatTheReleaseStillHadAreKeptForGood) {
  const uint64_t before = billed();
  const std::vector<LedgerEntry> repeats = read_entries(layout_, {.car = kSender}, city_.ask()).value();
  ASSERT_FALSE(repeats.empty());
  close_a_month();
  save(repeats);
  save({late(kDetailed, 500)});
  EXPECT_EQ(billed(), before + 500);
}

TEST_F(Version2, OnlyAnOlderEntryOfADayWithoutDetailsIsRefused) {
  const uint64_t before = billed();
  const Ticket refused = city_.submit(site(0), {late(kRolledUp, 500)});
  city_.run_for(1s);
  EXPECT_FALSE(city_.saved(refused));
  EXPECT_THAT(city_.nodes[site(0)].replica->take_refused(), testing::ElementsAre(refused));
  EXPECT_EQ(city_.nodes[site(1)].store->entries_too_late(), 1);

  // The car had no entry on the second of these days.
  const std::vector accepted{late(kRolledUp, 70, {kOwnTally, 70}), late(kRolledUp + 4 * kOneDay, 3)};
  save(accepted);
  EXPECT_EQ(billed(), before + 73);
  close_a_month();
  save(accepted);
  EXPECT_EQ(billed(), before + 73);
}

}  // namespace
}  // namespace sidelink::ledger
