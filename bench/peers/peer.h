// A transport under test: the session between the sender and one receiver, with the road between them.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/result.h"
#include "peers/road.h"

namespace sidelink::bench {

// What is left of sidelink's own largest datagram after SRT's header, the longest of the peers'.
inline constexpr size_t kPayloadBytesMax = 1216;

struct Packet {
  ByteView payload;
  Duration capture;  // since the stream began
  bool ends_frame = false;
};

// Given each payload as the receiving application gets it, on whichever thread the peer likes.
using Deliver = std::function<void(ByteView payload)>;

class Peer {
 public:
  virtual ~Peer() = default;
  virtual Result<> send(const Packet& packet) = 0;
};

// Settings by name, in place of those that suit the reference street. tune.py finds them.
using Tuning = std::map<std::string, int>;

// Each is connected when it returns, so the road must be running.
Result<std::unique_ptr<Peer>> start_srt(Road& road, uint32_t receiver, const RoutePolicy& policy,
                                        const Tuning& tuning, Deliver deliver);
Result<std::unique_ptr<Peer>> start_gstreamer(Road& road, uint32_t receiver, const RoutePolicy& policy,
                                              const Tuning& tuning, Deliver deliver);

}  // namespace sidelink::bench
