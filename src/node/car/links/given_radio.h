// A direct radio whose maker's software has opened the sockets, as for C-V2X. The radio queues and schedules
// for itself, so each datagram goes to it at once: video on one socket, and all else on the other.
#pragma once

#include "base/trouble.h"
#include "node/car/common/car_config.h"
#include "node/car/links/direct_link.h"

namespace sidelink::node {

class GivenRadio final : public DirectLink {
 public:
  static Result<std::unique_ptr<GivenRadio>> open(const GivenSockets& given);  // on copies of the descriptors

  int descriptor() const override { return listener_->descriptor(); }
  Batch receive() override { return listener_->receive(); }
  void send(const Address& to, ByteView bytes, Instant send_by) override;
  void flush() override {}
  Unaired take_unaired() override;
  PortCounters counters() const override;
  const std::string& down() const override { return suspended_.empty() ? refusal_ : suspended_; }
  const std::string& trouble() const override;
  bool too_slow() const override;

  void set_suspended(const std::optional<std::string>& cause);  // nothing is sent while there is one

 private:
  GivenRadio() = default;

  Descriptor video_;
  Descriptor messages_;
  std::unique_ptr<UdpSocket> listener_;
  PortCounters sent_;
  size_t unaired_bytes_ = 0;
  std::string suspended_;
  std::string refusal_;
  int refused_by_ = -1;  // only that socket can show that the refusal is over
  Recurring full_;
};

}  // namespace sidelink::node
