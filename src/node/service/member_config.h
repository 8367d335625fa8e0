// The keys that a car's config file and a relay's have in common, and the reading of the files that they
// name.
#pragma once

#include <filesystem>
#include <functional>
#include <future>
#include <memory>
#include <optional>

#include "base/toml_table.h"
#include "wire/city.h"
#include "wire/credential_list.h"

namespace sidelink::node {

struct MemberConfig {
  std::filesystem::path city;
  std::filesystem::path identity;
  std::filesystem::path data;
  std::filesystem::path credentials;  // empty: the list beside the city file, if there is one
  std::optional<Address> http;
  std::optional<TomlTable> file;  // that it was read from
};

// A read of a car's stored renewal, and of the fleet's records with it.
using RenewalRead = std::pair<Result<std::optional<wire::Credential>>, wire::Trust>;
using LateRenewal = std::shared_future<RenewalRead>;
RenewalRead read_renewal(const std::filesystem::path& data, wire::Trust known);

struct MemberFiles {
  std::shared_ptr<const wire::City> city;
  wire::Identity identity;
  std::shared_ptr<const wire::CredentialList> credentials;  // a car keeps none
  LateRenewal late_renewal;  // if it is under way or has failed. A reload takes in one that has succeeded
  wire::Trust revocations_given;  // without the records from the data folder, which may fail to be read
  bool signed_city_unasked =
      false;  // its city file has been signed, though its key file does not demand that
  std::shared_ptr<const wire::CredentialList>
      only_in_file{};  // the lines of a relay's list that no delivery has
  std::filesystem::path key_file{};
  wire::Trust had_in_files{};  // the records that came with its city files, and not alone
};

// What `sidelink apply` has brought a relay. It counts where it is newer than the relay's own files.
struct Delivered {
  wire::PublicKey root{};
  std::shared_ptr<const wire::City> city;  // each may be null
  std::shared_ptr<const wire::CredentialList> credentials;
};

MemberConfig read_member_config(const TomlTable& file, std::optional<Address> http_default);
std::optional<Address> optional_address(const TomlTable& table, std::string_view key);
size_t read_overhead_bytes(const TomlTable& table);

// For a value that reads well, and fails only as the process starts: puts its file, line and key before the
// cause.
tl::unexpected<Error> blame(const std::optional<TomlTable>& table, std::string_view key, const Error& cause);

// The identity gets the newest credential for its keys: the key file's, the list's, or a stored
// renewal. Also checks that it has that role, and that the city's fleet accepts it. On a reload, `running` is
// what it is to replace: the member must stay the same, and the city must not go back. `add_learnt` applies
// the records that a starting car has stored, and is called only if a credential's fleet key is unknown.
Result<MemberFiles> load_member_files(const MemberConfig& config, wire::Role role, WallTime wall,
                                      const MemberFiles* running = nullptr,
                                      const std::function<void(wire::Trust&)>& add_learnt = {},
                                      Delivered delivered = {});
// A running relay's files after a delivery. Its own credential may be void until the next one. A city that
// lacks records `of_files` is from an older folder, and is refused. Those that came alone are added to it.
Result<MemberFiles> with_delivery(const MemberConfig& config, MemberFiles running, const Delivered& news,
                                  const wire::Trust& of_files);
// For a reload that is refused: signed records prove themselves, whatever is wrong with the rest.
std::shared_ptr<const wire::City> with_records_on_disk(const MemberConfig& config, const wire::City& running);
std::shared_ptr<const wire::City> with_records_of(const wire::City& refused, const wire::City& running);
// The record that ends a rotation ends the relay's old key, whichever key file it has.
void drop_void_key(wire::Identity& identity, const wire::Trust& trust);
// A relay keeps a copy of the city in use in its data folder, whose records no later start goes back on.
void keep_city(const MemberConfig& config, const wire::City& city);
// Leaves a mark in the data folder and beside the key file, by which no later start takes an unsigned city
// file. It waits for the disk.
void note_signed_city(const std::filesystem::path& data, const MemberFiles& files);
// The file beside the fleet's key is the original, and every other is a copy that someone may have altered.
bool is_original(const wire::City& city, const MemberConfig& config);
// Those of the member's city file as it is now, if that lies beside the fleet's key.
std::optional<wire::Trust> records_of_original(const MemberConfig& config);
// The files that a reload reads.
std::vector<std::filesystem::path> files_to_watch(const MemberConfig& config);
void log_reload(const Result<>& outcome);

}  // namespace sidelink::node
