// The cars that this one watches, each with its view, and the news of how each watch is going.
#pragma once

#include <map>

#include "node/car/common/car_config.h"
#include "node/car/common/car_process.h"
#include "node/car/display/notes.h"
#include "node/car/display/view.h"

namespace sidelink::node {

struct WatchStatus {
  CarId car{};
  car::WatchState state = car::WatchState::kWaiting;
  std::string refusal;  // why there will be no video, if that is known
  bool view_lost = true;
  const Screen* screen = nullptr;
  std::string reason;  // the refusal, or why nothing has been shown for a while, or the sender's own trouble

  std::optional<Coverage> coverage;  // of its last frame, unless the view is lost
};

// A screen with its view. Destroying one waits for the view's thread, which the loop must never do.
struct Outlet {
  Outlet(std::shared_ptr<Screen> shown, ViewCounters& counters, std::function<void()> on_key_wanted)
      : screen(std::move(shown)), view(*screen, counters, std::move(on_key_wanted)) {}

  std::shared_ptr<Screen> screen;
  View view;
};

class Watches {
 public:
  Watches(EventLoop& loop, CarProcess& car, const car::Fixes& fixes);

  std::shared_ptr<Outlet> open(std::shared_ptr<Screen> screen);  // on any thread

  // On the loop's thread.
  // A car may be watched once with each aim.
  bool has(CarId sender, Aim aim) const;
  // `meanwhile` stays on the screen for the moment that joining takes, so that it does not look like a
  // failure.
  Result<> add(CarId sender, Aim aim, const std::shared_ptr<Outlet>& outlet, std::string meanwhile = {});
  // Null if it was not being watched so. `then` is what its screen says from now on.
  std::shared_ptr<Outlet> remove(CarId sender, Aim aim, Notes then = {});
  std::optional<CarId> shown_on(const Outlet& outlet) const;
  void deliver(const ReceivedPiece& piece);
  void deliver(ReceivedFrame frame);
  void set_vantage(CarId sender, Aim aim, const Vantage& vantage);
  // Joins that car's stream with no view, in place of the last that was so joined. `on_key_frame` is called
  // just before each frame with which a view could begin, and may hand one over to it, with no blank between.
  void prepare(std::optional<CarId> sender, std::function<void()> on_key_frame);
  void hand_over(CarId from, CarId to, Aim aim);
  std::vector<WatchStatus> status() const;  // of each outlet, by car
  const ViewCounters& counters() const { return counters_; }

 private:
  struct Viewing {
    std::shared_ptr<Outlet> outlet;
    Screen* screen = outlet->screen.get();
    View* view = &outlet->view;
    std::string refusal;
    std::string reason;
    RepeatFilter logged;
    Vantage vantage;
    Coverage coverage;
    UnverifiedLabel unverified;
    Notes notes;
    std::string meanwhile;
    Instant added_at = system_now();
  };
  struct Watch {
    bool unfit(const Viewing& viewing) const { return codec && !viewing.screen->shows(*codec); }

    std::map<Aim, Viewing> viewings;
    std::optional<Codec> codec;
    // With which the core watches. It does not while no screen could show the video.
    std::optional<wire::Wish> joined;
    Instant key_at = kLongAgo;
    bool placed = false;  // Its last offer had a position that this car believes.
  };

  Result<> join(CarId sender, Aim aim);
  void leave_if_unwanted(CarId sender);
  WatchStatus status_of(CarId sender, const Watch& watch, const Viewing& viewing) const;
  Instant review();
  void follow_offers();
  void check_place(Watch& watch, ReceivedFrame& frame) const;
  void note_aside(CarId sender, Watch& watch, const std::vector<car::HeardOffer>& offers) const;
  void tell_outcomes();
  ViewTrouble review(CarId sender, const Watch& watch, Viewing& viewing);
  void annotate(CarId sender, Viewing& viewing);

  EventLoop& loop_;
  CarProcess& car_;
  const car::Fixes& fixes_;
  ViewCounters counters_;
  std::shared_ptr<Outcomes> outcomes_ = std::make_shared<Outcomes>();
  std::map<CarId, Watch> watches_;
  std::optional<CarId> prepared_;
  std::function<void()> on_key_frame_;
  Task task_;
};

}  // namespace sidelink::node
