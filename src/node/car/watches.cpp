#include "node/car/watches.h"

#include <spdlog/spdlog.h>

#include "node/car/notes.h"

namespace sidelink::node {
namespace {

constexpr Duration kReviewEvery = 200ms;

std::string what_it_needs(Codec codec) {
  if (is_vp8(codec)) return "VP8, which needs a raw output, or an RTP output with codec = \"vp8\"";
  if (codec == Codec::kH264) return "H.264, which needs an RTP output with codec = \"h264\"";
  if (codec == Codec::kGenerated) return "generated frames, which can only be counted";
  return fmt::format("{} from its own encoder, which needs the library and a decoder for it",
                     kCodecNames.at(static_cast<size_t>(codec)));
}

}  // namespace

Watches::Watches(EventLoop& loop, CarProcess& car)
    : loop_(loop), car_(car), task_(loop, [this] { return review(); }) {}

std::shared_ptr<Outlet> Watches::open(std::shared_ptr<Screen> screen) {
  const auto ask_for_keys = [this] {
    // Asking makes the car forget all that it has handed over, and a key frame may be among that by now.
    for (const auto& [sender, watch] : watches_)
      if (watch.view->key_wanted()) car_.change().note_decode_failed(sender);
  };
  return std::make_shared<Outlet>(std::move(screen), counters_,
                                  [this, ask_for_keys] { loop_.post(ask_for_keys); });
}

Result<> Watches::add(CarId sender, const std::shared_ptr<Outlet>& outlet) {
  if (watches_.contains(sender)) return fail("car {} is already being watched", raw(sender));
  return car_.change().watch(sender, car_.now()).map([&] {
    watches_.emplace(sender, Watch{outlet});
    outlet->view.begin_watch();
    task_.wake();
  });
}

std::shared_ptr<Outlet> Watches::remove(CarId sender) {
  const auto removed = watches_.extract(sender);
  if (!removed) return nullptr;
  car_.change().unwatch(sender, car_.now());
  car_.troubles().watched.erase(sender);
  removed.mapped().view->end_watch();
  return removed.mapped().outlet;
}

std::optional<CarId> Watches::shown_on(const Outlet& outlet) const {
  for (const auto& [sender, watch] : watches_)
    if (watch.outlet.get() == &outlet) return sender;
  return std::nullopt;
}

void Watches::deliver(ReceivedPiece piece) {
  const auto found = watches_.find(piece.sender);
  if (found != watches_.end() && found->second.screen->shows(piece.codec))
    found->second.view->offer(std::move(piece));
}

void Watches::deliver(ReceivedFrame frame) {
  const auto found = watches_.find(frame.sender);
  if (found == watches_.end()) return;
  Watch& watch = found->second;
  watch.unfit = watch.screen->shows(frame.codec) ? std::nullopt : std::optional(frame.codec);
  for (int left = watch.view->take_withheld(); left > 0; --left) car_.change().note_not_shown(frame.sender);
  if (watch.unfit && system_now() <= frame.deadline) car_.change().note_not_shown(frame.sender);
  if (watch.unfit) return;
  if (!frame.reference) watch.key_at = frame.deadline;
  watch.coverage = frame.coverage;
  annotate(frame.sender, watch);
  // Tiles are encoded again for such a screen, so its key frames are made in this car.
  if (watch.screen->wants_regular_keys() && frame.codec != Codec::kVp8Tiles &&
      frame.deadline - watch.key_at > kRegularKeyGap)
    car_.change().ask_for_key_frame(frame.sender);
  // Told a frame late, which saves this thread a wake-up for each.
  if (const Duration spent = watch.view->decode_time(); spent > 0us)
    car_.note_decode_time(frame.sender, spent);
  watch.view->offer(std::move(frame));
}

void Watches::set_whereabouts(CarId sender, std::optional<car::Whereabouts> ahead) {
  if (const auto found = watches_.find(sender); found != watches_.end()) found->second.ahead = ahead;
}

std::vector<WatchStatus> Watches::status() const {
  std::vector<WatchStatus> all;
  for (const auto& [sender, watch] : watches_) {
    const car::WatchState state = car_.core().watch_state(sender).value_or(car::WatchState::kWaiting);
    std::string refusal;
    if (watch.unfit) refusal = fmt::format("car {} sends {}", raw(sender), what_it_needs(*watch.unfit));
    if (state == car::WatchState::kRefusedFull)
      refusal = fmt::format("car {} already has {} receivers", raw(sender), kReceiversMax);
    all.push_back({sender, state, refusal, watch.view->lost(), watch.screen,
                   refusal.empty() ? watch.reason : refusal, watch.ahead,
                   watch.view->lost() ? std::nullopt : std::optional(watch.coverage)});
  }
  return all;
}

Instant Watches::review() {
  for (const WatchStatus& now : status()) review(now.car, watches_.at(now.car), now);
  return watches_.empty() ? kNever : system_now() + kReviewEvery;
}

void Watches::annotate(CarId sender, Watch& watch) {
  const SenderTrouble trouble = car_.troubles().watched[sender].senders(system_now());
  if (Notes notes = notes_for(sender, watch.ahead, trouble, watch.coverage.still); notes != watch.notes)
    watch.view->annotate(watch.notes = std::move(notes));
}

void Watches::review(CarId sender, Watch& watch, const WatchStatus& status) {
  if (watch.view->lost()) watch.coverage.still = false;
  annotate(sender, watch);
  const Instant now = system_now();
  car::Troubles::Watched& link = car_.troubles().watched[sender];
  link.view = diagnose_view(watch.view->history(), link, now);
  if (link.view != ViewTrouble::kNone && watch.unfit) link.view = ViewTrouble::kOutput;
  watch.reason =
      status.refusal.empty() ? explain_view(sender, status.state, link.view, link.senders(now)) : "";
  if (const std::string down = car_.radio_down(); !down.empty()) watch.reason = down;
  if (!watch.reason.empty() && watch.logged.is_news(watch.reason, now))
    spdlog::warn("watching: {}", watch.reason);
  if (std::exchange(watch.refusal, status.refusal) == status.refusal || status.refusal.empty()) return;
  spdlog::warn("refused: {}", status.refusal);
  watch.view->refuse(status.refusal);
}

}  // namespace sidelink::node
