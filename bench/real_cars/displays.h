// A driver's display: it reads a car's raw output on that car's cores, and notes when each picture came.
// It keeps a sample of the pixels, which are judged after the run.
#pragma once

#include <sidelink/sidelink.h>

#include <filesystem>
#include <thread>

#include "base/time.h"
#include "lab/run/cores.h"
#include "real_cars/film.h"

namespace sidelink::bench {

// The film's clock, on which all instants here are.
inline Instant true_now() { return Instant{Duration(monotonic_ns() / 1000)}; }

struct Sighting {
  Instant begun;  // when the display accepted it, which from a pipe is with its first byte
  Instant at;     // when it had the whole
  int tick_told = 0;
  std::vector<uint8_t> sample;
};

// One brightness in 256, at places that vary within the codec's blocks.
std::vector<uint8_t> sample_of(const Film& film, const uint8_t* picture);

class Display {
 public:
  // With `slots`, it takes the pictures from shared memory, through the library.
  Display(const Film& film, const std::filesystem::path& pipe, bool slots, const lab::run::Cores& cores);

  // Stops reading. Pictures that say that the view is lost are left out.
  const std::vector<Sighting>& finish();

 private:
  void read_pipe(const std::filesystem::path& pipe, const std::stop_token& stop);
  void take(const SidelinkFrame& frame);
  void note(Instant begun, Instant at);

  const Film& film_;
  std::vector<uint8_t> picture_;
  std::vector<Sighting> sightings_;
  std::unique_ptr<SidelinkDisplay, decltype(&sidelink_close_display)> slots_{nullptr, sidelink_close_display};
  std::jthread thread_;
};

}  // namespace sidelink::bench
