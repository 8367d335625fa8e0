// Runs, until its input ends, with a vehicle that is closed only as the program's static objects are
// destroyed.
#include <sidelink/vehicle.h>

#include <iostream>
#include <memory>
#include <thread>

namespace {

std::unique_ptr<sidelink::Vehicle> vehicle;

// It is destroyed just before the vehicle, which so runs on for a while without the later objects.
struct Delay {
  ~Delay() { std::this_thread::sleep_for(std::chrono::seconds(1)); }
} delay;

}  // namespace

int main(int /*argc*/, char** argv) try {
  vehicle = std::make_unique<sidelink::Vehicle>(argv[1]);
  std::cin.get();
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
