// A car's direct radio, on sockets of our own or on its maker's.
#pragma once

#include <string>

#include "node/io/port.h"

namespace sidelink::node {

class DirectLink : public Port {
 public:
  // Each text is empty if there is no such trouble.
  virtual const std::string& down() const = 0;
  virtual const std::string& trouble() const { return down(); }
  virtual bool too_slow() const { return false; }
  virtual void set_stream_mbps(double mbps) = 0;

  virtual void change_addresses() {}  // those that it can choose
  virtual bool keeps_an_address() const { return true; }
};

size_t video_bytes_in(ByteView datagram);

}  // namespace sidelink::node
