// Cities with files and recorded losses of earlier releases.
#include "ledger/city_steps.h"
#include "ledger/closing_city.h"
#include "ledger/open_store.h"
#include "ledger/sqlite/schema.h"
#include "support/scratch_folder.h"

namespace sidelink::ledger {
namespace {

bool ends_in_doubt(ModelCity& city, size_t sites) {
  EXPECT_TRUE(settles(city, 10s));
  city.run_for(2s);
  return !read_doubts(Layout(first_sites(sites)), {}, city.ask()).value().losses.empty();
}

// Those releases put the earlier sites after the present ones.
void begin_an_old_change(const std::filesystem::path& file) {
  Database database(file, Database::Access::kWrite, {});
  Bytes sites;
  Statement(database, "SELECT sites FROM membership WHERE id = 0").each([&](const Statement& result) {
    ByteWriter(sites).put_bytes(result.blob(0));
    return false;
  });
  ByteWriter(sites).put(site(0));
  Statement(database, "REPLACE INTO membership VALUES (0, ?, ?)").run(sites, checksum(sites));
}

TEST(OldFiles, OneInTheMiddleOfAChangeIsRefusedAndLeftAsItsReleaseWroteIt) {
  for (const char* files :
       {VERSION_1_FILES, VERSION_2_FILES, VERSION_3_FILES, VERSION_4_FILES, VERSION_5_FILES}) {
    SCOPED_TRACE(files);
    const ScratchFolder folder;
    std::filesystem::copy(files, folder.path(), std::filesystem::copy_options::recursive);
    const std::filesystem::path relay = folder / "killed-relay";
    begin_an_old_change(relay / "ledger.db");
    const std::string before = read_file(relay / "ledger.db").value();
    const auto refusal = [](const auto& result) { return result ? "" : result.error().message; };
    EXPECT_THAT(refusal(open_sqlite_store({relay})),
                testing::HasSubstr("finish that change with that release"));
    EXPECT_FALSE(restore_all(folder / "backup.db", relay));
    EXPECT_TRUE(read_file(relay / "ledger.db").value() == before);
    EXPECT_GT(restore_all(relay / "ledger.db", folder / "new").value().rows, 0);
  }
}

TEST(OldFiles, TooManyEmptyDisksAreALossThoughTheSurvivorsHaveJustBeenUpgraded) {
  for (const auto& [sites, lost] : {std::pair<size_t, size_t>{3, 1}, {3, 2}, {5, 2}, {5, 3}}) {
    ModelCity city(sites, 1);
    ASSERT_FALSE(ends_in_doubt(city, sites));
    for (const SiteId id : first_sites(lost)) restart_empty(city, id);
    for (size_t i = lost; i < sites; ++i) restart_on_a_file_of_format_4(city, site(i));
    EXPECT_EQ(ends_in_doubt(city, sites), 2 * lost > sites) << lost << " of " << sites;
  }
}

TEST(OldFiles, ANewSiteIsNoThirdLostDisk) {
  ModelCity city(5, 1);
  ASSERT_FALSE(ends_in_doubt(city, 5));
  for (const size_t i : {2, 3, 4}) restart_on_a_file_of_format_4(city, site(i));
  give_file(city, first_sites(6));
  for (const SiteId id : first_sites(2)) restart_empty(city, id);
  EXPECT_FALSE(ends_in_doubt(city, 6));
}

TEST(OldFiles, ASiteThatNeverRanIsNoLostDiskWhenItsAdditionIsUndone) {
  ModelCity city(5, 1);
  ASSERT_FALSE(ends_in_doubt(city, 5));
  for (const SiteId id : first_sites(5)) restart_on_a_file_of_format_4(city, id);
  ASSERT_FALSE(ends_in_doubt(city, 5));
  give_file(city, first_sites(6));
  city.stop(site(5));
  city.run_for(1s);
  give_file(city, first_sites(5));
  for (const SiteId id : first_sites(2)) restart_empty(city, id);
  EXPECT_FALSE(ends_in_doubt(city, 5));
}

// Day 0 was closed before the loss, and day 1 after it. The relays' slow clocks dated it on day 1.
TEST(OldLosses, SpareWhatWasClosedBeforeThemButTheirDatesEndNoDoubt) {
  const WallTime dated = day(1) + 1h;
  const uint64_t seconds = dated.time_since_epoch().count();
  const auto row = [](uint64_t serial, uint32_t tag, uint64_t up, uint64_t down = 0) {
    return Row{marked_key(kShard, Section::kLosses, {2, serial, tag}), up, down};
  };
  const std::vector<Row> of_format_4{row(seconds, 0, 1)};
  const std::vector<Row> of_format_5{row(77, 1, 1),
                                     row(77, 3, seconds),
                                     row(77, kLastStatedTag, day(1).time_since_epoch().count()),
                                     row(77, 2 << 16, seconds - 7200, 2),
                                     row(77, (2 << 16) + 1, seconds, 2),
                                     row(77, (2 << 16) + 2, seconds + 7200, 2),
                                     row(77, 3 << 16, UINT32_MAX - seconds)};
  const ClosedDays days(
      std::array{ballot_row(kShard, 1, CloseStage::kDecided, {day(0), 1, Manifest{1, dated - 1s}}),
                 ballot_row(kShard, 2, CloseStage::kDecided, {day(1), 2, Manifest{1, dated + 1s}})});
  for (std::vector<Row> rows : {of_format_4, of_format_5}) {
    const auto touched = [&] {
      const Losses losses(rows);
      std::vector<int> numbers{0, 1, 2, 3, 999};
      std::erase_if(numbers,
                    [&](int on) { return !losses.touches(*losses.all().begin(), days, day(on), day(on)); });
      return numbers;
    };
    ASSERT_THAT(Losses(rows).all(), testing::SizeIs(1));
    EXPECT_THAT(touched(), testing::ElementsAre(1, 2, 3, 999));
    std::ranges::move(Losses(rows).naming(day(2), {}, days), std::back_inserter(rows));
    EXPECT_THAT(touched(), testing::ElementsAre(1, 2));
  }
}

}  // namespace
}  // namespace sidelink::ledger
