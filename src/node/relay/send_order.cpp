#include "node/relay/send_order.h"

#include <algorithm>

#include "base/random.h"
#include "node/io/routes.h"

namespace sidelink::node {
namespace {

constexpr ptrdiff_t kReach = 48;  // keeps the work in proportion to the batch

}  // namespace

void gather_by_address(std::span<relay::Send> sends) {
  std::array<uint32_t, 256> to_come{};  // by a hash of their addresses
  const auto count_of = [&](const Address& to) -> uint32_t& {
    return to_come[mix(words_of(to.ip).second + to.port) % to_come.size()];
  };
  for (const relay::Send& send : sends) ++count_of(send.to);
  for (auto place = sends.begin(); place != sends.end();) {
    const Address to = place++->to;
    if (--count_of(to) == 0) continue;
    const auto end = place + std::min(kReach, sends.end() - place);
    const auto next = std::find_if(place, end, [&](const relay::Send& each) {
      return each.to.port == to.port && words_of(each.to.ip) == words_of(to.ip);
    });
    if (next != end) std::rotate(place, next, next + 1);
  }
}

}  // namespace sidelink::node
