// Which closed days stay sure after a loss past the cover.
#include "ledger/billing/reported_loss.h"
#include "ledger/query/found_stamps.h"
#include "ledger/query/silent_sites.h"
#include "ledger/stamping_city.h"
#include "support/known_bug.h"

namespace sidelink::ledger {
namespace {

TEST_F(Stamps, ARecordedLossVouchesForTheDaysThatWereClosedBeforeItAndNoLaterOnes) {
  EXPECT_FALSE(doubts(0, 99, "office"));
  close_now(0);
  const Rows backup = rows_without_stamps();
  EXPECT_FALSE(doubts());
  lose_every_disk_and_restore(city_, backup);
  name_the_day(1);
  close_now(5);  // for all that the office knows, after a second loss
  EXPECT_FALSE(doubts(0, 0, "office"));
  for (const int on : {1, 5}) EXPECT_TRUE(doubts(on, on, "office")) << on;
}

// Only the office misses a stamp, so our machine closes the day short.
struct StampsAfterAShortClose : Stamps {
  void SetUp() override {
    Stamps::SetUp();
    EXPECT_FALSE(doubts());
    const Disks older = snapshot();
    save({count(0, Side::kCar, 100, 0)});
    EXPECT_FALSE(doubts(0, 0, "office"));
    put_back(older);
    close_now(0);
    EXPECT_FALSE(doubts());
  }
  void lose_every_disk() {
    lose_every_disk_and_restore(city_, rows_without_stamps());
    name_the_day(3);
    EXPECT_FALSE(doubts(0, 0));
  }
};

TEST_F(StampsAfterAShortClose, AnOperatorsWordEndsNoDoubt) {
  ASSERT_TRUE(record_operators_word(layout_, day(3), city_.ask(), 1));
  EXPECT_TRUE(doubts(0, 0, "office"));
}

TEST_F(StampsAfterAShortClose, AReaderGivesUpNoDoubtThatTheLedgerLacks) {
  ASSERT_TRUE(record_operators_word(layout_, day(3), city_.ask(), 1));
  StampsSeen seen = StampsSeen::load(folder_ / "office").value();
  EXPECT_FALSE(
      seen.stamp_once_named(layout_, seen.look(layout_, kShard, city_.ask()).value(), day(3), city_.ask()));
  ASSERT_TRUE(seen.save());
  EXPECT_TRUE(doubts(0, 0, "office"));
}

TEST_F(StampsAfterAShortClose, NorDoesTheRecordOfALaterRollback) {
  const Disks older = snapshot();
  EXPECT_FALSE(doubts());
  put_back(older);
  name_the_day(3);
  EXPECT_TRUE(doubts(0, 0, "office"));
}

TEST_F(StampsAfterAShortClose, ADoubtThatWasSeenOutlastsTheLossOfEveryDisk) {
  EXPECT_TRUE(doubts(0, 0, "office"));
  lose_every_disk();
  for (int bill = 0; bill < 2; ++bill) EXPECT_TRUE(doubts(0, 0, "office"));
}

TEST_F(StampsAfterAShortClose, TheLossOfEveryDiskHidesNoRollbackThatNobodyHadSeen) {
  lose_every_disk();
  EXPECT_TRUE(doubts(0, 0, "office"));
}

TEST_F(Stamps, AStatementWhoseCloserFoundOurStampsIsSoundThoughItsMachineIsLostToo) {
  EXPECT_FALSE(doubts());
  close_now(0);
  lose_every_disk_and_restore(city_, backup());
  EXPECT_TRUE(doubts(1, 1));
  name_the_day(1);
  EXPECT_FALSE(doubts(0, 0));
  EXPECT_TRUE(doubts(1, 1));
}

TEST_F(Stamps, AnOldDiskAmongEmptyOnesVouchesOnlyForTheStatementsFromBeforeTheLoss) {
  EXPECT_FALSE(doubts());
  close_now(0);
  const MemoryDisk survivor = take_out(site(4));
  save({count(1, Side::kCar, 100, 0)});
  put_back({});
  restart_all_with(site(4), survivor);
  city_.run_for(45s);
  close_now(1);
  for (int bill = 0; bill < 2; ++bill) {
    EXPECT_FALSE(doubts(0, 0));
    EXPECT_TRUE(doubts(1, 1));
  }
}

// As when another shard, the only one that this machine has stamped, shows the loss.
TEST_F(Stamps, AShardThatWeNeverStampedKeepsTheStatementsFromBeforeTheLossOfEveryDisk) {
  EXPECT_FALSE(doubts());
  close_now(0);
  lose_every_disk_and_restore(city_, backup());
  EXPECT_FALSE(doubts(1, 1, "new"));
  close_now(1);
  StampsSeen desk = StampsSeen::load(folder_ / "desk").value();
  desk.doubt_every_shard();
  ASSERT_TRUE(desk.save());
  for (int bill = 0; bill < 2; ++bill) {
    EXPECT_FALSE(doubts(0, 0, "desk"));
    EXPECT_TRUE(doubts(1, 1, "desk"));
  }
}

TEST_F(Stamps, ABillAtAnyStepOfACloseLeavesItsDaySure) {
  for (int step = 0, today = 0; today < 12; step += 3, ++today) {
    EXPECT_FALSE(doubts(today));
    StampsSeen seen = StampsSeen::load(folder_ / "ours").value();
    const StampsSeen::Look look = seen.look(layout_, kShard, city_.ask()).value();
    const auto finish_the_bill = [&] { EXPECT_TRUE(seen.note(layout_, look, city_.ask()) && seen.save()); };
    int asked = 0;
    const AskSite ask = [&](SiteId home, const Question& question) {
      if (asked++ == step) finish_the_bill();
      return city_.ask()(home, question);
    };
    ASSERT_TRUE(close_days(layout_, kShard, std::array{day(today)}, city_.entropy, ask).value());
    if (asked <= step) finish_the_bill();
    std::filesystem::copy(folder_ / "ours", folder_ / std::to_string(today));
  }
  lose_every_disk_and_restore(city_, backup());
  for (int today = 0; today < 12; ++today)
    EXPECT_FALSE(doubts(today, today, std::to_string(today).c_str())) << today;
}

TEST_F(Stamps, ACloseThatIsBegunAgainAfterARollbackIsDoubtedThoughABillMetItsFirstTry) {
  EXPECT_FALSE(doubts());
  const std::array begun{ballot_row(kShard, kFirstKeepingBallot, CloseStage::kPrepared, {day(0)})};
  ASSERT_TRUE(write_rows(layout_, kShard, begun, city_.ask()));
  const Disks older = snapshot();
  save({count(0, Side::kCar, 100, 0)});
  EXPECT_FALSE(doubts(1, 1));
  put_back(older);
  close_now(0);
  lose_every_disk_and_restore(city_, backup());
  EXPECT_TRUE(doubts(0, 0));
}

// Only another shard misses a stamp, and the bill that finds that comes before the restore.
TEST_F(KnownBugOfStamps, AShardWhoseStampsStayedDoubtsAStatementFromBeforeTheRollback) {
  EXPECT_FALSE(doubts());
  city_.run_for(45s);
  const Disks older = snapshot();
  put_back(older);  // they were stopped for the snapshots
  close_now(0);
  const Rows archive = backup();
  put_back(older);
  StampsSeen seen = StampsSeen::load(folder_ / "ours").value();
  seen.doubt_every_shard();
  ASSERT_TRUE(seen.note(layout_, seen.look(layout_, kShard, city_.ask()).value(), city_.ask()) &&
              seen.save());
  Disks restored = snapshot();
  for (auto& [id, disk] : restored) disk.totals.insert(archive.begin(), archive.end());
  put_back(restored);
  close_now(1);
  std::filesystem::copy(folder_ / "ours", folder_ / "idle");
  bool doubted = false;
  for (const char* machine : {"ours", "ours", "idle"}) {
    doubted |= doubts(0, 0, machine);
    EXPECT_TRUE(doubts(1, 1, machine));
    lose_every_disk_and_restore(city_, backup());
  }
  known_bug([&] { EXPECT_FALSE(doubted); });
}

// Another shard shows the rollback. This one is either down just then, or is put back once more.
TEST_F(Stamps, ADayThatIsClosedAfterARollbackThatOurStampsOutlivedStaysInDoubt) {
  for (const int today : {0, 1}) {
    std::filesystem::remove(folder_ / "ours");
    EXPECT_FALSE(doubts(today));
    city_.run_for(45s);
    const Disks older = snapshot();
    save({count(today, Side::kCar, 100, 0)});
    put_back(older);
    StampsSeen seen = StampsSeen::load(folder_ / "ours").value();
    seen.doubt_every_shard();
    if (today == 1) {
      ASSERT_TRUE(seen.note(layout_, seen.look(layout_, kShard, city_.ask()).value(), city_.ask()));
      put_back(older);
    }
    ASSERT_TRUE(seen.save());
    close_now(today);
    lose_every_disk_and_restore(city_, backup());
    for (int bill = 0; bill < 2; ++bill) EXPECT_TRUE(doubts(today, today)) << today;
    put_back({});
  }
}

TEST_F(Stamps, TheLastDayIsNamedForALossThatOnlyASlowHomeHasRecordedYet) {
  const SiteId slow = layout_.homes(kShard)[(kShard + 4) % 5];
  const Question write{.layout = layout_.fingerprint(),
                       .shard = kShard,
                       .want = Question::Want::kWrite,
                       .rows = {emptied_row(kShard, site(0), 1)}};
  ASSERT_TRUE(city_.ask()(slow, write));
  SilentSites silent;
  for (const SiteId home : first_sites(5)) silent.note_write(home, home == slow ? 1s : 1ms);
  EXPECT_TRUE(name_last_day(layout_, kShard, day(0), {}, silent.asking_last(city_.ask())).value());
  city_.run_for(45s);
  EXPECT_TRUE(doubts(0, 0));
  EXPECT_FALSE(doubts(1));
}

TEST_F(Stamps, ADayThatIsClosedWhileALossIsBeingRecordedStaysInDoubt) {
  const Disks older = snapshot();
  save({count(0, Side::kCar, 100, 0)});
  EXPECT_FALSE(doubts());
  put_back(older);
  StampsSeen seen = StampsSeen::load(folder_ / "ours").value();
  const StampsSeen::Look look = seen.look(layout_, kShard, city_.ask()).value();
  close_now(0);
  ASSERT_TRUE(seen.stamp(layout_, look, city_.ask()) && seen.save());
  ASSERT_TRUE(name_last_day(layout_, kShard, day(1), {}, city_.ask()));
  EXPECT_TRUE(doubts(0, 0));
  EXPECT_FALSE(doubts(2));
}

TEST_F(Stamps, SoDoesOneThatIsClosedWhileAnOperatorsWordIs) {
  bool closed = false;
  const AskSite ask = [&](SiteId home, const Question& question) {
    if (question.shard == kShard && question.want == Question::Want::kWrite && !std::exchange(closed, true))
      close_now(0);
    return city_.ask()(home, question);
  };
  ASSERT_EQ(record_operators_word(layout_, day(1), ask, 1), kShards);
  EXPECT_TRUE(doubts(0, 0));
  EXPECT_FALSE(doubts(2));
}

// The desk has stamped only another shard, which shows the rollback.
TEST_F(KnownBugOfStamps, AShardThatWeNeverStampedKeepsTheStatementsFromBeforeARollback) {
  EXPECT_FALSE(doubts());
  close_now(0);
  put_back(snapshot());
  StampsSeen desk = StampsSeen::load(folder_ / "desk").value();
  desk.doubt_every_shard();
  ASSERT_TRUE(desk.save());
  const bool doubted = doubts(0, 0, "desk");
  known_bug([&] { EXPECT_FALSE(doubted); });
}

TEST_F(Stamps, ACloseKnowsOfANamedLossThatOnlyOneHomeHadRecorded) {
  const Question write{.layout = layout_.fingerprint(),
                       .shard = kShard,
                       .want = Question::Want::kWrite,
                       .rows = {emptied_row(kShard, site(0), 1)}};
  ASSERT_TRUE(city_.ask()(layout_.homes(kShard)[(kShard + 4) % 5], write));
  ASSERT_TRUE(name_last_day(layout_, kShard, day(0), {}, city_.ask()).value());
  close_now(0);
  city_.run_for(45s);
  EXPECT_TRUE(doubts(0, 0));
  EXPECT_FALSE(doubts(1));
}

TEST_F(Stamps, ACloseThatIsPausedAtAnyStepAcrossTheLossOfEveryDiskLeavesNoSureBillThatIsLow) {
  for (int step = 0, today = 0; today < 14; step += 3, ++today) {
    std::filesystem::remove(folder_ / "ours");
    EXPECT_FALSE(doubts(today));
    const Rows older = backup();
    save({count(today, Side::kCar, 100, 0)});
    int asked = 0;
    const AskSite ask = [&](SiteId home, const Question& question) {
      if (asked++ == step) {
        doubts(today);
        lose_every_disk_and_restore(city_, older);
      }
      return city_.ask()(home, question);
    };
    std::ignore = close_days(layout_, kShard, std::array{day(today)}, city_.entropy, ask);
    const auto bill = lines(today, today);
    EXPECT_TRUE(!bill || sum_of(*bill).billed.up == 100 || doubts(today, today)) << step;
    put_back({});
  }
}

// A bill meets the close, and every disk then goes back to before the day's bytes.
struct APausedCloseOnTheOldestRelays : Stamps {
  // Relays of 0.5.0 write no starts.
  Result<Answer> ask_old(SiteId home, const Question& question) const {
    Result<Answer> answer = city_.ask()(home, question);
    if (answer) std::erase_if(answer->rows, [](const Row& row) { return is_beginning(row.key); });
    return answer;
  }
  void prepare(int today) {
    std::filesystem::remove(folder_ / "ours");
    EXPECT_FALSE(doubts(today));
    older_ = snapshot();
    save({count(today, Side::kCar, 100, 0)});
  }
  void bill_and_roll_back(int today) {
    EXPECT_FALSE(doubts(today));
    put_back(older_);
  }

  Disks older_;
};

TEST_F(APausedCloseOnTheOldestRelays, LeavesNoSureBillThatIsLow) {
  for (int step = 0, today = 0; today < 12; step += 2, ++today) {
    prepare(today);
    int asked = 0;
    const AskSite ask = [&](SiteId home, const Question& question) {
      if (asked++ == step) bill_and_roll_back(today);
      return ask_old(home, question);
    };
    for (int tries = 0; tries < 2; ++tries)
      std::ignore = close_days(layout_, kShard, std::array{day(today)}, city_.entropy, ask);
    ASSERT_TRUE(read_closed_days(layout_, kShard, city_.ask()).value().closed(day(today)));
    const auto bill = lines(today, today);
    EXPECT_TRUE(!bill || sum_of(*bill).billed.up == 100 || doubts(today, today)) << step;
    put_back({});
  }
}

// Such a closer goes on regardless, and its statement has only what a later backup finds.
TEST_F(APausedCloseOnTheOldestRelays, NorDoesOneOfAnEarlierRelease) {
  prepare(0);
  const auto write = [&](CloseStage stage, const Proposal& proposal) {
    const std::array rows{ballot_row(kShard, kFirstKeepingBallot, stage, proposal)};
    ASSERT_TRUE(write_rows(layout_, kShard, rows, city_.ask()));
  };
  write(CloseStage::kPrepared, {day(0)});
  bill_and_roll_back(0);
  write(CloseStage::kDecided, {day(0), kFirstKeepingBallot, Manifest{}});
  std::vector<Row> rows;
  ASSERT_TRUE(read_sections(
      layout_, {}, [&](SiteId home, const Question& question) { return ask_old(home, question); },
      append_to(rows)));
  Rows all;
  for (const Row& row : rows) merge(all.try_emplace(row.key, row).first->second, row);
  lose_every_disk_and_restore(city_, all);
  ASSERT_EQ(total(0, 0).billed.up, 0);
  EXPECT_TRUE(doubts(0, 0));
}

TEST_F(Stamps, ACloseGoesOnThoughAHomeRestartsAtAnyStep) {
  for (int step = 0, today = 0; today < 12; step += 3, ++today) {
    int asked = 0;
    const AskSite ask = [&](SiteId home, const Question& question) {
      if (asked++ == step) {
        EXPECT_TRUE(city_.start(home) && comes_up(city_, 5s));
      }
      return city_.ask()(home, question);
    };
    EXPECT_TRUE(close_days(layout_, kShard, std::array{day(today)}, city_.entropy, ask).value()) << step;
  }
}

// A city of one site, whose relay writes no starts.
struct KnownBugOfLoneRelays : testing::Test {
  void SetUp() override { ASSERT_TRUE(comes_up(city)); }

  bool doubts_the_day() {
    StampsSeen seen = StampsSeen::load(folder / "ours").value();
    const StampsSeen::Look look = seen.look(layout, kShard, city.ask()).value();
    EXPECT_TRUE(seen.note(layout, look, city.ask()) && seen.save());
    return look.doubts(day(0), day(0));
  }
  void lose_the_disk_and_restore() {
    std::vector<Row> rows;
    ASSERT_TRUE(read_sections(layout, {}, city.ask(), append_to(rows)));
    city.stop(site(0));
    MemoryDisk& disk = city.nodes[site(0)].disk = {};
    for (const Row& row : rows) merge(disk.totals.try_emplace(row.key, row).first->second, row);
    ASSERT_TRUE(city.start(site(0)) && comes_up(city));
  }

  ModelCity city{1, 1};
  const Layout layout{first_sites(1)};
  const ScratchFolder folder;
};

TEST_F(KnownBugOfLoneRelays, ABillThatOverlapsACloseLeavesItsDaySure) {
  ASSERT_FALSE(doubts_the_day());
  StampsSeen seen = StampsSeen::load(folder / "ours").value();
  const StampsSeen::Look look = seen.look(layout, kShard, city.ask()).value();
  bool fenced = false;
  bool billed = false;
  const AskSite ask = [&](SiteId home, const Question& question) {
    const bool reads_entries =
        question.want == Question::Want::kDigests && question.filter.section == Section::kEntries;
    fenced |= question.writes();
    if (fenced && reads_entries && !std::exchange(billed, true)) {
      EXPECT_TRUE(seen.note(layout, look, city.ask()) && seen.save());
    }
    return city.ask()(home, question);
  };
  ASSERT_TRUE(close_days(layout, kShard, std::array{day(0)}, city.entropy, ask).value() && billed);
  lose_the_disk_and_restore();
  const bool doubted = doubts_the_day();
  known_bug([&] { EXPECT_FALSE(doubted); });
}

TEST_F(KnownBugOfLoneRelays, ABillThatIsHeldUpAsItStampsHidesNoRollback) {
  ASSERT_FALSE(doubts_the_day());
  const MemoryDisk older = city.nodes[site(0)].disk;
  StampsSeen held = StampsSeen::load(folder / "ours").value();
  const StampsSeen::Look look = held.look(layout, kShard, city.ask()).value();
  ASSERT_TRUE(saves(city, site(0), {count(0, Side::kCar, 100, 0)}));
  ASSERT_FALSE(doubts_the_day());
  city.stop(site(0));
  city.nodes[site(0)].disk = older;
  ASSERT_TRUE(city.start(site(0)) && comes_up(city));
  ASSERT_FALSE(held.note(layout, look, city.ask()));  // it learns of the restart only once it has written
  ASSERT_TRUE(held.compare_with_the_file(layout, city.ask(), 1).has_value() && held.save());
  const bool doubted = doubts_the_day();
  known_bug([&] { EXPECT_TRUE(doubted); });
}

TEST_F(Stamps, SeveralBackupsVouchAsOneDoes) {
  EXPECT_FALSE(doubts());
  close_now(0);
  forget_what_closers_found();
  Rows all;
  for (int count = 0; count < 5; ++count) {
    for (const auto& [key, row] : backup()) merge(all.try_emplace(key, row).first->second, row);
    put_back(snapshot());
  }
  lose_every_disk_and_restore(city_, all);
  EXPECT_FALSE(doubts(0, 0));
}

TEST_F(Stamps, ALossIsWrittenInOnePieceWithYearsOfOpenDays) {
  std::vector<Day> open;
  open.reserve(2000);
  for (int number = 0; number < 2000; ++number) open.push_back(day(number));
  const Row loss = emptied_row(kShard, kNoSite, 1);
  std::vector<Row> rows = Losses({loss}).still_open(open, ClosedDays());
  rows.insert(rows.begin(), loss);
  EXPECT_TRUE(write_rows(layout_, kShard, rows, [&](SiteId home, const Question& question) {
    EXPECT_EQ(question.rows.size(), 2001);
    return city_.ask()(home, question);
  }));
}

TEST_F(Stamps, ABackupVouchesForTheStatementsOfAnEarlierRelease) {
  EXPECT_FALSE(doubts());
  close_now(0);
  forget_what_closers_found();
  lose_every_disk_and_restore(city_, backup());
  name_the_day(1);
  EXPECT_FALSE(doubts(0, 0));
  EXPECT_TRUE(doubts(1, 1));
}

TEST_F(StampsAfterAShortClose, NoBackupVouchesForThatOfAnEarlierRelease) {
  forget_what_closers_found();
  lose_every_disk_and_restore(city_, backup());
  name_the_day(3);
  EXPECT_FALSE(doubts(0, 0));
  EXPECT_TRUE(doubts(0, 0, "office"));
}

TEST_F(KnownBugOfStamps, AMachineThatMissedACloseOfAnEarlierReleaseDoubtsItsDay) {
  EXPECT_FALSE(doubts());
  close_now(0);
  auto backup = city_.nodes[layout_.homes(kShard)[kShard % 5]].disk.totals;
  erase_if(backup, [](const auto& row) { return row.first.section() == Section::kLosses; });
  lose_every_disk_and_restore(city_, backup);
  const bool doubted = doubts(0, 0);
  known_bug([&] { EXPECT_FALSE(doubted); });
}

TEST_F(Stamps, AStatementKeepsAnyNumberOfStarts) {
  FoundStamps found{.counts = {{7, 3}}};
  while (found.starts.size() < 1000) found.starts.insert(static_cast<uint32_t>(city_.entropy.next()) | 1);
  found.start_count = found.starts.size();
  const Proposal statement{day(0), 5};
  std::vector<Row> rows = rows_of_found(kShard, statement, found);
  normalize(rows);
  for (const Row& row : rows) {
    ASSERT_TRUE(write_rows(layout_, kShard, std::array{row}, city_.ask()));
    const FoundStamps kept = read_found_stamps(layout_, kShard, city_.ask()).value().at(statement.id());
    EXPECT_FALSE(kept.came_before(*found.starts.rbegin()));
    EXPECT_EQ(kept.came_before(2), kept.starts == found.starts);
  }
  EXPECT_TRUE(read_found_stamps(layout_, kShard, city_.ask()).value().at(statement.id()).came_before(2));
}

// Day 0 was closed everywhere before the loss, day 1 is archived, and day 2 was closed only here.
TEST_F(Stamps, ANamedLossOfOneShardReachesTheSameDaysInEveryShard) {
  constexpr Shard kOther = kShard + 1;
  for (size_t shard = 0; shard < kShards; ++shard)
    ASSERT_TRUE(close_days(layout_, shard, std::array{day(0)}, city_.entropy, city_.ask()).value());
  for (const int on : {1, 2}) close_now(on);
  ASSERT_TRUE(mark_archived(layout_, kShard, std::array{day(1)}, city_.ask()));
  ASSERT_EQ(extend_to_every_shard(layout_, day(3), city_.ask(), 1), 0);
  ASSERT_TRUE(write_rows(layout_, kOther, std::array{emptied_row(kOther, site(0), 1)}, city_.ask()));
  ASSERT_TRUE(name_last_day(layout_, kOther, day(3), {}, city_.ask()).value());
  ASSERT_FALSE(doubts());
  EXPECT_EQ(extend_to_every_shard(layout_, day(3), city_.ask(), 1), kShards - 1);
  for (const int on : {0, 1, 2, 3, 4}) EXPECT_EQ(doubts(on, on), on == 2 || on == 3) << on;
  EXPECT_EQ(extend_to_every_shard(layout_, day(3), city_.ask(), 1), 0);
}

// Day 0 was closed early, so the loss reaches day 1, which the other shards have closed since.
TEST_F(Stamps, ANamedLossReachesAsFarInEveryShard) {
  constexpr Shard kOther = kShard + 1;
  for (size_t shard = 0; shard < kShards; ++shard)
    ASSERT_TRUE(close_days(layout_, shard, std::array{day(0)}, city_.entropy, city_.ask()).value());
  ASSERT_TRUE(write_rows(layout_, kOther, std::array{emptied_row(kOther, site(0), 1)}, city_.ask()));
  for (const int on : {1, 2}) close_now(on);
  ASSERT_TRUE(name_last_day(layout_, kOther, day(0), {}, city_.ask()).value());
  ASSERT_TRUE(extend_to_every_shard(layout_, day(0), city_.ask(), 1));
  for (const int on : {0, 1, 2, 3}) EXPECT_EQ(doubts(on, on), on == 1) << on;
}

TEST_F(KnownBugOfStamps, ALossThatIsRecordedAfterItsLastDayWasClosedReachesNoLaterDay) {
  ASSERT_TRUE(close_days(layout_, kShard, std::array{day(0)}, city_.entropy, city_.ask(), day(2)).value());
  ASSERT_TRUE(write_rows(layout_, kShard, std::array{emptied_row(kShard, site(0), 1)}, city_.ask()));
  ASSERT_TRUE(name_last_day(layout_, kShard, day(0), {}, city_.ask()).value());
  const bool doubted = doubts(1, 1);
  known_bug([&] { EXPECT_FALSE(doubted); });
}

TEST_F(KnownBugOfStamps, ADayThatARollbackLeftHalfClosedIsSureOnceItsArchiveIsRestoredAfterTheNaming) {
  EXPECT_FALSE(doubts());
  const std::array begun{ballot_row(kShard, kFirstKeepingBallot, CloseStage::kPrepared, {day(0)})};
  ASSERT_TRUE(write_rows(layout_, kShard, begun, city_.ask()));
  const Disks older = snapshot();
  close_now(0);
  const Rows archive = backup();
  EXPECT_FALSE(doubts());
  put_back(older);
  name_the_day(2);
  Disks restored = snapshot();
  for (auto& [id, disk] : restored) disk.totals.insert(archive.begin(), archive.end());
  put_back(restored);
  const bool doubted = doubts(0, 0);
  known_bug([&] { EXPECT_FALSE(doubted); });
}

TEST(KnownBugOfNamedLosses, OneThatOnlySomeShardsAcceptedEndsWhenItsDisksReturn) {
  ModelCity city(7, 1);
  const Layout layout(first_sites(7));
  const std::array away{site(4), site(5), site(6)};
  ASSERT_TRUE(comes_up(city, 5s));
  city.run_for(2s);
  for (const SiteId id : away) city.stop(id);
  for (int round = 0; round < 16; ++round, city.run_for(500ms)) {
    for (const SiteId id : first_sites(4)) ASSERT_TRUE(city.nodes[id].replica->write_off(away, day(0)));
  }
  for (size_t shard = 0; shard < kShards; ++shard)
    ASSERT_TRUE(name_last_day(layout, shard, day(0), {}, city.ask()));
  ASSERT_GT(extend_to_every_shard(layout, day(0), city.ask(), 1).value(), 0);
  for (const SiteId id : away) ASSERT_TRUE(city.start(id));
  city.run_for(60s);
  const std::set<Loss> losses = read_doubts(layout, {}, city.ask()).value().losses;
  ASSERT_TRUE(std::ranges::none_of(losses, &Loss::accepted));
  known_bug([&] { EXPECT_TRUE(losses.empty()); });
}

// As when a witness tells of a rollback after the timer has closed a day in the shards that answered.
TEST_F(Stamps, ADayThatALossFindsHalfClosedIsInDoubtInEveryShardOnceTheLossIsNamed) {
  close_now(0);
  for (size_t shard = 0; shard < kShards; ++shard) {
    ASSERT_TRUE(write_rows(layout_, shard, std::array{emptied_row(shard, site(0), 1)}, city_.ask()));
    ASSERT_TRUE(name_last_day(layout_, shard, day(1), {}, city_.ask()).value());
  }
  EXPECT_EQ(extend_to_every_shard(layout_, day(1), city_.ask(), 1), 1);
  EXPECT_TRUE(doubts(0, 0));
}

TEST_F(Stamps, AnEarlierWordDoubtsTheDaysThatALaterOneSpared) {
  ASSERT_TRUE(close_days(layout_, kShard, std::array{day(0)}, city_.entropy, city_.ask(), day(1)).value());
  ASSERT_EQ(record_operators_word(layout_, day(4), city_.ask(), 1), kShards);
  EXPECT_EQ(record_operators_word(layout_, day(2), city_.ask(), 1), 0);
  ASSERT_FALSE(doubts(0, 0));
  EXPECT_EQ(record_operators_word(layout_, day(0), city_.ask(), 1), kShards);
  EXPECT_TRUE(doubts(0, 0));
  EXPECT_EQ(record_operators_word(layout_, day(0), city_.ask(), 1), 0);
}

TEST_F(Stamps, ALossThatWasMadeUpDoesNotStandInForAWordOfItsDay) {
  ASSERT_TRUE(close_days(layout_, kShard, std::array{day(0)}, city_.entropy, city_.ask(), day(1)).value());
  const std::array missing{site(1), site(2)};
  city_.run_for(1s);
  for (const SiteId id : missing) city_.stop(id);
  restart_empty(city_, site(0));
  for (int round = 0; round < 8; ++round) {
    for (const int id : {0, 3, 4}) ASSERT_TRUE(city_.nodes[site(id)].replica->write_off(missing, day(0)));
    city_.run_for(1s);
  }
  ASSERT_TRUE(name_last_day(layout_, kShard, day(0), {}, city_.ask()).value());
  for (const SiteId id : missing) ASSERT_TRUE(city_.start(id));
  city_.run_for(60s);
  ASSERT_EQ(record_operators_word(layout_, day(4), city_.ask(), 1), kShards);
  ASSERT_FALSE(doubts(0, 0));
  EXPECT_EQ(record_operators_word(layout_, day(0), city_.ask(), 1), kShards);
  EXPECT_TRUE(doubts(0, 0));
}

}  // namespace
}  // namespace sidelink::ledger
