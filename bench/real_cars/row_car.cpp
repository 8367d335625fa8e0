// A sender whose sensor gives the film row by row: row_car CONFIG READOUT_NS. With 0 it gives whole pictures.
// It runs until it is killed.
#include <sidelink/vehicle.h>

#include "real_cars/film.h"

int main(int count, char** words) try {
  using namespace sidelink::bench;
  if (count != 3) throw std::invalid_argument("it is started by bench/real_cars/drive.py");
  sidelink::Vehicle car(words[1]);
  const int64_t readout_ns = std::stoll(words[2]);
  const Shooting shooting;
  const Film& film = shooting.film;
  std::vector<uint8_t> picture(film.bytes());
  for (;;) {
    // The whole picture is there at once, since a sensor's writing costs no core any time.
    const int64_t tick = shooting.next_tick();
    film.expose(tick, picture.data());
    const int64_t capture_ns = shooting.capture_ns(tick);
    const int64_t first_row_ns = capture_ns + shooting.delay_ns - readout_ns;
    sleep_until_ns(first_row_ns);
    const std::chrono::steady_clock::time_point capture{std::chrono::nanoseconds(capture_ns)};
    if (readout_ns == 0) {
      car.send_image({film.width, film.height, picture}, capture);
      continue;
    }
    car.send_rows({film.width, film.height, picture}, capture, [&](int rows) {
      sleep_until_ns(first_row_ns + readout_ns * rows / film.height + 1);
      return static_cast<int>(
          std::clamp<int64_t>((monotonic_ns() - first_row_ns) * film.height / readout_ns, rows, film.height));
    });
  }
} catch (const std::exception& error) {
  std::fprintf(stderr, "row_car: %s\n", error.what());
  return 2;
}
