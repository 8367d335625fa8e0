#include "wire/piece.h"

#include "base/result.h"
#include "wire/fields.h"

namespace sidelink::wire {
namespace {

static_assert(kReceiversMax <= 3 && kPiecesMax <= 256 && kFrameBytesMax < 1 << 21);

constexpr uint8_t kStill = 0x80;  // in the byte of the cause

void put_coverage(ByteWriter& out, const Coverage& coverage) {
  const Window& window = coverage.window;
  for (const uint16_t pixels :
       {coverage.picture_width, coverage.picture_height, window.x, window.y, window.width, window.height})
    out.put(pixels);
  out.put(static_cast<uint8_t>(static_cast<uint8_t>(coverage.cause) | (coverage.still ? kStill : 0)));
}

Coverage get_coverage(ByteReader& in) {
  const auto pixels = [&] { return in.get<uint16_t>(); };
  Coverage coverage{pixels(), pixels(), {pixels(), pixels(), pixels(), pixels()}};
  const auto cause = in.get<uint8_t>();
  coverage.cause = static_cast<Narrowing>(cause & ~kStill);
  coverage.still = (cause & kStill) != 0;
  if (!coverage.fits()) in.reject();
  return coverage;
}

}  // namespace

void put_piece(ByteWriter& out, const Piece& piece, size_t tag_count) {
  const bool has_coverage = piece.last && piece.coverage != Coverage{};
  const bool has_annex = piece.last && !piece.annex.empty();
  SIDELINK_ASSERT(piece.annex.size() <= kAnnexBytesMax);
  put_flags(out, (tag_count & 1) != 0, (tag_count & 2) != 0, piece.last, has_coverage, has_annex);
  out.put(piece.index);
  out.put_varint(piece.video.size());
  if (has_coverage) put_coverage(out, piece.coverage);
  if (has_annex) {
    out.put(static_cast<uint8_t>(piece.annex.size()));
    out.put_bytes(piece.annex);
  }
  out.put_bytes(piece.video);
}

std::optional<Piece> parse_piece(ByteView bytes) {
  ByteReader in(bytes);
  Piece piece;
  bool one_tag = false;
  bool two_tags = false;
  bool has_coverage = false;
  bool has_annex = false;
  get_flags(in, one_tag, two_tags, piece.last, has_coverage, has_annex);
  piece.index = in.get<uint8_t>();
  const uint64_t length = in.get_varint();
  if (has_coverage) piece.coverage = get_coverage(in);
  if (has_annex) piece.annex = in.get_bytes(in.get<uint8_t>());
  piece.video = in.get_bytes(length);
  piece.tagged = bytes.first(bytes.size() - in.remaining());
  piece.tags = in.get_bytes(((one_tag ? 1 : 0) + (two_tags ? 2 : 0)) * sizeof(FrameTag));
  if (!in.ok()) return {};
  return piece;
}

}  // namespace sidelink::wire
