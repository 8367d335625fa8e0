#include "fleet/earlier_keys.h"

#include <absl/strings/escaping.h>

#include "base/file.h"
#include "base/toml_table.h"
#include "wire/city_file.h"
#include "wire/credential_record.h"

namespace sidelink::fleet {
namespace {

constexpr const char* kRemark = "earlier-secrets";

bool revokes(const Bytes& record) { return wire::record_kind(record) == wire::RecordKind::kRevoke; }

// Each stand-in has the number of the record that replaced its signer. So a relay drops it once it has that
// record and the original, and its city is then the folder's again.
std::vector<Bytes> signed_again(const wire::Trust& trust, const wire::SigningKeys& signer) {
  std::vector<Bytes> found;
  wire::Trust before(trust.root());
  std::optional<wire::Fleet> earlier;
  for (const Bytes& record : trust.records()) {
    if (!earlier && wire::record_kind(record) == wire::RecordKind::kAddKey &&
        before.is_newest(signer.public_key))
      earlier.emplace(signer, before);
    if (!earlier) {
      before.apply_revocations(record);
      if (revokes(record)) found.push_back(record);
    } else if (revokes(record)) {
      const wire::Revocation said = wire::revocation_in(record);
      wire::Fleet once = *earlier;
      once.revoke_before(said.serial_min, said.role, said.ids);
      found.push_back(once.trust().records(before).back());
    }
  }
  return found;
}

}  // namespace

EarlierKeys load_earlier_keys(const std::filesystem::path& key_file) {
  const Result<TomlTable> file = TomlTable::load(key_file);
  std::string secrets;
  if (!file || !absl::Base64Unescape(file->remark(kRemark).value_or(""), &secrets)) return {};
  EarlierKeys keys;
  for (ByteReader in(bytes_of(secrets)); in.remaining() >= sizeof(wire::SecretKey);)
    keys.push_back(wire::SigningKeys::from_secret(in.get_array<sizeof(wire::SecretKey)>()));
  return keys;
}

Result<> save_fleet_keys(const std::filesystem::path& draft, const wire::Fleet& fleet,
                         const EarlierKeys& earlier) {
  std::string secrets;
  for (const wire::SigningKeys& each : earlier) {
    if (std::ranges::count(fleet.trust().keys(), each.public_key, &wire::FleetKey::key) > 0)
      secrets.append(each.secret.begin(), each.secret.end());
  }
  if (Result<> saved = wire::save_fleet(draft, fleet); !saved || secrets.empty()) return saved;
  return read_file(draft).and_then([&](const std::string& text) {
    return write_file_atomically(draft,
                                 fmt::format("{}# {}: {}\n", text, kRemark, absl::Base64Escape(secrets)),
                                 FileAccess::kOwnerOnly);
  });
}

std::vector<Bytes> revocations_for(const std::vector<Bytes>& theirs, const wire::Trust& trust,
                                   const EarlierKeys& earlier) {
  const wire::Trust judge = keys_known_from(theirs, trust.root());
  for (const wire::SigningKeys& each : earlier) {
    if (judge.is_newest(each.public_key)) return signed_again(trust, each);
  }
  std::vector<Bytes> found = trust.records();
  std::erase_if(found, std::not_fn(revokes));
  return found;
}

wire::Trust keys_known_from(const std::vector<Bytes>& records, const wire::FleetKey& root) {
  wire::Trust judge(root);
  for (const Bytes& record : records) {
    if (record.size() >= wire::kRecordBytesMin && !revokes(record)) judge.apply_revocations(record);
  }
  return judge;
}

}  // namespace sidelink::fleet
