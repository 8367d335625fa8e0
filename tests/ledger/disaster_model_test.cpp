// Two seeded searches past the ledger's cover. LEDGER_SEEDS="first count" searches further.
#include "ledger/city_steps.h"
#include "ledger/closing_city.h"
#include "ledger/seeds.h"

namespace sidelink::ledger {
namespace {

// Each day, any number of disks are emptied, put back or missing, perhaps while a site is added or retired.
// One relay always keeps its disk. A bill without a doubt must have every acknowledged entry.
class Disasters {
 public:
  explicit Disasters(uint64_t seed)
      : city_(3 + mix(seed) % 6, seed), sites_(first_sites(city_.nodes.size())) {}

  void run() {
    ASSERT_TRUE(comes_up(city_, 5s));
    for (today_ = 0; today_ < 2 && !testing::Test::HasFailure(); ++today_) {
      city_.wall = day(today_);
      city_.run_for(1s);
      write_while_some_are_cut_off();
      if (draw(3) == 0) change_sites();
      strike();
      check();
      for (const SiteId id : std::exchange(missing_, {})) start(id, draw(4) == 0);
      if (!retired_.empty()) do_without_the_absent();
      ASSERT_TRUE(city_.run_until([&] { return settled(); }, 20s)) << city_.describe();
      if (draw(4) == 0) city_.run_for(22s);
      check();
    }
  }

 private:
  static constexpr uint32_t kCars = 8;

  size_t draw(size_t bound) { return city_.entropy.next() % bound; }
  SiteId any_site() { return sites_[draw(sites_.size())]; }
  bool settled() {
    return city_.all_ready() &&
           std::ranges::none_of(sites_, [&](SiteId id) { return city_.nodes[id].replica->status().moving; });
  }

  void start(SiteId id, bool empty) {
    if (empty) city_.nodes[id].disk = {};
    city_.nodes[id].file = file_;
    ASSERT_TRUE(city_.start(id));
  }

  // The copies are from before the others last heard of those disks.
  void write_while_some_are_cut_off() {
    for (const SiteId id : sites_) copies_[id] = city_.nodes[id].disk;
    for (const SiteId id : sites_) {
      ASSERT_TRUE(city_.start(id));
    }
    ASSERT_TRUE(comes_up(city_, 5s));
    city_.run_for(1s);
    for (size_t cut = draw(3); cut > 0; --cut) cut_off(city_, any_site(), true);
    for (uint32_t car = 0; car < kCars; ++car)
      city_.submit(any_site(), {count(today_, Side::kCar, 10, 0, 1, CarId{car})});
    city_.run_for(300ms);
    for (const SiteId id : sites_) city_.stop(id);
    city_.run_for(100ms);
    city_.links.clear();
  }

  void change_sites() {
    if (sites_.size() > 3 && draw(2) == 0) {
      retired_.push_back(any_site());
      std::erase(sites_, retired_.back());
    } else {
      sites_.push_back(site(city_.nodes.size()));
    }
    file_ = city_.file_of(sites_);
    city_.nodes[sites_.back()].file = file_;
  }

  void strike() {
    const SiteId witness = sites_[draw(sites_.size() - 1)];
    const size_t harm = 1 + draw(4);
    for (const SiteId id : sites_) {
      const bool struck = id != witness && draw(5) < harm;
      const bool put_back = struck && copies_.contains(id) && draw(3) == 0;
      if (put_back) city_.nodes[id].disk = copies_[id];
      if (struck && !put_back && missing_.size() < 2 && draw(2) == 0) {
        missing_.push_back(id);
      } else {
        start(id, struck && !put_back);
      }
    }
    do_without_the_absent();
  }

  void do_without_the_absent() {
    std::vector<SiteId> absent = missing_;
    absent.insert(absent.end(), retired_.begin(), retired_.end());
    for (int round = 0; round < 12 && !city_.all_ready(); ++round) {
      city_.run_for(1s);
      const bool refused = std::ranges::any_of(sites_, [&](SiteId id) {
        return city_.nodes[id].replica && city_.nodes[id].replica->status().past_cover;
      });
      for (const SiteId id : sites_) {
        if (Replica* replica = city_.nodes[id].replica.get(); replica != nullptr && !absent.empty()) {
          ASSERT_TRUE(replica->write_off(absent, refused ? std::optional(city_.wall) : std::nullopt));
        }
      }
    }
  }

  // For as long as the real client waits for one home.
  void wait_while_moving(const Filter& filter) {
    const auto stands = [&] {
      const auto entries = read_entries(Layout(sites_), filter, city_.ask());
      return entries || entries.error().message.find(kMoving) == std::string::npos;
    };
    city_.run_until(stands, 3s);
  }

  void check() {
    for (uint32_t car = 0; car < kCars; ++car) {
      const Filter filter{day(today_), day(today_), CarId{car}};
      wait_while_moving(filter);
      const auto doubts = read_doubts(Layout(sites_), filter, city_.ask());
      const auto entries = read_entries(Layout(sites_), filter, city_.ask());
      ASSERT_TRUE((doubts && entries) || !missing_.empty());
      if (!doubts || !entries || !doubts->losses.empty()) continue;
      const bool acknowledged =
          city_.acknowledged.contains(to_key(count(today_, Side::kCar, 0, 0, 1, CarId{car}).key));
      ASSERT_GE(entries->size(), acknowledged ? 1 : 0) << "car " << car << " on day " << today_;
    }
  }

  ModelCity city_;
  std::vector<SiteId> sites_;
  Plan file_{sites_};
  std::vector<SiteId> retired_;  // and dead
  std::vector<SiteId> missing_;
  std::map<SiteId, MemoryDisk> copies_;
  int today_ = 0;
};

TEST(LedgerModel, PastTheCoverABillWithoutADoubtIsNeverLow) {
  for_each_seed(30, [](uint64_t seed) { Disasters(seed).run(); });
}

TEST(LedgerModel, PastTheCoverABillThatMeetsAMoveOnlyWaits) {
  for (const uint64_t seed : {510'000'181, 510'000'379, 510'001'196}) Disasters(seed).run();
}

// Three homes of one shard lose every disk, and get older copies back one at a time, while the timer closes
// days and late entries come. In the end each copy is restored, and every byte is billed once, or the bill
// says why not.
class Restores {
 public:
  // With `archives`, single days come back too, and are closed in any order.
  explicit Restores(uint64_t seed, bool archives = false) : entropy_(seed), archives_(archives) {}

  void run() {
    for (; today_ < kDays; ++today_) {
      for (int step = 0; step < 6 && !testing::Test::HasFailure(); ++step) {
        act();
        if (archives_) act_on_one_day();
      }
    }
    for (const MemoryDisk& copy : copies_) {
      for (size_t home = 0; home < disks_.size(); ++home) restore(home, copy);
    }
    for (const int last : {kDays, kDays + 1}) {
      ASSERT_TRUE(close_up_to(last, 3));
      const Filter filter{.car = kCar};
      const uint64_t billed = sum_of(read_bill(layout_, filter, kBySite, ask(3)).value()).billed.total();
      if (read_doubts(layout_, filter, ask(3)).value().unsettled.overbilled.empty()) {
        ASSERT_EQ(billed, sent());
      } else {
        ASSERT_GT(billed, sent());
      }
    }
  }

 private:
  static constexpr int kDays = 6;

  int draw(int bound) { return static_cast<int>(entropy_.next() % bound); }

  uint64_t sent() const {
    std::vector<Row> all;
    all.reserve(writers_.entries.size());
    for (const auto& [key, entry] : writers_.entries) all.push_back(to_row(entry));
    normalize(all);
    return sum_of(lines_of(all, kBySite)).billed.total();
  }

  AskSite ask(int down) {
    return [this, down](SiteId home, const Question& question) -> Result<Answer> {
      if (raw(home) == down) return fail("down");
      MemoryStore store(disks_[raw(home)]);
      return answer_or_save(store, question);
    };
  }

  void restore(size_t home, const MemoryDisk& copy) {
    for (const auto& [key, row] : copy.totals)
      merge(disks_[home].totals.try_emplace(key, row).first->second, row);
  }

  MemoryDisk back_up() {
    MemoryDisk all;
    for (const MemoryDisk& disk : disks_) {
      for (const auto& [key, row] : disk.totals) merge(all.totals.try_emplace(key, row).first->second, row);
    }
    return all;
  }

  bool close_up_to(int last, int down) {
    for (int on = 0; on <= last; ++on) {
      now_ += 1s;
      if (!close_days(layout_, kShard, std::array{day(on)}, entropy_, ask(down), now_).value_or(false))
        return false;
    }
    return true;
  }

  void act() {
    const int kind = draw(12);
    if (kind < 5) {
      const Day on = draw(6) == 0 ? kNoDay : day(draw(today_ + 1));
      const EntryKey key{kCar, make_stream_id(on, static_cast<uint64_t>(1 + draw(2)) << 16), site(0),
                         Side(draw(2)), WriterId{1}};
      ASSERT_TRUE(write_rows(layout_, kShard, std::array{to_row(writers_.add(key, draw(1000), draw(1000)))},
                             ask(draw(4))));
    }
    if (kind == 5 || kind == 6) close_up_to(today_ - 1, draw(4));
    if (kind == 7 || kind == 8) copies_.push_back(back_up());
    if (kind == 8) disks_ = {};
    if (kind == 9 && !copies_.empty()) restore(draw(3), copies_[draw(static_cast<int>(copies_.size()))]);
    if (kind == 10) (void)read_bill(layout_, {day(today_), day(today_), kCar}, kBySite, ask(draw(4)));
    if (kind == 11) {
      MemoryStore store(disks_[draw(3)]);
      for (int step = 0; step < 40; ++step) ASSERT_TRUE(store.save({}));  // each lets it sweep a little
    }
  }

  void act_on_one_day() {
    const Day on = day(draw(today_ + 1));
    if (draw(8) == 0) (void)close_days(layout_, kShard, std::array{on}, entropy_, ask(3), now_ += 1s);
    if (draw(2) == 0 && !copies_.empty()) {
      MemoryDisk archive = copies_[draw(static_cast<int>(copies_.size()))];
      absl::erase_if(archive.totals, [&](const auto& row) {
        const Section section = row.first.section();
        return section == Section::kEntries ||
               (section == Section::kBallots ? day_of_ballot(row.second) : row.first.day()) != on;
      });
      for (size_t home = 0; home < disks_.size(); ++home) restore(home, archive);
    }
    const auto lines = read_bill(layout_, {.car = kCar}, kBySite, ask(3));
    const auto doubts = read_doubts(layout_, {.car = kCar}, ask(3));
    if (lines && doubts && doubts->warning().empty()) {
      ASSERT_LE(sum_of(*lines).billed.total(), sent());
    }
  }

  SeededEntropy entropy_;
  const bool archives_;
  const Layout layout_{first_sites(3)};
  std::array<MemoryDisk, 3> disks_;
  std::vector<MemoryDisk> copies_;
  Writers writers_;
  WallTime now_{day(0)};
  int today_ = 0;
};

TEST(ClosingModel, WhateverIsClosedDuringARestoreEveryByteIsBilledOnce) {
  for_each_seed(300, [](uint64_t seed) { Restores(seed).run(); });
}

TEST(ClosingModel, WhicheverArchivesAreBackABillWithoutADoubtIsNeverHigh) {
  for_each_seed(300, [](uint64_t seed) { Restores(seed, true).run(); });
}

}  // namespace
}  // namespace sidelink::ledger
