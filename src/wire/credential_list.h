// The newest credential of each member, and the CSV file that holds them. Nothing in it is secret, and a
// line proves nothing until Trust has checked it. A file of requests has the same form.
//
// Once the fleet's key has been rotated, the file also has the records that lead to the newest key, because a
// parked car's city file does not.
#pragma once

#include <absl/container/btree_map.h>

#include <filesystem>

#include "base/result.h"
#include "wire/credential.h"

namespace sidelink::wire {

// Its name in the fleet's folder, and beside a member's city file.
inline constexpr const char* kCredentialListName = "credentials.csv";

struct Listed {
  Credential credential;
  WallTime first_expiry{};    // of the first credential for these keys, which the member is taken to hold
  WallTime old_key_expiry{};  // of the last that an earlier fleet key signed. Any later one has the newer key
  WallTime void_expiry{};     // the same, as it was when a rotation was last finished
};

class CredentialList {
 public:
  using Members = absl::btree_map<std::pair<Role, uint32_t>, Listed>;

  // It replaces a credential for older keys, or an earlier one for the same keys.
  void add(const Listed& listed);
  void add(const Credential& credential) { add({credential, credential.expiry}); }

  void note_held(const Credential& credential);  // its member may have no longer one
  void note_old_keys_retired();

  const Listed* find(Role role, uint32_t id) const;
  const Members& members() const { return members_; }

  void set_records(std::vector<Bytes> records) { records_ = std::move(records); }
  const std::vector<Bytes>& records() const { return records_; }  // in order, and not yet checked

 private:
  Members members_;
  std::vector<Bytes> records_;
};

// Files that were joined end to end, each with its header, read like one.
Result<std::vector<Listed>> read_credentials(const std::filesystem::path& path);
Result<CredentialList> load_credential_list(const std::filesystem::path& path);
// For a command that needs no car's line. It passes over those unread, where it can tell them by their look.
// to_csv() puts all else before or after them, so the middle of a long file need not be looked at either.
enum class ListPart : uint8_t { kWhole, kEnds };
Result<CredentialList> load_list_without_cars(const std::filesystem::path& path,
                                              ListPart part = ListPart::kWhole);
std::string to_csv(const CredentialList& list);
std::string to_csv(std::span<const Listed> lines, std::span<const Bytes> records = {});

}  // namespace sidelink::wire
