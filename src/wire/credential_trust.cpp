// Trust: the judge of credentials, and the chain of records that changes its mind.
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <mutex>

#include "wire/credential.h"
#include "wire/credential_record.h"

namespace sidelink::wire {

struct Trust::State {
  struct Revoked {
    uint32_t serial_min = 0;
    uint32_t times = 0;
  };

  FleetKey root;
  std::vector<FleetKey> keys;
  std::vector<FleetKey> retired;
  std::vector<Bytes> records;
  size_t records_to_newest_key = 0;
  absl::flat_hash_map<std::pair<Role, uint32_t>, Revoked> revoked;

  const FleetKey* key(uint8_t number) const {
    const auto found = std::ranges::find(keys, number, &FleetKey::number);
    return found == keys.end() ? nullptr : &*found;
  }

  // A kind from a later release changes nothing but still counts, so that the records after it get through.
  void apply(RecordKind kind, ByteReader& body) {
    if (kind == RecordKind::kRevoke) {
      const auto role = body.get<Role>();
      const auto serial = body.get<uint32_t>();
      while (body.remaining() >= sizeof(uint32_t)) {
        Revoked& member = revoked[{role, body.get<uint32_t>()}];
        member = {std::max(member.serial_min, serial), member.times + 1};
      }
    } else if (kind == RecordKind::kAddKey) {
      const FleetKey next{static_cast<uint8_t>(keys.back().number + 1), body.get_array<sizeof(PublicKey)>()};
      std::erase_if(keys, [&](const FleetKey& old) { return old.number == next.number; });  // numbers wrap
      keys.push_back(next);
      records_to_newest_key = records.size() + 1;
    } else if (kind == RecordKind::kRetireOldKeys) {
      retired.insert(retired.end(), keys.begin(), keys.end() - 1);
      keys.erase(keys.begin(), keys.end() - 1);
    }
  }
};

// Digests of the credentials whose signature was good. Only the fleet can add to it.
class Trust::Verified {
 public:
  bool contains(const Digest& digest) {
    const std::lock_guard lock(mutex_);
    return digests_.contains(digest);
  }

  void add(const Digest& digest) {
    const std::lock_guard lock(mutex_);
    if (digests_.size() >= kDigestsMax) digests_.clear();
    digests_.insert(digest);
  }

  void note_expired(const Credential& credential) {
    const std::lock_guard lock(mutex_);
    expired_ = {expired_.refusals + 1, credential};
  }

  Expired expired() {
    const std::lock_guard lock(mutex_);
    return expired_;
  }

 private:
  static constexpr size_t kDigestsMax = 100'000;  // a city and its renewals, in about 4 MB

  std::mutex mutex_;
  absl::flat_hash_set<Digest> digests_;
  Expired expired_;
};

Trust::Trust() : state_(std::make_shared<State>()), verified_(std::make_shared<Verified>()) {}

Trust::Trust(const FleetKey& root) : Trust() {
  state_->root = root;
  state_->keys = {root};
}

bool Trust::accepts(const Credential& credential, WallTime now) const {
  if (!still_valid(credential, std::min(now, credential.expiry))) return false;
  const PublicKey& issuer = state_->key(credential.issuer)->key;
  const Bytes message = signed_part(credential);
  const Digest digest = sha256(sha256(issuer, credential.signature), message);
  if (!verified_->contains(digest)) {
    if (!verify(issuer, message, credential.signature)) return false;
    verified_->add(digest);
  }
  if (still_valid(credential, now)) return true;
  verified_->note_expired(credential);
  return false;
}

bool Trust::once_issued(const Credential& credential) const {
  const auto signed_it = [&](const FleetKey& old) {
    return old.number == credential.issuer && verify(old.key, signed_part(credential), credential.signature);
  };
  return issued(credential) || (!revoked(credential.role, credential.id, credential.serial) &&
                                std::ranges::any_of(state_->retired, signed_it));
}

Trust::Expired Trust::expired() const { return verified_->expired(); }

bool Trust::still_valid(const Credential& credential, WallTime now) const {
  return now <= credential.expiry + kExpiryGrace && state_->key(credential.issuer) != nullptr &&
         !revoked(credential.role, credential.id, credential.serial);
}

bool Trust::revoked(Role role, uint32_t id, uint32_t serial) const {
  const auto found = state_->revoked.find(std::pair(role, id));
  return found != state_->revoked.end() && serial < found->second.serial_min;
}

uint32_t Trust::times_revoked(Role role, uint32_t id) const {
  const auto found = state_->revoked.find(std::pair(role, id));
  return found == state_->revoked.end() ? 0 : found->second.times;
}

uint32_t Trust::revocation_version() const { return static_cast<uint32_t>(state_->records.size()); }

std::optional<Bytes> Trust::revocations_after(uint32_t version) const {
  if (version >= revocation_version()) return std::nullopt;
  return state_->records[version];
}

bool Trust::apply_revocations(ByteView record) {
  if (state_->keys.empty() || record.size() < sizeof(Signature) || record.size() > kRevocationBytesMax)
    return false;
  const ByteView content = record.first(record.size() - sizeof(Signature));
  ByteReader in(content);
  const auto version = in.get<uint32_t>();
  const auto kind = in.get<RecordKind>();
  if (!in.ok() || version != revocation_version() + 1) return false;
  // Only the newest key may extend the chain, so a rotation takes that power from a stolen key at once.
  const auto signature = ByteReader(record.last(sizeof(Signature))).get_array<sizeof(Signature)>();
  if (!verify(state_->keys.back().key, signed_part_of_record(content), signature)) return false;

  if (state_.use_count() > 1) state_ = std::make_shared<State>(*state_);
  state_->apply(kind, in);
  state_->records.emplace_back(record.begin(), record.end());
  return true;
}

void Trust::catch_up_with(const Trust& other) {
  while (const auto record = other.revocations_after(revocation_version())) {
    if (!apply_revocations(*record)) return;
  }
}

bool Trust::extends(const Trust& other) const {
  const std::vector<Bytes>& theirs = other.state_->records;
  return root() == other.root() && std::ranges::mismatch(theirs, state_->records).in1 == theirs.end();
}

// Cars that have followed the other chain take only the records after its end.
bool Trust::may_replace(const Trust& other) const {
  const auto voids_all = [](const Trust& one, const Trust& of) {
    return one.keys() == of.keys() && std::ranges::all_of(of.state_->revoked, [&](const auto& entry) {
             return one.revoked(entry.first.first, entry.first.second, entry.second.serial_min - 1);
           });
  };
  if (extends(other)) return true;
  Trust of_its_cars = other;
  of_its_cars.catch_up_with(*this);
  return root() == other.root() && revocation_version() >= other.revocation_version() &&
         voids_all(*this, other) && voids_all(of_its_cars, *this);
}

std::vector<Bytes> Trust::records_to_newest_key() const {
  const auto wanted = std::span(state_->records).first(state_->records_to_newest_key);
  return {wanted.begin(), wanted.end()};
}

const FleetKey& Trust::root() const { return state_->root; }

const std::vector<FleetKey>& Trust::keys() const { return state_->keys; }

}  // namespace sidelink::wire
