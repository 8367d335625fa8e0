#include "node/xdp/link.h"

#include <fmt/ranges.h>
#include <linux/capability.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include "node/io/netlink.h"

namespace sidelink::node::xdp {
namespace {

std::vector<std::string_view> missing_capabilities() {
  __user_cap_header_struct self{_LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  syscall(SYS_capget, &self, sets.data());
  const auto has = [&](int which) {
    return (sets.at(CAP_TO_INDEX(which)).effective & CAP_TO_MASK(which)) != 0;
  };
  std::vector<std::string_view> missing;
  if (!has(CAP_BPF) && !has(CAP_SYS_ADMIN)) missing.emplace_back("CAP_BPF");
  if (!has(CAP_NET_ADMIN)) missing.emplace_back("CAP_NET_ADMIN");
  if (!has(CAP_NET_RAW)) missing.emplace_back("CAP_NET_RAW");
  return missing;
}

// A driver that does not say has one of each.
ethtool_channels channels_of(const std::string& name, const Descriptor& any_socket) {
  ethtool_channels channels{ETHTOOL_GCHANNELS};
  ifreq request{};
  name.copy(request.ifr_name, sizeof request.ifr_name - 1);
  request.ifr_data = reinterpret_cast<char*>(&channels);
  return ioctl(any_socket.get(), SIOCETHTOOL, &request) == 0 ? channels : ethtool_channels{};
}

}  // namespace

// Frames come by the lowest link of a stack, and only that one knows whether it has dropped one.
Result<Link> examine(const std::string& name) {
  if (const auto missing = missing_capabilities(); !missing.empty())
    return fail("this process lacks {}", fmt::join(missing, ", "));
  const unsigned interface = if_nametoindex(name.c_str());
  if (interface == 0) return fail("there is no such link");
  const Descriptor socket = netlink::open();
  std::array<uint8_t, 16 << 10> space;
  const netlink::Question<ifinfomsg> question(RTM_GETLINK, {.ifi_index = static_cast<int>(interface)});
  const netlink::Message<ifinfomsg> link(netlink::ask(socket, question.header, space));
  if (link.head.ifi_type != ARPHRD_ETHER) return fail("it is no Ethernet");
  for (const auto& [attribute, value] : netlink::split(link[IFLA_LINKINFO], &rtattr::rta_len)) {
    const std::string kind = netlink::text_in(value);
    if (attribute.rta_type == IFLA_INFO_KIND && kind != "veth") return fail("it is a {}, and no card", kind);
    if (attribute.rta_type == IFLA_INFO_SLAVE_KIND) return fail("it is part of a {}", kind);
  }
  const ethtool_channels channels = channels_of(name, socket);
  return Link{interface, std::max(channels.combined_count + channels.rx_count, 1U),
              std::max(channels.combined_count + channels.tx_count, 1U)};
}

}  // namespace sidelink::node::xdp
