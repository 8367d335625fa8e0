// A tile decoder must stay within its memory whatever it is given. Its answer to a whole frame must not
// depend on the pieces that it was given early, nor on what its buffers held before.
#include "fuzz/targets.h"
#include "media/blocks/encoder.h"
#include "media/codec/layout.h"
#include "media/codec/quantiser.h"
#include "media/codec/reference_store.h"
#include "media/codec/tile_decoder.h"
#include "media/codec/tile_format.h"

namespace sidelink::test {
namespace {

using namespace media;

// Makes frames as the input says. An input that has run out asks for no damage.
class Script {
 public:
  explicit Script(ByteView input) : in_(input) {}

  bool ended() const { return in_.remaining() == 0; }
  int below(int end) { return in_.get<uint8_t>() % end; }
  bool one_in(int count) { return below(count) == 1; }

  // The tiles of some window, each of which may be damaged.
  std::vector<Bytes> pieces(FrameNumber number, std::optional<FrameNumber> reference) {
    if (one_in(16)) size_ = {16 + 2 * below(40), 16 + 2 * below(30)};
    const Reference* basis = reference ? store_.find(*reference) : nullptr;
    if (basis != nullptr && basis->picture.size() != size_) basis = nullptr;
    const Picture picture = pattern(below(16));
    const std::vector<int> columns = edges(size_.width);
    const std::vector<int> rows = edges(size_.height);
    std::vector<Bytes> made;
    for (size_t y = 1; y < rows.size(); ++y) {
      for (size_t x = 1; x < columns.size(); ++x) {
        const Window tile{static_cast<uint16_t>(columns[x - 1]), static_cast<uint16_t>(rows[y - 1]),
                          static_cast<uint16_t>(columns[x] - columns[x - 1]),
                          static_cast<uint16_t>(rows[y] - rows[y - 1])};
        const Tile halved{tile, one_in(4) ? 1 : 0};
        Bytes coded = encode(picture, halved, basis, number - reference.value_or(number));
        if (one_in(4)) damage(coded);
        made.push_back(write_piece({size_, halved, coded}));
        if (one_in(32)) damage(made.back());
      }
    }
    return made;
  }

  // The last pieces, as they were before any damage, may then be a reference.
  void keep(FrameNumber number, std::optional<FrameNumber> reference) { store_.keep(number, reference); }

 private:
  // One that is too small to halve is only said to be, which the decoders must refuse.
  Bytes encode(const Picture& picture, Tile tile, const Reference* basis, FrameNumber age) {
    const int step = kSteps.at(below(64));
    if (!check_size(tile.coded_size())) tile.halvings = 0;
    Picture small;
    if (tile.halvings > 0) shrink(picture, tile, small);
    const blocks::Image source =
        tile.halvings > 0 ? blocks::Image(small) : blocks::Image(picture, tile.window.x, tile.window.y);
    const ByteView sound =
        encoder_.encode(source, tile.coded_size(), basis_maker_.make(tile, basis, age), {step});
    store_.draft(size_).add(tile, encoder_.reconstruct(), age);
    return {sound.begin(), sound.end()};
  }

  Picture pattern(int shift) const {
    Picture picture(size_);
    for (int plane = 0; plane < Picture::kPlanes; ++plane)
      for (int y = 0; y < picture.height(plane); ++y)
        for (int x = 0; x < picture.width(plane); ++x)
          picture.row(plane, y)[x] = static_cast<uint8_t>((x + shift) * (y + 9 * plane) / 8 + 2 * y);
    return picture;
  }

  // Where tiles begin and end along one side. Now and then they leave a part out.
  std::vector<int> edges(int length) {
    std::vector<int> all{one_in(32) ? kBlockSide * below(length / kBlockSide) : 0};
    do {
      const int next = all.back() + kBlockSide * (one_in(4) ? 1 + below(2) : 3 + below(4));
      all.push_back(next + kBlockSide > length ? length : next);
    } while (all.back() < length && !one_in(32));
    return all;
  }

  // Most are made longer, so that they are read to their last macroblock.
  void damage(Bytes& bytes) {
    size_t at = in_.get<uint16_t>() % bytes.size();
    if (one_in(8)) return bytes.resize(at + 1);
    if (!one_in(8)) bytes.resize(bytes.size() + 2000, in_.get<uint8_t>());
    for (int count = 1 << below(6); count > 0 && at < bytes.size(); --count) bytes[at++] = in_.get<uint8_t>();
  }

  ByteReader in_;
  PictureSize size_{66, 50};
  blocks::Encoder encoder_;
  BasisMaker basis_maker_;
  ReferenceStore store_;
};

}  // namespace

size_t fuzz_tiles(ByteView input) {
  Script script(input);
  TileDecoder plain(1);
  TileDecoder eager(1 + script.one_in(8));
  size_t decoded = 0;
  FrameNumber last_decoded = 0;
  for (FrameNumber number = 1; !script.ended(); number += script.below(3)) {
    std::optional<FrameNumber> reference;
    if (!script.one_in(4)) reference = script.one_in(8) ? number - script.below(12) : last_decoded;
    const std::vector<Bytes> strays =
        script.one_in(3) ? script.pieces(number, reference) : std::vector<Bytes>{};
    const std::vector<Bytes> pieces = script.pieces(number, reference);
    for (int early = script.below(6); early > 0; --early) {
      const std::vector<Bytes>& from = script.one_in(2) && !strays.empty() ? strays : pieces;
      (void)eager.decode_piece(number, reference, from[script.below(static_cast<int>(from.size()))]);
    }
    if (script.one_in(8)) continue;  // the frame is never whole

    Bytes frame;
    for (const Bytes& piece : pieces) ByteWriter(frame).put_bytes(piece);
    frame.shrink_to_fit();  // so that a sanitizer sees a read past its end
    const Result<DecodedFrame> expected = plain.decode(number, reference, frame);
    const Result<DecodedFrame> got = eager.decode(number, reference, frame);
    SIDELINK_ASSERT(got.has_value() == expected.has_value());
    if (!got) continue;
    SIDELINK_ASSERT(got->window == expected->window &&
                    pixel_hash(*got->picture) == pixel_hash(*expected->picture));
    std::ranges::fill(got->picture->bytes(), number);  // a caller may draw on it
    script.keep(number, reference);
    last_decoded = number;
    ++decoded;
  }
  return decoded;
}

}  // namespace sidelink::test
