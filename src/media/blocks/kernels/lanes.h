// A row of a macroblock as sixteen lanes of 16 bits: one vector of AVX2, or two of SSSE3 or NEON. Every
// operation gives the same result on all three, and wraps around where it overflows.
//
// The kernels are compiled once for each width. Their names are private to each, so that the linker can never
// give a processor code that it lacks.
#pragma once

#include <cstdint>
#include <cstring>

#if defined(__SSSE3__)
#include <immintrin.h>
#elif defined(__aarch64__)
#include <arm_neon.h>
#else
#error "The built-in codec needs SSSE3 or ARM64"
#endif

namespace sidelink::media::blocks {
namespace {

#if defined(__AVX2__)
inline constexpr int kParts = 1;
using Native = __m256i;
#define SIDELINK_X86(name) _mm256_##name
#elif defined(__SSSE3__)
inline constexpr int kParts = 2;
using Native = __m128i;
#define SIDELINK_X86(name) _mm_##name
#else
inline constexpr int kParts = 2;
#endif

using Part = int16_t __attribute__((vector_size(32 / kParts)));
using WidePart = int32_t __attribute__((vector_size(32 / kParts)));
using BytePart = uint8_t __attribute__((vector_size(32 / kParts)));
using SignedBytePart = int8_t __attribute__((vector_size(32 / kParts)));

template <int kCount>
struct Lanes {
  Part parts[kCount];
};
using Row = Lanes<kParts>;
// As much of a row as one vector holds. A kernel that needs many rows at once takes them a strip at a time,
// so that they fit in the registers.
using Strip = Lanes<1>;
inline constexpr int kStripLanes = 16 / kParts;

template <int kCount, typename Work, typename... Others>
[[gnu::always_inline]] inline Lanes<kCount> each_part(Work work, Lanes<kCount> row, Others... others) {
  for (int i = 0; i < kCount; ++i) row.parts[i] = Part(work(row.parts[i], others.parts[i]...));
  return row;
}

#define SIDELINK_PAIRWISE(name, expression)                                     \
  template <int kCount>                                                         \
  inline Lanes<kCount> name(Lanes<kCount> first, Lanes<kCount> second) {        \
    return each_part([](Part a, Part b) { return expression; }, first, second); \
  }

SIDELINK_PAIRWISE(operator+, (a + b))
SIDELINK_PAIRWISE(operator-, (a - b))
SIDELINK_PAIRWISE(operator*, (a * b))
SIDELINK_PAIRWISE(operator&, (a & b))
SIDELINK_PAIRWISE(operator^, (a ^ b))
SIDELINK_PAIRWISE(unless, (~a & b))
SIDELINK_PAIRWISE(operator>, (a > b))  // all ones where it holds
SIDELINK_PAIRWISE(smaller, (a < b ? a : b))
SIDELINK_PAIRWISE(larger, (a > b ? a : b))

template <int kCount>
inline Lanes<kCount> operator<<(Lanes<kCount> row, int bits) {
  return each_part([=](Part a) { return a << bits; }, row);
}
template <int kCount>
inline Lanes<kCount> operator>>(Lanes<kCount> row, int bits) {
  return each_part([=](Part a) { return a >> bits; }, row);
}
template <typename Made = Row>
inline Made all(int value) {
  return each_part([=](Part zero) { return zero + static_cast<int16_t>(value); }, Made{});
}
// From a multiple of 16 bytes, so that SSE can read it within another instruction.
template <typename Made = Row>
inline Made load_row(const void* from) {
  using Stored = int16_t __attribute__((vector_size(sizeof(Part)), aligned(16), may_alias));
  Made row;
  const auto* next = static_cast<const Stored*>(from);
  for (Part& part : row.parts) part = *next++;
  return row;
}
inline Strip load_strip(const void* from) { return load_row<Strip>(from); }
template <int kCount>
inline void store_row(void* to, Lanes<kCount> row) {
  for (int i = 0; i < kCount; ++i) std::memcpy(static_cast<char*>(to) + 16 * i, &row.parts[i], sizeof(Part));
}

// scaled() multiplies by a fraction of 32768, and rounds. The zips take lanes of so many bits from the two
// rows in turn, within each half. pick() takes the bytes that the second row numbers, within each half.
// products() multiplies lanes, and adds each pair into a lane of 32 bits.
#if defined(__SSSE3__)

#define SIDELINK_NATIVE(name, x86, arm) SIDELINK_PAIRWISE(name, SIDELINK_X86(x86)(Native(a), Native(b)))
template <int kCount>
inline Lanes<kCount> magnitude(Lanes<kCount> row) {
  return each_part([](Part a) { return SIDELINK_X86(abs_epi16)(Native(a)); }, row);
}

#else

#define SIDELINK_NATIVE(name, x86, arm) SIDELINK_PAIRWISE(name, arm)
template <int kCount>
inline Lanes<kCount> magnitude(Lanes<kCount> row) {
  return each_part([](Part a) { return vabsq_s16(a); }, row);
}

#endif

SIDELINK_NATIVE(scaled, mulhrs_epi16, vqrdmulhq_s16(a, b))
SIDELINK_NATIVE(zip_low_16, unpacklo_epi16, vzip1q_s16(a, b))
SIDELINK_NATIVE(zip_high_16, unpackhi_epi16, vzip2q_s16(a, b))
SIDELINK_NATIVE(zip_low_32, unpacklo_epi32, vzip1q_s32(int32x4_t(a), int32x4_t(b)))
SIDELINK_NATIVE(zip_high_32, unpackhi_epi32, vzip2q_s32(int32x4_t(a), int32x4_t(b)))
SIDELINK_NATIVE(zip_low_64, unpacklo_epi64, vzip1q_s64(int64x2_t(a), int64x2_t(b)))
SIDELINK_NATIVE(zip_high_64, unpackhi_epi64, vzip2q_s64(int64x2_t(a), int64x2_t(b)))
SIDELINK_NATIVE(pick, shuffle_epi8, vqtbl1q_u8(uint8x16_t(a), uint8x16_t(b)))
SIDELINK_NATIVE(products, madd_epi16,
                vpaddq_s32(vmull_s16(vget_low_s16(a), vget_low_s16(b)), vmull_high_s16(a, b)))
SIDELINK_PAIRWISE(add_32, (WidePart(a) + WidePart(b)))

// These take each lane as two bytes. sum_8() and difference_8() saturate, and so do unsigned_sum_8() and
// excess_8(), which have no sign. signed_like_8() needs a size of 0 wherever the second is 0.
SIDELINK_PAIRWISE(add_8, (BytePart(a) + BytePart(b)))
SIDELINK_PAIRWISE(subtract_8, (BytePart(a) - BytePart(b)))
SIDELINK_PAIRWISE(over_8, (SignedBytePart(a) > SignedBytePart(b)))
SIDELINK_PAIRWISE(at_most_8, (BytePart(a) <= BytePart(b)))
SIDELINK_NATIVE(sum_8, adds_epi8, vqaddq_s8(int8x16_t(a), int8x16_t(b)))
SIDELINK_NATIVE(difference_8, subs_epi8, vqsubq_s8(int8x16_t(a), int8x16_t(b)))
SIDELINK_NATIVE(unsigned_sum_8, adds_epu8, vqaddq_u8(uint8x16_t(a), uint8x16_t(b)))
SIDELINK_NATIVE(excess_8, subs_epu8, vqsubq_u8(uint8x16_t(a), uint8x16_t(b)))
SIDELINK_NATIVE(smaller_8, min_epu8, vminq_u8(uint8x16_t(a), uint8x16_t(b)))
SIDELINK_NATIVE(mean_8, avg_epu8, vrhaddq_u8(uint8x16_t(a), uint8x16_t(b)))
SIDELINK_NATIVE(signed_like_8, sign_epi8, (int8x16_t(b) < 0 ? -int8x16_t(a) : int8x16_t(a)))
SIDELINK_NATIVE(zip_low_8, unpacklo_epi8, vzip1q_u8(uint8x16_t(a), uint8x16_t(b)))
SIDELINK_NATIVE(zip_high_8, unpackhi_epi8, vzip2q_u8(uint8x16_t(a), uint8x16_t(b)))

inline Strip all_bytes(int value) { return {Part(BytePart{} + static_cast<uint8_t>(value))}; }

// It weighs the bytes from each of the first eight of a half on, and gives their sum in that one's lane. No
// sum may overflow.
template <int kCount>
class Taps {
 public:
#if defined(__SSSE3__)
  explicit Taps(const int8_t* taps) {
    for (int i = 0; i < kCount; i += 2)
      pairs_[i / 2] = all<Strip>((taps[i] & 255) + 256 * taps[i + 1]).parts[0];
  }

  Strip weigh(Strip bytes) const {
    Part sum{};
    for (int i = 0; i < kCount; i += 2) {
      Part places{};
      for (int lane = 0; lane < kStripLanes; ++lane)
        places[lane] = static_cast<int16_t>(0x100 + 0x101 * (i + lane % 8));
      sum += Part(
          SIDELINK_X86(maddubs_epi16)(Native(pick(bytes, Strip{places}).parts[0]), Native(pairs_[i / 2])));
    }
    return {sum};
  }

 private:
  Part pairs_[kCount / 2];
#else
  explicit Taps(const int8_t* taps) {
    for (int i = 0; i < kCount; ++i) taps_[i] = all<Strip>(taps[i]).parts[0];
  }

  Strip weigh(Strip bytes) const {
    Part sum{};
    for (int i = 0; i < kCount; ++i) {
      const Part places =
          Part{0, 1, 2, 3, 4, 5, 6, 7} + static_cast<int16_t>(i - 32768);  // the upper byte picks a zero
      sum += pick(bytes, Strip{places}).parts[0] * taps_[i];
    }
    return {sum};
  }

 private:
  Part taps_[kCount];
#endif
};

// later_8() moves the bytes of each half up by so many places, and zeros come in.
#if defined(__SSSE3__)
inline Strip magnitude_8(Strip strip) { return {Part(SIDELINK_X86(abs_epi8)(Native(strip.parts[0])))}; }
template <int kPlaces>
inline Strip later_8(Strip strip) {
#if defined(__AVX2__)
  return {Part(_mm256_slli_si256(Native(strip.parts[0]), kPlaces))};
#else
  return {Part(_mm_slli_si128(Native(strip.parts[0]), kPlaces))};
#endif
}
#else
inline Strip magnitude_8(Strip strip) { return {Part(vabsq_s8(int8x16_t(strip.parts[0])))}; }
template <int kPlaces>
inline Strip later_8(Strip strip) {
  return {Part(vextq_u8(uint8x16_t{}, uint8x16_t(strip.parts[0]), 16 - kPlaces))};
}
#endif

#undef SIDELINK_NATIVE
#undef SIDELINK_PAIRWISE
#undef SIDELINK_X86

using Half = int16_t __attribute__((vector_size(16)));
using HalfOf32 = int32_t __attribute__((vector_size(16)));
using HalfOf64 = double __attribute__((vector_size(16)));  // which x86 moves to and from memory at once

inline Half load_half(const void* from) {
  Half half;
  std::memcpy(&half, from, sizeof half);
  return half;
}
inline void store_half(void* to, Half half) { std::memcpy(to, &half, sizeof half); }

// load_halves() and store_halves() use as many of its two as a strip has room for. widened() makes sixteen
// bytes into lanes, and narrowed() makes them back, as nearly as it can.
#if defined(__AVX2__)

inline Row joined(Half low, Half high) { return {Part(_mm256_set_m128i(__m128i(high), __m128i(low)))}; }
inline Half low_half(Row row) { return Half(_mm256_castsi256_si128(Native(row.parts[0]))); }
inline Half high_half(Row row) { return Half(_mm256_extracti128_si256(Native(row.parts[0]), 1)); }
inline Row load_anywhere(const int16_t* from) {
  return {Part(_mm256_loadu_si256(reinterpret_cast<const Native*>(from)))};
}
inline Strip load_halves(const void* low, const void* high) {
  return joined(load_half(low), load_half(high));
}
inline void store_halves(void* low, void* high, Strip strip) {
  store_half(low, low_half(strip));
  store_half(high, high_half(strip));
}
inline Strip repeated(Half half) { return joined(half, half); }
inline Row widened(Half bytes) { return {Part(_mm256_cvtepu8_epi16(__m128i(bytes)))}; }

#else

inline Row joined(Half low, Half high) { return {low, high}; }
inline Half low_half(Row row) { return row.parts[0]; }
inline Half high_half(Row row) { return row.parts[1]; }
inline Row load_anywhere(const int16_t* from) { return {load_half(from), load_half(from + 8)}; }
inline Strip load_halves(const void* low, const void* /*high*/) { return {load_half(low)}; }
inline void store_halves(void* low, void* /*high*/, Strip strip) { store_half(low, strip.parts[0]); }
inline Strip repeated(Half half) { return {half}; }
inline Row widened(Half bytes) {
  using Bytes16 = uint8_t __attribute__((vector_size(16)));
  const auto a = Bytes16(bytes);
  return {Half(__builtin_shufflevector(a, Bytes16{}, 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23)),
          Half(__builtin_shufflevector(a, Bytes16{}, 8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15,
                                       31))};
}

#endif

inline Half narrowed(Row row) {
#if defined(__SSSE3__)
  return Half(_mm_packus_epi16(__m128i(low_half(row)), __m128i(high_half(row))));
#else
  return Half(vqmovun_high_s16(vqmovun_s16(low_half(row)), high_half(row)));
#endif
}

inline Row load_pixels(const uint8_t* from) { return widened(load_half(from)); }
inline void store_pixels(uint8_t* to, Row row) { store_half(to, narrowed(row)); }

// Eight bytes at each place.
inline Half load_eights(const uint8_t* low, const uint8_t* high) {
  double words[2];
  std::memcpy(&words[0], low, 8);
  std::memcpy(&words[1], high, 8);
  return Half(HalfOf64{words[0], words[1]});
}
inline void store_eights(uint8_t* low, uint8_t* high, Half bytes) {
  const double words[2]{HalfOf64(bytes)[0], HalfOf64(bytes)[1]};
  std::memcpy(low, &words[0], 8);
  std::memcpy(high, &words[1], 8);
}
inline Row load_pixels(const uint8_t* low, const uint8_t* high) { return widened(load_eights(low, high)); }
inline void store_pixels(uint8_t* low, uint8_t* high, Row row) { store_eights(low, high, narrowed(row)); }

// The same at as many places as a strip has room for, which are `offset` past those.
inline Strip load_eights(uint8_t* const* places, ptrdiff_t offset) {
  Half halves[2]{};
  for (int i = 0; i < 2 / kParts; ++i)
    halves[i] = load_eights(places[2 * i] + offset, places[2 * i + 1] + offset);
  return {joined(halves[0], halves[1]).parts[0]};
}
inline void store_eights(uint8_t* const* places, ptrdiff_t offset, Strip strip) {
  const Row row{strip.parts[0]};
  store_eights(places[0] + offset, places[1] + offset, low_half(row));
  if constexpr (kParts == 1) store_eights(places[2] + offset, places[3] + offset, high_half(row));
}

// Divides by a power of 2, and rounds.
template <int kCount>
inline Lanes<kCount> shrunk(Lanes<kCount> row, int bits) {
  return scaled(row, all<Lanes<kCount>>(32768 >> bits));
}

// Of lanes of 32 bits.
template <int kCount>
inline int total_32(Lanes<kCount> row) {
  auto sums = HalfOf32{};
  if constexpr (kCount == kParts)
    sums = HalfOf32(low_half(row)) + HalfOf32(high_half(row));
  else
    sums = HalfOf32(row.parts[0]);
  sums += __builtin_shufflevector(sums, sums, 2, 3, 0, 1);
  return sums[0] + sums[1];
}

// Combines all the lanes of each half, and gives the result in all of them.
template <typename Work>
[[gnu::always_inline]] inline Row across_halves(Row row, Work work) {
  for (int round = 0; round < 3; ++round) row = work(zip_low_16(row, row), zip_high_16(row, row));
  return row;
}

// Transposes the two squares of 8 by 8 that lie side by side in eight rows.
template <int kCount>
[[gnu::always_inline]] inline void transpose_halves(Lanes<kCount>* rows) {
  Lanes<kCount> pairs[8];
  Lanes<kCount> fours[8];
  for (int i = 0; i < 4; ++i) {
    pairs[i] = zip_low_16(rows[2 * i], rows[2 * i + 1]);
    pairs[4 + i] = zip_high_16(rows[2 * i], rows[2 * i + 1]);
  }
  for (int i = 0; i < 4; ++i) {
    fours[i / 2 * 4 + i % 2] = zip_low_32(pairs[2 * i], pairs[2 * i + 1]);
    fours[i / 2 * 4 + i % 2 + 2] = zip_high_32(pairs[2 * i], pairs[2 * i + 1]);
  }
  for (int i = 0; i < 4; ++i) {
    rows[2 * i] = zip_low_64(fours[2 * i], fours[2 * i + 1]);
    rows[2 * i + 1] = zip_high_64(fours[2 * i], fours[2 * i + 1]);
  }
}

}  // namespace
}  // namespace sidelink::media::blocks
