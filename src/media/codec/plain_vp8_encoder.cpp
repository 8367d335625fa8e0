#include "media/codec/plain_vp8_encoder.h"

#include <optional>

#include "media/codec/layout.h"
#include "media/codec/quantiser.h"
#include "media/codec/settings.h"
#include "media/codec/vp8_codec.h"

namespace sidelink::media {
namespace {

// So fine that a distant car loses next to nothing more.
constexpr int kQuantiser = quantiser_for_step(43);
// All of this time comes after the last packet. Four threads save two fifths of it.
constexpr int kThreads = 4;

}  // namespace

struct PlainVp8Encoder::State {
  std::optional<Vp8Compressor> compressor;
};

PlainVp8Encoder::PlainVp8Encoder() : state_(std::make_unique<State>()) {}
PlainVp8Encoder::~PlainVp8Encoder() = default;
PlainVp8Encoder::PlainVp8Encoder(PlainVp8Encoder&&) noexcept = default;
PlainVp8Encoder& PlainVp8Encoder::operator=(PlainVp8Encoder&&) noexcept = default;

Result<PlainVp8Frame> PlainVp8Encoder::encode(const Picture& picture, bool key_wanted) {
  if (Result<> usable = check_size(picture.size()); !usable) return fail(usable.error());
  std::optional<Vp8Compressor>& compressor = state_->compressor;
  const bool fresh = !compressor || compressor->size() != picture.size();
  if (fresh) compressor.emplace(picture.size(), suitable_threads(kThreads));
  const bool key = fresh || key_wanted;
  const Result<ByteView> vp8 =
      compressor->compress(picture, whole_of(picture.size()), {.quantiser = kQuantiser, .key = key});
  if (vp8) return PlainVp8Frame{{vp8->begin(), vp8->end()}, key};
  compressor.reset();
  return fail(vp8.error());
}

}  // namespace sidelink::media
