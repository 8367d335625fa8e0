// A decoder hides a lost packet with parts of older pictures, and builds on those until a key frame.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <utility>

namespace sidelink::gstreamer {

struct RtpHeader {
  uint16_t sequence = 0;
  uint32_t ticks = 0;
  uint32_t source = 0;

  bool operator==(const RtpHeader&) const = default;
};

// Whether that H.264 or H.265 has a key frame's slice. Its units follow start codes, or lengths of four
// bytes.
inline bool has_key_slice(std::span<const uint8_t> bytes, bool is_h265, bool has_start_codes) {
  for (size_t at = 0; at + 4 < bytes.size();) {
    const size_t length = size_t{bytes[at]} << 24 | bytes[at + 1] << 16 | bytes[at + 2] << 8 | bytes[at + 3];
    const int header = !has_start_codes ? bytes[at + 4] : length >> 8 == 1 ? bytes[at + 3] : 0;
    if (is_h265 ? header >> 1 >= 16 && header >> 1 <= 21 : (header & 31) == 5) return true;
    at += has_start_codes ? 1 : 4 + length;
  }
  return false;
}

// Whether the first picture in that MPEG-4 stands alone.
inline bool has_key_plane(std::span<const uint8_t> bytes) {
  for (size_t at = 0; at + 4 < bytes.size(); ++at)
    if (bytes[at] == 0 && bytes[at + 1] == 0 && bytes[at + 2] == 1 && bytes[at + 3] == 0xb6)
      return bytes[at + 4] >> 6 == 0;
  return false;
}

// A depayloader drops a packet that it has just had.
class RtpCopies {
 public:
  bool is_copy(const RtpHeader& packet) {
    return std::exchange(recent_[packet.sequence % recent_.size()], packet) == packet;
  }

 private:
  std::array<std::optional<RtpHeader>, 64> recent_;
};

// It begins broken, since packets may have been lost before it saw any. Stamps are the buffers' own.
class RtpChain {
 public:
  void on_packet(const RtpHeader& packet, uint64_t stamp) {
    const std::optional<RtpHeader> last = std::exchange(last_, packet);
    if (!last || last->source != packet.source ||
        packet.sequence != static_cast<uint16_t>(last->sequence + 1)) {
      whole_ = false;
      whole_from_.reset();
    } else if (!whole_from_ && packet.ticks != last->ticks) {
      whole_from_ = stamp;
    }
  }

  // The picture in which a loss showed may be a key frame that lacks a part.
  void on_key_frame(uint64_t stamp) { whole_ = whole_ || (whole_from_ && stamp >= *whole_from_); }

  bool is_whole() const { return whole_; }

 private:
  std::optional<RtpHeader> last_;
  std::optional<uint64_t> whole_from_;  // the timestamp of the first picture that began after the last loss
  bool whole_ = false;
};

}  // namespace sidelink::gstreamer
