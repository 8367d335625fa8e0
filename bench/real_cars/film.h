// What the benchmark's cameras see, and when. Tick k is captured at k intervals of the monotonic clock, plus
// the camera's phase. The clip plays forward and backward in turn, since a real drive has no cuts. Each
// picture has fresh noise, as a sensor's has, or the car would rightly take the film for a loop.
// It bears its tick in a strip of eight blocks at the horizon, where even the smallest frame shows it.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <optional>
#include <random>
#include <span>
#include <sstream>
#include <string>
#include <vector>

namespace sidelink::bench {

inline constexpr int64_t kSecondNs = 1'000'000'000;
inline constexpr int64_t kIntervalNs = 33'333'333;

inline int64_t monotonic_ns() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * kSecondNs + now.tv_nsec;
}

inline void sleep_until_ns(int64_t ns) {
  const timespec until{ns / kSecondNs, ns % kSecondNs};
  while (monotonic_ns() < ns) clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, nullptr);
}

class Film {
 public:
  static constexpr int kTicksTold = 64;  // the strip holds a tick modulo this

  // "WIDTH HEIGHT HORIZON FILE": the horizon's share of the height, and a file of raw 4:2:0 pictures.
  explicit Film(const std::string& description) {
    std::istringstream words(description);
    double horizon = 0;
    std::string path;
    std::getline(words >> width >> height >> horizon >> std::ws, path);
    strip_ =
        (static_cast<size_t>(horizon * height) / kSide * width + width / 2 / kSide - kBlocks / 2) * kSide;
    const int file = openat(AT_FDCWD, path.c_str(), O_RDONLY | O_CLOEXEC);
    const auto size = static_cast<size_t>(lseek(file, 0, SEEK_END));
    void* first = mmap(nullptr, size, PROT_READ, MAP_SHARED | MAP_POPULATE, file, 0);
    if (first == MAP_FAILED || size < 2 * bytes()) {
      std::fprintf(stderr, "%s: cannot read two pictures\n", path.c_str());
      std::_Exit(2);
    }
    close(file);
    pictures_ = {static_cast<const uint8_t*>(first), size};
    std::mt19937 draw;
    noise_.resize(kNoisePlaces + width);
    for (uint8_t& each : noise_) each = draw() % 3;
  }

  size_t bytes() const { return static_cast<size_t>(width) * height * 3 / 2; }

  void expose(int64_t tick, uint8_t* picture) const {
    const size_t last = pictures_.size() / bytes() - 1;
    const size_t place = static_cast<size_t>(tick) % (2 * last);
    std::copy_n(&pictures_[std::min(place, 2 * last - place) * bytes()], bytes(), picture);
    std::mt19937 draw(tick);
    for (size_t y = 0, columns = width; y < static_cast<size_t>(height); ++y) {
      const uint8_t* noise = &noise_[draw() % kNoisePlaces];
      uint8_t* row = picture + y * columns;
      for (size_t x = 0; x < columns; ++x) row[x] = std::clamp<uint8_t>(row[x], 1, 254) + noise[x] - 1;
    }
    // A Gray code, so that the encoder has only one block to change, between a bright block and a dark one.
    const int64_t told = tick % kTicksTold;
    const int64_t bits = (told ^ told >> 1) << 1 | 1;
    for (size_t block = 0; block < kBlocks; ++block)
      for (size_t y = 0; y < kSide; ++y)
        std::fill_n(picture + strip_ + y * width + block * kSide, kSide, bits >> block & 1 ? kBright : kDark);
  }

  // None if the picture has no strip, as when it says that the view is lost. A view that keeps coming back is
  // dimmed, so the strip's two ends give its levels.
  std::optional<int> tick_told(const uint8_t* picture) const {
    const auto level = [&](size_t block) {
      return int{picture[strip_ + kSide / 2 * (width + 1) + block * kSide]};
    };
    const int bright = level(0);
    const int dark = level(kBlocks - 1);
    if (3 * (bright - dark) < kBright - kDark) return {};
    int bits = 0;
    for (size_t block = 0; block < kBlocks; ++block) {
      bits |= (2 * level(block) > bright + dark ? 1 : 0) << block;
      if (3 * std::min(std::abs(level(block) - bright), std::abs(level(block) - dark)) > bright - dark)
        return {};
    }
    int told = 0;
    while ((bits >>= 1) != 0) told ^= bits;
    return told;
  }

  int width = 0;
  int height = 0;

 private:
  static constexpr size_t kSide = 16;
  static constexpr size_t kBlocks = 8;
  static constexpr uint8_t kBright = 200;
  static constexpr uint8_t kDark = 70;
  static constexpr size_t kNoisePlaces = 1 << 16;

  size_t strip_ = 0;  // its first pixel
  std::span<const uint8_t> pictures_;
  std::vector<uint8_t> noise_;  // Each row takes its own from a random place in this.
};

// A camera process's film and timing, from its environment.
struct Shooting {
  static std::string variable(const char* name) {
    const char* value = std::getenv(name);
    if (value == nullptr) std::abort();
    return value;
  }

  int64_t capture_ns(int64_t tick) const { return tick * kIntervalNs + phase_ns; }
  int64_t next_tick() const { return (monotonic_ns() - phase_ns) / kIntervalNs + 1; }

  Film film{variable("FILM")};
  int64_t phase_ns = std::stoll(variable("FILM_PHASE_NS"));
  int64_t delay_ns = std::stoll(variable("FILM_DELAY_NS"));  // until a picture's last row is in memory
};

}  // namespace sidelink::bench
