// A car's own stream, from a frame to the direct link.
#pragma once

#include "base/result.h"
#include "car/channel/settings.h"
#include "car/common/output.h"

namespace sidelink::car {

struct Parts;

class SendingSide {
 public:
  // Frames are only offered until someone joins. A stream ends with its last receiver, or at a gap in capture
  // or in the numbering, and the next one is offered.
  void start_streaming(const SourceInfo& source);
  void stop_streaming(Instant now);    // the stream ends once its last frame is past repair
  void set_radio_queue(size_t bytes);  // still waiting for the direct radio; say it just before references()
  // Once for each output, just before it is sent. It drops what `station_share` has no room for.
  void keep_to_limit(Instant now);
  // And just after it, by a new reading of the clock, since the driver may have been held up meanwhile.
  void note_sent(Instant now);
  void set_channel_busy(double share,
                        Instant now);  // of the time, as the radio senses it; once a second or more
  // Video from output() that never left the car earns no budget. A stream ends once its radio has been `dead`
  // for as long as a gap in capture may last.
  void note_unaired(size_t video_bytes, bool dead, Instant now);
  // Nor does video that has yet to leave. A driver whose radio can drop any says how much that is after each
  // note_unaired(), when the radio has been given all of output().
  void note_waiting_video(size_t bytes, Instant now);
  // Call it once for each frame, before encoding it. It moves the budget and the choice of sizes on.
  ReferenceState references(Instant capture);
  Duration radio_wait() const;         // for which the radio may keep video, even on an idle channel
  bool key_wanted(Instant now) const;  // by a receiver
  Result<> send_frame(const SourceFrame& given, Instant now);
  // While nobody watches, a picture need not be encoded. Call skip_frame() for it instead, so that offers go
  // on.
  bool watched() const;
  void skip_frame(Instant now);

  std::optional<StreamId> own_stream() const;  // on offer, or being sent
  size_t receiver_count() const;
  ChannelStatus channel(Instant now) const;
  bool below_floor() const;

 protected:
  explicit SendingSide(Parts& parts) : parts_(parts) {}

 private:
  Parts& parts_;
};

}  // namespace sidelink::car
