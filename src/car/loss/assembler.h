// Puts packets together into frames, and hands whole frames over in capture order, each at most once and
// only after the frame that it refers to. While the next frame is not yet whole, it hands over those of its
// pieces that are. It does not judge what is lost.
#pragma once

#include <deque>

#include "car/common/context.h"
#include "car/loss/open_frame.h"
#include "car/loss/sender_clock.h"
#include "wire/joining.h"
#include "wire/seal.h"

namespace sidelink::car {

class Assembler {
 public:
  enum class Outcome : uint8_t { kNew, kUnwanted, kForged };

  // Frames before `first` are ignored.
  Assembler(Context& context, CarId sender, StreamId stream, const wire::Welcome& welcome, FrameNumber first,
            const SenderClock& clock)
      : context_(context),
        sender_(sender),
        stream_(stream),
        codec_(welcome.codec),
        tagger_(welcome.tag_key),
        clock_(clock),
        next_(first) {
    for (const wire::FrameTag& tag : welcome.tags) ByteWriter(welcome_tags_).put_bytes(tag);
  }

  Outcome add(const wire::PacketHeader& header, ByteView packet, wire::Sealer& key, bool repair);

  // Holds a place for a frame that should have come by now.
  void expect(FrameNumber number, wire::Timestamp capture);
  void forget_guesses_after(FrameNumber number);

  // Hands over what is ready, gives up what is hopeless, and says when to look again. A frame waits for the
  // one before it, even if nothing of that has arrived: it is then taken to be `frame_interval` older, if
  // known.
  Instant deliver(Duration decode_time, Duration frame_interval, Instant now);

  const OpenFrame* find(FrameNumber number) const;
  Instant deadline(const OpenFrame& frame, Instant now) const;
  bool could_be_shown(const OpenFrame& frame, Instant now) const;  // were its missing packets to come

  void note_decode_failed();
  void ask_for_key_frame() { key_asked_for_ = true; }  // while others can still be decoded
  bool key_wanted() const { return key_wanted_ || key_asked_for_; }
  const std::optional<wire::Feedback::Decoded>& decoded() const { return recently_decoded_; }
  std::optional<wire::Timestamp> last_shown_capture() const { return last_shown_capture_; }
  const Context& context() const { return context_; }
  FrameNumber next() const { return next_; }
  uint64_t delivered_count() const { return delivered_count_; }

 private:
  OpenFrame* open(FrameNumber number, wire::Timestamp capture);
  bool has_reference(const OpenFrame& frame) const;
  bool may_have_overtaken(const OpenFrame& frame) const;
  bool is_superseded(size_t position) const;
  Instant yields_decoder_until(size_t position, Duration decode_time, Duration frame_interval,
                               Instant now) const;
  void skip_to(size_t position);
  void hand_over_pieces(OpenFrame& frame);
  void hand_over_first(Instant now);
  void give_up(const OpenFrame& frame);

  Context& context_;
  CarId sender_;
  StreamId stream_;
  Codec codec_;
  wire::FrameTagger tagger_;
  Bytes welcome_tags_;  // end to end
  const SenderClock& clock_;
  FrameNumber next_;               // the oldest that can still be handed over
  std::vector<OpenFrame> frames_;  // in order
  std::deque<FrameNumber> decoded_;
  std::optional<wire::Feedback::Decoded> recently_decoded_;  // the newest of those, as feedback names them
  bool key_wanted_ = true;
  bool key_asked_for_ = false;
  std::optional<wire::Timestamp> last_shown_capture_;
  uint64_t delivered_count_ = 0;
  Instant decoder_free_at_ = kLongAgo;  // if each frame takes the usual time
};

}  // namespace sidelink::car
