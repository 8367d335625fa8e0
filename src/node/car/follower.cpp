#include "node/car/follower.h"

#include <spdlog/spdlog.h>

#include "node/io/ask.h"

namespace sidelink::node {
namespace {

constexpr Duration kLookGap = 100ms;

}  // namespace

Follower::Follower(EventLoop& loop, CarProcess& car, const car::Fixes& fixes, Watches& watches,
                   std::shared_ptr<Screen> screen)
    : loop_(loop),
      car_(car),
      fixes_(fixes),
      watches_(watches),
      screen_(std::move(screen)),
      status_{screen_.get(), {}, "looking for the car ahead"},
      task_(thread_.loop(), [this] { return look(); }) {
  thread_.start();
}

Follower::~Follower() {
  thread_.finish();
  if (status_.car) watches_.remove(*status_.car);
}

FollowerStatus Follower::status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

Instant Follower::look() {
  ask(loop_, [this] {
    const Instant now = car_.now();
    ahead_.update(fixes_.newest(), car_.core().offers(now), now);
  });
  FollowerStatus next{screen_.get(), ahead_.choice(), std::string(explain(ahead_.doubt())), ahead_.metres()};
  if (next.car != status_.car) {
    if (status_.car) watches_.remove(*status_.car);
    if (const Result<> added = next.car ? watches_.add(*next.car, screen_) : Result<>(); !added)
      next = {screen_.get(), {}, added.error().message};
  }
  if (next.car) ask(loop_, [&] { watches_.set_metres_ahead(*next.car, next.metres); });
  if (next.car != status_.car || next.reason != status_.reason) {
    next.car ? spdlog::info("the car ahead is {}", raw(*next.car))
             : spdlog::info("no view ahead: {}", next.reason);
  }
  const std::scoped_lock lock(mutex_);
  status_ = next;
  return system_now() + kLookGap;
}

}  // namespace sidelink::node
