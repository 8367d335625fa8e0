// What may make a query send more at once. Too much on a slow link makes the relays give its requests up.
#include "ledger/service/uplink.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "base/parallel.h"
#include "ledger/query/query.h"

namespace sidelink::ledger {
namespace {

constexpr size_t kSmall = Uplink::kLargeBytes;

TEST(Uplinks, LargeRequestsGoOneAtATimeUntilOneHasBeenQuick) {
  Uplink uplink;
  std::atomic<int> begun = 0;
  int beside_the_first = -1;
  std::ignore = for_each_index(20, 20, [&](size_t) {
    uplink.send(kWriteBytesMax, [&] {
      if (begun++ > 0) return true;
      uplink.send(100, [] { return true; });  // a small one does not wait
      std::this_thread::sleep_for(50ms);
      beside_the_first = begun - 1;
      return true;
    });
    return Result<>();
  });
  EXPECT_EQ(beside_the_first, 0);
  EXPECT_EQ(begun, 20);
}

TEST(Uplinks, RequestsThatFailAtOnceMakeNoRoom) {
  Uplink uplink;
  const size_t room = uplink.room();
  for (int i = 0; i < 3; ++i) uplink.send(uplink.room(), [] { return false; });
  EXPECT_EQ(uplink.room(), room);
}

TEST(Uplinks, ARequestThatOvertakesAnotherSpeaksOnlyForItsOwnBytes) {
  Uplink uplink;
  uplink.send(uplink.room() - kSmall, [&] {
    uplink.send(kSmall, [] { return true; });
    EXPECT_LE(uplink.room(), 8 * kSmall);
    return true;
  });
}

TEST(Uplinks, AQuickLinkSoonHasRoomForAnyFile) {
  Uplink uplink;
  for (int i = 0; i < 12; ++i) uplink.send(uplink.room(), [] { return true; });
  EXPECT_GT(uplink.room(), 16 << 20);
}

}  // namespace
}  // namespace sidelink::ledger
