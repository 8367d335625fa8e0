// Where a process's datagrams come from and go to. UdpSocket is the real one; another may wrap it to delay,
// drop or count datagrams, or stand in for it altogether. All instants here are on the system clock.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/address.h"
#include "base/bytes.h"
#include "base/tariff.h"
#include "base/time.h"

namespace sidelink::node {

struct Arrival {
  Address from;
  Instant at;  // when it reached this machine, however long it then waited to be read
  ByteView bytes;
  size_t fragment_bytes = 0;  // of the longest, if it came in IPv4 fragments
  Duration doubt{};           // it may have come so much before `at`, while nobody was looking
};

struct Batch {
  std::span<const Arrival> arrivals;  // valid until this thread next receives on any port
  bool drained = true;                // nothing else was waiting
};

// What became of a datagram that was sent with a ticket.
struct Fate {
  uint64_t ticket = 0;
  bool left = false;  // the machine; else the kernel dropped it
  // If a queue took only its first fragments: how many, of how many, and their bytes and all, after IP
  // headers.
  struct Part {
    uint32_t fragments = 0;
    uint32_t fragments_in_all = 0;
    uint32_t bytes = 0;
    uint32_t bytes_in_all = 0;

    // Each fragment has an equal share of the headers that the whole was to be billed for.
    uint64_t share_of(uint64_t whole) const {
      const uint64_t headers = whole - std::min<uint64_t>(whole, bytes_in_all);
      return std::min(whole, bytes + fragments * std::max<uint64_t>(kIpBytes, headers / fragments_in_all));
    }
    static constexpr uint32_t kIpBytes = 20;
  };
  std::optional<Part> part;
};

struct PortCounters {
  uint64_t datagrams_in = 0;
  uint64_t bytes_in = 0;
  uint64_t datagrams_out = 0;
  uint64_t bytes_out = 0;
  uint64_t kernel_drops = 0;  // arrived to a full receive buffer
  uint64_t expired = 0;       // not sent, because their send-by instant had passed
  uint64_t send_errors = 0;
  uint64_t datagrams_by_xdp = 0;  // of those in and out

  PortCounters& operator+=(const PortCounters& other) {
    using C = PortCounters;
    for (const auto count : {&C::datagrams_in, &C::bytes_in, &C::datagrams_out, &C::bytes_out,
                             &C::kernel_drops, &C::expired, &C::send_errors, &C::datagrams_by_xdp})
      this->*count += other.*count;
    return *this;
  }
};

class Port {
 public:
  virtual ~Port() = default;

  // Readable when receive() has something. A port without one gives -1, and its owner wakes the process.
  virtual int descriptor() const = 0;
  virtual Batch receive() = 0;

  // Copies the datagram into a queue. flush() reads the clock, and sends those whose send_by has not passed.
  virtual void send(const Address& to, ByteView bytes, Instant send_by) = 0;
  // The same for a datagram that is billed. If this gives true, and flush() does send it, take_fates() will
  // tell whether it left. With false, to be sent is to leave.
  virtual bool send_billed(const Address& to, ByteView bytes, Instant send_by, uint64_t /*ticket*/) {
    send(to, bytes, send_by);
    return false;
  }
  virtual void flush() = 0;
  // Those that the last flush() did not send, by their place in its queue, in ascending order.
  virtual std::span<const size_t> unsent() const { return {}; }

  // What has been flushed, and still waits for its turn on the link.
  virtual size_t queued_bytes() const { return 0; }
  // Whether some of that goes only if take_fates() is called, which is then due every kKeptPoll.
  virtual bool keeps_back() const { return false; }
  static constexpr Duration kKeptPoll = 500us;

  virtual void take_fates(std::vector<Fate>& /*out*/) {}  // appends those that have become known
  // What a radio knows that it did not send.
  struct Unaired {
    size_t video_bytes = 0;               // to any peer, since the last call
    bool dead = false;                    // the kernel refuses all that it is given, or has no link for it
    std::optional<size_t> waiting_bytes;  // of video that may yet leave. None if to be sent is to leave
  };
  virtual Unaired take_unaired() { return {}; }
  virtual Bearers bearers() const { return {}; }

  // False while the interface has no carrier, or sends fail for want of a network.
  virtual bool is_up() { return true; }
  // Brings is_up() up to date, if that takes time. Call it when no frame is waiting.
  virtual void look_at_network() {}
  virtual PortCounters counters() const { return {}; }
};

}  // namespace sidelink::node
