// The folder in which an operator keeps a fleet: the city file, the fleet's key, the list of credentials, and
// the key and config files made for its members. The key commands all work on one. What a command writes
// takes effect together, when it saves.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "fleet/city_history.h"
#include "fleet/earlier_keys.h"
#include "fleet/folder_change.h"
#include "wire/city_file.h"
#include "wire/credential_list.h"

namespace sidelink::fleet {

inline constexpr const char* kCityName = "city.toml";
inline constexpr const char* kKnownKeysName = "known-keys.csv";
inline constexpr int kValidDays = 90;
inline constexpr size_t kMembersAtOnceMax = 100'000;
inline constexpr size_t kListedMax = 20;      // for more members, a command prints a summary
inline constexpr size_t kKeyFilesAtOnce = 8;  // each is synced, and a disk commits them together

// Locked for as long as it lives, because two commands at once would undo each other's changes.
class FleetFolder {
 public:
  static Result<FleetFolder> create(const std::filesystem::path& path);  // it must be new or empty
  static Result<FleetFolder> open(const std::filesystem::path& path);

  wire::Fleet& fleet() { return fleet_; }
  const wire::Fleet& fleet() const { return fleet_; }
  wire::CredentialList& credentials() {
    lists_changed_ = true;
    return credentials_;
  }
  const wire::CredentialList& credentials() const { return credentials_; }
  wire::City& city() { return city_; }
  std::filesystem::path city_path() const;
  std::filesystem::path credentials_path() const;
  std::filesystem::path known_keys_path() const;
  std::filesystem::path key_path(wire::Role role, uint32_t id) const;
  std::filesystem::path config_path(wire::Role role, uint32_t id) const;
  std::filesystem::path draft_of(const std::filesystem::path& path) const { return change_.draft_of(path); }

  // New keys for a member, in its key file and the list of credentials.
  Result<wire::Identity> issue(wire::Role role, uint32_t id, int days,
                               const std::optional<wire::ExchangeKeys>& previous = {});
  Result<> issue_all(wire::Role role, const std::vector<uint32_t>& ids, int days);
  // The same for a site's relay, whose entry in the city it also sets.
  Result<> issue(wire::Site& site, int days, const std::optional<wire::ExchangeKeys>& previous = {});
  Result<> write_key_file(const wire::Identity& identity) const;
  // An error unless this fleet vouches for the credential's keys, by that credential or by its list, and has
  // not revoked them. It may have expired.
  Result<> check_ours(const wire::Credential& credential, const std::filesystem::path& source) const;

  bool knows(wire::Role role, uint32_t id) const { return credentials_.find(role, id) != nullptr; }
  void revoke(wire::Role role, const std::vector<uint32_t>& ids);
  // A credential for each of the member's sets of keys that was revoked, as far as this folder knows.
  std::vector<wire::Credential> revoked_keys(wire::Role role, uint32_t id) const;

  // Takes in the list of a folder that was lost. Gives the keys in force that were new to this one.
  std::vector<wire::Credential> take_in(const wire::CredentialList& list);
  void forget_history() { history_ = CityHistory(); }  // the next version follows whatever came before it

  Result<wire::Site*> site(uint32_t id);

  // Writes the city's next version with the rest. It refuses a city that relays would refuse.
  Result<> save();
  Result<> sign_city();         // writes it as it stands, with the rest
  Result<> save_credentials();  // with the rest, but for the city

 private:
  FleetFolder(std::filesystem::path path, FolderChange change, wire::City city, wire::Fleet fleet)
      : path_(std::move(path)),
        change_(std::move(change)),
        city_(std::move(city)),
        saved_city_(city_),
        fleet_(std::move(fleet)) {}

  Result<> load_lists();
  void take_credentials(const wire::CredentialList& list);
  Result<> draft_lists();
  Result<> list_key_files();
  void remember(const wire::Listed& line);
  void note_unlisted(const wire::Listed& listed);
  uint32_t serial_max(wire::Role role, uint32_t id) const;
  void wait_for_serials() const;
  Result<wire::Identity> write_new_keys(wire::Role role, uint32_t id, int days,
                                        const std::optional<wire::ExchangeKeys>& previous) const;

  std::filesystem::path path_;
  FolderChange change_;
  wire::City city_;
  wire::City saved_city_;
  wire::Fleet fleet_;
  CityHistory history_;
  EarlierKeys keys_in_file_;  // the newest too
  wire::CredentialList credentials_;
  bool lists_changed_ = true;  // a large fleet's take seconds to write, which a revocation must not wait for
  // Those that are revoked, or whose place in the list other keys have taken.
  std::multimap<std::pair<wire::Role, uint32_t>, wire::Listed> unlisted_keys_;
};

WallTime expiry_after(int days);
// Members take a renewal only if it outlasts what they hold, so it does, even if it is only for a new fleet
// key.
wire::Credential renewed(const wire::Fleet& fleet, const wire::Credential& listed, int days);

// The file itself; or, for a folder, the files in it whose names are wanted.
std::vector<std::filesystem::path> files_at(const std::filesystem::path& path,
                                            bool (*wanted)(const std::string&));
bool is_key_file_name(const std::string& name);

// Such as "car 3, car 7 and 12 more".
std::string name_members(const std::vector<wire::Credential>& members);

}  // namespace sidelink::fleet
