// Fixtures for tests on a trip. Whatever else a test asserts, the meter must find no violation at its end.
#pragma once

#include <gmock/gmock.h>

#include "support/trip.h"

namespace sidelink::test {

using testing::ElementsAre;
using testing::IsEmpty;
using wire::Kind;

inline constexpr uint16_t kPackets = 21;  // in each of the usual frames

class TripTest : public testing::Test {
 protected:
  // Runs until the cars are attached, know their links and have earned some budget.
  void begin(const Plan& plan = Trip::plan()) {
    trip.emplace(plan);
    trip->run(4s);
  }

  void lose(FrameNumber frame, uint16_t first, uint16_t last) {
    trip->loses = [=](const wire::PacketHeader& header) {
      return header.frame == frame && header.index >= first && header.index <= last;
    };
  }

  // Few enough for the budget to repair them all.
  void lose_a_packet_of_every(FrameNumber frames) {
    trip->loses = [=](const wire::PacketHeader& header) {
      return header.frame % frames == 0 && header.index == 0;
    };
  }

  void TearDown() override {
    if (trip) {
      EXPECT_THAT(trip->violations(), IsEmpty());
    }
  }

  std::optional<Trip> trip;
};

enum class Handoff { kNone, kOfSender, kOfReceiver };

// Each test runs three times: as it is, and with either end of the stream handing off as the fault begins.
class HandoffTest : public TripTest, public testing::WithParamInterface<Handoff> {
 public:
  static auto all() { return testing::Values(Handoff::kNone, Handoff::kOfSender, Handoff::kOfReceiver); }
  static std::string name(const testing::TestParamInfo<Handoff>& info) {
    return std::array{"Still", "SenderHandsOff", "ReceiverHandsOff"}.at(info.index);
  }

 protected:
  // Names the frame that is captured as the handoff begins.
  FrameNumber hand_off() {
    const FrameNumber frame = trip->run_to_next_frame();
    if (GetParam() != Handoff::kNone) trip->hand_off(mover(), SiteId{1});
    return frame;
  }

  void TearDown() override {
    // A stream's relay follows its sender. A receiver that moves goes on using it from the next cell.
    if (trip && GetParam() != Handoff::kNone && trip->car(mover()).path_state() != car::PathState::kIdle) {
      EXPECT_EQ(trip->car(mover()).relay(), SiteId(GetParam() == Handoff::kOfSender ? 1 : 0));
    }
    TripTest::TearDown();
  }

 private:
  static CarId mover() { return GetParam() == Handoff::kOfSender ? kSender : kNear; }
};

}  // namespace sidelink::test
