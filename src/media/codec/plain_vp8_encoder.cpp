#include "media/codec/plain_vp8_encoder.h"

#include <optional>

#include "media/codec/layout.h"
#include "media/codec/vp8_codec.h"

namespace sidelink::media {
namespace {

// So fine that a distant car loses next to nothing more.
constexpr int kQuantiser = 16;
// It has no loop filter, and motion only in whole pixels.
constexpr unsigned kSimplestProfile = 3;

}  // namespace

struct PlainVp8Encoder::State {
  std::optional<TileCompressor> compressor;
};

PlainVp8Encoder::PlainVp8Encoder() : state_(std::make_unique<State>()) {}
PlainVp8Encoder::~PlainVp8Encoder() = default;
PlainVp8Encoder::PlainVp8Encoder(PlainVp8Encoder&&) noexcept = default;
PlainVp8Encoder& PlainVp8Encoder::operator=(PlainVp8Encoder&&) noexcept = default;

Result<PlainVp8Frame> PlainVp8Encoder::encode(const Picture& picture, bool key_wanted) {
  if (Result<> usable = check_size(picture.size()); !usable) return fail(usable.error());
  std::optional<TileCompressor>& compressor = state_->compressor;
  const bool fresh = !compressor || compressor->size() != picture.size();
  if (fresh) compressor.emplace(picture.size(), kSimplestProfile);
  const bool key = fresh || key_wanted;
  const Result<ByteView> vp8 =
      compressor->compress(picture, whole_of(picture.size()), {.quantiser = kQuantiser, .key = key});
  if (vp8) return PlainVp8Frame{{vp8->begin(), vp8->end()}, key};
  compressor.reset();
  return fail(vp8.error());
}

}  // namespace sidelink::media
