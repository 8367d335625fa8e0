// H.264 over RTP from a camera's own encoder, as frames for the sender. It has no sockets or clock.
//
// A frame leaves in pieces while it is still arriving, and they may end at any byte. Its last piece, without
// which no receiver shows it, comes out only if the frame is whole, and so is everything back to the key
// frame before it. Every key frame carries the SPS and PPS, so that a receiver can join at any.
//
// Each slice is decoded, which shows where its picture ends. RFC 6184 forbids relying on the marker bit, and
// waiting for the next frame would cost 33 of the 50 ms.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "base/frame.h"
#include "media/decoding/slice_decoder.h"
#include "media/rtp/capture_clock.h"
#include "media/rtp/depacketiser.h"
#include "media/rtp/rtp_sequence.h"
#include "media/rtp/sdp.h"
#include "media/rtp/slice_timestamps.h"
#include "media/syntax/frame_chain.h"
#include "media/syntax/h264.h"
#include "media/syntax/parameter_sets.h"

namespace sidelink::media {

struct RtpInputSettings {
  CaptureTiming timing;
  VideoDescription video;  // its parameter sets are needed only if the stream has none
  double floor_bytes_per_s = 0.25 * 4e6 / 8;
  double nominal_bytes_per_s = 4e6 / 8;
  uint32_t ssrc = 1;  // ours, in key frame requests
  // Is given each frame's picture and size, before its last piece comes out.
  std::function<void(const TimedPicture&, size_t bytes)> on_picture;
};

class RtpInput : RtpSequence::Reader {
 public:
  explicit RtpInput(const RtpInputSettings& settings);
  SourceInfo info() const;

  // What an earlier input had learnt of the camera's clock, so that a lag is not forgotten.
  void resume(const CaptureClock& clock);
  const CaptureClock& clock() const { return clock_; }

  void on_datagram(ByteView datagram, Instant arrived);
  // Decodes the last slice, which takes milliseconds. Send what take_frames() gives before this as well as
  // after, so that the radio is busy meanwhile.
  void tick(Instant now);
  Instant next_wakeup() const { return std::min(sequence_.next_wakeup(), prove_at_); }

  // Call these three after each batch of datagrams, in this order.
  std::vector<SourceFrame> take_frames();
  // An RTCP datagram for the camera, if we or the receivers need a key frame and have not just asked.
  std::optional<Bytes> take_key_request(bool receivers_want_key, Instant now);
  // Sentences for the log; at most one a second.
  std::vector<std::string> take_problems() { return std::exchange(problems_, {}); }

 private:
  enum class State : uint8_t { kNone, kArriving, kPassed, kWithheld };

  struct Frame {
    State state = State::kNone;
    uint32_t timestamp = 0;  // of its last slice
    Instant capture;
    bool key = false;
    bool reference = false;  // later frames may need it
    Bytes bytes;             // that have come
    size_t bytes_out = 0;    // of those, in pieces that have been taken
    size_t pieces_out = 0;
    size_t slice_at = 0;  // where the last slice begins in `bytes`
    h264::SliceStart slice;
  };

  // The units since the last slice. They belong to the next one, whatever their timestamp.
  struct Prelude {
    Bytes bytes;
    bool pps = false;
  };

  void on_new_source(bool after_video, Instant now) override;
  void on_packet(const RtpPacket& packet, Instant arrived) override;
  void on_report(const SenderReport& report) override { clock_.on_report(report); }
  void on_loss(std::string_view cause) override;
  void on_ignored(std::string what) override { report(std::move(what)); }

  void on_unit(ByteView unit);
  void on_part_of_unit(ByteView so_far);
  void begin_slice(ByteView start);
  Result<> begin_frame(ByteView start, const h264::SliceStart& slice);
  Result<> continue_frame(ByteView start, const h264::SliceStart& slice);
  Result<h264::FrameCount> count_of(ByteView start, const h264::SliceStart& slice) const;
  void extend_slice(ByteView so_far);
  Result<bool> decode_slice();
  void prove();
  void put_piece();
  bool fits(size_t frame_bytes);
  void damage(std::string_view cause);
  void withhold();
  void report(std::string problem);

  RtpInputSettings settings_;
  CaptureClock clock_;
  bool resumed_ = false;  // until the first source is heard
  RtpSequence sequence_;
  Depacketiser depacketiser_;
  ParameterSets sets_;
  h264::FrameChain chain_;
  SliceTimestamps slice_timestamps_;
  std::unique_ptr<SliceDecoder> decoder_;  // none until a key frame
  Bytes sps_;                              // that it was started with
  std::set<uint32_t> sets_told_;           // to it, by the id of the PPS
  Instant now_ = kLongAgo;

  uint32_t timestamp_ = 0;
  Instant timestamp_arrived_ = kLongAgo;  // with its first packet
  bool slice_begun_ = false;              // of the unit that is arriving in fragments
  Instant prove_at_ = kNever;             // set while the last slice is whole, and has not been read

  Prelude prelude_;
  Frame frame_;
  FrameNumber number_ = 0;
  Instant capture_newest_ = kLongAgo;
  std::optional<FrameNumber> reference_;  // none: nothing passes until a key frame
  Instant key_request_at_ = kLongAgo;
  Instant problem_at_ = kLongAgo;

  std::vector<SourceFrame> frames_;
  std::vector<std::string> problems_;
};

}  // namespace sidelink::media
