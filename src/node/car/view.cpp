#include "node/car/view.h"

namespace sidelink::node {
namespace {

constexpr int kBacklogMax = 16;
constexpr Duration kLookEvery = 40ms;

}  // namespace

View::View(Screen& screen, ViewCounters& counters, std::function<void()> on_key_wanted)
    : screen_(screen),
      counters_(counters),
      on_key_wanted_(std::move(on_key_wanted)),
      timer_(thread_.loop(), [this] { return watch_for_loss(); }) {
  thread_.start();
}

View::~View() {
  thread_.loop().post([this] {
    if (!lost_.exchange(true)) screen_.blank();
  });
  thread_.finish();
}

void View::offer(ReceivedFrame frame) {
  if (backlog_ >= kBacklogMax) {
    note_undecoded();
    if (system_now() <= frame.deadline) ++withheld_;
    dropping_ = true;
    return;
  }
  ++backlog_;
  if (!frame.reference) ++keys_offered_;
  thread_.loop().post(
      [this, frame = std::move(frame), after_gap = std::exchange(dropping_, false), offered = system_now()] {
        broken_ = broken_ || after_gap;
        const Instant shown_before = shown_at_;
        present(frame, offered);
        if (offered <= frame.deadline && shown_at_.load() == shown_before) ++withheld_;
        --backlog_;
        timer_.wake(watch_for_loss());
      });
}

void View::refuse(std::string reason) {
  thread_.loop().post([this, reason = std::move(reason)] { screen_.refuse(reason); });
}

void View::present(const ReceivedFrame& frame, Instant offered) {
  if (broken_ && frame.reference) return give_up();
  broken_ = false;
  if (!frame.reference) ++keys_presented_;
  const media::Picture* picture = nullptr;
  if (display_.tick_before(decode_time_, system_now())) blank();
  if (frame.codec == Codec::kVp8 && screen_.wants_pictures()) {
    picture = decoder_.decode(frame.bytes).value_or(nullptr);
    if (picture == nullptr) return give_up();
  } else if (!screen_.decode(frame)) {
    return give_up();
  }
  const Instant now = system_now();
  if (display_.offer(frame, now) != media::Showing::kShown) {
    screen_.skip(frame);
    ++counters_.late;
    late_at_ = now;
  } else if (screen_.show(frame, picture)) {
    lost_ = false;
    shown_at_ = now;
    ++counters_.shown;
  } else {
    note_undecoded();
  }
  decode_time_ = now - offered;
  if (screen_.take_key_wanted()) want_key();
}

void View::give_up() {
  broken_ = true;
  note_undecoded();
  want_key();
}

void View::note_undecoded() {
  ++counters_.undecoded;
  undecoded_at_ = system_now();
}

void View::want_key() {
  keys_needed_ = keys_presented_ + 1;
  on_key_wanted_();
}

void View::blank() {
  if (lost_.exchange(true)) return;
  ++counters_.lost;
  screen_.blank();
}

Instant View::watch_for_loss() {
  if (display_.tick(system_now())) blank();
  // A timer stands still while the machine is suspended, and the old picture must not outlast that for long.
  return display_.next_wakeup() == kNever ? kNever
                                          : std::min(display_.next_wakeup(), system_now() + kLookEvery);
}

}  // namespace sidelink::node
