// What it costs a sending thread to look at its link's queues.
#include "node/io/link_queue.h"

#include <gtest/gtest.h>
#include <net/if.h>
#include <sched.h>

#include <thread>

#include "node/io/links.h"

namespace sidelink::node {
namespace {

// By this thread's own time on a core, so that a busy machine changes nothing.
std::chrono::nanoseconds cost_of(const auto& work) {
  const auto used = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  };
  auto least = std::chrono::nanoseconds::max();
  for (int tries = 0; tries < 3; ++tries) {
    const auto before = used();
    work();
    least = std::min(least, used() - before);
  }
  return least;
}

TEST(LinkQueue, ReadsNoRoutesAfterAChange) {
  std::jthread([] {
    if (unshare(CLONE_NEWNET) != 0 || std::system("ip link add eth0 up type veth peer name far") != 0)
      GTEST_SKIP() << "cannot make an interface";
    ASSERT_EQ(std::system("seq 0 19999 | awk '{ print \"route add 10.0.\" int($1 / 256) \".\" $1 % 256, "
                          "\"dev eth0\" }' | ip -batch -"),
              0);
    LinkQueue queue(if_nametoindex("eth0"));
    const auto after_a_change = cost_of([&] {
      queue.note_changed(0, Instant{});
      queue.read();
    });
    EXPECT_LT(5 * after_a_change, cost_of([] { ASSERT_TRUE(Links::read()); }));
  }).join();
}

}  // namespace
}  // namespace sidelink::node
