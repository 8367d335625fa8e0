// Received frames as RTP for a player such as ffplay or GStreamer: H.264 (RFC 6184) or VP8 (RFC 7741). It has
// no sockets or clock. A player shows whatever it decodes and freezes when nothing comes, so a late
// frame is hidden or withheld, and this covers a lost view with a picture that says so.
//
// A frame that is to be shown has a timestamp no later than its deadline, so a player that asks the time can
// check that itself. Such a player also labels unverified frames, which no other is sent.
#pragma once

#include <string>
#include <vector>

#include "base/frame.h"
#include "base/result.h"
#include "media/display/display.h"
#include "media/display/notice_turns.h"
#include "media/display/player_chain.h"

namespace sidelink::media {

// What to give the player. `host` is a numeric address.
std::string write_sdp(Codec codec, const std::string& host, uint16_t port);
// A last line for it, by which a player can tell this output's packets from another's.
std::string write_sdp_source(uint32_t ssrc);

class RtpOutput {
 public:
  static constexpr size_t kPayloadBytesMax = 1188;
  static constexpr uint8_t kPayloadType = 96;

  // The codec is the SDP's: Codec::kH264 or Codec::kVp8.
  RtpOutput(Codec codec, uint32_t ssrc, uint16_t sequence = 0)
      : codec_(codec), ssrc_(ssrc), sequence_(sequence) {}

  // Give it every frame that the transport hands over, with a fresh clock reading. True if it went out as
  // fresh.
  Result<bool> on_frame(const ReceivedFrame& frame, Instant now);

  // Some of the last datagrams never left. The player has nothing to build on, and its picture is the one
  // before.
  void note_unsent();

  // The answer, if the datagram is a player's question. `run` must differ whenever the clock may have been
  // restarted.
  std::optional<Bytes> tell_time(ByteView question, uint32_t run, Instant now) const;

  // The output's only player has just asked the time.
  void note_labelling_player(Instant now, ByteView question = {});
  void note_player_gone() {
    labels_until_ = kLongAgo;
    labels_frames_ = 0;
  }
  bool would_lack_label(const ReceivedFrame& frame, Instant now) const {
    return frame.coverage.still && now > labels_until_ && labels_frames_ == 0;
  }

  void blank() { lost_view_at_ = kLongAgo; }  // at the next tick
  void tick(Instant now);
  Instant next_wakeup() const { return std::min(display_.next_wakeup(), lost_view_at_); }

  std::vector<Bytes> take_datagrams() { return std::exchange(datagrams_, {}); }

  uint16_t next_sequence() const { return sequence_; }

  // Whether the player has nothing to build on, so that only a key frame can go out.
  bool needs_key() const { return !chain_.intact(); }

  void set_lost_reason(std::string reason) { lost_reason_ = std::move(reason); }

  // For video that nobody dims: what pale_level_for() says of the road that has last come back.
  void set_pale_level(std::optional<uint8_t> level) { pale_level_ = level; }
  bool shows_road() const { return turns_.shows_road(); }

 private:
  // A player asks only while it is sent something, so a stall of ours must not end its word.
  static constexpr Duration kQuestionLife = 800ms;
  static constexpr int kQuestionLifeFrames = 8;

  // The last two bits of a timestamp say this, since every player ignores them.
  enum class Content : uint8_t { kRoad, kLostView, kUnverifiedRoad };

  void pass_late(const ReceivedFrame& frame, Instant now);
  int64_t next_stamp(Instant at, Content content) const;
  void send(ByteView frame, Instant at, Content content);
  void send_h264(ByteView frame);
  void send_pieces(ByteView bytes, bool ends_frame, const Bytes& header, uint8_t flag_first,
                   uint8_t flag_last);
  void send_packet(ByteView payload, bool marker);

  Codec codec_;
  uint32_t ssrc_;
  Display display_;
  PlayerChain chain_;
  Instant lost_view_at_ = kLongAgo;  // the player may still hold a road from an earlier run
  Instant lost_view_if_unsent_ = kLongAgo;
  bool lost_view_odd_ = false;
  std::string lost_reason_;
  NoticeTurns turns_;
  std::optional<uint8_t> pale_level_;
  Instant labels_until_ = kLongAgo;
  int labels_frames_ = 0;
  bool disguises_ = false;  // unverified frames, so that a player which has not asked for that drops them
  Instant unlabelled_at_ = kLongAgo;  // when a frame was last withheld for that

  uint16_t sequence_;
  int64_t stamp_ = -1;  // the last, in ticks
  std::vector<Bytes> datagrams_;
};

}  // namespace sidelink::media
