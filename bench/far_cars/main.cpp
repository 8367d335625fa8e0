// Promise 1's test of pictures. Road users are painted onto a clip, which is streamed at the full rate,
// through bursts in which 10 to 90% of packets are lost, and at the shares of 2 to 8 streams. Every frame is
// looked at, with its marking, as a receiver with a perfect link would see it. It exits with 1 if the promise
// is broken.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <map>
#include <numeric>

#include "media/codec/plain_vp8_encoder.h"
#include "media/codec/vp8_decoder.h"
#include "media/display/overlay.h"
#include "media/road_users.h"
#include "media/sources/picture_source.h"
#include "media/tiled_stream.h"
#include "quantile.h"

namespace sidelink::media {
namespace {

constexpr double kUsualBytes = 4e6 / 8 / 30;

struct Options {
  std::string source = "road";
  PictureSize size;
  int rounds = 1;
  int grey_levels = 40;
  double horizon = 0.52;
  int rows_off = 60;
  bool learns = false;
  int noise = 3;
  uint64_t seed = 1;
  size_t bytes = 0;
  bool plain = false;
  std::string pictures;
};

// A stretch of frames that are all asked for in one way.
struct Spell {
  std::string name;
  int frames = 0;
  size_t small_bytes = 0;
  double loss = 0;  // of packets
};

std::vector<Spell> one_round() {
  const Spell calm{"full rate", 45, 0, 0.004};
  std::vector<Spell> spells;
  for (const int percent : {10, 30, 50, 70, 90}) {
    spells.push_back(calm);
    spells.push_back({fmt::format("burst of {}%", percent), 90, kSmallestFrameBytes, percent / 100.0});
  }
  for (const auto& [streams, mbps] : {std::pair{2, 3.6}, {3, 2.3}, {4, 1.8}, {6, 1.2}, {8, 1.056}})
    spells.push_back(
        {fmt::format("among {} streams", streams), 90, static_cast<size_t>(mbps / 4 * kUsualBytes), 0.02});
  return spells;
}

struct Row {
  Sightings sightings;
  std::vector<double> sizes;
  double view = 0;
  double psnr = 0;
  int changes = 0;  // of the sharp part

  void print(const std::string& name) const {
    const auto frames = static_cast<double>(sizes.size());
    fmt::print("| {} |", name);
    for (size_t kind = 0; kind < kRoadUserKinds.size(); ++kind)
      fmt::print(" {:.2f}% of {} |", 100 * sightings.kept_share(kind), sightings.seen[kind]);
    fmt::print(" {} of {} | {:.0f}% | {} | {:.1f} | {:.0f} / {:.0f} / {:.0f} |\n", sightings.lingering,
               sightings.gone, 100 * view / frames, changes, psnr / frames,
               std::reduce(sizes.begin(), sizes.end()) / frames, quantile(sizes, 0.95), quantile(sizes, 1));
  }
};

class Drive {
 public:
  Drive(const Options& options, PictureSource& source)
      : options_(options),
        source_(source),
        stream_({.format = {options.size}}),
        users_(options.grey_levels, options.seed, options.rows_off),
        entropy_(options.seed),
        pictures_(options.pictures, std::ios::binary) {}

  void go_through(const Spell& spell) {
    for (int i = 0; i < spell.frames; ++i) {
      Picture picture = *source_.read().value();
      // A horizon that is given wanders, so that the band moves.
      const double horizon = options_.horizon + (options_.learns ? 0 : 0.03 * std::sin(++count_ / 40.0));
      if (!options_.learns) stream_.horizon = Horizon{0.5, horizon};
      users_.paint(picture, horizon);
      add_noise(picture);
      const SentFrame frame = stream_.encode(
          picture, spell.small_bytes != 0 && options_.bytes != 0 ? options_.bytes : spell.small_bytes);
      if (frame.pieces.empty()) continue;
      const double packets = std::ceil(static_cast<double>(frame.bytes.size()) / kPacketVideoBytes);
      // The acknowledgement is one more packet that must get through.
      if (static_cast<double>(entropy_.next()) * 0x1p-64 < std::pow(1 - spell.loss, packets + 1))
        stream_.acknowledge(frame);
      const DecodedFrame decoded = stream_.decode(frame);
      const Coverage& coverage = frame.encoded.coverage;
      const double psnr = psnr_db(picture, *decoded.picture);
      draw_overlay(*decoded.picture, {coverage});
      const Picture& shown = options_.plain
                                 ? *player_.decode(plain_.encode(*decoded.picture, false)->bytes).value()
                                 : *decoded.picture;
      const Window sharp_last = std::exchange(sharp_, coverage.window);
      for (Row* row : {&rows_[spell.name], spell.small_bytes != 0 ? &small_ : nullptr}) {
        if (row == nullptr) continue;
        users_.look(picture, shown, row->sightings);
        row->sizes.push_back(static_cast<double>(frame.bytes.size()));
        row->view += coverage.share();
        row->psnr += psnr;
        row->changes += i > 0 && sharp_last.height != sharp_.height ? 1 : 0;
      }
      if (i + 1 == spell.frames)
        pictures_.write(reinterpret_cast<const char*>(shown.row(0, 0)), std::ssize(shown.bytes()));
    }
  }

  bool report() const {
    fmt::print("| frames |");
    for (const RoadUserKind& kind : kRoadUserKinds) fmt::print(" {} kept |", kind.name);
    fmt::print(" lingering | sharp | changes | dB | bytes, mean / p95 / max |\n");
    for (const auto& [name, row] : rows_) row.print(name);
    small_.print("all small");
    return options_.grey_levels < 40 ||
           (small_.sightings.keep_the_promise() && rows_.at("full rate").sightings.keep_the_promise());
  }

 private:
  // A clip has lost its sensor's noise, which a camera would give us.
  void add_noise(Picture& picture) {
    draws_.resize(picture.bytes().size());
    entropy_.fill(draws_);
    auto draw = draws_.begin();
    for (uint8_t& sample : picture.bytes())
      sample = std::clamp(sample + *draw++ * (2 * options_.noise + 1) / 256 - options_.noise, 0, 255);
  }

  const Options& options_;
  PictureSource& source_;
  TiledStream stream_;
  RoadUsers users_;
  SeededEntropy entropy_;
  PlainVp8Encoder plain_;
  Vp8Decoder player_;
  std::ofstream pictures_;
  Bytes draws_;
  int count_ = 0;
  Window sharp_;
  std::map<std::string, Row> rows_;
  Row small_;
};

}  // namespace
}  // namespace sidelink::media

int main(int count, char** words) {
  using namespace sidelink::media;
  Options options;
  CLI::App app{"Whether road users keep their contrast through the built-in encoder"};
  app.add_option("source", options.source, "A clip, or \"road\"");
  app.add_option("--width", options.size.width);
  app.add_option("--height", options.size.height);
  app.add_option("--rounds", options.rounds, "Each has 1,125 frames")->check(CLI::PositiveNumber);
  app.add_option("--grey-levels", options.grey_levels, "Their contrast");
  app.add_option("--horizon", options.horizon, "The clip's true horizon, as a share of its height");
  app.add_option("--rows-off", options.rows_off, "How far from that horizon road users may stand, at 720p");
  app.add_flag("--learn", options.learns,
               "The encoder is not told the horizon, and begins with no idea of it");
  app.add_option("--noise", options.noise, "Added to each sample, up to this much either way");
  app.add_option("--bytes", options.bytes, "Ask for this size in every small frame; 300 gives the smallest");
  app.add_option("--seed", options.seed);
  app.add_flag("--plain", options.plain, "Look after the picture has been encoded again for an RTP player");
  app.add_option("--pictures", options.pictures, "Write the last picture of each spell here, as raw I420");
  CLI11_PARSE(app, count, words);
  const auto source = open_pictures(options.source, {options.size});
  if (!source) {
    fmt::print(stderr, "{}\n", source.error().message);
    return 2;
  }
  Drive drive(options, **source);
  for (int round = 0; round < options.rounds; ++round)
    for (const Spell& spell : one_round()) drive.go_through(spell);
  return drive.report() ? 0 : 1;
}
