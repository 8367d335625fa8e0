#include "node/car/display/follower.h"

#include <spdlog/spdlog.h>

#include "node/car/display/notes.h"

namespace sidelink::node {

Follower::Follower(CarProcess& car, Scout& scout, Watches& watches, Aim aim, std::shared_ptr<Outlet> outlet)
    : car_(car), scout_(scout), watches_(watches), aim_(aim), outlet_(std::move(outlet)), status_{screen_} {
  look();
}

Follower::~Follower() {
  if (aim_ == Aim::kAhead) car_.change().note_nobody_ahead(false, car_.now());
  prepare(std::nullopt);
  if (status_.car) watches_.remove(*status_.car, aim_);
  outlet_->view.annotate({});
  outlet_->view.explain_absence(std::string(kWatchEnded));
}

// Video that is passed through to a player or a program has no room for words.
bool Follower::can_label(CarId car) const {
  const auto offer = std::ranges::find(scout_.offers, car, &car::HeardOffer::car);
  if (offer == scout_.offers.end()) return car == status_.car;
  if (offer->codec == Codec::kVp8)
    return screen_->takes() != Screen::Takes::kBitstream || screen_->traits.caption;
  return is_drawable(offer->codec) || offer->codec == Codec::kGenerated;
}

FollowerStatus Follower::nobody(std::string_view reason, Notes notes) const {
  if (car_.radio_too_slow() || !car_.radio_down().empty()) notes = notes_for_radio_trouble();
  const Instant now = car_.now();
  if (scout_.fixes.disbelieved(now) && scout_.fixes.newest().value_or(Pose{}).expired(now))
    reason =
        "this car's positions repeat with no new GNSS time, or do not agree with its speed: their "
        "source may have hung";
  return {screen_, {}, std::string(reason), {}, std::move(notes)};
}

FollowerStatus Follower::choose_ahead() const {
  const car::CarAhead& ahead = scout_.ahead;
  const std::optional<car::Whereabouts> where = ahead.whereabouts();
  if (!where) return nobody(explain(ahead.doubt()), notes_for(ahead.doubt()));
  if (where->turn != car::Whereabouts::Turn::kNone && !can_label(ahead.choice().value()))
    return nobody("the car ahead has turned, and this output cannot say so in its video",
                  notes_for(car::CarAhead::Doubt::kNobodyAhead));
  return {screen_, ahead.choice(), "", where->metres, {}, {.ahead = where}};
}

FollowerStatus Follower::at_corner(CarId car) const {
  const car::Sighting seen = scout_.corner.sighting(car).value();
  return {screen_, car, "", std::max(0.0, seen.corner - seen.us.north), {}, {.corner = seen}};
}

FollowerStatus Follower::choose_corner() {
  car::CornerView& corner = scout_.corner;
  const std::optional<CarId> best = corner.choice();
  const std::optional<CarId> shown =
      switch_.look(corner, {status_.car, !outlet_->view.lost(), best && can_label(*best)}, car_.now());
  prepare(switch_.awaited());
  if (shown) return at_corner(*shown);
  if (!best) return nobody(explain(corner.doubt()), notes_for(corner.doubt()));
  return nobody(fmt::format("car {} sees round the corner, but its video is passed through and cannot be "
                            "labelled: it needs reencode = true",
                            raw(*best)),
                notes_for(car::CornerView::Doubt::kNoCamera));
}

void Follower::prepare(std::optional<CarId> car) {
  if (car != prepared_) watches_.prepare(prepared_ = car, [this] { take_over(); });
}

void Follower::take_over() {
  if (!prepared_ || !status_.car || !switch_.take_over(scout_.corner, status_.car, car_.now())) return;
  const FollowerStatus next = at_corner(*prepared_);
  watches_.hand_over(*status_.car, *prepared_, aim_);
  note(next);
  prepare(std::nullopt);
}

void Follower::look() {
  FollowerStatus next = aim_ == Aim::kCorner ? choose_corner() : choose_ahead();
  if (next.car != status_.car) {
    const Notes looking = aim_ == Aim::kCorner ? notes_for(car::CornerView::Doubt::kNoCamera)
                                               : notes_for(car::CarAhead::Doubt::kSettling);
    if (status_.car) watches_.remove(*status_.car, aim_, next.car ? looking : next.notes);
    if (const Result<> added =
            next.car ? watches_.add(*next.car, aim_, outlet_, looking.lost_reason) : Result<>();
        !added)
      next = {screen_, {}, added.error().message};
  }
  note(next);
}

void Follower::note(const FollowerStatus& next) {
  if (next.car) watches_.set_vantage(*next.car, aim_, next.vantage);
  if (!next.car && next.notes != status_.notes) outlet_->view.annotate(next.notes);
  if (next.car != status_.car || next.reason != status_.reason) {
    const bool ahead = aim_ == Aim::kAhead;
    if (ahead) car_.change().note_nobody_ahead(!next.car, car_.now());
    if (!next.car) outlet_->view.explain_absence(next.reason);
    next.car ? spdlog::info("the {} is {}", ahead ? "car ahead" : "camera at the corner", raw(*next.car))
             : spdlog::info("no view {}: {}", ahead ? "ahead" : "round the corner", next.reason);
  }
  status_ = next;
}

}  // namespace sidelink::node
