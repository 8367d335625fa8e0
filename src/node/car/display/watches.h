// The cars that this one watches, each with its view, and the news of how each watch is going.
#pragma once

#include <map>

#include "car/ahead/car_ahead.h"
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
  std::optional<car::Whereabouts> ahead;  // for the car that is watched as the one ahead
  std::optional<Coverage> coverage;       // of its last frame, unless the view is lost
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
  // A car may be watched twice: by its number, and as the one ahead.
  enum class As : uint8_t { kNumber, kAhead };
  bool has(CarId sender, As as) const;
  Result<> add(CarId sender, As as, const std::shared_ptr<Outlet>& outlet);
  // Null if it was not being watched so. `then` is what its screen says from now on.
  std::shared_ptr<Outlet> remove(CarId sender, As as, Notes then = {});
  std::optional<CarId> shown_on(const Outlet& outlet) const;
  void deliver(const ReceivedPiece& piece);
  void deliver(ReceivedFrame frame);
  void set_whereabouts(CarId sender, std::optional<car::Whereabouts> ahead);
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
    std::optional<car::Whereabouts> ahead;
    Coverage coverage;
    UnverifiedLabel unverified;
    Notes notes;
  };
  struct Watch {
    bool unfit(const Viewing& viewing) const { return codec && !viewing.screen->shows(*codec); }

    std::map<As, Viewing> viewings;
    std::optional<Codec> codec;
    bool joined = true;  // The core watches. It does not while no screen could show the video.
    Instant key_at = kLongAgo;
    bool placed = false;  // Its last offer had a position that this car believes.
  };

  WatchStatus status_of(CarId sender, const Watch& watch, const Viewing& viewing) const;
  Instant review();
  void follow_offers();
  void check_place(Watch& watch, ReceivedFrame& frame) const;
  void tell_outcomes();
  ViewTrouble review(CarId sender, const Watch& watch, Viewing& viewing);
  void annotate(CarId sender, Viewing& viewing);

  EventLoop& loop_;
  CarProcess& car_;
  const car::Fixes& fixes_;
  ViewCounters counters_;
  std::shared_ptr<Outcomes> outcomes_ = std::make_shared<Outcomes>();
  std::map<CarId, Watch> watches_;
  Task task_;
};

}  // namespace sidelink::node
