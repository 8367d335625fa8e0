// What a radio on its maker's sockets says has never left, in a network namespace of the test's own.
#include "node/car/links/given_radio.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <net/if.h>
#include <sched.h>

#include "node/io/clock.h"
#include "node/io/socket_address.h"
#include "node/io/socket_options.h"
#include "wire/direct.h"

namespace sidelink::node {
namespace {

class GivenRadios : public testing::Test {
 protected:
  void SetUp() override {
    if (unshare(CLONE_NEWNET) != 0 ||
        std::system("ip link add pc5 up type veth peer name air && ip link set air up &&"
                    "ip address add fe80::1/64 dev pc5 nodad") != 0)
      GTEST_SKIP() << "cannot make an interface";
    SocketAddress group{};
    const socklen_t size = to_socket_address(*parse_address("[ff02::1]:9000"), AF_INET6, group);
    group.v6.sin6_scope_id = if_nametoindex("pc5");
    for (Descriptor& socket : sockets_) {
      socket = open_socket(AF_INET6);
      ASSERT_TRUE(run_until([&] { return connect(socket.get(), &group.any, size) == 0; }));
    }
    radio_ =
        GivenRadio::open(loop_, {sockets_[0].get(), sockets_[1].get(), sockets_[2].get(), 1452}, 4).value();
    video_.resize(1200);
  }
  void TearDown() override { setns(home_.get(), CLONE_NEWNET); }

  bool run_until(const std::function<bool()>& done) {
    for (int tries = 0; tries < 5000 && !done(); ++tries) loop_.run(system_now() + 2ms);
    return done();
  }

  // Sends ten packets, and waits until so many have been called unaired.
  bool send_until_unaired(size_t packets) {
    for (int packet = 0; packet < 10; ++packet) radio_->send({}, video_, kNever);
    radio_->flush();
    size_t bytes = 0;
    return run_until(
        [&] { return (bytes += radio_->take_unaired().video_bytes) >= packets * video_bytes_in(video_); });
  }

  Descriptor home_{::open("/proc/thread-self/ns/net", O_RDONLY)};
  EventLoop loop_;
  std::array<Descriptor, 3> sockets_;
  std::unique_ptr<GivenRadio> radio_;
  Bytes video_ = wire::begin_direct(wire::Kind::kVideo, StreamId{1});
};

TEST_F(GivenRadios, CountNoVideoThatAQueueRefuses) {
  ASSERT_EQ(std::system("tc qdisc add dev pc5 root pfifo limit 0"), 0);
  EXPECT_TRUE(send_until_unaired(10));
}

TEST_F(GivenRadios, CountNoVideoWithoutACarrierAndSaySo) {
  ASSERT_EQ(std::system("ip link set air down"), 0);
  EXPECT_TRUE(run_until([&] { return !radio_->down().empty(); }));
  EXPECT_THAT(radio_->down(), testing::HasSubstr("pc5 is missing or has no carrier"));
  EXPECT_TRUE(send_until_unaired(10));
}

TEST_F(GivenRadios, CountNoVideoWhileSuspended) {
  radio_->set_suspended("no GNSS timing");
  EXPECT_TRUE(send_until_unaired(10));
  EXPECT_EQ(radio_->counters().datagrams_out, 0);
}

TEST_F(GivenRadios, SendToAGroupOnTheMakersLink) {
  ASSERT_TRUE(run_until([&] { return has_carrier("pc5"); }));
  send_until_unaired(0);
  EXPECT_GT(radio_->counters().datagrams_out, 0);
  EXPECT_EQ(radio_->counters().send_errors, 0);
}

}  // namespace
}  // namespace sidelink::node
