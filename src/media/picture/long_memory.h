// A sketch of each of the last hour's pictures. Sketches are small enough to search for every picture and to
// keep on a disk, so a replay is known long after, and by the car's next run.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "media/picture/edges.h"

namespace sidelink::media {

struct Sketch {
  using Noise = std::array<uint16_t, 16>;

  uint64_t hash = 0;  // of the picture's bytes
  Noise noise{};      // hashes of bands, spread from top to bottom
  Edges::Outline outline{};
};

class LongMemory {
 public:
  static constexpr size_t kSketchesMax = size_t{1} << 17;  // 72 minutes at 30 a second, in 26 MB

  LongMemory();

  void add(const Sketch& sketch);
  size_t added() const { return added_; }

  bool has_bytes_of(const Sketch& sketch) const;
  bool has_noise_of(const Sketch& sketch) const;  // in all but the bands that print can fill
  // Whether one of the first `count` that were added is clearly nearer to the newest picture than any that is
  // `recent`. Less will do for those that follow the last one found, as a loop's next picture does, and for
  // those that came about as it did. `run` is the last few pictures, the newest first.
  bool has_nearer(std::span<const Edges::Outline> run, std::span<const Edges::Outline> recent, size_t count);
  // As Edges::echo(), of those among the first `count` that are nearest to the newest picture.
  double echo(std::span<const Edges::Outline> run, std::span<const Edges::Outline> recent,
              size_t count) const;

 private:
  using Glance = std::array<uint8_t, 32>;  // an outline's start, which rules most out

  std::vector<size_t> nearest_to(const Edges::Outline& outline, int distance_max, size_t count) const;
  bool in_step(std::span<const Edges::Outline> run, size_t last, uint8_t change_max) const;

  // Rings, kept apart so that a search reads only what it needs.
  std::vector<uint64_t> hashes_;
  std::vector<Sketch::Noise> noises_;
  std::vector<Glance> glances_;
  std::vector<Edges::Outline> outlines_;
  size_t added_ = 0;
  std::optional<size_t> found_;  // by the last search
};

}  // namespace sidelink::media
