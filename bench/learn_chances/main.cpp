// Prints the table of src/media/blocks/model.cpp: for each decision, the mean of the chances with which tiles
// of the given clips ended, among those that made it. The table sways the encoder's choices, so it settles
// only after a few turns of pasting it in and running this again.
// Usage: learn_chances CLIP...
#include <fmt/core.h>

#include "media/blocks/encoder.h"
#include "media/codec/layout.h"
#include "media/codec/reference_store.h"
#include "media/sources/picture_source.h"

namespace sidelink::media {
namespace {

constexpr int kFrames = 72;
constexpr int kKeyFramesApart = 4;
constexpr std::array kStepsTried{16, 40, 90};

class Learner {
 public:
  void watch(PictureSource& clip) {
    const PictureSize size;
    const Window band = band_of(size, {});
    for (FrameNumber number = 0; number < kFrames; ++number) {
      const Picture& picture = *clip.read().value();
      const std::optional reference =
          number % kKeyFramesApart == 0 ? std::nullopt : std::optional(number - 1);
      for (const Tile tile : cut_into_tiles(size, band, kFull, {.bytes = 8000})) {
        const blocks::Basis& basis =
            basis_maker_.make(tile, reference ? store_.find(*reference) : nullptr, 1);
        encoder_.encode(blocks::Image(picture, tile.window.x, tile.window.y), tile.coded_size(), basis,
                        {kStepsTried[number / kKeyFramesApart % kStepsTried.size()]});
        const blocks::Canvas& canvas = encoder_.reconstruct();
        count(reference ? basis.model : blocks::learnt_model(), canvas.model());
        store_.draft(size).add(tile, canvas, 1);
      }
      store_.keep(number, reference);
    }
  }

  void print() const {
    for (size_t i = 0; i < sums_.size(); ++i)
      fmt::print("{},{}", counts_[i] == 0 ? 128 : sums_[i] / counts_[i] / 256, i % 20 == 19 ? '\n' : ' ');
  }

 private:
  void count(const blocks::Model& first, const blocks::Model& last) {
    const auto before = std::bit_cast<blocks::Chances>(first);
    const auto after = std::bit_cast<blocks::Chances>(last);
    for (size_t i = 0; i < after.size(); ++i) {
      if (after[i] == before[i]) continue;
      sums_[i] += after[i];
      ++counts_[i];
    }
  }

  blocks::Encoder encoder_;
  BasisMaker basis_maker_;
  ReferenceStore store_;
  std::array<uint64_t, std::tuple_size_v<blocks::Chances>> sums_{};
  std::array<uint64_t, std::tuple_size_v<blocks::Chances>> counts_{};
};

}  // namespace
}  // namespace sidelink::media

int main(int count, char** words) {
  sidelink::media::Learner learner;
  for (int i = 1; i < count; ++i) {
    const auto clip = sidelink::media::open_pictures(words[i], {});
    if (!clip) {
      fmt::print(stderr, "{}\n", clip.error().message);
      return 2;
    }
    learner.watch(**clip);
  }
  learner.print();
}
