// The XDP program on a relay's link. It gives each uplink to a socket of its stream's worker, on the queue by
// which it came, unless that worker's door drops it. All else goes on to the kernel: other traffic,
// fragments, IP options, and what comes by a queue that has no socket.
#pragma once

#include <set>

#include "base/descriptor.h"
#include "relay/door.h"

namespace sidelink::node::xdp {

enum class Lane : uint8_t { kGrants, kRest };

class Program {
 public:
  // `listen` may have any address of one family or both, and then stands for all that the machine has.
  static Result<Program> load(const Address& listen, size_t workers, size_t queues);

  Result<> steer(size_t queue, size_t worker, Lane lane, const Descriptor& socket) const;
  Result<> attach(unsigned interface);  // until this is destroyed, or the process dies

  void admit(size_t worker, const relay::DoorRule& rule) const;  // from any thread
  void follow_addresses();                                       // from one

 private:
  Program(const Address& listen, size_t workers) : listen_(listen), workers_(workers) {}

  Address listen_;
  size_t workers_;
  std::set<std::array<uint8_t, 16>> own_;  // what `addresses_` has
  Descriptor addresses_;
  Descriptor rules_;
  Descriptor sockets_;
  Descriptor program_;
  Descriptor attachment_;
};

}  // namespace sidelink::node::xdp
