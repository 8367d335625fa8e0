#include "media/syntax/cavlc_block.h"

#include <string_view>

namespace sidelink::media::h264 {
namespace {

struct Entry {
  uint8_t length = 0;  // in bits; 0 for none
  uint8_t value = 0;
};

// A variable-length code. Its words are looked up by their leading zeros and the five bits after the first
// one.
class Code {
 public:
  // The word for each value from 0 up, or a dash for a value that has none.
  constexpr explicit Code(std::string_view words) {
    for (uint8_t value = 0; !words.empty(); ++value) {
      const std::string_view word = words.substr(0, words.find(' '));
      words.remove_prefix(std::min(words.size(), word.size() + 1));
      if (word != "-") add(word, value);
    }
  }

  uint32_t read(BitReader& in) const {
    const Entry entry = entries_[place(in.peek())];
    if (entry.length == 0) in.reject();
    in.skip(entry.length);
    return entry.value;
  }

 private:
  static constexpr int kZerosMax = 15;
  static constexpr int kTailBits = 5;

  static constexpr size_t place(uint64_t bits) {
    const int zeros = std::countl_zero(bits | uint64_t{1} << (63 - kZerosMax));
    return zeros << kTailBits | bits << zeros << 1 >> (64 - kTailBits);
  }

  constexpr void add(std::string_view word, uint8_t value) {
    const Entry entry{static_cast<uint8_t>(word.size()), value};
    uint64_t bits = 0;
    for (const char bit : word) bits = bits << 1 | (bit == '1' ? 1 : 0);
    bits <<= 64 - word.size();
    const size_t first = bits == 0 ? word.size() << kTailBits : place(bits);
    const size_t last = bits == 0 ? entries_.size() - 1 : place(bits | UINT64_MAX >> word.size());
    for (size_t i = first; i <= last; ++i) entries_[i] = entry;
  }

  std::array<Entry, (kZerosMax + 1) << kTailBits> entries_{};
};

// Table 9-5, for a context of 0 to 1, 2 to 3, 4 to 7, 8 or more, and chroma DC. A value is four times the
// number of coefficients, plus the number of trailing ones.
constexpr std::array kTokens{
    Code("1 - - - 000101 01 - - 00000111 000100 001 - 000000111 00000110 0000101 00011 0000000111 "
         "000000110 00000101 000011 00000000111 0000000110 000000101 0000100 0000000001111 00000000110 "
         "0000000101 00000100 0000000001011 0000000001110 00000000101 000000100 0000000001000 "
         "0000000001010 0000000001101 0000000100 00000000001111 00000000001110 0000000001001 00000000100 "
         "00000000001011 00000000001010 00000000001101 0000000001100 000000000001111 000000000001110 "
         "00000000001001 00000000001100 000000000001011 000000000001010 000000000001101 00000000001000 "
         "0000000000001111 000000000000001 000000000001001 000000000001100 0000000000001011 "
         "0000000000001110 0000000000001101 000000000001000 0000000000000111 0000000000001010 "
         "0000000000001001 0000000000001100 0000000000000100 0000000000000110 0000000000000101 "
         "0000000000001000"),
    Code("11 - - - 001011 10 - - 000111 00111 011 - 0000111 001010 001001 0101 00000111 000110 000101 "
         "0100 00000100 0000110 0000101 00110 000000111 00000110 00000101 001000 00000001111 000000110 "
         "000000101 000100 00000001011 00000001110 00000001101 0000100 000000001111 00000001010 "
         "00000001001 000000100 000000001011 000000001110 000000001101 00000001100 000000001000 "
         "000000001010 000000001001 00000001000 0000000001111 0000000001110 0000000001101 000000001100 "
         "0000000001011 0000000001010 0000000001001 0000000001100 0000000000111 00000000001011 "
         "0000000000110 0000000001000 00000000001001 00000000001000 00000000001010 0000000000001 "
         "00000000000111 00000000000110 00000000000101 00000000000100"),
    Code("1111 - - - 001111 1110 - - 001011 01111 1101 - 001000 01100 01110 1100 0001111 01010 01011 "
         "1011 0001011 01000 01001 1010 0001001 001110 001101 1001 0001000 001010 001001 1000 00001111 "
         "0001110 0001101 01101 00001011 00001110 0001010 001100 000001111 00001010 00001101 0001100 "
         "000001011 000001110 00001001 00001100 000001000 000001010 000001101 00001000 0000001101 "
         "000000111 000001001 000001100 0000001001 0000001100 0000001011 0000001010 0000000101 "
         "0000001000 0000000111 0000000110 0000000001 0000000100 0000000011 0000000010"),
    Code("000011 - - - 000000 000001 - - 000100 000101 000110 - 001000 001001 001010 001011 001100 "
         "001101 001110 001111 010000 010001 010010 010011 010100 010101 010110 010111 011000 011001 "
         "011010 011011 011100 011101 011110 011111 100000 100001 100010 100011 100100 100101 100110 "
         "100111 101000 101001 101010 101011 101100 101101 101110 101111 110000 110001 110010 110011 "
         "110100 110101 110110 110111 111000 111001 111010 111011 111100 111101 111110 111111"),
    Code("01 - - - 000111 1 - - 000100 000110 001 - 000011 0000011 0000010 000101 000010 00000011 "
         "00000010 0000000"),
};

constexpr size_t kChromaDcTable = 4;

// Tables 9-7 to 9-9: the zeros before the last coefficient, for each number of coefficients from 1 up.
constexpr std::array kZeros{
    Code("1 011 010 0011 0010 00011 00010 000011 000010 0000011 0000010 00000011 00000010 000000011 "
         "000000010 000000001"),
    Code("111 110 101 100 011 0101 0100 0011 0010 00011 00010 000011 000010 000001 000000"),
    Code("0101 111 110 101 0100 0011 100 011 0010 00011 00010 000001 00001 000000"),
    Code("00011 111 0101 0100 110 101 100 0011 011 0010 00010 00001 00000"),
    Code("0101 0100 0011 111 110 101 100 011 0010 00001 0001 00000"),
    Code("000001 00001 111 110 101 100 011 010 0001 001 000000"),
    Code("000001 00001 101 100 011 11 010 0001 001 000000"),
    Code("000001 0001 00001 011 11 10 010 001 000000"),
    Code("000001 000000 0001 11 10 001 01 00001"),
    Code("00001 00000 001 11 10 01 0001"),
    Code("0000 0001 001 010 1 011"),
    Code("0000 0001 01 1 001"),
    Code("000 001 1 01"),
    Code("00 01 1"),
    Code("0 1"),
};
constexpr std::array kZerosChromaDc{
    Code("1 01 001 000"),
    Code("1 01 00"),
    Code("1 0"),
};

// Table 9-10: the zeros just before a coefficient, for each number of zeros left from 1 up.
constexpr std::array kRuns{
    Code("1 0"),
    Code("1 01 00"),
    Code("11 10 01 00"),
    Code("11 10 01 001 000"),
    Code("11 10 011 010 001 000"),
    Code("11 000 001 011 010 101 100"),
    Code("111 110 101 100 011 010 001 0001 00001 000001 0000001 00000001 000000001 0000000001 "
         "00000000001"),
};

// The length of a level's suffix grows with the levels before it (9.2.2.1). Their prefixes alone decide how,
// so no level is worked out.
void skip_levels(BitReader& in, uint32_t count, uint32_t ones) {
  constexpr int kSuffixMax = 6;
  constexpr int kPrefixMax = 25;
  const auto skip_level = [&](int suffix) {
    const int prefix = std::countl_zero(in.peek() | uint64_t{1} << (63 - kPrefixMax));
    in.skip(prefix + 1 + (prefix >= 15 ? prefix - 3 : suffix));
    return prefix;
  };
  // After fewer than three trailing ones the first level cannot be 1, and is coded as one less.
  const int less = ones < 3 ? 1 : 0;
  int suffix = count > 10 ? less : 0;
  const int first = skip_level(suffix);
  if (suffix == 0 && first == 14) in.skip(4);
  suffix = first >= (suffix == 0 ? 6 - 2 * less : 2) ? 2 : 1;
  for (uint32_t i = ones + 1; i < count; ++i) {
    const int prefix = skip_level(suffix);
    suffix = std::min(suffix + (prefix >= 3 ? 1 : 0), kSuffixMax);
  }
}

uint32_t skip_codes(BitReader& in, size_t table, uint32_t size) {
  const uint32_t token = kTokens[table].read(in);
  if (token == 0) return 0;
  const uint32_t count = token / 4;
  const uint32_t ones = token % 4;
  in.skip(ones);
  if (count > ones) skip_levels(in, count, ones);
  if (count > size) in.reject();
  if (count >= size) return count;
  uint32_t zeros = (size == kChromaDcSize ? kZerosChromaDc[count - 1] : kZeros[count - 1]).read(in);
  if (count + zeros > size) in.reject();
  for (uint32_t i = 1; i < count && zeros > 0; ++i) {
    const uint32_t run = kRuns[std::min<size_t>(zeros, kRuns.size()) - 1].read(in);
    if (run > zeros) in.reject();
    zeros -= run;
  }
  return count;
}

// Most blocks are a few bits long, and one look-up steps over all their codes without a branch to guess.
constexpr int kShortBits = 12;
using ShortBlocks = std::array<std::array<Entry, 1 << kShortBits>, kTokens.size()>;

ShortBlocks list_short_blocks() {
  ShortBlocks blocks{};
  for (size_t table = 0; table < blocks.size(); ++table) {
    for (uint32_t bits = 0; bits < blocks[table].size(); ++bits) {
      Bytes unit{0};
      ByteWriter(unit).put(static_cast<uint16_t>(bits << (16 - kShortBits)));
      BitReader in(unit);
      // Any block that is valid with 15 places has the same codes with 16.
      const uint32_t count = skip_codes(in, table, table == kChromaDcTable ? kChromaDcSize : 15);
      if (in.position() <= kShortBits)
        blocks[table][bits] = {static_cast<uint8_t>(in.position()), static_cast<uint8_t>(count)};
    }
  }
  return blocks;
}

}  // namespace

uint32_t skip_block(BitReader& in, uint32_t size, uint32_t context) {
  static const ShortBlocks short_blocks = list_short_blocks();
  const size_t table =
      size == kChromaDcSize ? kChromaDcTable : std::min<size_t>(std::bit_width(context / 2), 3);
  const Entry known = short_blocks[table][in.peek() >> (64 - kShortBits)];
  if (known.length == 0) return skip_codes(in, table, size);
  in.skip(known.length);
  return known.value;
}

}  // namespace sidelink::media::h264
