// Frames as the transport and the media code hand them to each other. The transport never looks inside.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"

namespace sidelink {

inline constexpr Duration kFrameDeadline = 50ms;   // capture to display
inline constexpr Duration kCaptureGapMax = 200ms;  // a longer gap in capture ends the stream
inline constexpr size_t kFrameBytesMax = 1'000'000;
inline constexpr size_t kSmallestFrameBytes = 1120;  // the most video that a frame of one packet holds
inline constexpr size_t kReceiversMax = 3;

// Counts a source's frames, one by one, and wraps.
using FrameNumber = uint32_t;

// kH264 is a chain that any player can decode. Those after it come only from a car's own encoder.
enum class Codec : uint8_t { kGenerated, kVp8, kH264, kH264LongTerm, kH265, kVp9, kAv1, kOther };
inline constexpr std::array kCodecNames{"generated", "vp8", "h264", "h264-long-term",
                                        "h265",      "vp9", "av1",  "other"};

// Whether receivers say which frames they have decoded, so that the encoder can refer only to those.
constexpr bool is_acknowledged(Codec codec) { return codec != Codec::kGenerated && codec != Codec::kH264; }

// What a source declares before it streams.
struct SourceInfo {
  Codec codec = Codec::kGenerated;
  double floor_bytes_per_s = 0;  // the rate that it promises to keep; the budget counts on it
  bool chained = false;          // each frame needs the one before it, so one loss spoils the next frames
  // Its full rate, if it obeys ReferenceState::bytes_wanted. With 0 it is never asked for a size.
  double nominal_bytes_per_s = 0;
};

struct SourceFrame {
  FrameNumber number = 0;
  std::optional<FrameNumber> reference;  // none: it stands alone
  Instant capture;
  Bytes bytes;
};

// What a source may know of its receivers when it encodes the next frame.
struct ReferenceState {
  bool key_wanted = true;  // a stream is beginning, or a receiver has nothing to build on
  FrameNumber newest = 0;  // the last frame sent
  uint64_t decoded = 0;    // bit i: every live receiver has decoded frame newest - i
  // 0: the usual size. Else the size to come as near to as it can, without going over if that can be helped:
  // from one packet, up to the usual size.
  size_t bytes_wanted = 0;
  bool small = false;  // the size wanted is under the usual one, so the source is not held to its floor
};

// A whole frame whose reference was handed over before it. Frames of a stream come in capture order.
struct ReceivedFrame {
  CarId sender{};
  StreamId stream{};
  Codec codec = Codec::kGenerated;
  FrameNumber number = 0;
  std::optional<FrameNumber> reference;
  // On the receiver's clock, and never later than the truth. Decode the frame in any case, because later
  // ones may need it; then read the clock, and show it only if this has not passed.
  Instant deadline;
  Bytes bytes;
  bool repaired = false;  // a packet of it came as a repair
};

}  // namespace sidelink
