// Trust: the judge of credentials, and of who may bring the records that change its mind.
#include <absl/container/flat_hash_set.h>

#include <mutex>

#include "wire/credential.h"
#include "wire/record_set.h"

namespace sidelink::wire {
namespace {

// It has the number of one of the set's own records, and later ones have repeated both. Folders of releases
// up to 0.7.0 dropped such a record.
bool is_needless(const Bytes& record, const RecordSet& set) {
  const auto rivals = set.numbered(record_number(record));
  return !rivals.empty() && set.superseded(record) && std::ranges::all_of(rivals, [&](const auto* rival) {
    return record_kind(rival->first) != RecordKind::kRevoke || set.superseded(rival->first);
  });
}

}  // namespace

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

Trust::Trust() : records_(std::make_shared<RecordSet>()), verified_(std::make_shared<Verified>()) {}

Trust::Trust(const FleetKey& root) : Trust() { *records_ = RecordSet(root); }

bool Trust::accepts(const Credential& credential, WallTime now) const {
  if (!still_valid(credential, std::min(now, credential.expiry))) return false;
  const Bytes message = signed_part(credential);
  const auto digest = [&](const FleetKey& key) {
    return sha256(sha256(key.key, credential.signature), message);
  };
  const auto remembered = [&](const FleetKey& key) {
    return key.number == credential.issuer && verified_->contains(digest(key));
  };
  if (std::ranges::none_of(keys(), remembered)) {
    const auto issuer = std::ranges::find_if(keys(), [&](const FleetKey& key) {
      return key.number == credential.issuer && verify(key.key, message, credential.signature);
    });
    if (issuer == keys().end()) return false;
    verified_->add(digest(*issuer));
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
                                std::ranges::any_of(records_->keys(), signed_it, &RecordSet::Key::key));
}

Trust::Expired Trust::expired() const { return verified_->expired(); }

bool Trust::still_valid(const Credential& credential, WallTime now) const {
  return now <= credential.expiry + kExpiryGrace &&
         std::ranges::count(keys(), credential.issuer, &FleetKey::number) > 0 &&
         !revoked(credential.role, credential.id, credential.serial);
}

bool Trust::revoked(Role role, uint32_t id, uint32_t serial) const { return serial < serial_min(role, id); }

uint32_t Trust::serial_min(Role role, uint32_t id) const {
  const RecordSet::Revoked* found = records_->revoked(role, id);
  return found == nullptr ? 0 : found->serial_min;
}

uint32_t Trust::times_revoked(Role role, uint32_t id) const {
  const RecordSet::Revoked* found = records_->revoked(role, id);
  return found == nullptr ? 0 : found->times;
}

RecordSet& Trust::changed() {
  if (records_.use_count() > 1) records_ = std::make_shared<RecordSet>(*records_);
  return *records_;
}

bool Trust::apply_revocations(ByteView record, Bearer bearer) {
  const Bytes bytes(record.begin(), record.end());
  if (records_->all().contains(bytes)) return false;
  const std::optional<RecordSet::Key> signer = records_->signer_of(record);
  if (!signer || (bearer == Bearer::kAnyone && !is_newest(signer->key.key))) return false;
  if (bearer == Bearer::kPeer &&
      (record_kind(record) != RecordKind::kRevoke || std::ranges::count(keys(), signer->key) == 0))
    return false;
  changed().add(bytes, *signer);
  return true;
}

void Trust::catch_up_with(const Trust& other) {
  if (root() != other.root() || records_ == other.records_) return;
  for (const auto& [record, signer] : other.records_->all()) {
    if (!records_->all().contains(record) && !is_needless(record, *records_)) changed().add(record, signer);
  }
}

bool Trust::extends(const Trust& other) const {
  Trust both = *this;
  both.catch_up_with(other);
  return root() == other.root() && both.record_count() == record_count();
}

bool Trust::doubts(const Trust& other) const {
  return root() == other.root() && std::ranges::any_of(other.records_->all(), [&](const auto& each) {
           const auto& [record, signer] = each;
           return std::ranges::count(records_->keys(), signer.key, &RecordSet::Key::key) >
                      std::ranges::count(keys(), signer.key) &&
                  !records_->all().contains(record) && !is_needless(record, *records_);
         });
}

size_t Trust::record_count() const { return records_->all().size(); }

std::vector<Bytes> Trust::records(const Trust& beyond) const {
  std::vector<Bytes> found;
  for (const auto& [record, signer] : records_->all()) {
    if (!beyond.records_->all().contains(record) || records_->of_keys().contains(record))
      found.push_back(record);
  }
  return found;
}

std::vector<Bytes> Trust::key_records() const {
  std::vector<Bytes> found;
  for (const auto& [record, signer] : records_->of_keys()) found.push_back(record);
  return found;
}

Concerns Trust::concerns(std::span<const Concerns::Member> dealings) const {
  Concerns concerns;
  for (const Concerns::Member& each : dealings) {
    if (concerns.members.size() < Concerns::kMembersMax && !revoked(each.role, each.id, each.serial) &&
        std::ranges::count(concerns.members, each) == 0)
      concerns.members.push_back(each);
  }
  size_t left = records_->of_keys().size();
  for (const auto& [record, signer] : records_->of_keys()) {
    if (left-- > Concerns::kKeyRecordsMax)
      concerns.key_records_after = record_number(record);
    else
      concerns.key_records.push_back(record_fingerprint(record));
  }
  return concerns;
}

// Keys go first, since a revocation may be signed by one that the car lacks.
std::optional<Bytes> Trust::news_for(const Concerns& concerns, Bearer bearer) const {
  for (const auto& [record, signer] : records_->of_keys()) {
    if (record_number(record) > concerns.key_records_after &&
        std::ranges::count(concerns.key_records, record_fingerprint(record)) == 0)
      return record;
  }
  for (const auto& [role, id, serial] : concerns.members) {
    if (!revoked(role, id, serial)) continue;
    const RecordSet::Revoked& member = *records_->revoked(role, id);
    for (const auto* each : records_->numbered(member.number)) {
      if (record_fingerprint(each->first) == member.fingerprint &&
          (bearer == Bearer::kKnown || is_newest(each->second.key.key)))
        return each->first;
    }
  }
  return {};
}

uint32_t Trust::last_record_number() const {
  return records_->all().empty() ? 0 : record_number(records_->all().rbegin()->first);
}

uint32_t Trust::revocation_version() const { return records_->gapless_until(); }

std::vector<Bytes> Trust::records_to_newest_key() const {
  std::vector<Bytes> wanted = records();
  const auto adds_key = [](const Bytes& record) { return record_kind(record) == RecordKind::kAddKey; };
  wanted.erase(std::find_if(wanted.rbegin(), wanted.rend(), adds_key).base(), wanted.end());
  return wanted;
}

const FleetKey& Trust::root() const { return records_->root(); }

const std::vector<FleetKey>& Trust::keys() const { return records_->keys_in_force(); }

uint8_t Trust::newest_issuer() const { return keys().empty() ? 0 : keys().back().number; }

bool Trust::is_newest(const PublicKey& key) const {
  return std::ranges::count(keys(), FleetKey{newest_issuer(), key}) > 0;
}

}  // namespace sidelink::wire
