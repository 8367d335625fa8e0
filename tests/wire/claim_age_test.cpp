#include <gtest/gtest.h>

#include "wire/sharing.h"

namespace sidelink::wire {
namespace {

TEST(Claim, NeverMakesAStreamOlderThanItIs) {
  for (Duration age = 0ms; age < 1s; age += 7ms) {
    Bytes bytes;
    ByteWriter out(bytes);
    put_claim(out, {.age = age});
    ByteReader in(bytes);
    const Duration heard = get_claim(in).age;
    EXPECT_LE(heard, age);
    EXPECT_GT(heard, age - 100ms);
  }
}

}  // namespace
}  // namespace sidelink::wire
