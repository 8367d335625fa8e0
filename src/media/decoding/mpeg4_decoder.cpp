#include "media/decoding/mpeg4_decoder.h"

#include "base/frame.h"
#include "media/syntax/h264.h"

namespace sidelink::media {
namespace {

// The byte after a picture's start code, and the types in the top two bits of the next.
constexpr uint8_t kPicture = 0xb6;
constexpr int kIntra = 0;
constexpr int kBidirectional = 2;

}  // namespace

Result<> Mpeg4Decoder::push(const RtpPacket& packet, const NalDecoder::CaptureOf& capture_of) {
  ByteWriter(frame_).put_bytes(packet.payload);
  Result<> outcome;
  if (frame_.size() > kFrameBytesMax)
    outcome = fail("a frame is over {} bytes", kFrameBytesMax);
  else if (packet.marker)
    outcome = decode(std::exchange(frame_, {}), capture_of);
  if (!outcome) note_loss();
  return outcome;
}

void Mpeg4Decoder::note_loss() {
  frame_.clear();
  decoder_.reset();
}

Result<> Mpeg4Decoder::decode(ByteView frame, const NalDecoder::CaptureOf& capture_of) {
  // MPEG-4 has the same start codes as H.264.
  const std::vector<ByteView> units = h264::split_units(frame);
  if (units.empty() || units.back().size() < 2 || units.back()[0] != kPicture) return {};
  const int type = units.back()[1] >> 6;
  if (type == kBidirectional) return fail("{}", kNoBFrames);
  const auto [capture, skipped] = *capture_of(false);
  // Its frames bear no count, so any gap in time may be a missing one.
  if (const Result<> chained = check_skipped(0, 1, skipped); decoder_ && type != kIntra && !chained)
    return fail("dropping frames until the next key frame: {}", chained.error().message);
  if (!decoder_) {
    if (type != kIntra) return fail("waiting for a key frame");
    Result<std::unique_ptr<SliceDecoder>> started =
        make_ffmpeg_decoder(CameraCodec::kMpeg4, ColourMatrix::kBt601, most_);
    if (!started) return fail(started.error());
    decoder_ = std::move(*started);
    for (const ByteView unit : h264::split_units(headers_)) decoder_->add_unit(unit);
  }
  for (const ByteView unit : std::span(units).first(units.size() - 1)) decoder_->add_unit(unit);
  return decoder_->decode({units.back(), true, true, capture}).map([](bool) {});
}

}  // namespace sidelink::media
