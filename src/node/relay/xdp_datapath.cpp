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
constexpr size_t kPlacesMin = 256;      // on one queue, for a burst of one car's
constexpr size_t kUnsortedLeast = 256;  // frames that a queue has left when all of its trays are full

uint32_t places_of(xdp::Lane lane, size_t queues) {
  return std::max(std::bit_floor((lane == xdp::Lane::kGrants ? kGrantsPlaces : kRestPlaces) / queues),
                  kPlacesMin);
}

// One kind of uplink, from its trays and from its socket. With an outlet, it also sends.
class XdpLane final : public Port {
 public:
  XdpLane(UdpSocket& socket, xdp::Bell& bell) : socket_(socket), bell_(bell) {}

  bool wake_for(int descriptor) const { return readable_.add(descriptor); }
  xdp::Inlet& inlet() { return inlet_; }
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
    bell_.hush();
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
  xdp::Bell& bell_;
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
  XdpDatapath(std::shared_ptr<SocketDatapath> sockets, std::shared_ptr<xdp::Program> program,
              std::shared_ptr<xdp::Bell> bell, size_t worker)
      : sockets_(std::move(sockets)), program_(std::move(program)), bell_(std::move(bell)), worker_(worker) {}

  // Every worker sorts every queue, but each queue wakes only one.
  Result<> open(const xdp::Link& link, std::span<const std::shared_ptr<xdp::Sorter>> sorters, size_t workers,
                std::shared_ptr<xdp::Queue> sends_by) {
    bool watches = grants_.wake_for(sockets_->grants().descriptor()) &&
                   rest_.wake_for(sockets_->rest().descriptor()) && grants_.wake_for(bell_->descriptor());
    for (size_t index = 0; index < sorters.size(); ++index) {
      const std::shared_ptr<xdp::Sorter>& sorter = sorters[index];
      const bool is_ours = index % workers == worker_;
      watches = watches && (!is_ours || grants_.wake_for(sorter->queue().arrivals().descriptor.get()));
      grants_.inlet().add(sorter, sorter->tray(worker_, xdp::Lane::kGrants), false);
      rest_.inlet().add(sorter, sorter->tray(worker_, xdp::Lane::kRest), is_ours);
    }
    if (!watches) return fail("cannot watch a socket: {}", last_error());
    xdp::Outlet::Setup setup{std::move(sends_by), link.interface};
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

  void set_polled(bool polled) override {
    sockets_->set_polled(polled);
    if (polled) return;
    bell_->arm();
    if (grants_.inlet().has_sorted() || rest_.inlet().has_sorted()) bell_->ring();
  }
  bool merges_runs() const override { return false; }
  Duration read_every() const override { return xdp::kLookEvery; }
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
  const std::shared_ptr<xdp::Bell> bell_;
  const size_t worker_;
  XdpLane grants_{sockets_->grants(), *bell_};
  XdpLane rest_{sockets_->rest(), *bell_};
};

Result<Datapaths> open_on(const xdp::Link& link, UdpSocket& first, size_t workers, Duration patience) {
  Result<xdp::Program> loaded = xdp::Program::load(first.local_address(), workers, link.queues_in);
  if (!loaded) return fail(loaded.error());
  const auto program = std::make_shared<xdp::Program>(std::move(*loaded));

  const size_t senders = std::min(link.queues_in, link.queues_out);
  const std::array places{places_of(xdp::Lane::kGrants, link.queues_in),
                          places_of(xdp::Lane::kRest, link.queues_in)};
  const size_t frames_each = places[0] + places[1] + 2 * xdp::Inlet::kBatchMax;
  std::vector<std::shared_ptr<xdp::Bell>> bells(workers);
  std::ranges::generate(bells, [] { return std::make_shared<xdp::Bell>(); });
  std::vector<std::shared_ptr<xdp::Queue>> queues;
  std::vector<std::shared_ptr<xdp::Sorter>> sorters;
  for (uint32_t index = 0; index < link.queues_in; ++index) {
    const size_t outlets = index < senders ? (workers + senders - 1 - index) / senders : 0;
    auto queue = xdp::Queue::open({link.interface, index, workers * frames_each + kUnsortedLeast,
                                   outlets * xdp::Outlet::kFrames, patience});
    if (!queue) return fail(queue.error());
    if (const Result<> steered = program->steer(index, (*queue)->arrivals().descriptor); !steered)
      return fail(steered.error());
    sorters.push_back(std::make_shared<xdp::Sorter>(*queue, bells, places));
    queues.push_back(std::move(*queue));
  }

  const auto sockets = SocketDatapath::open(first, workers);
  if (!sockets) return fail(sockets.error());
  Datapaths all;
  for (size_t worker = 0; worker < workers; ++worker) {
    const auto datapath = std::make_shared<XdpDatapath>((*sockets)[worker], program, bells[worker], worker);
    if (const Result<> opened = datapath->open(link, sorters, workers, queues[worker % senders]); !opened)
      return fail(opened.error());
    all.push_back(datapath);
  }
  program->follow_addresses();  // only now, since the first outlet hears of every later change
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
