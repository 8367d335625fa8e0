#include "car/ahead/car_ahead.h"

#include <algorithm>

namespace sidelink::car {
namespace {

constexpr double kCarLength = 4.5;  // metres
constexpr double kRange = 200;
constexpr double kErrorMin = 0.7;  // Cars wander in their lanes, however exact their fixes are.

constexpr double kBrakingMax = 8;  // metres a second, lost in each second

// Under this speed, a lane is judged once for each so many metres, or so many standard errors if that is
// more.
constexpr double kCrawlingSpeed = 2;
constexpr double kCrawlStep = 4;
constexpr double kCrawlStepErrors = 4;

// A position that has been smoothed over so many seconds is worth so many of fixes, when it is first heard.
constexpr double kSmoothedOver = 3;
constexpr double kSmoothingWorth = 1.5;

// A pose that is older says little of the car's lane: it may have veered by this share of its way since.
constexpr Duration kPoseAgeUsual = 1700ms;
constexpr double kVeer = 0.5;

// We are still overtaking for as long as the gap shrinks in each kOvertakeLookGap: by that share, or by so
// many standard errors.
constexpr Duration kOvertakeLookGap = 8s;
constexpr double kOvertakeGain = 0.15;
constexpr double kOvertakeGainErrors = 4;
// Rough fixes can put a car in the next lane for this long by chance.
constexpr Duration kBenefitOfDoubt = 20s;

// A car whose heading is kTurned degrees from ours is still ahead for a while, since we may follow it. One
// that has turned as far as kTurnedRound looks at the road behind us.
constexpr double kTurned = 45;
constexpr double kTurnedRound = 120;
constexpr double kAbeam = 90;
constexpr Duration kTurnedMax = 8s;
// Our leader is kept beyond that if its turn is so wide as to be the road's own bend, or if we are about to
// reach it.
constexpr double kBendRadius = 18;
constexpr double kFollowingSeconds = 5;

constexpr Duration kSettling = 300ms;
constexpr Duration kStepMax = 500ms;

// A car that goes unheard is remembered for longer than a collision burst lasts.
constexpr Duration kUnheardMax = 5s;

// A car can stop and turn round in this time, so it is not shown on a position that is older.
constexpr Duration kTurningRound = 6s;

constexpr Duration kWithoutFixMax = 20s;

// Another car's fixes may be as late as is allowed, so they vouch only for ours that are hardly later.
constexpr Duration kVouchingLeadMax = 50ms;

}  // namespace

void CarAhead::listen(const Pose& own, const std::vector<HeardOffer>& offers, Instant now) {
  for (const HeardOffer& offer : offers) {
    if (offer.pose ? offer.pose->roadside : !tracks_.contains(offer.car)) continue;
    Track& track = tracks_[offer.car];
    track.heard = now;
    if (offer.pose) track.trail.extend(*offer.pose);
  }
  for (auto& [car, track] : tracks_) {
    const Pose& pose = track.trail.newest();
    track.unplaced =
        (track.unplaced || car == nearest_) &&
        (pose.expired(now) || (!agree_on_the_present(pose, own) && track.judge.lane() != Lane::kOther));
  }
  std::erase_if(tracks_, [&](const auto& each) {
    const Track& track = each.second;
    return now - track.heard > kUnheardMax ||
           (!track.unplaced && now - track.trail.newest().at > kWithoutFixMax);
  });
}

void CarAhead::note_ahead(Track& track, const Pose& own, const Lookout& us, const Placing& placing,
                          const Position& at, Instant now) {
  const Pose& pose = track.trail.newest();
  track.turn = turn_between(us.heading, pose.heading.value_or(us.heading));
  if (std::abs(placing.turn) > std::abs(track.turn)) track.turn = placing.turn;
  track.aside = std::abs(placing.right);
  if (std::abs(track.turn) <= kTurned) track.faced_our_way = now;
  const double bearing = heading_of(offset_between(us.position, at));
  const bool in_front = std::abs(turn_between(us.heading, bearing)) < kAbeam + 2 * us.heading_error;
  const bool may_follow = track.chosen && (placing.turn_radius >= kBendRadius ||
                                           placing.to_turn <= kFollowingSeconds * own.speed);
  const bool gone = std::abs(track.turn) > kTurnedRound + us.heading_error + pose.heading_error ||
                    (now - track.faced_our_way > kTurnedMax && !may_follow);
  track.ahead = in_front && !gone ? std::optional(placing.ahead) : std::nullopt;
}

// Both cars are moved on to one GNSS time, which is our idea of the present, so no lag moves one against the
// other. If the two ideas disagree, either the times or the ages are wrong. Such a car is never shown, but it
// is in the way if either puts it there.
void CarAhead::place(Track& track, const Pose& own, double seconds, Instant now) {
  const Pose& pose = track.trail.newest();
  track.error = std::max(kErrorMin, std::hypot(own.accuracy, pose.accuracy));
  const double unseen = pose.speed * std::max(0.0, to_seconds(now - pose.at - kPoseAgeUsual));
  const Lookout us{own.position_at(now), own.heading.value_or(0), own.heading_error,
                   2 * kLaneWidth + 3 * track.error + kVeer * unseen};
  const Instant by_time = now - lead_of(pose, own);
  const Instant by_age = agree_on_the_present(pose, own) ? by_time : now;
  for (const Instant when : {std::min(by_time, by_age), std::max(by_time, by_age)}) {
    const std::optional<Placing> placing = track.trail.place(us, when);
    if (!placing || placing->ahead <= 0 || placing->ahead > kRange + kCarLength) continue;
    note_ahead(track, own, us, *placing, pose.position_at(when), now);
    if (now - pose.at <= kPoseAgeUsual) judge_lane(track, own, us, *placing, seconds, when);
    return;
  }
  track.ahead.reset();
  track.judge = {};
}

// While we stand, we are compared with one old mark of its trail, whose error no waiting averages out. So at
// a crawl the evidence goes by distance, and only the car's present position can give a first verdict.
void CarAhead::judge_lane(Track& track, const Pose& own, const Lookout& us, const Placing& placing,
                          double seconds, Instant now) {
  const auto see = [&](const Placing& seen, double weight) {
    track.judge.see(seen.right, std::hypot(track.error, seen.guess), weight);
    track.judged_from = us.position;
  };
  const auto has_driven = [](const Pose& pose) {
    return pose.origin && pose.origin->offset.length() > kSmoothedOver * pose.speed;
  };
  const bool smoothed = track.judge.fresh() && has_driven(own) && has_driven(track.trail.newest());
  if (own.speed >= kCrawlingSpeed) return see(placing, smoothed ? kSmoothingWorth : seconds);
  if (track.judge.lane() == Lane::kUnknown) {
    if (const std::optional<Placing> newest = track.trail.place_newest(us, now)) see(*newest, seconds);
  } else if (offset_between(track.judged_from, us.position).length() >=
             std::max(kCrawlStep, kCrawlStepErrors * own.accuracy)) {
    see(placing, 1);
  }
}

void CarAhead::watch_overtake(Instant now) {
  const auto chosen = choice_ ? tracks_.find(*choice_) : tracks_.end();
  if (chosen == tracks_.end() || chosen->second.judge.lane() == Lane::kOurs) return overtake_.reset();
  const double metres = chosen->second.ahead.value_or(0);
  if (!overtake_ && chosen->second.judge.lane() == Lane::kOther) overtake_ = {now, now, metres};
  if (!overtake_ || now - overtake_->looked < kOvertakeLookGap) return;
  const double gain_min =
      std::min(kOvertakeGain * overtake_->metres, kOvertakeGainErrors * chosen->second.error);
  overtake_ = {overtake_->began, now, metres, metres < overtake_->metres - gain_min};
}

// A choice that has left our lane is kept while we overtake it. With rough fixes it may only seem to have
// left, so then it is kept for a while, unless it is far aside or another car is in our lane.
bool CarAhead::keeping(Instant now) const {
  const auto chosen = choice_ ? tracks_.find(*choice_) : tracks_.end();
  if (chosen == tracks_.end() || !chosen->second.ahead) return false;
  const Track& track = chosen->second;
  if (!overtake_ || overtake_->gaining) return true;
  if (now - overtake_->began > kBenefitOfDoubt || track.aside > kLaneWidth + 2 * track.error) return false;
  return track.error > kLaneWidth / 2 && std::ranges::none_of(tracks_, [&](const auto& each) {
           return each.second.ahead && each.second.judge.lane() == Lane::kOurs &&
                  !each.second.trail.newest().expired(now);
         });
}

std::optional<CarId> CarAhead::find_nearest(Instant now) const {
  const bool keep = keeping(now);
  std::optional<std::pair<double, CarId>> nearest;
  for (const auto& [car, track] : tracks_) {
    if (!track.ahead) continue;
    const Lane lane = track.judge.lane();
    const bool kept = keep && car == choice_;
    if (!kept && (lane == Lane::kOther || (keep && lane == Lane::kUnknown) || *track.ahead > kRange))
      continue;
    const std::pair rank{*track.ahead - (kept ? kCarLength : 0), car};
    nearest = std::min(rank, nearest.value_or(rank));
  }
  return nearest ? std::optional(nearest->second) : std::nullopt;
}

// The nearest car that may be in our lane decides: it is shown, or else none is. The present choice gets the
// benefit of every doubt, and is kept on an old position for as long as it cannot have fallen behind
// or turned round.
std::pair<std::optional<CarId>, CarAhead::Doubt> CarAhead::judge(const Pose& own, Instant now) const {
  for (const auto& [car, track] : tracks_)
    if (track.unplaced && !keeping(now))
      return {std::nullopt, track.trail.newest().expired(now) ? Doubt::kPositionLost : Doubt::kPresent};
  if (!nearest_) return {std::nullopt, Doubt::kNobodyAhead};

  const CarId car = *nearest_;
  const Track& track = tracks_.at(car);
  const Pose& pose = track.trail.newest();
  if (!agree_on_the_present(pose, own)) return {std::nullopt, Doubt::kPresent};
  // How far it is behind where we reckon it to be, if it braked as soon as it was last placed.
  const double age = to_seconds(now - pose.at);
  const double braking = std::min(age, pose.speed / kBrakingMax);
  const double drift = kBrakingMax * braking * (age - braking / 2);
  if (pose.expired(now) && (car != choice_ || drift > track.ahead || now - pose.at > kTurningRound))
    return {std::nullopt, Doubt::kPositionLost};
  if (!pose.heading) return {std::nullopt, Doubt::kHeading};
  if (car != choice_ && (track.judge.lane() != Lane::kOurs || track.ahead < kCarLength))
    return {std::nullopt, Doubt::kLane};
  // Two cars cannot be abreast in one lane, so the positions of one of them are off.
  const auto is_abreast = [&](const auto& each) {
    const Track& other = each.second;
    return each.first != car && other.ahead && other.judge.lane() == Lane::kOurs &&
           !other.trail.newest().expired(now) && std::abs(*other.ahead - *track.ahead) < kCarLength / 2;
  };
  if (track.judge.lane() == Lane::kOurs && std::ranges::any_of(tracks_, is_abreast))
    return {std::nullopt, Doubt::kLane};
  return {car, Doubt::kNone};
}

// Any car's time can show that our fixes are late, wherever it is. That stands until others are heard.
void CarAhead::compare_presents(const Pose& own, const std::vector<HeardOffer>& offers) {
  std::optional<Duration> lead;
  for (const HeardOffer& offer : offers)
    if (offer.pose && offer.pose->time) lead = std::max(lead, std::optional(lead_of(*offer.pose, own)));
  if (!own.time) return seen_late_.reset();
  if (!lead || lead < -kPresentsApartMax) return;
  if (lead > kPresentsApartMax)
    seen_late_ = true;
  else if (lead <= kVouchingLeadMax)
    seen_late_ = false;
  else if (seen_late_.value_or(false))
    seen_late_.reset();
}

void CarAhead::update(const Fixes& fixes, const std::vector<HeardOffer>& offers, Instant now) {
  const double seconds = to_seconds(std::min(now - std::exchange(updated_, now), kStepMax));
  std::optional<Pose> own = fixes.newest();
  const bool placed = own && !own->expired(now);
  // Fixes that come back after a pause may have any lag.
  placed ? compare_presents(*own, offers) : seen_late_.reset();
  // Fixes that are steadily late equal prompt ones from further back, so a car behind would seem ahead.
  const bool unchecked = placed && own->time && !own->slipped && !seen_late_ && !fixes.proved_prompt();
  if (placed) own->slipped = own->slipped || seen_late_.value_or(unchecked);
  listen(own.value_or(Pose{}), offers, now);
  if (!placed || !own->heading) {
    for (auto& [car, track] : tracks_) track.judge = {};
    choice_ = favourite_ = std::nullopt;
    doubt_ = placed ? Doubt::kOwnHeading : Doubt::kOwnPosition;
    return;
  }
  for (auto& [car, track] : tracks_) {
    track.chosen = car == choice_;
    place(track, *own, seconds, now);
  }
  watch_overtake(now);
  nearest_ = find_nearest(now);
  const auto [best, doubt] = judge(*own, now);
  if (std::exchange(favourite_, best) != best) favourite_since_ = now;
  // The view goes as soon as its car is not the one, and the next comes only once that is settled.
  if (best != choice_) {
    choice_ = now - favourite_since_ >= kSettling ? best : std::nullopt;
    overtake_.reset();
  }
  doubt_ = best && !choice_ ? Doubt::kSettling : doubt;
  if (doubt_ == Doubt::kPresent && unchecked && nearest_ && !tracks_.at(*nearest_).trail.newest().time)
    doubt_ = Doubt::kNoSecondClock;
}

std::optional<Whereabouts> CarAhead::whereabouts() const {
  if (!choice_) return std::nullopt;
  const Track& track = tracks_.at(*choice_);
  Whereabouts where{track.ahead.value_or(0)};
  if (std::abs(track.turn) > kTurned)
    where.turn = track.turn < 0 ? Whereabouts::Turn::kLeft : Whereabouts::Turn::kRight;
  return where;
}

std::string_view explain(CarAhead::Doubt doubt) {
  constexpr const char* kPresentsDisagree =
      "this car and the nearest ahead disagree about the time: the fixes of one are over half a second late, "
      "or its GNSS receiver's clock is wrong";
  constexpr const char* kNoSecondClock =
      "the nearest car gives no GNSS time, and neither a synchronised wall clock nor another car shows that "
      "this "
      "car's fixes are prompt, so it may be behind us";
  return std::array{"",
                    "this car has no current position",
                    "this car's direction is not known until it drives forward",
                    "no car ahead in our lane offers video with a position",
                    "the position of the nearest car ahead has expired",
                    "the direction of the nearest car ahead is not known until it drives forward",
                    "the positions do not yet show whether the nearest car ahead is in our lane",
                    "the car ahead has just changed",
                    kPresentsDisagree,
                    kNoSecondClock}
      .at(static_cast<size_t>(doubt));
}

}  // namespace sidelink::car
