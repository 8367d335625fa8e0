#include "fleet/settings_edition.h"

#include "base/file.h"
#include "fleet/fleet_folder.h"
#include "fleet/publishing.h"

namespace sidelink::fleet {
namespace {

constexpr size_t kTextBytesInItem = 200;

}  // namespace

std::optional<std::string> text_in(const Edition& edition) {
  std::optional<std::string> text;
  for (const Chunk& chunk : edition.chunks) {
    for (ByteReader in(*chunk); in.ok() && in.remaining() > 0;) {
      ByteReader item(in.get_bytes(in.get<uint8_t>()));
      if (item.get<uint32_t>() != 0 || item.get<wire::RecordKind>() != wire::RecordKind::kText) continue;
      if (!text) text.emplace();
      std::ranges::copy(item.get_rest(), std::back_inserter(*text));
    }
  }
  return text;
}

Edition settings_edition(const SettingsPlan& plan, uint32_t version, WallTime date,
                         const wire::SigningKeys& keys, const wire::Credential* signer) {
  std::vector<Bytes> items = slips_of(plan, version, date, keys);
  if (signer != nullptr) items.push_back(wire::signer_slip(*signer));
  for (size_t at = 0; at <= plan.text.size(); at += kTextBytesInItem) {
    ByteWriter out(items.emplace_back());
    out.put(uint32_t{0});
    out.put(wire::RecordKind::kText);
    out.put_bytes(bytes_of(std::string_view(plan.text).substr(at, kTextBytesInItem)));
  }
  Edition edition = edition_of(Part::kSettings, items);
  edition.head.expiry_max = date;
  return edition;
}

Result<SettingsAtRelays> read_settings_at(Survey& survey, const wire::Trust& trust) {
  SettingsAtRelays all;
  for (const DepotCall& call : survey.holders_of(Part::kSettings)) {
    Result<Edition> edition = edition_at(call, Part::kSettings, trust.root());
    if (!edition)
      return fail("the relays' settings cannot be read, so run this again: {}", edition.error().message);
    const Head& head = edition->head;
    if (const auto signer = signer_of(head);
        signer && trust.revoked(signer->role, signer->id, signer->serial)) {
      all.revoked[head.id.digest] = signer->id;
      continue;
    }
    all.date_max = std::max(all.date_max, head.expiry_max);
    if (!all.newest || head.id.version > all.newest->head.id.version) all.newest = std::move(*edition);
  }
  return all;
}

bool folder_should_take(const std::filesystem::path& folder, const Edition& theirs) {
  const auto last = last_applied(folder, Part::kSettings);
  if (!last || !text_in(theirs) || (*last && !is_ahead(theirs.head.id, (*last)->head.id))) return false;
  if (std::error_code error; !std::filesystem::exists(folder / kSettingsName, error)) return !error;
  const Result<std::string> own = read_text_file(folder / kSettingsName);
  return own && (*own == text_in(theirs) || (*last && *own == text_in(**last)));
}

Result<> keep_in_folder(const std::filesystem::path& folder, const Edition& settings, bool with_file) {
  Result<FolderChange> change = FolderChange::begin(folder);
  if (!change) return fail(change.error());
  const Result<> written = with_file ? write_file_atomically(change->draft_of(folder / kSettingsName),
                                                             text_in(settings).value_or(""))
                                     : Result<>();
  return written
      .and_then(
          [&] { return save_edition(change->draft_of(applied_path(folder, Part::kSettings)), settings); })
      .and_then([&] { return change->commit(); });
}

Result<Edition> sign_as_operator(const std::filesystem::path& folder, const SettingsPlan& plan,
                                 const wire::Identity& identity, const wire::Trust& trust,
                                 const SettingsAtRelays& at_relays, bool overwrite) {
  const std::optional<Edition>& theirs = at_relays.newest;
  const auto last = last_applied(folder, Part::kSettings).value_or(nullptr);
  const EditionId own = last ? last->head.id : EditionId{};
  const bool behind = theirs && is_ahead(theirs->head.id, own);
  if (theirs && text_in(*theirs) == plan.text && theirs->head.id.version >= own.version &&
      check_head(theirs->head, trust))
    return *theirs;
  if (behind && !overwrite)
    return fail(
        "{0} has changed, but so have the relays' settings, which are now version {1}. Move your file away, "
        "run "
        "this again to fetch theirs, and make your change in that; or replace theirs with --overwrite",
        kSettingsName, theirs->head.id.version);
  const uint32_t version = std::max(own.version, theirs ? theirs->head.id.version : 0) + 1;
  const WallTime date =
      std::max({expiry_after(0), at_relays.date_max + 1s, last ? last->head.expiry_max + 1s : WallTime{}});
  Edition edition = settings_edition(
      plan, version, date, wire::SigningKeys::from_secret(identity.signing_secret), &identity.credential);
  edition.sign(version, identity, trust);
  return edition;
}

}  // namespace sidelink::fleet
