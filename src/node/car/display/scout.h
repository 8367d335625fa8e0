// Works out which car is ahead, and which camera sees round the next corner, whether or not anyone has asked.
// So a driver who signals waits only for the stream. It belongs to the loop.
#pragma once

#include "car/ahead/car_ahead.h"
#include "car/corner/corner_view.h"
#include "node/car/common/car_process.h"

namespace sidelink::node {

class Scout {
 public:
  // `then` is called after each look, about ten times a second.
  Scout(EventLoop& loop, CarProcess& car, const car::Fixes& own, std::function<void()> then)
      : fixes(own), car_(car), then_(std::move(then)), task_(loop, [this] { return look(); }) {}

  const car::Fixes& fixes;
  std::vector<car::HeardOffer> offers;  // at the last look
  car::CarAhead ahead;
  car::CornerView corner;

 private:
  static constexpr Duration kLookGap = 100ms;

  Instant look() {
    const Instant now = car_.now();
    const bool drives = fixes.newest() && !fixes.newest()->roadside;
    if (drives) {
      offers = car_.core().offers(now);
      ahead.update(fixes, offers, now);
      corner.update(fixes, offers, now);
    }
    then_();
    return system_now() + kLookGap;
  }

  CarProcess& car_;
  std::function<void()> then_;
  Task task_;
};

}  // namespace sidelink::node
