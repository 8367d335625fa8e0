// MPEG-4 part 2 over RTP (RFC 6416), as older cameras send it. The ffmpeg command decodes it.
#pragma once

#include "media/decoding/nal_decoder.h"

namespace sidelink::media {

class Mpeg4Decoder {
 public:
  // `headers` are the SDP's.
  Mpeg4Decoder(const std::vector<Bytes>& headers, PictureSize most)
      : headers_(headers.empty() ? Bytes{} : headers[0]), most_(most) {}

  // An error says why pictures are being withheld.
  Result<> push(const RtpPacket& packet, const NalDecoder::CaptureOf& capture_of);
  void note_loss();

  std::optional<TimedPicture> take() { return decoder_ ? decoder_->take() : std::nullopt; }

 private:
  Result<> decode(ByteView frame, const NalDecoder::CaptureOf& capture_of);

  Bytes headers_;
  PictureSize most_;
  Bytes frame_;
  std::unique_ptr<SliceDecoder> decoder_;
};

}  // namespace sidelink::media
