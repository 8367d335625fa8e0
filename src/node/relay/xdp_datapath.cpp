#include "node/relay/xdp_datapath.h"

#include <bit>

#include "node/io/clock.h"
#include "node/relay/socket_datapath.h"
#include "node/xdp/inlet.h"
#include "node/xdp/link.h"
#include "node/xdp/outlet.h"
#include "node/xdp/program.h"

namespace sidelink::node {
namespace {

// A worker's places on all queues together. A full worker empties them in about 10 and 30 ms, which is long
// enough for the door to see a queue stand.
constexpr size_t kGrantsPlaces = 2048;
constexpr size_t kRestPlaces = 4096;
constexpr size_t kPlacesMin = 256;  // on one queue, for a burst of one car's

uint32_t places_of(xdp::Lane lane, size_t queues) {
  return std::max(std::bit_floor((lane == xdp::Lane::kGrants ? kGrantsPlaces : kRestPlaces) / queues),
                  kPlacesMin);
}

// One kind of uplink, from its rings and from its socket. With an outlet, it also sends.
class XdpLane final : public Port {
 public:
  explicit XdpLane(UdpSocket& socket) : socket_(socket) {}

  Result<> listen(const std::shared_ptr<xdp::Queue>& queue, xdp::Socket ring) {
    if ((inlet_.is_empty() && !readable_.add(socket_.descriptor())) || !readable_.add(ring.descriptor.get()))
      return fail("cannot watch a socket: {}", last_error());
    inlet_.add(queue, std::move(ring));
    return {};
  }
  void send_by(xdp::Outlet outlet) { outlet_ = std::move(outlet); }

  void close() {
    inlet_.close();
    if (!outlet_) return;
    outlet_->close();
    outlet_->take_fates(last_fates_);
    sent_ = outlet_->counters();
    outlet_.reset();
  }

  int descriptor() const override { return readable_.descriptor(); }

  Batch receive() override {
    const Batch slow = socket_.receive();
    arrivals_.assign(slow.arrivals.begin(), slow.arrivals.end());
    const bool drained = inlet_.receive(arrivals_, socket_.reply_addresses());
    // A reader takes the last for how far it is behind.
    if (drained && !slow.drained)
      std::rotate(arrivals_.begin(), arrivals_.begin() + std::ssize(slow.arrivals), arrivals_.end());
    return {arrivals_, drained && slow.drained};
  }

  void send(const Address& to, ByteView bytes, Instant send_by) override {
    outlet_ ? outlet_->send(to, bytes, send_by, {}) : socket_.send(to, bytes, send_by);
  }
  bool send_billed(const Address& to, ByteView bytes, Instant send_by, uint64_t ticket) override {
    if (!outlet_) return socket_.send_billed(to, bytes, send_by, ticket);
    outlet_->send(to, bytes, send_by, ticket);
    return true;
  }
  void flush() override { outlet_ ? outlet_->flush() : socket_.flush(); }
  std::span<const size_t> unsent() const override { return outlet_ ? outlet_->unsent() : socket_.unsent(); }
  bool keeps_back() const override { return outlet_ ? outlet_->keeps_back() : socket_.keeps_back(); }
  void take_fates(std::vector<Fate>& out) override {
    if (outlet_) return outlet_->take_fates(out);
    std::ranges::copy(std::exchange(last_fates_, {}), std::back_inserter(out));
    socket_.take_fates(out);
  }
  bool is_up() override { return socket_.is_up(); }

  PortCounters counters() const override {
    PortCounters all = socket_.counters();
    PortCounters own = outlet_ ? outlet_->counters() : sent_;
    own += inlet_.counters();
    own.datagrams_by_xdp = own.datagrams_in + own.datagrams_out;
    return all += own;
  }

 private:
  UdpSocket& socket_;
  DescriptorSet readable_;
  xdp::Inlet inlet_;
  std::optional<xdp::Outlet> outlet_;
  std::vector<Arrival> arrivals_;
  // What is left of an outlet that was closed.
  std::vector<Fate> last_fates_;
  PortCounters sent_;
};

class XdpDatapath final : public Datapath {
 public:
  XdpDatapath(std::shared_ptr<SocketDatapath> sockets, std::shared_ptr<xdp::Program> program, size_t worker)
      : sockets_(std::move(sockets)), program_(std::move(program)), worker_(worker) {}

  Result<> open(const xdp::Link& link, std::span<const std::shared_ptr<xdp::Queue>> queues, size_t sends_by) {
    for (size_t index = 0; index < queues.size(); ++index) {
      for (const auto& [kind, lane] :
           {std::pair(xdp::Lane::kGrants, &grants_), std::pair(xdp::Lane::kRest, &rest_)}) {
        Result<xdp::Socket> ring = queues[index]->open_to_receive(places_of(kind, queues.size()));
        if (!ring) return fail(ring.error());
        if (Result<> steered = program_->steer(index, worker_, kind, ring->descriptor); !steered)
          return steered;
        if (Result<> heard = lane->listen(queues[index], std::move(*ring)); !heard) return heard;
      }
    }
    xdp::Outlet::Setup setup{queues[sends_by], link.interface};
    if (worker_ == 0) setup.on_addresses_changed = [this] { program_->follow_addresses(); };
    return xdp::Outlet::open(setup, sockets_->rest()).map([&](xdp::Outlet outlet) {
      rest_.send_by(std::move(outlet));
    });
  }

  std::vector<Port*> lanes() override { return {&grants_, &rest_}; }

  void admit(const relay::DoorRule& rule) override {
    if (program_) program_->admit(worker_, rule);
    sockets_->admit(rule);
  }

  void set_polled(bool polled) override { sockets_->set_polled(polled); }
  bool merges_runs() const override { return false; }
  Duration read_every() const override { return xdp::Inlet::kLookEvery; }
  bool is_open() const override { return sockets_->is_open(); }

  void close() override {
    grants_.close();
    rest_.close();
    program_.reset();
    sockets_->close();
  }

 private:
  std::shared_ptr<SocketDatapath> sockets_;
  std::shared_ptr<xdp::Program> program_;
  const size_t worker_;
  XdpLane grants_{sockets_->grants()};
  XdpLane rest_{sockets_->rest()};
};

Result<Datapaths> open_on(const xdp::Link& link, UdpSocket& first, size_t workers, Duration patience) {
  Result<xdp::Program> loaded = xdp::Program::load(first.local_address(), workers, link.queues_in);
  if (!loaded) return fail(loaded.error());
  const auto program = std::make_shared<xdp::Program>(std::move(*loaded));

  const size_t senders = std::min(link.queues_in, link.queues_out);
  const size_t frames_each = places_of(xdp::Lane::kGrants, link.queues_in) +
                             places_of(xdp::Lane::kRest, link.queues_in) + 2 * xdp::Inlet::kBatchMax;
  std::vector<std::shared_ptr<xdp::Queue>> queues;
  for (uint32_t index = 0; index < link.queues_in; ++index) {
    const size_t outlets = index < senders ? (workers + senders - 1 - index) / senders : 0;
    auto queue = xdp::Queue::open(
        {link.interface, index, workers * frames_each, outlets * xdp::Outlet::kFrames, patience});
    if (!queue) return fail(queue.error());
    queues.push_back(std::move(*queue));
  }

  const auto sockets = SocketDatapath::open(first, workers);
  if (!sockets) return fail(sockets.error());
  Datapaths all;
  for (size_t worker = 0; worker < workers; ++worker) {
    const auto datapath = std::make_shared<XdpDatapath>((*sockets)[worker], program, worker);
    if (const Result<> opened = datapath->open(link, queues, worker % senders); !opened)
      return fail(opened.error());
    all.push_back(datapath);
  }
  return program->attach(link.interface).map([&] { return all; });
}

}  // namespace

Result<Datapaths> open_xdp_datapaths(UdpSocket& first, size_t workers, Duration patience) {
  return xdp::examine(first.interface())
      .and_then([&](const xdp::Link& link) { return open_on(link, first, workers, patience); })
      .map_error([&](const Error& error) {
        return Error{fmt::format("AF_XDP cannot start on \"{}\": {}", first.interface(), error.message)};
      });
}

}  // namespace sidelink::node
