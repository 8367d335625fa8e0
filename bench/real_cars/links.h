// The radio and the cellular legs of real cars, with the simulator's own link models. It polls without
// sleeping, so it needs a core to itself, and it notes what passed for the score.
//
// Car p of convoy c lives at 127.1.c.p. It takes 127.0.0.2 for its one peer and for every relay, and the real
// relays are at 127.0.0.1. Nothing is carried before a convoy's time zero, so its stream begins then.
#pragma once

#include <deque>
#include <map>

#include "base/frame.h"
#include "lab/link/backhaul.h"
#include "lab/link/cellular.h"
#include "lab/link/direct.h"
#include "lab/link/site.h"
#include "node/io/udp_socket.h"
#include "real_cars/displays.h"
#include "wire/format.h"

namespace sidelink::bench {

using lab::RunTime;

// What the links saw of one frame.
struct Passage {
  // When each step of one packet's repair was first seen.
  struct Repair {
    RunTime asked = lab::kEndOfTime;
    RunTime heard = lab::kEndOfTime;
    RunTime granted = lab::kEndOfTime;
    RunTime at_relay = lab::kEndOfTime;
    RunTime relayed = lab::kEndOfTime;
  };
  struct AtReceiver {
    size_t packets = 0;  // that came on the direct link when they were first sent
    RunTime heard_last{};
    std::map<uint16_t, Repair> repairs;
    std::map<uint16_t, RunTime> arrivals;  // of each packet's first copy, by any way
  };

  RunTime sent_first = lab::kEndOfTime;
  RunTime sent_last{};
  size_t packets = 0;
  size_t bytes = 0;
  std::array<AtReceiver, kReceiversMax> receivers;
};

struct Convoy {
  Convoy(const lab::Scenario& scenario, uint32_t index, Instant first_capture);

  RunTime capture(int64_t frame) const;  // frames count from the first capture
  int64_t newest_frame(RunTime time) const;
  int64_t frame_count() const { return newest_frame(plan.cars[0].sessions[0].span.until); }

  lab::ConvoyPlan plan;
  Instant zero;
  lab::DirectChannel radio;
  std::vector<lab::CellularLeg> legs;
  std::map<int64_t, Passage> passages;
  std::map<FrameNumber, int64_t> frames_by_number;
  size_t billed_bytes = 0;
};

class Links {
 public:
  // The arguments must outlive it.
  static Result<std::unique_ptr<Links>> open(const lab::Scenario& scenario, std::deque<Convoy>& convoys);

  void carry_until(Instant end);
  const std::vector<double>& lateness_ms() const { return lateness_ms_; }  // of each datagram

 private:
  struct Car {
    Convoy* convoy;
    uint32_t position;
    std::unique_ptr<node::UdpSocket> gateway;  // by which the relays know it
  };
  struct Held {
    node::UdpSocket* from;
    Address to;
    Bytes bytes;
  };

  explicit Links(const lab::Scenario& scenario);
  Result<std::unique_ptr<node::UdpSocket>> listen(const Address& at,
                                                  std::function<void(const node::Arrival&)> take);
  void broadcast(const Car& car, const node::Arrival& datagram);
  void repeat_offers();
  void carry_up(const Car& car, SiteId relay, const node::Arrival& datagram);
  void carry_down(const Car& car, const node::Arrival& datagram);
  void hold(Instant until, node::UdpSocket& from, const Address& to, ByteView bytes);

  const lab::Scenario& scenario_;
  lab::BackhaulModel backhaul_;
  std::vector<lab::SiteShare> cells_;
  Descriptor epoll_;
  std::vector<std::function<void()>> readers_;
  std::unique_ptr<node::UdpSocket> air_;
  std::vector<std::unique_ptr<node::UdpSocket>> sites_;
  std::map<decltype(Address::ip), Car> cars_;
  std::map<const Car*, Bytes> offers_;  // each sender's last from before the run
  std::multimap<Instant, Held> held_;
  uint32_t turn_ = 0;
  std::vector<double> lateness_ms_;
};

}  // namespace sidelink::bench
