// A datapath of two UDP sockets on the relay's port. Grants have the first, so that no crowd's datagrams are
// ever in front of a repair. steering.h has the kernel's side.
#pragma once

#include "node/relay/datapath.h"

namespace sidelink::node {

class SocketDatapath final : public Datapath {
 public:
  // One for each worker, beside the socket of the ledger's thread.
  static Result<std::vector<std::shared_ptr<SocketDatapath>>> open(UdpSocket& first, size_t workers);

  SocketDatapath(std::unique_ptr<UdpSocket> grants, std::unique_ptr<UdpSocket> rest)
      : grants_(std::move(grants)), rest_(std::move(rest)) {}

  UdpSocket& grants() const { return *grants_; }
  UdpSocket& rest() const { return *rest_; }

  std::vector<Port*> lanes() override { return {grants_.get(), rest_.get()}; }
  void admit(const relay::DoorRule& rule) override;
  void set_polled(bool polled) override { rest_->set_polled(polled); }
  bool is_open() const override { return static_cast<bool>(rest_->socket()); }
  void close() override;

 private:
  std::unique_ptr<UdpSocket> grants_;
  std::unique_ptr<UdpSocket> rest_;
};

Result<Datapaths> open_socket_datapaths(UdpSocket& first, size_t workers, Duration patience);

}  // namespace sidelink::node
