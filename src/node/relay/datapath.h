// How one worker's datagrams reach it and leave. All that depends on the kernel's way of moving them is
// behind this: which worker and lane a datagram goes to, where shed ones are dropped, and the evidence that a
// billed one has left.
#pragma once

#include <vector>

#include "node/io/udp_socket.h"
#include "relay/door.h"

namespace sidelink::node {

class Datapath {
 public:
  virtual ~Datapath() = default;

  // In the order in which they are to be read. The last also sends.
  virtual std::vector<Port*> lanes() = 0;
  // From now on it may drop what this coarse rule does not admit, the sooner the better.
  virtual void admit(const relay::DoorRule& rule) = 0;
  // Its reader goes by the clock, and does not wait on the lanes' descriptors.
  virtual void set_polled(bool polled) = 0;
  virtual bool merges_runs() const { return true; }  // of datagrams for one address, which then cost less
  // Its lanes must be read this often, even if nothing comes.
  virtual Duration read_every() const { return 1h; }

  virtual bool is_open() const = 0;
  virtual void close() = 0;  // it then neither sends nor receives
};

using Datapaths = std::vector<std::shared_ptr<Datapath>>;
// Opens one for each worker, on the port of `first`. It may wait for so long for what an earlier process
// held.
using OpenDatapaths = Result<Datapaths> (*)(UdpSocket& first, size_t workers, Duration patience);

}  // namespace sidelink::node
