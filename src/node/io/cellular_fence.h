// Keeps all of a car's traffic but its repair path off cellular. An address is sought by the link that the
// config names for it, or else by the one that the kernel picks if that link is closed (see Links). Nothing
// is remembered, so the answer depends only on the config and the kernel's tables.
//
// The fence belongs to the process, so that no socket can be forgotten. While one stands, every UdpSocket
// that is not billed, and not bound to an interface, asks it for its way. Each stream socket must do so
// itself.
#pragma once

#include <netinet/in.h>

#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/result.h"

namespace sidelink::node {

// A peer, a camera, a display or gpsd.
struct Device {
  std::optional<Address> address;  // none: any that is no other device's. Its port means nothing
  std::string interface;           // empty unless the config names one
  std::string key;                 // by which it does so
};

class CellularFence {
 public:
  // `modem` is its interface, if the config names one.
  CellularFence(std::string modem, std::vector<Device> devices);
  ~CellularFence();
  CellularFence(const CellularFence&) = delete;
  CellularFence& operator=(const CellularFence&) = delete;
};

// The interface to which traffic for that address must be held, so that a change of routes cannot move it. It
// is 0 if there is no need. An error says why there is no way, and which key would give one. `from` is the
// socket's own address.
Result<unsigned> way_off_cellular(const Address& to, const Address& from = {},
                                  uint8_t protocol = IPPROTO_UDP);

// Holds a stream socket to that way. Call it before connecting.
Result<> keep_off_cellular(int socket, const Address& to);

// The same for one that was accepted, which is held to the link that its peer came by. Gives false if the
// answer would go to a modem or beyond one, or into a tunnel that a modem may carry.
bool keep_client_off_cellular(int socket, const Address& peer, const Address& local);

// The way to a name server, which may be on the camera's link or on any closed one. There is none to
// one on the car or on its modem's link, whose own questions no fence holds. `scope` is the link that a
// link-local one is given with.
Result<unsigned> way_to_name_server(const Address& server, unsigned scope);

}  // namespace sidelink::node
