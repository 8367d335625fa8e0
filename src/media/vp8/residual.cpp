#include "media/vp8/residual.h"

#include <algorithm>
#include <bit>

#include "media/vp8/tables.h"

namespace sidelink::media::vp8 {
namespace {

// All in 256ths of a step. A coefficient is rounded up only from well past half way, since a smaller level
// has fewer bits. A block's last level, if it is 1, must also pay for itself and for each zero before it.
constexpr int kRounding = 96;
constexpr int kColourRounding = 120;  // a distant brake light is a few coefficients of colour
constexpr int kLastLevelMin = 200;
constexpr int kZeroCost = 16;
// But no coefficient this large is dropped for its bits, because at a coarse step it may be all of a faint
// car.
constexpr int kAlwaysKept = 64;
constexpr int kFinestStep = 4;

// The least size of a block's last coefficient, after so many zeros. The finest step drops nothing, since it
// is chosen only when there are bytes to spare, and it shows how much a dark picture holds.
constexpr int last_size_min(int step, int zeros) {
  if (step == kFinestStep) return step - step * kRounding / 256;
  return std::min(kAlwaysKept, (step * (kLastLevelMin + kZeroCost * zeros) + 255) / 256);
}

constexpr int colour_index(int index, bool key) { return key ? std::max(0, index - kKeyColourFiner) : index; }

constexpr int kStrips = 6;  // of four blocks side by side

// The four rows of two blocks that lie side by side.
using Pair = std::array<I16x8, 4>;

Pair transposed(const Pair& rows) {
  const I16x8 left_even = zip_low(rows[0], rows[2]);
  const I16x8 left_odd = zip_low(rows[1], rows[3]);
  const I16x8 right_even = zip_high(rows[0], rows[2]);
  const I16x8 right_odd = zip_high(rows[1], rows[3]);
  const Pair columns{zip_low(left_even, left_odd), zip_high(left_even, left_odd),
                     zip_low(right_even, right_odd), zip_high(right_even, right_odd)};
  return {join_low(columns[0], columns[2]), join_high(columns[0], columns[2]),
          join_low(columns[1], columns[3]), join_high(columns[1], columns[3])};
}

// By the square root of 2, and the cosine or the sine of an eighth of pi.
I16x8 times_cosine(I16x8 a) { return a + multiply_high(a, I16x8{} + 20091); }
I16x8 times_sine(I16x8 a) { return a + multiply_high(a, I16x8{} + (35468 - 65536)); }

Pair dct_of_columns(const Pair& in) {
  const I16x8 outer = in[0] - in[3];
  const I16x8 inner = in[1] - in[2];
  return {in[0] + in[3] + (in[1] + in[2]), times_cosine(outer) + times_sine(inner),
          in[0] + in[3] - (in[1] + in[2]), times_sine(outer) - times_cosine(inner)};
}

Pair inverse_dct_of_columns(const Pair& in) {
  const I16x8 outer = times_cosine(in[1]) + times_sine(in[3]);
  const I16x8 inner = times_sine(in[1]) - times_cosine(in[3]);
  return {in[0] + in[2] + outer, in[0] - in[2] + inner, in[0] - in[2] - inner, in[0] + in[2] - outer};
}

// The result is transposed, since most blocks prove empty and need not be turned back.
inline Pair transposed_dct(Pair rows) {
  for (I16x8& row : rows) row <<= 3;
  rows = dct_of_columns(transposed(dct_of_columns(rows)));
  for (I16x8& row : rows) row = (row + 8) >> 4;
  return rows;
}

inline Pair inverse_dct(Pair rows) {
  rows = transposed(inverse_dct_of_columns(transposed(inverse_dct_of_columns(rows))));
  for (I16x8& row : rows) row = (row + 4) >> 3;
  return rows;
}

// The Walsh-Hadamard transform is its own inverse, but for the scale.
// Each vector holds two rows.
inline std::array<I16x8, 2> hadamard(std::array<I16x8, 2> rows) {
  for (int pass = 0; pass < 2; ++pass) {
    const I16x8 reversed = join_low(join_high(rows[1], rows[1]), rows[1]);
    const I16x8 sums = rows[0] + reversed;
    const I16x8 differences = rows[0] - reversed;
    const I16x8 outer = join_low(sums, differences);
    const I16x8 inner = join_high(sums, differences);
    const I16x8 even = zip_low(outer + inner, outer - inner);
    const I16x8 odd = zip_high(outer + inner, outer - inner);
    rows = {zip_low(even, odd), zip_high(even, odd)};
  }
  return rows;
}

// Turns a bit for each coefficient in a block's upper half, or in its lower half, into zigzag order.
constexpr auto kInZigzagOrder = [] {
  std::array<std::array<uint16_t, 256>, 2> orders{};
  for (int n = 0; n < 16; ++n)
    for (int bits = 0; bits < 256; ++bits) orders[kZigzag[n] / 8][bits] |= (bits >> kZigzag[n] % 8 & 1) << n;
  return orders;
}();

}  // namespace

Quantiser::Steps::Steps(int dc_step, int ac_step, int rounding) {
  for (int i = 0; i < 16; ++i) {
    const int step = i == 0 ? dc_step : ac_step;
    steps[i / 8][i % 8] = static_cast<int16_t>(step);
    reciprocals[i / 8][i % 8] = static_cast<int16_t>((65536 + step - 1) / step);
    roundings[i / 8][i % 8] = static_cast<int16_t>(step * rounding / 256);
    faint[i / 8][i % 8] = static_cast<int16_t>(last_size_min(i == 4 ? dc_step : step, 0) - 1);
  }
}

inline bool Quantiser::Steps::quantise(I16x8 upper, I16x8 lower, int block, Levels& levels) const {
  const std::array signs{upper >> 15, lower >> 15};
  const std::array sizes{(upper ^ signs[0]) - signs[0], (lower ^ signs[1]) - signs[1]};
  const std::array counts{multiply_high(sizes[0] + roundings[0], reciprocals[0]),
                          multiply_high(sizes[1] + roundings[1], reciprocals[1])};
  std::array<int16_t, 16>& out = levels.blocks[block];
  store(out.data(), (counts[0] ^ signs[0]) - signs[0]);
  store(out.data() + 8, (counts[1] ^ signs[1]) - signs[1]);
  const unsigned lanes = positive_lanes(counts[0], counts[1]);
  if (lanes == 0) return false;

  const auto size_at = load<std::array<int16_t, 16>>(sizes.data());
  const unsigned first = block < Levels::kColourFirst ? 1 : 0;
  unsigned present = kInZigzagOrder[0][lanes & 255] | kInZigzagOrder[1][lanes >> 8];
  while (present != 0) {
    const int last = static_cast<int>(std::bit_width(present)) - 1;
    const unsigned earlier = present ^ 1U << last;
    const int zeros = last - static_cast<int>(std::bit_width(earlier | first));
    if (size_at[kZigzag[last]] >= last_size_min(steps[0][last > 0], zeros)) break;
    out[kZigzag[last]] = 0;
    present = earlier;
  }
  levels.ends[block] = static_cast<uint8_t>(std::bit_width(present));
  return present != 0;
}

Quantiser::Quantiser(int index, bool key)
    : brightness_(kDcSteps.at(index), kAcSteps.at(index), kRounding),
      colour_(std::min<int>(kDcSteps.at(colour_index(index, key)), 132),
              kAcSteps.at(colour_index(index, key)), kColourRounding),
      y2_(2 * kDcSteps.at(index), std::max(8, kAcSteps.at(index) * 155 / 100), kRounding) {}

[[gnu::flatten]] uint32_t Quantiser::quantise(const Pixels& source, const Pixels& prediction,
                                              Levels& levels) const {
  uint32_t coded = 0;
  std::array<int16_t, 16> means;
  const auto quantise_pair = [&](Pair columns, int block) {
    const bool bright = block < Levels::kColourFirst;
    if (bright) {
      means[block] = columns[0][0];
      means[block + 1] = columns[0][4];
      columns[0] &= I16x8{0, -1, -1, -1, 0, -1, -1, -1};
    }
    const Steps& steps = bright ? brightness_ : colour_;
    const auto larger = [](I16x8 a, I16x8 b) { return a > b ? a : b; };
    const auto size = [&](int x) { return larger(columns[x], -columns[x]); };
    if (positive_lanes(size(0) - steps.faint[0],
                       larger(size(1), larger(size(2), size(3))) - steps.faint[1]) == 0) {
      levels.blocks[block] = levels.blocks[block + 1] = {};
      return;
    }
    const Pair rows = transposed(columns);
    coded |= steps.quantise(join_low(rows[0], rows[1]), join_low(rows[2], rows[3]), block, levels) << block;
    ++block;
    coded |= steps.quantise(join_high(rows[0], rows[1]), join_high(rows[2], rows[3]), block, levels) << block;
  };
  for (int strip = 0; strip < kStrips; ++strip) {
    Pair left;
    Pair right;
    for (int y = 0; y < 4; ++y) {
      left[y] = widen_low(source[4 * strip + y]) - widen_low(prediction[4 * strip + y]);
      right[y] = widen_high(source[4 * strip + y]) - widen_high(prediction[4 * strip + y]);
    }
    quantise_pair(transposed_dct(left), 4 * strip);
    quantise_pair(transposed_dct(right), 4 * strip + 2);
  }
  const std::array y2 = hadamard(load<std::array<I16x8, 2>>(means.data()));
  return coded | y2_.quantise(y2[0] >> 1, y2[1] >> 1, Levels::kY2, levels) << Levels::kY2;
}

[[gnu::flatten]] void Quantiser::add_residual(const Levels& levels, uint32_t coded, Pixels& pixels) const {
  const auto restored = [&](const Steps& steps, int block, int half) {
    return load<I16x8>(&levels.blocks[block][8 * half]) * steps.steps[half];
  };
  std::array<int16_t, Levels::kY2> means{};
  if (coded >> Levels::kY2 != 0) {
    const std::array sums = hadamard({restored(y2_, Levels::kY2, 0), restored(y2_, Levels::kY2, 1)});
    store(means.data(), std::array{(sums[0] + 3) >> 3, (sums[1] + 3) >> 3});
  }
  for (int strip = 0; strip < kStrips; ++strip) {
    const int first = 4 * strip;
    const bool detailed = (coded >> first & 15) != 0;
    if (!detailed && load<uint64_t>(&means[first]) == 0) continue;
    const Steps& steps = first < Levels::kColourFirst ? brightness_ : colour_;
    const auto residual = [&](int block) {
      const I16x8 mean = join_low(I16x8{} + means[block], I16x8{} + means[block + 1]);
      if (!detailed) return Pair{(mean + 4) >> 3, (mean + 4) >> 3, (mean + 4) >> 3, (mean + 4) >> 3};
      const std::array left{restored(steps, block, 0), restored(steps, block, 1)};
      const std::array right{restored(steps, block + 1, 0), restored(steps, block + 1, 1)};
      return inverse_dct({join_low(left[0], right[0]) + (mean & I16x8{-1, 0, 0, 0, -1, 0, 0, 0}),
                          join_high(left[0], right[0]), join_low(left[1], right[1]),
                          join_high(left[1], right[1])});
    };
    const Pair left = residual(first);
    const Pair right = residual(first + 2);
    for (int y = 0; y < 4; ++y) {
      U8x16& row = pixels[first + y];
      row = narrow_saturating(widen_low(row) + left[y], widen_high(row) + right[y]);
    }
  }
}

}  // namespace sidelink::media::vp8
