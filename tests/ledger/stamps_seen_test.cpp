// What a machine's stamps show once every disk is lost, and that they raise no doubt otherwise.
#include <fstream>

#include "base/file.h"
#include "ledger/open_store.h"
#include "ledger/seeds.h"
#include "ledger/stamping_city.h"
#include "support/known_bug.h"

namespace sidelink::ledger {
namespace {

TEST_F(Stamps, NoNewBytesHideALoss) {
  close_now(-1);
  for (const int on : {0, -100, -1, kUndated}) {
    const Disks older = snapshot();
    save({count(on, Side::kCar, 70, 0)});
    EXPECT_FALSE(doubts(-100));
    put_back(older);
    save({count(on, Side::kCar, 70, 0, 1000)});
    for (int bill = 0; bill < 3; ++bill) EXPECT_TRUE(doubts(-100)) << on;
    std::filesystem::remove(folder_ / "ours");
  }
}

TEST_F(Stamps, BytesThatNoBillHadShownAreMissedThoughTheLastBackupIsRestored) {
  save({count(0, Side::kCar, 50, 0)});
  EXPECT_FALSE(doubts());
  ASSERT_TRUE(write_backup(folder_ / "all.db", [&](const RowSink& take) {
    return read_sections(layout_, {.car = kCar}, city_.ask(), take);
  }));
  save({count(0, Side::kCar, 100, 0)});
  ASSERT_TRUE(restore_all(folder_ / "all.db", folder_ / "relay"));
  decltype(MemoryDisk::totals) restored;
  for (const Row& row : rows_in(*OpenStore(folder_ / "relay"))) restored[row.key] = row;
  lose_every_disk_and_restore(city_, restored);
  ASSERT_EQ(total(0, 0).billed.up, 50);
  EXPECT_TRUE(doubts(0, 0));
}

TEST_F(Stamps, OneOldDiskThatBringsThemBackEndsNoDoubt) {
  EXPECT_FALSE(doubts());
  const MemoryDisk survivor = take_out(site(4));
  save({count(0, Side::kCar, 100, 0)});
  put_back({});
  EXPECT_TRUE(doubts());
  put_back(snapshot());
  restart_all_with(site(4), survivor);
  city_.run_for(45s);
  ASSERT_EQ(read_doubts(layout_, {.car = kCar}, city_.ask()).value().warning(), "");
  EXPECT_TRUE(doubts());
}

TEST_F(Stamps, ALossThatIsMadeUpDuringABillLeavesNoDoubt) {
  const std::array missing{site(1), site(2)};
  city_.run_for(1s);
  for (const int id : {3, 4}) city_.stop(site(id));
  EXPECT_FALSE(doubts());
  for (const int id : {0, 1, 2}) city_.stop(site(id));
  city_.nodes[site(0)].disk = {};
  for (const int id : {0, 3, 4}) ASSERT_TRUE(city_.start(site(id)));
  for (int round = 0; round < 5; ++round) {
    for (const int id : {0, 3, 4}) ASSERT_TRUE(city_.nodes[site(id)].replica->write_off(missing, day(0)));
    city_.run_for(1s);
  }

  StampsSeen seen = StampsSeen::load(folder_ / "ours").value();
  const StampsSeen::Look look = seen.look(layout_, kShard, city_.ask()).value();
  ASSERT_TRUE(look.doubts(day(0), day(0)));
  for (const SiteId id : missing) ASSERT_TRUE(city_.start(id));
  city_.run_for(45s);
  ASSERT_EQ(read_doubts(layout_, {.car = kCar}, city_.ask()).value().warning(), "");
  ASSERT_TRUE(seen.note(layout_, look, city_.ask()) && seen.save());
  EXPECT_FALSE(doubts());
}

TEST_F(KnownBugOfStamps, DisksThatAreAllPutBackToAfterTheLastStampShowNoLoss) {
  EXPECT_FALSE(doubts());
  const Disks older = snapshot();
  save({count(0, Side::kCar, 100, 0)});
  put_back(older);
  const bool doubted = doubts();
  known_bug([&] { EXPECT_TRUE(doubted); });
}

TEST_F(Stamps, ABillAdvisesTheArchiveForACloseThatALossHasUndone) {
  const std::vector<Row> ballot{ballot_row(kShard, kFirstKeepingBallot, CloseStage::kPrepared, {day(0)})};
  const std::vector<Row> loss{emptied_row(kShard, kNoSite, 1)};
  ASSERT_TRUE(write_rows(layout_, kShard, ballot, city_.ask()) &&
              write_rows(layout_, kShard, loss, city_.ask()));
  const auto bill = read_bill(layout_, {day(0), day(0), kCar}, {}, city_.ask(), 1);
  ASSERT_FALSE(bill);
  EXPECT_EQ(bill.error().message.find("finish with"), std::string::npos);
  EXPECT_NE(bill.error().message.find("restore that"), std::string::npos);
}

TEST_F(Stamps, OneOldDiskThatReturnsBeforeAnyBillHidesNoLoss) {
  EXPECT_FALSE(doubts());
  const MemoryDisk survivor = take_out(site(4));
  save({count(0, Side::kCar, 100, 0)});
  put_back({});
  restart_all_with(site(4), survivor);
  city_.run_for(45s);
  ASSERT_EQ(total(0, 0).billed.up, 0);
  EXPECT_TRUE(doubts());
}

TEST_F(Stamps, NeitherAnotherMachineNorACopyOfTheFileRaisesOurs) {
  EXPECT_FALSE(doubts());
  std::filesystem::copy(folder_ / "ours", folder_ / "copy");
  const Disks older = snapshot();
  EXPECT_FALSE(doubts());
  put_back(older);
  for (const char* machine : {"copy", "copy", "other", "other"}) EXPECT_FALSE(doubts(0, 99, machine));
  EXPECT_TRUE(doubts());
}

// The bytes are on three homes. The second bill is of another day, and stamps a fourth.
TEST_F(Stamps, OneOnOtherHomesHidesNothing) {
  const auto home = [&](size_t turn) { return layout_.homes(kShard)[(kShard + turn) % 5]; };
  city_.run_for(1s);
  for (const size_t turn : {3, 4}) cut_off(city_, home(turn), true);
  Disks disks = snapshot();
  ASSERT_TRUE(saves(city_, home(0), {count(0, Side::kCar, 100, 0)}));
  EXPECT_FALSE(doubts(0, 0));
  city_.stop(home(0));
  EXPECT_FALSE(doubts(1, 1));
  disks[home(3)] = city_.nodes[home(3)].disk;
  put_back(disks);
  ASSERT_EQ(total(0, 0).billed.up, 0);
  ASSERT_EQ(read_doubts(layout_, {.car = kCar}, city_.ask()).value().warning(), "");
  EXPECT_TRUE(doubts(0, 0));
}

TEST_F(Stamps, OneIsWrittenOnlyToTheHomesThatItIsNamedFor) {
  const auto home = [&](size_t turn) { return layout_.homes(kShard)[(kShard + turn) % 5]; };
  StampsSeen seen = StampsSeen::load(folder_ / "ours").value();
  const StampsSeen::Look look = seen.look(layout_, kShard, city_.ask()).value();
  city_.stop(home(0));
  EXPECT_TRUE(seen.note(layout_, look, city_.ask()));
  EXPECT_FALSE(city_.nodes[home(3)].disk.totals.contains(look.next_stamp.key));
}

TEST_F(Stamps, OneIsLeftThoughOtherHomesAnswerFromAnyQuestionOn) {
  const SiteId first = layout_.homes(kShard)[kShard % 5];
  const Disks unstamped = snapshot();
  for (const bool returns : {false, true}) {
    for (int change_at = 0; change_at < 6; ++change_at) {
      SCOPED_TRACE(fmt::format("returns {}, at question {}", returns, change_at));
      std::atomic<int> asked = 0;
      const AskSite ask = [&](SiteId home, const Question& question) -> Result<Answer> {
        if (!returns && !question.last_resort) return fail("{}", kPassedOver);
        const bool down = home == first && (asked++ < change_at) == returns;
        return down ? fail("down") : city_.ask()(home, question);
      };
      StampsSeen seen = StampsSeen::load(folder_ / "ours").value();
      EXPECT_TRUE(seen.note(layout_, seen.look(layout_, kShard, ask).value(), ask) && seen.save());
      put_back(unstamped);
      EXPECT_TRUE(doubts());
      std::filesystem::remove(folder_ / "ours");
    }
  }
}

TEST_F(Stamps, ACityThatBeganAnewIsNoticedThoughOldDisksReturnBeforeAnyBill) {
  for (const int on : {0, 1, 2, 3}) {
    EXPECT_FALSE(doubts(on));
    city_.run_for(45s);
    const Disks old = snapshot();
    const std::set<SiteId> survivors{site(4), site(4 - on % 2)};
    for (const SiteId id : survivors) city_.stop(id);
    save({count(on, Side::kCar, 100, 0)});
    put_back({});
    for (int start = 0; start < 4 * on; ++start) put_back(snapshot());  // the new lives pass the old
    Disks mixed = snapshot();
    for (const SiteId id : survivors) mixed[id] = old.at(id);
    put_back(mixed);
    ASSERT_EQ(total(on, on).billed.up, 0);
    EXPECT_TRUE(doubts(on, on)) << on;
    name_the_day(on);
  }
}

TEST_F(Stamps, ANewerDiskThatJoinsDisksThatWereAllPutBackHidesNoLoss) {
  const Disks older = snapshot();
  EXPECT_FALSE(doubts());
  const MemoryDisk survivor = take_out(site(4));
  save({count(0, Side::kCar, 100, 0)});
  put_back(older);
  restart_all_with(site(4), survivor);
  ASSERT_EQ(total(0, 0).billed.up, 0);
  EXPECT_TRUE(doubts());
}

// Each disk fills just as it has stored the others' new lives, which leaves only its start to be written.
TEST_F(Stamps, NorIfThoseStartedOnFullDisks) {
  const Disks older = snapshot();
  EXPECT_FALSE(doubts());
  const MemoryDisk survivor = take_out(site(4));
  save({count(0, Side::kCar, 100, 0)});
  start_on(older);
  const auto fill_disks = [&] {
    for (auto& [id, node] : city_.nodes) {
      if (std::ranges::equal(node.disk.membership.incarnations, older.at(id).membership.incarnations,
                             std::not_equal_to{}))
        node.store->set_full(true);
    }
    return false;
  };
  for (int turn = 0; turn < 6; ++turn) city_.run_until(fill_disks, 500ms);
  for (auto& [id, node] : city_.nodes) node.store->set_full(false);
  city_.run_for(5s);
  ASSERT_TRUE(city_.all_ready());
  restart_all_with(site(4), survivor);
  ASSERT_EQ(total(0, 0).billed.up, 0);
  EXPECT_TRUE(doubts());
}

// The copies have an earlier count of the stamp, and power cuts before and after leave starts that found it.
TEST_F(Stamps, WhicheverNewerDisksJoinAndHoweverOftenAllRestartNoLossIsHidden) {
  for_each_seed(6, [&](uint64_t seed) {
    city_.entropy = SeededEntropy(seed);
    std::filesystem::remove(folder_ / "ours");
    const auto cut_power = [&] {
      for (int left = draw(3); left > 0; --left) put_back(snapshot());
    };
    put_back({});
    EXPECT_FALSE(doubts());
    cut_power();
    const Disks older = snapshot();
    cut_power();
    EXPECT_FALSE(doubts());
    const Disks newer = snapshot();
    save({count(0, Side::kCar, 100, 0)});
    put_back(older);
    cut_power();
    Disks mixed = snapshot();
    for (const SiteId id : {site(draw(5)), site(draw(5))}) mixed[id] = newer.at(id);
    put_back(mixed);
    EXPECT_TRUE(doubts());
  });
}

TEST_F(Stamps, NoPowerCutWithinTheCoverRaisesADoubtThoughItsRowsSpreadLate) {
  for_each_seed(2, [&](uint64_t seed) {
    city_.entropy = SeededEntropy(seed);
    for (int step = 0; step < 12; ++step) {
      for (const SiteId id : first_sites(5)) city_.stop(id);
      if (draw(2) == 0) city_.nodes[site(draw(5))].disk = {};
      for (const SiteId id : first_sites(5)) ASSERT_TRUE(city_.start(id));
      city_.run_for(1ms * draw(150));  // some have started, and the others now start over
      const SiteId again = site(draw(5));
      city_.stop(again);
      ASSERT_TRUE(city_.start(again) && comes_up(city_, 10s));
      const std::set down{site(draw(5)), site(draw(5))};
      for (const SiteId id : down) city_.stop(id);
      ASSERT_FALSE(doubts()) << step;
      for (const SiteId id : down) ASSERT_TRUE(city_.start(id));
      ASSERT_TRUE(comes_up(city_, 10s));
      ASSERT_FALSE(doubts()) << step;
    }
    std::filesystem::remove(folder_ / "ours");
    put_back({});
  });
}

TEST_F(Stamps, NewFilesThatHaveEveryRowOfTheDamagedOnesRaiseNoDoubtUnlessThoseWereOld) {
  const auto salvaged = [&] {
    Disks disks;
    for (const auto& [id, node] : city_.nodes) disks[id].totals = node.disk.totals;
    return disks;
  };
  EXPECT_FALSE(doubts());
  const Disks older = salvaged();
  put_back(older);
  EXPECT_FALSE(doubts());
  Disks mixed = salvaged();
  put_back(older);
  for (const SiteId id : first_sites(3)) mixed[id] = city_.nodes[id].disk;
  put_back(mixed);
  EXPECT_TRUE(doubts());
}

TEST(ColdStarts, EachRowSpeaksOnlyForItsOwnStamps) {
  std::vector<Row> stamps;
  for (uint32_t name = 10; name < 4000; name += 10) stamps.push_back({stamp_key(7, name), name});
  const std::vector<Row> rows = start_rows(beginning_key(7, 99), site(3), stamps);
  ASSERT_GT(rows.size(), 2);
  for (const Row& row : rows) {
    EXPECT_LE(row.payload.size(), kRowPayloadBytesMax);
    EXPECT_TRUE(is_beginning(row.key) && ColdStart(row).id == 99 && ColdStart(row).home == site(3));
  }
  const auto lacking = [&](uint32_t name, uint64_t count) {
    return std::ranges::count_if(rows, [&](const Row& row) { return ColdStart(row).lacked(name, count); });
  };
  for (uint32_t name = 10; name < 4000; name += 10) {
    EXPECT_EQ(lacking(name, name), 0);
    EXPECT_EQ(lacking(name, name + 1), 1);
    EXPECT_EQ(lacking(name + 1, 1), 1);
  }
}

// The last home gets rows only by pulling them, while more are saved and stamped.
TEST_F(Stamps, NoPullLeavesOneAheadOfTheBytesThatItStandsFor) {
  const auto home = [&](size_t turn) { return layout_.homes(kShard)[(kShard + turn) % 5]; };
  city_.links[{home(0), home(4)}].cut = true;
  for (const size_t turn : {1, 2, 3}) city_.links[{home(turn), home(4)}].delay = 20ms;
  city_.loss_percent = 5;
  uint64_t stamps = 0;
  const auto copied = [&] {
    uint64_t stamp = 0;
    uint64_t bytes = 0;
    for (const auto& [key, row] : city_.nodes[home(4)].disk.totals) {
      if (key.section() == Section::kEntries) bytes = row.up;
      if (key.shard() == kShard && is_stamp(key) && row.up > 1) stamp = row.up;
    }
    EXPECT_GE(bytes, stamp);
    return stamp == stamps || HasFailure();
  };
  while (stamps < 400 && !HasFailure()) {
    ASSERT_TRUE(saves(city_, home(0), {count(0, Side::kCar, ++stamps, 0)}, 5s));
    ASSERT_EQ(total(0, 0).billed.up, stamps);
    ASSERT_FALSE(doubts());
    if (stamps % 100 == 0) restart_empty(city_, home(4));
    city_.run_until(copied, 20ms);
  }
  EXPECT_TRUE(city_.run_until(copied, 60s));
}

TEST_F(Stamps, OnlyADayThatWasSeenClosedIsSparedAndNamingTheLastDayTellsEveryMachine) {
  close_now(0);
  const Disks older = snapshot();
  save({count(1, Side::kCar, 100, 0)});
  EXPECT_FALSE(doubts());
  put_back(older);
  for (const int on : {1, 2, 3}) close_now(on);  // by a machine that knows of no loss
  EXPECT_FALSE(doubts(0, 0));
  for (const int on : {-1, 1, 3, 4, 999}) EXPECT_TRUE(doubts(on, on)) << on;
  name_the_day(2);
  for (const char* machine : {"ours", "other"}) {
    for (const int on : {-1, 1, 2}) EXPECT_TRUE(doubts(on, on, machine)) << on;
    for (const int on : {0, 3, 4, 999}) EXPECT_FALSE(doubts(on, on, machine)) << on;
  }
}

TEST_F(Stamps, ALossReachesPastADayThatAnotherMachineClosedEarly) {
  EXPECT_FALSE(doubts());
  ASSERT_TRUE(
      close_days(layout_, kShard, std::array{day(0)}, city_.entropy, city_.ask(), day(0) + 12h).value());
  const Rows backup = rows_without_stamps();
  save({count(0, Side::kCar, 100, 0)});
  ASSERT_EQ(total(1, 1).billed.up, 100);
  lose_every_disk_and_restore(city_, backup);
  name_the_day(0);
  EXPECT_TRUE(doubts(1, 1));
  close_now(1);
  EXPECT_TRUE(doubts(1, 1));
  EXPECT_FALSE(doubts(2));
}

TEST_F(Stamps, ACopyFromBeforeANamedLossDoesNotPassForOneFromAfterIt) {
  EXPECT_FALSE(doubts());
  const Disks older = snapshot();
  save({count(0, Side::kCar, 100, 0)});
  EXPECT_FALSE(doubts());
  put_back({});
  name_the_day(0);
  put_back(older);
  EXPECT_TRUE(doubts(0, 0));
}

TEST_F(Stamps, AFileWithAnyByteChangedOrItsEndCutOffIsRefused) {
  close_now(0);
  EXPECT_FALSE(doubts());
  const std::string content = read_file(folder_ / "ours").value();
  const auto loads = [&](const std::string& other) {
    std::ofstream(folder_ / "other") << other;
    return StampsSeen::load(folder_ / "other").has_value();
  };
  EXPECT_TRUE(loads(content));
  for (size_t at = 0; at < content.size(); ++at) {
    std::string changed = content;
    changed[at] ^= 1;
    ASSERT_FALSE(loads(changed)) << at;
    ASSERT_FALSE(loads(content.substr(0, at))) << at;
  }
}

TEST_F(Stamps, ALinkedFileStaysBehindItsLinkAndIsMissedIfItIsGone) {
  EXPECT_FALSE(doubts());
  std::filesystem::rename(folder_ / "ours", folder_ / "far");
  std::filesystem::create_symlink("far", folder_ / "ours");
  const Disks older = snapshot();
  EXPECT_FALSE(doubts());
  put_back(older);
  EXPECT_TRUE(doubts(0, 99, "far"));
  std::filesystem::remove(folder_ / "far");
  EXPECT_FALSE(StampsSeen::load(folder_ / "ours"));
}

// One of them is held up, either before it looks or before it saves, and every relay restarts meanwhile.
TEST_F(Stamps, TwoBillsThatOverlapHideNoRollbackAndMakeUpNone) {
  for (const bool stamps_first : {false, true}) {
    for (const bool rolled_back : {false, true}) {
      std::filesystem::remove(folder_ / "ours");
      EXPECT_FALSE(doubts());
      city_.run_for(45s);
      const Disks older = snapshot();
      StampsSeen held = StampsSeen::load(folder_ / "ours").value();
      const auto stamp = [&] {
        EXPECT_TRUE(held.note(layout_, held.look(layout_, kShard, city_.ask()).value(), city_.ask()));
      };
      stamps_first ? stamp() : void(doubts());
      put_back(rolled_back ? older : snapshot());
      stamps_first ? void(doubts()) : stamp();
      EXPECT_EQ(held.compare_with_the_file(layout_, city_.ask(), 1).value(), rolled_back);
      ASSERT_TRUE(held.save());
      EXPECT_EQ(doubts(), rolled_back) << stamps_first;
    }
  }
}

TEST_F(Stamps, ABillThatOverlapsTheNamingOfTheDayDoesNotUndoIt) {
  for (const int on : {0, 1}) {
    EXPECT_FALSE(doubts(on));
    put_back({});
    StampsSeen bill = StampsSeen::load(folder_ / "ours").value();
    StampsSeen naming = bill;
    ASSERT_TRUE(bill.note(layout_, bill.look(layout_, kShard, city_.ask()).value(), city_.ask()));
    ASSERT_TRUE(naming.stamp(layout_, naming.look(layout_, kShard, city_.ask()).value(), city_.ask()));
    ASSERT_TRUE(on == 0 ? naming.save() && bill.save() : bill.save() && naming.save());
    ASSERT_TRUE(name_last_day(layout_, kShard, day(on), {}, city_.ask()));
    EXPECT_TRUE(doubts(on, on));
    EXPECT_FALSE(doubts(on + 1));
  }
}

TEST(StampsOfFourHomes, ADiskThatComesBackWithAnEarlierStartRaisesNoDoubt) {
  const ScratchFolder folder;
  ModelCity city(4, 1);
  const Layout layout(first_sites(4));
  const auto shards_in_doubt = [&] {
    StampsSeen seen = StampsSeen::load(folder / "ours").value();
    size_t shards = 0;
    for (Shard shard = 0; shard < 8; ++shard) {
      const StampsSeen::Look look = seen.look(layout, shard, city.ask()).value();
      EXPECT_TRUE(seen.note(layout, look, city.ask()));
      shards += look.doubts(day(0), day(0)) ? 1 : 0;
    }
    EXPECT_TRUE(seen.save());
    return shards;
  };
  ASSERT_TRUE(comes_up(city, 10s));
  ASSERT_EQ(shards_in_doubt(), 0);
  for (const int id : {0, 3}) city.stop(site(id));
  ASSERT_TRUE(city.start(site(0)) && comes_up(city, 10s));
  city.stop(site(0));
  const MemoryDisk first = std::exchange(city.nodes[site(0)].disk, {});
  ASSERT_TRUE(city.start(site(0)) && city.start(site(3)) && comes_up(city, 10s));
  ASSERT_EQ(shards_in_doubt(), 0);
  city.stop(site(0));
  city.nodes[site(0)].disk = first;
  ASSERT_TRUE(city.start(site(0)) && comes_up(city, 10s));
  city.run_for(45s);
  EXPECT_EQ(shards_in_doubt(), 0);
}

TEST_F(Stamps, WithinTheCoverNothingRaisesADoubt) {
  for_each_seed(3, [&](uint64_t seed) {
    city_.entropy = SeededEntropy(seed);
    std::filesystem::remove(folder_ / "ours");
    put_back({});
    for (uint64_t step = 1; step <= 60; ++step) {
      const int on = draw(12);
      const int choice = draw(12);
      if (choice == 0) close_now(on);
      if (choice > 4) save({count(choice < 7 ? kUndated : on, Side::kCar, step, 0, 1 + draw(3))});
      const std::set<SiteId> down = choice > 2 ? std::set<SiteId>() : std::set{site(draw(5)), site(draw(5))};
      for (const SiteId id : down) city_.stop(id);
      ASSERT_FALSE(doubts()) << step;
      for (const SiteId id : down) restart_empty(city_, id);
      ASSERT_TRUE(comes_up(city_, 5s));
    }
  });
}

// Another machine closes days and reads bills, whatever ours knows.
TEST_F(Stamps, WheneverEveryDiskIsPutBackNoSureBillIsLowerThanAnEarlierOne) {
  for_each_seed(6, [&](uint64_t seed) {
    city_.entropy = SeededEntropy(seed);
    std::filesystem::remove(folder_ / "ours");
    put_back({});
    std::vector<Disks> copies(1);
    std::map<int, uint64_t> shown;
    for (int step = 0, today = 0; step < 60; today = ++step / 12) {
      const int on = draw(today + 1);
      const int choice = draw(14);
      if (choice < 4) save({count(on, Side::kCar, 10, 0, 1 + step)});
      if (choice == 4 && on < today) close_now(on);
      if (choice == 5) copies.push_back(snapshot());
      if (choice == 6) put_back(copies[draw(copies.size())]);
      if (choice == 7) name_the_day(today);
      if (choice == 8) doubts(on, on, "other");
      if (choice < 9 || doubts(on, on)) continue;
      const uint64_t billed = total(on, on).billed.up;
      ASSERT_GE(billed, std::exchange(shown[on], billed)) << "day " << on << " in step " << step;
    }
  });
}

TEST(DamagedFiles, KeepTheirStampsOnlyIfTheBackupHasJustWhatCannotBeRead) {
  const Row damaged = to_row(entry_of(1, 0x123456));
  const Row stamp{stamp_key(damaged.key.shard(), 5), 1};
  for (const bool same : {true, false}) {
    const ScratchFolder folder;
    const Row backed_up = same ? damaged : to_row(entry_of(1, 10));
    ASSERT_TRUE(write_backup(folder / "all.db", [&](const RowSink& take) {
      return take({backed_up, stamp});
    }));
    OpenStore(folder / "relay").run({.kind = StoreJob::Kind::kCopy, .rows = {damaged, stamp}});
    flip_a_total(folder / "relay/ledger.db");
    ASSERT_TRUE(restore_all(folder / "all.db", folder / "relay").value().set_aside);
    EXPECT_EQ(std::ranges::count(rows_in(*OpenStore(folder / "relay")), stamp), same ? 1 : 0);
  }
}

}  // namespace
}  // namespace sidelink::ledger
