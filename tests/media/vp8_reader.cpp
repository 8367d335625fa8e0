#include "media/vp8_reader.h"

#include "media/vp8/residual.h"
#include "media/vp8/syntax.h"

namespace sidelink::media::vp8 {
namespace {

struct Reader {
  bool code(int node, bool /*bit*/ = false) { return bits.get(probabilities[node]); }

  BoolReader bits;
  const uint8_t* probabilities;
};

// For a block whose first decision said that it is not empty.
inline void read_tokens(Reader& reader, const TokenBlock& block, int node, std::array<int16_t, 16>& levels) {
  for (int i = block.first;;) {
    while (!reader.code(node + 1)) {
      if (++i == 16) return;
      node = token_node(block, i, 0);
    }
    const bool large = reader.code(node + 2);
    const int size = large ? code_large_level(reader, node, 0) : 1;
    levels[kZigzag[i]] = static_cast<int16_t>(reader.bits.get_signed(size));
    node = token_node(block, ++i, large ? 2 : 1);
    if (i == 16 || !reader.code(node)) return;
  }
}

// The reader is copied so that it can stay in registers.
[[gnu::flatten]] uint32_t read_levels(Reader& tokens, TokenContexts contexts, Levels& levels) {
  Reader reader = tokens;
  for (const TokenBlock& block : TokenContexts::kBlocks) {
    levels.blocks[block.index] = {};
    const int node = token_node(block, block.first, contexts.of(block));
    if (!reader.code(node)) continue;
    contexts.note_coded(1U << block.index);
    read_tokens(reader, block, node, levels.blocks[block.index]);
  }
  tokens = reader;
  return contexts.coded();
}

struct Partitions {
  ByteView modes;
  ByteView tokens;
};

Result<Partitions> split(ByteView frame, const Header& header) {
  const size_t tag_bytes = tag_bytes_of(header);
  if (frame.size() < tag_bytes) return fail("a VP8 frame of {} bytes is too short", frame.size());
  const auto number = [&](size_t at, int bytes) {
    uint32_t value = 0;
    while (bytes-- > 0) value = value << 8 | frame[at + bytes];
    return value;
  };
  const size_t mode_bytes = number(0, 3) >> 5;
  if ((frame[0] >> 1 & 7) != kProfile || (frame[0] & kShownFlag) == 0 ||
      (header.key && number(3, 3) != kStartCode) || mode_bytes > frame.size() - tag_bytes)
    return fail("a VP8 frame has a wrong header");
  if (header.key &&
      PictureSize{static_cast<int>(number(6, 2)), static_cast<int>(number(8, 2))} != header.size)
    return fail("a VP8 key frame is not of {}x{}", header.size.width, header.size.height);
  return Partitions{frame.subspan(tag_bytes, mode_bytes), frame.subspan(tag_bytes + mode_bytes)};
}

}  // namespace

Result<> Decoder::decode(ByteView frame, PictureSize size, const Image* reference) {
  const auto unsupported = [] { return fail("a tile uses a part of VP8 that the built-in codec does not"); };
  Header header{.key = is_key_frame(frame), .size = size};
  const Result<Partitions> partitions = split(frame, header);
  if (!partitions) return fail(partitions.error());
  if (!header.key && reference == nullptr) return fail("a tile needs a reference, and its frame has none");
  Probabilities probabilities = default_probabilities();
  Reader modes{BoolReader(partitions->modes), probabilities.data()};
  Reader tokens{BoolReader(partitions->tokens), probabilities.data()};
  if (!code_header(modes, header, probabilities)) return unsupported();

  const Quantiser quantiser(header.quantiser_index, header.key);
  canvas_.begin(size);
  Grid& grid = canvas_.grid();
  Pixels pixels;
  Levels levels;
  if (!header.key)
    for (int column = 0; column < grid.columns(); ++column)
      for (const int row : {0, 1}) prefetch(*reference, {column, row});
  for (Place place; place.row < grid.rows(); ++place.row) {
    for (place.column = 0; place.column < grid.columns(); ++place.column) {
      if (!header.key) prefetch(*reference, {place.column, place.row + 2});
      Macroblock& block = grid.at(place);
      if (!code_modes(modes, header.key, grid, place, block)) return unsupported();
      if (block.mode == Mode::kInter) {
        predict_brightness(*reference, place, block.motion, pixels);
        predict_colour(*reference, place, block.motion, pixels);
      } else {
        canvas_.predict_brightness(place, block.mode, pixels);
        canvas_.predict_colour(place, block.colour_mode, pixels);
      }
      if (block.coded != 0) {
        block.coded = read_levels(tokens, TokenContexts(grid, place), levels);
        quantiser.add_residual(levels, block.coded, pixels);
      }
      canvas_.put(place, pixels);
    }
    if (modes.bits.overran() || tokens.bits.overran()) return fail("a VP8 frame is cut short");
  }
  canvas_.filter(header.filter_level);
  return {};
}

}  // namespace sidelink::media::vp8
