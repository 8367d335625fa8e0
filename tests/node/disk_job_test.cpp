#include "node/relay/disk_job.h"

#include <gtest/gtest.h>

namespace sidelink::node {
namespace {

TEST(DiskJob, ADiskThatHangsHasOneTurnWaitingAndGetsTheNextOnceItIsBack) {
  EventLoop loop, disk;
  int prepared = 0, done = 0;
  DiskJob job(loop, disk, 1ms, [&] {
    ++prepared;
    return [&] { ++done; };
  });
  const auto turn = [&](EventLoop& each) {
    each.post([&] { each.stop(); });
    each.run();
  };
  for (int count = 0; count < 5; ++count) {
    job.hurry();
    turn(loop);
  }
  EXPECT_EQ(prepared, 1);
  turn(disk);
  EXPECT_EQ(done, 1);
  job.hurry();
  turn(loop);
  EXPECT_EQ(prepared, 2);
}

}  // namespace
}  // namespace sidelink::node
