// Replies of many datagrams.
#include "ledger/replica/pieces.h"

#include <gmock/gmock.h>

#include "ledger/model_city.h"
#include "ledger/seeds.h"

namespace sidelink::ledger {
namespace {

// Some cars have more live rows than a piece holds.
Page draw_page(Level level, Entropy& dice) {
  Page page{.more = dice.next() % 2 == 0};
  for (uint32_t car = 1, cars = 1 + dice.next() % 200; cars > 0; ++car) {
    if (shard_of(CarId{car}) != 0) continue;
    --cars;
    for (uint64_t rows = 1 + dice.next() % (dice.next() % 20 == 0 ? 90 : 3); rows > 0; --rows)
      page.rows.push_back(to_row(entry_of(car, dice.next() >> 20, 1, dice.next() >> 32)));
    if (level == Level::kCar)
      page.summaries.push_back({branch(page.rows.back().key, level).first, dice.next()});
  }
  normalize(page.rows);
  return page;
}

template <typename Item>
bool begins_with(const std::vector<Item>& all, const std::vector<Item>& part) {
  return std::ranges::mismatch(all, part).in2 == part.end();
}

TEST(Pieces, ThoseThatComeInAnyOrderJoinUpToTheFirstThatIsLost) {
  for_each_seed(300, [](uint64_t seed) {
    SeededEntropy dice(seed);
    const Level level = seed % 2 == 0 ? Level::kCar : Level::kEntry;
    const Page page = draw_page(level, dice);
    const ListRequest request{1, shard_range(0), level, static_cast<uint8_t>(1 + dice.next() % kPiecesMax)};
    std::vector<ListReply> pieces = cut_into_pieces(request, {1, level}, page);
    const size_t count = pieces.size();
    ASSERT_LE(count, request.pieces);
    const size_t lost = dice.next() % (2 * count);
    if (lost < count) pieces.erase(pieces.begin() + static_cast<ptrdiff_t>(lost));
    for (size_t i = 1; i < pieces.size(); ++i) std::swap(pieces[i], pieces[dice.next() % (i + 1)]);

    JoinedPieces joined(request.range.first);
    for (const ListReply& piece : pieces) {
      const Bytes bytes = encode({.body = piece});
      for (int copies = 0; copies < 2; ++copies) joined.add(std::get<ListReply>(decode(bytes).value().body));
    }
    ASSERT_EQ(joined.begun(), lost > 0);
    ASSERT_EQ(joined.ended(), lost >= count);
    const Page found = joined.take();
    ASSERT_TRUE(begins_with(page.summaries, found.summaries));
    ASSERT_TRUE(level == Level::kCar || begins_with(page.rows, found.rows));
    ASSERT_TRUE(std::ranges::includes(page.rows, found.rows, std::less{}, &Row::key, &Row::key));
    const bool whole = level == Level::kCar ? found.summaries == page.summaries : found.rows == page.rows;
    ASSERT_EQ(found.more, lost > 0 && (page.more || !whole));
    ASSERT_TRUE(whole || lost < count || count == request.pieces);
  });
}

}  // namespace
}  // namespace sidelink::ledger
