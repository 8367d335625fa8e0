#include "node/relay/socket_datapath.h"

#include "node/relay/steering.h"

namespace sidelink::node {
namespace {

// The kernel doubles it, and then holds about 650 uploads: some 6 ms of a full worker's time. In a longer
// queue they would all be late.
constexpr int kGrantsBufferBytes = 750'000;
// About 10,000 short datagrams. A full worker would read a longer queue too late to answer any of it.
constexpr int kRestBufferBytes = 4 << 20;

class SocketDatapath final : public Datapath {
 public:
  SocketDatapath(std::unique_ptr<UdpSocket> grants, std::unique_ptr<UdpSocket> rest)
      : grants_(std::move(grants)), rest_(std::move(rest)) {}

  std::vector<Port*> lanes() override { return {grants_.get(), rest_.get()}; }

  void admit(const relay::DoorRule& rule) override {
    filter(grants_->socket(), rule);
    filter(rest_->socket(), rule);
  }

  void set_polled(bool polled) override { rest_->set_polled(polled); }
  bool is_open() const override { return static_cast<bool>(rest_->socket()); }

  void close() override {
    rest_->close();
    grants_->close();
  }

 private:
  std::unique_ptr<UdpSocket> grants_;
  std::unique_ptr<UdpSocket> rest_;
};

}  // namespace

Result<std::vector<std::shared_ptr<Datapath>>> open_socket_datapaths(UdpSocket& first, size_t workers) {
  std::vector<std::shared_ptr<Datapath>> all;
  while (all.size() < workers) {
    auto rest = first.open_beside(kRestBufferBytes, false);
    if (!rest) return fail(rest.error());
    auto grants = (*rest)->open_beside(kGrantsBufferBytes, true);
    if (!grants) return fail(grants.error());
    all.push_back(std::make_shared<SocketDatapath>(std::move(*grants), std::move(*rest)));
  }
  return steer(first.socket(), workers).map([&] { return all; });
}

}  // namespace sidelink::node
