// A raw output against readers that are slow, paced, stalled or missing.
#include "node/car/display/raw_output.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <poll.h>
#include <sys/resource.h>

#include <deque>
#include <fstream>
#include <future>

#include "base/descriptor.h"
#include "base/random.h"
#include "node/car/display/slots.h"
#include "node/io/clock.h"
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

  std::future<ViewTrouble> show(Duration left, uint8_t shade = kRoad) {
    media::Picture road(kSize);
    std::ranges::fill(road.bytes(), shade);
    const auto delivery = std::make_shared<std::promise<ViewTrouble>>();
    const auto tell = [delivery](ViewTrouble outcome, Instant) { delivery->set_value(outcome); };
    if (const auto now = screen_->show({.deadline = system_now() + left}, &road, tell)) tell(*now, {});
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
  EXPECT_EQ(show(1h).get(), ViewTrouble::kNoPlayer);
  connect();
  EXPECT_THAT(show(20ms).get(), testing::AnyOf(ViewTrouble::kSlowPlayer, ViewTrouble::kLate));
  std::future<ViewTrouble> delivery = show(1h);
  begin_road();
  EXPECT_EQ(delivery.wait_for(10ms), std::future_status::timeout);
  read(kBytes - 1000);
  EXPECT_EQ(delivery.get(), kShown);
  delivery = show(1h);
  screen_->blank();
  EXPECT_THROW(delivery.get(), std::future_error);  // It is withdrawn, with no answer.
  delivery = show(1h);
  reader_ = Descriptor();
  EXPECT_EQ(delivery.get(), ViewTrouble::kNoPlayer);
}

TEST_F(RawOutputTest, APictureThatCouldNotBeReadInTimeNeverEntersThePipe) {
  connect();
  for (int picture = 0; picture < 20; ++picture) {
    std::future<ViewTrouble> delivery = show(1ms + Duration(kBytes / 1200) - 1us);
    EXPECT_EQ(delivery.wait_for(20s), std::future_status::ready);
    EXPECT_EQ(delivery.get(), ViewTrouble::kLate);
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
    std::future<ViewTrouble> taken = show(1h);
    begin_road();
    read(kBytes - 1000);
    taken.wait();
    std::future<ViewTrouble> missed = show(1h);
    std::this_thread::sleep_for(200ms);
    std::future<ViewTrouble> next = show(1h);
    missed.wait();
    told = !is_road(read(kBytes));
    if (told) {
      begin_road();
      read(kBytes - 1000);
    }
    EXPECT_EQ(next.get(), kShown);
  }
  EXPECT_TRUE(told);
}

TEST_F(RawOutputTest, ARoadInWhichTheReaderStallsIsNeverCompleted) {
  connect();
  std::future<ViewTrouble> delivery = show(1s);
  begin_road();
  EXPECT_EQ(delivery.get(), ViewTrouble::kSlowPlayer);
  EXPECT_EQ(read(kBytes), "");
  connect();
}

TEST_F(RawOutputTest, APipesReaderKeepsItsPicturesInAShortageOfDescriptors) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizers' own checks need descriptors";
#endif
  connect();
  pollfd end{reader_.get(), POLLIN};
  ASSERT_EQ(poll(&end, 1, 20'000), 1);  // a lost view, which it will be unable to take back
  rlimit usual{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &usual), 0);
  const rlimit none{3, usual.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &none), 0);
  std::future<ViewTrouble> answer = show(1h);
  answer.wait_for(50ms);
  read(kBytes);
  const std::string picture = read(kBytes);
  const ViewTrouble unread = show(40ms).get();
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &usual), 0);
  ASSERT_EQ(picture.size(), kBytes);
  EXPECT_TRUE(is_road(picture));
  EXPECT_EQ(answer.get(), kShown);
  EXPECT_NE(unread, kShown);
}

TEST_F(RawOutputTest, AReaderThatKeepsPausingInsidePicturesGetsNoRoadsUntilItStops) {
  connect();
  int late = 0;
  for (int picture = 0; picture < 10; ++picture) {
    show(30ms);
    std::this_thread::sleep_for(5ms);
    const bool road = is_road(read(1000));
    std::this_thread::sleep_for(60ms);
    if (read(kBytes - 1000).empty())
      connect();  // The stream was cut.
    else if (road)
      ++late;
  }
  EXPECT_LE(late, 2);
  bool road = false;
  for (int left = 100; left > 0 && !road; --left) {
    show(30ms);
    std::this_thread::sleep_for(5ms);
    road = is_road(read(kBytes));
  }
  EXPECT_TRUE(road);
}

// A busy machine may now and then hold the output up for that long too.
TEST_F(RawOutputTest, AReaderThatPausesPastTheDeadlineCannotFinishThePicture) {
  int late = 0;
  for (int tries = 0; tries < 5; ++tries) {
    reader_ = Descriptor();
    connect();
    show(1s);
    const Instant deadline = system_now() + 1s;
    begin_road();
    std::this_thread::sleep_until(to_steady(deadline + 10ms));
    late += read(kBytes - 1000).size() == kBytes - 1000;
  }
  EXPECT_LE(late, 2);
}

TEST_F(RawOutputTest, APipeThatIsRemovedIsMadeAgainAndAFileInItsPlaceIsLeftAlone) {
  std::ofstream(folder_.path() / "file") << "mine";
  std::filesystem::rename(folder_.path() / "file", path_);
  std::this_thread::sleep_for(200ms);
  EXPECT_EQ(show(1h).get(), ViewTrouble::kNoPlayer);
  EXPECT_EQ(std::filesystem::file_size(path_), 4U);
  std::filesystem::remove(path_);
  for (int left = 2000; left > 0 && !std::filesystem::is_fifo(path_); --left)
    std::this_thread::sleep_for(10ms);
  ASSERT_TRUE(std::filesystem::is_fifo(path_));
  connect();
}

class SlotsTest : public RawOutputTest {
 protected:
  // Returns once it has been told that the view is lost.
  void SetUp() override {
    for (int left = 2000; left > 0 && !(display_ = SlotBorrower::connect(path_)); --left)
      std::this_thread::sleep_for(10ms);
    const Loan first = next(display_.value()).value();
    ASSERT_EQ(first.deadline, kNever);
    display_->give_back(first, true, system_now());
  }

  static Result<Loan> next(SlotBorrower& display) {
    pollfd end{display.descriptor(), POLLIN};
    poll(&end, 1, 20'000);
    return display.borrow().map([](const std::optional<Loan>& loan) { return loan.value(); });
  }

  Loan next_road() {
    for (;;) {
      const Loan loan = next(*display_).value();
      if (loan.deadline != kNever) return loan;
      display_->give_back(loan, true, system_now());
    }
  }

  Result<SlotBorrower> display_;
};

TEST_F(SlotsTest, ThePictureCountsAsItsDisplaySaysAndNeedsNoAllowance) {
  for (const bool shown : {true, false}) {
    std::future<ViewTrouble> answer = show(1us);
    const Loan loan = next_road();
    EXPECT_EQ(answer.wait_for(10ms), std::future_status::timeout);
    display_->give_back(loan, shown, system_now());
    EXPECT_EQ(answer.get(), shown ? kShown : ViewTrouble::kSlowPlayer);
  }
  std::future<ViewTrouble> answer = show(1h);
  display_ = {};
  EXPECT_EQ(answer.get(), ViewTrouble::kNoPlayer);
}

TEST_F(SlotsTest, ABorrowedPictureNeverChangesAndTheCarNeverWaits) {
  SeededEntropy draw(1);
  std::deque<std::pair<Loan, uint8_t>> held;
  int dropped = 0;
  for (int picture = 0; picture < 1000; ++picture) {
    const auto shade = static_cast<uint8_t>(picture);
    if (show(1h, shade).wait_for(0s) == std::future_status::ready)
      ++dropped;
    else
      held.emplace_back(next_road(), shade);
    if (held.empty() || draw.next() % 3 == 0) continue;
    std::swap(held.front(), held[draw.next() % held.size()]);
    const media::Picture pixels = display_->picture_of(held.front().first);
    ASSERT_EQ(std::ranges::count(pixels.bytes(), held.front().second), std::ssize(pixels.bytes()));
    display_->give_back(held.front().first, true, system_now());
    held.pop_front();
  }
  EXPECT_THAT(dropped, testing::AllOf(testing::Gt(100), testing::Lt(990)));
}

TEST_F(SlotsTest, ACanvasIsLentAsItIsAndNoOtherPictureGetsItsSlot) {
  std::shared_ptr<media::Picture> canvas = screen_->canvas(kSize);
  ASSERT_NE(canvas, nullptr);
  std::ranges::fill(canvas->bytes(), 7);
  show(1h);
  next_road();
  screen_->show({.deadline = system_now() + 1h}, canvas.get(), [](ViewTrouble, Instant) {});
  const media::Picture lent = display_->picture_of(next_road());
  canvas->bytes()[0] = 8;
  EXPECT_EQ(lent.bytes()[0], 8) << "it was copied";

  canvas.reset();
  canvas = screen_->canvas(kSize);
  std::ranges::fill(canvas->bytes(), 9);
  EXPECT_EQ(std::ranges::count(lent.bytes(), 7), std::ssize(lent.bytes()) - 1);
}

TEST_F(SlotsTest, ACanvasOutlastsItsDisplayAndIsCopiedForTheNext) {
  const std::shared_ptr<media::Picture> canvas = screen_->canvas(kSize);
  std::future<ViewTrouble> answer = show(1h);
  display_ = {};
  ASSERT_EQ(answer.get(), ViewTrouble::kNoPlayer);
  SetUp();
  std::ranges::fill(canvas->bytes(), 7);
  screen_->show({.deadline = system_now() + 1h}, canvas.get(), [](ViewTrouble, Instant) {});
  EXPECT_EQ(media::pixel_hash(display_->picture_of(next_road())), media::pixel_hash(*canvas));
}

TEST_F(SlotsTest, ASecondDisplayIsTurnedAwayAndSoIsOneThatReturnsWhatItWasNotLent) {
  SlotBorrower second = SlotBorrower::connect(path_).value();
  EXPECT_EQ(next(second).error().message, "the output has another reader");
  std::future<ViewTrouble> answer = show(1h);
  display_->give_back({.slot = kSlots}, true, system_now());
  EXPECT_EQ(answer.get(), ViewTrouble::kNoPlayer);
  connect();  // The pipe is free again.
}

TEST_F(SlotsTest, TheSocketIsMadeAgainForWhoeverMayReadThePipe) {
  namespace fs = std::filesystem;
  const fs::path socket = path_.string() + ".slots";
  fs::permissions(path_, fs::perms{0640});
  fs::remove(socket);
  display_ = {};
  SetUp();
  EXPECT_EQ(fs::status(socket).permissions(), fs::perms{0660});
}

}  // namespace
}  // namespace sidelink::node
