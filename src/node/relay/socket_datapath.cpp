#include "node/relay/socket_datapath.h"

#include "node/relay/steering.h"

namespace sidelink::node {
namespace {

// The kernel doubles it, and then holds about 650 uploads: some 6 ms of a full worker's time. In a longer
// queue they would all be late.
constexpr int kGrantsBufferBytes = 750'000;
// About 10,000 short datagrams. A full worker would read a longer queue too late to answer any of it.
constexpr int kRestBufferBytes = 4 << 20;

}  // namespace

Result<std::vector<std::shared_ptr<SocketDatapath>>> SocketDatapath::open(UdpSocket& first, size_t workers) {
  std::vector<std::shared_ptr<SocketDatapath>> all;
  while (all.size() < workers) {
    auto rest = first.open_beside(kRestBufferBytes, false);
    if (!rest) return fail(rest.error());
    auto grants = (*rest)->open_beside(kGrantsBufferBytes, true);
    if (!grants) return fail(grants.error());
    all.push_back(std::make_shared<SocketDatapath>(std::move(*grants), std::move(*rest)));
  }
  return steer(first.socket(), workers).map([&] { return all; });
}

void SocketDatapath::admit(const relay::DoorRule& rule) {
  filter(grants_->socket(), rule);
  filter(rest_->socket(), rule);
}

void SocketDatapath::close() {
  rest_->close();
  grants_->close();
}

Result<Datapaths> open_socket_datapaths(UdpSocket& first, size_t workers, Duration /*patience*/) {
  return SocketDatapath::open(first, workers).map([](const auto& all) {
    return Datapaths(all.begin(), all.end());
  });
}

}  // namespace sidelink::node
