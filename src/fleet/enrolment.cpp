#include "fleet/enrolment.h"

#include <set>

#include "base/parallel.h"
#include "ledger/rows/stamps.h"
#include "wire/renewal.h"

namespace sidelink::fleet {
namespace {

// A request has no date, so only its keys can show that it is from before a revocation.
Result<> check_never_revoked(const FleetFolder& folder, const wire::Credential& asked,
                             const SigningOptions& options) {
  const std::vector<wire::Credential> revoked = folder.revoked_keys(asked.role, asked.id);
  if (std::ranges::any_of(revoked, [&](const auto& old) { return wire::same_keys(asked, old); }))
    return fail("these keys were revoked; delete its key file, and make new ones");
  const wire::Listed* listed = folder.credentials().find(asked.role, asked.id);
  std::set<uint32_t> serials;  // one revocation voids all the keys that share a serial
  for (const wire::Credential& old : revoked) serials.insert(old.serial);
  if (serials.size() >= folder.fleet().trust().times_revoked(asked.role, asked.id) ||
      (listed != nullptr && wire::same_keys(asked, listed->credential)) ||
      std::ranges::count(options.new_keys, asked.id) > 0)
    return {};
  return fail(
      "it was revoked, and this folder does not have the keys that were. If it made this request's keys "
      "since then, give --new-keys {}",
      asked.id);
}

// A request that is repeated gets the credential that it already has, if that is still good.
Result<wire::Credential> answer(const FleetFolder& folder, const Request& request,
                                const SigningOptions& options) {
  wire::Credential asked = request.credential;
  const wire::Trust& trust = folder.fleet().trust();
  const std::string who = fmt::format("{}: {} {}", request.source.string(), name_of(asked.role), asked.id);
  if (asked.role == wire::Role::kRelay || !wire::is_request(asked))
    return fail("{}: this is not a request from `sidelink keygen`, or it is damaged", who);
  if (const Result<> fresh = check_never_revoked(folder, asked, options); !fresh)
    return fail("{}: {}", who, fresh.error().message);
  const wire::Listed* listed = folder.credentials().find(asked.role, asked.id);
  if (listed == nullptr || trust.revoked(asked.role, asked.id, listed->credential.serial)) {
    asked.serial = trust.serial_min(asked.role, asked.id);
    return folder.fleet().renew(asked, expiry_after(options.days));
  }
  const wire::Credential& held = listed->credential;
  if (!wire::same_keys(asked, held))
    return fail("{} is already enrolled with other keys; revoke it first", who);
  const bool good = held.issuer == trust.newest_issuer() && held.expiry > expiry_after(0);
  return good ? held : renewed(folder.fleet(), held, options.days);
}

}  // namespace

Result<wire::CredentialList> answer_all(const FleetFolder& folder, const std::vector<Request>& requests,
                                        const SigningOptions& options) {
  std::vector<wire::Credential> answers(requests.size());
  const Result<> done = for_each_index(requests.size(), kKeyFilesAtOnce, [&](size_t i) {
    return answer(folder, requests[i], options).map([&](const wire::Credential& made) { answers[i] = made; });
  });
  if (!done) return fail(done.error());
  std::vector<uint32_t> readers;
  for (const wire::Credential& each : answers) {
    if (each.role == wire::Role::kReader) readers.push_back(each.id);
  }
  if (const Result<> apart = check_readers_apart(folder, readers); !apart) return fail(apart.error());
  wire::CredentialList list;
  list.set_records(folder.fleet().trust().records_to_newest_key());
  for (const wire::Credential& each : answers) {
    const wire::Listed* other = list.find(each.role, each.id);
    if (other != nullptr && !wire::same_keys(each, other->credential))
      return fail("{} {} has two requests, with different keys", name_of(each.role), each.id);
    list.add(each);
  }
  return list;
}

// New keys would leave the old ones in force, with nothing to show for them.
Result<> check_replaceable(FleetFolder& folder, wire::Role role, uint32_t id) {
  const std::filesystem::path path = folder.key_path(role, id);
  std::vector<wire::Credential> known;
  if (const wire::Listed* listed = folder.credentials().find(role, id)) known.push_back(listed->credential);
  if (std::error_code error; std::filesystem::exists(path, error)) {
    const Result<wire::Identity> identity = wire::load_identity(path);
    if (!identity) return fail(identity.error());
    known.push_back(identity->credential);
  }
  if (std::ranges::none_of(known, [&](const auto& each) { return folder.fleet().trust().once_issued(each); }))
    return {};
  return fail("{} {} is already enrolled; renew it, or revoke it first to give it new keys", name_of(role),
              id);
}

Result<> check_readers_apart(const FleetFolder& folder, std::span<const uint32_t> readers) {
  std::map<uint32_t, uint32_t> by_stamp;
  for (const auto& [member, listed] : folder.credentials().members()) {
    const wire::Credential& held = listed.credential;
    if (held.role == wire::Role::kReader && !folder.fleet().trust().revoked(held.role, held.id, held.serial))
      by_stamp[ledger::name_for_reader(held.id, 0)] = held.id;
  }
  for (const uint32_t id : readers) {
    const uint32_t other = by_stamp.try_emplace(ledger::name_for_reader(id, 0), id).first->second;
    if (other != id)
      return fail(
          "reader {} would share its stamps with reader {}, since their numbers differ by a multiple of "
          "32768; give it another number",
          id, other);
  }
  return {};
}

}  // namespace sidelink::fleet
