// Turns the payloads of consecutive RTP packets back into NAL units: H.264 (RFC 6184, modes 0 and 1) or H.265
// (RFC 7798, without decoding order numbers).
#pragma once

#include <vector>

#include "base/result.h"
#include "media/rtp/rtp.h"

namespace sidelink::media {

class Depacketiser {
 public:
  explicit Depacketiser(CameraCodec codec = CameraCodec::kH264) : h265_(codec == CameraCodec::kH265) {}

  // The units that this payload completes, each with a whole header, valid until the next call. After an
  // error some unit is missing.
  Result<std::vector<ByteView>> push(ByteView payload);

  // Forgets a unit that was under way.
  void reset() { inside_ = false; }
  bool inside_unit() const { return inside_; }
  ByteView unit_so_far() const { return unit_; }  // only inside one

 private:
  size_t header_bytes() const { return h265_ ? 2 : 1; }
  Result<std::vector<ByteView>> split_aggregate(ByteView payload) const;
  Result<std::vector<ByteView>> push_fragment(ByteView payload, bool was_inside);
  std::vector<ByteView> units_in(ByteView bytes, std::vector<ByteView> earlier = {}) const;

  bool h265_;
  Bytes unit_;
  bool inside_ = false;
};

}  // namespace sidelink::media
