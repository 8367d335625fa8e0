#include "node/io/local_users.h"

#include <grp.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <pwd.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <memory>
#include <sstream>
#include <vector>

#include "base/bytes.h"
#include "base/descriptor.h"
#include "node/io/socket_address.h"

namespace sidelink::node {
namespace {

constexpr size_t kEntryBytesMax = 1 << 16;  // of a user or a group

std::optional<inet_diag_msg> ask_kernel(Transport transport, const Address& from, const Address& to) {
  const bool tcp = transport == Transport::kTcp;
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } question{{.nlmsg_len = sizeof question, .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST},
             {.sdiag_family = static_cast<uint8_t>(is_ipv4(from) ? AF_INET : AF_INET6),
              .sdiag_protocol = static_cast<uint8_t>(tcp ? IPPROTO_TCP : IPPROTO_UDP),
              .idiag_states = ~0U}};
  // For UDP, the kernel gives the socket that would receive a datagram with these addresses.
  const Address& source = tcp ? from : to;
  const Address& destination = tcp ? to : from;
  inet_diag_sockid& id = question.body.id;
  id = {.idiag_sport = htons(source.port),
        .idiag_dport = htons(destination.port),
        .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}};
  std::memcpy(id.idiag_src, ip_of(source).data(), ip_of(source).size());
  std::memcpy(id.idiag_dst, ip_of(destination).data(), ip_of(destination).size());
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } answer{};
  // The answer is ready when send() returns.
  const Descriptor netlink(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (::send(netlink.get(), &question, sizeof question, 0) <= 0 ||
      recv(netlink.get(), &answer, sizeof answer, 0) <= 0 ||
      answer.header.nlmsg_type != SOCK_DIAG_BY_FAMILY ||
      (tcp && answer.body.id.idiag_dport != htons(to.port)))
    return {};
  return answer.body;
}

std::string as_listed(ByteView ip, uint16_t port) {
  std::string text;
  for (size_t at = 0; at < ip.size(); at += sizeof(uint32_t)) {
    uint32_t word = 0;
    std::memcpy(&word, &ip[at], sizeof word);
    text += fmt::format("{:08X}", word);
  }
  return fmt::format("{}:{:04X}", text, port);
}

}  // namespace

// A socket that has been closed has no inode, and passes for root's.
std::optional<uid_t> owner_of_socket(Transport transport, const Address& from, const Address& to) {
  const std::optional<inet_diag_msg> found = ask_kernel(transport, from, to);
  if (!found) return listed_owner_of_socket(transport, from, to);
  return found->idiag_inode != 0 ? std::optional(found->idiag_uid) : std::nullopt;
}

std::optional<uid_t> listed_owner_of_socket(Transport transport, const Address& from, const Address& to) {
  const bool tcp = transport == Transport::kTcp;
  for (const size_t bytes : {ip_of(from).size(), from.ip.size()}) {
    const std::string ours = as_listed(ByteView(from.ip).last(bytes), from.port);
    const std::string unbound = as_listed(Bytes(bytes), from.port);
    const std::string theirs = as_listed(ByteView(to.ip).last(bytes), to.port);
    std::ifstream table(fmt::format("/proc/self/net/{}{}", tcp ? "tcp" : "udp", bytes == 4 ? "" : "6"));
    for (std::string line; std::getline(table, line);) {
      std::string local;
      std::string remote;
      std::string other;
      uid_t user = 0;
      uint64_t inode = 0;
      std::istringstream(line) >> other >> local >> remote >> other >> other >> other >> other >> user >>
          other >> inode;
      if (inode != 0 && (tcp ? local == ours && remote == theirs : local == ours || local == unbound))
        return user;
    }
  }
  return {};
}

OwnUsers::OwnUsers() : users_{0, geteuid()}, group_(std::to_string(getegid())) {
  std::vector<char> group_text(kEntryBytesMax);
  std::vector<char> user_text(kEntryBytesMax);
  passwd user{};
  passwd* known = nullptr;
  // A group does not list those whose first group it is. getpwent would disturb a program that hosts the car.
  const std::unique_ptr<FILE, decltype(&fclose)> accounts(fopen("/etc/passwd", "re"), fclose);
  while (accounts && fgetpwent_r(accounts.get(), &user, user_text.data(), user_text.size(), &known) == 0) {
    if (user.pw_gid == getegid()) users_.insert(user.pw_uid);
  }
  group entry{};
  group* found = nullptr;
  if (getgrgid_r(getegid(), &entry, group_text.data(), group_text.size(), &found) != 0 || found == nullptr)
    return;
  group_ = entry.gr_name;
  for (char** member = entry.gr_mem; *member != nullptr; ++member) {
    if (getpwnam_r(*member, &user, user_text.data(), user_text.size(), &known) == 0 && known != nullptr)
      users_.insert(user.pw_uid);
  }
}

Result<> OwnUsers::own(Transport transport, const Address& from, const Address& to) const {
  const std::optional<uid_t> user = owner_of_socket(transport, from, to);
  if (!user)
    return fail("its socket is closed, so its user is not known; keep it open until any answer has come");
  if (users_.contains(*user)) return {};
  return fail(
      "user {} is not the car's own: if it should be, run `adduser NAME {}`, and restart the car. A "
      "group that only its process has does not count",
      *user, group_);
}

}  // namespace sidelink::node
