#include "base/recent_set.h"

#include <gtest/gtest.h>

#include <set>

namespace sidelink {
namespace {

TEST(RecentSet, AValueIsKeptForAsLongAsItsLastAdditionIsAmongTheNewest) {
  RecentSet<std::multiset<int>> recent(3);
  for (const int value : {1, 2, 1, 3, 4}) recent.add(value);
  EXPECT_EQ(recent.oldest_first(), (std::deque{1, 3, 4}));
  EXPECT_TRUE(recent.contains(1));
  EXPECT_FALSE(recent.contains(2));
  recent.add(5);
  EXPECT_FALSE(recent.contains(1));
}

}  // namespace
}  // namespace sidelink
