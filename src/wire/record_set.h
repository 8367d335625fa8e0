// The fleet's records, and what they add up to. Each stands alone, so any two sets merge by union, in any
// order, and none can hide another. Trust checks who may bring a record; this only checks who signed it.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "wire/credential_record.h"

namespace sidelink::wire {

class RecordSet {
 public:
  struct Key {
    FleetKey key;
    uint32_t generation = 0;  // two folders that each rotate one key give two keys of the next generation
    uint32_t added_by = 0;    // the record's number
    PublicKey parent{};
  };
  struct Revoked {
    uint32_t serial_min = 0;
    uint32_t times = 0;
    uint32_t number = 0;  // of the last record that says so
    uint32_t fingerprint = 0;
  };
  // With the key that signed each. A record begins with its number, so a key comes before what it
  // signed.
  using Records = absl::btree_map<Bytes, Key>;

  RecordSet() = default;
  explicit RecordSet(const FleetKey& root) : root_(root), keys_{{root}}, in_force_{root} {}

  std::optional<Key> signer_of(ByteView record) const;
  void add(const Bytes& record, const Key& signer);

  const Records& all() const { return all_; }
  const Records& of_keys() const { return of_keys_; }
  std::vector<const Records::value_type*> numbered(uint32_t number) const;
  uint32_t gapless_until() const { return gapless_until_; }

  const FleetKey& root() const { return root_; }
  const std::vector<Key>& keys() const { return keys_; }  // retired ones too, oldest first
  const std::vector<FleetKey>& keys_in_force() const { return in_force_; }

  const Revoked* revoked(Role role, uint32_t id) const;
  // Whether it is a revocation, and later records void all that it does.
  bool superseded(const Bytes& record) const;

 private:
  void add_key(const Bytes& record, const Key& parent);
  void find_keys_in_force();

  FleetKey root_;
  std::vector<Key> keys_;
  std::vector<FleetKey> in_force_;
  Records all_;
  Records of_keys_;
  uint32_t gapless_until_ = 0;
  absl::flat_hash_map<std::pair<Role, uint32_t>, Revoked> revoked_;
};

}  // namespace sidelink::wire
