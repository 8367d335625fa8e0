#include "node/car/links/traces.h"

#include <gtest/gtest.h>

#include <sstream>

#include "base/random.h"
#include "node/car/links/drive_recorder.h"

namespace sidelink::node {
namespace {

constexpr Duration kPacketTime = 400us;
constexpr Duration kInterval = 32ms;  // eight turns of ten packets

// The share of its time that a direct trace spends at loss 1. Times must rise.
double lost_share(const std::string& csv, double length_ms) {
  std::istringstream in(csv);
  std::string header;
  in >> header;
  EXPECT_EQ(header, "time_ms,loss");
  double lost_ms = 0;
  double time_last = -1;
  int loss_last = 0;
  char comma = 0;
  int loss = 0;
  for (double time = 0; in >> time >> comma >> loss; time_last = time, loss_last = loss) {
    EXPECT_GT(time, time_last);
    lost_ms += loss_last * (time - time_last);
  }
  EXPECT_DOUBLE_EQ(time_last, length_ms);
  return lost_ms / length_ms;
}

TEST(Traces, LeaveATenthOfASmallDiskAndSome200MBOfALargeOne) {
  EXPECT_TRUE(has_room_for_traces({.capacity = 1000, .available = 100}));
  EXPECT_FALSE(has_room_for_traces({.capacity = 1000, .available = 99}));
  EXPECT_TRUE(has_room_for_traces({.capacity = 64'000'000'000, .available = 200'000'000}));
  EXPECT_FALSE(has_room_for_traces({.capacity = 64'000'000'000, .available = 199'000'000}));
}

TEST(DirectTrace, GoesOnAfterALongBlackoutButNotAfterOneStrayHeader) {
  DirectTrace trace(kPacketTime);
  for (uint32_t frame = 0; frame <= 5000; ++frame) {
    if (frame < 100 || frame >= 3100)
      trace.on_packet({frame, 0, 1, wire::timestamp_of(Instant{kInterval * frame})});
    if (frame == 50) trace.on_packet({90'000, 0, 1, wire::timestamp_of(Instant{10min})});
  }
  EXPECT_NEAR(lost_share(trace.take_rows(true), to_ms(kInterval * 5000)), 0.6, 0.01);
}

TEST(DirectTrace, KeepsTheLossRateThroughFadesBlackoutsReorderingAndWraps) {
  constexpr uint32_t kFrames = 500;
  for (uint64_t seed = 0; seed < 30; ++seed) {
    SeededEntropy entropy(seed);
    DirectTrace trace(kPacketTime);
    std::vector<wire::PacketHeader> arrived;
    for (uint32_t frame = 0; frame <= kFrames; ++frame)
      for (uint16_t index = 0; index < 10; ++index) {
        const bool blackout = frame >= 100 && frame < 100 + 5 * seed;
        if (frame == kFrames || (!blackout && entropy.next() % 100 >= seed))
          arrived.push_back({frame - 50, index, 10, wire::timestamp_of(Instant{kInterval * frame - 1s})});
      }
    const double truth = 1 - static_cast<double>(arrived.size() - 10) / (10 * kFrames);
    for (size_t i = 20; i + 3 < arrived.size(); i += 7) std::swap(arrived[i], arrived[i + 3]);
    std::string csv;
    for (const wire::PacketHeader& header : arrived) {
      trace.on_packet(header);
      csv += trace.take_rows(false);
    }
    EXPECT_NEAR(lost_share(csv + trace.take_rows(true), to_ms(kInterval * kFrames)), truth, 1e-9)
        << "seed " << seed;
  }
}

TEST(DirectTrace, WritesNothingForAStreamThatWasNeverHeard) {
  EXPECT_EQ(DirectTrace(kPacketTime).take_rows(true), "");
}

}  // namespace
}  // namespace sidelink::node
