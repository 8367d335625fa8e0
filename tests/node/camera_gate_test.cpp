// Who may be the camera, and who owns a socket.
#include "node/camera/camera_gate.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include "base/descriptor.h"
#include "node/io/socket_address.h"

namespace sidelink::node {
namespace {

using testing::HasSubstr;
using enum CameraGate::Place;

class CameraGateTest : public testing::Test {
 protected:
  static Result<CameraGate::Place> locate(const Address& from, const Address& /*to*/) {
    if (from.port == 666) return fail("it is another user's");
    return is_loopback(from) ? kHere : from.ip[12] == 10 ? kNeighbour : kFar;
  }

  bool admits(std::string_view from, Duration later = 10ms, uint8_t type = 96) {
    const Bytes packet{0x80, type, 0, 1, 0, 0, 0, 0, 0, 0, 0, 1, 5};
    return gate_.admits({*parse_address(from), now_ += later, packet}, loopback_address(5004));
  }

  CameraGate gate_{std::nullopt, locate};
  Instant now_{1h};
};

TEST_F(CameraGateTest, AStrangerThatComesFirstKeepsNoCameraOut) {
  EXPECT_FALSE(admits("127.0.0.1:666"));
  EXPECT_THAT(gate_.trouble(now_), HasSubstr("another user's"));
  EXPECT_FALSE(admits("192.0.2.1:1", 2s));
  EXPECT_THAT(gate_.trouble(now_), HasSubstr("not on a private link"));
  EXPECT_TRUE(admits("10.0.0.2:1"));
  EXPECT_FALSE(admits("192.0.2.1:1"));
  EXPECT_TRUE(admits("10.0.0.2:2"));
  EXPECT_EQ(gate_.trouble(now_), "");
}

TEST_F(CameraGateTest, OfTwoHostsThatSendNeitherIsShownAndTheSecondNeverIs) {
  EXPECT_TRUE(admits("10.0.0.2:1"));
  EXPECT_FALSE(admits("10.0.0.3:1", 10ms, 200));  // a report is no video
  EXPECT_TRUE(admits("10.0.0.2:1"));
  EXPECT_FALSE(admits("10.0.0.3:1"));
  EXPECT_FALSE(admits("10.0.0.2:1"));
  EXPECT_TRUE(admits("10.0.0.2:1", 2s));
  EXPECT_FALSE(admits("10.0.0.3:1", 1h));
}

TEST_F(CameraGateTest, ACameraThatIsNamedMayBeAnywhereAndHasNoRival) {
  gate_ = CameraGate(*parse_address("192.0.2.1:1"), locate);
  EXPECT_FALSE(admits("10.0.0.2:1"));
  EXPECT_FALSE(admits("127.0.0.1:1"));
  EXPECT_TRUE(admits("192.0.2.1:7"));
}

TEST(LocalUsers, BothWaysFindTheOwnerOfASocketUntilItIsClosed) {
  const auto address_of = [](const Descriptor& socket) {
    SocketAddress name{};
    socklen_t length = sizeof name;
    EXPECT_EQ(getsockname(socket.get(), &name.any, &length), 0);
    return from_socket_address(name);
  };
  for (const int family : {AF_INET, AF_INET6}) {
    for (const auto& [transport, type] :
         {std::pair{Transport::kTcp, SOCK_STREAM}, {Transport::kUdp, SOCK_DGRAM}}) {
      const Descriptor server(socket(AF_INET, type, 0));
      Descriptor client(socket(family, type, 0));
      if (!client) continue;  // a kernel without IPv6
      SocketAddress name{};
      ASSERT_EQ(bind(server.get(), &name.any, to_socket_address(loopback_address(0), AF_INET, name)), 0);
      listen(server.get(), 1);
      const Address to = address_of(server);
      ASSERT_EQ(connect(client.get(), &name.any, to_socket_address(to, family, name)), 0);
      const Address from = address_of(client);
      EXPECT_EQ(owner_of_socket(transport, from, to), geteuid());
      EXPECT_EQ(listed_owner_of_socket(transport, from, to), geteuid());
      client = Descriptor();
      EXPECT_EQ(owner_of_socket(transport, from, to), std::nullopt);
    }
  }
}

}  // namespace
}  // namespace sidelink::node
