// How many pieces a puller may await from one source. It grows while the link has room, and shrinks when
// pieces are lost or begin to queue, since repairs between relays would wait in the same queue.
#pragma once

#include "ledger/replica/answer_time.h"

namespace sidelink::ledger {

class Window {
 public:
  size_t size() const { return size_; }
  Duration patience() const { return answer_time_.patience(); }

  // The first piece of a reply to a first try has come. The source had held the request for a part of that.
  // A reply of one piece may be tiny, and shows nothing of the link.
  void note_answer(Duration took, Duration held, size_t pieces, size_t awaited) {
    answer_time_.note(took);
    const Duration round_trip = took - held;
    // A delay that outlasts the least window is no queue of ours, so the route has become longer.
    const bool is_long = round_trip > round_trip_least_ + kQueueAllowed;
    long_at_least_size_ = is_long && size_ == kSizeMin ? long_at_least_size_ + 1 : 0;
    if (round_trip < round_trip_least_ || long_at_least_size_ > kSizeMin) round_trip_least_ = round_trip;
    if (round_trip > round_trip_least_ + kQueueAllowed) {
      size_ = std::max(size_ - std::min(size_, pieces / 2), kSizeMin);
    } else if (2 * awaited >= size_) {
      size_ = std::min(size_ + pieces / 2, kSizeMax);
    }
  }
  void note_loss() { size_ -= size_ > kSizeUsual / 2 ? size_ / 16 : 0; }

 private:
  static constexpr size_t kSizeMin = 24;
  static constexpr size_t kSizeUsual = 192;
  static constexpr size_t kSizeMax = 2048;
  static constexpr Duration kQueueAllowed = 10ms;

  size_t size_ = kSizeUsual;
  Duration round_trip_least_ = 1h;
  size_t long_at_least_size_ = 0;  // answers in a row
  AnswerTime answer_time_{100ms, 1s};
};

}  // namespace sidelink::ledger
