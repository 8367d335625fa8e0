#include "car/sending/presumption.h"

#include <gtest/gtest.h>

namespace sidelink::car {
namespace {

Instant sent(FrameNumber number) { return Instant{number * 33ms}; }

// Frames from 1 on, with those references; 0 stands for none.
Presumption after(std::initializer_list<FrameNumber> references) {
  Presumption presumption;
  FrameNumber number = 0;
  for (const FrameNumber reference : references) {
    ++number;
    presumption.note_frame({number, reference > 0 ? std::optional(reference) : std::nullopt}, sent(number));
  }
  return presumption;
}

TEST(Presumption, SilenceAcknowledgesAllThatWasSentSinceTheLastWord) {
  EXPECT_EQ(after({0, 1, 2, 3}).extend(0b1000, sent(1) + 5ms, true), 0b1111);
}

TEST(Presumption, TheNewestFrameWaitsUntilAComplaintCouldHaveCome) {
  EXPECT_EQ(after({0, 1, 2, 3}).extend(0b1000, sent(1) + 5ms, false), 0b1110);
}

TEST(Presumption, AFrameThatTheLastWordLeftOutIsLackingAndSoIsAllThatBuildsOnIt) {
  EXPECT_EQ(after({0, 1, 2, 3}).extend(0b1000, sent(2) + 5ms, true), 0b1000);
  EXPECT_EQ(after({0, 1, 2, 1}).extend(0b1000, sent(2) + 5ms, true), 0b1001);
  EXPECT_EQ(after({0, 1, 0, 3}).extend(0b1000, sent(2) + 5ms, true), 0b1011);
}

}  // namespace
}  // namespace sidelink::car
