#include "node/car/source/stillness_check.h"

#include "media/syntax/h264.h"

namespace sidelink::node {
namespace {

// A computer that cannot decode every frame still judges at least this many after each key frame.
constexpr size_t kWaitingMax = 16;

}  // namespace

void StillnessCheck::add(const SourceFrame& piece) {
  if (gathered_.more && gathered_.number == piece.number)
    ByteWriter(gathered_.bytes).put_bytes(piece.bytes);
  else
    gathered_ = piece;
  gathered_.more = piece.more;
  if (piece.more) return;
  const std::scoped_lock lock(mutex_);
  behind_ = (behind_ && piece.reference) || waiting_.size() >= kWaitingMax;
  if (!behind_) waiting_.push_back(std::exchange(gathered_, {}));
  changed_.notify_one();
}

void StillnessCheck::end() {
  const std::scoped_lock lock(mutex_);
  ended_ = true;
  changed_.notify_one();
}

void StillnessCheck::run(const std::stop_token& stop) {
  for (std::unique_lock lock(mutex_);; lock.lock()) {
    changed_.wait(lock, stop, [this] { return ended_ || !waiting_.empty(); });
    if (ended_ || stop.stop_requested()) return;
    const SourceFrame frame = std::move(waiting_.front());
    waiting_.pop_front();
    lock.unlock();
    decode(frame);
  }
}

void StillnessCheck::decode(const SourceFrame& frame) {
  const std::vector<ByteView> units = media::h264::split_units(frame.bytes);
  for (const ByteView& unit : units)
    decoder_.push(unit, &unit == &units.back(), [&](bool) { return media::FrameTime{frame.capture}; });
  if (const std::optional<media::TimedPicture> decoded = decoder_.take())
    detector_.see(*decoded->picture, decoded->capture);
  still_ = detector_.still();
}

}  // namespace sidelink::node
