#include "media/syntax/parameter_sets.h"

#include <algorithm>
#include <utility>

#include "media/syntax/h264.h"
#include "media/syntax/h264_bits.h"
#include "media/syntax/h265.h"

namespace sidelink::media {
namespace {

constexpr uint32_t kSpsIdMax = 31;
constexpr uint32_t kPpsIdMax = 255;
constexpr size_t kH264SetBytesMax = 1024;
constexpr size_t kH265SetBytesMax = 4096;

// A set that has come twice is waited for through so many key frames, and one that has come once through one.
constexpr int kRepeatKeysMax = 8;

}  // namespace

std::optional<ParameterSets::Kind> ParameterSets::kind_of(uint8_t header) const {
  if (h265_ ? h265::type_of(header) == h265::kSps : h264::type_of(header) == h264::UnitType::kSps)
    return Kind::kSps;
  if (h265_ ? h265::type_of(header) == h265::kPps : h264::type_of(header) == h264::UnitType::kPps)
    return Kind::kPps;
  return h265_ && h265::type_of(header) == h265::kVps ? std::optional(Kind::kVps) : std::nullopt;
}

ParameterSets::Change ParameterSets::add(ByteView unit, bool described) {
  const std::optional<Kind> kind = unit.empty() ? std::nullopt : kind_of(unit[0]);
  if (!kind || unit.size() > (h265_ ? kH265SetBytesMax : kH264SetBytesMax)) return Change::kInvalid;
  h264::BitReader in(unit);
  if (h265_) in.skip(8);  // the header's second byte
  uint32_t id = 0;
  uint32_t parent = 0;
  if (kind == Kind::kVps) {
    id = in.get(4);
  } else if (kind == Kind::kPps) {
    id = in.get_golomb(kPpsIdMax);
    parent = in.get_golomb();
  } else if (h265_) {
    parent = in.get(4);
    h265::skip_to_sps_id(in);
    id = in.get_golomb(kSpsIdMax);
  } else {
    in.get(24);  // profile, constraints and level
    id = in.get_golomb(kSpsIdMax);
  }
  if (!in.ok()) return Change::kInvalid;
  Set& set = sets_[{*kind, id}];
  if (!described && !std::exchange(set.heard, true)) set.keys_due = set.keys_due > 0 ? kRepeatKeysMax : 1;
  set.doubted = false;
  if (std::ranges::equal(set.unit, unit)) return Change::kNone;
  set.unit.assign(unit.begin(), unit.end());
  set.parent = parent;
  return Change::kChanged;
}

void ParameterSets::note_loss() {
  for (auto& [name, set] : sets_) set.doubted = true;
}

bool ParameterSets::admit_key_frame(uint32_t pps) {
  const auto awaited = [](const Set* set) { return set != nullptr && set->doubted && set->keys_due > 0; };
  const bool admitted = !awaited(find(Kind::kPps, pps)) && !awaited(sps_of(pps));
  for (auto& [name, set] : sets_)
    if (!std::exchange(set.heard, false)) set.keys_due = std::max(set.keys_due - 1, 0);
  return admitted;
}

const ParameterSets::Set* ParameterSets::find(Kind kind, uint32_t id) const {
  const auto found = sets_.find({kind, id});
  return found == sets_.end() ? nullptr : &found->second;
}

const ParameterSets::Set* ParameterSets::sps_of(uint32_t pps) const {
  const Set* set = find(Kind::kPps, pps);
  return set == nullptr ? nullptr : find(Kind::kSps, set->parent);
}

ParameterSets::Named ParameterSets::named_by(uint32_t pps) const {
  const Set& set = sets_.at({Kind::kPps, pps});
  const Set& sps = sets_.at({Kind::kSps, set.parent});
  const Set* vps = find(Kind::kVps, sps.parent);
  return {sps.unit, set.unit, vps == nullptr ? ByteView() : ByteView(vps->unit)};
}

void ParameterSets::append_to(Bytes& frame) const {
  for (const auto& [name, set] : sets_) h264::append_unit(frame, set.unit);
}

}  // namespace sidelink::media
