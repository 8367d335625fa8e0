#include "node/car/display/view.h"

#include <spdlog/spdlog.h>

#include "base/background.h"
#include "node/io/ask.h"
#include "node/io/busy.h"

namespace sidelink::node {
namespace {

constexpr int kBacklogMax = 16;
constexpr Duration kExplainEvery = 1s;  // why a view is lost may change while it is
// A key frame is slow to encode. So one that can wait follows a frame that came with this much time left,
// since the next frame is then far off.
constexpr Duration kTimeForKey = 20ms;

// If this process was held up, the display has blanked on its own timer meanwhile.
Instant end_of_picture(Instant shown_at) { return std::min(system_now(), shown_at + media::kViewLostAfter); }

}  // namespace

View::View(Screen& screen, ViewCounters& counters, std::function<void()> on_key_wanted)
    : screen_(screen),
      counters_(counters),
      on_key_wanted_(std::move(on_key_wanted)),
      timer_(thread_.loop(), [this] { return watch_for_loss(); }) {
  thread_.loop().post(run_for_frames);
  thread_.start();
}

View::~View() {
  end_watch();
  ask(thread_.loop(), [] {});  // so that the receipts which that brings are in before the end
  {
    const std::scoped_lock lock(letterbox_->mutex);
    letterbox_->open = false;
  }
  thread_.finish();
}

void View::begin_watch(Notes notes) {
  shown_at_ = system_now();
  annotate(std::move(notes));
  thread_.loop().post([this] {
    watching_ = true;
    broken_ = true;  // Another view may have had the stream's key frame.
    absence_.clear();
    missed_at_ = kLongAgo;
    explained_at_ = system_now();
    if (screen_.witness) screen_.witness->lost(kNothingShownYet);
    timer_.wake();
  });
}

void View::change_source() {
  dropping_ = false;
  thread_.loop().post([this] {
    renderer_ = Renderer(canvases_);
    pieces_.clear();
    broken_ = true;
  });
}

void View::end_watch(Notes then) {
  dropping_ = false;
  ++endings_;
  thread_.loop().post([this, then = std::move(then)] {
    screen_.annotate(notes_ = then);
    display_ = {};
    renderer_ = Renderer(canvases_);
    pieces_.clear();
    broken_ = false;
    plain_key_at_ = slow_until_ = kLongAgo;
    keys_needed_ = 0;
    const bool was_shown = !lost_.exchange(true);
    flashes_.note_lost(system_now());
    --endings_;
    ++blanks_;
    if (std::exchange(given_, false)) screen_.blank();
    if (!std::exchange(watching_, false) && !was_shown) return;
    absence_ = kWatchEnded;
    record_loss();
  });
}

void View::explain_absence(std::string reason) {
  thread_.loop().post([this, reason = std::move(reason)] {
    absence_ = reason;
    record_loss();
    timer_.wake();
  });
}

// A piece that is dropped costs only time, because its frame brings it again.
void View::offer(ReceivedPiece piece) {
  const bool ours = piece.codec == Codec::kTiles;
  if (!(ours ? renders(piece.codec) : screen_.traits.pieces) || dropping_ || piece_backlog_ >= kBacklogMax)
    return;
  ++piece_backlog_;
  thread_.loop().post([this, ours, piece = std::move(piece)]() mutable {
    --piece_backlog_;
    if (broken_ && piece.reference) return;
    const Busy busy("decoding a picture");
    if (display_.tick_before(decode_time_, system_now())) blank();
    if (ours)
      gather(std::move(piece));
    else
      screen_.decode_piece(piece);
  });
}

// Tiles that have come together, as a repair's do, are decoded together, so that two threads can share them.
void View::gather(ReceivedPiece piece) {
  if (!pieces_.empty() && (pieces_[0].stream != piece.stream || pieces_[0].number != piece.number))
    pieces_.clear();
  pieces_.push_back(std::move(piece));
  const bool encodes_again = screen_.takes() == Screen::Takes::kBitstream;
  if (encodes_again || (piece_backlog_ == 0 && backlog_ == 0))
    renderer_.decode_pieces(std::exchange(pieces_, {}), encodes_again);
}

void View::offer(ReceivedFrame frame, std::shared_ptr<FrameAccount> account) {
  if (backlog_ >= kBacklogMax) {
    note_missed(ViewTrouble::kUndecoded);
    dropping_ = true;
    return;
  }
  ++backlog_;
  if (!frame.reference) ++keys_offered_;
  thread_.loop().post([this, frame = std::move(frame), after_gap = std::exchange(dropping_, false),
                       way = std::make_shared<Passage>(system_now(), std::move(account))]() mutable {
    const Way passage =
        std::move(way);  // The frame's account is closed with its delivery, and not with the batch.
    broken_ = broken_ || after_gap;
    const Instant missed_before = missed_at_;
    try {
      present(frame, passage);
    } catch (const std::system_error& error) {
      if (!broken_) spdlog::error("cannot show a picture: {}", error.what());
      give_up();
    }
    if (passage->offered <= frame.deadline && missed_at_.load() != missed_before) {
      const Instant now = system_now();
      if (now - passage->offered > media::kDecodeAllowedMax) slow_.note(now);
      if (slow_.lasts(now)) slow_until_ = now + kExplainAfter / 2;
    }
    --backlog_;
    timer_.wake(watch_for_loss());
  });
}

void View::annotate(Notes notes) {
  thread_.loop().post([this, notes = std::move(notes)] {
    const bool other_words = notes.lost_reason != notes_.lost_reason || notes.refusal != notes_.refusal;
    screen_.annotate(notes_ = notes);
    if (other_words && watching_) record_loss();
    if (lost_ && screen_.witness) screen_.witness->blanked(notes_.lost_reason);
  });
}

// Plain VP8 goes to a decoder beyond the screen as it is, unless it needs a caption. Tiles cannot. Only the
// view's thread may ask about plain VP8.
bool View::renders(Codec codec) const {
  if (screen_.takes() == Screen::Takes::kPictures) return is_drawable(codec);
  if (screen_.takes() != Screen::Takes::kBitstream) return false;
  return codec == Codec::kTiles ||
         (codec == Codec::kVp8 && screen_.traits.caption && !notes_.caption.empty());
}

void View::present(const ReceivedFrame& frame, const Way& way) {
  const Busy busy("showing a picture");
  if (!frame.reference) ++keys_presented_;
  // Without its banner it could be taken for the road ahead.
  if ((notes_.corner || (notes_.elsewhere && screen_.traits.bare)) && !renders(frame.codec) &&
      frame.codec != Codec::kGenerated) {
    broken_ = true;
    return note_missed(ViewTrouble::kUnlabelled);
  }
  if (broken_ && frame.reference) return give_up();
  broken_ = false;
  if (display_.tick_before(decode_time_, system_now())) blank();
  // The screen's decoder then holds something other than the last frame that was encoded again here.
  if (std::exchange(stream_, frame.stream) != frame.stream || !renders(frame.codec)) plain_key_at_ = kLongAgo;
  way->dimmed = flashes_.dims(system_now());
  screen_.passed_through = !renders(frame.codec);
  screen_.must_dim = way->dimmed && screen_.passed_through;
  if (!renders(frame.codec)) {
    if (!screen_.decode(frame)) return give_up();
    if (screen_.witness) screen_.witness->decoding(frame);
    show_if_in_time(frame, nullptr, false, way);
    if (screen_.needs_key) want_key();
    return;
  }
  const Result<const media::Picture*> picture =
      renderer_.render(frame, {.caption = screen_.traits.caption || notes_.corner ? notes_.caption : "",
                               .warning = notes_.warning,
                               .dimmed = way->dimmed,
                               .corner = notes_.corner});
  if (!picture) return give_up();
  if (screen_.takes() == Screen::Takes::kPictures) return show_if_in_time(frame, *picture, true, way);
  present_as_plain_vp8(frame, **picture, way);
}

// The screen's decoder builds on our frames and not on the sender's, so its key frames are made here.
void View::present_as_plain_vp8(const ReceivedFrame& frame, const media::Picture& picture, const Way& way) {
  const Instant now = system_now();
  if (now > frame.deadline) return note_missed(ViewTrouble::kLate);
  const auto encode = [&](bool key_wanted) {
    Result<ReceivedFrame> plain = renderer_.encode_again(frame, picture, key_wanted);
    if (plain && !screen_.decode(*plain)) plain = fail("the screen's decoder failed");
    if (plain && screen_.witness) screen_.witness->decoding(*plain);
    if (!plain || !plain->reference) plain_key_at_ = plain ? now : kLongAgo;
    return plain;
  };
  const Result<ReceivedFrame> plain = encode(plain_key_at_ == kLongAgo || screen_.needs_key);
  if (!plain) return note_missed(ViewTrouble::kUndecoded);
  show_if_in_time(*plain, nullptr, true, way);

  // A regular key frame repeats the picture that has just gone, and is not shown, so it delays no picture.
  const Duration key_gap = frame.deadline - now > kTimeForKey ? kRegularKeyGap / 2 : kRegularKeyGap;
  if (!screen_.traits.regular_keys || now - plain_key_at_ <= key_gap) return;
  if (const Result<ReceivedFrame> key = encode(true)) screen_.skip(*key);
}

void View::show_if_in_time(const ReceivedFrame& frame, const media::Picture* picture, bool drawn_on,
                           const Way& way) {
  const Instant now = system_now();
  decode_time_ = now - way->offered;
  if (display_.admit(frame, now) != media::Showing::kShown) {
    screen_.skip(frame);
    return note_missed(ViewTrouble::kLate);
  }
  way->blanks_before = blanks_;
  way->deadline = frame.deadline;
  given_ = true;
  const std::optional<ViewTrouble> answer = screen_.show(frame, picture, receipt_for(way));
  std::string warning = drawn_on ? notes_.warning : screen_.own_warning(frame, notes_);
  way->showing = {frame.sender,       frame.coverage, notes_.caption,
                  std::move(warning), nullptr,        picture == nullptr};
  if (screen_.witness && answer.value_or(kShown) == kShown)
    way->showing.picture = screen_.witness->copy(picture);
  if (answer) settle(*way, *answer, now);
}

Receipt View::receipt_for(const Way& way) {
  return [this, way, letterbox = letterbox_](ViewTrouble answer, Instant at) {
    const std::scoped_lock lock(letterbox->mutex);
    if (!letterbox->open) return;
    thread_.loop().post([this, way, answer, at] {
      settle(*way, answer, at);
      timer_.wake(watch_for_loss());
    });
  };
}

void View::settle(const Passage& passage, ViewTrouble answer, Instant at) {
  if (answer != kShown) return note_missed(answer);
  // A pipe's reader can finish a picture late while this process is held up. It is missed, but it is on the
  // screen, and so in the record.
  if (at > passage.deadline) {
    note_missed(ViewTrouble::kLate);
  } else {
    if (passage.account) passage.account->note_shown();
    ++counters_.shown;
    if (!passage.showing.coverage.whole()) ++counters_.narrow;
  }
  if (screen_.witness) screen_.witness->shown(passage.showing, at);
  if (passage.blanks_before != blanks_) return record_loss(end_of_picture(at));  // The blank has followed it.
  lost_ = false;
  shown_at_ = at;
  display_.note_shown(at);
  flashes_.note_shown(passage.dimmed, at);
  renderer_.note_shown(passage.deadline, at);
}

void View::note_missed(ViewTrouble cause) {
  ++(cause == ViewTrouble::kLate        ? counters_.late
     : cause == ViewTrouble::kUndecoded ? counters_.undecoded
                                        : counters_.untaken);
  missed_for_ = cause;
  missed_at_ = system_now();
}

void View::give_up() {
  broken_ = true;
  note_missed(ViewTrouble::kUndecoded);
  want_key();
}

void View::want_key() {
  keys_needed_ = keys_presented_ + 1;
  on_key_wanted_();
}

void View::blank() {
  if (lost_.exchange(true)) return;
  flashes_.note_lost(system_now());
  ++counters_.lost;
  ++blanks_;
  given_ = false;
  const Busy busy("blanking a view");
  screen_.blank();
  record_loss(end_of_picture(shown_at_));
}

void View::record_loss(Instant since) {
  if (!lost_ || !screen_.witness) return;
  explained_at_ = system_now();
  screen_.witness->blanked(notes_.lost_reason, since);
  if (!absence_.empty()) return screen_.witness->lost(absence_, since);
  if (!notes_.refusal.empty()) return screen_.witness->lost(notes_.refusal, since);
  if (missed_at_.load() > std::max(shown_at_.load(), explained_at_ - kExplainEvery))
    return screen_.witness->lost(describe(missed_for_), since);
  screen_.witness->lost(notes_.lost_reason.empty() ? "no whole frame arrives in time" : notes_.lost_reason,
                        since);
}

Instant View::watch_for_loss() {
  const Instant now = system_now();
  if (display_.tick(now)) blank();
  if (!lost_) return std::min(display_.next_wakeup(), now + media::kLookEvery);
  const bool seeking = !absence_.empty() && absence_ != kWatchEnded;  // something to show
  if ((!watching_ && !seeking) || !screen_.witness) return kNever;
  if (now >= explained_at_ + kExplainEvery) record_loss();
  return explained_at_ + kExplainEvery;
}

}  // namespace sidelink::node
