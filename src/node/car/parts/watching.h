// The cars that a running car watches, and the outputs and viewers that show them.
#pragma once

#include <future>
#include <list>

#include "node/car/display/follower.h"
#include "node/car/parts/car_base.h"

namespace sidelink::node {

class WatchingPart {
 public:
  explicit WatchingPart(CarBase& car) : car_(car) {}
  Result<> start();  // opens the config file's outputs

  std::vector<car::HeardOffer> offers();
  Result<> watch(const Target& target, std::shared_ptr<Screen> screen);
  // An output that is named drops what it was showing. None: the first that is free.
  Result<> watch(const Target& target, const std::optional<std::string>& output,
                 Instant asked = system_now());
  void set_urgent(bool urgent);
  bool unwatch(const Target& target);
  Result<> intend(car::Intent intent);
  void await_viewers(const std::optional<Target>& target);  // that other threads are ending. None: all
  std::string name_of_output(const Screen* screen) const;
  std::string output_trouble() const;  // why an RTP output has no link. It asks the kernel, and not the loop

  // On the loop's thread.
  Watches& watches() { return watches_; }
  std::vector<std::shared_ptr<Outlet>> stop_showing_all();
  void report(CarStatus& status) const;
  void add_metrics(Metrics& out) const;

 private:
  Result<> check_unwatched(const Target& target) const;
  Result<> show(const Target& target, const std::shared_ptr<Outlet>& outlet);
  std::shared_ptr<Outlet> stop_showing(const Target& target);
  std::optional<Target> shown_on(const Outlet& outlet) const;

  CarBase& car_;
  // The loop's.
  Watches watches_{car_.network.loop(), *car_.process, car_.fixes};
  Scout scout_{car_.network.loop(), *car_.process, car_.fixes, [this] {
                 for (auto& [aim, follower] : followers_) follower.look();
               }};
  std::map<Aim, Follower> followers_;
  std::list<std::pair<Target, std::shared_future<void>>> viewers_ending_;

  std::vector<std::pair<std::string, std::shared_ptr<Outlet>>> outputs_;  // fixed once it has started
};

}  // namespace sidelink::node
