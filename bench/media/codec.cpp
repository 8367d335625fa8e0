// What the encoder costs in time, buys in sharpness, and how near it comes to the size wanted, with three
// receivers that lose frames: at each speed, and in bursts for which it is asked for small frames.
// Usage: codec_speed SOURCE [LOSS [SPEED...]], where SOURCE is "road" or a clip.
#include <fmt/core.h>

#include <ctime>
#include <numeric>

#include "base/random.h"
#include "media/audience.h"
#include "media/codec/vp8_decoder.h"
#include "media/codec/vp8_encoder.h"
#include "quantile.h"

namespace sidelink::media {
namespace {

constexpr FrameNumber kFrames = 300;
constexpr double kUsualBytes = 4e6 / 8 / 30;
// Of each 30 frames, 20 are in a burst, where the loss is twice the usual.
constexpr FrameNumber kBurstEvery = 30;
constexpr FrameNumber kBurstStart = 10;

// This thread's processor time, so that other work on the machine matters less.
double cpu_ms() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e3 + static_cast<double>(time.tv_nsec) / 1e6;
}

struct Samples {
  std::vector<double> encode_ms, decode_ms, size_shares, sharpness;
  int keys = 0;
  uint64_t hash = 0;  // the same in every run, if the encoder is deterministic

  void print(const std::string& name) const {
    const auto mean = [](const std::vector<double>& values) {
      return std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
    };
    fmt::print(
        "| {} | {:.1f} / {:.1f} | {:.1f} / {:.1f} | {:.1f} | {:.2f} | {:.2f} / {:.2f} / {:.2f} | {} of {} | "
        "{:08x} |\n",
        name, quantile(encode_ms, 0.5), quantile(encode_ms, 0.99), quantile(decode_ms, 0.5),
        quantile(decode_ms, 0.99), mean(sharpness), mean(size_shares), quantile(size_shares, 0.05),
        quantile(size_shares, 0.95), quantile(size_shares, 1), keys, sharpness.size(), hash >> 32);
  }
};

// With `small_bytes` of 0 there are no bursts.
Result<> measure(const std::string& name, double loss, int speed, size_t small_bytes) {
  const EncoderSettings settings{.speed = speed};
  const auto pictures = open_pictures(name, settings.format);
  if (!pictures) return fail(pictures.error());
  const auto encoder = Vp8Encoder::create(settings);
  if (!encoder) return fail(encoder.error());
  Vp8Decoder decoder;
  Audience audience(kReceiversMax, 0);
  SeededEntropy entropy(1);
  Samples usual;
  Samples small;
  for (FrameNumber n = 0; n < kFrames; ++n) {
    const Picture& picture = *(*pictures)->read().value();
    ReferenceState receivers = audience.state(n - 1);
    receivers.small = small_bytes != 0 && n % kBurstEvery >= kBurstStart;
    receivers.bytes_wanted = receivers.small ? small_bytes : 0;
    Samples& samples = receivers.small ? small : usual;
    const double began = cpu_ms();
    const SourceFrame frame = (*encoder)->encode(picture, Instant{n * 33'333us}, receivers).value();
    const double encoded = cpu_ms();
    const Picture& decoded = *decoder.decode(frame.bytes).value();
    samples.decode_ms.push_back(cpu_ms() - encoded);
    samples.encode_ms.push_back(encoded - began);
    samples.size_shares.push_back(static_cast<double>(frame.bytes.size()) /
                                  (receivers.small ? static_cast<double>(small_bytes) : kUsualBytes));
    samples.sharpness.push_back(psnr_db(picture, decoded));
    samples.hash = mix(samples.hash ^ content_hash(frame.bytes));
    samples.keys += frame.reference ? 0 : 1;
    for (size_t receiver = 0; receiver < kReceiversMax; ++receiver)
      if (static_cast<double>(entropy.next()) * 0x1p-64 >= (receivers.small ? 2 * loss : loss))
        audience.deliver(receiver, n, frame.reference);
  }
  if (small_bytes != 0) small.print(fmt::format("{} bytes", small_bytes));
  usual.print(small_bytes != 0 ? "between those bursts" : fmt::format("speed {}", speed));
  return {};
}

Result<> measure_all(const std::string& name, double loss, const std::vector<int>& speeds) {
  fmt::print(
      "| frames | encode ms, p50 / p99 | decode ms | PSNR dB | size over that wanted | p5 / p95 / max "
      "| key frames | hash |\n");
  for (const int speed : speeds)
    if (Result<> measured = measure(name, loss, speed, 0); !measured) return measured;
  for (const size_t packets : {1, 2, 5})
    if (Result<> measured = measure(name, loss, speeds.back(), packets * kSmallestFrameBytes); !measured)
      return measured;
  return {};
}

}  // namespace
}  // namespace sidelink::media

int main(int count, char** words) {
  const std::string name = count > 1 ? words[1] : "road";
  const double loss = count > 2 ? std::atof(words[2]) : 0.08;
  std::vector<int> speeds;
  for (int i = 3; i < count; ++i) speeds.push_back(std::atoi(words[i]));
  if (speeds.empty()) speeds = {4, 6, 8, 12, 16};
  if (const auto measured = sidelink::media::measure_all(name, loss, speeds); !measured) {
    fmt::print(stderr, "{}\n", measured.error().message);
    return 2;
  }
}
