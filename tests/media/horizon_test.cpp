// Where the road is found to vanish, and the windows and tiles that are laid out around that point.
#include <gtest/gtest.h>

#include <cmath>

#include "base/random.h"
#include "media/codec/horizon_finder.h"
#include "media/codec/tile_format.h"
#include "media/sources/picture_source.h"

namespace sidelink::media {
namespace {

constexpr PictureSize kSize{640, 360};

struct Scene {
  Horizon horizon;
  double bend = 0;  // how far the road is to the side at a fiftieth of the picture below the horizon
  int ground = 90;  // grey levels
  int lines = 200;
};

// A flat road with three lines, under an empty sky.
Picture draw(const Scene& scene, SeededEntropy& entropy) {
  Picture picture(kSize);
  Bytes noise(kSize.width);
  for (int y = 0; y < kSize.height; ++y) {
    entropy.fill(noise);
    const double below = (y + 0.5) / kSize.height - scene.horizon.y;
    for (int x = 0; x < kSize.width; ++x) {
      double level = below > 0 ? scene.ground : 2 * scene.ground;
      for (const double side : {-2.2, -0.7, 0.8}) {
        const double line = scene.horizon.x + side * below + scene.bend * 0.02 / below;
        const double inside = (0.04 * below - std::abs((x + 0.5) / kSize.width - line)) * kSize.width;
        if (below > 0.01) level += (scene.lines - scene.ground) * std::clamp(0.5 + inside / 3, 0.0, 1.0);
      }
      picture.row(0, y)[x] = static_cast<uint8_t>(level + noise[x] % 7);
    }
  }
  return picture;
}

Horizon after_a_second(HorizonFinder& finder, const Scene& scene) {
  SeededEntropy entropy(1);
  const Picture picture = draw(scene, entropy);
  for (int n = 0; n < 30; ++n) finder.learn(picture);
  return finder.horizon();
}

TEST(HorizonFinder, FollowsTheRoadOverHillsByDayAndByNight) {
  for (const auto& [ground, lines] : {std::pair{90, 200}, {16, 40}}) {
    HorizonFinder finder;
    for (const Horizon truth : {Horizon{0.5, 0.57}, {0.55, 0.45}, {0.4, 0.3}, {0.45, 0.7}}) {
      const Horizon found = after_a_second(finder, {truth, 0, ground, lines});
      EXPECT_NEAR(found.x, truth.x, 0.035);
      EXPECT_NEAR(found.y, truth.y, 0.02);
    }
  }
}

TEST(HorizonFinder, LooksIntoABend) {
  for (const double bend : {-0.12, 0.12}) {
    HorizonFinder finder;
    const Horizon found = after_a_second(finder, {{0.5, 0.55}, bend});
    EXPECT_NEAR(found.x, 0.5 + bend, 0.08);
    EXPECT_NEAR(found.y, 0.55, 0.025);
  }
}

TEST(HorizonFinder, KeepsItsAnswerInFog) {
  HorizonFinder finder;
  const Scene fog{{0.2, 0.2}, 0, 90, 90};
  EXPECT_EQ(after_a_second(finder, fog).y, 0.5);
  after_a_second(finder, {{0.5, 0.65}});
  for (int second = 0; second < 5; ++second) EXPECT_NEAR(after_a_second(finder, fog).y, 0.65, 0.02);
}

TEST(HorizonFinder, IsNotLuredFromItsRowByAGableOverhead) {
  HorizonFinder finder;
  after_a_second(finder, {{0.5, 0.55}});
  Picture gable(kSize);
  for (int y = 0; y < 24; ++y) std::fill_n(gable.row(0, 50 + y) + 320 - 2 * y, 4 * y, 120);
  for (int n = 0; n < 150; ++n) finder.learn(gable);
  EXPECT_NEAR(finder.horizon().y, 0.55, 0.02);
}

TEST(HorizonFinder, FindsTheDrawnRoadsAmongItsTreesAndTraffic) {
  const auto road = open_pictures("road", {kSize}).value();
  HorizonFinder finder;
  for (int n = 0; n < 120; ++n) {
    finder.learn(*road->read().value());
    EXPECT_NEAR(finder.horizon().y, 0.52, 0.025) << n;
  }
}

void expect_tiles_to_fill(Window window, PictureSize size, Horizon horizon) {
  const std::vector<Window> tiles = cut_into_tiles(window, size, horizon);
  ASSERT_LE(tiles.size(), kTilesMax);
  Bytes frame;
  for (const Window tile : tiles) {
    ByteWriter(frame).put_bytes(write_piece({size, tile, {}}));
    const auto pieces = read_pieces(frame);
    ASSERT_TRUE(pieces) << pieces.error().message;
    ASSERT_EQ(pieces->back().tile, tile);
  }
  Window all = tiles.front();
  for (const Window tile : tiles) all = joined(all, tile);
  EXPECT_EQ(all, window);
}

TEST(Layout, EveryWindowOfAnyPictureHoldsTheHorizonAndIsCutIntoTilesThatFillIt) {
  SeededEntropy entropy(1);
  for (int i = 0; i < 2000; ++i) {
    const auto side = [&] { return 16 + 2 * static_cast<int>(entropy.next() % (i % 2 == 0 ? 2041 : 100)); };
    const PictureSize size{side(), side()};
    const Horizon horizon{entropy.next() % 101 / 100.0, entropy.next() % 101 / 100.0};
    SCOPED_TRACE(testing::Message() << size.width << "x" << size.height << " at " << horizon.x << ", "
                                    << horizon.y);
    const std::vector<Window> ladder = window_ladder(size, horizon);
    ASSERT_EQ(ladder.back(), whole_of(size));
    for (const Window window : ladder) {
      ASSERT_LE(std::abs(horizon.x * size.width - window.x - window.width / 2.0), window.width / 2.0);
      ASSERT_LE(std::abs(horizon.y * size.height - window.y - window.height / 2.0), window.height / 2.0);
      ASSERT_NO_FATAL_FAILURE(expect_tiles_to_fill(window, size, horizon));
    }
  }
}

TEST(Layout, ATypicalCutGrowsWithTheBytes) {
  double share_last = 0;
  for (const double bytes : {1'100, 2'200, 4'400, 8'800, 16'667}) {
    const TypicalCut cut = typical_cut(bytes, 16'667, Narrowing::kLoss);
    EXPECT_GT(cut.coverage.share(), share_last);
    share_last = cut.coverage.share();
    PieceShare sum;
    for (const PieceShare piece : cut.pieces) sum = {sum.area + piece.area, sum.bytes + piece.bytes};
    EXPECT_NEAR(sum.area, share_last, 1e-9);
    EXPECT_NEAR(sum.bytes, 1, 1e-9);
    EXPECT_EQ(cut.coverage.cause, bytes < 16'000 ? Narrowing::kLoss : Narrowing::kNone);
  }
  EXPECT_EQ(share_last, 1);
}

}  // namespace
}  // namespace sidelink::media
