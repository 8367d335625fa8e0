// One watched car's way to a screen, on a thread of its own: decodes each frame, reads the clock, and shows
// the frame only if it is still in time. It blanks on its own timer, so a stuck network thread cannot freeze
// it.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "media/display/display.h"
#include "media/display/flash_guard.h"
#include "node/car/display/renderer.h"
#include "node/car/display/screen.h"
#include "node/car/health/view_health.h"
#include "node/io/clock.h"
#include "node/io/loop_thread.h"
#include "node/record/driver_record.h"

namespace sidelink::node {

struct ViewCounters {
  std::atomic<uint64_t> shown = 0;
  std::atomic<uint64_t> narrow = 0;  // of those shown
  std::atomic<uint64_t> late = 0;
  std::atomic<uint64_t> undecoded = 0;
  std::atomic<uint64_t> untaken = 0;  // by a raw output's reader
  std::atomic<uint64_t> lost = 0;
};

// What became of frames, on its way from the views' threads to the loop.
class Outcomes {
 public:
  void add(const FrameOutcome& outcome) {
    const std::scoped_lock lock(mutex_);
    waiting_.push_back(outcome);
  }
  std::vector<FrameOutcome> take() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(waiting_, {});
  }

 private:
  std::mutex mutex_;
  std::vector<FrameOutcome> waiting_;
};

// One frame, for all the views that are offered it. Its outcome is told when the first shows it, or else when
// the last lets go.
class FrameAccount {
 public:
  FrameAccount(const ReceivedFrame& frame, std::shared_ptr<Outcomes> outcomes)
      : frame_{frame.sender, frame.stream, frame.number}, outcomes_(std::move(outcomes)) {}
  ~FrameAccount() { tell(false); }
  FrameAccount(const FrameAccount&) = delete;
  FrameAccount& operator=(const FrameAccount&) = delete;

  void note_shown() { tell(true); }

 private:
  void tell(bool shown) {
    if (!told_.exchange(true)) outcomes_->add({frame_.sender, frame_.stream, frame_.number, shown});
  }

  FrameOutcome frame_;
  std::shared_ptr<Outcomes> outcomes_;
  std::atomic<bool> told_ = false;
};

class View {
 public:
  // Deadlines must be on the system clock. The screen is blanked when the view ends.
  // `on_key_wanted` is called on the view's thread when only a key frame can help.
  View(Screen& screen, ViewCounters& counters, std::function<void()> on_key_wanted);
  ~View();

  // All from one thread.
  void offer(ReceivedPiece piece);
  void offer(ReceivedFrame frame, std::shared_ptr<FrameAccount> account = {});
  void annotate(Notes notes);
  // A view outlasts its watches. Between two it is blank, and the driver's record may be told why.
  void begin_watch(Notes notes = {});
  void change_source();  // with no blank: the next frame is another car's key frame
  void end_watch(Notes then = {});
  void explain_absence(std::string reason);

  // Whether that is still so. A key frame that was offered since has answered it.
  bool key_wanted() const { return keys_needed_ > keys_offered_; }

  ViewHistory history() const {
    return {shown_at_, missed_at_, missed_for_, system_now() < slow_until_.load()};
  }

  bool lost() const { return endings_ > 0 || lost_; }
  Duration decode_time() const { return decode_time_; }  // from offer() to its screen, for the last frame

 private:
  // A frame on its way through the view.
  struct Passage {
    Instant offered;
    std::shared_ptr<FrameAccount> account;
    Witness::Showing showing;
    uint64_t blanks_before = 0;
    Instant deadline = kNever;
    bool dimmed = false;
  };
  using Way = std::shared_ptr<Passage>;
  // For receipts, which may outlast the view.
  struct Letterbox {
    std::mutex mutex;
    bool open = true;
  };

  bool renders(Codec codec) const;
  void gather(ReceivedPiece piece);
  void present(const ReceivedFrame& frame, const Way& way);
  void present_as_plain_vp8(const ReceivedFrame& frame, const media::Picture& picture, const Way& way);
  void show_if_in_time(const ReceivedFrame& frame, const media::Picture* picture, bool drawn_on,
                       const Way& way);
  Receipt receipt_for(const Way& way);
  void settle(const Passage& passage, ViewTrouble answer, Instant at);
  void note_missed(ViewTrouble cause);
  void give_up();
  void want_key();
  void blank();
  void record_loss(Instant since = system_now());
  Instant watch_for_loss();

  Screen& screen_;
  ViewCounters& counters_;
  std::function<void()> on_key_wanted_;
  const media::CanvasSource canvases_ = std::bind_front(&Screen::canvas, &screen_);
  Renderer renderer_{canvases_};
  std::vector<ReceivedPiece> pieces_;  // of one frame, that wait to be decoded together
  Notes notes_;
  StreamId stream_{};
  bool watching_ = false;
  std::string absence_;  // why there is no video, if the view has been told
  Instant explained_at_ = kLongAgo;
  uint64_t blanks_ = 0;
  bool given_ = false;               // The screen has had a frame since it was last blanked.
  Instant plain_key_at_ = kLongAgo;  // of the frames encoded again; long ago if the screen needs one
  media::Display display_;
  media::FlashGuard flashes_;
  bool broken_ = false;        // a frame was not decoded, so only one that stands alone can follow
  bool dropping_ = false;      // the offering thread's own
  uint64_t keys_offered_ = 0;  // likewise
  uint64_t keys_presented_ = 0;
  std::atomic<uint64_t> keys_needed_ = 0;
  std::atomic<Instant> shown_at_ = system_now();
  std::atomic<Instant> missed_at_ = kLongAgo;
  std::atomic<ViewTrouble> missed_for_{};
  Recurring slow_;
  std::atomic<Instant> slow_until_ = kLongAgo;
  std::atomic<int> backlog_ = 0;
  std::atomic<int> piece_backlog_ = 0;
  std::atomic<bool> lost_ = true;
  std::atomic<int> endings_ = 0;  // of watches, which the view's thread has yet to hear of
  std::atomic<Duration> decode_time_{};
  LoopThread thread_;
  const std::shared_ptr<Letterbox> letterbox_ = std::make_shared<Letterbox>();
  Task timer_;
};

}  // namespace sidelink::node
