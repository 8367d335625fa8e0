#include "car/channel/slot_plan.h"

#include <gtest/gtest.h>

namespace sidelink::car {
namespace {

RadioFit fit_of(const Slots& slots) {
  SlotPlan plan(slots);
  for (int frame = 0; frame < 60; ++frame) plan.note_frame(Instant{}, Instant{14ms});
  plan.review(33'333us, 16'667);
  return plan.fit();
}

TEST(SlotPlan, NamesWhatARadioLeavesNoTimeFor) {
  EXPECT_EQ(fit_of({}), RadioFit::kFits);
  EXPECT_EQ(fit_of({.window = 20ms, .short_window = 20ms}), RadioFit::kNoRepair);
  EXPECT_EQ(fit_of({.window = 100ms}), RadioFit::kNoFrame);
  EXPECT_EQ(fit_of({.slot = 1ms, .block_bytes = 500}), RadioFit::kNoFrame);
}

TEST(SlotPlan, KeepsItsReservationUntilFramesHaveChangedByMuch) {
  SlotPlan plan(Slots{});
  plan.review(33'333us, 16'000);
  const Reservation first = plan.reservation();
  plan.review(33'400us, 17'000);
  EXPECT_EQ(plan.reservation(), first);
  plan.review(33'400us, 8'000);
  EXPECT_EQ(plan.reservation().bytes, first.bytes / 2);
}

uint32_t renewals_after(double frame_bytes, std::initializer_list<FrameNumber> lost) {
  SlotPlan plan(Slots{});
  plan.review(33'333us, frame_bytes, true);
  for (const FrameNumber frame : lost) plan.note_lost(frame);
  return plan.reservation().renewals;
}

TEST(SlotPlan, PicksItsSlotsAgainWhenOneOfThemLosesThreeFramesInARow) {
  EXPECT_EQ(renewals_after(2'200, {10, 13, 16}), 1);
  EXPECT_EQ(renewals_after(2'200, {UINT32_MAX - 2, 0, 3}), 1);
  EXPECT_EQ(renewals_after(2'200, {10, 13, 16, 19, 22}), 1) << "the new slots are judged afresh";
  EXPECT_EQ(renewals_after(2'200, {10, 11, 12, 13, 14}), 0);
  EXPECT_EQ(renewals_after(2'200, {10, 13, 19}), 0);
  EXPECT_EQ(renewals_after(16'000, {10, 13, 16}), 0) << "a reservation of 33 ms drifts away by itself";
}

TEST(SlotPlan, ReservesForSmallFramesInStepWithTheBeacons) {
  const Slots slots;
  SlotPlan plan(slots);
  plan.review(33'333us, 3'000);
  EXPECT_EQ(plan.reservation(), (Reservation{100ms, 3 * slots.block_bytes}));
  plan.review(33'333us, 8'000);
  EXPECT_EQ(plan.reservation().period, 33'333us) << "a lone stream reserves both of its blocks";
  plan.review(33'333us, 8'000, true);
  EXPECT_EQ(plan.reservation().period, 100ms);
  plan.review(40ms, 3'000);
  EXPECT_EQ(plan.reservation().period, 40ms);
}

TEST(SlotPlan, FitsAFrameToWholeBlocks) {
  const SlotPlan plan(Slots{});
  EXPECT_NEAR(plan.in_whole_blocks(16'667), 15'750, 100);
  EXPECT_EQ(plan.in_whole_blocks(plan.in_whole_blocks(16'667)), plan.in_whole_blocks(16'667));
  EXPECT_EQ(plan.in_whole_blocks(4'400), 0);
}

}  // namespace
}  // namespace sidelink::car
