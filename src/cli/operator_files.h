// The city file and the operator's identity, as the commands that query the relays need them.
#pragma once

#include "ledger/service/voucher.h"
#include "node/io/clock.h"
#include "node/service/member_config.h"

namespace sidelink::cli {

// Says here what is wrong with a key, since a relay would only close the connection.
inline Result<node::MemberFiles> load_operator(const std::filesystem::path& city,
                                               const std::filesystem::path& identity) {
  if (std::error_code error; !std::filesystem::exists(city, error) && !error)
    return fail("there is no {}; run this in the fleet's folder, or give --city and --identity",
                city.string());
  return node::load_member_files({.city = city, .identity = identity}, wire::Role::kOperator,
                                 node::Clock().wall());
}

// The whole list beside the city file, which load_operator() does not read. A missing one is empty.
inline Result<wire::CredentialList> load_members_beside(const std::filesystem::path& city) {
  const std::filesystem::path list = city.parent_path() / wire::kCredentialListName;
  if (std::error_code error; !std::filesystem::exists(list, error) && !error) return {};
  return wire::load_credential_list(list);
}

// For a command that changes the ledger.
inline Result<node::MemberFiles> load_writer(const std::filesystem::path& city,
                                             const std::filesystem::path& identity) {
  Result<node::MemberFiles> member = load_operator(city, identity);
  if (member && member->identity.credential.role == wire::Role::kReader)
    return fail("{}: {}", identity.string(), ledger::kOnlyReads);
  return member;
}

}  // namespace sidelink::cli
