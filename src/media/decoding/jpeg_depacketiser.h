// Turns the payloads of consecutive RTP packets back into JPEG files (RFC 2435).
#pragma once

#include <optional>

#include "base/result.h"
#include "media/rtp/rtp.h"

namespace sidelink::media {

class JpegDepacketiser {
 public:
  // The file that this packet completes, valid until the next call.
  Result<std::optional<ByteView>> push(const RtpPacket& packet);

  void reset() { file_.clear(); }
  bool inside_picture() const { return !file_.empty() && !ended_; }

 private:
  Bytes tables_;  // for quantising; a camera may send them only once
  uint8_t quality_ = 0;
  Bytes file_;
  size_t header_bytes_ = 0;
  bool ended_ = false;
};

}  // namespace sidelink::media
