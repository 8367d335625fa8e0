// Makes each frame's annex. A car that has no [camera] and gives no bytes of its own sends none.
#pragma once

#include <map>

#include "wire/annex.h"

namespace sidelink::node {

class Annexes {
 public:
  explicit Annexes(const std::optional<wire::CameraNumbers>& camera) : camera_(camera) {}

  void add_own(Instant capture, Bytes bytes) {
    own_.erase(own_.lower_bound(capture - kSlack), own_.upper_bound(capture + kSlack));
    own_[capture] = std::move(bytes);
    if (own_.size() > kWaitingMax) own_.erase(own_.begin());
  }

  Bytes of(Instant capture, const std::optional<Pose>& fix) const {
    wire::Annex annex{.camera = camera_};
    if (const auto own = own_.lower_bound(capture - kSlack);
        own != own_.end() && own->first <= capture + kSlack)
      annex.own = own->second;
    if ((camera_ || !annex.own.empty()) && fix && places(*fix, capture)) {
      const Position place = fix->position_at(capture);
      annex.pose = fix;
      annex.pose->latitude = place.latitude;
      annex.pose->longitude = place.longitude;
    }
    return wire::encode_annex(annex);
  }

 private:
  // Without a heading a fix cannot be moved on, so it holds only while the car is within its error.
  static bool places(const Pose& fix, Instant capture) {
    const double driven = fix.speed * std::abs(to_seconds(capture - fix.at));
    return !fix.expired(capture) && !fix.slipped && (fix.heading || driven <= fix.accuracy);
  }

  // One capture time comes out a little different each time that it is put on our clock.
  static constexpr Duration kSlack = 2ms;
  static constexpr size_t kWaitingMax = 32;

  std::optional<wire::CameraNumbers> camera_;
  std::map<Instant, Bytes> own_;
};

}  // namespace sidelink::node
