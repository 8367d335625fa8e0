// The newest credential of each member, and the CSV file that holds them. Nothing in it is secret, and a
// line proves nothing until Trust has checked it. A file of requests has the same form.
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
  WallTime first_expiry{};  // of the first credential for these keys, which the member is taken to hold
};

class CredentialList {
 public:
  using Members = absl::btree_map<std::pair<Role, uint32_t>, Listed>;

  // It replaces a credential for older keys, or an earlier one for the same keys.
  void add(const Listed& listed);
  void add(const Credential& credential) { add({credential, credential.expiry}); }

  const Listed* find(Role role, uint32_t id) const;
  const Members& members() const { return members_; }

 private:
  Members members_;
};

// Files that were joined end to end, each with its header, read like one.
Result<std::vector<Listed>> read_credentials(const std::filesystem::path& path);
Result<CredentialList> load_credential_list(const std::filesystem::path& path);
std::string to_csv(const CredentialList& list);

}  // namespace sidelink::wire
