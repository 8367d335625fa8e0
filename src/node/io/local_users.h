// Tells the car's own software from this computer's other programs, by the user that owns a socket.
#pragma once

#include <sys/types.h>

#include <optional>
#include <set>

#include "base/address.h"
#include "base/result.h"

namespace sidelink::node {

enum class Transport : uint8_t { kTcp, kUdp };

// The user whose socket on this computer sends from `from` to `to`. None once that socket has been closed.
std::optional<uid_t> owner_of_socket(Transport transport, const Address& from, const Address& to);
// The same from /proc, which is slower, for a kernel that lacks sock_diag.
std::optional<uid_t> listed_owner_of_socket(Transport transport, const Address& from, const Address& to);

// Root, this process's user, and the accounts that are in its group when this is made. The same users may
// read a raw output's pipe.
class OwnUsers {
 public:
  OwnUsers();

  // The error says what to do about it.
  Result<> own(Transport transport, const Address& from, const Address& to) const;

 private:
  std::set<uid_t> users_;
  std::string group_;
};

}  // namespace sidelink::node
