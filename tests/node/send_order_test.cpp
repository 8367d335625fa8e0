#include "node/relay/send_order.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"

namespace sidelink::node {
namespace {

// Each letter is an address.
std::string gathered(std::string_view letters) {
  std::vector<relay::Send> sends;
  for (const char letter : letters) sends.push_back({.to = loopback_address(letter)});
  gather_by_address(sends);
  std::string out;
  for (const relay::Send& send : sends) out += static_cast<char>(send.to.port);
  return out;
}

TEST(SendOrder, MakesRunsInTheOrderInWhichTheyBegan) {
  EXPECT_EQ(gathered(""), "");
  EXPECT_EQ(gathered("cba"), "cba");
  EXPECT_EQ(gathered("bacbacbac"), "bbbaaaccc");
  EXPECT_EQ(gathered("aabxbaab"), "aaaabbbx");
}

TEST(SendOrder, LosesNothingAndKeepsTheOrderForEachAddress) {
  SeededEntropy entropy(1);
  for (uint64_t addresses = 1; addresses < 100; ++addresses) {
    std::vector<relay::Send> sends;
    for (uint32_t number = 0; number < 500; ++number)
      sends.push_back(
          {.to = loopback_address(entropy.next() % addresses), .charge = relay::Charge{.bytes = number}});
    const auto by_address = [&] {
      std::map<uint16_t, std::vector<uint32_t>> numbers;
      for (const relay::Send& send : sends) numbers[send.to.port].push_back(send.charge->bytes);
      return numbers;
    };
    const auto before = by_address();
    gather_by_address(sends);
    ASSERT_EQ(by_address(), before) << addresses;
  }
}

}  // namespace
}  // namespace sidelink::node
