#include "node/car/display/raw_output.h"

#include <spdlog/spdlog.h>

#include <cstring>

#include "base/background.h"
#include "base/file.h"
#include "media/display/display.h"
#include "media/display/overlay.h"
#include "node/car/display/raw_pipe.h"
#include "node/car/display/slots.h"
#include "node/io/ask.h"
#include "node/io/clock.h"
#include "node/io/loop_thread.h"
#include "wire/annex.h"

namespace sidelink::node {
namespace {

constexpr std::string_view kFrameMark = "FRAME\n";
// No event says that a reader has come, or that it has emptied the pipe.
constexpr Duration kReaderPoll = 50ms;
constexpr Duration kRoadPoll = 1ms;
constexpr Duration kLostViewPoll = 10ms;
constexpr Duration kRefreshMax = 50ms;  // of a screen that paces its reader
constexpr Duration kFarewellMax = 100ms;

constexpr Duration kWakeTime = 500us;  // of a reader that is waiting

// A pipe's reader cannot see a deadline, so it is left the time to copy a picture out: as long as a quick one
// takes, or as this one lately did. A display needs no such allowance.
class ReadTime {
 public:
  explicit ReadTime(size_t bytes) : least_(500us + Duration(bytes / 1200)) {}

  void note(Duration taken, Instant now) {
    const Duration excess = std::min(taken - least_, kExcessMax);
    wears_off_at_ = std::max(wears_off_at_, now + excess * kWearsOffIn);
  }
  // Inside any picture. One was a stall, and predicts nothing, but two are a habit.
  void note_pause(Duration pause, Instant now) {
    if (pause <= kExcessMax) return;
    habit_ = now < habit_until_ ? std::min(pause, last_pause_) : 0us;
    last_pause_ = pause;
    habit_until_ = now + kHabitLasts;
  }
  Duration at(Instant now) const {
    const Duration excess = (std::max(wears_off_at_, now) - now) / kWearsOffIn;
    return least_ + std::max(excess, now < habit_until_ ? habit_ : 0us);
  }

 private:
  static constexpr Duration kExcessMax = 4ms;
  static constexpr Duration kHabitLasts = 1s;
  static constexpr int kWearsOffIn = 2000;  // times the excess

  Duration least_;
  Instant wears_off_at_ = kLongAgo;
  Duration last_pause_{};
  Duration habit_{};
  Instant habit_until_ = kLongAgo;
};

// The pipe never holds bytes of two pictures, so what the reader has left there can be taken back. A picture
// counts only once the reader has the whole of it.
class RawOutput final : public Screen {
 public:
  RawOutput(std::filesystem::path path, media::PictureSize size)
      : Screen({Takes::kPictures, kDrawableCodecs, Witness::Proof::kTaken}),
        path_(std::move(path)),
        size_(size),
        task_(thread_.loop(), [this] { return cycle(); }) {
    thread_.loop().post(run_promptly);
    thread_.start();
  }

  // The reader is left with a lost view, and not a frozen road.
  ~RawOutput() override {
    thread_.loop().post([this] {
      withdraw();
      if (lender_.has_display()) cycle();
      for (const Instant until = system_now() + kFarewellMax; pipe_ && system_now() < until;) {
        cycle();
        if (current_.pages ? !current_.is_road() && sent_ == bytes_ : lost_at_ != kLongAgo) break;
        std::this_thread::sleep_for(kRoadPoll);
      }
      if (current_.is_road()) pipe_->take_back();
    });
    thread_.finish();
  }

  std::shared_ptr<media::Picture> canvas(media::PictureSize size) override {
    if (size != size_ || !has_display_) return nullptr;
    return ask_at_once(thread_.loop(), [this] { return lender_.reserve(); });
  }

  std::optional<ViewTrouble> show(const ReceivedFrame& frame, const media::Picture* picture,
                                  const Receipt& later) override {
    if (picture == nullptr) return ViewTrouble::kUndecoded;
    if (!has_reader_) return ViewTrouble::kNoPlayer;
    // A calibration does not hold for a picture with bars.
    const bool barred = picture->width() * size_.height != picture->height() * size_.width;
    media::Picture scaled;
    if (picture->size() != size_) picture = &(scaled = media::scaled_with_bars(*picture, size_));
    std::shared_ptr<Pages> pages;
    const bool lent = ask_at_once(thread_.loop(), [&] {
      pages = std::move(spare_);
      lender_.take_returns(task_);
      if (!lender_.has_display()) return false;
      Loan loan{.deadline = frame.deadline, .sender = frame.sender, .coverage = frame.coverage};
      const Bytes annex = barred ? wire::without_camera(frame.annex) : frame.annex;
      loan.annex_size = std::ranges::copy(annex, loan.annex.begin()).out - loan.annex.begin();
      notes_.warning.copy(loan.warning.data(), loan.warning.size() - 1);
      lender_.lend(*picture, loan, later);
      lost_at_ = system_now() + media::kViewLostAfter;
      return reader_has_road_ = true;
    });
    if (lent) return std::nullopt;
    thread_.loop().dispatch(
        [this, item = Item{filled(*picture, std::move(pages)), frame.deadline, later}]() mutable {
          settle(next_, ViewTrouble::kSlowPlayer);
          next_ = std::move(item);
          task_.wake();  // also if this throws
          task_.wake(cycle());
        });
    return std::nullopt;
  }

  void blank() override {
    ask_at_once(thread_.loop(), [this] {
      withdraw();
      task_.wake(cycle());
    });
  }

  void annotate(const Notes& notes) override {
    thread_.loop().post([this, notes] {
      if (std::exchange(notes_, notes).lost_reason == notes.lost_reason) return;
      lost_view_.reset();
      if (!reader_has_road_) lost_at_ = kLongAgo;
      task_.wake();
    });
  }

 private:
  struct Item {
    bool is_road() const { return deadline != kNever; }

    std::shared_ptr<Pages> pages;  // null if there is no picture
    Instant deadline = kNever;
    Receipt receipt;
    bool withdrawn = false;     // the view has been blanked since
    Instant begun_at = kNever;  // when the reader was first seen inside it
  };

  std::shared_ptr<Pages> filled(const media::Picture& picture, std::shared_ptr<Pages> pages = {}) const {
    if (!pages) pages = std::make_shared<Pages>(bytes_);
    std::memcpy(pages->bytes().data(), kFrameMark.data(), kFrameMark.size());
    std::memcpy(pages->bytes().data() + kFrameMark.size(), picture.bytes().data(), picture.bytes().size());
    return pages;
  }

  static void settle(Item& item, ViewTrouble answer, Instant at = system_now()) {
    if (const Item done = std::exchange(item, {}); done.receipt) done.receipt(answer, at);
  }

  void withdraw() {
    next_ = {};
    current_.withdrawn = current_.is_road();
    lost_at_ = kLongAgo;
  }

  Instant cycle() {
    if (current_.pages) review_current(system_now());
    if (pipe_ && pipe_->reader_left()) disconnect(ViewTrouble::kNoPlayer);
    if (lender_.serve(task_, !pipe_)) lost_at_ = kLongAgo;
    has_display_ = lender_.has_display();
    if (has_display_) return serve_display();
    if (!pipe_) connect();
    has_reader_ = pipe_ && !cut_short_;
    if (!has_reader_) {
      settle(next_, ViewTrouble::kNoPlayer);
      return system_now() + kReaderPoll;
    }
    choose_current();
    if (current_.pages) sent_ += pipe_->write(current_.pages->bytes().subspan(sent_));
    // Fresh pages are slow to get, so that is done between roads.
    if (!current_.is_road() && !next_.pages && !spare_) spare_ = std::make_shared<Pages>(bytes_);

    const Instant now = system_now();
    if (current_.is_road() && now < begin_by(current_)) return std::min(now + kRoadPoll, begin_by(current_));
    if (current_.is_road() && now < current_.deadline) return std::min(now + kRoadPoll, current_.deadline);
    if (current_.is_road() || next_.pages) return now + kRoadPoll;
    return current_.pages || now >= lost_at_ ? now + kLostViewPoll : lost_at_;
  }

  // The lost view is repeated so often that the display's own timer does not hide its reason.
  Instant serve_display() {
    has_reader_ = true;
    if (system_now() < lost_at_) return lost_at_;
    lender_.lend(media::lost_view(size_, notes_.lost_reason), {.deadline = kNever},
                 [](ViewTrouble, Instant) {});
    reader_has_road_ = false;
    return lost_at_ = system_now() + media::kViewLostAfter / 2;
  }

  Instant begin_by(const Item& road) const { return road.deadline - read_time_.at(system_now()); }

  // Nothing slow lies between this reading of the clock and a road's first byte.
  void choose_current() {
    const bool free = !current_.pages && pipe_->unread() == 0;
    const Instant now = system_now();
    if (next_.pages && now + kWakeTime > begin_by(next_))
      settle(next_, free ? ViewTrouble::kLate : ViewTrouble::kSlowPlayer);
    if (!free || (!next_.pages && now < lost_at_)) return;
    // The pipe is empty for an instant between two roads, and a paced reader may come just then each time. So
    // the first lost view after a road goes ahead of the next, and stays for one refresh.
    const bool first_lost = now >= lost_at_ && lost_stays_until_ == kNever;
    if (first_lost) lost_stays_until_ = now + kRefreshMax;
    const bool road = next_.pages && !first_lost;
    if (!road && !lost_view_)
      lost_view_ = filled(media::lost_view(size_, notes_.lost_reason), std::move(spare_));
    current_ = road ? std::exchange(next_, {}) : Item{lost_view_};
    unread_at_ = untouched_at_ = now;
  }

  // A picture that the reader has not begun gives way to a newer one, and goes when it could no longer be
  // read in time.
  void review_current(Instant now) {
    size_t read = sent_ - pipe_->unread();
    const bool expired = current_.is_road() && now >= begin_by(current_);
    const bool displaced = next_.pages && (current_.is_road() || now >= lost_stays_until_);
    const bool gives_way = read <= kFrameMark.size() && (displaced || expired || current_.withdrawn);
    const bool stalled = now >= current_.deadline;
    if (read < bytes_ && (gives_way || stalled)) {
      sent_ -= pipe_->take_back();  // none, in a shortage of descriptors
      read = sent_ - pipe_->unread();
    }

    if (read == bytes_) {
      if (!current_.withdrawn) lost_at_ = unread_at_ + media::kViewLostAfter;
      reader_has_road_ = current_.is_road();
      lost_stays_until_ = reader_has_road_ ? kNever : kLongAgo;
      sent_ = 0;
      if (current_.begun_at != kNever) read_time_.note_pause(unread_at_ - current_.begun_at, now);
      settle(current_, kShown, unread_at_);
    } else if (gives_way && sent_ <= kFrameMark.size()) {
      if (current_.withdrawn) current_ = {};
      settle(current_, ViewTrouble::kSlowPlayer);
    } else if (stalled) {
      if (current_.begun_at != kNever) read_time_.note_pause(now - current_.begun_at, now);
      cut_short();
    } else {
      unread_at_ = now;
      if (read > kFrameMark.size()) current_.begun_at = std::min(current_.begun_at, now);
      if (read <= kFrameMark.size())
        untouched_at_ = now;
      else if (current_.is_road())
        read_time_.note(now - untouched_at_ + kRoadPoll / 2, now);
    }
  }

  // Any bytes that completed this picture would put a late road on the screen. So the stream ends inside it.
  void cut_short() {
    spdlog::warn("{}: its reader stalled inside a picture, and must open the pipe again", path_.string());
    if (pipe_->is_private()) return disconnect(ViewTrouble::kSlowPlayer);
    settle(current_, ViewTrouble::kSlowPlayer);
    // A new stream in the same pipe could be taken for the rest, until this reader has gone.
    cut_short_ = true;
  }

  void connect() {
    Result<std::optional<RawPipe>> opened = RawPipe::open(path_, bytes_);
    const Result<> ready = opened ? lender_.listen(task_) : fail(opened.error());
    const std::string trouble = ready ? "" : ready.error().message;
    if (std::exchange(trouble_, trouble) != trouble && !ready) spdlog::error("{}", trouble);
    if (!opened || !*opened) return;
    task_.watch_for_room((*opened)->descriptor());
    pipe_ = std::move(*opened);
    write_all(pipe_->descriptor(),
              fmt::format("YUV4MPEG2 W{} H{} F30:1 Ip A1:1 C420jpeg\n", size_.width, size_.height));
    lost_at_ = kLongAgo;
  }

  void disconnect(ViewTrouble of_current) {
    task_.unwatch(pipe_->descriptor());
    pipe_.reset();
    settle(current_, of_current);
    sent_ = 0;
    cut_short_ = false;
    lost_stays_until_ = kLongAgo;
  }

  const std::filesystem::path path_;
  const media::PictureSize size_;
  const size_t bytes_ = kFrameMark.size() + media::Picture::bytes_in(size_);
  ReadTime read_time_{bytes_};
  std::shared_ptr<Pages> spare_;
  std::shared_ptr<Pages> lost_view_;
  std::optional<RawPipe> pipe_;
  std::atomic<bool> has_reader_ = false;
  std::atomic<bool> has_display_ = false;
  bool cut_short_ = false;
  bool reader_has_road_ = false;
  std::string trouble_;
  Item current_;
  size_t sent_ = 0;       // of the current picture
  Instant unread_at_;     // when the reader was last seen not to have all of it
  Instant untouched_at_;  // and not to have begun it
  Item next_;
  Instant lost_at_ = kLongAgo;  // unless the reader has taken another picture by then, the view is lost
  Instant lost_stays_until_ = kLongAgo;  // kNever while none has been offered since the reader's last road
  Notes notes_;
  SlotLender lender_{path_, size_};
  LoopThread thread_;
  Task task_;
};

}  // namespace

Result<std::unique_ptr<Screen>> open_raw_output(const std::filesystem::path& pipe, media::PictureSize size) {
  if (const Result<> made = RawPipe::make(pipe); !made) return fail(made.error());
  std::error_code ignored;
  return std::make_unique<RawOutput>(std::filesystem::canonical(pipe, ignored), size);
}

}  // namespace sidelink::node
