// Homes that are a continent apart, with shards as large as those of 400,000 cars.
#include <gmock/gmock.h>

#include "ledger/city_steps.h"

namespace sidelink::ledger {
namespace {

constexpr Duration kRoundTrip = 60ms;
constexpr size_t kCarsInAShard = 1560;

class FarHomes : public testing::Test {
 protected:
  void begin(size_t sites) {
    city_.emplace(sites, 1);
    for (const SiteId from : first_sites(sites)) {
      for (const SiteId to : first_sites(sites)) city_->links[{from, to}].delay = kRoundTrip / 2;
    }
    ASSERT_TRUE(comes_up(*city_, 5s));
    for (uint32_t car = 1; cars_.size() < kCarsInAShard; ++car) {
      if (shard_of(CarId{car}) == 0) cars_.push_back(car);
    }
  }

  void give_each_car(uint64_t streams) {
    for (const uint32_t car : cars_) {
      for (uint64_t stream = 1; stream <= streams; ++stream) {
        const Row row = to_row(entry_of(car, 50'000, 9000, mix(stream) >> 33));
        for (const SiteId home : homes()) city_->nodes[home].disk.totals[row.key] = row;
      }
    }
  }

  // Each car's entry changes once a second, and every 7 s it begins another. They bypass the city's checks
  // of each acknowledgement, which would read the whole shard.
  bool drive_until(const std::function<bool()>& done, Duration span) {
    for (const Instant end = city_->now + span; city_->now < end; city_->run_for(100ms)) {
      if (done()) return true;
      std::vector<LedgerEntry> entries;
      ++step_;
      for (size_t i = step_ % 10; i < cars_.size(); i += 10)
        entries.push_back(entry_of(cars_[i], step_, step_, mix((step_ / 10 + i) / 7 + 1000) >> 33));
      city_->submit_unchecked(homes().front(), entries);
    }
    return done();
  }
  void drive_for(Duration span) {
    drive_until([] { return false; }, span);
  }

  std::vector<SiteId> homes() const { return city_->nodes.at(site(0)).file->epoch(0).homes; }
  LedgerStatus status_of(SiteId id) const { return city_->nodes.at(id).replica->status(); }
  void expect_nothing_lost() {
    city_->check_everything();
    EXPECT_THAT(city_->violations, testing::IsEmpty());
  }

  std::optional<ModelCity> city_;
  std::vector<uint32_t> cars_;
  uint64_t step_ = 0;
};

// At one datagram for each round trip, it would take 100 s.
TEST_F(FarHomes, AMissingDayComesInAFewDozenRoundTrips) {
  begin(5);
  give_each_car(50);
  city_->loss_percent = 1;
  restart_empty(*city_, site(4));
  EXPECT_TRUE(comes_up(*city_, 60 * kRoundTrip));
  EXPECT_TRUE(std::ranges::includes(city_->nodes[site(4)].disk.totals, city_->nodes[site(0)].disk.totals,
                                    [](const auto& a, const auto& b) { return a.first < b.first; }));
}

TEST_F(FarHomes, ACopyFillsAThinLinkAndLeavesItsQueueShort) {
  constexpr uint64_t kBytesPerSecond = 2'500'000;
  begin(3);
  give_each_car(200);
  for (auto& [ends, link] : city_->links) link.bytes_per_s = kBytesPerSecond;
  const Instant began = city_->now;
  const size_t bytes_before = city_->bytes_sent;
  restart_empty(*city_, site(2));
  Duration queue_max{};
  const auto is_done = [&] {
    for (const auto& [ends, link] : city_->links) queue_max = std::max(queue_max, link.free_at - city_->now);
    return city_->all_ready();
  };
  ASSERT_TRUE(city_->run_until(is_done, 10s));
  const double least_s = static_cast<double>(city_->bytes_sent - bytes_before) / kBytesPerSecond;
  EXPECT_LT(to_seconds(city_->now - began), 1.25 * least_s + to_seconds(30 * kRoundTrip));
  EXPECT_LT(queue_max, 2 * kRoundTrip);
}

TEST(CopyWindow, GrowsAgainOnARouteThatHasBecomeLonger) {
  Window window;
  const auto answer = [&](Duration round_trip) {
    for (int i = 0; i < 300; ++i) window.note_answer(round_trip, 0s, window.size() / 4, window.size());
    return window.size();
  };
  const size_t open = answer(kRoundTrip);
  EXPECT_EQ(answer(2 * kRoundTrip), open);
}

TEST_F(FarHomes, OneThatWasAwayFor10sIsBackWithin3sWhileEveryCarStreams) {
  begin(5);
  give_each_car(10);
  drive_for(3s);
  const SiteId away = homes().back();
  city_->stop(away);
  drive_for(10s);
  ASSERT_TRUE(city_->start(away));
  EXPECT_TRUE(drive_until([&] { return status_of(away).ready(); }, 3s));
  expect_nothing_lost();
}

TEST_F(FarHomes, ALostSitesShardMovesWhileEveryCarStreams) {
  begin(6);
  give_each_car(10);
  const SiteId lost = homes().back();
  city_->stop(lost);
  for (const auto& [id, node] : city_->nodes) {
    if (node.replica) node.replica->set_heal_after(5s);
  }
  drive_for(5s);
  const Replica& first = *city_->nodes[homes().front()].replica;
  EXPECT_TRUE(drive_until([&] { return first.layout().shards_of(lost).none() && city_->all_ready(); }, 20s));
  expect_nothing_lost();
}

TEST_F(FarHomes, HomesThatFallBehindAreSentNothingTwice) {
  begin(5);
  for (auto& [id, node] : city_->nodes) node.store->set_sync_extra(300ms);
  drive_for(3s);
  const Counters before = status_of(homes().front()).counters;
  drive_for(5s);
  const Counters after = status_of(homes().front()).counters;
  EXPECT_GT(after.entries_saved - before.entries_saved, 4 * kCarsInAShard);
  EXPECT_EQ(after.writes_repeated, before.writes_repeated);
}

// Its key and totals alone take 23 bytes, at each of the 4.8 homes that are elsewhere.
TEST_F(FarHomes, AnEntryOfABusyRelayAmong30CostsLittleMoreThanItsOwnBytes) {
  constexpr size_t kRounds = 20;
  begin(30);
  const size_t bytes_before = city_->bytes_sent;
  for (size_t round = 0; round < kRounds; ++round, city_->run_for(50ms)) {
    std::vector<LedgerEntry> entries(kRoundEntriesFull);
    for (LedgerEntry& entry : entries) {
      const uint64_t stream = city_->entropy.next() >> 32;
      entry = entry_of(city_->entropy.next() % 400'000, 500'000, 100'000, stream);
      entry.key.writer = WriterId{city_->entropy.next()};
    }
    city_->submit_unchecked(site(0), entries);
  }
  city_->run_for(200ms);
  EXPECT_EQ(status_of(site(0)).counters.entries_saved, kRounds * kRoundEntriesFull);
  EXPECT_LT((city_->bytes_sent - bytes_before) / (kRounds * kRoundEntriesFull), 150);
}

TEST_F(FarHomes, AnEntryThatComesAgainCostsUnderHalfOfThat) {
  begin(5);
  const size_t bytes_at_first = city_->bytes_sent;
  city_->run_for(20s);
  const size_t when_idle = city_->bytes_sent - bytes_at_first;
  drive_for(3s);
  const auto [bytes, saved] = std::pair(city_->bytes_sent, status_of(homes().front()).counters.entries_saved);
  drive_for(20s);
  const uint64_t copies = 4 * (status_of(homes().front()).counters.entries_saved - saved);
  EXPECT_LT((city_->bytes_sent - bytes - when_idle) / copies, 14);
  expect_nothing_lost();
}

TEST_F(FarHomes, NumberedKeysSurviveLossDisorderAndRestartsOfEitherEnd) {
  begin(5);
  city_->loss_percent = 10;
  city_->duplicate_percent = 10;
  city_->jitter = 1500ms;
  for (const SiteId home : homes()) {
    drive_for(3s);
    ASSERT_TRUE(city_->start(home));
  }
  city_->loss_percent = 0;
  city_->jitter = 200us;
  ASSERT_TRUE(drive_until([&] { return city_->all_ready(); }, 20s));
  drive_for(2s);
  const Counters before = status_of(homes().front()).counters;
  drive_for(2s);
  EXPECT_EQ(status_of(homes().front()).counters.entries_saved - before.entries_saved, 2 * kCarsInAShard);
  EXPECT_EQ(status_of(homes().front()).counters.writes_repeated, before.writes_repeated);
  for (const auto& [id, node] : city_->nodes) {
    for (const auto& [key, row] : node.disk.totals) {
      if (key.section() != Section::kEntries) continue;
      ASSERT_TRUE(city_->submitted.contains(key));
      Row sent = city_->submitted.at(key);
      ASSERT_FALSE(merge(sent, row));
    }
  }
  expect_nothing_lost();
}

TEST_F(FarHomes, AWriteThatOneHomeHasLostIsRepeatedThoughAMajorityHasIt) {
  begin(5);
  drive_for(12s);
  ModelCity::Link& link = city_->links[{homes().front(), homes().back()}];
  link.cut = true;
  drive_for(100ms);
  link.cut = false;
  drive_for(600ms);
  city_->run_for(100ms);
  const auto entries_at = [&](SiteId home) {
    auto rows = city_->nodes[home].disk.totals;
    absl::erase_if(rows, [](const auto& row) { return row.first.section() != Section::kEntries; });
    return rows;
  };
  EXPECT_TRUE(entries_at(homes().back()) == entries_at(homes().front()));
}

TEST_F(FarHomes, OneThatWasCutOffIsPassedOverByBillsUntilItHasPulledWhatItMissed) {
  begin(5);
  drive_for(12s);
  const SiteId apart = homes().back();
  cut_off(*city_, apart, true);
  drive_for(6s);
  cut_off(*city_, apart, false);
  Question question =
      addressed(city_->newest_epoch(0), {.filter = {.car = CarId{cars_[0]}}, .live_apart = true});
  EXPECT_EQ(city_->ask()(apart, question).error().message, kPassedOver);
  EXPECT_TRUE(drive_until([&] { return city_->ask()(apart, question).has_value(); }, 25s));
  city_->run_for(500ms);
  EXPECT_EQ(city_->nodes[apart].disk.totals.size(), city_->nodes[homes().front()].disk.totals.size());

  drive_for(12s);
  cut_off(*city_, apart, true);
  drive_for(4s);
  question.last_resort = true;
  EXPECT_TRUE(city_->ask()(apart, question).has_value());
  expect_nothing_lost();
}

}  // namespace
}  // namespace sidelink::ledger
