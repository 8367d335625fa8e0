#include "node/io/bridges.h"

#include <linux/if_bridge.h>

#include <algorithm>

#include "node/io/netlink.h"

namespace sidelink::node {

void Bridges::read(const Descriptor& netlink) {
  const auto take = [&](uint16_t table, uint8_t family, uint16_t type) {
    if (netlink::ask_for_all(netlink, table, family))
      netlink::read_table(netlink, [&](ByteView entry) { note(type, entry); });
  };
  ports_.clear();
  parents_.clear();
  take(RTM_GETLINK, AF_UNSPEC, RTM_NEWLINK);
  take(RTM_GETLINK, AF_BRIDGE, RTM_NEWLINK);
  if (ports_.empty()) return;
  take(RTM_GETNEIGH, AF_BRIDGE, RTM_NEWNEIGH);
  take(RTM_GETNEIGH, AF_UNSPEC, RTM_NEWNEIGH);
}

void Bridges::note(uint16_t type, ByteView news) {
  const bool of_bridge = netlink::head_of<uint8_t>(news) == AF_BRIDGE;
  if (type == RTM_NEWLINK || type == RTM_DELLINK) {
    of_bridge ? note_port(news, type == RTM_DELLINK) : note_link(news, type == RTM_DELLINK);
  } else if (type == RTM_NEWNEIGH || type == RTM_DELNEIGH) {
    of_bridge ? note_station(news, type == RTM_DELNEIGH) : note_neighbour(news, type == RTM_DELNEIGH);
  }
}

unsigned Bridges::base_of(unsigned link) const {
  for (size_t steps = 0; steps < parents_.size() && parents_.contains(link); ++steps)
    link = parents_.at(link);
  return link;
}

bool Bridges::has_ports(unsigned link) const {
  return std::ranges::any_of(ports_, [&](const auto& each) { return each.second.bridge == link; });
}

void Bridges::note_link(ByteView news, bool deleted) {
  static constexpr std::array kKinds{"vlan", "macvlan", "ipvlan"};
  const netlink::Message<ifinfomsg> link(news);
  parents_.erase(link.head.ifi_index);
  if (deleted || link.has(IFLA_LINK_NETNSID)) return;
  for (const auto& [attribute, value] : netlink::split(link[IFLA_LINKINFO], &rtattr::rta_len))
    if (attribute.rta_type == IFLA_INFO_KIND && std::ranges::count(kKinds, netlink::text_in(value)) > 0)
      parents_[link.head.ifi_index] = netlink::head_of<unsigned>(link[IFLA_LINK]);
}

void Bridges::note_port(ByteView news, bool deleted) {
  const netlink::Message<ifinfomsg> port(news);
  if (deleted) {
    ports_.erase(port.head.ifi_index);
    return;
  }
  for (const auto& [attribute, value] : netlink::split(port[IFLA_PROTINFO], &rtattr::rta_len)) {
    if (attribute.rta_type != IFLA_BRPORT_STATE) continue;
    const auto bridge = netlink::head_of<unsigned>(port[IFLA_MASTER]);
    const bool forwards = netlink::head_of<uint8_t>(value) == BR_STATE_FORWARDING;
    ports_[port.head.ifi_index] = {bridge, netlink::text_in(port[IFLA_IFNAME]), forwards};
  }
}

void Bridges::note_station(ByteView news, bool deleted) {
  const netlink::Message<ndmsg> entry(news);
  if (!entry.has(NDA_MASTER) || entry.head.ndm_state == NUD_PERMANENT) return;  // the machine's own address
  const ByteView address = entry[NDA_LLADDR];
  const Station station{netlink::head_of<unsigned>(entry[NDA_MASTER]), Bytes(address.begin(), address.end())};
  if (const auto port = ports_.find(entry.head.ndm_ifindex); !deleted && port != ports_.end()) {
    heard_[station] = {port->first, port->second.name};
  } else if (const auto heard = heard_.find(station); heard != heard_.end()) {
    heard->second.forgotten = true;
    forget_if_unused(station);
  }
}

void Bridges::note_neighbour(ByteView news, bool deleted) {
  if (ports_.empty() && neighbours_.empty()) return;
  const netlink::Message<ndmsg> entry(news);
  const Hop hop = Hop::of(entry.head.ndm_ifindex, entry[NDA_DST]);
  const ByteView address = entry[NDA_LLADDR];
  if (!deleted && address.empty()) return;
  const auto before = neighbours_.extract(hop);
  const unsigned bridge = base_of(hop.interface);
  if (!deleted && (before || has_ports(bridge)))
    neighbours_[hop] = {bridge, Bytes(address.begin(), address.end())};
  if (before) forget_if_unused(before.mapped());
}

void Bridges::forget_if_unused(const Station& station) {
  const auto heard = heard_.find(station);
  const auto is_at_it = [&](const auto& neighbour) { return neighbour.second == station; };
  if (heard != heard_.end() && heard->second.forgotten && std::ranges::none_of(neighbours_, is_at_it))
    heard_.erase(heard);
}

std::optional<unsigned> Bridges::port_to(const Hop& hop) const {
  if (heard_.empty() && ports_.empty()) return hop.interface;
  const unsigned bridge = base_of(hop.interface);
  const auto neighbour = neighbours_.find(hop);
  const auto heard = neighbour == neighbours_.end() ? heard_.end() : heard_.find(neighbour->second);
  if (heard == heard_.end()) return has_ports(bridge) ? std::nullopt : std::optional(hop.interface);
  auto port = ports_.find(heard->second.port);
  if (port == ports_.end())
    port = std::ranges::find_if(ports_,
                                [&](const auto& each) { return each.second.name == heard->second.name; });
  return port != ports_.end() && port->second.bridge == bridge && port->second.forwards ? port->first : 0;
}

}  // namespace sidelink::node
