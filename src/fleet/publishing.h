// Turns the files of a fleet's folder into editions. The folder remembers those that it last made, so the
// same files give the same editions, and a folder that is behind the relays can tell.
#pragma once

#include "fleet/earlier_keys.h"
#include "fleet/edition.h"
#include "fleet/folder_change.h"
#include "fleet/settings_file.h"

namespace sidelink::fleet {

// Who delivers a folder's files. The fleet's key signs a credential for the occasion, so no operator's key
// need be at hand, or be in force.
struct Courier {
  wire::City city;
  wire::Identity identity;
  wire::SigningKeys fleet_keys;
  EarlierKeys earlier_keys;
};
Result<Courier> courier_of(const std::filesystem::path& folder);
bool is_courier(const wire::Credential& credential);

// What cars may have been told by a folder that is lost.
struct Told {
  wire::Slips sites;
  WallTime settings_date{};
  bool has_revoked_settings = false;  // which the folder must replace, even if it has none
};

class Publication {
 public:
  // Reads and checks all the files. The folder stays locked while this lives.
  static Result<Publication> read(const std::filesystem::path& folder, bool overwrite);
  // `at_relays` is what each relay that answers has. If one is ahead of the folder, that part is left out,
  // unless the folder is to overwrite them.
  void sign(const std::vector<EditionIds>& at_relays, Told told);

  const wire::City& city() const { return city_; }
  const Editions& editions() const { return editions_; }
  std::optional<wire::City> city_applied() const;  // the last, if the folder has kept it
  bool is_behind() const { return behind_; }
  const std::optional<SettingsPlan>& settings() const { return settings_; }

  Result<> remember();  // before any relay is given them

 private:
  Publication(std::filesystem::path folder, FolderChange change, wire::City city, wire::Fleet fleet,
              bool overwrite)
      : folder_(std::move(folder)),
        change_(std::move(change)),
        city_(std::move(city)),
        fleet_(std::move(fleet)),
        overwrite_(overwrite) {}

  Result<> load_last();
  Result<> read_settings();
  Result<> read_list();
  Edition dated_settings(uint32_t version, WallTime told) const;
  // `make` gives the part as it would be under some version, which is the last one or a new one.
  void issue(Part part, const std::function<Edition(uint32_t)>& make,
             const std::vector<EditionIds>& at_relays);

  std::filesystem::path folder_;
  FolderChange change_;
  wire::City city_;
  wire::Fleet fleet_;
  bool overwrite_;
  std::optional<SettingsPlan> settings_;
  Edition credentials_;
  Editions last_;
  Editions editions_;
  bool behind_ = false;
  bool lacks_settings_file_ = false;
};

std::filesystem::path applied_path(const std::filesystem::path& folder, Part part);
// The folder's memory of what it last made of that part. It is null if there is none.
Result<std::shared_ptr<const Edition>> last_applied(const std::filesystem::path& folder, Part part);

wire::Trust with_records(wire::Trust trust, const std::vector<Bytes>& records);

// What the records of `trust` do that are not among `known`, in a few lines.
std::vector<std::string> describe_news(const wire::Trust& trust, const std::vector<Bytes>& known);

}  // namespace sidelink::fleet
