// A car's copy of its relay's count, whatever the network loses or reorders.
#include "car/usage/relay_counts.h"

#include <gmock/gmock.h>

#include <random>

namespace sidelink::car {
namespace {

constexpr EntryKey kKey{CarId{1}, StreamId{2}, SiteId{3}, Side::kRelay, WriterId{4}};

uint64_t held_by(const RelayCounts& counts) {
  std::vector<LedgerEntry> entries;
  counts.add_held(entries);
  return entries.empty() ? 0 : entries.front().down;
}

TEST(RelayCounts, NeverPassWhatWasSentAndHaveAllUpToTheLastReply) {
  for (unsigned seed = 1; seed <= 200; ++seed) {
    std::mt19937 random(seed);
    std::vector<RelayCounts::Downlink> arriving;
    uint64_t sent = 0;
    for (uint32_t counter = 0; counter < 40; ++counter) {
      const RelayCounts::Downlink downlink{counter, 60 + random() % 1200,
                                           random() % 3 == 0 ? std::optional(sent) : std::nullopt};
      sent += downlink.bytes;
      const auto overtakes = static_cast<ptrdiff_t>(std::min<size_t>(random() % 4, arriving.size()));
      if (random() % 8 != 0) arriving.insert(arriving.end() - overtakes, downlink);
    }
    RelayCounts counts;
    for (const RelayCounts::Downlink& downlink : arriving) {
      counts.note_received(kKey, downlink, Instant{});
      ASSERT_GE(held_by(counts), downlink.told.value_or(0) + downlink.bytes) << "seed " << seed;
    }
    ASSERT_LE(held_by(counts), sent) << "seed " << seed;
  }
}

TEST(RelayCounts, OfQuestionsToManyRelaysInTurnStayFewAndPushOutNoOther) {
  RelayCounts counts;
  const auto at = [](uint16_t site, uint64_t session) {
    return EntryKey{kKey.car, kKey.stream, SiteId{site}, Side::kRelay, WriterId{session}};
  };
  counts.restore({at(20, 1), 0, 70});
  counts.note_received(at(21, 2), {0, 9000}, Instant{1h});
  for (uint16_t question = 0; question < 100; ++question) {
    counts.note_received(at(question % 9, 10 + question), {0, 73}, Instant{1h} + question * 5s);
    ASSERT_LE(counts.size(), 7);
  }
  std::vector<LedgerEntry> held;
  counts.add_held(held);
  for (const EntryKey& key : {at(20, 1), at(21, 2), at(0, 109), at(8, 108)})
    EXPECT_EQ(std::ranges::count(held, key, &LedgerEntry::key), 1);
}

TEST(RelayCounts, AreReportedOnceTheCarMovesOnAndHeldUntilAllIsSaved) {
  RelayCounts counts;
  counts.note_received(kKey, {5, 100, 1000}, Instant{});
  std::vector<wire::ReportEntry> report;
  counts.add_unsaved(report, kKey.writer, Instant{});
  EXPECT_THAT(report, testing::IsEmpty());
  counts.add_unsaved(report, WriterId{5}, Instant{});
  EXPECT_EQ(report.at(0).down, 1100);

  counts.note_received(kKey, {6, 200}, Instant{});
  counts.note_saved(kKey, 1100);
  EXPECT_EQ(held_by(counts), 1300);
  counts.note_saved(kKey, 1300);
  EXPECT_EQ(held_by(counts), 0);
}

}  // namespace
}  // namespace sidelink::car
