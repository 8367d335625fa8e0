// Draws what a batch of datagrams will need into the processor's cache. It changes nothing.
//
// With thousands of cars, each datagram meets a chain of cold tables, sessions and keys, and would wait for
// main memory at each link. Taking the whole batch one link at a time lets those waits overlap.
#pragma once

#include <vector>

#include "relay/sessions.h"

namespace sidelink::relay {

class Lookahead {
 public:
  Lookahead(Sessions& sessions, const Accounts& accounts) : sessions_(sessions), accounts_(accounts) {}

  // It need not be genuine.
  void add(const wire::CellularDatagram& datagram);
  void fetch();  // for all that were added since the last time

 private:
  // One car's end of a datagram's way.
  struct End {
    StreamId stream{};
    uint32_t from = 0;      // the session that it came in
    CarId to{};             // or else the car that it goes to
    bool answered = false;  // it goes back to the same car
    const Session* session = nullptr;
  };

  Sessions& sessions_;
  const Accounts& accounts_;
  std::vector<End> ends_;
  uint32_t session_last_ = 0;
};

}  // namespace sidelink::relay
