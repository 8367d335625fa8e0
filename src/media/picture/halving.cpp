#include "media/picture/halving.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <type_traits>

namespace sidelink::media {
namespace {

// One row of the widest picture, and the padding of its coded size.
template <typename Sample>
using Line = std::array<Sample, 4096 + (2 << kHalvingsMax)>;

// Calls `work(factor, plane, window)` for each plane. The factor is a constant, so that loops are vectorised.
template <typename Work>
void for_each_plane(Tile tile, Work work) {
  SIDELINK_ASSERT(tile.halvings >= 1 && tile.halvings <= kHalvingsMax);
  for (int plane = 0; plane < Picture::kPlanes; ++plane) {
    const auto part = [&](uint16_t pixels) {
      return static_cast<uint16_t>(plane == 0 ? pixels : pixels / 2);
    };
    const Window window{part(tile.window.x), part(tile.window.y), part(tile.window.width),
                        part(tile.window.height)};
    if (tile.halvings == 1) work(std::integral_constant<int, 2>{}, plane, window);
    if (tile.halvings == 2) work(std::integral_constant<int, 4>{}, plane, window);
    if (tile.halvings == 3) work(std::integral_constant<int, 8>{}, plane, window);
  }
}

// The row at `kFactor` times its width, and 2 * kFactor times its brightness.
template <int kFactor>
void stretch(const uint8_t* row, int width, Line<uint16_t>& stretched) {
  Line<uint8_t> padded;
  padded[0] = row[0];
  std::copy_n(row, width, &padded[1]);
  padded[width + 1] = row[width - 1];
  for (int x = 0; x < width; ++x) {
    for (int phase = 0; phase < kFactor; ++phase) {
      const int offset = 2 * phase + 1 - kFactor;
      stretched[x * kFactor + phase] =
          static_cast<uint16_t>((2 * kFactor - std::abs(offset)) * padded[x + 1] +
                                std::abs(offset) * padded[offset < 0 ? x : x + 2]);
    }
  }
}

}  // namespace

void paste(const Picture& part, Window window, Picture& picture) {
  for (int plane = 0; plane < Picture::kPlanes; ++plane) {
    const int shift = plane == 0 ? 0 : 1;
    for (int y = 0; y < window.height >> shift; ++y)
      std::copy_n(part.row(plane, y), window.width >> shift,
                  picture.row(plane, (window.y >> shift) + y) + (window.x >> shift));
  }
}

void shrink(const Picture& picture, Tile tile, Picture& small) {
  if (small.size() != tile.coded_size()) small = Picture(tile.coded_size());
  for_each_plane(tile, [&](auto factor, int plane, Window window) {
    const int width = small.width(plane);
    const int paired = window.width / 2;
    Line<uint16_t> pairs;  // the sums of each two columns
    for (int y = 0; y < small.height(plane); ++y) {
      std::array<const uint8_t*, factor> rows;
      uint16_t last = 0;
      for (int line = 0; line < factor; ++line) {
        rows[line] = picture.row(plane, window.y + std::min(y * factor + line, window.height - 1)) + window.x;
        last += 2 * rows[line][window.width - 1];
      }
      for (int x = 0; x < paired; ++x) {
        uint16_t sum = 0;
        for (const uint8_t* row : rows) {
          uint16_t both = 0;
          std::memcpy(&both, row + sizeof both * x, sizeof both);
          sum += (both & 255) + (both >> 8);
        }
        pairs[x] = sum;
      }
      std::fill(pairs.begin() + paired, pairs.begin() + width * factor / 2, last);
      uint8_t* means = small.row(plane, y);
      for (int x = 0; x < width; ++x) {
        uint16_t sum = factor * factor / 2;
        for (int phase = 0; phase < factor / 2; ++phase) sum += pairs[x * (factor / 2) + phase];
        means[x] = static_cast<uint8_t>(sum / (factor * factor));
      }
    }
  });
}

void spread(const Picture& small, Tile tile, Picture& picture) {
  for_each_plane(tile, [&](auto factor, int plane, Window window) {
    const int width = small.width(plane);
    Line<uint8_t> line;
    for (int y = 0; y < window.height; ++y) {
      const uint8_t* row = small.row(plane, y / factor);
      if (y % factor == 0)
        for (int x = 0; x < width; ++x)
          for (int phase = 0; phase < factor; ++phase) line[x * factor + phase] = row[x];
      std::copy_n(line.begin(), window.width, picture.row(plane, window.y + y) + window.x);
    }
  });
}

void enlarge(const Picture& small, Tile tile, Picture& picture) {
  for_each_plane(tile, [&](auto factor, int plane, Window window) {
    constexpr int kWhole = 2 * factor;
    std::array<Line<uint16_t>, 2> lines;  // the rows of `small` on each side, by their parity
    stretch<factor>(small.row(plane, 0), small.width(plane), lines[1]);
    int stretched = -1;
    for (int y = 0; y < window.height; ++y) {
      const int place = 2 * y + 1 + factor;
      const int below = place / kWhole;
      if (stretched < below)
        stretch<factor>(small.row(plane, std::min(stretched = below, small.height(plane) - 1)),
                        small.width(plane), lines[below % 2]);
      const auto weight = static_cast<uint16_t>(place % kWhole);
      const Line<uint16_t>& lower = lines[below % 2];
      const Line<uint16_t>& upper = lines[1 - below % 2];
      uint8_t* row = picture.row(plane, window.y + y) + window.x;
      for (int x = 0; x < window.width; ++x) {
        const auto sum =
            static_cast<uint16_t>(weight * lower[x] + (kWhole - weight) * upper[x] + kWhole * kWhole / 2);
        row[x] = static_cast<uint8_t>(sum / (kWhole * kWhole));
      }
    }
  });
}

}  // namespace sidelink::media
