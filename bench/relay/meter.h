// What one thread of the load generator counts and checks. A message counts if it was sent inside the
// measured window, whenever it arrives.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <deque>
#include <optional>

#include "base/bytes.h"
#include "base/time.h"

namespace sidelink::bench {

// What is left of a frame's deadline for the relay, when an ordinary repair reaches it.
inline constexpr Duration kGrantLife = 20ms;

enum class Message : uint8_t { kRepair, kCarried, kHeartbeat, kReport };
inline constexpr std::array kMessageNames{"repairs", "carried", "heartbeats", "reports"};

class Meter {
 public:
  struct Flow {
    uint64_t sent = 0;
    std::deque<Duration> delays;  // from just before the send call to the kernel's stamp on the result
  };
  using Flows = std::array<Flow, kMessageNames.size()>;

  bool covers(Instant at) const { return from <= at && at < until; }
  void sent(Message message, Instant at) {
    if (covers(at)) ++flow(message, at).sent;
  }
  void arrived(Message message, Instant sent_at, Instant at) {
    if (covers(sent_at)) flow(message, sent_at).delays.push_back(at - sent_at);
  }
  void heard_first_relay(Instant at);
  // When the longest silence of the convoys' first relay began, and its length.
  std::pair<Instant, Duration> longest_silence() const;

  // Appends a payload like no other, and gives its number.
  uint64_t put_payload(Bytes& datagram, size_t size);
  void grant(uint64_t payload, uint32_t car, Instant now);
  // Gives when it was granted to that car, if it is unchanged, has not come before, and is in time.
  std::optional<Instant> deliver(ByteView payload, uint32_t car, Instant at);

  Instant from = kNever;
  Instant until = kNever;
  std::deque<Flows> seconds;  // of the window
  uint64_t datagrams_up = 0;
  uint64_t wrong = 0;  // downlinks that no relay should have sent, at any time

 private:
  Flow& flow(Message message, Instant at);

  Instant heard_ = kLongAgo;
  std::pair<Instant, Duration> silence_{};
  uint64_t payloads_ = 0;
  size_t payload_size_ = 0;
  absl::btree_map<std::pair<uint64_t, uint32_t>, Instant> granted_;  // a hash table would stall as it grew
};

}  // namespace sidelink::bench
