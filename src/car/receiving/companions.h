// The other receivers of one stream. A burst often strikes only one receiver's link to the sender, and that
// receiver then asks a companion for its resends. This chooses the companion, and answers those that choose
// us.
//
// Receivers share no key but the stream's, so they tag their feedback with one derived from it. A packet that
// is passed on is the sender's own, and is checked like any other.
#pragma once

#include <deque>

#include "car/common/resender.h"
#include "wire/gcm.h"
#include "wire/keys.h"

namespace sidelink::car {

class Companions {
 public:
  Companions(Context& context, StreamId stream, const wire::Key& stream_key)
      : context_(context), resender_(context, stream) {
    set_key(stream_key);
  }
  void set_key(const wire::Key& stream_key);

  // A genuine packet that is new to us.
  void on_packet(const wire::PacketHeader& header, ByteView packet, bool resent, Instant deadline,
                 Instant now);
  // A genuine one, new or not.
  void on_resend(const wire::PacketHeader& header, ByteView packet) {
    resender_.note_overheard(header.frame, {header.index, packet});
  }
  void on_feedback(CarId car, ByteView sealed, Instant arrived, Instant now);

  // Chooses who is to answer these requests. `loss` is the share that a burst takes of the sender's packets.
  void choose_helper(std::vector<wire::Request>& requests, double loss, Instant now);
  bool has_helper() const { return helper_ != CarId{}; }

  Instant last_resend() const { return last_resend_; }  // that was new to us, from any car

  // Adds what companions need to know to feedback that has its counter.
  void sign(wire::Feedback& feedback, Instant now) const;

  void tick(Instant now) { resender_.tick(now); }
  Instant next_wakeup() const { return resender_.next_wakeup(); }

 private:
  struct Companion {
    uint32_t counter = 0;
    Instant heard_at;
    wire::ClockBound clock;
    double loss = 0;  // of its feedback on the way to us, fading
    bool helps = false;
    int frames_unanswered = 0;  // in a row
    Instant shunned_until = kLongAgo;
  };
  struct Kept {
    FrameNumber frame = 0;
    uint16_t index = 0;
    Instant arrived;
    Instant deadline;
    Bytes packet;
  };

  std::array<uint8_t, 8> tag(CarId car, const wire::Feedback& feedback) const;
  void pass_on(const wire::Feedback& feedback, Instant made, Instant now);

  Context& context_;
  Resender resender_;
  wire::Digest key_{};
  std::map<CarId, Companion> companions_;
  std::deque<Kept> kept_;
  CarId helper_{};
  Instant last_resend_ = kLongAgo;
  std::optional<FrameNumber> newest_asked_;
  std::optional<FrameNumber> first_of_helper_;
};

}  // namespace sidelink::car
