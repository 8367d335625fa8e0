// A real driver drops a repair whose time has passed. The ledger keeps the largest total that it was ever
// given, so no entry may count such a repair while it is still queued.
#include <gtest/gtest.h>

#include "relay/accounts.h"

namespace sidelink::relay {
namespace {

TEST(UnsentRepairs, AreInNoEntryOfTheRelays) {
  SeededEntropy entropy(1);
  Context context{.entropy = entropy};
  Accounts accounts(context);
  const Accounts::Payer car{CarId{1}, 1, 1};
  const StreamId stream{1};
  const auto down_entered = [&](Duration time) {
    accounts.tick(Instant{time});
    return std::exchange(context.output.submissions, {}).at(0).entries.at(0).down;
  };
  accounts.count_sent(car, stream, 72, Instant{});
  accounts.tick(Instant{});

  accounts.count_sent(car, stream, 1172, Instant{1s});
  context.output.sends.emplace_back();
  accounts.count_sent(car, stream, 672, Instant{1s});
  EXPECT_EQ(down_entered(1s), 100);
  EXPECT_EQ(accounts.down_count(car, stream), 100) << "nor in what its car is told";
  accounts.take_back(car, stream, 1172);
  context.output.sends.clear();
  EXPECT_EQ(down_entered(2s), 800);
}

}  // namespace
}  // namespace sidelink::relay
