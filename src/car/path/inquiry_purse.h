// What pays for a car's questions about revocations in a stream without a repair path, where nobody lends
// credit.
#pragma once

#include "base/frame.h"
#include "car/common/allowance.h"
#include "car/path/upkeep.h"
#include "wire/joining.h"

namespace sidelink::car {

inline constexpr double kUsualFloorShare = 0.25;

// The share of its video that each car of such a stream may spend. At worst all four have saved up at 110% of
// the nominal rate, the source falls to its floor, and new receivers take the seats and earn anew.
constexpr double inquiry_share(double budget_share, double floor_share) {
  return budget_share * floor_share / (1.1 * (kReceiversMax + 1) + floor_share * (kReceiversMax + 1));
}

// What one car needs to ask every 10 s.
inline double asking_bytes_per_s(const Prices& prices) {
  return inquiry_share(Policy().budget_share, kUsualFloorShare) * wire::kAskingMbps * 1e6 / 8 *
         message_bytes(prices) / message_bytes({kIpv4HeaderBytes});
}

// It spends no more in any 10 s than its share of the video that the car has had in them.
class InquiryPurse final : public Allowance {
 public:
  static constexpr Duration kWindow = 10s;

  explicit InquiryPurse(const wire::InquiryTerms& terms) : terms_(terms) {}

  void on_video(size_t bytes, Instant now) {
    while (!steps_.empty() && now - steps_.front().began > kWindow + kSpentLate) steps_.pop_front();
    if (steps_.empty() || now - steps_.back().began >= kStep) steps_.push_back({now});
    steps_.back().video += bytes;
  }

  double video_bytes(Instant now) const {
    size_t video = 0;
    for (const Step& step : steps_) video += now - step.began <= kWindow ? step.video : 0;
    return static_cast<double>(video);
  }
  int64_t earned(Instant now) const {
    return std::min(static_cast<int64_t>(terms_.share * video_bytes(now)), terms_.bytes_max);
  }

  int64_t available(Instant now) const override {
    int64_t left = earned(now);
    for (const Step& step : steps_) left -= step.spent;
    return left;
  }
  void spend(int64_t bytes) override { steps_.back().spent += bytes; }
  void lend(int64_t bytes) override { spend(bytes); }
  void settle(int64_t /*bytes*/) override {}

 private:
  static constexpr Duration kStep = 100ms;
  static constexpr Duration kSpentLate = 1s;  // after its step began, as the downlink that it paid for is

  struct Step {
    Instant began;
    size_t video = 0;
    int64_t spent = 0;
  };

  int64_t awaited_max(Instant /*now*/) const override { return 0; }

  wire::InquiryTerms terms_;
  std::deque<Step> steps_;
};

// Video with a low floor may run far under its nominal rate for good. So it earns as a stream would whose
// usual floor that is, and what it has beyond that stream's rate earns nothing. A floor near zero would pay
// for no question, and a revoked viewer would stay, so it counts as the one that does, which is about 50
// kbit/s.
inline wire::InquiryTerms inquiry_terms(double budget_share, const SourceInfo& source, const Prices& prices) {
  const double full = std::max(source.full_bytes_per_s(), 1.0);
  const double floor_share = std::min(source.floor_bytes_per_s / full, 1.0);
  if (floor_share >= kUsualFloorShare) return {inquiry_share(budget_share, floor_share)};
  const double share = inquiry_share(budget_share, kUsualFloorShare);
  const double bytes_per_s =
      std::min(share * full,
               std::max(share * source.floor_bytes_per_s / kUsualFloorShare, asking_bytes_per_s(prices)));
  return {share, static_cast<int64_t>(bytes_per_s * to_seconds(InquiryPurse::kWindow))};
}

}  // namespace sidelink::car
