// Turns the payloads of consecutive RTP packets back into JPEG files (RFC 2435).
#pragma once

#include <optional>

#include "base/result.h"
#include "media/rtp/rtp.h"

namespace sidelink::media {

// The header has one byte for each side, in blocks of 8. For a larger picture, senders give 0 or let it wrap.
inline constexpr std::string_view kJpegTooLarge =
    "withheld a JPEG picture that is larger than its header says: RTP cannot carry JPEG over 2040 pixels on "
    "a "
    "side, so lower the camera's size or set it to H.264";

class JpegDepacketiser {
 public:
  // The file that this packet completes, valid until the next call.
  Result<std::optional<ByteView>> push(const RtpPacket& packet);

  void reset() { file_.clear(); }
  bool inside_picture() const { return !file_.empty() && !ended_; }

 private:
  Bytes tables_;  // for quantising; a camera may send them only once
  uint8_t quality_ = 0;
  uint32_t timestamp_ = 0;
  Bytes file_;
  size_t header_bytes_ = 0;
  size_t restarts_max_ = 0;  // markers that a picture of its size has room for
  bool ended_ = false;
};

}  // namespace sidelink::media
