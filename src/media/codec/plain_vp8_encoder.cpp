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
// But libvpx's threads spin while they wait for each other, which on a busy computer can take 200 ms. After
// such a stall one thread does the work for a while.
constexpr Duration kStallMin = 25ms;
constexpr Duration kOneThreadTime = 60s;

Instant steady_now() {
  return Instant{std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch())};
}

}  // namespace

struct PlainVp8Encoder::State {
  int threads_max = 1;
  std::function<Instant()> clock;
  Instant one_thread_until = kLongAgo;
  int threads = 0;  // of the compressor
  std::optional<Vp8Compressor> compressor;
};

PlainVp8Encoder::PlainVp8Encoder() : PlainVp8Encoder(suitable_threads(kThreads)) {}
PlainVp8Encoder::PlainVp8Encoder(int threads, std::function<Instant()> clock)
    : state_(new State{threads, clock ? std::move(clock) : steady_now}) {}
PlainVp8Encoder::~PlainVp8Encoder() = default;
PlainVp8Encoder::PlainVp8Encoder(PlainVp8Encoder&&) noexcept = default;
PlainVp8Encoder& PlainVp8Encoder::operator=(PlainVp8Encoder&&) noexcept = default;

Result<PlainVp8Frame> PlainVp8Encoder::encode(const Picture& picture, bool key_wanted) {
  if (Result<> usable = check_size(picture.size()); !usable) return fail(usable.error());
  auto& [threads_max, clock, one_thread_until, threads, compressor] = *state_;
  const Instant began = clock();
  const int threads_wanted = began < one_thread_until ? 1 : threads_max;
  const bool fresh = !compressor || compressor->size() != picture.size() || threads != threads_wanted;
  threads = threads_wanted;
  if (fresh) compressor.emplace(picture.size(), threads);
  const bool key = fresh || key_wanted;
  // The sender has removed the noise, so a faint change is a real one, such as a distant brake light.
  const Result<ByteView> vp8 = compressor->compress(
      picture, whole_of(picture.size()), {.quantiser = kQuantiser, .key = key, .skips_noise = false});
  if (threads > 1 && !key && clock() - began > kStallMin) one_thread_until = began + kOneThreadTime;
  if (vp8) return PlainVp8Frame{{vp8->begin(), vp8->end()}, key};
  compressor.reset();
  return fail(vp8.error());
}

}  // namespace sidelink::media
