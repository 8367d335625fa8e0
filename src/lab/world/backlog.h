// The datagrams that wait in a paused process's socket. Like a socket's buffer it is bounded, and drops the
// newest.
#pragma once

#include <utility>
#include <vector>

#include "base/bytes.h"
#include "lab/scenario/scenario.h"

namespace sidelink::lab {

inline constexpr size_t kSocketDatagramsMax = 2048;

template <typename Origin>
class Backlog {
 public:
  struct Waiting {
    RunTime arrival;
    Origin origin;
    Bytes bytes;
  };

  void add(RunTime arrival, const Origin& origin, ByteView datagram) {
    if (waiting_.size() < kSocketDatagramsMax)
      waiting_.push_back({arrival, origin, {datagram.begin(), datagram.end()}});
  }
  std::vector<Waiting> take() { return std::exchange(waiting_, {}); }

 private:
  std::vector<Waiting> waiting_;
};

}  // namespace sidelink::lab
