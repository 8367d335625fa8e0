#include "media/picture/edges.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

namespace sidelink::media {
namespace {

constexpr int kBandsOfPrint = 12;   // just over a quarter of the picture's height
constexpr int kStripsOfPrint = 45;  // a quarter of it, wherever its lines lie
constexpr int kColumnsOfPrint = 8;  // for print that is taller
constexpr float kFlatLevels = 0.25F;
// A step is stored as 30 times the logarithm of one more than its height, in units of a grey level and 1.5
// times the picture's contrast. The rest are in those stored units.
constexpr float kScale = 30;
constexpr float kContrastShare = 1.5F;
constexpr double kErrorMax = 180;
constexpr double kJumpShareMax = 0.72;  // an old picture itself gives 0.5, and the next about 1
constexpr double kStarvedBits = 1.1;    // 1 Mbps at 720p
constexpr double kLackHarmless = 0.55;
constexpr int kShakenChangeMax = 30;  // summed over a band's strips, so that print or a wiper has little say
constexpr size_t kSampleEvery = 11;
// Noise is everywhere, and its largest changes are under four times those that six in ten stay within.
// Those of a road that goes by stand out further.
constexpr double kTypicalRank = 0.6;
constexpr float kBeyondNoise = 5.6F;
constexpr int kNoiseSampleEvery = 7;
// Noise can also take all of an encoder's bits. That leaves most cells as they were, and changes a few in
// every part of the picture by a whole step of its quantiser.
constexpr double kTypicalTileRank = 0.3;
constexpr float kBeyondCoarseness = 2.2F;
// A scene that is rough all over changes as noise does, but by more. So a larger change is put down to noise
// only if even the quietest tiles come near it.
constexpr float kNoiseLevelsMax = 20;
constexpr double kSharedMin = 0.25;  // chance gives a few hundredths
constexpr double kKeptShare = 0.3;   // of the mean change
constexpr double kQuietShare = 0.2;  // of the change in a band's loudest strip
// Sparkles spare most of a picture, as a road's edges do, but fall in new places each time.
constexpr double kSparklesVaryBy = 1.3;  // the change that they make, from one pair of pictures to another
constexpr double kLargeShare = 0.3;      // of a band's largest change
constexpr double kAgainShare = 0.3;      // of such a change
constexpr double kBeyondChance = 0.2;    // the share of those changes that must recur, in a band that counts
constexpr double kRecurringShareMax = 0.5;  // or a scene that is rough all over would not
constexpr int kRecurringBandsSure = 17;
constexpr int kBeyondSpeck = 2;  // bands

const std::array<float, 256> kHeights = [] {
  std::array<float, 256> all{};
  for (float stored = -128; float& height : all) {
    height = std::copysign(std::expm1(std::abs(stored) / kScale), stored);
    ++stored;
  }
  return all;
}();

uint8_t change_of(uint8_t one, uint8_t other) { return std::max(one, other) - std::min(one, other); }

// Between two stored steps. Unlike the change of their logarithms, it is the same wherever noise falls.
float change_of_height(uint8_t one, uint8_t other) { return std::abs(kHeights[one] - kHeights[other]); }

// An encoder's errors are everywhere, and what moves stands out from them. So the mean change of all edges
// shows how large an error may be, although ever less of it is error as it grows.
double error_for(double mean_change) { return std::min({5 + 9 * mean_change, 16 + 2 * mean_change, 40.0}); }

// The mean brightness of each, row by row.
std::vector<float> cells_of(const Picture& picture, int across, int down) {
  const auto range = [](int index, int count, int pixels) {
    const int first = index * pixels / count;
    return std::pair{first, std::max((index + 1) * pixels / count, first + 1)};
  };
  std::vector<float> cells;
  std::vector<uint16_t> sums;
  for (int y = 0; y < down; ++y) {
    const auto [top, bottom] = range(y, down, picture.height());
    sums.assign(picture.width(), 0);
    for (int row = top; row < bottom; ++row)
      std::transform(sums.begin(), sums.end(), picture.row(0, row), sums.begin(), std::plus{});
    for (int x = 0; x < across; ++x) {
      const auto [left, right] = range(x, across, picture.width());
      cells.push_back(static_cast<float>(std::accumulate(sums.begin() + left, sums.begin() + right, 0)) /
                      static_cast<float>((right - left) * (bottom - top)));
    }
  }
  return cells;
}

template <size_t Size>
double dot(const std::array<int16_t, Size>& one, const std::array<int16_t, Size>& other) {
  return std::inner_product(one.begin(), one.end(), other.begin(), 0);
}

double correlation(double both, double one, double other) {
  return both / std::sqrt(std::max(one * other, 1.0));
}

}  // namespace

Edges::Edges(const Picture& picture) {
  const std::vector<float> cells = cells_of(picture, kColumns, kBands);
  const auto step = [&](int band, int place) {
    const bool down = place >= kColumns;
    const int x = down ? place - kColumns : place, at = band * kColumns + x;
    return (down ? band + 1 < kBands : x + 1 < kColumns) ? cells[at + (down ? kColumns : 1)] - cells[at] : 0;
  };
  std::array<float, kBands> contrasts{};
  for (int band = 0; band < kBands; ++band)
    for (int place = 0; place < 2 * kColumns; ++place) contrasts[band] += std::abs(step(band, place));
  // That of the strongest band that need not be print.
  const auto typical = contrasts.end() - kBandsOfPrint - 3;
  std::ranges::nth_element(contrasts, typical);
  unit_ = 1 + kContrastShare * *typical / (2 * kColumns);
  print_ =
      std::max(std::reduce(contrasts.begin(), contrasts.end()) / kBands - *typical, 0.0F) / (2 * kColumns);
  for (int band = 0; band < kBands; ++band) {
    for (int place = 0; place < 2 * kColumns; ++place) {
      const float height = step(band, place);
      const float stored = std::min(kScale * std::log(1 + std::abs(height) / unit_), 127.0F);
      bands_[band][place] = static_cast<uint8_t>(128.5F + std::copysign(stored, height));
      flat_ = flat_ && std::abs(height) < kFlatLevels;
    }
  }
  for (size_t at = 0; uint8_t & each : sample_) {
    each = bands_[at / sizeof(Band)][at % sizeof(Band)];
    at += kSampleEvery;
  }
  const std::vector<float> thin = cells_of(picture, sizeof(Strip), kStrips * kBands);
  for (size_t at = 0; Strip & strip : strips_)
    for (uint8_t& cell : strip) cell = static_cast<uint8_t>(std::lround(thin[at++]));
}

int Edges::rough_distance(const Edges& other) const {
  int sum = 0;
  for (size_t i = 0; i < sample_.size(); ++i) sum += std::abs(sample_[i] - other.sample_[i]);
  return sum;
}

Edges::Outline Edges::outline() const {
  Outline outline{};
  uint32_t draw = 1;  // the same in every run, since outlines are stored
  for (size_t n = 0; n < outline.size(); ++n) {
    const Band& band = bands_[n * 7 % kBands];  // so that its start spans the picture too
    int sum = 0;
    for (int i = 0; i < kColumns; ++i) {
      draw = draw * 1'664'525 + 1'013'904'223;
      sum += draw >> 31 != 0 ? band[i] - 128 : 128 - band[i];
    }
    outline[n] = static_cast<uint8_t>(std::clamp(128 + sum / 4, 0, 255));
  }
  return outline;
}

double Edges::distance(const Edges& one, const Edges& other) const {
  int sum = 0;
  for (int band = 0; band < kBands; ++band)
    for (int i = 0; i < kColumns; ++i)
      sum += std::abs(bands_[band][i] -
                      static_cast<uint8_t>((one.bands_[band][i] + other.bands_[band][i] + 1) / 2));
  return static_cast<double>(sum) / (kBands * kColumns);
}

double Edges::steadied_distance(const Edges& other) const {
  const auto apart = [&](int shift) {
    int sum = 0;
    for (int top = kStrips; top + kStrips < std::ssize(strips_); top += kStrips) {
      std::array<int16_t, sizeof(Strip)> changes{};
      for (int n = top; n < top + kStrips; ++n)
        for (size_t x = 0; x < sizeof(Strip); ++x)
          changes[x] = static_cast<int16_t>(changes[x] + strips_[n][x] - other.strips_[n + shift][x]);
      for (size_t x = 1; x < sizeof(Strip); ++x)
        sum += std::min(std::abs(changes[x] - changes[x - 1]), kShakenChangeMax);
    }
    return std::max(sum, 1);
  };
  const int unmoved = apart(0);
  int least = unmoved;
  for (const int shift : {-3, -2, -1, 1, 2, 3}) least = std::min(least, apart(shift));
  return distance(other) * least / unmoved;
}

// Whether most cells have all but kept their brightness, however much the rest have changed.
bool Edges::is_mostly(const Edges& other) const {
  constexpr int kCells = sizeof strips_;
  int sum = 0, kept = 0;
  for (size_t n = 0; n < strips_.size(); ++n)
    for (size_t x = 0; x < sizeof(Strip); ++x) sum += change_of(strips_[n][x], other.strips_[n][x]);
  const auto little = static_cast<uint8_t>(kKeptShare * sum / kCells);
  for (size_t n = 0; n < strips_.size(); ++n)
    for (size_t x = 0; x < sizeof(Strip); ++x)
      kept += change_of(strips_[n][x], other.strips_[n][x]) <= little ? 1 : 0;
  return 3 * kept > 2 * kCells;
}

// Whether their brightness is correlated or mostly the same. If not, neither is the other under noise, as in
// a test pattern.
bool Edges::shares_scene(const Edges& other) const {
  using Cells = std::array<int16_t, kBands * sizeof(Strip)>;
  const auto from_mean = [](const Edges& edges) {
    Cells cells{};
    for (size_t n = 0; n < edges.strips_.size(); ++n) {
      int16_t* band = &cells[n / kStrips * sizeof(Strip)];
      for (const uint8_t cell : edges.strips_[n]) *band++ += cell;
    }
    const int mean = std::accumulate(cells.begin(), cells.end(), 0) / static_cast<int>(cells.size());
    for (int16_t& cell : cells) cell = static_cast<int16_t>(cell - mean);
    return cells;
  };
  const Cells own = from_mean(*this), old = from_mean(other);
  return correlation(dot(own, old), dot(own, own), dot(old, old)) > kSharedMin || is_mostly(other);
}

// The largest change in each, from the highest down. `first` is the place of the first step of a direction.
Edges::Tiles Edges::tiles_beside(const Edges& other, int first) const {
  Tiles tiles{};
  for (int band = 0; band < kBands; ++band) {
    float* tile = &tiles[static_cast<size_t>(band / kTileBands) * (kColumns / kTileColumns)];
    for (int left = first; left < first + kColumns; left += kTileColumns, ++tile) {
      float most = *tile;
      for (int x = left; x < left + kTileColumns; ++x)
        most = std::max(most, change_of_height(bands_[band][x], other.bands_[band][x]));
      *tile = most;
    }
  }
  std::ranges::sort(tiles, std::greater{});
  return tiles;
}

// It is measured for each pair of pictures, since an encoder may keep the same noise for many. Steps downward
// have their own, since a link can add stripes.
Edges::Noise Edges::noise_beside(const Edges& other) const {
  Noise noise{};
  for (int first = 0; float& most : noise) {
    std::array<float, (kBands * kColumns + kNoiseSampleEvery - 1) / kNoiseSampleEvery> changes{};
    for (int at = 0; float& change : changes) {
      const int band = at % kBands, place = first + at / kBands;
      change = change_of_height(bands_[band][place], other.bands_[band][place]);
      at += kNoiseSampleEvery;
    }
    const auto typical = static_cast<size_t>(kTypicalRank * changes.size());
    std::ranges::nth_element(changes, changes.begin() + typical);
    const Tiles tiles = tiles_beside(other, first);
    const auto changed = std::ranges::count_if(tiles, [](float change) { return change > 0; });
    const float coarse = tiles[static_cast<size_t>((1 - kTypicalTileRank) * static_cast<double>(changed))];
    most = std::min(std::max(kBeyondNoise * changes[typical], kBeyondCoarseness * coarse),
                    kNoiseLevelsMax / unit_);
    const float everywhere = kBeyondCoarseness * tiles[tiles.size() * 9 / 10];
    if (everywhere > most && shares_scene(other)) most = everywhere;
    first += kColumns;
  }
  return noise;
}

// A line of print changes each band that it touches, and the downward steps of the one above. So a band that
// has changed counts only with those of its strips that had a part in that.
int Edges::changed_strips(const Edges& other, int band, double error, const Noise& noise) const {
  const Band &own = bands_[band], &old = other.bands_[band];
  const auto changed = [&](size_t i) {
    return std::abs(own[i] - old[i]) > error && change_of_height(own[i], old[i]) > noise[i / kColumns];
  };
  size_t place = 0;
  while (place < sizeof(Band) && !changed(place)) ++place;
  if (place == sizeof(Band)) return 0;
  std::array<int, size_t{2} * kStrips>
      changes{};  // in this band, and in the next if only that may have changed
  for (int n = 0; n < (place < kColumns ? kStrips : 2 * kStrips); ++n) {
    const Strip &a = strips_[band * kStrips + n], &b = other.strips_[band * kStrips + n];
    for (size_t x = 1; x < sizeof(Strip); ++x)
      changes[n] = std::max(changes[n], std::abs(a[x] - a[x - 1] - (b[x] - b[x - 1])));
  }
  const double quiet = kQuietShare * std::ranges::max(changes) - 1;  // which is lost in rounding
  return static_cast<int>(
      std::count_if(changes.begin(), changes.begin() + kStrips, [&](int change) { return change >= quiet; }));
}

// Whether a band's changes over `least` lie where the earlier pair differed too, or are taller than a speck,
// as a wiper's are.
bool Edges::recurs(const Edges& other, const Pair& earlier, int band, uint8_t least) const {
  const int beyond = band < kBeyondSpeck ? band + kBeyondSpeck : band - kBeyondSpeck;
  const auto least_again = static_cast<uint8_t>(kAgainShare * least);
  const Band &one = earlier.one.bands_[band], &two = earlier.other.bands_[band];
  uint8_t places = 0, recurring = 0, backed = 0;
  for (size_t i = 0; i < sizeof(Band); ++i) {
    const uint8_t changed = change_of(bands_[band][i], other.bands_[band][i]) > least ? 1 : 0;
    const uint8_t again = change_of(one[i], two[i]) > least_again ? 1 : 0;
    const uint8_t tall = change_of(bands_[beyond][i], other.bands_[beyond][i]) > least ? 1 : 0;
    places += changed;
    recurring += changed & (again | tall);
    backed += again | tall;
  }
  const double by_chance = static_cast<double>(backed) / sizeof(Band);
  return recurring >= places * std::min(by_chance + kBeyondChance, kRecurringShareMax);
}

bool Edges::only_sparkles(const Edges& other, const Pair& earlier, const Largest& largest,
                          double error) const {
  if (distance(other) >= kSparklesVaryBy * distance(earlier.one)) return false;
  int changed = 0, recurring = 0;
  for (int band = 0; band < kBands && recurring < kRecurringBandsSure; ++band) {
    if (largest[band] <= error) continue;
    ++changed;
    const auto least = static_cast<uint8_t>(std::max(error, kLargeShare * largest[band]));
    recurring += recurs(other, earlier, band, least) ? 1 : 0;
  }
  return recurring < kRecurringBandsSure && 2 * recurring < changed && shares_scene(other);
}

bool Edges::differ(const Edges& other, const Pair& earlier, double bits, double margin) const {
  Largest largest{};
  Band columns{};  // the largest change in each
  int sum = 0;
  for (int band = 0; band < kBands; ++band) {
    uint8_t most = 0;
    for (size_t i = 0; i < sizeof(Band); ++i) {
      const uint8_t change = change_of(bands_[band][i], other.bands_[band][i]);
      most = std::max(most, change);
      columns[i] = std::max(columns[i], change);
      sum += change;
    }
    largest[band] = most;
  }
  // An encoder that is short of bits, or spends them on print, draws a dim road in blocks that come and go.
  // One that is starved does so to any road.
  const double lack = kStarvedBits / bits;
  const double levels = std::max(lack - kLackHarmless, 0.0) + lack * print_;
  const double usual = margin * error_for(static_cast<double>(sum) / sizeof bands_);
  const double error = std::min(usual * std::max(1 + levels / unit_, lack * lack), kErrorMax);
  int across = 0;
  for (int x = 0; x < kColumns; ++x) across += std::max(columns[x], columns[kColumns + x]) > error ? 1 : 0;
  if (across <= kColumnsOfPrint || only_sparkles(other, earlier, largest, error)) return false;
  const Noise noise = noise_beside(other);
  for (int band = 0, bands = 0, strips = 0; band < kBands; ++band) {
    const int changed = largest[band] > error ? changed_strips(other, band, error, noise) : 0;
    bands += changed > 0 ? 1 : 0;
    strips += changed;
    if (bands > kBandsOfPrint && strips > kStripsOfPrint) return true;
  }
  return false;
}

bool Edges::jump_to(const Edges& old, const Edges& last) const {
  return distance(old, last) < kJumpShareMax * distance(last);
}

Edges::Steps Edges::steps() const {
  Steps all;
  for (int band = 0; band < kBands; ++band)
    for (int i = 0; i < kColumns; ++i)
      all[band * kColumns + i] = static_cast<int16_t>(4 * (bands_[band][i] - 128));
  return all;
}

Edges::Echo Edges::echo(std::span<const Edges* const> recent, std::span<const Edges* const> old) const {
  std::vector<std::pair<Steps, double>> known;  // at right angles to each other, with their squares
  const auto new_in = [&](const Edges& edges) {
    Steps rest = edges.steps();
    for (const auto& [steps, square] : known) {
      const auto share = static_cast<float>(dot(rest, steps) / square);
      for (size_t i = 0; i < rest.size(); ++i)
        rest[i] = static_cast<int16_t>(static_cast<float>(rest[i]) - share * static_cast<float>(steps[i]));
    }
    return std::pair{rest, std::max(dot(rest, rest), 1.0)};
  };
  for (const Edges* each : recent) known.push_back(new_in(*each));
  const auto [own, own_square] = new_in(*this);

  double most = 0;
  const Edges* likest = nullptr;
  for (const Edges* each : old) {
    const Steps steps = each->steps();
    double square = dot(steps, steps);
    for (const auto& [other, other_square] : known) square -= std::pow(dot(steps, other), 2) / other_square;
    const double alike = correlation(dot(own, steps), own_square, std::max<double>(square, steps.size()));
    if (alike > most) likest = each;
    most = std::max(most, alike);
  }
  if (likest == nullptr) return {};

  // A wiper comes again too, but in few columns. So the typical column has half of the say.
  const auto [other, other_square] = new_in(*likest);
  std::array<double, kColumns> columns{};
  for (size_t x = 0; x < kColumns; ++x) {
    std::array<int16_t, kBands> a{}, b{};
    for (size_t band = 0; band < kBands; ++band) {
      a[band] = own[band * kColumns + x];
      b[band] = other[band * kColumns + x];
    }
    columns[x] = correlation(dot(a, b), dot(a, a), dot(b, b));
  }
  std::ranges::sort(columns);
  return {(correlation(dot(own, other), own_square, other_square) + columns[kColumns / 2]) / 2,
          columns[kColumns / 4]};
}

}  // namespace sidelink::media
