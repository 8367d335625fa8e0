// By which port of a bridge each neighbour is reached. A bridge that has lost that port keeps its carrier
// while it has another, and floods the rest with the neighbour's datagrams, which then reach nobody.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <string>

#include "node/io/routes.h"

namespace sidelink::node {

class Bridges {
 public:
  void read(const Descriptor& netlink);  // at first, and whenever some news was missed
  void note(uint16_t type, ByteView news);

  // The port on which that neighbour was last heard, or one that has since taken its name, as a modem does
  // after a reset. It is 0 while the bridge sends nothing by that port, and the hop's own link if that is
  // neither a bridge nor a VLAN or macvlan of one. There is none if the neighbour has not been heard.
  std::optional<unsigned> port_to(const Hop& hop) const;

 private:
  using Station = std::pair<unsigned, Bytes>;  // a bridge and a hardware address

  struct Port {
    unsigned bridge = 0;
    std::string name;
    bool forwards = false;
  };
  struct Heard {
    unsigned port = 0;
    std::string name;
    bool forgotten = false;  // by the bridge
  };

  unsigned base_of(unsigned link) const;
  bool has_ports(unsigned link) const;
  void note_link(ByteView news, bool deleted);
  void note_port(ByteView news, bool deleted);
  void note_station(ByteView news, bool deleted);
  void note_neighbour(ByteView news, bool deleted);
  void forget_if_unused(const Station& station);

  std::map<unsigned, unsigned> parents_;  // of VLANs and macvlans
  std::map<unsigned, Port> ports_;
  std::map<Station, Heard> heard_;
  absl::flat_hash_map<Hop, Station> neighbours_;
};

}  // namespace sidelink::node
