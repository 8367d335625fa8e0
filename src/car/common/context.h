// What all the parts of one car share.
#pragma once

#include "base/random.h"
#include "car/channel/shared_channel.h"
#include "car/common/calendar.h"
#include "car/common/config.h"
#include "car/common/counter.h"
#include "car/common/troubles.h"
#include "wire/cellular.h"
#include "wire/shared_time.h"

namespace sidelink::car {

struct Context {
  Config config;
  Entropy& entropy;
  WallTime wall;
  WriterId writer{};
  std::optional<wire::SharedTime> shared_time;  // as the driver last said
  wire::Trust trust;
  std::optional<wire::Credential> renewal;  // from a relay. It waits here until the driver has stored it
  std::optional<Pose> pose;
  size_t radio_queue_bytes = 0;     // as the driver last said
  size_t peers_overhead_bytes = 0;  // the most that a car in one of our streams has said that it pays
  uint32_t offers_made = 0;
  // Where the last few streams that the car left had got to, so that rejoining one shows no frame twice.
  std::vector<std::pair<StreamId, FrameNumber>> streams_left;
  Calendar calendar;
  Troubles troubles;
  Output output;
  Counters<Counter> counters;
  SharedChannel channel{config.policy.channel, raw(writer)};

  CarId id() const { return CarId{config.identity.credential.id}; }
  const Policy& policy() const { return config.policy; }
  SenderTrouble own_trouble() const {
    // While frames are shown, nothing hides the warning that they may be frozen.
    if (troubles.own == SenderTrouble::kRepeatedPictures && channel.trouble() == SenderTrouble::kYielding)
      return troubles.own;
    return channel.trouble() != SenderTrouble::kNone ? channel.trouble() : troubles.own;
  }
  std::optional<wire::SharedTime> shared_time_at(Instant now) const {
    if (!shared_time) return {};
    const Duration since = wire::stamp(now) - shared_time->own;
    const Duration error = shared_time->error + std::chrono::abs(since) / wire::ClockBound::kDriftDivisor;
    if (error > wire::kSharedErrorMax) return {};
    return wire::SharedTime{wire::stamp(now), shared_time->wall + since, error};
  }
  void send_in_gap(const Bytes& datagram, Duration wait_max, Instant now) {
    if (!channel.keep_for_gap(datagram, wait_max, now)) output.direct.push_back(datagram);
  }
  void note_peer_overhead(size_t bytes) { peers_overhead_bytes = std::max(peers_overhead_bytes, bytes); }

  // The most that a carrier bills for a datagram's IP and UDP headers, and for a datagram with a body of that
  // size, to us or to a peer.
  size_t header_bytes() const { return std::max(policy().overhead_bytes, peers_overhead_bytes); }
  size_t billed_up(size_t body_bytes) const { return body_bytes + wire::kUplinkWrapBytes + header_bytes(); }
  size_t billed_down(size_t body_bytes) const {
    return body_bytes + wire::kDownlinkWrapBytes + header_bytes();
  }

  // Sums for upkeep are reckoned for IPv4. Its datagrams are small, so longer headers can double them.
  int64_t for_headers(int64_t ipv4_bytes) const {
    constexpr int64_t kUsualBodyBytes = 10;
    constexpr int64_t kIpv4Bytes = kUsualBodyBytes + wire::kUplinkWrapBytes + 28;
    return ipv4_bytes * std::max(static_cast<int64_t>(billed_up(kUsualBodyBytes)), kIpv4Bytes) / kIpv4Bytes;
  }
};

}  // namespace sidelink::car
