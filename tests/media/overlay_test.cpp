#include "media/display/overlay.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "media/picture/repeat_detector.h"

namespace sidelink::media {
namespace {

// No sample has a value that the overlay draws with.
Picture noise(PictureSize size, Entropy& entropy) {
  Picture picture(size);
  for (uint8_t& sample : picture.bytes()) sample = static_cast<uint8_t>(80 + entropy.next() % 32);
  return picture;
}

TEST(Overlay, LeavesTheWindowAsItWasAndNothingOutsideIt) {
  SeededEntropy entropy(20);
  const auto below = [&](int limit) { return static_cast<uint16_t>(entropy.next() % (limit / 2) * 2); };
  for (int trial = 0; trial < 200; ++trial) {
    const PictureSize size{16 + below(400), 16 + below(300)};
    Window window{below(size.width), below(size.height)};
    window.width = 2 + below(size.width - window.x);
    window.height = 2 + below(size.height - window.y);
    const Picture before = noise(size, entropy);
    Picture after = before;
    draw_overlay(after, {{static_cast<uint16_t>(size.width), static_cast<uint16_t>(size.height), window,
                          Narrowing::kLoss}});
    for (int plane = 0; plane < Picture::kPlanes; ++plane) {
      const int step = plane == 0 ? 1 : 2;
      for (int y = 0; y < size.height; y += step) {
        for (int x = 0; x < size.width; x += step) {
          const bool inside =
              x >= window.x && x < window.x + window.width && y >= window.y && y < window.y + window.height;
          ASSERT_EQ(after.row(plane, y / step)[x / step] == before.row(plane, y / step)[x / step], inside)
              << "trial " << trial << " at " << x << ", " << y;
        }
      }
    }
  }
}

TEST(Overlay, AWindowOfAnotherPictureShowsNothing) {
  SeededEntropy entropy(21);
  Picture picture = noise({320, 180}, entropy);
  mask(picture, {1280, 720, {64, 64, 128, 64}});
  EXPECT_EQ(std::count(picture.row(0, 0), picture.row(1, 0), kMask.y), 320 * 180);
}

TEST(Overlay, SaysWhyAndKeepsItsWordsToTheEdges) {
  SeededEntropy entropy(22);
  const Picture before = noise({1280, 720}, entropy);
  const auto drawn = [&](const Overlay& overlay) {
    Picture picture = before;
    draw_overlay(picture, overlay);
    return picture;
  };
  const Window window{448, 384, 384, 64};
  EXPECT_NE(pixel_hash(drawn({{1280, 720, window, Narrowing::kLoss}})),
            pixel_hash(drawn({{1280, 720, window, Narrowing::kSharedChannel}})));
  const Picture labelled = drawn({.caption = "CAR 17, 42 m AHEAD", .warning = std::string(300, 'W')});
  EXPECT_TRUE(std::equal(before.row(0, 48), before.row(0, 672), labelled.row(0, 48)));
  EXPECT_NE(labelled.row(0, 0)[0], before.row(0, 0)[0]);
  EXPECT_NE(labelled.row(0, 719)[0], before.row(0, 719)[0]);
  EXPECT_NE(pixel_hash(lost_view({256, 144}, "CHANNEL FULL")), pixel_hash(lost_view({256, 144})));
}

TEST(RepeatDetector, OnePictureFor200MsIsFrozenAndOneChangedBitIsNot) {
  Picture picture({64, 48});
  RepeatDetector detector;
  EXPECT_FALSE(detector.frozen(picture, Instant{1s}));
  EXPECT_FALSE(detector.frozen(picture, Instant{1199ms}));
  EXPECT_TRUE(detector.frozen(picture, Instant{1200ms}));
  picture.bytes().back() ^= 1;
  EXPECT_FALSE(detector.frozen(picture, Instant{1233ms}));
}

}  // namespace
}  // namespace sidelink::media
