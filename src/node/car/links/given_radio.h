// A direct radio whose maker's software has opened the sockets, as for C-V2X. Video goes on one socket and
// all else on the other, and each is watched like a radio of our own, so video that never left earns no
// budget.
#pragma once

#include "node/car/common/car_config.h"
#include "node/car/links/radio.h"

namespace sidelink::node {

class GivenRadio final : public DirectLink {
 public:
  // On copies of the descriptors.
  static Result<std::unique_ptr<GivenRadio>> open(EventLoop& loop, const GivenSockets& given,
                                                  double stream_mbps, const std::string& interface = "");

  int descriptor() const override { return listener_->descriptor(); }
  Batch receive() override { return listener_->receive(); }
  void send(const Address& to, ByteView bytes, Instant send_by) override;
  void flush() override;
  size_t queued_bytes() const override { return video_.radio->queued_bytes(); }
  Unaired take_unaired() override;
  PortCounters counters() const override;
  const std::string& down() const override;
  const std::string& trouble() const override { return down().empty() ? video_.radio->trouble() : down(); }
  bool too_slow() const override { return video_.radio->too_slow(); }
  void set_stream_mbps(double mbps) override { video_.radio->set_stream_mbps(mbps); }

  void set_suspended(const std::optional<std::string>& cause);  // nothing is sent while there is one

 private:
  struct Flow {
    Address to;
    std::unique_ptr<Radio> radio;
  };

  GivenRadio() = default;
  static Result<Flow> open_flow(EventLoop& loop, int socket, std::string_view name,
                                const std::string& interface, double stream_mbps);

  Flow video_;
  Flow messages_;
  std::unique_ptr<UdpSocket> listener_;
  std::string suspended_;
  uint64_t withheld_ = 0;  // datagrams, while it was suspended
  size_t withheld_video_bytes_ = 0;
};

}  // namespace sidelink::node
