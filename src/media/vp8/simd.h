// Vectors of 128 bits, which x86-64 and ARM64 both always have. The compiler's own operators do most of the
// work, and this adds those that it lacks. Every result is the same on both processors.
#pragma once

#include <cstdint>
#include <cstring>

#if defined(__SSE2__)
#include <emmintrin.h>
#elif defined(__aarch64__)
#include <arm_neon.h>
#else
#error "The built-in codec needs SSE2 or ARM64"
#endif

namespace sidelink::media::vp8 {

using U8x16 = uint8_t __attribute__((vector_size(16)));
using I16x8 = int16_t __attribute__((vector_size(16)));
using I32x4 = int32_t __attribute__((vector_size(16)));
using U64x2 = uint64_t __attribute__((vector_size(16)));

template <typename Value>
Value load(const void* from) {
  Value value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

template <typename Value>
void store(void* to, Value value) {
  std::memcpy(to, &value, sizeof value);
}

// Eight bytes from each place.
inline U8x16 load_halves(const void* low, const void* high) {
  return U8x16(U64x2{load<uint64_t>(low), load<uint64_t>(high)});
}

// These take lanes from the two vectors in turn, from their lower halves or from their upper ones.
inline U8x16 zip_low(U8x16 a, U8x16 b) {
  return __builtin_shufflevector(a, b, 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
}
inline U8x16 zip_high(U8x16 a, U8x16 b) {
  return __builtin_shufflevector(a, b, 8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31);
}
inline I16x8 zip_low(I16x8 a, I16x8 b) { return __builtin_shufflevector(a, b, 0, 8, 1, 9, 2, 10, 3, 11); }
inline I16x8 zip_high(I16x8 a, I16x8 b) { return __builtin_shufflevector(a, b, 4, 12, 5, 13, 6, 14, 7, 15); }

inline I16x8 join_low(I16x8 a, I16x8 b) { return I16x8(__builtin_shufflevector(U64x2(a), U64x2(b), 0, 2)); }
inline I16x8 join_high(I16x8 a, I16x8 b) { return I16x8(__builtin_shufflevector(U64x2(a), U64x2(b), 1, 3)); }

inline I16x8 widen_low(U8x16 a) { return I16x8(zip_low(a, U8x16{})); }
inline I16x8 widen_high(U8x16 a) { return I16x8(zip_high(a, U8x16{})); }

inline int total(I32x4 a) { return a[0] + a[1] + a[2] + a[3]; }

#if defined(__SSE2__)

inline U8x16 narrow_saturating(I16x8 low, I16x8 high) {
  return U8x16(_mm_packus_epi16(__m128i(low), __m128i(high)));
}
inline U8x16 distance(U8x16 a, U8x16 b) {
  return U8x16(_mm_subs_epu8(__m128i(a), __m128i(b)) | _mm_subs_epu8(__m128i(b), __m128i(a)));
}
inline U8x16 average_up(U8x16 a, U8x16 b) { return U8x16(_mm_avg_epu8(__m128i(a), __m128i(b))); }
inline U8x16 average_down(U8x16 a, U8x16 b) { return average_up(a, b) - ((a ^ b) & 1); }
// The upper 16 bits of each product.
inline I16x8 multiply_high(I16x8 a, I16x8 b) { return I16x8(_mm_mulhi_epi16(__m128i(a), __m128i(b))); }
// These two give partial sums, which mean something only in their total().
inline I32x4 absolute_errors(U8x16 a, U8x16 b) { return I32x4(_mm_sad_epu8(__m128i(a), __m128i(b))); }
inline I32x4 squared_errors(U8x16 a, U8x16 b) {
  const auto low = __m128i(widen_low(distance(a, b)));
  const auto high = __m128i(widen_high(distance(a, b)));
  return I32x4(_mm_madd_epi16(low, low)) + I32x4(_mm_madd_epi16(high, high));
}
// A bit for each of the sixteen lanes that is above zero.
inline unsigned positive_lanes(I16x8 low, I16x8 high) {
  return _mm_movemask_epi8(_mm_cmpgt_epi8(_mm_packs_epi16(__m128i(low), __m128i(high)), __m128i{}));
}

#else

inline U8x16 narrow_saturating(I16x8 low, I16x8 high) { return vqmovun_high_s16(vqmovun_s16(low), high); }
inline U8x16 distance(U8x16 a, U8x16 b) { return vabdq_u8(a, b); }
inline U8x16 average_up(U8x16 a, U8x16 b) { return vrhaddq_u8(a, b); }
inline U8x16 average_down(U8x16 a, U8x16 b) { return vhaddq_u8(a, b); }
inline I16x8 multiply_high(I16x8 a, I16x8 b) {
  return vuzp2q_s16(int16x8_t(vmull_s16(vget_low_s16(a), vget_low_s16(b))), int16x8_t(vmull_high_s16(a, b)));
}
inline I32x4 absolute_errors(U8x16 a, U8x16 b) { return I32x4(vpaddlq_u16(vpaddlq_u8(vabdq_u8(a, b)))); }
inline I32x4 squared_errors(U8x16 a, U8x16 b) {
  const uint8x16_t apart = vabdq_u8(a, b);
  return I32x4(vpadalq_u16(vpaddlq_u16(vmull_u8(vget_low_u8(apart), vget_low_u8(apart))),
                           vmull_high_u8(apart, apart)));
}
inline unsigned positive_lanes(I16x8 low, I16x8 high) {
  const I16x8 bits{1, 2, 4, 8, 16, 32, 64, 128};
  return vaddvq_u16(uint16x8_t(((low > 0) & bits) | ((high > 0) & bits) << 8));
}

#endif

}  // namespace sidelink::media::vp8
