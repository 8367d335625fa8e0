// A raw output against readers that are slow, paced, stalled or missing.
#include "node/car/display/raw_output.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <poll.h>

#include <fstream>
#include <future>

#include "base/descriptor.h"
#include "node/io/clock.h"
#include "support/known_bug.h"
#include "support/scratch_folder.h"

namespace sidelink::node {
namespace {

constexpr media::PictureSize kSize{256, 144};
constexpr size_t kBytes = 6 + 256 * 144 * 3 / 2;
constexpr char kRoad = 'r';

class RawOutputTest : public testing::Test {
 protected:
  void connect() {
    reader_ = Descriptor(::open(path_.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    for (std::string byte = " "; byte != "\n"; byte = read(1)) {
      ASSERT_FALSE(byte.empty());
    }
    ASSERT_FALSE(is_road(read(kBytes)));
  }

  // Less, if the stream ends.
  std::string read(size_t count) const {
    std::string bytes(count, 0);
    size_t got = 0;
    for (pollfd end{reader_.get(), POLLIN}; got < count && poll(&end, 1, 20'000) > 0;) {
      const ssize_t more = ::read(reader_.get(), &bytes[got], count - got);
      if (more == 0) break;
      got += std::max<ssize_t>(more, 0);
    }
    return bytes.substr(0, got);
  }

  static bool is_road(const std::string& picture) { return picture.back() == kRoad; }

  std::future<Delivery> show(Duration left) {
    media::Picture road(kSize);
    std::ranges::fill(road.bytes(), kRoad);
    const auto delivery = std::make_shared<std::promise<Delivery>>();
    const auto tell = [delivery](Delivery outcome, Instant) { delivery->set_value(outcome); };
    if (const Delivery now = screen_->show({.deadline = system_now() + left}, &road, tell);
        now != Delivery::kPending)
      tell(now, {});
    return delivery->get_future();
  }

  // The start of a road, after any lost views that were ahead of it.
  void begin_road() const {
    while (!is_road(read(1000))) read(kBytes - 1000);
  }

  ScratchFolder folder_;
  std::filesystem::path path_ = folder_.path() / "pipe";
  std::unique_ptr<Screen> screen_ = open_raw_output(path_, kSize).value();
  Descriptor reader_;
};

TEST_F(RawOutputTest, SaysWhatBecameOfEachPicture) {
  EXPECT_EQ(show(1h).get(), Delivery::kNoPlayer);
  connect();
  EXPECT_THAT(show(20ms).get(), testing::AnyOf(Delivery::kUnread, Delivery::kLate));
  std::future<Delivery> delivery = show(1h);
  begin_road();
  EXPECT_EQ(delivery.wait_for(10ms), std::future_status::timeout);
  read(kBytes - 1000);
  EXPECT_EQ(delivery.get(), Delivery::kTaken);
  delivery = show(1h);
  screen_->blank();
  EXPECT_EQ(delivery.get(), Delivery::kWithdrawn);
  delivery = show(1h);
  reader_ = Descriptor();
  EXPECT_EQ(delivery.get(), Delivery::kNoPlayer);
}

TEST_F(RawOutputTest, APictureThatCouldNotBeReadInTimeNeverEntersThePipe) {
  connect();
  for (int picture = 0; picture < 20; ++picture) {
    std::future<Delivery> delivery = show(screen_->handover_time() - 1us);
    EXPECT_EQ(delivery.wait_for(20s), std::future_status::ready);
    EXPECT_EQ(delivery.get(), Delivery::kLate);
  }
}

// It comes only between two pictures, as a reader that is paced by its screen may for seconds on end.
TEST_F(RawOutputTest, AReaderThatMissesEveryRoadIsToldThatTheViewIsLost) {
  connect();
  show(1h);
  begin_road();
  read(kBytes - 1000);
  for (const Instant until = system_now() + 200ms; system_now() < until;) show(20ms).wait();
  pollfd end{reader_.get(), POLLIN};
  for (int left = 100; left > 0 && poll(&end, 1, 10) == 0; --left) show(20ms).wait();
  ASSERT_EQ(poll(&end, 1, 0), 1);
  EXPECT_FALSE(is_road(read(kBytes)));
}

// A paced reader may come each time in the instant between one road and the next.
TEST_F(RawOutputTest, RoadsThatFollowEachOtherUnreadLeaveRoomForALostView) {
  connect();
  bool told = false;
  // On a busy machine, the lost view may have given way again before it is read.
  for (int tries = 0; tries < 10 && !told; ++tries) {
    std::future<Delivery> taken = show(1h);
    begin_road();
    read(kBytes - 1000);
    taken.wait();
    std::future<Delivery> missed = show(1h);
    std::this_thread::sleep_for(200ms);
    std::future<Delivery> next = show(1h);
    missed.wait();
    told = !is_road(read(kBytes));
    if (told) {
      begin_road();
      read(kBytes - 1000);
    }
    EXPECT_EQ(next.get(), Delivery::kTaken);
  }
  EXPECT_TRUE(told);
}

TEST_F(RawOutputTest, ARoadInWhichTheReaderStallsIsNeverCompleted) {
  connect();
  std::future<Delivery> delivery = show(1s);
  begin_road();
  EXPECT_EQ(delivery.get(), Delivery::kUnread);
  EXPECT_EQ(read(kBytes), "");
  connect();
}

using KnownBugOfRawOutputs = RawOutputTest;

TEST_F(KnownBugOfRawOutputs, AReaderThatPausesInsideAPictureFinishesItLate) {
  bool late = false;
  // A busy machine may lengthen the pause until the stream is cut.
  for (int tries = 0; tries < 20 && !late; ++tries) {
    connect();
    show(1s);
    const Instant deadline = system_now() + 1s;
    begin_road();
    std::this_thread::sleep_until(to_steady(deadline + 10ms));
    late = read(kBytes - 1000).size() == kBytes - 1000;
  }
  known_bug([&] { EXPECT_FALSE(late); });
}

TEST_F(RawOutputTest, APipeThatIsRemovedIsMadeAgainAndAFileInItsPlaceIsLeftAlone) {
  std::ofstream(folder_.path() / "file") << "mine";
  std::filesystem::rename(folder_.path() / "file", path_);
  std::this_thread::sleep_for(200ms);
  EXPECT_EQ(show(1h).get(), Delivery::kNoPlayer);
  EXPECT_EQ(std::filesystem::file_size(path_), 4U);
  std::filesystem::remove(path_);
  for (int left = 2000; left > 0 && !std::filesystem::is_fifo(path_); --left)
    std::this_thread::sleep_for(10ms);
  ASSERT_TRUE(std::filesystem::is_fifo(path_));
  connect();
}

}  // namespace
}  // namespace sidelink::node
