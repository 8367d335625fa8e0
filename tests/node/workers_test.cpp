// A relay with workers, on real threads and sockets.
#include <gmock/gmock.h>

#include <fstream>

#include "ledger/sqlite/sqlite_store.h"
#include "node/cable.h"
#include "node/relay/cores.h"
#include "node/relay/relay_process.h"
#include "node/relay/socket_datapath.h"
#include "node/relay/steering.h"
#include "node/relay/xdp_datapath.h"
#include "relay/counter.h"
#include "support/scratch_folder.h"
#include "wire/attach.h"
#include "wire/fleet.h"

namespace sidelink::node {
namespace {

constexpr size_t kWorkers = 3;

TEST(Steering, TheKernelGivesEachDatagramToTheSocketOfItsWorkerAndKind) {
  std::vector<std::unique_ptr<UdpSocket>> sockets;
  sockets.push_back(UdpSocket::open({.bind = loopback_address(0)}).value());
  while (sockets.size() <= 2 * kWorkers) sockets.push_back(sockets[0]->open_beside(1 << 16, false).value());
  if (!steer(sockets[0]->socket(), kWorkers)) GTEST_SKIP() << "an emulator may pass no program on";
  const Address port = sockets[0]->local_address();
  EXPECT_FALSE(UdpSocket::open({.bind = port})) << "a second relay would take some of the cars";
  const auto car = UdpSocket::open({.bind = loopback_address(0)}).value();
  SeededEntropy entropy(1);
  for (int count = 0; count < 2000; ++count) {
    Bytes datagram(1 + entropy.next() % 40);
    entropy.fill(datagram);
    if (count % 2 == 0) datagram[0] = wire::first_byte(static_cast<wire::Kind>(datagram[0] % 16));
    car->send(port, datagram);
    car->flush();
    const std::optional<size_t> worker = worker_of(datagram, kWorkers);
    if (const auto parsed = wire::parse_cellular(datagram); parsed && wire::is_uplink(parsed->kind)) {
      ASSERT_EQ(worker, static_cast<uint32_t>(raw(parsed->stream)) % kWorkers);
    }
    UdpSocket& socket =
        *sockets[worker ? 1 + 2 * *worker + (wire::is_grant(*wire::kind_of(datagram)) ? 1 : 0) : 0];
    for (const Instant until = system_now() + 5s; socket.receive().arrivals.empty();)
      ASSERT_LT(system_now(), until) << count;
  }
}

TEST(Steering, TheKernelDropsWhatTheDoorDoesNotAdmit) {
  SeededEntropy entropy(1);
  const auto relay = UdpSocket::open({}).value();
  for (const char* host : {"127.0.0.7:1", "[::1]:1"}) {
    const Address from{parse_address(host)->ip};
    const auto car = UdpSocket::open({.bind = from, .offload = false});
    if (!car) continue;  // the machine has no IPv6
    const relay::DoorRule rule{.factor = static_cast<uint32_t>(entropy.next()) | 1,
                               .start = static_cast<uint32_t>(entropy.next()),
                               .last_place = UINT32_MAX / 4 * 3,
                               .last_place_to_attach = UINT32_MAX / 3,
                               .bars = {{0, 5}, {1, 5}, {2, 5}}};
    for (uint32_t key = 0; key < 50; ++key) {
      relay::DoorRule barring = rule;
      barring.bars.push_back(relay::DoorRule::Bar::of(key, from));
      barring = barring.coarse();
      filter(relay->socket(), barring);
      std::vector<Bytes> admitted, arrived;
      const auto send = [&](const Bytes& datagram) {
        (*car)->send({from.ip, relay->local_address().port}, datagram);
        (*car)->flush();
      };
      for (uint64_t stream = 0; stream < 50; ++stream) {
        for (const wire::Kind kind : {wire::Kind::kAttach, wire::Kind::kUpload}) {
          const Bytes datagram = wire::begin_cellular({.kind = kind, .stream = StreamId{stream}});
          if (barring.admits(datagram, from)) admitted.push_back(datagram);
          send(datagram);
        }
      }
      filter(relay->socket(), {});
      send(admitted.emplace_back(1));
      for (const Instant until = system_now() + 5s;
           (arrived.empty() || arrived.back().size() > 1) && system_now() < until;)
        for (const Arrival& each : relay->receive().arrivals)
          arrived.emplace_back(each.bytes.begin(), each.bytes.end());
      ASSERT_EQ(arrived, admitted) << host << " " << key;
    }
  }
}

TEST(Workers, TheirOldSocketsDoNotKeepTheRelayOffALinkThatTakesItsNameBack) {
  std::jthread([] {
    if (unshare(CLONE_NEWNET) != 0 || !shell("ip link add eth0 type veth peer name spare"))
      GTEST_SKIP() << "cannot make an interface";
    const auto socket = UdpSocket::open({.bind = {.port = 7}, .interface = "eth0", .billed = true}).value();
    const Clock clock;
    const auto workers = Workers::open(clock, *socket, kWorkers, open_socket_datapaths).value_or(nullptr);
    if (!workers) GTEST_SKIP() << "an emulator may pass no program on";
    for (int swap = 0; swap < 2; ++swap) {
      ASSERT_TRUE(
          shell("ip link set eth0 name old && ip link set spare name eth0 && ip link set old name spare"));
      std::this_thread::sleep_for(25ms);  // so that it looks again
      socket->is_up();
    }
    workers->follow_interface();
    std::this_thread::sleep_for(25ms);
    socket->is_up();
    EXPECT_EQ(socket->bind_error(), "");
    workers->follow_interface();
    EXPECT_TRUE(workers->have_sockets());
  }).join();
}

TEST(Cores, FollowTheTightestQuotaOfEitherVersionOfCgroups) {
  const ScratchFolder root;
  const auto write = [&](const std::string& name, const char* text) {
    std::filesystem::create_directories((root.path() / name).parent_path());
    std::ofstream(root.path() / name) << text;
  };
  const size_t all = usable_cores(root.path());
  write("proc/self/cgroup", "3:cpu,cpuacct:/old\n0::/slice/unit\n");
  write("sys/fs/cgroup/slice/unit/cpu.max", "max 100000\n");
  write("sys/fs/cgroup/cpu,cpuacct/old/cpu.cfs_quota_us", "-1\n");
  write("sys/fs/cgroup/cpu,cpuacct/old/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(usable_cores(root.path()), all);
  write("sys/fs/cgroup/slice/cpu.max", "250000 100000\n");
  EXPECT_EQ(usable_cores(root.path()), std::min<size_t>(all, 2));
  write("sys/fs/cgroup/cpu,cpuacct/old/cpu.cfs_quota_us", "50000\n");
  EXPECT_EQ(usable_cores(root.path()), 1);
  EXPECT_EQ(cpu_quota(root.path()), 0.5);
  EXPECT_THAT((std::array{workers_for(1), workers_for(2), workers_for(8), workers_for(16), workers_for(96)}),
              testing::ElementsAre(0, 1, 7, 14, 16));
}

enum class Way : uint8_t { kSockets, kXdp, kXdpInIpv6 };

void PrintTo(Way way, std::ostream* out) { *out << std::array{"Sockets", "Xdp", "XdpInIpv6"}.at(raw(way)); }

// Its cars share a socket, so the kernel merges the datagrams of different workers' streams.
class WorkerThreads : public testing::TestWithParam<Way> {
 protected:
  struct Sender {
    wire::Identity identity;
    wire::PairSecret secret;
    uint32_t attaches = 0;
    uint64_t attach_name = 0;
    std::optional<wire::Channel> channel;
    bool saved = false;
  };

  void SetUp() override {
    if (GetParam() != Way::kSockets && !cable_.emplace(GetParam() == Way::kXdpInIpv6).works())
      GTEST_SKIP() << "cannot make a veth pair";
    socket_ = UdpSocket::open({.bind = cable_ ? cable_->relay(7400) : loopback_address(0),
                               .interface = cable_ ? Cable::kLink : "",
                               .billed = true,
                               .counted = true,
                               .serves = true})
                  .value();
    cars_ = (cable_ ? cable_->at_cars([&] { return UdpSocket::open({.bind = cable_->car()}); })
                    : UdpSocket::open({.bind = loopback_address(0)}))
                .value();
    auto workers =
        Workers::open(clock_, *socket_, kWorkers, cable_ ? open_xdp_datapaths : open_socket_datapaths);
    if (!workers && !cable_) GTEST_SKIP() << "an emulator may pass no program on";
    const wire::City city{.sites = {{.key = identity_.credential.exchange_key}}, .trust = fleet_.trust()};
    store_ = ledger::open_sqlite_store(
                 {.folder = folder_.path(), .on_ready = [this] { loop_.post([this] { relay_->wake(); }); }})
                 .value();
    relay_ = RelayProcess::start(loop_, clock_, *socket_,
                                 {.identity = identity_,
                                  .city = std::make_shared<wire::City>(city),
                                  .overhead_bytes = header_bytes()},
                                 *store_, std::move(workers.value()))
                 .value();
  }

  size_t header_bytes() const { return GetParam() == Way::kXdpInIpv6 ? kIpv6HeaderBytes : kIpv4HeaderBytes; }

  void speak(StreamId stream, Sender& sender) {
    const wire::Credential& credential = sender.identity.credential;
    Bytes datagram;
    if (sender.channel) {
      const wire::UpMessage message{
          {.report = wire::UsageReport{1, {{on_day(stream, day_), {}, {}, 100}}}, .receipt_wanted = true}};
      datagram = wire::begin_cellular({message.kind(), stream, kNoSite, {}, sender.channel->counter(), day_});
      ByteWriter out(datagram);
      wire::put_message(out, on_day(stream, day_), message);
      sender.channel->seal(datagram);
    } else {
      datagram = sender.secret.write_attach(
          stream, day_, {},
          {.car = CarId{credential.id}, .number = ++sender.attaches, .credential = credential});
      sender.attach_name = wire::attach_name(datagram);
    }
    cars_->send(socket_->local_address(), datagram);
  }

  void listen() {
    loop_.run(system_now() + 1ms);
    for (const Arrival& arrival : cars_->receive().arrivals) {
      const wire::CellularDatagram parsed = wire::parse_cellular(arrival.bytes).value();
      Sender& sender = senders_.at(parsed.stream);
      if (parsed.kind != wire::Kind::kAttached) {
        EXPECT_TRUE(sender.channel->open(arrival.bytes, parsed.counter));
        sender.saved |= wire::parse_down_message(parsed).value().reply.saved_report == 1;
      } else if (!sender.channel) {
        sender.channel = sender.secret.read_attached(sender.attach_name, arrival.bytes);
        if (sender.channel) speak(parsed.stream, sender);
      }
    }
    cars_->flush();
  }

  bool await(const std::function<bool()>& done, Duration patience = 20s) {
    for (const Instant until = system_now() + patience; !done() && system_now() < until;) listen();
    return done();
  }

  // Each car sends two streams, which have different workers.
  void let_in(uint32_t cars) {
    for (uint32_t id = 1; id <= cars; ++id) {
      const wire::Identity car = fleet_.issue(wire::Role::kCar, id, entropy_);
      const auto secret = wire::PairSecret::agree(car.exchange_keys(), identity_.credential.exchange_key);
      for (const uint32_t stream : {2 * id, 2 * id + 1})
        senders_.emplace(StreamId{stream}, Sender{car, *secret});
    }
    const auto all_saved = [&] {
      return std::ranges::all_of(senders_, [](const auto& each) { return each.second.saved; });
    };
    for (int round = 0; round < 30 && !all_saved(); ++round) {
      for (auto& [stream, sender] : senders_)
        if (!sender.saved) speak(stream, sender);
      await(all_saved, 1s);
    }
    ASSERT_TRUE(all_saved());
  }

  SeededEntropy entropy_{1};
  wire::Fleet fleet_{entropy_};
  wire::Identity identity_ = fleet_.issue(wire::Role::kRelay, 0, entropy_);
  ScratchFolder folder_;
  EventLoop loop_;
  Clock clock_;
  Day day_ = day_of(clock_.wall());
  std::optional<Cable> cable_;
  std::unique_ptr<UdpSocket> socket_;
  std::unique_ptr<UdpSocket> cars_;
  std::unique_ptr<ledger::Store> store_;
  std::unique_ptr<RelayProcess> relay_;
  std::map<StreamId, Sender> senders_;
};

INSTANTIATE_TEST_SUITE_P(Datapaths, WorkerThreads,
                         testing::Values(Way::kSockets, Way::kXdp, Way::kXdpInIpv6));

TEST_P(WorkerThreads, LetInACrowdOfStrangersAndSaveItsReportsAndThenDrain) {
  let_in(150);
  EXPECT_TRUE(await([&] {
    return relay_->load().cars == 150 && relay_->traffic().counters[relay::Counter::kAttaches] == 300;
  }));
  EXPECT_THAT(relay_->traffic().work,
              testing::AllOf(testing::SizeIs(1 + kWorkers), testing::Each(testing::Gt(0us))));
  EXPECT_EQ(relay_->traffic().port.datagrams_by_xdp > 600, cable_.has_value());
  std::optional<RelayProcess::Counts> counts;
  const Instant began = system_now();
  relay_->stop([&](RelayProcess::Counts last) { counts = last; });
  await([&] { return counts.has_value(); });
  EXPECT_EQ(counts, RelayProcess::Counts::kSaved);
  EXPECT_LT(system_now() - began, 3700ms) << "it drained before it stopped waiting for that";
}

// These cars report no downlinks, so only the relay's own count has them.
TEST_P(WorkerThreads, SaveEveryDownlinkAtAStopThoughTheirCarsStay) {
  let_in(3);
  std::optional<RelayProcess::Counts> counts;
  relay_->stop([&](RelayProcess::Counts last) { counts = last; });
  await([&] {
    for (auto& [stream, sender] : senders_) speak(stream, sender);
    return counts.has_value();
  });
  EXPECT_EQ(counts, RelayProcess::Counts::kSaved);
  relay_.reset();
  while (!cars_->receive().arrivals.empty()) continue;
  uint64_t billed = 0;
  for (size_t shard = 0; shard < ledger::kShards; ++shard) {
    ASSERT_TRUE(store_->scan(std::array{ledger::shard_range(shard)}, [&](const ledger::Row& row) {
      if (to_entry(row).key.side == Side::kRelay) billed += row.down;
    }));
  }
  EXPECT_EQ(billed, cars_->counters().bytes_in + header_bytes() * cars_->counters().datagrams_in);
}

TEST_P(WorkerThreads, CountEveryByteAndAllHearOfARevocation) {
  let_in(3);
  const auto carried = [&] {
    const PortCounters all = cars_->counters();
    return all.bytes_in + all.bytes_out + header_bytes() * (all.datagrams_in + all.datagrams_out);
  };
  EXPECT_TRUE(await([&] { return relay_->traffic().counters[relay::Counter::kCellularBytes] == carried(); }));
  for (uint32_t id = 1; id <= 3; ++id) fleet_.revoke(wire::Role::kCar, id);
  relay_->set_trust(fleet_.trust());
  EXPECT_TRUE(await([&] { return relay_->traffic().counters[relay::Counter::kSessionsRevoked] == 6; }));
}

}  // namespace
}  // namespace sidelink::node
