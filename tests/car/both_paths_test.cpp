// Resends on the direct link, beside repairs over cellular.
#include <random>

#include "car/common/config.h"
#include "car/common/counter.h"
#include "support/trip_test.h"

namespace sidelink::test {
namespace {

using car::Counter;

struct Resend : TripTest {
  void start(double airtime_share = 1, double radio_mbps = car::ChannelSettings{}.rate_mbps) {
    Plan plan = Trip::plan();
    plan.policy->direct_resend = true;
    plan.policy->resend_airtime_share = airtime_share;
    plan.policy->channel.rate_mbps = radio_mbps;
    begin(plan);
  }

  void run_with_busy_share(double share, Duration span) {
    for (; span > 0s; span -= 500ms) {
      for (const CarId car : {kSender, kNear, kFar})
        trip->car(car).set_channel_busy(share, trip->clock(trip->machine(car)));
      trip->run(500ms);
    }
  }

  uint64_t resent_by(CarId car) { return trip->car(car).counters()[Counter::kPacketsResent]; }
};

TEST_F(Resend, MendsASmallLossWithoutCellular) {
  start();
  lose_a_packet_of_every(2);
  EXPECT_EQ(trip->run_counting_missed(2s), 0);
  EXPECT_EQ(trip->repairs.size(), 0);
  EXPECT_NEAR(trip->sent[Kind::kResend], 31, 1);
}

TEST_F(Resend, FallsBackOnCellularWhenItIsLostToo) {
  start();
  lose_a_packet_of_every(5);
  trip->drops = [](const Datagram& datagram) { return datagram.kind() == Kind::kResend; };
  EXPECT_EQ(trip->run_counting_missed(2s), 0);
}

TEST_F(Resend, GoesOnInRoundsUntilACopyComes) {
  start();
  int copies = 0;
  trip->drops = [&](const Datagram& datagram) {
    return datagram.kind() == Kind::kUpload || (datagram.kind() == Kind::kResend && ++copies < 5);
  };
  lose(trip->run_to_next_frame(), 3, 3);
  EXPECT_EQ(trip->run_counting_missed(1s), 0);
  EXPECT_EQ(copies, 5);
}

TEST_F(Resend, KeepsToItsAirtimeCap) {
  start(0.1, 54);
  trip->loses = [](const wire::PacketHeader& header) { return header.frame % 4 == 0 && header.index > 0; };
  for (int second = 0; second < 20; ++second) {
    trip->run(1s);
    ASSERT_LE(trip->bytes_sent[Kind::kResend], trip->bytes_sent[Kind::kVideo] / 10) << second;
  }
  EXPECT_GT(trip->bytes_sent[Kind::kResend], trip->bytes_sent[Kind::kVideo] / 12);
}

// It has no reading of the channel, and its own video takes much of the room.
TEST_F(Resend, ALoneStreamUsesItsAirtimeAtTheDefaultRadioRate) {
  start(0.1);
  trip->loses = [](const wire::PacketHeader& header) { return header.frame % 4 == 0 && header.index > 0; };
  trip->run(20s);
  EXPECT_GT(trip->bytes_sent[Kind::kResend], trip->bytes_sent[Kind::kVideo] / 12);
}

TEST_F(Resend, GoesOnWhileEveryFrameIsDamagedOnAnIdleChannel) {
  start();
  lose_a_packet_of_every(1);
  EXPECT_EQ(trip->run_counting_missed(15s), 0);
  EXPECT_EQ(trip->repairs.size(), 0);
}

TEST_F(Resend, StopsWhileTheRadioReadsABusyChannelAndThenResumes) {
  start();
  lose_a_packet_of_every(10);
  run_with_busy_share(0.6, 1s);
  const uint64_t before = resent_by(kSender);
  run_with_busy_share(0.6, 3s);
  EXPECT_EQ(resent_by(kSender), before);
  EXPECT_GT(trip->repairs.size(), 15);
  run_with_busy_share(0.2, 2s);
  EXPECT_GT(resent_by(kSender), before);
}

TEST_F(Resend, OverheardAirtimeStandsInForReadingsThatStop) {
  start(1, 54);
  trip->packet_spacing = 320us;
  const auto status = [&] { return trip->car(kNear).channel(trip->now()); };
  run_with_busy_share(0.7, 3s);
  EXPECT_TRUE(status().load_is_read);
  EXPECT_NEAR(status().load, 1, 0.01);
  trip->run(5s);
  EXPECT_FALSE(status().load_is_read);
  EXPECT_NEAR(status().load, 0.21, 0.02);  // 21 packets of 0.32 ms in every 33
}

// Requests are repeated closely on a link that has no waits for access, and take little of its time.
TEST_F(Resend, ABurstsOwnRequestsDoNotPassForACrowd) {
  start();
  trip->run(1s);
  std::mt19937 dice(1);
  trip->drops = [&](const Datagram& datagram) {
    return datagram.kind() == Kind::kUpload || (packet_in(datagram) && dice() % 4 == 0);
  };
  EXPECT_LE(trip->run_counting_missed(4s), 2);
}

}  // namespace
}  // namespace sidelink::test
