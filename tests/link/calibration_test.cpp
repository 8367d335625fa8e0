// Under the same plain traffic, the model of a shared channel loses about as many packets as ns-3.37's
// 802.11p.
#include <gtest/gtest.h>

#include <algorithm>

#include "lab/link/contention.h"
#include "lab/world/agenda.h"

namespace sidelink::lab {
namespace {

constexpr uint32_t kCars = 4;
constexpr int kPacketsPerFrame = 14;  // and a short one
constexpr size_t kPacketBytes = 1232;
constexpr size_t kLastPacketBytes = 560;
constexpr size_t kFeedbackBytes = 50;
constexpr RunTime kEnd = 1500ms;

// Each convoy's first car sends 4 Mbps, frame by frame and with no regard for the others. Its receivers send
// 20 feedbacks a second, and two requests after a frame that they did not get whole.
class PlainTraffic {
 public:
  PlainTraffic(uint32_t convoys, double road_spacing_m, Dice dice)
      : group_{.road_spacing_m = road_spacing_m},
        dice_(dice),
        channel_(group_.direct, Propagation(group_, convoys, dice), dice),
        aired_(size_t{convoys} * kCars),
        damaged_(aired_.size()) {
    for (uint32_t car = 0; car < aired_.size(); ++car) {
      const bool sends = car % kCars == 0;
      for (RunTime time = draw({0, 33.3}); time < kEnd; time += sends ? 33'333us : draw({25, 75}))
        due_.add(time + draw({0, 1}), car);
    }
  }

  void run(double& sent, double& lost) {
    while (std::min(due_.next(), channel_.next_event()) != kEndOfTime) {
      if (const RunTime now = due_.next(); now <= channel_.next_event()) {
        send(due_.take(), now);
      } else if (const auto outcome = channel_.step(); outcome && outcome->from % kCars == 0) {
        sent += kCars - 1;
        lost += receive(*outcome);
      }
    }
  }

 private:
  Duration draw(Range ms) { return from_ms(dice_[drawn_++].within(ms)); }

  void send(uint32_t car, RunTime now) {
    if (car % kCars != 0) return channel_.offer(car, now, kFeedbackBytes);
    for (int packet = 0; packet < kPacketsPerFrame; ++packet) channel_.offer(car, now, kPacketBytes);
    channel_.offer(car, now, kLastPacketBytes);
  }

  int receive(const Contention::Outcome& packet) {
    const bool last = ++aired_[packet.from] % (kPacketsPerFrame + 1) == 0;
    int lost = 0;
    for (uint32_t car = packet.from + 1; car < packet.from + kCars; ++car) {
      const bool heard = std::ranges::binary_search(packet.heard_by, car);
      lost += heard ? 0 : 1;
      damaged_[car] = damaged_[car] || !heard;
      if (!last || !damaged_[car]) continue;
      damaged_[car] = false;
      const RunTime asks = packet.end + draw({0.3, 1.4});
      due_.add(asks, car);
      due_.add(asks + draw({2.5, 3.5}), car);
    }
    return lost;
  }

  Group group_;
  Dice dice_;
  uint64_t drawn_ = 0;
  Contention channel_;
  Agenda<uint32_t> due_;
  std::vector<int> aired_;  // packets, for each car
  std::vector<bool> damaged_;
};

TEST(Calibration, PacketsLostAreWithinAQuarterOfNs3s) {
  struct Case {
    uint32_t convoys;
    double road_spacing_m;
    int seeds;
    double lost_in_ns3;
  };
  for (const Case& each : {Case{1, 0, 100, 0.004},
                           {2, 0, 200, 0.047},
                           {3, 0, 100, 0.134},
                           {4, 0, 20, 0.386},
                           {6, 0, 10, 0.651},
                           {10, 0, 4, 0.867},
                           {20, 0, 2, 0.963},
                           {10, 400, 20, 0.115},
                           {20, 200, 6, 0.577}}) {
    double sent = 0;
    double lost = 0;
    for (int seed = 0; seed < each.seeds; ++seed)
      PlainTraffic(each.convoys, each.road_spacing_m, Dice(seed)).run(sent, lost);
    RecordProperty(
        std::to_string(each.convoys) + "_every_" + std::to_string(std::lround(each.road_spacing_m)),
        std::to_string(lost / sent));
    EXPECT_NEAR(lost / sent, each.lost_in_ns3, each.lost_in_ns3 / 4)
        << each.convoys << " convoys, every " << each.road_spacing_m << " m";
  }
}

}  // namespace
}  // namespace sidelink::lab
