#include "node/car/display/follower.h"

#include <spdlog/spdlog.h>

#include "node/car/display/notes.h"

namespace sidelink::node {
namespace {

constexpr Duration kLookGap = 100ms;

// Video that is passed through to a player or a program has no room for the words that its car has turned.
bool can_warn(const Screen& screen, Codec codec) {
  return codec == Codec::kVp8Tiles || codec == Codec::kGenerated ||
         (codec == Codec::kVp8 && (screen.takes() != Screen::Takes::kBitstream || screen.traits.caption));
}

}  // namespace

Follower::Follower(EventLoop& loop, CarProcess& car, const car::Fixes& fixes, Watches& watches,
                   std::shared_ptr<Outlet> outlet)
    : car_(car),
      fixes_(fixes),
      watches_(watches),
      outlet_(std::move(outlet)),
      status_{screen_, {}, "looking for the car ahead"},
      task_(loop, [this] { return look(); }) {
  outlet_->view.explain_absence(status_.reason);
  car_.change().note_nobody_ahead(true, car_.now());
}

Follower::~Follower() {
  car_.change().note_nobody_ahead(false, car_.now());
  if (status_.car) watches_.remove(*status_.car, Watches::As::kAhead);
  outlet_->view.annotate({});
  outlet_->view.explain_absence(std::string(kWatchEnded));
}

FollowerStatus Follower::choose() {
  using Doubt = car::CarAhead::Doubt;
  const Instant now = car_.now();
  const std::vector<car::HeardOffer> offers = car_.core().offers(now);
  ahead_.update(fixes_, offers, now);
  const auto nobody = [&](Doubt doubt, std::string_view reason) {
    return FollowerStatus{screen_,
                          {},
                          std::string(reason),
                          {},
                          notes_for(doubt, car_.radio_too_slow() || !car_.radio_down().empty())};
  };
  const std::optional<car::Whereabouts> where = ahead_.whereabouts();
  if (ahead_.doubt() == Doubt::kOwnPosition && fixes_.disbelieved(now))
    return nobody(Doubt::kOwnPosition,
                  "this car's positions repeat with no new GNSS time, or do not agree with its speed: their "
                  "source may have hung");
  if (!where) return nobody(ahead_.doubt(), explain(ahead_.doubt()));
  const auto offer = std::ranges::find(offers, ahead_.choice(), &car::HeardOffer::car);
  if (where->turn != car::Whereabouts::Turn::kNone && offer != offers.end() &&
      !can_warn(*screen_, offer->codec))
    return nobody(Doubt::kNobodyAhead,
                  "the car ahead has turned, and this output cannot say so in its video");
  return {screen_, ahead_.choice(), "", where->metres};
}

Instant Follower::look() {
  FollowerStatus next = choose();
  if (next.car != status_.car) {
    if (status_.car) watches_.remove(*status_.car, Watches::As::kAhead, next.notes);
    if (const Result<> added = next.car ? watches_.add(*next.car, Watches::As::kAhead, outlet_) : Result<>();
        !added)
      next = {screen_, {}, added.error().message};
    car_.change().note_nobody_ahead(!next.car, car_.now());
  }
  if (next.car) watches_.set_whereabouts(*next.car, ahead_.whereabouts());
  if (!next.car && next.notes != status_.notes) outlet_->view.annotate(next.notes);
  if (next.car != status_.car || next.reason != status_.reason) {
    if (!next.car) outlet_->view.explain_absence(next.reason);
    next.car ? spdlog::info("the car ahead is {}", raw(*next.car))
             : spdlog::info("no view ahead: {}", next.reason);
  }
  status_ = next;
  return system_now() + kLookGap;
}

}  // namespace sidelink::node
