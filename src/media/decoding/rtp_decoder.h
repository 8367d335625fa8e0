// A camera's RTP, as whole pictures with their capture times. It has no sockets or clock.
#pragma once

#include "media/decoding/jpeg_decoder.h"
#include "media/decoding/jpeg_depacketiser.h"
#include "media/decoding/mpeg4_decoder.h"
#include "media/decoding/nal_decoder.h"
#include "media/rtp/capture_clock.h"
#include "media/rtp/depacketiser.h"
#include "media/rtp/rtp_sequence.h"
#include "media/rtp/sdp.h"
#include "media/rtp/slice_timestamps.h"

namespace sidelink::media {

class RtpDecoder : RtpSequence::Reader {
 public:
  // `ssrc` is ours, in key frame requests.
  RtpDecoder(const VideoDescription& video, CaptureTiming timing, PictureSize most, uint32_t ssrc);

  // Goes on with the clock of an earlier session with this camera. If the timestamps carry on, so does a lag.
  void resume(const CaptureClock& clock);
  const CaptureClock& clock() const { return clock_; }

  void on_datagram(ByteView datagram, Instant arrived) { sequence_.on_datagram(datagram, arrived); }
  void tick(Instant now) { sequence_.tick(now); }
  Instant next_wakeup() const { return sequence_.next_wakeup(); }

  std::optional<TimedPicture> take_picture();                         // the newest, once
  std::string take_problem() { return std::exchange(problem_, {}); }  // the first since the last call
  // An RTCP datagram for the camera, if we need a key frame and have not just asked.
  std::optional<Bytes> take_key_request(Instant now);
  Bytes receiver_report(Instant now) const {
    return write_receiver_report(ssrc_, sequence_.reception(), now);
  }

 private:
  void on_new_source(bool after_video, Instant now) override;
  void on_report(const SenderReport& report) override { clock_.on_report(report); }
  void on_packet(const RtpPacket& packet, Instant arrived) override;
  void on_loss(std::string_view cause) override;
  void on_ignored(std::string what) override { note(fail("{}", what)); }

  Result<> check_step(Duration step);
  Result<> push_jpeg(const RtpPacket& packet);
  std::optional<FrameTime> capture_of(bool bidirectional);
  void note(const Result<>& outcome);

  CameraCodec codec_;
  uint32_t ssrc_;
  RtpSequence sequence_;
  CaptureClock clock_;
  bool resumed_ = false;
  Depacketiser depacketiser_{codec_};
  SliceTimestamps slice_timestamps_;
  NalDecoder nal_decoder_;
  Mpeg4Decoder mpeg4_decoder_;
  JpegDepacketiser jpeg_depacketiser_;
  JpegDecoder jpeg_decoder_;
  std::optional<TimedPicture> jpeg_;

  uint32_t timestamp_ = 0;
  std::optional<Instant> began_;  // when this timestamp first came, unless a picture has taken that
  Instant arrived_;
  Instant settled_from_ = kNever;  // the first capture whose time can be trusted
  Instant key_request_at_ = kLongAgo;
  std::string problem_;
};

}  // namespace sidelink::media
