// Closing days: the statement, late bytes, and a seeded search through stops, races and lost disks.
#include <gmock/gmock.h>

#include <deque>
#include <thread>

#include "ledger/city_steps.h"
#include "ledger/closing_city.h"
#include "ledger/open_store.h"
#include "ledger/seeds.h"
#include "ledger/sqlite/backup.h"
#include "ledger/sqlite/close.h"
#include "ledger/whole_reads.h"
#include "support/scratch_folder.h"

namespace sidelink::ledger {
namespace {

using testing::HasSubstr;

TEST_F(Closing, AStatementHasTheDaysFiguresWithoutItsEntries) {
  std::vector<LedgerEntry> entries;
  for (uint64_t i = 0; i < 600; ++i) {
    LedgerEntry& entry = entries.emplace_back(count(0, Side(i % 3), 1000 * i, 900'000 - 77 * i, i % 7));
    entry.key.site = site(i % 61);
    if (entry.key.side == Side::kCar) entry.video = {30 * i, 29 * i, i, 500'000 * i};
  }
  save(entries);
  std::array before{lines(0, 0).value(), lines(0, 0, {}).value()};
  for (std::vector<BillLine>& bill : before) {
    EXPECT_EQ(sum_of(bill).open, sum_of(bill).billed.total());
    for (BillLine& line : bill) line.open = 0;
  }
  close(0, 0);
  EXPECT_EQ(rows_held(Section::kEntries, 0), 0);
  EXPECT_EQ(lines(0, 0).value(), before[0]);
  EXPECT_EQ(lines(0, 0, {}).value(), before[1]);
  EXPECT_THAT(read_bill(layout_, {.site = site(9)}, kBySite, city_.ask()).value(),
              testing::ElementsAre(before[0].at(9)));
}

TEST_F(Closing, LateBytesAreOneAdjustmentOfTheLargerCountInTheNextOpenDay) {
  save({count(0, Side::kRelay, 2000, 981)});
  close(0, 1);
  const BillLine closed = total(0, 1);
  EXPECT_EQ(closed.unreported, 1);

  for (int repeat = 0; repeat < 2; ++repeat) {
    save({count(0, Side::kCar, 15'639, 500)});
    EXPECT_EQ(total(2, 2).billed, (Traffic{13'639, 0}));
    EXPECT_EQ(total(2, 2).adjustment, 13'639);
    EXPECT_EQ(total(0, 9).billed.total(), 16'620);
    close(2, 2);
  }
  EXPECT_EQ(rows_held(Section::kEntries, 0), 0);

  // Another run of the car adds to the car's count, which only now passes the relay's.
  LedgerEntry other_run = count(0, Side::kCar, 0, 500);
  other_run.key.writer = WriterId{2};
  save({other_run});
  EXPECT_EQ(total(3, 3).billed, (Traffic{0, 19}));
  EXPECT_EQ(total(0, 1), closed);
}

// The city grows to ten sites, and then loses a home of the shard each day, so former homes get it back.
TEST_F(Closing, StatementsAndAdjustmentsOutlastChangesOfSites) {
  std::vector<SiteId> sites = first_sites(5);
  std::vector<LedgerEntry> sent;
  std::vector<BillLine> stated;
  for (int on = 0; on < 14; ++on) {
    sent.push_back(count(on, Side::kCar, 1000, 0));
    if (on > 0) sent[on - 1] = count(on - 1, Side::kCar, 1010, 0);
    const Ticket ticket = city_.submit(sites.front(), sent);
    ASSERT_TRUE(city_.run_until([&] { return city_.saved(ticket); }, 5s));

    if (on < 5 || on > 11) {
      sites.push_back(site(city_.nodes.size()));
    } else {
      const SiteId retired = Layout(sites).homes(kShard).front();
      city_.stop(retired);
      std::erase(sites, retired);
    }
    const Layout layout(sites);
    give_file(city_, sites);
    city_.run_for(5s);
    ASSERT_TRUE(city_.all_ready());

    const auto read = [&](int last) {
      return read_bill(layout, {day(0), day(last), kCar}, kBySite, city_.ask()).value();
    };
    EXPECT_EQ(read(on - 1), stated) << "day " << on;
    EXPECT_EQ(sum_of(read(99)).billed.up, 1000 + 1010 * on) << "day " << on;
    ASSERT_TRUE(close_days(layout, kShard, std::array{day(on)}, city_.entropy, city_.ask()).value());
    ASSERT_TRUE(mark_archived(layout, kShard, std::array{day(on)}, city_.ask()));
    stated = read(on);
    city_.run_for(on % 2 * 12s);
  }
}

TEST_F(Closing, AStatementAndAnAdjustmentOutlastARecoveryWithoutOneSite) {
  save({count(0, Side::kCar, 10, 0)});
  const MemoryDisk before_the_close = city_.nodes[site(1)].disk;
  close(0, 0);
  save({count(0, Side::kCar, 25, 0)});
  const std::vector<BillLine> bill = lines(0, 1).value();

  const std::array missing{site(0)};
  for (const SiteId id : first_sites(5)) city_.stop(id);
  city_.nodes[site(1)].disk = before_the_close;
  for (size_t i = 1; i < 5; ++i) ASSERT_TRUE(city_.start(site(i)));
  city_.run_for(5s);
  EXPECT_FALSE(lines(0, 1));
  for (size_t i = 1; i < 5; ++i) ASSERT_TRUE(city_.nodes[site(i)].replica->write_off(missing));
  city_.run_for(5s);
  EXPECT_EQ(lines(0, 1).value(), bill);
  close(1, 1);
  ASSERT_TRUE(city_.start(site(0)));
  city_.run_for(25s);
  EXPECT_EQ(total(0, 9).billed.up, 25);
}

TEST_F(Closing, ACarThatStaysParkedIsJudgedExactlyHoweverLong) {
  save({count(0, Side::kCar, 10, 0), count(0, Side::kRelay, 15, 0)});
  close(0, 200);
  save({count(0, Side::kCar, 100, 0)});
  EXPECT_EQ(total(201, 201).adjustment, 85);
}

bool writes_to(Section section, const Question& question) {
  if (question.want == Question::Want::kPut) return is_packed(section);
  return question.want == Question::Want::kWrite && question.rows.front().key.section() == section;
}

LedgerEntry undated(uint64_t up) {
  LedgerEntry entry = count(0, Side::kCar, up, 0);
  entry.key.stream = on_day(entry.key.stream, kNoDay);
  return entry;
}

// A closer of days 1 and 3 outbids a slow closer of day 1, whose statement a third one then decides after
// all.
TEST_F(Closing, UndatedBytesAreBilledOnceThoughAnOutbidStatementIsDecided) {
  close(0, 0);
  save({undated(146)});
  std::vector<std::pair<SiteId, Question>> delayed;
  bool stated = false;
  const AskSite slow = [&](SiteId home, const Question& question) -> Result<Answer> {
    stated = stated || writes_to(Section::kStatements, question);
    if (!stated || !writes_to(Section::kBallots, question)) return city_.ask()(home, question);
    delayed.emplace_back(home, question);
    return fail("timed out");
  };
  ASSERT_FALSE(close_days(layout_, kShard, std::array{day(1)}, city_.entropy, slow));
  ASSERT_FALSE(delayed.empty());
  close(2, 2);

  save({count(3, Side::kCar, 1000, 0)});
  const AskSite overtaken = [&](SiteId home, const Question& question) {
    if (writes_to(Section::kStatements, question) && !delayed.empty()) {
      for (const auto& [to, write] : std::exchange(delayed, {})) EXPECT_TRUE(city_.ask()(to, write));
      close(1, 1);
    }
    return city_.ask()(home, question);
  };
  ASSERT_TRUE(close_days(layout_, kShard, std::array{day(1), day(3)}, city_.entropy, overtaken).value());
  EXPECT_EQ(total(1, 1).billed.up, 146);
  EXPECT_EQ(total(0, 9).billed.up, 1146);
}

TEST_F(Closing, AStatementThatLostIsDroppedWithItsLegs) {
  save({count(0, Side::kCar, 10, 0)});
  bool stated = false;
  const AskSite stopping = [&](SiteId home, const Question& question) -> Result<Answer> {
    if (stated && writes_to(Section::kBallots, question)) return fail("stopped");
    stated = stated || writes_to(Section::kStatements, question);
    return city_.ask()(home, question);
  };
  ASSERT_FALSE(close_days(layout_, kShard, std::array{day(0)}, city_.entropy, stopping));
  ASSERT_GE(rows_held(Section::kLegs, 0), 3);
  close(0, 0);
  city_.run_for(60s);
  EXPECT_EQ(rows_held(Section::kLegs, 0), 5);
  EXPECT_EQ(rows_held(Section::kStatements, 0), 5);
}

TEST_F(Closing, AQueryIsUnsureOfADayThatWasLeftHalfClosed) {
  save({count(0, Side::kCar, 10, 0), count(1, Side::kCar, 5, 0)});
  int writes = 0;
  const AskSite stopping = [&](SiteId home, const Question& question) -> Result<Answer> {
    if (question.want == Question::Want::kWrite && ++writes > 3) return fail("stopped");
    return city_.ask()(home, question);
  };
  ASSERT_FALSE(close_days(layout_, kShard, std::array{day(0)}, city_.entropy, stopping));
  EXPECT_THAT(lines(0, 1).error().message, HasSubstr("`sidelink ledger close 2027-07-01`"));
  EXPECT_EQ(total(1, 1).billed.up, 5);
  close(0, 0);
  EXPECT_EQ(total(0, 1).billed.up, 15);
}

TEST_F(Closing, AnEntryThatMissedAHalfClosedDayIsNotTakenForARepeatWhenThatIsFinishedLate) {
  const AskSite never_deciding = [&](SiteId home, const Question& question) -> Result<Answer> {
    if (!question.rows.empty() && ClosedDays(question.rows).closed(day(0))) return fail("stopped");
    return city_.ask()(home, question);
  };
  ASSERT_FALSE(close_days(layout_, kShard, std::array{day(0)}, city_.entropy, never_deciding));
  for (int on = 0; on < 5; ++on) save({count(on, Side::kCar, 10, 0)});
  close(1, 12);
  close(0, 0);
  EXPECT_EQ(total(13, 13).adjustment, 10);
}

TEST_F(Closing, TheArchiveKeepsTheStreamsAndRestoresTheStatement) {
  const ScratchFolder folder;
  const auto connect = [&] {
    return
        [ask = city_.ask(), mutex = std::make_shared<std::mutex>()](SiteId home, const Question& question) {
          const std::scoped_lock lock(*mutex);
          return ask(home, question);
        };
  };
  save({count(0, Side::kCar, 10, 0), count(0, Side::kCar, 3, 0, 2), count(1, Side::kCar, 20, 0),
        count(2, Side::kCar, 40, 0)});
  ASSERT_TRUE(write_backup(folder / "open.db", [&](const RowSink& take) {
    return read_sections(layout_, {}, city_.ask(), take);
  }));
  EXPECT_EQ(days_to_close(layout_, day(3), connect()).value().days,
            (std::vector{day(0), day(1), day(2), day(3)}));
  EXPECT_THAT(close_and_archive(layout_, day(0), day(9), folder / "open.db", connect).error().message,
              HasSubstr("is not the archive"));
  EXPECT_TRUE(close_and_archive(layout_, day(0), day(9), folder / "archive.db", connect).value());
  EXPECT_FALSE(close_and_archive(layout_, day(0), day(9), folder / "archive.db", connect).value());
  EXPECT_EQ(days_to_close(layout_, day(10), connect()).value().days, std::vector{day(10)});
  close(10, 10);
  EXPECT_EQ(lines(0, 0, {}).value().size(), 2);
  EXPECT_EQ(bill_from_backup(folder / "archive.db", {}, kBySite).value(), lines(0, 9).value());
  EXPECT_EQ(bill_from_backup(folder / "archive.db", {day(0), day(0)}, {}).value().size(), 2);

  for (const char* name : {"open.db", "archive.db", "open.db"})
    ASSERT_TRUE(restore_all(folder / name, folder / "relay"));
  EXPECT_EQ(bill_from_backup(folder / "relay" / "ledger.db", {}, kBySite).value(), lines(0, 9).value());
  OpenStore store(folder / "relay");
  const std::array entries{branch(shard_range(kShard).first, Level::kSection)};
  for (const auto deadline = std::chrono::steady_clock::now() + 60s; !rows_in(*store, entries).empty();) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    store.run({.rows = {}});
  }
}

TEST_F(Closing, AnOldDayIsDueToBeClosedOnceItHasAnAdjustment) {
  std::mutex mutex;
  const AskSite ask = [&](SiteId home, const Question& question) {
    const std::scoped_lock lock(mutex);
    return city_.ask()(home, question);
  };
  close(0, 0);
  EXPECT_THAT(days_to_close(layout_, day(400), ask).value().days, testing::Not(testing::Contains(day(1))));
  save({count(0, Side::kCar, 10, 0)});
  EXPECT_THAT(days_to_close(layout_, day(400), ask).value().days, testing::Contains(day(1)));
}

TEST_F(Closing, TheDaysOfAMonthBeforeItsFirstBytesAreDueOnce) {
  std::mutex mutex;
  const AskSite ask = [&](SiteId home, const Question& question) {
    const std::scoped_lock lock(mutex);
    return city_.ask()(home, question);
  };
  ASSERT_EQ(to_string(day(0)), "2027-07-01");
  save({count(3, Side::kCar, 100, 0)});
  const DaysDue due = days_to_close(layout_, day(3), ask).value();
  EXPECT_EQ(due.unused, (std::vector{day(0), day(1), day(2)}));
  EXPECT_EQ(due.days, std::vector{day(3)});
  close(0, 2);
  EXPECT_THAT(days_to_close(layout_, day(3), ask).value().unused, testing::IsEmpty());
}

TEST_F(Closing, TheOldestOpenDayIsTheFirstWithEntriesOrWithoutItsArchive) {
  const auto oldest = [&] { return oldest_open_day(*city_.nodes[site(0)].store, ~ShardSet()).value(); };
  EXPECT_EQ(oldest(), std::nullopt);
  save({count(0, Side::kCar, 1, 0), count(5, Side::kCar, 1, 0)});
  close(0, 0, false);
  EXPECT_EQ(oldest(), day(0));
  close(0, 0);
  save({count(0, Side::kCar, 2, 0)});
  EXPECT_EQ(oldest(), day(5));
}

// Writers, readers and closers of one shard cut in on each other between any two questions, while disks are
// lost.
class ClosingStorm {
 public:
  explicit ClosingStorm(uint64_t seed) : city_(5, seed) {
    for (uint32_t car = 0; cars_.size() < 4; ++car) {
      if (shard_of(CarId{car}) == kShard) cars_.push_back(CarId{car});
    }
    city_.loss_percent = 10;
  }

  void run() {
    for (today_ = 0; today_ < kDays; ++today_) {
      for (int on = 0; diligent_ && on < today_ - 1; ++on) {
        if (!closed_.contains(day(on))) close(on, on);
      }
      for (int step = 0; step < 8; ++step) act();
    }
    calm_ = true;
    city_.loss_percent = 0;
    ASSERT_TRUE(city_.run_until([&] { return city_.all_ready(); }, 60s));
    std::vector<LedgerEntry> everything;
    Bill expected({false, false, false, false});
    for (const auto& [key, entry] : writers_.entries) {
      everything.push_back(entry);
      expected.add(to_row(entry));
    }
    const Ticket ticket = city_.submit(site(0), everything);
    ASSERT_TRUE(city_.run_until([&] { return city_.saved(ticket); }, 5s));
    for (int number = 0; number < kDays; ++number)
      ASSERT_TRUE(close_days(layout_, kShard, std::array{day(number)}, city_.entropy, ask()).value());
    for (const CarId car : std::span(cars_).first(3)) read(car, 0, kDays);
    const BillLine found = sum_of(read_bill(layout_, {}, kBySite, ask()).value());
    const BillLine all = expected.take().at(0);
    EXPECT_EQ(std::tie(found.billed, found.by_cars, found.by_relays),
              std::tie(all.billed, all.by_cars, all.by_relays));
    EXPECT_EQ(found.video, all.video);
  }

 private:
  static constexpr int kDays = 20;

  int draw(int bound) { return static_cast<int>(city_.entropy.next() % bound); }

  void act() {
    const int first = draw(3) == 0 ? draw(today_ + 1) : std::max(0, today_ - draw(3));
    const int last = std::min(today_, first + draw(3));
    const int kind = draw(10);
    if (kind < 4) write();
    if (kind == 4) lose_a_disk();
    if (kind == 5 || kind == 6) close(first, last);
    if (kind > 6) read(cars_[draw(3)], first, last + 1);
  }

  AskSite ask() {
    const int stop = draw(3) == 0 ? draw(80) : INT32_MAX;
    return [this, stop, asked = 0](SiteId home, const Question& question) mutable -> Result<Answer> {
      if (calm_) return city_.ask()(home, question);
      if (++asked > stop || draw(12) == 0) return fail("out of reach");
      if (depth_ < 2 && draw(10) == 0) {
        ++depth_;
        act();
        --depth_;
      }
      return city_.ask()(home, question);
    };
  }

  // Counts may grow at any time after their day, wait long to be submitted, and be repeated for ever.
  void write() {
    const CarId car = cars_[draw(4)];
    const Day on = car == cars_.back() && draw(2) == 0 ? kNoDay : day(today_ - draw(2) * draw(today_ + 1));
    const EntryKey key{car, make_stream_id(on, static_cast<uint64_t>(1 + draw(3)) << 16), site(draw(2)),
                       draw(5) == 0 ? Side::kCarriedOn : Side(draw(2)), WriterId(draw(3))};
    const LedgerEntry entry = writers_.add(key, draw(1000), draw(1000), draw(30));
    if (draw(5) > 0) submit({entry});
  }

  void submit(std::vector<LedgerEntry> entries) {
    if (!city_.acknowledged.empty())
      entries.push_back(to_entry(
          std::next(city_.acknowledged.begin(), draw(static_cast<int>(city_.acknowledged.size())))->second));
    const SiteId acceptor = site(draw(5));
    for (Ticket ticket = city_.submit(acceptor, entries);
         !city_.run_until([&] { return city_.saved(ticket); }, 2s);)
      ticket = city_.submit(site(draw(5)), entries);
  }

  void lose_a_disk() {
    ASSERT_TRUE(city_.run_until([&] { return city_.all_ready(); }, 60s));
    for (int lost = 0; lost < 2; ++lost) {
      const SiteId id = site(draw(5));
      city_.stop(id);
      MemoryDisk& disk = city_.nodes[id].disk;
      disk = draw(2) == 0 ? MemoryDisk{} : std::exchange(old_disks_[id], disk);
      ASSERT_TRUE(city_.start(id));
    }
    if (draw(4) > 0) city_.run_until([&] { return city_.all_ready(); }, 60s);
  }

  void close(int first, int last) {
    std::vector<Day> days;
    for (int number = first; number <= last; ++number) days.push_back(day(number));
    if (!close_days(layout_, kShard, days, city_.entropy, ask()).value_or(false)) return;
    for (const Day closed : days) closed_.insert(closed);
    (void)mark_archived(layout_, kShard, days, ask());
  }

  void read(CarId car, int first, int last) {
    const std::map<std::pair<CarId, Day>, BillLine> earlier = answered_;
    const std::set<Day> closed = closed_;
    const auto lines =
        read_bill(layout_, {day(first), day(last), car}, {.stream = false, .site = false}, ask());
    ASSERT_TRUE(lines || !calm_);
    if (!lines) return;
    for (Day on = day(first); on <= day(last); on += kOneDay) {
      const auto found = std::ranges::find(*lines, on, &BillLine::day);
      const BillLine line = found == lines->end() ? BillLine{} : *found;
      if (const auto was = earlier.find({car, on}); was != earlier.end()) {
        EXPECT_GE(line.billed.up, was->second.billed.up) << to_string(on);
        EXPECT_GE(line.billed.down, was->second.billed.down) << to_string(on);
      }
      answered_[{car, on}] = line;
      if (closed.contains(on) || (line.billed.total() > 0 && line.open == 0)) {
        EXPECT_EQ(statements_.try_emplace({car, on}, line).first->second, line) << to_string(on);
      }
    }
  }

  ModelCity city_;
  const Layout layout_{first_sites(5)};
  std::vector<CarId> cars_;  // the last has undated bytes, whose day may move until they are closed
  Writers writers_;
  const bool diligent_ = draw(2) == 0;  // old days are closed
  int today_ = 0;
  int depth_ = 0;
  bool calm_ = false;
  std::map<SiteId, MemoryDisk> old_disks_;
  std::set<Day> closed_;
  std::map<std::pair<CarId, Day>, BillLine> answered_, statements_;
};

// A closer on a thread of its own, which asks one question each time that it is let.
class SteppedCloser {
 public:
  SteppedCloser(const Layout& layout, const AskSite& ask, uint64_t seed)
      : thread_([this, &layout, ask, seed] {
          SeededEntropy entropy(seed);
          const AskSite stepping = [&](SiteId home, const Question& question) {
            paused_.release();
            let_.acquire();
            return ask(home, question);
          };
          EXPECT_TRUE(close_days(layout, kShard, std::array{day(0)}, entropy, stepping));
          done_ = true;
          paused_.release();
        }) {
    paused_.acquire();
  }

  void step() {
    if (done_) return;
    let_.release();
    paused_.acquire();
  }
  bool done() const { return done_; }

 private:
  std::binary_semaphore let_{0}, paused_{0};
  bool done_ = false;
  std::jthread thread_;
};

TEST(ClosingModel, ClosersThatTakeTurnsAtRandomGiveOneStatement) {
  const Layout layout(first_sites(3));
  for (uint64_t seed = 1; seed <= 100 && !HasFailure(); ++seed) {
    SeededEntropy entropy(seed);
    std::array<MemoryDisk, 3> disks;
    std::deque<MemoryStore> stores(disks.begin(), disks.end());
    const AskSite ask = [&](SiteId home, const Question& question) {
      MemoryStore& store = stores[raw(home)];
      return answer_or_save(store, question);
    };
    std::deque<SteppedCloser> closers;
    for (int i = 0; i < 2; ++i) closers.emplace_back(layout, ask, entropy.next());
    std::optional<BillLine> statement;
    for (uint64_t bytes = 1; !std::ranges::all_of(closers, &SteppedCloser::done); ++bytes) {
      EXPECT_TRUE(write_rows(layout, kShard, std::array{to_row(count(0, Side::kCar, bytes, 0))}, ask));
      SteppedCloser& closer = closers[entropy.next() % 2];
      for (uint64_t steps = entropy.next() % 8; steps > 0; --steps) closer.step();
      const auto lines = read_bill(layout, {day(0), day(0), kCar}, kBySite, ask);
      if (!lines || (!statement && sum_of(*lines).open > 0)) continue;
      if (!statement) statement = sum_of(*lines);
      EXPECT_EQ(sum_of(*lines), statement) << "seed " << seed;
    }
    EXPECT_TRUE(statement) << "seed " << seed;
  }
}

TEST(ClosingModel, NoStatementChangesNoTotalFallsAndEveryByteIsBilledOnce) {
  for_each_seed(12, [](uint64_t seed) { ClosingStorm(seed).run(); });
}

}  // namespace
}  // namespace sidelink::ledger
