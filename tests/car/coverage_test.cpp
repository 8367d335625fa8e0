// A modem that takes datagrams while it has no coverage. Its carrier never sees them, and so bills none.
#include "car/common/config.h"
#include "support/known_bug.h"
#include "support/street.h"

namespace sidelink::test {
namespace {

// How far the sender's count of its uplinks is above its carrier's.
int64_t overbilled(Duration gap) {
  Street street;
  const Instant from = street.now() + 2s;
  int64_t carried = 0;
  street.route = [&, route = street.route](const Datagram& datagram) -> std::optional<Duration> {
    if (datagram.path != Datagram::Path::kToRelay || datagram.from != Street::address_of(kSender))
      return route(datagram);
    if (street.now() >= from && street.now() < from + gap) return std::nullopt;
    carried += static_cast<int64_t>(datagram.bytes.size() + car::Policy{}.overhead_bytes);
    return route(datagram);
  };
  street.run(5s);
  street.camera.on = false;
  street.run(20s);
  int64_t counted = 0;
  for (const auto& [row, bytes] : street.outcome().ledger) {
    if (std::get<CarId>(row) == kSender && std::get<Side>(row) == Side::kCar)
      counted += static_cast<int64_t>(bytes.first);
  }
  EXPECT_GT(counted, carried / 2);
  return counted - carried;
}

TEST(KnownBug, UplinksThatAModemTakesWithoutCoverageAreBilled) {
  EXPECT_LE(overbilled(0s), 0);
  const int64_t excess = overbilled(1s);
  known_bug([&] { EXPECT_LE(excess, 0); });
}

}  // namespace
}  // namespace sidelink::test
