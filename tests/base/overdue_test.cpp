#include "base/overdue.h"

#include <gmock/gmock.h>

#include <thread>

namespace sidelink {
namespace {

TEST(Overdue, AJobThatNeverReturnsFailsAndIsCountedOnce) {
  Overdue overdue(1ms);
  EXPECT_TRUE(overdue.check());
  {
    Overdue::Job oldest = overdue.begin("writing");
    const Overdue::Job newer = overdue.begin("reading");
    std::this_thread::sleep_for(2ms);
    EXPECT_TRUE(overdue.within(1h));
    EXPECT_THAT(overdue.check().error().message, testing::StartsWith("writing is stuck"));
    oldest.reset();
    EXPECT_THAT(overdue.check().error().message, testing::StartsWith("reading is stuck"));
    EXPECT_EQ(overdue.count(), 1U);
  }
  EXPECT_FALSE(overdue.busy());
  EXPECT_TRUE(overdue.check());
  const Overdue::Job another = overdue.begin("writing");
  std::this_thread::sleep_for(2ms);
  EXPECT_FALSE(overdue.check());
  EXPECT_EQ(overdue.count(), 2U);
}

TEST(Overdue, AJobLastsAsLongAsItsLastCopyAndMayOutliveTheTest) {
  Overdue::Job copy;
  Overdue overdue;
  {
    const Overdue::Job job = overdue.begin("writing");
    copy = job;
  }
  EXPECT_TRUE(overdue.busy());
}

}  // namespace
}  // namespace sidelink
