#include "node/car/display/watches.h"

#include <spdlog/spdlog.h>

#include "wire/annex.h"

namespace sidelink::node {
namespace {

constexpr Duration kReviewEvery = 200ms;
constexpr Duration kKeyFrameJourney = 200ms;  // from asking for one to showing it

std::string what_it_needs(Codec codec) {
  if (is_drawable(codec))
    return fmt::format("{}, which needs a raw output, or an RTP output with codec = \"vp8\"",
                       codec == Codec::kTiles ? "the built-in encoder's video" : "VP8");
  if (codec == Codec::kH264) return "H.264, which needs an RTP output with codec = \"h264\"";
  if (codec == Codec::kGenerated) return "generated frames, which can only be counted";
  return fmt::format("{} from its own encoder, which needs the library and a decoder for it",
                     kCodecNames.at(static_cast<size_t>(codec)));
}

// A driver is at the corner within seconds, so its view cannot wait for a place on the channel.
wire::Wish wish_for(bool corner) { return corner ? wire::Wish::kUrgent : wire::Wish::kOrdinary; }

}  // namespace

Watches::Watches(EventLoop& loop, CarProcess& car, const car::Fixes& fixes)
    : loop_(loop), car_(car), fixes_(fixes), task_(loop, [this] { return review(); }) {}

std::shared_ptr<Outlet> Watches::open(std::shared_ptr<Screen> screen) {
  const auto ask_for_keys = [this] {
    // A failure makes the car forget all that it has handed over. A key frame may be among that by now, and
    // another view may still be building on it.
    for (const auto& [sender, watch] : watches_) {
      bool wanted = false;
      bool flowing = false;
      for (const auto& [aim, viewing] : watch.viewings)
        if (!watch.unfit(viewing)) (viewing.view->key_wanted() ? wanted : flowing) = true;
      if (wanted)
        flowing ? car_.change().ask_for_key_frame(sender) : car_.change().note_decode_failed(sender);
    }
  };
  return std::make_shared<Outlet>(std::move(screen), counters_,
                                  [this, ask_for_keys] { loop_.post(ask_for_keys); });
}

bool Watches::has(CarId sender, Aim aim) const {
  return watches_.contains(sender) && watches_.at(sender).viewings.contains(aim);
}

Result<> Watches::join(CarId sender, Aim aim) {
  if (watches_.contains(sender)) return {};
  if (watches_.size() == car::kWatchesMax) return fail("a car can watch at most {} others", car::kWatchesMax);
  const wire::Wish wish = wish_for(aim == Aim::kCorner);
  return car_.change().watch(sender, car_.now(), wish).map([&] { watches_[sender].joined = wish; });
}

void Watches::leave_if_unwanted(CarId sender) {
  if (!watches_.at(sender).viewings.empty() || sender == prepared_) return;
  watches_.erase(sender);
  tell_outcomes();
  car_.change().unwatch(sender, car_.now());
  car_.troubles().watched.erase(sender);
}

void Watches::prepare(std::optional<CarId> sender, std::function<void()> on_key_frame) {
  if (const std::optional<CarId> earlier = std::exchange(prepared_, std::nullopt))
    leave_if_unwanted(*earlier);
  if (!sender || !join(*sender, Aim::kCorner)) return;
  prepared_ = sender;
  on_key_frame_ = std::move(on_key_frame);
}

void Watches::hand_over(CarId from, CarId to, Aim aim) {
  const std::shared_ptr<Outlet> outlet = watches_.at(from).viewings.extract(aim).mapped().outlet;
  outlet->view.change_source();
  watches_.at(to).viewings.emplace(aim, Viewing{outlet});
  leave_if_unwanted(from);
}

Result<> Watches::add(CarId sender, Aim aim, const std::shared_ptr<Outlet>& outlet, std::string meanwhile) {
  if (has(sender, aim)) return fail("car {} is already being watched", raw(sender));
  if (Result<> joined = join(sender, aim); !joined) return joined;
  const Notes notes{.lost_reason = meanwhile};
  watches_[sender].viewings.emplace(
      aim, Viewing{.outlet = outlet, .notes = notes, .meanwhile = std::move(meanwhile)});
  outlet->view.begin_watch(notes);
  follow_offers();
  task_.wake();
  return {};
}

std::shared_ptr<Outlet> Watches::remove(CarId sender, Aim aim, Notes then) {
  if (!has(sender, aim)) return nullptr;
  std::map<Aim, Viewing>& viewings = watches_.at(sender).viewings;
  std::shared_ptr<Outlet> outlet = viewings.extract(aim).mapped().outlet;
  outlet->view.end_watch(std::move(then));
  leave_if_unwanted(sender);
  return outlet;
}

std::optional<CarId> Watches::shown_on(const Outlet& outlet) const {
  for (const auto& [sender, watch] : watches_)
    for (const auto& [aim, viewing] : watch.viewings)
      if (viewing.outlet.get() == &outlet) return sender;
  return std::nullopt;
}

void Watches::deliver(const ReceivedPiece& piece) {
  const auto found = watches_.find(piece.sender);
  if (found == watches_.end()) return;
  for (const auto& [aim, viewing] : found->second.viewings)
    if (viewing.screen->shows(piece.codec)) viewing.view->offer(piece);
}

// A frame's position has no GNSS time, so only its car's offer can show whether the fixes are late.
void Watches::check_place(Watch& watch, ReceivedFrame& frame) const {
  const Instant now = car_.now();
  const std::vector<car::HeardOffer> offers = car_.core().offers(now);
  if (const auto offer = std::ranges::find(offers, frame.sender, &car::HeardOffer::car);
      offer != offers.end())
    watch.placed = offer->pose && agree_on_the_present(*offer->pose, fixes_.current(now));
  if (!watch.placed) frame.annex = wire::without_pose(frame.annex);
}

// It stands for as long as offers say nothing else.
void Watches::note_aside(CarId sender, Watch& watch, const std::vector<car::HeardOffer>& offers) const {
  const auto viewing = watch.viewings.find(Aim::kNumber);
  const auto offer = std::ranges::find(offers, sender, &car::HeardOffer::car);
  if (viewing != watch.viewings.end() && offer != offers.end() && offer->pose)
    viewing->second.vantage.aside = aside_of(*offer->pose, fixes_.current(car_.now()));
}

void Watches::deliver(ReceivedFrame frame) {
  const CarId sender = frame.sender;
  if (sender == prepared_ && frame.reference) car_.change().ask_for_key_frame(sender);
  if (sender == prepared_ && !frame.reference) {
    const std::function<void()> call = on_key_frame_;  // It may replace itself.
    call();
  }
  const auto found = watches_.find(sender);
  if (found == watches_.end()) return;
  Watch& watch = found->second;
  watch.codec = frame.codec;
  if (!frame.annex.empty()) check_place(watch, frame);
  if (!frame.reference) {
    watch.key_at = frame.deadline;
    note_aside(sender, watch, car_.core().offers(car_.now()));  // A first frame comes before any review.
  }
  // Tiles are encoded again for a screen that wants regular key frames, so those are made in this car.
  const bool key_due =
      frame.codec != Codec::kTiles && frame.deadline - watch.key_at > kRegularKeyGap - kKeyFrameJourney;
  auto account = std::make_shared<FrameAccount>(frame, outcomes_);
  Duration spent{};  // Told a frame late, which saves this thread a wake-up for each.
  for (auto& [aim, viewing] : watch.viewings) {
    if (watch.unfit(viewing)) continue;
    viewing.coverage = frame.coverage;
    viewing.unverified.note_frame(frame.coverage.still, frame.deadline);
    annotate(sender, viewing);
    if (key_due && viewing.screen->traits.regular_keys) car_.change().ask_for_key_frame(sender);
    spent = std::max(spent, viewing.view->decode_time());
    viewing.view->offer(frame, account);
  }
  account.reset();
  if (spent > 0us) car_.note_decode_time(sender, spent);
  tell_outcomes();
}

void Watches::tell_outcomes() {
  for (const FrameOutcome& outcome : outcomes_->take()) car_.note_outcome(outcome);
}

void Watches::set_vantage(CarId sender, Aim aim, const Vantage& vantage) {
  if (has(sender, aim)) watches_.at(sender).viewings.at(aim).vantage = vantage;
}

WatchStatus Watches::status_of(CarId sender, const Watch& watch, const Viewing& viewing) const {
  const car::WatchState state = car_.core().watch_state(sender).value_or(car::WatchState::kWaiting);
  std::string refusal;
  if (state == car::WatchState::kRefusedFull)
    refusal = fmt::format("car {} already has {} receivers", raw(sender), kReceiversMax);
  if (watch.unfit(viewing))
    refusal = fmt::format("car {} sends {}", raw(sender), what_it_needs(*watch.codec));
  const bool lost = viewing.view->lost();
  return {sender,
          state,
          refusal,
          lost,
          viewing.screen,
          refusal.empty() ? viewing.reason : refusal,
          lost ? std::nullopt : std::optional(viewing.coverage)};
}

std::vector<WatchStatus> Watches::status() const {
  std::vector<WatchStatus> all;
  for (const auto& [sender, watch] : watches_)
    for (const auto& [aim, viewing] : watch.viewings) all.push_back(status_of(sender, watch, viewing));
  return all;
}

Instant Watches::review() {
  tell_outcomes();
  follow_offers();
  for (auto& [sender, watch] : watches_) {
    ViewTrouble worst = ViewTrouble::kNone;
    for (auto& [aim, viewing] : watch.viewings) worst = std::max(worst, review(sender, watch, viewing));
    car_.troubles().watched[sender].view = worst;
  }
  return watches_.empty() ? kNever : system_now() + kReviewEvery;
}

// Video that no screen can show is not worth one of its sender's places, or any repair.
void Watches::follow_offers() {
  const std::vector<car::HeardOffer> offers = car_.core().offers(car_.now());
  for (auto& [sender, watch] : watches_) {
    const auto offer = std::ranges::find(offers, sender, &car::HeardOffer::car);
    note_aside(sender, watch, offers);
    if (offer != offers.end()) watch.codec = offer->codec;
    if (offer == offers.end() && !watch.joined) watch.codec.reset();
    const bool wanted =
        sender == prepared_ || std::ranges::any_of(watch.viewings, [&found = watch](const auto& each) {
          return !found.unfit(each.second);
        });
    const wire::Wish wish = wish_for(sender == prepared_ || watch.viewings.contains(Aim::kCorner));
    if (watch.joined == (wanted ? std::optional(wish) : std::nullopt)) continue;
    watch.joined.reset();
    if (wanted && car_.change().watch(sender, car_.now(), wish)) watch.joined = wish;
    if (!wanted) car_.change().unwatch(sender, car_.now());
  }
}

void Watches::annotate(CarId sender, Viewing& viewing) {
  const SenderTrouble trouble = car_.troubles().watched[sender].senders(system_now());
  Notes notes = notes_for(sender, viewing.vantage, trouble, viewing.unverified.stands);
  notes.refusal = viewing.refusal;
  if (!viewing.view->lost() || system_now() - viewing.added_at > kJoiningMax) viewing.meanwhile.clear();
  if (notes.lost_reason.empty()) notes.lost_reason = viewing.meanwhile;
  if (notes != viewing.notes) viewing.view->annotate(viewing.notes = std::move(notes));
}

ViewTrouble Watches::review(CarId sender, const Watch& watch, Viewing& viewing) {
  const WatchStatus status = status_of(sender, watch, viewing);
  if (std::exchange(viewing.refusal, status.refusal) != status.refusal && !status.refusal.empty())
    spdlog::warn("refused: {}", status.refusal);
  annotate(sender, viewing);
  const Instant now = system_now();
  const car::Troubles::Watched& link = car_.troubles().watched[sender];
  ViewTrouble trouble = diagnose_view(viewing.view->history(), link, now);
  if (trouble != ViewTrouble::kNone && watch.unfit(viewing)) trouble = ViewTrouble::kOutput;
  viewing.reason =
      status.refusal.empty() ? explain_view(sender, status.state, trouble, link.senders(now)) : "";
  if (trouble == ViewTrouble::kUnlabelled && viewing.notes.elsewhere) {
    trouble = ViewTrouble::kOutput;
    viewing.reason = fmt::format(
        "car {} does not show the road ahead, and this output cannot say so on video that is passed through: "
        "set reencode = true in that car, or read the warning in your own decoder",
        raw(sender));
  }
  if (const std::string down = car_.radio_down(); !down.empty()) viewing.reason = down;
  if (!viewing.reason.empty() && viewing.logged.is_news(viewing.reason, now))
    spdlog::warn("watching: {}", viewing.reason);
  return trouble;
}

}  // namespace sidelink::node
