// H.264 over RTP from a camera's own encoder, as frames for the sender. It has no sockets or clock.
// A frame comes out only if it is whole, and so is everything back to the key frame before it. Every key
// frame carries the SPS and PPS, so that a receiver can join at any.
#pragma once

#include <string>
#include <vector>

#include "base/frame.h"
#include "media/rtp/capture_clock.h"
#include "media/rtp/depacketiser.h"
#include "media/rtp/rtp_sequence.h"
#include "media/syntax/frame_end_finder.h"
#include "media/syntax/h264.h"

namespace sidelink::media {

struct RtpInputSettings {
  CaptureTiming timing;
  std::vector<Bytes> parameter_sets;  // from the camera's SDP; needed only if the stream has none
  double floor_bytes_per_s = 0.25 * 4e6 / 8;
  uint32_t ssrc = 1;  // ours, in key frame requests
};

class RtpInput : RtpSequence::Reader {
 public:
  static constexpr size_t kDatagramBytesMax = 65'535;  // read the socket with this much room

  explicit RtpInput(RtpInputSettings settings);
  SourceInfo info() const;

  void on_datagram(ByteView datagram, Instant arrived);
  void tick(Instant now) { sequence_.tick(now_ = now); }
  Instant next_wakeup() const { return sequence_.next_wakeup(); }

  // Call these three after each batch of datagrams, in this order.
  std::vector<SourceFrame> take_frames() { return std::exchange(frames_, {}); }
  // An RTCP datagram for the camera, if we or the receivers need a key frame and have not just asked.
  std::optional<Bytes> take_key_request(bool receivers_want_key, Instant now);
  // Sentences for the log; at most one a second.
  std::vector<std::string> take_problems() { return std::exchange(problems_, {}); }

 private:
  struct Frame {
    uint32_t timestamp = 0;
    Instant arrived;
    Bytes bytes;                            // the units that have come
    std::vector<uint32_t> slices;           // the first macroblock of each
    std::optional<h264::FrameCount> count;  // set if its slices can be read, which proves it whole or not
    bool key = false;
    bool reference = false;
    bool counted = false;  // it moves frame_num on
    bool damaged = false;
    bool passed = false;
  };

  // The units since the last slice. They belong to the next one, whatever their timestamp.
  struct Prelude {
    Bytes bytes;
    bool sps = false;
    bool pps = false;
    bool lossy = false;
  };

  void on_new_source(Instant now) override;
  void on_packet(const RtpPacket& packet, Instant arrived) override;
  void on_loss(std::string_view cause) override;
  void on_ignored(std::string what) override { report(std::move(what)); }

  void on_unit(ByteView unit);
  void on_slice(ByteView unit);
  void check_count(const h264::FrameCount& count);
  void end_frame();
  bool fits(size_t frame_bytes);
  void pass_frame();
  void damage(std::string_view cause);
  void report(std::string problem);

  RtpInputSettings settings_;
  CaptureClock clock_;
  RtpSequence sequence_{*this};
  Depacketiser depacketiser_;
  h264::ParameterSets sets_;
  FrameEndFinder end_finder_;
  Instant now_ = kLongAgo;

  uint32_t timestamp_ = 0;
  Instant timestamp_arrived_ = kLongAgo;  // with its first packet
  std::vector<uint32_t> slices_before_;   // of the last frame that could not be counted

  Prelude prelude_;
  bool keys_bring_sets_ = false;
  Frame frame_;
  FrameNumber number_ = 0;
  std::optional<FrameNumber> reference_;  // none: nothing passes until a key frame
  uint32_t reference_count_ = 0;          // its frame_num
  Instant key_request_at_ = kLongAgo;
  Instant problem_at_ = kLongAgo;

  std::vector<SourceFrame> frames_;
  std::vector<std::string> problems_;
};

}  // namespace sidelink::media
