// For measure.py: reads I420 pictures, and prints a letter for each: Live, Unknown, Old, Still or Dead.
//
//   liveness_judge WIDTH HEIGHT FPS direct|uncompressed|BYTES_A_PICTURE RESTART_AT AGE_AT [timed]
#include <fmt/core.h>

#include <cstdio>
#include <string>

#include "media/picture/liveness.h"

int main(int count, char** words) try {
  using namespace sidelink;
  if (count < 7) throw std::runtime_error("run it through bench/liveness/measure.py");
  media::Picture picture({std::stoi(words[1]), std::stoi(words[2])});
  const std::string origin = words[4];
  media::Provenance from{.direct = origin == "direct"};
  if (!from.direct && origin != "uncompressed") from = {.compressed = true, .bytes = std::stoul(origin)};
  media::Liveness liveness;
  media::LongMemory on_disk;
  for (int n = 0; std::fread(picture.bytes().data(), picture.bytes().size(), 1, stdin) == 1; ++n) {
    if (n == std::stoi(words[5])) liveness = media::Liveness(on_disk);
    const Instant capture{from_seconds(n / std::stod(words[3]))};
    if (n == std::stoi(words[6]))  // as after two minutes, only sketches are left of what came before
      for (int blank = 0; blank < 4000; ++blank) liveness.judge(media::Picture({16, 16}), capture, {});
    const auto began = std::chrono::steady_clock::now();
    const media::Life life = liveness.judge(picture, capture, from);
    if (const media::Sketch* sketch = liveness.new_sketch()) on_disk.add(*sketch);
    fmt::print("{}", "LUOSD"[static_cast<int>(life)]);
    if (count > 7) fmt::print(" {} us\n", (std::chrono::steady_clock::now() - began) / 1us);
  }
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
