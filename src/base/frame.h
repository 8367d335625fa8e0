// Frames as the transport and the media code hand them to each other. The transport never looks inside.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/coverage.h"
#include "base/ids.h"
#include "base/time.h"

namespace sidelink {

inline constexpr Duration kFrameDeadline = 50ms;   // capture to display
inline constexpr Duration kCaptureGapMax = 200ms;  // a longer gap in capture ends the stream
inline constexpr size_t kFrameBytesMax = 1'000'000;
inline constexpr size_t kPacketVideoBytes = 1100;  // the video that one packet is sure to hold
// A true picture of the whole road takes about this much with an old reference, so no frame is asked to be
// smaller in a burst, or of an encoder that would obey at any cost.
inline constexpr size_t kSmallestFramePackets = 4;
inline constexpr size_t kSmallestFrameBytes = kSmallestFramePackets * kPacketVideoBytes;
// What a source that keeps its pictures true may be asked for on a shared channel, and on a full one. The
// second is one packet, with the wrapping of three pieces.
inline constexpr size_t kLeanFrameBytes = 2 * kPacketVideoBytes;
inline constexpr size_t kSqueezedFrameBytes = 1050;
inline constexpr size_t kPiecesMax = 256;
inline constexpr size_t kAnnexBytesMax = 255;
inline constexpr size_t kReceiversMax = 3;

// Counts a source's frames, one by one, and wraps.
using FrameNumber = uint32_t;

// kH264 is a chain that any player can decode. kTiles is the built-in encoder's. The others
// after kGenerated come only from a car's own encoder.
enum class Codec : uint8_t { kGenerated, kVp8, kH264, kH264LongTerm, kH265, kVp9, kAv1, kOther, kTiles };
// As the local API gives them. Tiles reach a program or a player as VP8, and so go by its name.
inline constexpr std::array kCodecNames{"generated", "vp8",   "h264", "h264-long-term", "h265", "vp9",
                                        "av1",       "other", "vp8"};

// Whether receivers say which frames they have decoded, so that the encoder can refer only to those.
constexpr bool is_acknowledged(Codec codec) { return codec != Codec::kGenerated && codec != Codec::kH264; }

// What a source declares before it streams.
struct SourceInfo {
  Codec codec = Codec::kGenerated;
  double floor_bytes_per_s = 0;  // the rate that it promises to keep; the budget counts on it
  bool chained = false;          // each frame needs the one before it, so one loss spoils the next frames
  // Its full rate, if it obeys ReferenceState::bytes_wanted. With 0 it is never asked for a size.
  double nominal_bytes_per_s = 0;
  double fixed_bytes_per_s = 0;  // its rate, if it does not. With 0, its floor is taken for a quarter of that
  Duration reduced_hold{};  // for how long it goes on reducing its pictures after the last that had to be
  // It makes a frame larger than was asked rather than untrue, and obeys ReferenceState::skip_wanted.
  bool keeps_true = false;

  double full_bytes_per_s() const {
    if (nominal_bytes_per_s > 0) return nominal_bytes_per_s;
    return fixed_bytes_per_s > 0 ? fixed_bytes_per_s : 4 * floor_bytes_per_s;
  }
};

// A frame, or one piece of a frame that is sent while the rest is still being encoded. The pieces of a frame
// come in order, and have the same number, reference and capture.
struct SourceFrame {
  FrameNumber number = 0;
  std::optional<FrameNumber> reference;  // none: it stands alone
  Instant capture;
  Bytes bytes;
  bool more = false;  // another piece of this frame follows
  Coverage coverage;  // only the last piece's counts
  Bytes annex;        // likewise. It is no video, and earns no budget; see wire/annex.h
};

// What a source may know of its receivers when it encodes the next frame.
struct ReferenceState {
  bool key_wanted = true;  // a stream is beginning, or a receiver has nothing to build on
  FrameNumber newest = 0;  // the last frame sent
  uint64_t decoded = 0;    // bit i: every live receiver has decoded frame newest - i
  // 0: the usual size. Else the size to come as near to as it can, without going over if that can be helped:
  // from kSmallestFrameBytes, or less if it keeps its pictures true, up to the usual size.
  size_t bytes_wanted = 0;
  bool small = false;  // the size wanted is under the usual one, so the source is not held to its floor
  Narrowing cause = Narrowing::kNone;  // why it is
  bool whole_wanted =
      false;  // as soon as it fits: the last frames may have been reduced for one receiver's sake
  double least_bytes_per_s = 0;  // that small frames must keep on average, to pay for a repair path
  bool skip_wanted = false;      // the channel has no time for this picture

  // The same bits, counted from a later frame, which may still wait for its turn on the air.
  uint64_t decoded_back_from(FrameNumber given) const {
    const FrameNumber unsent = given - newest;
    return unsent < 64 ? decoded << unsent : 0;
  }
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
  Coverage coverage;
  std::vector<uint32_t> piece_ends;  // where each of the sender's pieces ends in `bytes`; empty if only one
  Bytes annex;
};

// What became of a frame that was handed over.
struct FrameOutcome {
  CarId sender{};
  StreamId stream{};
  FrameNumber number = 0;
  bool shown = false;
};

// A piece that has come whole from the sender while its frame has not, so that decoding can begin. The frame
// may never follow, and nothing of it may be shown until it does. Its reference was handed over before it. A
// frame's pieces come in any order, each at most once, and none comes after a later frame or a piece of one.
struct ReceivedPiece {
  CarId sender{};
  StreamId stream{};
  Codec codec = Codec::kGenerated;
  FrameNumber number = 0;
  std::optional<FrameNumber> reference;
  uint8_t index = 0;  // among its frame's pieces
  Bytes bytes;
};

}  // namespace sidelink
