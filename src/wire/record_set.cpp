#include "wire/record_set.h"

#include <algorithm>

namespace sidelink::wire {

std::optional<uint32_t> RecordSet::generation_that_signed(ByteView record) const {
  if (record.size() < kRecordBytesMin || record.size() > kRevocationBytesMax) return {};
  const Bytes message = signed_part_of_record(record.first(record.size() - sizeof(Signature)));
  const auto signature = ByteReader(record.last(sizeof(Signature))).get_array<sizeof(Signature)>();
  const auto signer = std::find_if(keys_.rbegin(), keys_.rend(), [&](const Key& each) {
    return each.added_by < record_number(record) && verify(each.key.key, message, signature);
  });
  return signer == keys_.rend() ? std::nullopt : std::optional(signer->generation);
}

// A kind from a later release changes nothing, but is kept.
void RecordSet::add(const Bytes& record, uint32_t generation) {
  if (!all_.emplace(record, generation).second) return;
  while (!numbered(gapless_until_ + 1).empty()) ++gapless_until_;
  const RecordKind kind = record_kind(record);
  if (kind == RecordKind::kRevoke) {
    const auto [role, serial_min, ids] = revocation_in(record);
    const uint32_t number = record_number(record), fingerprint = record_fingerprint(record);
    for (const uint32_t id : ids) {
      Revoked& member = revoked_[{role, id}];
      if (serial_min != member.serial_min) ++member.times;
      if (std::pair(serial_min, number) > std::pair(member.serial_min, member.number))
        member = {serial_min, member.times, number, fingerprint};
    }
  }
  if (kind != RecordKind::kAddKey && kind != RecordKind::kRetireOldKeys) return;
  of_keys_.emplace(record, generation);
  if (kind == RecordKind::kAddKey) add_key(record, generation + 1);
  if (kind == RecordKind::kRetireOldKeys) generation_min_ = std::max(generation_min_, generation);
  in_force_.clear();
  for (const Key& each : keys_) {
    if (each.generation >= generation_min_) in_force_.push_back(each.key);
  }
}

void RecordSet::add_key(const Bytes& record, uint32_t generation) {
  const auto number = static_cast<uint8_t>(root_.number + generation);
  keys_.push_back({{number, ByteReader(record_body(record)).get_array<sizeof(PublicKey)>()},
                   generation,
                   record_number(record)});
  std::ranges::sort(keys_, {}, [](const Key& each) { return std::pair(each.generation, each.key.key); });
  if (generation > UINT8_MAX)
    generation_min_ = std::max(generation_min_, generation - UINT8_MAX);  // numbers wrap
}

std::vector<const RecordSet::Records::value_type*> RecordSet::numbered(uint32_t number) const {
  Bytes prefix;
  ByteWriter(prefix).put(number);
  std::vector<const Records::value_type*> found;
  for (auto each = all_.lower_bound(prefix); each != all_.end() && record_number(each->first) == number;
       ++each)
    found.push_back(&*each);
  return found;
}

const RecordSet::Revoked* RecordSet::revoked(Role role, uint32_t id) const {
  const auto found = revoked_.find(std::pair(role, id));
  return found == revoked_.end() ? nullptr : &found->second;
}

bool RecordSet::superseded(const Bytes& record) const {
  if (record_kind(record) != RecordKind::kRevoke) return false;
  const Revocation said = revocation_in(record);
  return std::ranges::all_of(said.ids, [&](uint32_t id) {
    const Revoked* member = revoked(said.role, id);
    return member != nullptr && member->serial_min >= said.serial_min &&
           member->number > record_number(record);
  });
}

}  // namespace sidelink::wire
