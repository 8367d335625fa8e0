// What the built-in encoder's frames of a clip really take, by the size that is asked for and the age of
// their reference. media/sources/true_sizes.h is fitted to these figures, and must follow when the encoder
// changes.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <numeric>

#include "media/codec/tile_encoder.h"
#include "media/sources/picture_source.h"

namespace sidelink::media {
namespace {

constexpr int kWarmUpFrames = 10;

// An `age` of 0 stands for key frames. Each size is of a frame after the warm-up.
Result<std::vector<double>> sizes_of(const std::string& clip, size_t wanted, FrameNumber age, int frames) {
  const EncoderSettings settings{.threads = 1};
  Result<std::unique_ptr<PictureSource>> pictures = open_pictures(clip, settings.format);
  if (!pictures) return fail(pictures.error());
  const std::unique_ptr<TileEncoder> encoder = TileEncoder::create(settings).value();
  std::vector<double> sizes;
  EncodeRequest request{.receivers = {.bytes_wanted = wanted, .small = wanted > 0}};
  FrameNumber next = 0;
  for (int index = 0; index < kWarmUpFrames + frames; ++index) {
    const Result<const Picture*> picture = (*pictures)->read();
    if (!picture) return fail(picture.error());
    request.capture += from_seconds(1 / settings.format.fps);
    request.receivers.key_wanted = age == 0;
    request.receivers.newest = next - 1;
    request.receivers.decoded = age == 0 ? 0 : UINT64_MAX << (age - 1);
    const Result<EncodedFrame> frame =
        encoder->encode(**picture, request, [&](const SourceFrame& piece) { next = piece.number + 1; });
    if (!frame) return fail(frame.error());
    if (index >= kWarmUpFrames && frame->bytes > 0) sizes.push_back(static_cast<double>(frame->bytes));
  }
  if (sizes.empty()) return fail("{} gave no frame", clip);
  return sizes;
}

// The mean, and the standard deviation as a share of it.
std::string describe(const std::vector<double>& sizes) {
  const auto count = static_cast<double>(sizes.size());
  const double mean = std::reduce(sizes.begin(), sizes.end()) / count;
  const double square = std::transform_reduce(sizes.begin(), sizes.end(), sizes.begin(), 0.0) / count;
  return fmt::format("{:.0f} ({:.0f}%)", mean, 100 * std::sqrt(std::max(square - mean * mean, 0.0)) / mean);
}

int run(int argc, char** argv) {
  CLI::App app("The sizes of true frames, as a table");
  std::vector<std::string> clips;
  std::vector<size_t> asked{2200};
  std::vector<FrameNumber> ages{1, 2, 3, 6, 0};
  int frames = 220;
  app.add_option("clips", clips)->required();
  app.add_option("--bytes", asked, "The sizes to ask for; 0 is the usual one");
  app.add_option("--ages", ages, "Of the reference, in pictures; 0 is a key frame")->check(CLI::Range(0, 8));
  app.add_option("--frames", frames)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  for (const std::string& clip : clips) {
    for (const size_t wanted : asked) {
      std::string row = fmt::format("| {} | {} |", clip, wanted);
      for (const FrameNumber age : ages) {
        const Result<std::vector<double>> sizes = sizes_of(clip, wanted, age, frames);
        if (!sizes) {
          fmt::print(stderr, "{}\n", sizes.error().message);
          return 1;
        }
        row += fmt::format(" {} |", describe(*sizes));
      }
      fmt::print("{}\n", row);
    }
  }
  return 0;
}

}  // namespace
}  // namespace sidelink::media

int main(int argc, char** argv) { return sidelink::media::run(argc, argv); }
