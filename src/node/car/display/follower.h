// Keeps one screen on whichever car is ahead, or on whichever camera sees round the corner. It belongs to the
// loop.
#pragma once

#include "car/corner/camera_switch.h"
#include "node/car/display/scout.h"
#include "node/car/display/watches.h"

namespace sidelink::node {

struct FollowerStatus {
  const Screen* screen = nullptr;
  std::optional<CarId> car;
  std::string reason;            // why there is no car
  std::optional<double> metres;  // to that car along the road, or to the corner
  Notes notes;                   // for the screen, while there is no car
  Vantage vantage;
};

class Follower {
 public:
  Follower(CarProcess& car, Scout& scout, Watches& watches, Aim aim, std::shared_ptr<Outlet> outlet);
  ~Follower();

  void look();  // after each of the scout's

  const FollowerStatus& status() const { return status_; }
  const std::shared_ptr<Outlet>& outlet() const { return outlet_; }

 private:
  FollowerStatus choose_ahead() const;
  FollowerStatus choose_corner();
  FollowerStatus at_corner(CarId car) const;
  FollowerStatus nobody(std::string_view reason, Notes notes) const;
  bool can_label(CarId car) const;
  void prepare(std::optional<CarId> car);
  void take_over();
  void note(const FollowerStatus& next);

  CarProcess& car_;
  Scout& scout_;
  Watches& watches_;
  const Aim aim_;
  std::shared_ptr<Outlet> outlet_;
  const Screen* screen_ = outlet_->screen.get();
  FollowerStatus status_;
  car::CameraSwitch switch_;
  std::optional<CarId> prepared_;  // as the watches were last told
};

}  // namespace sidelink::node
