#include "media/vp8/frame_writer.h"

#include <cmath>

#include "media/vp8/bool_coder.h"

namespace sidelink::media::vp8 {
namespace {

// Bounds on the number of decisions.
constexpr size_t kHeaderDecisionsMax = 9 * std::tuple_size_v<Probabilities>;
constexpr size_t kModeDecisionsMax = 32;
constexpr size_t kTokenDecisionsMax = size_t{Levels::kY2 + 1} * 16 * 18;

constexpr size_t kFirstPartitionBytesMax = (1 << 19) - 1;

struct Lister {
  bool code(int node, bool bit) {
    *next++ = static_cast<uint16_t>(2 * node + bit);
    return bit;
  }

  uint16_t* next;
};

inline void list_tokens(Lister& lister, const TokenBlock& block, int context, const Levels& levels) {
  const int end = levels.ends[block.index];
  int node = token_node(block, block.first, context);
  bool after_zero = false;
  // The branches that a processor could not predict are done by writing a decision, and keeping it or not.
  const auto code_if = [&](bool wanted, int at, bool bit) {
    lister.code(at, bit);
    lister.next -= !wanted;
  };
  for (int i = block.first; i < end; ++i) {
    const int level = levels.blocks[block.index][kZigzag[i]];
    const int size = std::abs(level);
    code_if(!after_zero, node, true);
    lister.code(node + 1, size > 0);
    code_if(size > 0, node + 2, size > 1);
    if (size > 1) code_large_level(lister, node, size);
    code_if(size > 0, kEven, level < 0);
    after_zero = size == 0;
    node = token_node(block, i + 1, std::min(size, 2));
  }
  code_if(end < 16, node, false);
}

// Of a zero with that probability.
float bits_of(int probability) {
  static const auto bits = [] {
    std::array<float, 257> all{};
    // Rounded, so that no library's last digit can change a frame.
    for (int i = 1; i <= 256; ++i) all[i] = static_cast<float>(std::round(256 * std::log2(256.0 / i)) / 256);
    return all;
  }();
  return bits[probability];
}

void put_little_endian(uint8_t* to, uint32_t value, int bytes) {
  for (int i = 0; i < bytes; ++i) to[i] = static_cast<uint8_t>(value >> (8 * i));
}

}  // namespace

template <typename Work>
void FrameWriter::Decisions::add(size_t most, Work work) {
  if (room.size() < count + most) room.resize(2 * count + most);
  Lister lister{room.data() + count};
  work(lister);
  count = lister.next - room.data();
}

void FrameWriter::begin(const Header& header) {
  header_ = header;
  const size_t rows = (header.size.height + kSide - 1) / kSide;
  room_.resize(std::max(room_.size(), rows));
  rows_ = std::span(room_).first(rows);
}

void FrameWriter::begin_row(int row) { rows_[row].modes.count = rows_[row].tokens.count = 0; }

void FrameWriter::add(const Grid& grid, Place place, const Levels& levels) {
  Row& row = rows_[place.row];
  Macroblock copy = grid.at(place);
  const uint32_t coded = copy.coded;
  row.modes.add(kModeDecisionsMax,
                [&](Lister& lister) { code_modes(lister, header_.key, grid, place, copy); });
  if (coded == 0) return;
  TokenContexts contexts(grid, place);
  contexts.note_coded(coded);
  row.tokens.add(kTokenDecisionsMax, [&](Lister& lister) {
    for (const TokenBlock& block : TokenContexts::kBlocks) {
      if (coded >> block.index & 1)
        list_tokens(lister, block, contexts.of(block), levels);
      else
        lister.code(token_node(block, block.first, contexts.of(block)), false);
    }
  });
}

Probabilities FrameWriter::fit_probabilities() const {
  std::array<uint32_t, 2 * std::tuple_size_v<Probabilities>> counts{};
  for (const Row& row : rows_) {
    for (const uint16_t decision : row.modes.all()) ++counts[decision];
    for (const uint16_t decision : row.tokens.all()) ++counts[decision];
  }
  const auto likeliest = [&](int node) {
    const uint64_t all = std::max(1U, counts[2 * node] + counts[2 * node + 1]);
    return static_cast<uint8_t>(
        std::clamp<uint64_t>((uint64_t{256} * counts[2 * node] + all / 2) / all, 1, 255));
  };
  Probabilities fitted = default_probabilities();
  // A change is sent only if it saves more bits than it takes.
  const auto consider = [&](int node, int unchanged, int bits) {
    if (counts[2 * node] + counts[2 * node + 1] == 0) return;
    const auto cost = [&](int probability) {
      return static_cast<float>(counts[2 * node]) * bits_of(probability) +
             static_cast<float>(counts[2 * node + 1]) * bits_of(256 - probability);
    };
    const int changed = std::max(1, likeliest(node) >> (8 - bits) << (8 - bits));
    if (cost(changed) + static_cast<float>(bits) + bits_of(256 - unchanged) < cost(fitted[node]))
      fitted[node] = static_cast<uint8_t>(changed);
  };
  for (int i = 0; i < kTokenProbabilities; ++i) consider(kTokenNodeFirst + i, kTokenUnchanged[i], 8);
  for (int i = 0; i < 2 * kMotionNodes; ++i) consider(kMotionNodeFirst + i, kMotionUnchanged[i], 7);
  for (const int node : {kSkipNode, kInterNode}) fitted[node] = likeliest(node);
  return fitted;
}

Result<ByteView> FrameWriter::finish() {
  Probabilities probabilities = fit_probabilities();
  header_decisions_.count = 0;
  header_decisions_.add(kHeaderDecisionsMax,
                        [&](Lister& lister) { code_header(lister, header_, probabilities); });

  const size_t tag_bytes = tag_bytes_of(header_);
  size_t decisions = header_decisions_.count;
  for (const Row& row : rows_) decisions += row.modes.count + row.tokens.count;
  bytes_.resize(
      std::max(bytes_.size(), tag_bytes + BoolWriter::bytes_max(decisions) + BoolWriter::bytes_max(0)));

  const auto partition = [&](uint8_t* first, std::span<const uint16_t> opening, Decisions Row::*part) {
    BoolWriter writer(first);
    for (const uint16_t decision : opening) writer.put(probabilities[decision / 2], decision % 2);
    for (const Row& row : rows_)
      for (const uint16_t decision : (row.*part).all()) writer.put(probabilities[decision / 2], decision % 2);
    return writer.finish();
  };
  uint8_t* const modes = bytes_.data() + tag_bytes;
  uint8_t* const tokens = partition(modes, header_decisions_.all(), &Row::modes);
  uint8_t* const end = partition(tokens, {}, &Row::tokens);
  const auto mode_bytes = static_cast<uint32_t>(tokens - modes);
  if (mode_bytes > kFirstPartitionBytesMax) return fail("a picture has too much motion for a VP8 frame");

  put_little_endian(bytes_.data(), mode_bytes << 5 | kShownFlag | kProfile << 1 | !header_.key, 3);
  if (header_.key) {
    put_little_endian(&bytes_[3], kStartCode, 3);
    put_little_endian(&bytes_[6], header_.size.width | header_.size.height << 16, 4);
  }
  return ByteView(bytes_.data(), end);
}

}  // namespace sidelink::media::vp8
