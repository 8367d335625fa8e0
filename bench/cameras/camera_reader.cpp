// Reads a camera as a car does, for latency.py: camera_reader SOURCE PICTURES HEIGHT. For each picture that
// is ready for the encoder it prints the monotonic clock, the picture's age by its capture time, and this
// thread's CPU time since the last, all in ms, and then the number that its bars spell.
#include <sys/resource.h>

#include "base/number.h"
#include "node/camera/live_camera.h"
#include "node/io/clock.h"

namespace {

using namespace sidelink;

double read_ms(clockid_t clock) {
  timespec now{};
  clock_gettime(clock, &now);
  return static_cast<double>(now.tv_sec) * 1e3 + static_cast<double>(now.tv_nsec) / 1e6;
}

Result<> run(const std::string& source, int pictures, int height) {
  const auto camera = node::open_live_camera(source, {.format = {{height * 16 / 9, height}}});
  if (!camera) return fail(camera.error());
  for (double cpu_before = read_ms(CLOCK_THREAD_CPUTIME_ID); pictures > 0;) {
    const Result<node::Reading> reading = (*camera)->read();
    if (!reading) return fail(reading.error());
    if (!reading->picture) continue;
    const double now = read_ms(CLOCK_MONOTONIC);
    const double age = to_ms(node::system_now() - reading->picture->capture);
    const double cpu = read_ms(CLOCK_THREAD_CPUTIME_ID);
    int number = 0;
    for (int bit = 0; bit < 6; ++bit)
      number |= (reading->picture->picture->row(0, 8)[16 + 32 * bit] >> 7) << bit;
    fmt::print("{:.3f} {:.3f} {:.3f} {}\n", now, age, cpu - std::exchange(cpu_before, cpu), number);
    --pictures;
  }
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("{}\n", usage.ru_maxrss / 1024);
  return {};
}

}  // namespace

int main(int argc, char** argv) {
  const Result<> outcome =
      argc == 4 ? run(argv[1], parse_number<int>(argv[2]).value_or(0), parse_number<int>(argv[3]).value_or(0))
                : fail("usage: camera_reader SOURCE PICTURES HEIGHT");
  if (!outcome) fmt::print(stderr, "{}\n", outcome.error().message);
  return outcome ? 0 : 1;
}
