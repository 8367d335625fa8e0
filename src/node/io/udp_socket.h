// A non-blocking UDP socket that moves datagrams in batches, over IPv4 or IPv6. Runs of equal-sized datagrams
// to one address are handed to the kernel as one (GSO), and may come back as one (GRO); callers see neither.
//
// A counted socket keeps back what its link's queue has no room for, until a later flush() or take_fates().
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/descriptor.h"
#include "base/result.h"
#include "node/io/descriptor_set.h"
#include "node/io/outflow.h"
#include "node/io/port.h"
#include "node/io/reply_addresses.h"

namespace sidelink::node {

struct UdpOptions {
  Address bind;                     // all zeros: any address of either family. Port 0: any free one
  std::string interface;            // only this one carries the socket's traffic; empty for any
  std::optional<Address> group;     // a multicast group to join, on that interface
  int buffer_bytes = 4 << 20;       // each way; the kernel's limit applies unless the process may override it
  bool interface_may_come = false;  // a missing interface is no error: the port is down until it appears
  bool address_may_come = false;    // nor is an address that this machine does not have yet
  bool ipv6_only = false;           // with a `bind` of all zeros
  bool any_source = false;          // set_source() may name an IPv6 address that this machine does not have
  bool billed = false;              // it may use cellular
  bool counted = false;             // it tells which of its datagrams left
  // It has one peer, and binds itself to the link that the cellular fence gives for that. Any other socket
  // sends by an outlet that is so bound. Nothing else keeps a firewall's mark from rerouting a datagram.
  bool one_peer = false;
  bool hears_bounces = false;  // it tells when a datagram has come back, as from a closed port
  bool offload = true;
  bool voice_priority = false;  // for what send_urgent() sends
  // If it listens on every address, each peer is answered from the one that it wrote to. If it listens in one
  // family, it can still write to the other.
  bool serves = false;
  // Told when over a millisecond passed between the clock reading that let a batch go and the end of its
  // send.
  std::function<void(Instant from, Instant to)> on_stall;
};

class UdpSocket final : public Port {
 public:
  static Result<std::unique_ptr<UdpSocket>> open(const UdpOptions& options);

  // Takes over a socket that is already bound, such as one inherited from a supervisor.
  static Result<std::unique_ptr<UdpSocket>> adopt(Descriptor socket, const UdpOptions& options = {});

  // Another socket on this one's port, to which the kernel gives some of the arrivals. No other process can
  // open the port. It is not bound again when the interface is made anew: open another once `bindings()` has
  // risen. One that is for the same thread tells this one where peers wrote to, and only receives.
  Result<std::unique_ptr<UdpSocket>> open_beside(int buffer_bytes, bool same_thread);
  void close();  // it then neither sends nor receives
  size_t bindings() const { return bindings_; }
  const Descriptor& socket() const { return socket_; }

  Address local_address() const;
  ReplyAddresses* reply_addresses() const { return reply_addresses_.get(); }  // if it serves on every address

  int descriptor() const override { return readable_ ? readable_->descriptor() : socket_.get(); }
  Batch receive() override;
  void send(const Address& to, ByteView bytes, Instant send_by = kNever) override;
  void send_urgent(const Address& to, ByteView bytes);
  bool send_billed(const Address& to, ByteView bytes, Instant send_by, uint64_t ticket) override;
  void flush() override;
  void take_fates(std::vector<Fate>& out) override;
  std::span<const size_t> unsent() const override { return unsent_; }
  size_t queued_bytes() const override;  // as the kernel counts them, with its own overhead
  bool keeps_back() const override { return kept_ > 0; }
  bool is_up() override;
  PortCounters counters() const override { return counters_; }

  const std::string& interface() const { return options_.interface; }
  const std::string& send_error() const { return send_error_; }  // why a send last failed
  const std::string& bind_error() const {
    return bind_error_;
  }                                                        // why it cannot use an interface that is there
  bool queue_was_full() const { return queue_was_full_; }  // for one that the last flush() did not send
  const std::optional<Outflow>& outflow() const { return outflow_; }  // if it is counted
  bool take_bounced();                                                // since the last call
  void join_again();                                                  // its multicast group, if it has one
  // Its reader does not sleep, so the errors that would wake one can wait for a send.
  void set_polled(bool polled) { polled_ = polled; }
  void move_to(const std::string& interface);
  void set_source(const Address& source) { source_ = source; }

 private:
  struct Queued {
    Address to;
    Instant send_by;
    uint32_t offset;
    uint32_t size;
    bool voice = false;
    std::optional<uint64_t> ticket;
    Exit exit;  // if the socket is counted

    bool is_cut_up() const {
      return exit.mtu >= kMtuMin && size + kIpv4HeaderBytes > exit.mtu && is_ipv4(to);
    }
    std::optional<Fate::Part> first_fragments(uint64_t count) const;
  };
  struct Way {
    Result<unsigned> interface;
    Instant found = kLongAgo;
    Descriptor outlet;  // bound to that interface, if the socket itself is not
  };
  struct Messages;

  explicit UdpSocket(UdpOptions options);
  Result<> bind();
  Result<> take(Descriptor socket);
  size_t run_length(size_t first, Instant now);
  bool may_go(const Queued& queued, Instant now);
  const Result<unsigned>& way_to(const Address& to, Instant now);
  Result<unsigned> hold_to(unsigned link, const Address& to, Way& way);
  const Descriptor& socket_for(const Queued& queued);
  void compose(Messages& batch, size_t place, Instant now);
  const Hop& route(Queued& queued);
  size_t room_for(Queued& queued);
  void send_queued();
  void give_up(size_t place);
  size_t send_some(size_t first, Instant now);
  int hand_over(const Descriptor& socket, Messages& batch, size_t count);
  bool mend(const Queued& refused, size_t run, int error);
  void open_outlets();
  bool allow_fragments();
  bool attach();
  void read_errors(const Descriptor& socket);
  bool has_route(const Address& to) const;

  UdpOptions options_;
  Descriptor socket_;  // none while its interface cannot be bound to
  Descriptor other_family_;
  std::optional<DescriptorSet> readable_;  // if the socket may have to be replaced
  int family_ = 0;
  Address local_;
  std::optional<Address> source_;
  unsigned interface_index_ = 0;  // as it was when the socket was bound to it
  size_t bindings_ = 0;
  bool beside_ = false;
  bool adopted_ = false;  // so it has no outlets
  bool polled_ = false;
  bool bounced_ = false;
  std::shared_ptr<ReplyAddresses> reply_addresses_;
  std::optional<Outflow> outflow_;
  std::map<std::array<uint8_t, 16>, Way> ways_;  // as the cellular fence gave them
  bool segment_ = false;
  bool queue_was_full_ = false;
  bool fragments_allowed_ = false;
  Bytes queued_bytes_;
  std::vector<Queued> queued_;
  size_t kept_ = 0;  // how many of the first in that queue were kept back
  Instant flushed_at_;
  std::vector<size_t> unsent_;
  std::string send_error_;
  std::string bind_error_;
  bool up_ = true;
  Instant unreachable_since_ = kLongAgo;
  std::optional<Address> unreachable_;  // where the send that took the port down was going
  Instant probe_next_ = kLongAgo;
  std::chrono::nanoseconds wall_offset_{};
  Duration slewed_{};
  bool stamps_suspect_ = false;  // the wall clock was stepped while the waiting datagrams arrived
  PortCounters counters_;
};

}  // namespace sidelink::node
