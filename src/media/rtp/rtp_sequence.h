// Finds one camera's video among the packets that come, and follows it: it leaves out strangers and repeats,
// puts packets that overtook others back in order, and says where some are missing. It has no sockets or
// clock.
//
// The video is one SSRC with one payload type. Sound, error correction and private data may share its port,
// its SSRC or its numbering, and a camera may change either id while it runs.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>

#include "media/rtp/rtcp.h"
#include "media/rtp/rtp.h"

namespace sidelink::media {

class RtpSequence {
 public:
  class Reader {
   public:
    virtual ~Reader() = default;
    // `after_video`: the source before this one gave pictures, so this may be the same camera again.
    virtual void on_new_source(bool after_video, Instant now) = 0;
    virtual void on_packet(const RtpPacket& packet, Instant arrived) = 0;
    virtual void on_report(const SenderReport& report) = 0;
    virtual void on_loss(std::string_view cause) = 0;
    virtual void on_ignored(std::string what) = 0;
  };

  // `payload_type` is the SDP's, if there is one. It is preferred and not required, as some cameras get it
  // wrong.
  RtpSequence(Reader& reader, CameraCodec codec, std::optional<uint8_t> payload_type)
      : reader_(reader), codec_(codec), type_described_(payload_type) {}

  void on_datagram(ByteView datagram, Instant arrived);  // RTP or RTCP
  void tick(Instant now);  // gives up on a packet that was overtaken too long ago
  Instant next_wakeup() const { return give_up_at_; }

  // The source has given a whole picture. From now on, another takes its place only if it falls silent.
  void confirm() { confirmed_ = true; }

  // Words for a packet that cannot be read, which need not be the camera's fault if it is not video at all.
  std::string explain_unreadable(const std::string& cause) const;

  std::optional<uint32_t> ssrc() const { return ssrc_; }
  std::optional<Reception> reception() const;

 private:
  struct OtherCodec {
    uint32_t ssrc;
    uint8_t payload_type;
    std::string_view name;
  };

  struct Held {
    Bytes datagram;
    Instant arrived;
  };

  void on_rtcp(ByteView datagram, Instant arrived);
  bool is_other_codec(const RtpPacket& packet, Instant arrived);
  bool is_renamed(const RtpPacket& packet) const;
  bool takes_over(const RtpPacket& packet, Instant arrived) const;
  void adopt(const RtpPacket& packet, Instant arrived);
  void ignore(const RtpPacket& packet);
  void order(const RtpPacket& packet, ByteView datagram, Instant arrived);
  bool is_next(uint16_t sequence);
  void pass(const RtpPacket& packet, Instant arrived);
  void release(bool across_gaps);

  Reader& reader_;
  CameraCodec codec_;
  std::optional<uint8_t> type_described_;

  std::optional<uint32_t> ssrc_;
  uint8_t payload_type_ = 0;
  std::optional<OtherCodec> other_;
  bool confirmed_ = false;
  Instant heard_ = kLongAgo;
  uint32_t timestamp_ = 0;  // that was heard then
  Instant key_began_ = kLongAgo;
  std::deque<uint32_t> strangers_;                // the last few other SSRCs
  std::optional<SenderReport> report_;            // the source's last
  std::optional<SenderReport> strangers_report_;  // a camera's first may come before its first frame
  uint32_t lost_ = 0;

  int64_t next_ = 0;                    // unwrapped
  std::set<int64_t> borrowed_;          // numbers from next_ on that packets of other payload types have had
  std::optional<uint32_t> open_frame_;  // the timestamp of the last packet, unless it was marked as an end
  std::map<int64_t, Held> held_;
  Instant give_up_at_ = kNever;
};

}  // namespace sidelink::media
