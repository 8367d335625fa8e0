#include "media/codec/layout.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace sidelink::media {
namespace {

// Sizes are given for a picture of 1280 by 720, and are scaled to others.
constexpr PictureSize kModel{1280, 720};
constexpr int kBandHeight = 96;
constexpr std::array<PictureSize, 10> kNarrowWindows{{{192, 64},
                                                      {256, 64},
                                                      {320, 64},
                                                      {384, 64},
                                                      {512, 64},
                                                      {640, 80},
                                                      {768, 80},
                                                      {896, 96},
                                                      {1088, 96},
                                                      {1280, 96}}};
// How far the wider windows reach above and below the band. The road is worth more than the sky.
struct Reach {
  int above;
  int below;
};
constexpr std::array<Reach, 7> kReaches{
    {{0, 48}, {48, 48}, {48, 144}, {144, 144}, {144, 288}, {288, 288}, {288, 720}}};
constexpr int kTileHeight = 144;
constexpr double kFirstTileShare = 0.375;  // of the band
// A thinner tile would be all edge, and so be predicted badly.
constexpr int kLengthMin = 2 * kBlockSide;
// Cars stand on the road, below the point at which it vanishes. So a window's middle is this much lower.
constexpr double kDropShare = 0.012;

// What a hard picture needs. A narrow window has only the busiest part, and often an old reference.
constexpr double kBandBytesShare = 0.2;    // of a frame at the full rate
constexpr double kNarrowBytesShare = 0.3;  // the same for a band's worth of narrower windows
constexpr double kWholeBytesShare = 0.9;
// A tile's bytes for its area, against those of the road.
constexpr double kBandWeight = 2.6;
constexpr double kSkyWeight = 0.8;
constexpr Horizon kTypicalHorizon{0.5, 0.55};

int whole_blocks(double pixels) { return kBlockSide * static_cast<int>(std::lround(pixels / kBlockSide)); }

int scaled(int length, int side, int model_side) {
  return length == 0 ? 0 : std::max(kLengthMin, whole_blocks(1.0 * length * side / model_side));
}

// A stretch of rows or columns.
struct Span {
  int first;
  int end;
};

// A span that lies against the far edge also takes any part of a macroblock that is left there.
Span centred(double share, int length, int side) {
  const int aligned_side = side / kBlockSide * kBlockSide;
  const int kept = std::min(length, aligned_side);
  const int first = std::clamp(whole_blocks(share * side - kept / 2.0), 0, aligned_side - kept);
  return {first, first + kept == aligned_side ? side : first + kept};
}

Span rows_around(Horizon horizon, int model_height, PictureSize size) {
  const int height = scaled(model_height, size.height, kModel.height);
  return centred(horizon.y + kDropShare, height, size.height);
}

Span band_rows(PictureSize size, Horizon horizon) { return rows_around(horizon, kBandHeight, size); }

Window window_of(Span columns, Span rows) {
  return {static_cast<uint16_t>(columns.first), static_cast<uint16_t>(rows.first),
          static_cast<uint16_t>(columns.end - columns.first), static_cast<uint16_t>(rows.end - rows.first)};
}

// The radio has nothing to do until the first tile is encoded. So that is only the end of the band that is
// further from the horizon, which fills about two packets.
std::vector<Window> cut_band(Span rows, PictureSize size, Horizon horizon) {
  const int width = whole_blocks(kFirstTileShare * size.width);
  if (width < kLengthMin) return {window_of({0, size.width}, rows)};
  const int cut = horizon.x >= 0.5 ? width : whole_blocks(size.width - width);
  const Window left = window_of({0, cut}, rows);
  const Window right = window_of({cut, size.width}, rows);
  return horizon.x >= 0.5 ? std::vector{left, right} : std::vector{right, left};
}

}  // namespace

std::vector<Window> window_ladder(PictureSize size, Horizon horizon) {
  std::vector<Window> ladder;
  const auto add = [&](Span columns, Span rows) {
    if (ladder.empty() || ladder.back() != window_of(columns, rows))
      ladder.push_back(window_of(columns, rows));
  };
  const auto rows_for = [&](int height) { return scaled(height, size.height, kModel.height); };
  for (const PictureSize narrow : kNarrowWindows)
    add(centred(horizon.x, scaled(narrow.width, size.width, kModel.width), size.width),
        rows_around(horizon, narrow.height, size));
  const Span band = band_rows(size, horizon);
  for (const Reach reach : kReaches) {
    const int end = band.end + rows_for(reach.below);
    add({0, size.width}, {std::max(0, band.first - rows_for(reach.above)),
                          end + kBlockSide > size.height ? size.height : end});
  }
  add({0, size.width}, {0, size.height});
  return ladder;
}

std::vector<Window> cut_into_tiles(Window window, PictureSize size, Horizon horizon) {
  if (window.width < size.width) return {window};
  const Span columns{0, size.width};
  const Span rows{window.y, window.y + window.height};
  Span band = band_rows(size, horizon);
  if (band.first - rows.first < kLengthMin) band.first = rows.first;
  if (rows.end - band.end < kLengthMin) band.end = rows.end;
  // A small picture is quick to encode, so it gains nothing from tiles that are lower than the model's.
  const int height = std::max(kTileHeight, scaled(kTileHeight, size.height, kModel.height));
  // What would be left over as a sliver goes with its neighbour.
  const auto next_height = [&](int left) { return left <= height + height / 3 ? left : height; };

  if (band.first == rows.first && band.end == rows.end) return {window};
  std::vector<Window> tiles = cut_band(band, size, horizon);
  for (Span done = band; done.first > rows.first || done.end < rows.end;) {
    if (const int above = next_height(done.first - rows.first); above > 0) {
      tiles.push_back(window_of(columns, {done.first - above, done.first}));
      done.first -= above;
    }
    if (const int below = next_height(rows.end - done.end); below > 0) {
      tiles.push_back(window_of(columns, {done.end, done.end + below}));
      done.end += below;
    }
  }
  return tiles;
}

Coverage coverage_of(Window window, PictureSize size, Narrowing cause) {
  Coverage coverage{static_cast<uint16_t>(size.width), static_cast<uint16_t>(size.height), window};
  if (!coverage.whole()) coverage.cause = cause;
  return coverage;
}

Window typical_window(PictureSize size, Horizon horizon, double bytes, double usual_bytes) {
  const std::vector<Window> ladder = window_ladder(size, horizon);
  const Span band = band_rows(size, horizon);
  const double band_area = 1.0 * size.width * (band.end - band.first);
  const auto share_needed = [&](Window window) {
    const double area = area_of(window);
    if (area < band_area) return std::min(kBandBytesShare, kNarrowBytesShare * area / band_area);
    return std::lerp(kBandBytesShare, kWholeBytesShare,
                     (area - band_area) / std::max(1.0, area_of(ladder.back()) - band_area));
  };
  size_t rung = 0;
  while (rung + 1 < ladder.size() && share_needed(ladder[rung + 1]) * usual_bytes <= bytes) ++rung;
  return ladder[rung];
}

TypicalCut typical_cut(double bytes, double usual_bytes, Narrowing cause) {
  const Window window = typical_window(kModel, kTypicalHorizon, bytes, usual_bytes);
  const std::vector<Window> tiles = cut_into_tiles(window, kModel, kTypicalHorizon);
  TypicalCut cut{.coverage = coverage_of(window, kModel, cause)};
  double total = 0;
  for (const Window tile : tiles) {
    const double area = 1.0 * area_of(tile) / kModel.width / kModel.height;
    const double weight = tile.y == tiles.front().y ? kBandWeight : tile.y < tiles.front().y ? kSkyWeight : 1;
    cut.pieces.push_back({area, weight * area});
    total += weight * area;
  }
  for (PieceShare& piece : cut.pieces) piece.bytes /= total;
  return cut;
}

}  // namespace sidelink::media
