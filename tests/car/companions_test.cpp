// Receivers that pass packets on to each other.
#include "car/receiving/companions.h"

#include <gtest/gtest.h>

#include "wire/fleet.h"

namespace sidelink::car {
namespace {

constexpr CarId kAsker{2};
constexpr CarId kHelper{3};

struct CompanionsTest : testing::Test {
  CompanionsTest() {
    for (int step = 0; step < 40; ++step) next_frame();
  }

  Context context_of(CarId car) {
    return {.config = {.identity = fleet.issue(wire::Role::kCar, raw(car), entropy),
                       .policy = {.direct_resend = true}},
            .entropy = entropy,
            .trust = fleet.trust()};
  }

  Bytes feedback_of(const Companions& from, uint32_t counter,
                    std::vector<wire::Request> requests = {}) const {
    wire::Feedback feedback{
        .counter = counter, .sent = wire::timestamp_of(now), .requests = std::move(requests)};
    feedback.resends = {4ms, 400us};
    from.sign(feedback, now);
    Bytes bytes;
    ByteWriter out(bytes);
    wire::put_feedback(out, feedback);
    bytes.resize(bytes.size() + wire::kTagBytes);
    return bytes;
  }

  // The helper gets packet 0 of it, and each hears the other.
  void next_frame() {
    now += 33ms;
    for (Context* context : {&asker_context, &helper_context}) context->air.note_datagram(1200, now);
    helper.on_feedback(kAsker, feedback_of(asker, ++asker_counter), now, now);
    helper.on_packet({.frame = ++frame}, Bytes(1200), false, now + 30ms, now);
    asker.on_feedback(kHelper, feedback_of(helper, ++helper_counter), now, now);
  }

  Bytes request(double burst_loss) {
    std::vector<wire::Request> requests{{.frame = frame, .packets = {0}}};
    asker.choose_helper(requests, burst_loss, now);
    return feedback_of(asker, ++asker_counter, requests);
  }

  size_t copies_for(const Bytes& request, CarId from = kAsker) {
    helper.on_feedback(from, request, now, now);
    helper.tick(now);
    return std::exchange(helper_context.output.direct, {}).size();
  }

  SeededEntropy entropy{1};
  wire::Fleet fleet{entropy};
  Context asker_context = context_of(kAsker);
  Context helper_context = context_of(kHelper);
  Companions asker{asker_context, StreamId{}, wire::Key{1}};
  Companions helper{helper_context, StreamId{}, wire::Key{1}};
  uint32_t asker_counter = 0;
  uint32_t helper_counter = 0;
  FrameNumber frame = 0;
  Instant now{1h};
};

TEST_F(CompanionsTest, OnlyAReceiverInABurstAsksAnother) {
  EXPECT_EQ(copies_for(request(0)), 0);
  next_frame();
  EXPECT_EQ(copies_for(request(0.8)), 1);
}

TEST_F(CompanionsTest, ASecondCopyWaitsForANewRequestAfterTheFirstIsOverdue) {
  const Bytes first = request(0.8);
  EXPECT_EQ(copies_for(first), 1);
  now += 3ms;
  EXPECT_EQ(copies_for(request(0.8)), 0);
  now += 3ms;
  EXPECT_EQ(copies_for(first), 0);
  EXPECT_EQ(copies_for(request(0.8)), 1);
}

TEST_F(CompanionsTest, ARequestUnderAnotherNameOrKeyGetsNothing) {
  EXPECT_EQ(copies_for(request(0.8), CarId{9}), 0);
  asker.set_key(wire::Key{2});
  EXPECT_EQ(copies_for(request(0.8)), 0);
  EXPECT_EQ(helper_context.counters[Counter::kUnauthentic], 2);
}

TEST_F(CompanionsTest, ACompanionThatIsHeardNoBetterThanTheSenderIsNotAsked) {
  for (int step = 0; step < 3; ++step) {
    helper_counter += 4;
    next_frame();
  }
  EXPECT_EQ(copies_for(request(0.8)), 0);
}

TEST_F(CompanionsTest, ACompanionThatNeverAnswersIsGivenUp) {
  for (int step = 0; step < 8; ++step) {
    next_frame();
    request(0.8);
    EXPECT_EQ(asker.has_helper(), step < 4);
  }
}

}  // namespace
}  // namespace sidelink::car
