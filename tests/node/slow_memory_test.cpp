// A raw output on a computer that is slow to give fresh memory, as a virtual machine is.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <climits>
#include <thread>

#include "base/descriptor.h"
#include "node/car/display/raw_output.h"
#include "node/io/clock.h"
#include "support/scratch_folder.h"

namespace {

std::atomic<int> pictures_left = INT_MAX;  // that get their memory at once

}  // namespace

// Takes the place of the C library's in this program. Only a picture's memory is asked to be in huge pages.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the library's names are reserved.
extern "C" int madvise(void* start, size_t size, int advice) noexcept {
  if (advice == MADV_HUGEPAGE && --pictures_left < 0)
    while (pictures_left < 0) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  return static_cast<int>(syscall(SYS_madvise, start, size, advice));
}

namespace sidelink::node {
namespace {

TEST(SlowMemory, ALostViewWaitsForNone) {
  const ScratchFolder folder;
  const media::Picture road(media::PictureSize{});
  std::unique_ptr<Screen> screen = open_raw_output(folder.path() / "pipe", road.size()).value();
  const Descriptor reader(open((folder.path() / "pipe").c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  pollfd end{reader.get(), POLLIN};

  std::atomic<int> taken = 0;
  // After the second road, the output may get the memory for a third, and has to draw its lost view anew.
  const auto receipt = [&](ViewTrouble, Instant) {
    if (taken == 1) {
      pictures_left = 1;
      screen->annotate({.lost_reason = "CAMERA SEES NOTHING"});
    }
    ++taken;
  };
  Bytes block(1 << 16);
  bool told = false;
  int shown = 0;
  for (const Instant until = system_now() + 20s; !told && system_now() < until; poll(&end, 1, 10)) {
    const int before = taken;
    if (before == shown && shown < 2 && !screen->show({.deadline = system_now() + 1h}, &road, receipt))
      ++shown;
    told = read(reader.get(), block.data(), block.size()) > 0 && before == 2;
  }
  pictures_left = INT_MAX;
  screen.reset();
  EXPECT_TRUE(told);
}

}  // namespace
}  // namespace sidelink::node
