// Keeps one screen on whichever car is ahead. It belongs to the loop.
#pragma once

#include "car/ahead/car_ahead.h"
#include "car/ahead/fixes.h"
#include "node/car/display/watches.h"

namespace sidelink::node {

struct FollowerStatus {
  const Screen* screen = nullptr;
  std::optional<CarId> car;
  std::string reason;            // why there is no car
  std::optional<double> metres;  // to that car, along the road
  Notes notes;                   // for the screen, while there is no car
};

class Follower {
 public:
  Follower(EventLoop& loop, CarProcess& car, const car::Fixes& fixes, Watches& watches,
           std::shared_ptr<Outlet> outlet);
  ~Follower();

  const FollowerStatus& status() const { return status_; }
  const std::shared_ptr<Outlet>& outlet() const { return outlet_; }

 private:
  FollowerStatus choose();
  Instant look();

  CarProcess& car_;
  const car::Fixes& fixes_;
  Watches& watches_;
  std::shared_ptr<Outlet> outlet_;
  const Screen* screen_ = outlet_->screen.get();
  car::CarAhead ahead_;
  FollowerStatus status_;
  Task task_;
};

}  // namespace sidelink::node
