#include "media/codec/layout.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace sidelink::media {
namespace {

// Sizes are given for a picture of 1280 by 720, and are scaled to others.
constexpr PictureSize kModel{1280, 720};
// Things stand on the road, below the horizon, so the band reaches a little further down than up.
constexpr double kBandAbove = 76;
constexpr double kBandBelow = 84;
constexpr int kCoreHeight = 96;  // of the middle of the band, with which a full frame begins
// The other tiles of a frame with at least so many bytes. One with fewer has higher ones, since each tile
// costs about 120 bytes.
constexpr int kTileHeight = 96;
constexpr double kManyTilesBytes = 16'000;
// A thinner tile would be all edge, and so be predicted badly.
constexpr int kLengthMin = 2 * kBlockSide;

struct Halvings {
  int above;
  int below;
};
constexpr std::array<Halvings, 3> kHalvings{{{0, 0}, {2, 1}, {3, 2}}};  // for each grade
// Things have fewer pixels in a lower picture, so it is halved once less.
constexpr int kHalvedHeightMin = 540;
constexpr double kHalvingWork = 0.08;  // against the work of coding the same pixels

// A hard picture needs this share of a frame at the full rate to keep all of its resolution.
constexpr double kFullBytesShare = 0.6;
// A tile's bytes for its work, against those of the road.
constexpr double kBandWeight = 2.6;
constexpr double kSkyWeight = 0.8;
constexpr HorizonRows kTypicalHorizon{0.55, 0.55};

int whole_blocks(double pixels) { return kBlockSide * static_cast<int>(std::lround(pixels / kBlockSide)); }

int scaled(int rows, PictureSize size) {
  return std::max(kLengthMin, whole_blocks(1.0 * rows * size.height / kModel.height));
}

// A stretch of rows or columns.
struct Span {
  int first;
  int end;
};

Window window_of(Span columns, Span rows) {
  return {static_cast<uint16_t>(columns.first), static_cast<uint16_t>(rows.first),
          static_cast<uint16_t>(columns.end - columns.first), static_cast<uint16_t>(rows.end - rows.first)};
}

// It takes in any sliver that would be left at the picture's top or bottom.
Span without_slivers(Span rows, PictureSize size) {
  return {rows.first < kLengthMin ? 0 : rows.first,
          size.height - rows.end < kLengthMin ? size.height : rows.end};
}

// Into about equal parts, but for any that would be too thin.
std::vector<Span> divide(Span whole, double parts) {
  const int length = whole.end - whole.first;
  const int count =
      std::min(static_cast<int>(std::max(1L, std::lround(parts))), std::max(1, length / kLengthMin));
  const auto edge = [&](int part) {
    return part == count ? whole.end : whole.first + length / kBlockSide * part / count * kBlockSide;
  };
  std::vector<Span> spans;
  for (int part = 0; part < count && length > 0; ++part) spans.push_back({edge(part), edge(part + 1)});
  return spans;
}

// One thread encodes about as quickly as the radio sends, and a frame that pauses on the air meets more
// fades. So tiles hold a packet or two, and those with the most bytes for their time go first, to give the
// encoder a lead: the band's core, the road, and last the sky. See journal/roofline.md.
std::vector<Tile> cut_full(PictureSize size, Window band, Sending sending) {
  const int core_height = std::min<int>(scaled(kCoreHeight, size), band.height);
  const int core_first = band.y + (band.height - core_height) / 2 / kBlockSide * kBlockSide;
  const Span core = without_slivers({core_first, core_first + core_height}, size);
  const Span columns{0, size.width};
  const double many = std::min(1.0, sending.bytes / kManyTilesBytes);
  std::vector<Tile> tiles;
  const auto add_strips = [&](Span rows, double weight) {
    for (const Span strip : divide(rows, many * weight * (rows.end - rows.first) / scaled(kTileHeight, size)))
      tiles.push_back({window_of(columns, strip)});
  };
  if (sending.by_rows) {
    add_strips({0, core.first}, kSkyWeight);
    add_strips(core, 2);
    add_strips({core.end, size.height}, 1.4);
    return tiles;
  }
  // The radio waits for a packet's worth, and the middle of the road is the likeliest to fill one alone.
  std::vector<Span> parts = divide(columns, many * 4);
  if (parts.size() == 4) parts = {parts[1], parts[0], {parts[2].first, size.width}};
  for (const Span part : parts) tiles.push_back({window_of(part, core)});
  add_strips({core.end, size.height}, 1);
  const auto sky = std::ssize(tiles);
  add_strips({0, core.first}, 1);
  std::reverse(tiles.begin() + sky, tiles.end());
  return tiles;
}

// Those rows, from the top down.
std::vector<Tile> cut_graded(PictureSize size, Span rows, Span band, Grade grade) {
  std::vector<Tile> tiles;
  const auto add = [&](Span part, int halvings) {
    if (part.first == part.end) return;
    Tile tile{window_of({0, size.width}, part),
              halvings > 1 && size.height < kHalvedHeightMin ? halvings - 1 : halvings};
    while (tile.halvings > 0 && !check_size(tile.coded_size())) --tile.halvings;
    tiles.push_back(tile);
  };
  const int first = std::clamp(band.first, rows.first, rows.end);
  const int end = std::clamp(band.end, rows.first, rows.end);
  add({rows.first, first}, kHalvings[grade].above);
  add({first, end}, 0);
  add({end, rows.end}, kHalvings[grade].below);
  return tiles;
}

}  // namespace

Window band_of(PictureSize size, HorizonRows horizon) {
  const double scale = 1.0 * size.height / kModel.height;
  // Rounding to macroblocks must take no larger a share from a low picture.
  const double rounding = std::max(0.0, 1 - scale) * kBlockSide / 2;
  const double first = horizon.top * size.height - kBandAbove * scale - rounding;
  const double end = horizon.bottom * size.height + kBandBelow * scale + rounding;
  const int top = std::min(whole_blocks(first), (size.height - kBlockSide) / kBlockSide * kBlockSide);
  return window_of({0, size.width},
                   without_slivers({top, std::max(whole_blocks(end), kLengthMin + std::max(top, 0))}, size));
}

std::vector<Tile> cut_into_tiles(PictureSize size, Window band, Grade grade, Sending sending) {
  return grade == kFull ? cut_full(size, band, sending)
                        : cut_graded(size, {0, size.height}, {band.y, bottom_of(band)}, grade);
}

std::vector<Tile> cut_softest(PictureSize size, Window band, std::span<const Tile> left) {
  std::vector<Tile> tiles;
  std::vector<Span> runs;  // of rows of which nothing has gone
  std::vector<Tile> ordered(left.begin(), left.end());
  std::ranges::stable_sort(ordered, {}, [](Tile tile) { return tile.window.y; });
  for (const Tile tile : ordered) {
    const Span rows{tile.window.y, bottom_of(tile.window)};
    int width = 0;
    for (const Tile beside : left) width += beside.window.y == rows.first ? beside.window.width : 0;
    if (width < size.width)
      tiles.push_back(tile);
    else if (!runs.empty() && runs.back().end >= rows.first)
      runs.back().end = rows.end;
    else
      runs.push_back(rows);
  }
  for (const Span rows : runs)
    std::ranges::copy(cut_graded(size, rows, {band.y, bottom_of(band)}, kSoftest), std::back_inserter(tiles));
  return tiles;
}

Coverage coverage_of(Window sharp, PictureSize size, Narrowing cause) {
  Coverage coverage{static_cast<uint16_t>(size.width), static_cast<uint16_t>(size.height), sharp};
  if (!coverage.whole()) coverage.cause = cause;
  return coverage;
}

void soften(Picture& picture, Window sharp) {
  Picture small;
  const Span rows{sharp.y / 2 * 2, (sharp.y + sharp.height + 1) / 2 * 2};
  for (const Tile tile : cut_graded(picture.size(), {0, picture.height()}, rows, kSoftest)) {
    if (tile.halvings == 0) continue;
    shrink(picture, tile, small);
    enlarge(small, tile, picture);
  }
}

Grade typical_grade(double bytes, double usual_bytes) {
  return bytes < kFullBytesShare * usual_bytes ? kSoftest : kFull;
}

double work_of(Tile tile, PictureSize size) {
  const double coded = tile.halvings == 0 ? 1 : kHalvingWork + std::exp2(-2 * tile.halvings);
  return coded * area_of(tile.window) / area_of(whole_of(size));
}

TypicalCut typical_cut(Sending sending, double usual_bytes, Narrowing cause) {
  const Window band = band_of(kModel, kTypicalHorizon);
  const Grade grade = typical_grade(sending.bytes, usual_bytes);
  TypicalCut cut{.coverage = coverage_of(grade == kFull ? whole_of(kModel) : band, kModel, cause)};
  double total = 0;
  for (const Tile tile : cut_into_tiles(kModel, band, grade, sending)) {
    const int end = tile.window.y + tile.window.height;
    const double weight = tile.window.y < band.y ? kSkyWeight : end > band.y + band.height ? 1 : kBandWeight;
    const double work = work_of(tile, kModel);
    cut.pieces.push_back({work, weight * work, 1.0 * end / kModel.height});
    total += weight * work;
  }
  for (PieceShare& piece : cut.pieces) piece.bytes /= total;
  return cut;
}

}  // namespace sidelink::media
