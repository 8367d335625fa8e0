// A camera's newest parameter set of each kind and id, in H.264 or H.265, and which of them may be out of
// date.
#pragma once

#include <map>
#include <optional>
#include <string_view>

#include "base/bytes.h"

namespace sidelink::media {

inline constexpr std::string_view kSetsLost =
    "waiting for a key frame with its parameter sets, since a changed one may have been lost";

class ParameterSets {
 public:
  explicit ParameterSets(bool h265 = false) : h265_(h265) {}

  bool is_set(uint8_t header) const { return kind_of(header).has_value(); }

  enum class Change : uint8_t { kInvalid, kNone, kChanged };
  // `described`: it is from an SDP, and not from the stream.
  Change add(ByteView unit, bool described = false);

  // What was lost may have held a changed set, with which the next key frame would decode to wrong pixels.
  void note_loss();
  // Call it once for each frame at which decoding can begin. False if that frame names a set which the camera
  // is in the habit of sending, and has not sent since the last loss.
  bool admit_key_frame(uint32_t pps);

  // Whether that PPS is here, and the SPS that it names.
  bool cover(uint32_t pps) const { return sps_of(pps) != nullptr; }
  struct Named {
    ByteView sps;
    ByteView pps;
    ByteView vps;  // only in H.265, and only if it has come
  };
  Named named_by(uint32_t pps) const;  // which it must cover
  void append_to(Bytes& frame) const;

 private:
  enum class Kind : uint8_t { kVps, kSps, kPps };

  struct Set {
    Bytes unit;
    uint32_t parent = 0;  // the id of a PPS's SPS, or of an SPS's VPS
    bool doubted = false;
    bool heard = false;  // since the last key frame
    int keys_due = 0;    // it is expected again within so many key frames
  };

  std::optional<Kind> kind_of(uint8_t header) const;
  const Set* find(Kind kind, uint32_t id) const;
  const Set* sps_of(uint32_t pps) const;

  bool h265_;
  std::map<std::pair<Kind, uint32_t>, Set> sets_;
};

}  // namespace sidelink::media
