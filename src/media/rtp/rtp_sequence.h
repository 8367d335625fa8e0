// Follows one camera's RTP packets: it leaves out strangers and repeats, puts packets that overtook others
// back in order, and says where some are missing. It has no sockets or clock.
#pragma once

#include <map>
#include <string>

#include "media/rtp/rtp.h"

namespace sidelink::media {

class RtpSequence {
 public:
  class Reader {
   public:
    virtual ~Reader() = default;
    virtual void on_new_source(Instant now) = 0;
    virtual void on_packet(const RtpPacket& packet, Instant arrived) = 0;
    virtual void on_loss(std::string_view cause) = 0;
    virtual void on_ignored(std::string what) = 0;
  };

  explicit RtpSequence(Reader& reader) : reader_(reader) {}

  void on_datagram(ByteView datagram, Instant arrived);
  void tick(Instant now);  // gives up on a packet that was overtaken too long ago
  Instant next_wakeup() const { return give_up_at_; }

  std::optional<uint32_t> ssrc() const { return ssrc_; }

 private:
  struct Held {
    Bytes datagram;
    Instant arrived;
  };

  void pass(const RtpPacket& packet, Instant arrived);
  void release(bool across_gaps);

  Reader& reader_;
  std::optional<uint32_t> ssrc_;
  Instant heard_ = kLongAgo;
  uint8_t payload_type_ = 0;
  Instant payload_type_heard_ = kLongAgo;
  int64_t next_ = 0;                    // unwrapped
  std::optional<uint32_t> open_frame_;  // the timestamp of the last packet, unless it was marked as an end
  std::map<int64_t, Held> held_;
  Instant give_up_at_ = kNever;
};

}  // namespace sidelink::media
