// Draws what a batch of datagrams will need into the processor's cache. It changes nothing.
//
// With thousands of cars, each datagram meets a chain of cold tables and sessions, and would wait for
// main memory at each link. Taking the whole batch one link at a time lets those waits overlap.
#pragma once

#include <vector>

#include "relay/sessions.h"

namespace sidelink::relay {

class Lookahead {
 public:
  Lookahead(const Sessions& sessions, const Accounts& accounts) : sessions_(sessions), accounts_(accounts) {}

  // It need not be genuine.
  void add(const wire::CellularDatagram& datagram);
  void fetch();  // for all that were added since the last time

 private:
  // Every datagram passes between its stream's sender and some of the receivers.
  struct Way {
    StreamId stream{};
    wire::Kind kind{};
    wire::Receivers receivers;
  };
  // A session, and what is likely to be done with it.
  struct End {
    const Session* session = nullptr;
    bool reports = false;
  };

  const Sessions& sessions_;
  const Accounts& accounts_;
  std::vector<Way> ways_;
  std::vector<End> ends_;
};

}  // namespace sidelink::relay
