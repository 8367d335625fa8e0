#include "wire/record_set.h"

#include <algorithm>
#include <set>

namespace sidelink::wire {

std::optional<RecordSet::Key> RecordSet::signer_of(ByteView record) const {
  if (record.size() < kRecordBytesMin || record.size() > kRevocationBytesMax) return {};
  const Bytes message = signed_part_of_record(record.first(record.size() - sizeof(Signature)));
  const auto signature = ByteReader(record.last(sizeof(Signature))).get_array<sizeof(Signature)>();
  const auto signer = std::find_if(keys_.rbegin(), keys_.rend(), [&](const Key& each) {
    return each.added_by < record_number(record) && verify(each.key.key, message, signature);
  });
  return signer == keys_.rend() ? std::nullopt : std::optional(*signer);
}

// A kind from a later release changes nothing, but is kept.
void RecordSet::add(const Bytes& record, const Key& signer) {
  if (!all_.emplace(record, signer).second) return;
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
  of_keys_.emplace(record, signer);
  if (kind == RecordKind::kAddKey) add_key(record, signer);
  find_keys_in_force();
}

void RecordSet::add_key(const Bytes& record, const Key& parent) {
  const auto number = static_cast<uint8_t>(parent.key.number + 1);
  keys_.push_back({{number, ByteReader(record_body(record)).get_array<sizeof(PublicKey)>()},
                   parent.generation + 1,
                   record_number(record),
                   parent.key.key});
  std::ranges::sort(keys_, {}, [](const Key& each) { return std::pair(each.generation, each.key.key); });
}

// Each retirement leaves only its signer and the keys that descend from that one.
void RecordSet::find_keys_in_force() {
  std::vector<Key> left = keys_;
  for (const auto& [record, signer] : of_keys_) {
    if (record_kind(record) != RecordKind::kRetireOldKeys) continue;
    std::set heirs{signer.key.key};
    for (const Key& each : keys_) {
      if (heirs.contains(each.parent)) heirs.insert(each.key.key);
    }
    std::erase_if(left, [&](const Key& each) { return !heirs.contains(each.key.key); });
  }
  in_force_.clear();
  for (const Key& each : left) {
    if (left.back().generation - each.generation <= UINT8_MAX) in_force_.push_back(each.key);  // numbers wrap
  }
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
