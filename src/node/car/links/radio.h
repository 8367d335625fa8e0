// The direct radio. Nothing can be taken back from the kernel, so it gets only a few milliseconds' worth at a
// time. The rest waits here, and is dropped once it is too old to be of use. So does what the kernel's queue
// has no room for. Requests pass what waits.
//
// Its task runs every millisecond while anything waits, and otherwise often enough to find a radio that was
// reset.
#pragma once

#include <deque>

#include "node/car/links/air_log.h"
#include "node/car/links/direct_link.h"
#include "node/io/event_loop.h"
#include "node/io/udp_socket.h"

namespace sidelink::node {

class Radio final : public DirectLink {
 public:
  // It sends only to `destinations`. `stream_mbps` is what each of them must be able to get.
  static Result<std::unique_ptr<Radio>> open(EventLoop& loop, const UdpOptions& options,
                                             const std::vector<Address>& destinations, double stream_mbps);
  // On a socket that is already open, and sends to that one address.
  static std::unique_ptr<Radio> over(EventLoop& loop, std::unique_ptr<UdpSocket> counted, const Address& to,
                                     double stream_mbps);

  int descriptor() const override { return listener().descriptor(); }
  Batch receive() override { return listener().receive(); }
  void send(const Address& to, ByteView bytes, Instant send_by) override;
  void flush() override;
  size_t queued_bytes() const override;
  bool is_up() override { return listener().is_up(); }
  Unaired take_unaired() override;
  PortCounters counters() const override;

  const std::string& down() const override { return down_; }
  const std::string& trouble() const override { return down_.empty() ? slow_ : down_; }
  bool too_slow() const override { return !slow_.empty(); }
  void set_stream_mbps(double mbps) override { stream_mbps_ = mbps; }
  void change_addresses() override;
  bool keeps_an_address() const override { return keeps_an_address_; }

 private:
  struct Waiting {
    Bytes bytes;
    Instant send_by;
    uint64_t number = 0;  // which its copies in the other lanes have too
  };
  // Each destination has its own socket, because what waits for an absent peer counts against the socket.
  struct Lane {
    Address to;
    std::unique_ptr<UdpSocket> socket;
    std::deque<Waiting> waiting;
    size_t waiting_bytes = 0;
    Instant busy_at = kNever;  // the last look, if the kernel then had something to send
    Duration busy_for{};       // since the rate was last judged
    size_t sent_bytes = 0;     // likewise
    uint64_t number_next = 0;
    PortCounters judged;  // the socket's, when the link was last judged
    bool dead = false;
    bool itself = false;  // it leads back to this car, and so never meets the radio
  };

  Radio(EventLoop& loop, std::string interface, std::unique_ptr<UdpSocket> listener, std::vector<Lane> lanes,
        double stream_mbps);
  UdpSocket& listener() const { return listener_ ? *listener_ : *lanes_.front().socket; }
  Instant pump();
  void pump(Lane& lane, Instant now);
  bool hand_over(Lane& lane, const Waiting& datagram);
  void settle(const Lane& lane, uint64_t number, bool left);
  void find_itself();
  bool speaks_for_radio(const Lane& lane) const;
  Result<> reach_a_peer() const;
  std::optional<std::string> take_refusal();
  void judge_link();
  void judge_rate();

  std::string interface_;                // if the config names one
  std::unique_ptr<UdpSocket> listener_;  // if peers may be on several links; otherwise the first lane listens
  std::vector<Lane> lanes_;
  double stream_mbps_;
  uint64_t expired_ = 0;
  uint64_t put_off_ = 0;  // sends that found the queue full, and were to be tried again
  std::vector<Fate> fates_;
  AirLog air_;
  Instant judged_at_;
  std::string down_;
  std::string slow_;
  bool chooses_source_ = false;
  bool keeps_an_address_ = true;
  Task task_;
};

}  // namespace sidelink::node
