// What a machine's earlier bills show once every disk is lost, and that they raise no doubt otherwise.
#include "ledger/billing/bills_seen.h"

#include <fstream>

#include "base/file.h"
#include "ledger/city_steps.h"
#include "ledger/closing_city.h"
#include "ledger/seeds.h"
#include "support/known_bug.h"
#include "support/scratch_folder.h"

namespace sidelink::ledger {
namespace {

constexpr int kUndated = -20'000;

class EarlierBills : public Closing {
 protected:
  using Rows = absl::btree_map<RowKey, Row>;

  // What the car's bill lacks of the earlier ones. If that is nothing, it is noted.
  uint64_t lacking(int first = 0, int last = 99) {
    const Filter filter{day(first), day(last), kCar};
    const BillsSeen earlier = BillsSeen::load(folder_ / "seen").value();
    BillsSeen seen;
    const auto read = [&] {
      return seen.read_totals(layout_, filter, city_.ask(), 1).and_then([&] {
        return seen.read_details(earlier, today_, layout_, filter, city_.ask(), 1);
      });
    };
    const Doubts doubts = read_with_doubts(layout_, filter, city_.ask(), 1, read).value();
    EXPECT_EQ(doubts.warning(), "");
    uint64_t bytes = 0;
    for (const auto& [day, some] : seen.shortfall(earlier, filter)) bytes += some;
    EXPECT_TRUE(bytes > 0 || seen.save(folder_ / "seen"));
    return bytes;
  }
  void close_now(int number) {
    city_.wall += 1s;
    ASSERT_TRUE(
        close_days(layout_, kShard, std::array{day(number)}, city_.entropy, city_.ask(), city_.wall).value());
  }
  Rows back_up() {
    city_.run_for(100ms);
    Rows all;
    for (const auto& [id, node] : city_.nodes) add(all, node.disk.totals);
    return all;
  }
  static void add(Rows& all, const Rows& more) {
    for (const auto& [key, row] : more) merge(all.try_emplace(key, row).first->second, row);
  }
  // One stream of a hundred is lost, and another brings as many bytes.
  uint64_t lacking_when_a_stream_is_replaced(uint64_t lost) {
    std::vector<LedgerEntry> others;
    for (uint64_t stream = 1; stream <= 100; ++stream) {
      if (stream != lost) others.push_back(count(0, Side::kCar, 70, 0, stream));
    }
    lose_every_disk_and_restore(city_, {});
    save(others);
    const Rows backup = back_up();
    save({count(0, Side::kCar, 70, 0, lost)});
    EXPECT_EQ(lacking(), 0);
    lose_every_disk_and_restore(city_, backup);
    save({count(0, Side::kCar, 70, 0, 1000)});
    return lacking();
  }

  // Entries of these days, closes in turn, and bills if they are wanted.
  void work(int first_day, bool billing) {
    for (int on = first_day; on < first_day + 3; ++on) {
      for (uint64_t entries = city_.entropy.next() % 3; entries > 0; --entries) {
        const int back = static_cast<int>(city_.entropy.next() % 4);
        const uint64_t stream = 1 + city_.entropy.next() % 2;
        save({count(back == 3 ? kUndated : std::max(on - back, 0), Side::kCar, ++bytes_, 0, stream)});
      }
      EXPECT_EQ(billing ? lacking() : 0, 0);
      if (on == first_day + 2 && city_.entropy.next() % 2 == 0) return;
      for (int closed = 0; closed <= on; ++closed) close_now(closed);
    }
  }

  uint64_t bytes_ = 0;
  const ScratchFolder folder_;
  Day today_ = day(0);
};

TEST_F(EarlierBills, NewStreamsHideNoLostOne) {
  for (uint64_t lost = 1; lost <= 4; ++lost) EXPECT_EQ(lacking_when_a_stream_is_replaced(lost), 70);
}

TEST_F(EarlierBills, AStreamThatGoesOnAtAnotherSiteHidesNoLostLeg) {
  LedgerEntry leg = count(0, Side::kCar, 100, 0);
  save({leg});
  for (int twice = 0; twice < 2; ++twice) EXPECT_EQ(lacking(), 0);
  const Rows backup = back_up();
  lose_every_disk_and_restore(city_, {});
  leg.key.site = site(1);
  save({leg});
  EXPECT_EQ(lacking(), 100);
  lose_every_disk_and_restore(city_, backup);
  for (uint64_t stream = 2; stream < 200; ++stream) {
    save({count(0, Side::kCar, 1, 0, stream)});
    ASSERT_EQ(stream % 50 == 0 ? lacking() : 0, 0);
  }
}

TEST_F(EarlierBills, AShardThatHasFilledUpSinceItsLegsWereNotedIsReadInPieces) {
  save({count(0, Side::kCar, 100, 0)});
  EXPECT_EQ(lacking(), 0);
  lose_every_disk_and_restore(city_, {});
  std::vector<LedgerEntry> legs;
  for (uint32_t car = raw(kCar); legs.size() < 6000; ++car) {
    for (size_t leg = 0; leg < 300 && shard_of(CarId{car}) == kShard; ++leg)
      legs.emplace_back(count(0, Side::kCar, 10, 0, 1 + leg / 30, CarId{car})).key.site = site(1 + leg % 30);
  }
  save(legs);
  size_t lines_max = 0;
  const AskSite measuring = [&](SiteId home, const Question& question) {
    return city_.ask()(home, question).map([&](Answer answer) {
      size_t lines = 0;
      for (const Answer::CarDay& each : answer.car_days) lines += each.lines.size();
      lines_max = std::max(lines_max, lines);
      return answer;
    });
  };
  EXPECT_THAT(
      BillsSeen::load(folder_ / "seen")->find_shortfall(today_, layout_, {}, kShard, measuring).value(),
      testing::ElementsAre(std::pair(day(0), 100)));
  EXPECT_LT(lines_max, 3000);
}

TEST_F(EarlierBills, AnotherCarsLateBytesHideNoLossInADayThatIsLongOver) {
  uint32_t other = raw(kCar) + 1;
  while (shard_of(CarId{other}) != kShard) ++other;
  today_ = day(20);
  save({count(0, Side::kCar, 70, 0)});
  for (int twice = 0; twice < 2; ++twice) EXPECT_EQ(lacking(), 0);
  Rows both = back_up();
  lose_every_disk_and_restore(city_, {});
  save({count(0, Side::kCar, 100, 0, 2, CarId{other})});
  EXPECT_EQ(lacking(), 70);
  close_now(0);
  EXPECT_EQ(lacking(), 70);
  add(both, back_up());
  lose_every_disk_and_restore(city_, both);
  for (int twice = 0; twice < 2; ++twice) EXPECT_EQ(lacking(), 0);
  EXPECT_THAT(read_file(folder_ / "seen").value(), testing::Not(testing::HasSubstr("cars")));
}

class KnownBugOfEarlierBills : public EarlierBills {};

TEST_F(KnownBugOfEarlierBills, LateStreamsHideALostOneInAnOpenDayThatIsLongOver) {
  today_ = day(2);
  const uint64_t found = lacking_when_a_stream_is_replaced(1);
  known_bug([&] { EXPECT_EQ(found, 70); });
}

TEST_F(EarlierBills, LostAdjustmentsAreMissedWhicheverDaysAreClosed) {
  today_ = day(9);
  for (const int on : {0, 2, 4}) close_now(on);
  const Rows backup = back_up();
  save({count(0, Side::kCar, 100, 0), count(2, Side::kCar, 20, 0)});
  close_now(3);
  EXPECT_EQ(lacking(), 0);
  lose_every_disk_and_restore(city_, backup);
  EXPECT_EQ(lacking(1, 1), 100);
  EXPECT_EQ(lacking(3, 3), 20);
}

TEST_F(EarlierBills, LostAdjustmentsAreMissedAfterADayWasClosedTwice) {
  save({count(0, Side::kCar, 100, 0)});
  close_now(0);
  Rows both = back_up();
  lose_every_disk_and_restore(city_, {});
  close_now(0);
  add(both, back_up());
  lose_every_disk_and_restore(city_, both);
  save({count(0, Side::kCar, 130, 0)});
  EXPECT_EQ(lacking(), 0);
  lose_every_disk_and_restore(city_, both);
  EXPECT_EQ(lacking(), 30);
}

TEST_F(EarlierBills, AnAdjustmentThatALaterStatementOfItsOwnDayTakesOverIsNoLoss) {
  close_now(0);
  Rows both = back_up();
  lose_every_disk_and_restore(city_, {});
  save({count(0, Side::kCar, 100, 0)});
  close_now(0);
  const Rows later = back_up();
  lose_every_disk_and_restore(city_, both);
  save({count(0, Side::kCar, 100, 0)});
  EXPECT_EQ(lacking(), 0);
  add(both, later);
  lose_every_disk_and_restore(city_, both);
  EXPECT_EQ(total(1, 1).adjustment, 0);
  EXPECT_EQ(lacking(), 0);
}

TEST_F(EarlierBills, ADayThatIsClosedAgainExcusesOnlyWhatItsNewStatementTakesOver) {
  int on = 0;
  for (const uint64_t again : {100, 60, 110}) {
    const Rows before = back_up();
    save({count(on, Side::kCar, 100, 0)});
    close_now(on);
    Rows both = back_up();
    save({count(on, Side::kCar, 130, 0)});
    EXPECT_EQ(lacking(on + 1, on + 1), 0);
    lose_every_disk_and_restore(city_, before);
    save({count(on, Side::kCar, again, 0)});
    close_now(on);
    add(both, back_up());
    lose_every_disk_and_restore(city_, both);
    EXPECT_EQ(lacking(on + 1, on + 1), again == 110 ? 20 : 30);
    save({count(on, Side::kCar, 130, 0)});
    for (int twice = 0; twice < 2; ++twice) EXPECT_EQ(lacking(), 0);
    on += 10;
  }
}

TEST_F(EarlierBills, UndatedBytesThatOnlyARivalStatementHasAreNoLoss) {
  save({count(0, Side::kCar, 100, 0)});
  const Rows before = back_up();
  save({count(kUndated, Side::kCar, 7, 0)});
  EXPECT_EQ(lacking(), 0);
  close_now(0);
  city_.run_for(25s);
  EXPECT_EQ(lacking(), 0);
  Rows both = back_up();
  lose_every_disk_and_restore(city_, before);
  close_now(0);
  add(both, back_up());
  lose_every_disk_and_restore(city_, both);
  EXPECT_EQ(total(1, 1).adjustment, 7);
  EXPECT_EQ(lacking(), 0);
}

TEST_F(EarlierBills, LostAdjustmentsAreStillMissedOnceLaterDaysAreClosed) {
  close_now(0);
  const Rows backup = back_up();
  save({count(0, Side::kCar, 100, 0)});
  EXPECT_EQ(lacking(), 0);
  lose_every_disk_and_restore(city_, backup);
  for (const int on : {1, 2, 3}) close_now(on);
  EXPECT_EQ(lacking(), 100);
}

TEST_F(EarlierBills, ARestoreMakesUpADayThatWasClosedShort) {
  for (const int on : {0, 10}) {
    today_ = day(on);
    close_now(on);
    const Rows older = back_up();
    save({count(on, Side::kCar, 100, 0), count(on + 1, Side::kCar, 20, 0)});
    EXPECT_EQ(lacking(), 0);
    Rows later = back_up();
    lose_every_disk_and_restore(city_, older);
    close_now(on + 1);
    EXPECT_EQ(lacking(), 120);
    add(later, back_up());
    lose_every_disk_and_restore(city_, later);
    if (on > 0) close_now(on + 2);
    EXPECT_EQ(lacking(on + 1, on + 1), 0);
    EXPECT_EQ(lacking(), 0);
  }
}

TEST_F(EarlierBills, ABillOfADayThatWasMadeUpStillMissesWhatMadeItUp) {
  save({count(0, Side::kCar, 100, 0)});
  EXPECT_EQ(lacking(), 0);
  Rows both = back_up();
  lose_every_disk_and_restore(city_, {});
  close_now(0);
  const Rows closed_short = back_up();
  add(both, closed_short);
  lose_every_disk_and_restore(city_, both);
  EXPECT_EQ(lacking(0, 0), 0);
  lose_every_disk_and_restore(city_, closed_short);
  EXPECT_EQ(lacking(), 100);
}

TEST_F(EarlierBills, ABillOfAdjustmentsThatAStatementTookOverStillMissesThatStatement) {
  close_now(0);
  const Rows first = back_up();
  save({count(0, Side::kCar, 100, 0)});
  EXPECT_EQ(lacking(), 0);
  lose_every_disk_and_restore(city_, {});
  save({count(0, Side::kCar, 100, 0)});
  close_now(0);
  Rows both = back_up();
  add(both, first);
  lose_every_disk_and_restore(city_, both);
  EXPECT_EQ(lacking(1, 1), 0);
  lose_every_disk_and_restore(city_, first);
  EXPECT_EQ(lacking(), 100);
}

TEST_F(EarlierBills, ADayThatIsHalfClosedIsStillCompared) {
  save({count(0, Side::kCar, 60, 0)});
  const Rows older = back_up();
  save({count(0, Side::kCar, 100, 0), count(kUndated, Side::kCar, 7, 0)});
  EXPECT_EQ(lacking(), 0);
  const Rows whole = back_up();
  const BillsSeen earlier = BillsSeen::load(folder_ / "seen").value();
  for (const Rows* backup : {&older, &whole}) {
    lose_every_disk_and_restore(city_, *backup);
    const Row ballot = ballot_row(kShard, kFirstKeepingBallot, CloseStage::kPrepared, {day(0)}, true);
    ASSERT_TRUE(write_rows(layout_, kShard, std::array{ballot}, city_.ask()));
    ASSERT_FALSE(lines(0, 0));
    EXPECT_EQ(earlier.find_shortfall(today_, layout_, {}, kShard, city_.ask()).value().contains(day(0)),
              backup == &older);
  }
}

TEST_F(EarlierBills, AFileWithAnyByteChangedOrItsEndCutOffIsRefused) {
  close_now(0);
  save({count(0, Side::kCar, 20, 0), count(1, Side::kCar, 100, 0)});
  EXPECT_EQ(lacking(), 0);
  const std::string text = read_file(folder_ / "seen").value();
  const auto loads = [&](const std::string& other) {
    std::ofstream(folder_ / "other") << other;
    return BillsSeen::load(folder_ / "other").has_value();
  };
  EXPECT_TRUE(loads(text));
  for (size_t at = 0; at < text.size(); ++at) {
    std::string changed = text;
    changed[at] ^= 1;
    ASSERT_FALSE(loads(changed)) << at;
    ASSERT_FALSE(loads(text.substr(0, at))) << at;
  }
}

TEST_F(EarlierBills, UndatedBytesMayMoveToTheirCarsFirstDay) {
  close_now(0);
  save({count(kUndated, Side::kCar, 7, 0)});
  EXPECT_EQ(lacking(1, 1), 0);
  save({count(5, Side::kCar, 100, 0)});
  EXPECT_EQ(total(1, 1).adjustment, 0);
  EXPECT_EQ(lacking(1, 1), 0);
}

TEST_F(EarlierBills, UndatedBytesMayMoveOnButNotVanish) {
  close_now(0);
  save({count(0, Side::kCar, 100, 0)});
  const Rows backup = back_up();
  save({count(kUndated, Side::kCar, 7, 0)});
  EXPECT_EQ(total(1, 1).adjustment, 107);
  EXPECT_EQ(lacking(1, 1), 0);
  for (const int on : {3, 4, 1}) {
    close_now(on);
    EXPECT_EQ(total(1, 1).adjustment, 100);
    EXPECT_EQ(lacking(1, 1), 0);
    city_.run_for(25s);
    EXPECT_EQ(lacking(1, 1), 0);
  }
  lose_every_disk_and_restore(city_, backup);
  close_now(3);
  EXPECT_EQ(lacking(1, 1), 7);
}

TEST_F(EarlierBills, NoOrderOfEntriesClosesAndBillsRaisesADoubt) {
  for (uint64_t step = 1; step <= 150; ++step) {
    const int on = static_cast<int>(city_.entropy.next() % 12);
    const uint64_t stream = 1 + city_.entropy.next() % 3;
    const uint64_t choice = city_.entropy.next() % 12;
    if (choice == 0) close_now(on);
    if (choice == 1) today_ = day(on);
    if (choice > 1) save({count(choice < 5 ? kUndated : on, Side::kCar, step, 0, stream)});
    ASSERT_EQ(choice % 2 == 0 ? lacking() : lacking(on, on + 1), 0) << step;
  }
}

TEST_F(EarlierBills, NoDoubtIsLeftOnceEverythingIsRestoredWhateverWasClosedMeanwhile) {
  for_each_seed(6, [&](uint64_t seed) {
    city_.entropy = SeededEntropy(seed);
    std::filesystem::remove(folder_ / "seen");
    lose_every_disk_and_restore(city_, {});
    work(0, true);
    const Rows older = back_up();
    work(3, true);
    Rows all = back_up();
    lose_every_disk_and_restore(city_, older);
    for (int on = 0, end = static_cast<int>(city_.entropy.next() % 8); on < end; ++on) close_now(on);
    if (city_.entropy.next() % 2 == 0) work(3, false);
    add(all, back_up());
    lose_every_disk_and_restore(city_, all);
    if (read_doubts(layout_, {.car = kCar}, city_.ask())->warning().empty()) work(6, true);
  });
}

}  // namespace
}  // namespace sidelink::ledger
