#include "node/relay/send_order.h"

#include <algorithm>

#include "node/io/routes.h"

namespace sidelink::node {
namespace {

constexpr ptrdiff_t kReach = 48;  // keeps the work in proportion to the batch

}  // namespace

void gather_by_address(std::span<relay::Send> sends) {
  for (auto place = sends.begin(); place != sends.end();) {
    const Address to = place++->to;
    const auto end = place + std::min(kReach, sends.end() - place);
    const auto next = std::find_if(place, end, [&](const relay::Send& each) {
      return each.to.port == to.port && words_of(each.to.ip) == words_of(to.ip);
    });
    if (next != end) std::rotate(place, next, next + 1);
  }
}

}  // namespace sidelink::node
