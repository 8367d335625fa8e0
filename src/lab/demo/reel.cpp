#include "lab/demo/reel.h"

#include <unistd.h>

namespace sidelink::lab::demo {
namespace {

constexpr size_t kQueueMax = 110;  // about 170 MB
constexpr int kNiceness = 5;

}  // namespace

Reel::Reel(std::filesystem::path file, double fps)
    : movie_(std::move(file), fps), writer_([this](const std::stop_token& stop) { write(stop); }) {}

bool Reel::add(std::shared_ptr<const media::Picture> picture) {
  const std::scoped_lock lock(mutex_);
  if (queue_.size() == kQueueMax) return false;
  queue_.push_back(std::move(picture));
  queued_.notify_one();
  return true;
}

void Reel::write(const std::stop_token& stop) {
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

Result<> Reel::finish() {
  writer_ = {};
  return written_;
}

}  // namespace sidelink::lab::demo
