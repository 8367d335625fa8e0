// Takes a 720p clip through the built-in encoder and decoder on one thread, for encoders.py. It writes what a
// viewer would see as raw I420, and prints the band, each frame's bytes and the encoder's processor time.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <fstream>
#include <nlohmann/json.hpp>

#include "media/sources/picture_source.h"
#include "media/tiled_stream.h"

int main(int count, char** words) {
  using namespace sidelink::media;
  EncoderSettings settings{.threads = 1};
  std::string clip;
  std::string shown_path;
  int frames = 90;
  double horizon = 0.5;
  CLI::App app{"A clip through the built-in codec"};
  app.add_option("clip", clip)->required();
  app.add_option("shown", shown_path)->required();
  app.add_option("--mbps", settings.bitrate_mbps);
  app.add_option("--speed", settings.speed);
  app.add_option("--frames", frames);
  app.add_option("--horizon", horizon, "As a share of the height")->check(CLI::Range(0.0, 1.0));
  CLI11_PARSE(app, count, words);
  const auto source = TileEncoder::create(settings).and_then(
      [&](const auto&) { return open_pictures(clip, settings.format); });
  if (!source) {
    fmt::print(stderr, "{}\n", source.error().message);
    return 2;
  }
  TiledStream stream(settings);
  stream.horizon = Horizon{0.5, horizon};
  std::ofstream out(shown_path, std::ios::binary);
  Picture shown(settings.format.size);
  std::vector<size_t> sizes;
  std::clock_t encoding = 0;
  while (std::ssize(sizes) < frames) {
    const Picture& picture = *(*source)->read().value();
    const std::clock_t began = std::clock();
    const SentFrame frame = stream.encode(picture);
    encoding += std::clock() - began;
    stream.acknowledge(frame);
    if (!frame.pieces.empty()) shown = *stream.decode(frame).picture;
    out.write(reinterpret_cast<const char*>(shown.row(0, 0)), std::ssize(shown.bytes()));
    sizes.push_back(frame.bytes.size());
  }
  const sidelink::Window band = band_of(settings.format.size, {horizon, horizon});
  const nlohmann::json result{
      {"band", {band.y, band.height}}, {"sizes", sizes}, {"seconds", 1.0 * encoding / CLOCKS_PER_SEC}};
  fmt::print("{}\n", result.dump());
  return out ? 0 : 2;
}
