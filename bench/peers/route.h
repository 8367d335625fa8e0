// Decides the fate of a peer's datagrams on one convoy's emulated links, and imposes the cap from outside.
// First transmissions take the direct link, and retransmissions two cellular legs or the direct link again.
//
// A peer has one session for each receiver. It is charged as if it had multicast and a relay with a cache: a
// packet goes on the air once for all, and is uploaded once for all who ask. No I/O.
#pragma once

#include <bitset>
#include <deque>
#include <map>
#include <vector>

#include "base/frame.h"
#include "lab/link/cellular.h"
#include "lab/link/direct.h"

namespace sidelink::bench {

using lab::RunTime;

enum Side : uint8_t { kSender, kReceiver };
constexpr Side other(Side side) { return side == kSender ? kReceiver : kSender; }

enum class Kind : uint8_t { kVideo, kRepair, kControl };

struct Contents {
  Kind kind = Kind::kControl;
  ByteView payload;  // of video and repairs
};

struct RoutePolicy {
  bool control_on_cellular = false;  // otherwise requests and reports are free, on the direct link
  bool resend_direct = false;        // retransmissions are free too, with no limit on their airtime
  double cap_percent = 8;
};

// A video packet's trip.
struct Trip {
  uint32_t receiver = 0;  // counted from 0
  uint32_t packet = 0;
  Kind kind = Kind::kVideo;
  RunTime arrival = lab::kEndOfTime;
  size_t billed_bytes = 0;
};

// Every payload opens with its packet's number.
uint32_t packet_of(ByteView payload);

class Route {
 public:
  Route(const lab::Scenario& scenario, const lab::ConvoyPlan& plan, RoutePolicy policy);

  // When it arrives, or kEndOfTime. Before time zero the link is clean and free, for the peer's handshake.
  RunTime carry(uint32_t receiver, Side from, RunTime now, size_t bytes, const Contents& contents);

  const std::vector<Trip>& trips() const { return trips_; }
  size_t billed_bytes() const { return billed_bytes_; }
  size_t resent_bytes() const { return resent_bytes_; }  // on the direct link

 private:
  // A sum over the last 10 s.
  class Window {
   public:
    void add(RunTime now, size_t bytes);
    size_t total(RunTime now);

   private:
    std::deque<std::pair<RunTime, size_t>> entries_;
    size_t total_ = 0;
  };

  struct Upload {
    RunTime arrival = lab::kEndOfTime;  // at the relay
    std::bitset<kReceiversMax> served;
  };

  RunTime carry_video(uint32_t receiver, RunTime now, size_t bytes, ByteView payload);
  RunTime carry_control(uint32_t receiver, Side from, RunTime now, size_t bytes);
  RunTime resend(uint32_t receiver, RunTime now, size_t bytes, uint32_t packet);
  RunTime repair(uint32_t receiver, RunTime now, size_t bytes, uint32_t packet);
  bool affords(size_t legs, RunTime now, size_t bytes);
  RunTime cross_leg(uint32_t position, lab::Way way, RunTime now, RunTime entered, size_t bytes);

  RoutePolicy policy_;
  size_t overhead_bytes_;
  lab::DirectChannel direct_;
  std::vector<lab::CellularLeg> legs_;  // by position in the convoy, where the sender is first
  std::map<uint32_t, lab::DirectChannel::Airing> airings_;          // by packet
  std::map<uint32_t, Upload> uploads_;                              // by packet
  std::map<std::pair<uint32_t, uint32_t>, RunTime> resends_heard_;  // by receiver and packet
  Window stream_;
  Window cellular_;
  uint32_t turn_ = 0;
  size_t billed_bytes_ = 0;
  size_t resent_bytes_ = 0;
  std::vector<Trip> trips_;
};

}  // namespace sidelink::bench
