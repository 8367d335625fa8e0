#include "media/display/overlay.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace sidelink::media {
namespace {

// No sample has a value that the overlay draws with.
Picture noise(PictureSize size, Entropy& entropy) {
  Picture picture(size);
  for (uint8_t& sample : picture.bytes()) sample = static_cast<uint8_t>(80 + entropy.next() % 32);
  return picture;
}

TEST(Overlay, MarksTheBandsEdgesAndHidesNothingOfTheRoad) {
  SeededEntropy entropy(20);
  const Picture before = noise({1280, 720}, entropy);
  Picture after = before;
  draw_overlay(after, {{1280, 720, {0, 320, 1280, 160}, Narrowing::kLoss}});
  for (int y = 40; y < 720; ++y) {
    const bool edge = y / 2 == 159 || y / 2 == 240;
    ASSERT_TRUE(std::equal(before.row(0, y) + 20, before.row(0, y) + 1260, after.row(0, y) + 20)) << y;
    ASSERT_EQ(after.row(0, y)[0] != before.row(0, y)[0], edge) << y;
    ASSERT_EQ(std::equal(before.row(2, y / 2) + 20, before.row(2, y / 2) + 600, after.row(2, y / 2) + 20),
              !edge);
  }
  EXPECT_EQ(after.row(0, 0)[1279], kSlate.y);
}

TEST(Overlay, EnlargedWordsCanBeReadAtAThirdOfTheDemosSize) {
  Picture picture({960, 540});
  draw_overlay(picture, {.coverage = {960, 540, {0, 240, 960, 120}, Narrowing::kLoss}, .enlargement = 2});
  int rows_of_letters = 0;
  for (int y = 0; y < 200; ++y)
    rows_of_letters += std::count(picture.row(0, y), picture.row(0, y) + 960, kWhite) > 0 ? 1 : 0;
  EXPECT_GE(rows_of_letters / 3, 9);
}

TEST(Overlay, AnyCoverageIsSafeToDrawOnAnyPicture) {
  SeededEntropy entropy(21);
  const auto below = [&](int limit) { return static_cast<uint16_t>(entropy.next() % limit); };
  for (int trial = 0; trial < 200; ++trial) {
    const auto width = static_cast<uint16_t>(16 + 2 * below(200));
    const auto height = static_cast<uint16_t>(16 + 2 * below(150));
    const Picture before = noise({width + trial % 2 * 2, height}, entropy);
    Picture after = before;
    draw_overlay(after, {{width, height, {below(400), below(300), below(16), below(300)}}});
    EXPECT_NE(pixel_hash(after), pixel_hash(before));
  }
}

TEST(SteadyMarking, OutlastsFullFramesAndOtherCausesForTwoSeconds) {
  const Coverage lossy{1280, 720, {0, 320, 1280, 160}, Narrowing::kLoss};
  const Coverage shared{1280, 720, lossy.window, Narrowing::kSharedChannel};
  SteadyMarking marking;
  Instant now{1h};
  EXPECT_TRUE(marking.of({}, now).whole());
  for (int n = 0; n < 100; ++n)
    EXPECT_EQ(marking.of(std::array{lossy, Coverage{}, shared}[n % 3], now += 300ms), lossy);
  EXPECT_EQ(marking.of(shared, now += 2s), shared);
  EXPECT_TRUE(marking.of({}, now += 2s).whole());
}

TEST(SteadyMarking, LastsTwoSecondsFromTheFirstPictureThatIsShownWithIt) {
  const Coverage lossy{1280, 720, {0, 320, 1280, 160}, Narrowing::kLoss};
  SteadyMarking marking;
  const auto show_whole = [&](Instant at) {
    const Coverage drawn = marking.of({}, at);
    marking.note_shown(at, at);
    return drawn;
  };
  const Instant missed{1h};
  marking.of(lossy, missed);
  for (const Duration later : {1500ms, 2500ms, 3400ms}) EXPECT_EQ(show_whole(missed + later), lossy);
  EXPECT_TRUE(show_whole(missed + 3500ms).whole());
  marking.of(lossy, missed + 10s);
  for (const Duration later : {12000ms, 12100ms}) EXPECT_TRUE(show_whole(missed + later).whole());
}

TEST(SteadyMarking, LastsTwoSecondsFromWhenALatePictureReachedTheScreen) {
  const Coverage lossy{1280, 720, {0, 320, 1280, 160}, Narrowing::kLoss};
  SteadyMarking marking;
  const Instant deadline{1h};
  marking.of(lossy, deadline);
  marking.note_shown(deadline, deadline + 800ms);
  EXPECT_EQ(marking.of({}, deadline + 2700ms), lossy);
  EXPECT_TRUE(marking.of({}, deadline + 2800ms).whole());
}

TEST(SteadyMarking, ComesOnceAndLastsWhateverIsMissedAndHoweverLateReceiptsAre) {
  const Coverage lossy{1280, 720, {0, 320, 1280, 160}, Narrowing::kLoss};
  const auto time_of = [](int frame) { return Instant{1h} + frame * 33ms; };
  for (int missed = 0; missed < 70; ++missed)
    for (const int receipt_after : {0, 1, 3}) {
      SteadyMarking marking;
      std::string screen;
      for (int n = 0; n < 200; ++n) {
        const bool marked = !marking.of(n == 0 ? lossy : Coverage{}, time_of(n)).whole();
        if (n >= missed) screen += marked ? 'M' : '.';
        if (const int shown = n - receipt_after; shown >= missed)
          marking.note_shown(time_of(shown), time_of(shown));
      }
      const size_t end = screen.find('.');
      ASSERT_TRUE(end >= 60 && end < 66 && screen.rfind('M') < end) << missed << " " << screen;
    }
}

TEST(Overlay, SaysWhyAndKeepsItsWordsToTheEdges) {
  SeededEntropy entropy(22);
  const Picture before = noise({1280, 720}, entropy);
  const auto drawn = [&](const Overlay& overlay) {
    Picture picture = before;
    draw_overlay(picture, overlay);
    return picture;
  };
  const Window window{0, 320, 1280, 160};
  EXPECT_NE(pixel_hash(drawn({{1280, 720, window, Narrowing::kLoss}})),
            pixel_hash(drawn({{1280, 720, window, Narrowing::kSharedChannel}})));
  const Picture labelled = drawn({.caption = "CAR 17, 42 m AHEAD", .warning = std::string(300, 'W')});
  EXPECT_TRUE(std::equal(before.row(0, 48), before.row(0, 672), labelled.row(0, 48)));
  EXPECT_NE(labelled.row(0, 0)[0], before.row(0, 0)[0]);
  EXPECT_NE(labelled.row(0, 719)[0], before.row(0, 719)[0]);
  EXPECT_NE(pixel_hash(lost_view({256, 144}, "CHANNEL FULL")), pixel_hash(lost_view({256, 144})));
}

}  // namespace
}  // namespace sidelink::media
