#include "lab/demo/film.h"

#include <unistd.h>

#include "lab/demo/script.h"

namespace sidelink::lab::demo {
namespace {

constexpr Duration kPollEvery = 5ms;
constexpr size_t kQueueMax = 110;  // about 170 MB
// A frame's 50 ms are over by the time that the camera has taken this many more, even in the other
// convoy, whose camera may be up to a frame later.
constexpr FrameNumber kFramesBehind = 3;
constexpr int kNiceness = 5;

}  // namespace

Film::Film(std::filesystem::path run_folder, double fps, LivePage& page)
    : folder_(std::move(run_folder)),
      page_(page),
      comparison_(fps),
      movie_(folder_ / kFile, fps),
      writer_([this](const std::stop_token& stop) { write(stop); }),
      follower_([this](const std::stop_token& stop) { follow(stop); }) {}

void Film::follow(const std::stop_token& stop) {
  const auto open = [this](std::optional<run::PictureTap>& tap, CarId car, CarId sender) {
    if (tap) return;
    if (auto opened = run::PictureTap::open(run::ViewId{car, sender}.file(folder_)))
      tap.emplace(std::move(*opened));
  };
  for (FrameNumber next = 0; !stop.stop_requested(); std::this_thread::sleep_for(kPollEvery)) {
    open(camera_, kSender, kSender);
    open(receiver_, kReceiverShown, kSender);
    open(receiver_on_both_, kReceiverOnBoth, kSenderOnBoth);
    for (; camera_ && camera_->newest() >= next + kFramesBehind && !stop.stop_requested(); ++next) {
      const std::optional<FrameFate> frame = read(*camera_, next);
      frame ? publish(*frame) : void(++left_out_);
    }
  }
}

std::optional<FrameFate> Film::read(const run::PictureTap& camera, FrameNumber number) {
  std::optional<media::Picture> captured = camera.read(number);
  if (!captured) return std::nullopt;
  FrameFate frame{std::move(*captured)};
  if (receiver_) {
    frame.shown = receiver_->read(number);
    frame.repaired = receiver_->repaired(number);
  }
  if (receiver_on_both_) frame.shown_on_both = receiver_on_both_->read(number);
  // A picture that the receiver's tap may have overwritten must not pass for a missed frame.
  if (camera.newest() >= number + run::PictureTap::kPicturesKept - 1) return std::nullopt;
  return frame;
}

void Film::publish(const FrameFate& frame) {
  const auto picture = std::make_shared<const media::Picture>(comparison_.add(frame));
  page_.show(picture);
  page_.show("views", comparison_.figures());
  const std::scoped_lock lock(mutex_);
  queue_.size() < kQueueMax ? queue_.push_back(picture) : void(++left_out_);
  queued_.notify_one();
}

void Film::write(const std::stop_token& stop) {
  // This lowers the priority of this thread alone, and of its ffmpeg, so that both give way to the cars.
  std::ignore = nice(kNiceness);
  std::unique_lock lock(mutex_);
  while (written_ && queued_.wait(lock, stop, [this] { return !queue_.empty(); })) {
    const std::shared_ptr<const media::Picture> picture = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    written_ = movie_.write(*picture);
    lock.lock();
  }
  if (written_) written_ = movie_.finish();
}

Result<uint64_t> Film::finish() {
  follower_ = {};
  writer_ = {};
  return written_.map([this] { return left_out_; });
}

}  // namespace sidelink::lab::demo
