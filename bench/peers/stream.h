// One stream's frames as packets: sends them through a peer's sessions on time, and scores what came out.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "peers/peer.h"

namespace sidelink::bench {

class Stream {
 public:
  // The frames that the convoy's camera makes in its first session. `zero` is on the system clock.
  Stream(const lab::Scenario& scenario, const lab::ConvoyPlan& plan, Instant zero);

  // Returns once the last frame's deadline has passed.
  Result<> play(const std::vector<std::unique_ptr<Peer>>& sessions) const;
  void deliver(uint32_t receiver, ByteView payload);  // from one thread at a time for each receiver
  nlohmann::json score(const Route& route) const;

 private:
  struct Frame {
    RunTime capture;
    size_t bytes;
    uint32_t packet_first;
    uint32_t packet_end;
  };

  void score(uint32_t receiver, const Route& route, std::map<std::string, size_t>& counts) const;

  Instant zero_;
  // A peer takes whole frames, so it is charged for the camera and for a whole picture at each end.
  Duration encoding_;
  Duration decoding_;
  std::vector<Frame> frames_;
  std::vector<std::vector<RunTime>> deliveries_;  // by receiver, then by packet
};

}  // namespace sidelink::bench
