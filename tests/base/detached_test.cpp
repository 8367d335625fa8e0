#include "base/detached.h"

#include <gtest/gtest.h>
#include <openssl/err.h>

namespace sidelink {
namespace {

// A thread's own objects end before OpenSSL would clear up after it.
struct LastLook {
  ~LastLook() { has_state.set_value(ERR_peek_error() != 0); }
  std::promise<bool> has_state;
};

TEST(Detached, AThreadLeavesOpenSslNothingToFreeAfterItsAnswer) {
  const auto work = [] {
    thread_local LastLook look;
    ERR_raise(ERR_LIB_USER, 1);
    return look.has_state.get_future();
  };
  EXPECT_FALSE(run_detached(work).get().get());
}

}  // namespace
}  // namespace sidelink
