#include "base/frame.h"

#include <gtest/gtest.h>

namespace sidelink {
namespace {

TEST(ReferenceState, AFrameThatStillWaitsForTheAirIsNotSafe) {
  const ReferenceState state{.newest = UINT32_MAX, .decoded = 0b101};
  EXPECT_EQ(state.decoded_back_from(UINT32_MAX), 0b101U);
  EXPECT_EQ(state.decoded_back_from(0), 0b1010U);
  EXPECT_EQ(state.decoded_back_from(63), 0U);
}

}  // namespace
}  // namespace sidelink
