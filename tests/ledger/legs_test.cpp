#include "ledger/rows/legs.h"

#include "ledger/closing_city.h"

namespace sidelink::ledger {
namespace {

std::vector<Row> any_entries(Entropy& entropy) {
  const auto any = [&] { return entropy.next() % 3 == 0 ? 0 : entropy.next() >> entropy.next() % 64; };
  std::vector<Row> rows;
  for (uint64_t left = entropy.next() % 60; left > 0; --left) {
    const Side side =
        std::array{Side::kCar, Side::kRelay, Side::kUnbilled, Side::kCarriedOn}[entropy.next() % 4];
    LedgerEntry entry{
        {kCar, make_stream_id(day(3), any()), static_cast<SiteId>(any()), side, WriterId{any()}},
        any(),
        any()};
    for (const auto count : kVideoCounts) entry.video.*count = any();
    rows.push_back(to_row(entry));
  }
  normalize(rows);
  return rows;
}

TEST(Legs, AnyEntriesComeBackExactlyAndNoneFromAPart) {
  SeededEntropy entropy(1);
  const RowKey key = car_day_key(kShard, Section::kLegs, day(3), kCar);
  for (int round = 0; round < 500; ++round) {
    const std::vector<Row> entries = any_entries(entropy);
    const Bytes packed = pack_legs(entries);
    ASSERT_EQ(unpack_legs(key, packed), entries) << round;
    ASSERT_THAT(unpack_legs(key, ByteView(packed).first(entropy.next() % packed.size())), testing::IsEmpty());
  }
}

// Relays keep these bytes for good. A change of them needs a new section.
TEST(Legs, TheFormatStaysAsReleased) {
  std::vector<Row> entries{to_row(count(3, Side::kCar, 1000, 700)), to_row(count(3, Side::kRelay, 990, 710))};
  entries[0].video = Video{.due = 30, .shown = 28, .missed_cap = 2};
  EXPECT_EQ(pack_legs(entries), (Bytes{139, 223, 31,  0,   0,   0,   0,   0,  176, 32,  233, 43,
                                       244, 175, 120, 221, 135, 155, 175, 75, 233, 109, 110, 4}));
}

}  // namespace
}  // namespace sidelink::ledger
