// The library's C interface for a display in another process than the car's.
#include "base/background.h"
#include "node/api/calls.h"
#include "node/api/viewer_screen.h"
#include "node/car/display/slots.h"

using namespace sidelink;
using namespace sidelink::api;

struct SidelinkDisplay {
  SidelinkDisplay(const char* pipe, const SidelinkViewer& viewer)
      : pipe_(std::filesystem::absolute(pipe)),
        screen_(viewer),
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
  Instant cycle() {
    if (closed_) return kNever;
    if (timer_.tick(node::system_now())) screen_.blank();
    if (const Result<> served = serve(); !served) {
      if (car_) task_.unwatch(car_->descriptor());
      car_.reset();
      blank();
      screen_.annotate({.refusal = served.error().message});
    }
    return std::min(timer_.next_wakeup(), node::system_now() + media::kLookEvery);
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
    const ReceivedFrame frame{
        .sender = loan.sender, .codec = Codec::kVp8, .deadline = loan.deadline, .coverage = loan.coverage};
    const media::Picture picture = car_->picture_of(loan);
    screen_.annotate({.warning = loan.warning.data()});
    if (loan.deadline == kNever) blank();
    const Instant now = node::system_now();
    const bool shown =
        loan.deadline != kNever && now <= loan.deadline && screen_.show(frame, &picture, {}) == node::kShown;
    if (shown) timer_.note_shown(now);
    car_->give_back(loan, shown, now);
  }

  void blank() {
    if (std::exchange(timer_, {}).next_wakeup() != kNever) screen_.blank();
  }

  std::filesystem::path pipe_;
  ViewerScreen screen_;
  media::Display timer_;
  bool closed_ = false;
  std::optional<node::SlotBorrower> car_;
  node::LoopThread thread_;
  node::Task task_;
};

SidelinkDisplay* sidelink_open_display(const char* raw_path, const SidelinkViewer* viewer) {
  SidelinkDisplay* display = nullptr;
  attempt({raw_path, viewer}, [&]() -> Result<> {
    if (viewer->on_show == nullptr) return fail("a display's viewer needs on_show");
    display = new SidelinkDisplay(raw_path, *viewer);
    return {};
  });
  return display;
}

void sidelink_close_display(SidelinkDisplay* display) { delete display; }
