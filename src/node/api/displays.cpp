// The library's C interface for a display in another process than the car's.
#include "base/background.h"
#include "media/display/overlay.h"
#include "node/api/calls.h"
#include "node/api/viewer_screen.h"
#include "node/car/display/slots.h"

using namespace sidelink;
using namespace sidelink::api;

struct SidelinkDisplay {
  SidelinkDisplay(const char* pipe, const SidelinkViewer& viewer, SidelinkNoticeHandler on_notice)
      : pipe_(std::filesystem::absolute(pipe)),
        screen_(viewer),
        on_notice_(on_notice),
        user_(viewer.user),
        task_(thread_.loop(), [this] { return cycle(); }) {
    thread_.loop().post(run_for_frames);
    thread_.start();
  }
  ~SidelinkDisplay() {
    thread_.loop().post([this] {
      closed_ = true;
      blank();
    });
    thread_.finish();
  }

 private:
  // Just after a living car has said so itself, with the reason.
  static constexpr Duration kOwnNoticeAfter = media::kViewLostAfter + 2ms;

  Instant cycle() {
    if (closed_) return kNever;
    if (timer_.tick(node::system_now())) screen_.blank();
    if (const Result<> served = serve(); !served) {
      if (car_) task_.unwatch(car_->descriptor());
      if (car_ && !timer_.view_lost(node::system_now())) notice_at_ = kLongAgo;
      car_.reset();
      blank();
      screen_.annotate({.refusal = served.error().message});
    }
    if (on_notice_ != nullptr && node::system_now() >= notice_at_)
      give_notice(media::lost_view(size_), kOwnNoticeAfter);
    return std::min({timer_.next_wakeup(), on_notice_ != nullptr ? notice_at_ : kNever,
                     node::system_now() + media::kLookEvery});
  }

  Result<> serve() {
    if (!car_) {
      Result<node::SlotBorrower> car = node::SlotBorrower::connect(pipe_);
      if (!car) return fail(car.error());
      task_.watch(car->descriptor());
      car_ = std::move(*car);
    }
    return car_->borrow().map([this](const std::optional<node::Loan>& loan) {
      if (loan) show(*loan);
    });
  }

  void show(const node::Loan& loan) {
    const ReceivedFrame frame{.sender = loan.sender,
                              .codec = Codec::kVp8,
                              .deadline = loan.deadline,
                              .coverage = loan.coverage,
                              .annex = Bytes(loan.annex.begin(), loan.annex.begin() + loan.annex_size)};
    const media::Picture picture = car_->picture_of(loan);
    screen_.annotate({.warning = loan.warning.data()});
    size_ = loan.size;
    if (loan.deadline == kNever) {
      blank();
      give_notice(picture, 2 * kOwnNoticeAfter);  // Ours must not flicker between two of the car's.
    }
    const Instant now = node::system_now();
    const bool shown =
        loan.deadline != kNever && now <= loan.deadline && screen_.show(frame, &picture, {}) == node::kShown;
    if (shown) {
      timer_.note_shown(now);
      notice_at_ = now + kOwnNoticeAfter;
    }
    car_->give_back(loan, shown, now);
  }

  void give_notice(const media::Picture& picture, Duration lasting) {
    notice_at_ = node::system_now() + lasting;
    const SidelinkImage image{picture.width(), picture.height(), picture.bytes().data(),
                              picture.bytes().size()};
    if (on_notice_ != nullptr) on_notice_(user_, &image);
  }

  void blank() {
    if (std::exchange(timer_, {}).next_wakeup() != kNever) screen_.blank();
  }

  std::filesystem::path pipe_;
  ViewerScreen screen_;
  SidelinkNoticeHandler on_notice_;
  void* user_;
  media::PictureSize size_;  // of the car's last picture
  Instant notice_at_ = node::system_now() + kOwnNoticeAfter;
  media::Display timer_;
  bool closed_ = false;
  std::optional<node::SlotBorrower> car_;
  node::LoopThread thread_;
  node::Task task_;
};

SidelinkDisplay* sidelink_open_display(const char* raw_path, const SidelinkViewer* viewer) {
  return sidelink_open_display_with_notices(raw_path, viewer, nullptr);
}

SidelinkDisplay* sidelink_open_display_with_notices(const char* raw_path, const SidelinkViewer* viewer,
                                                    SidelinkNoticeHandler on_notice) {
  SidelinkDisplay* display = nullptr;
  attempt({raw_path, viewer}, [&]() -> Result<> {
    if (viewer->on_show == nullptr) return fail("a display's viewer needs on_show");
    display = new SidelinkDisplay(raw_path, *viewer, on_notice);
    return {};
  });
  return display;
}

bool sidelink_draw_lost_view(uint8_t* i420, size_t size, int width, int height) {
  return attempt({i420}, [&] {
    return picture_of({width, height, i420, size}).map([&](const media::Picture& given) {
      const media::Picture lost = media::lost_view(given.size());
      std::ranges::copy(lost.bytes(), i420);
    });
  });
}

void sidelink_close_display(SidelinkDisplay* display) { delete display; }
