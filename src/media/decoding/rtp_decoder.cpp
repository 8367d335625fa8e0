#include "media/decoding/rtp_decoder.h"

#include "base/frame.h"
#include "media/sources/key_requests.h"

namespace sidelink::media {

RtpDecoder::RtpDecoder(const VideoDescription& video, CaptureTiming timing, PictureSize most, uint32_t ssrc)
    : codec_(video.codec),
      ssrc_(ssrc),
      sequence_(*this, codec_, video.payload_type),
      clock_(timing, video.clock),
      nal_decoder_(codec_, most),
      mpeg4_decoder_(video.parameter_sets, most),
      jpeg_decoder_(most) {
  if (codec_ == CameraCodec::kMpeg4) return;
  for (const Bytes& unit : video.parameter_sets) nal_decoder_.describe(unit);
}

void RtpDecoder::resume(const CaptureClock& clock) {
  if (clock.rtp() != clock_.rtp()) return;
  clock_ = clock;
  resumed_ = true;
}

std::optional<TimedPicture> RtpDecoder::take_picture() {
  const std::optional<TimedPicture> newest = jpeg_ ? std::exchange(jpeg_, std::nullopt)
                                             : codec_ == CameraCodec::kMpeg4 ? mpeg4_decoder_.take()
                                                                             : nal_decoder_.take();
  if (newest) sequence_.confirm();
  return newest && newest->capture >= settled_from_ ? newest : std::nullopt;
}

std::optional<Bytes> RtpDecoder::take_key_request(Instant now) {
  if ((codec_ != CameraCodec::kH264 && codec_ != CameraCodec::kH265) || !sequence_.ssrc() ||
      !nal_decoder_.needs_key() || now < key_request_at_)
    return std::nullopt;
  key_request_at_ = now + kKeyRequestGap;
  return write_key_request(ssrc_, *sequence_.ssrc());
}

void RtpDecoder::on_new_source(bool after_video, Instant now) {
  key_request_at_ = now + kKeyRequestGap / 2;  // a camera that has just started is sending one
  if (!std::exchange(resumed_, false) && !after_video) clock_.forget();
  settled_from_ = kNever;
  began_.reset();
  on_loss("");
}

void RtpDecoder::on_loss(std::string_view cause) {
  clock_.note_break();
  depacketiser_.reset();
  jpeg_depacketiser_.reset();
  nal_decoder_.note_loss();
  mpeg4_decoder_.note_loss();
  if (cause.empty()) return;
  note(fail("{}: {}",
            codec_ == CameraCodec::kJpeg ? "withheld a picture" : "dropping frames until the next key frame",
            cause));
}

void RtpDecoder::on_packet(const RtpPacket& packet, Instant arrived) {
  arrived_ = arrived;
  if (const Result<> sound = check_step(clock_.rtp().between(timestamp_, packet.timestamp)); !sound)
    on_loss(sound.error().message);
  if (std::exchange(timestamp_, packet.timestamp) != timestamp_ || !began_) began_ = arrived;
  if (codec_ == CameraCodec::kJpeg) return note(push_jpeg(packet));
  if (codec_ == CameraCodec::kMpeg4)
    return note(
        mpeg4_decoder_.push(packet, [this](bool bidirectional) { return capture_of(bidirectional); }));
  const Result<std::vector<ByteView>> units = depacketiser_.push(packet.payload);
  if (!units) return on_loss(sequence_.explain_unreadable(units.error().message));
  for (const ByteView& unit : *units) {
    if (codec_ == CameraCodec::kH264) clock_.on_unit(unit, timestamp_, arrived);
    note(nal_decoder_.push(unit, packet.marker && &unit == &units->back(),
                           [this](bool bidirectional) { return capture_of(bidirectional); }));
  }
}

// Takes the step in the timestamps from the last packet to this one.
Result<> RtpDecoder::check_step(Duration step) {
  if (depacketiser_.inside_unit() && step != 0us) return fail("a NAL unit's last fragment is missing");
  return nal_decoder_.inside_picture() && !depacketiser_.inside_unit() ? slice_timestamps_.check(step)
                                                                       : Result<>();
}

Result<> RtpDecoder::push_jpeg(const RtpPacket& packet) {
  const Result<std::optional<ByteView>> file = jpeg_depacketiser_.push(packet);
  if (!file || !*file) return file.map([](const auto&) {});
  const Instant capture = capture_of(false)->capture;
  const Result<const Picture*> picture = jpeg_decoder_.decode(**file);
  if (!picture)
    return fail(picture.error().message == kJpegHasExcess ? Error{std::string(kJpegTooLarge)}
                                                          : picture.error());
  jpeg_ = {*picture, capture};
  return {};
}

std::optional<FrameTime> RtpDecoder::capture_of(bool bidirectional) {
  if (bidirectional && clock_.is_behind_last(timestamp_)) return std::nullopt;
  const Instant arrived = std::exchange(began_, std::nullopt).value_or(arrived_);
  const FrameTime time = clock_.time_of(timestamp_, arrived);
  const std::string_view doubt = clock_.doubt();
  if (!doubt.empty()) note(fail("{}", doubt));
  if (!clock_.settled() || !doubt.empty()) {
    settled_from_ = kNever;
    return time;
  }
  settled_from_ = std::min(settled_from_, time.capture);
  if (const Duration age = arrived - time.capture; age > kFrameDeadline)
    note(fail("{}", clock_.explain(age)));
  return time;
}

void RtpDecoder::note(const Result<>& outcome) {
  if (!outcome && problem_.empty()) problem_ = outcome.error().message;
}

}  // namespace sidelink::media
