// The sums that release 0.5.0 kept in place of stamps.
#include <fmt/ranges.h>

#include <fstream>

#include "ledger/stamping_city.h"

namespace sidelink::ledger {
namespace {

struct OldSumsSeen : Stamps {
  // As release 0.5.0 wrote them.
  void note_old_sums(const std::map<int, uint64_t>& by_day, const std::string& finer = {}) {
    std::string text =
        "# Bytes that `sidelink ledger` has seen, by day and shard. A bill with fewer is unsure.\n";
    text += finer;
    for (const auto& [on, bytes] : by_day) {
      std::array<uint64_t, kShards> shards{};
      shards[kShard] = bytes;
      text += fmt::format("{} {}\n", to_string(day(on)), fmt::join(shards, " "));
    }
    std::ofstream(folder_ / "bills-seen.txt")
        << fmt::format("sha256 {:02x}\n", fmt::join(wire::sha256(bytes_of(text)), "")) << text;
  }
};

TEST_F(OldSumsSeen, ADoubtOfTheLastReleasesSumsOutlastsTheUpgrade) {
  save({count(0, Side::kCar, 10, 0), count(1, Side::kCar, 99, 0)});
  close_now(0);
  note_old_sums({{0, 10}, {1, 100}});
  EXPECT_FALSE(doubts(0, 0));
  EXPECT_TRUE(doubts(1, 1));
  name_the_day(1);
  EXPECT_TRUE(doubts(1, 1));
  EXPECT_FALSE(doubts(2, 99));
}

TEST_F(OldSumsSeen, TakeOverFromSumsThatAgree) {
  close_now(0);
  save({count(0, Side::kCar, 10, 0), count(1, Side::kCar, 100, 0)});
  note_old_sums({{0, 10}, {1, 100}});
  EXPECT_FALSE(doubts());
  std::ofstream(folder_ / "bills-seen.txt", std::ios::app) << "0";
  EXPECT_FALSE(StampsSeen::load(folder_ / "other"));
}

TEST_F(OldSumsSeen, LaterBytesHideNoLossFromTheLastReleasesFinerSums) {
  close_now(0);
  const LedgerEntry late = count(0, Side::kCar, 10, 0);
  const LedgerEntry own = count(1, Side::kCar, 100, 0);
  save({late, own, count(1, Side::kCar, 5000, 0, 2), count(kUndated, Side::kCar, 7, 0)});
  const auto stream = [](const LedgerEntry& entry) { return mix(mix(raw(entry.key.stream)) + raw(kCar)); };
  const auto line = [](const char* kind, int on, uint64_t first, uint64_t second) {
    return fmt::format("{} {} {} {} {}\n", kind, to_string(day(on)), kShard, first, second);
  };
  for (const uint64_t lost : {0, 1}) {
    for (const std::string& finer :
         {line("legs", 1, mix(stream(own)), 100 + lost), line("streams", 1, stream(own), 100 + lost),
          line("legs", 0, mix(stream(late)), 10 + lost), line("cars", 1, raw(kCar), 5100 + lost),
          line("adjustments", 1, 10 + lost, 7), line("adjustments", 1, 10, 7 + lost)}) {
      std::filesystem::remove(folder_ / "ours");
      note_old_sums({{1, 101}}, finer);
      EXPECT_EQ(doubts(), lost > 0) << finer;
    }
  }
}

TEST_F(OldSumsSeen, SumsThatFallShortPutTheOtherShardsInDoubtButNotTheirClosedDays) {
  const Shard other = kShard ^ 1;
  ASSERT_TRUE(close_days(layout_, other, std::array{day(0)}, city_.entropy, city_.ask()).value());
  note_old_sums({{1, 100}}, fmt::format("cars {} {} {} 100\n", to_string(day(1)), kShard, raw(kCar)));
  StampsSeen seen = StampsSeen::load(folder_ / "ours").value();
  EXPECT_TRUE(seen.look(layout_, kShard, city_.ask()).value().unnoticed);
  EXPECT_TRUE(seen.shows_a_loss_elsewhere(layout_, other, city_.ask(), 1));
  seen.doubt_every_shard();
  const StampsSeen::Look look = seen.look(layout_, other, city_.ask()).value();
  EXPECT_FALSE(look.doubts(day(0), day(0)));
  EXPECT_TRUE(look.doubts(day(1), day(1)));
}

}  // namespace
}  // namespace sidelink::ledger
