// The XDP program on a relay's link. It gives each uplink to the socket of the queue by
// which it came, unless the door of its stream's worker drops it. All else goes on to the kernel: other
// traffic, fragments, IP options, and what comes by a queue that has no socket.
#pragma once

#include <set>

#include "base/descriptor.h"
#include "relay/door.h"

namespace sidelink::node::xdp {

class Program {
 public:
  // `listen` may have any address of one family or both, and then stands for all that the machine has.
  static Result<Program> load(const Address& listen, size_t workers, size_t queues);

  Result<> steer(uint32_t queue, const Descriptor& socket) const;
  Result<> attach(unsigned interface);  // until this is destroyed, or the process dies

  void admit(size_t worker, const relay::DoorRule& rule) const;  // from any thread
  void follow_addresses();                                       // from one

 private:
  explicit Program(const Address& listen) : listen_(listen) {}

  Address listen_;
  std::set<std::array<uint8_t, 16>> own_;  // what `addresses_` has
  Descriptor addresses_;
  Descriptor rules_;
  Descriptor sockets_;
  Descriptor program_;
  Descriptor attachment_;
};

}  // namespace sidelink::node::xdp
