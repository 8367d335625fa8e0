// Keeps all of a car's traffic but its repair path off the modem. When a radio or a camera's link goes down,
// its route goes with it, and the modem's default route would take whatever was meant for it.
//
// The fence belongs to the process, so that no socket can be forgotten. While one stands, every UdpSocket
// that is not billed, and not bound to an interface, asks it for its way. Each stream socket must do so
// itself.
#pragma once

#include <string>
#include <vector>

#include "base/address.h"
#include "base/descriptor.h"
#include "base/result.h"

namespace sidelink::node {

class CellularFence {
 public:
  // `modem` is its interface. While there is none of that name, whatever has the default route or leads to
  // the relays is taken for the modem.
  explicit CellularFence(std::string modem);
  ~CellularFence();
  CellularFence(const CellularFence&) = delete;
  CellularFence& operator=(const CellularFence&) = delete;

  void set_relays(const std::vector<Address>& relays);
};

// The modem's Ethernet, or a tunnel's, may have neighbours. A peer is none of them, even if their subnet
// covers it, and it is not followed to any wider route than the radio's.
void note_radio_peer(const Address& address);

// The interface to which traffic for that address must be held, so that a change of routes cannot move it. It
// is 0 if there is no need. An error says why there is no way but the modem's. `from` is the socket's own
// address.
Result<unsigned> way_off_cellular(const Address& to, const Address& from = {});

// Holds a stream socket to that way. Call it before connecting.
Result<> keep_off_cellular(int socket, const Address& to);

}  // namespace sidelink::node
