// Where the road is found to vanish, and the band and tiles that are laid out around that row.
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

HorizonRows after(int seconds, HorizonFinder& finder, const Scene& scene, bool moving = true) {
  SeededEntropy entropy(1);
  Scene lighter = scene;
  lighter.ground += 5;
  lighter.lines += 5;
  const std::array pictures{draw(scene, entropy), draw(lighter, entropy)};
  for (int n = 0; n < 30 * seconds; ++n) finder.learn(pictures[moving ? n / 30 % 2 : 0]);
  return finder.rows();
}

bool holds(HorizonRows rows, double row) { return rows.top - 0.06 < row && row < rows.bottom + 0.06; }
bool is_sure_of(HorizonRows rows, double row, double margin = 0.045) {
  return std::abs(rows.top - row) < margin && std::abs(rows.bottom - row) < margin;
}

TEST(HorizonFinder, BeginsUnsureAndClosesInByDayByNightAndOnABend) {
  for (const Scene& scene :
       {Scene{{0.5, 0.57}}, Scene{{0.4, 0.3}, 0, 16, 40}, Scene{{0.45, 0.7}}, Scene{{0.5, 0.45}, 0.12}}) {
    HorizonFinder finder;
    EXPECT_GT(finder.rows().bottom - finder.rows().top, 0.45);
    for (int second = 0; second < 6; ++second) EXPECT_TRUE(holds(after(1, finder, scene), scene.horizon.y));
    EXPECT_TRUE(is_sure_of(finder.rows(), scene.horizon.y, scene.ground < 20 ? 0.09 : 0.045))
        << scene.horizon.y;
  }
}

TEST(HorizonFinder, FogTeachesItNothing) {
  HorizonFinder finder;
  const Scene fog{{0.2, 0.2}, 0, 90, 90};
  EXPECT_EQ(after(2, finder, fog), HorizonFinder().rows());
  after(6, finder, {{0.5, 0.65}});
  EXPECT_TRUE(is_sure_of(after(5, finder, fog), 0.65));
}

TEST(HorizonFinder, ASteepHillWidensItWithinASecondAndAHairpinLeavesNoMark) {
  HorizonFinder finder;
  after(180, finder, {{0.5, 0.6}});
  for (const int seconds : {1, 2}) {
    const HorizonRows rows = after(seconds, finder, {{0.5, 0.32}});
    EXPECT_TRUE(holds(rows, 0.6) && holds(rows, 0.32));
  }
  EXPECT_TRUE(is_sure_of(after(4, finder, {{0.5, 0.6}}), 0.6));
}

TEST(HorizonFinder, ALongSlopeOnlyWidensIt) {
  HorizonFinder finder;
  after(40, finder, {{0.5, 0.6}});
  const HorizonRows rows = after(13, finder, {{0.5, 0.32}});
  EXPECT_TRUE(holds(rows, 0.6) && holds(rows, 0.32));
}

TEST(HorizonFinder, AHairpinLeavesNoMarkOnAShortHistory) {
  HorizonFinder finder;
  after(40, finder, {{0.5, 0.6}});
  after(3, finder, {{0.5, 0.32}});
  EXPECT_TRUE(is_sure_of(after(4, finder, {{0.5, 0.6}}), 0.6));
}

TEST(HorizonFinder, ACarThatStandsForMinutesDoesNotForgetTheRoad) {
  HorizonFinder finder;
  after(90, finder, {{0.5, 0.6}});
  EXPECT_NEAR(after(300, finder, {{0.5, 0.3}}, false).bottom, 0.6, 0.045);
  EXPECT_TRUE(is_sure_of(after(4, finder, {{0.5, 0.6}}), 0.6));
}

TEST(HorizonFinder, BeginsWithWhatItRemembersAndSoonNoticesACameraThatWasMoved) {
  HorizonFinder finder(HorizonRows{0.58, 0.62});
  EXPECT_TRUE(is_sure_of(after(1, finder, {{0.5, 0.6}}), 0.6));
  EXPECT_TRUE(holds(after(2, finder, {{0.5, 0.35}}), 0.35));
}

TEST(HorizonFinder, FindsTheDrawnRoadsAmongItsTreesAndTraffic) {
  const auto road = open_pictures("road", {kSize}).value();
  HorizonFinder finder;
  for (int n = 0; n < 150; ++n) {
    finder.learn(*road->read().value());
    EXPECT_TRUE(holds(finder.rows(), 0.52)) << n;
  }
  EXPECT_TRUE(is_sure_of(finder.rows(), 0.52));
}

TEST(Layout, EveryGradeOfAnyPictureCoversAllOfItAndKeepsTheHorizonSharp) {
  SeededEntropy entropy(1);
  for (int i = 0; i < 2000; ++i) {
    const auto side = [&] { return 16 + 2 * static_cast<int>(entropy.next() % (i % 2 == 0 ? 2041 : 100)); };
    const PictureSize size{side(), side()};
    const double horizon = static_cast<double>(entropy.next() % 101) / 100;
    SCOPED_TRACE(testing::Message() << size.width << "x" << size.height << " at " << horizon);
    const Window band = band_of(size, {horizon, horizon});
    ASSERT_LE(band.y, std::max(0.0, horizon - 66.0 / 720) * size.height);
    ASSERT_GE(band.y + band.height, std::min(1.0, horizon + 74.0 / 720) * size.height);
    for (const Grade grade : {kFull, kSoft, kSoftest}) {
      Bytes frame;
      int area = 0;
      const Sending sending{static_cast<double>(entropy.next() % 30'000), entropy.next() % 2 == 0};
      for (const Tile tile : cut_into_tiles(size, band, grade, sending)) {
        ASSERT_TRUE(!sending.by_rows || tile.window.y * size.width == area);
        ByteWriter(frame).put_bytes(write_piece({size, tile, {}}));
        const auto pieces = read_pieces(frame);
        ASSERT_TRUE(pieces) << pieces.error().message;
        ASSERT_EQ(pieces->back().tile, tile);
        const bool in_band = joined(tile.window, band).height < tile.window.height + band.height;
        ASSERT_FALSE(in_band && tile.halvings > 0);
        area += area_of(tile.window);
      }
      ASSERT_EQ(area, area_of(whole_of(size)));
    }
  }
}

TEST(Layout, ATypicalCutIsReducedWithFewBytes) {
  for (const double bytes : {4'400, 16'667}) {
    const TypicalCut cut = typical_cut({bytes}, 16'667, Narrowing::kLoss);
    const bool full = bytes > 16'000;
    PieceShare sum;
    for (const PieceShare piece : cut.pieces) sum = {sum.area + piece.area, sum.bytes + piece.bytes};
    EXPECT_NEAR(sum.area, full ? 1 : 0.3, full ? 1e-9 : 0.05);
    EXPECT_NEAR(sum.bytes, 1, 1e-9);
    EXPECT_EQ(cut.coverage.cause, full ? Narrowing::kNone : Narrowing::kLoss);
  }
}

TEST(Halving, ASpreadTileShrinksBackAndAnEnlargedOneKeepsItsSlopesAndItsPlace) {
  constexpr PictureSize kUneven{150, 140};
  Picture slope(kUneven);
  for (int plane = 0; plane < Picture::kPlanes; ++plane)
    for (int y = 0; y < slope.height(plane); ++y)
      for (int x = 0; x < slope.width(plane); ++x) slope.row(plane, y)[x] = static_cast<uint8_t>(x + y / 2);
  for (int halvings = 1; halvings <= kHalvingsMax; ++halvings) {
    const Tile tile{{16, 32, 128, 96}, halvings};
    Picture small, again, picture = slope;
    shrink(slope, tile, small);
    spread(small, tile, picture);
    shrink(picture, tile, again);
    EXPECT_EQ(pixel_hash(again), pixel_hash(small));
    enlarge(small, tile, picture);
    EXPECT_GT(psnr_db(slope, picture, {32, 48, 96, 64}), 48);
    EXPECT_EQ(picture.row(0, 31)[20], slope.row(0, 31)[20]);
  }
}

}  // namespace
}  // namespace sidelink::media
