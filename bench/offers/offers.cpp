// The processor time that a bystander spends on the offers of moving cars, each of them newly signed.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <ctime>

#include "car/car.h"
#include "car/common/config.h"
#include "car/common/counter.h"
#include "wire/fleet.h"
#include "wire/joining.h"

namespace sidelink {
namespace {

constexpr int kSeconds = 20;
constexpr WallTime kWall{1'800'000'000s};

void measure(uint32_t cars, int offers_per_s) {
  SeededEntropy entropy(1);
  const wire::Fleet fleet(entropy);
  std::vector<wire::Identity> identities;
  for (uint32_t car = 0; car <= cars; ++car)
    identities.push_back(fleet.issue(wire::Role::kCar, car + 1, entropy));
  std::vector<Bytes> offers;
  for (int round = 1; round <= kSeconds * offers_per_s; ++round) {
    for (uint32_t car = 1; car <= cars; ++car) {
      const Pose pose{.latitude = 50 + round * 1e-5, .longitude = car * 1e-4, .heading = 0, .speed = 15};
      offers.push_back(wire::sign_offer(
          {.stream = StreamId{car}, .number = static_cast<uint32_t>(round), .pose = pose}, identities[car]));
    }
  }

  Instant now{1h};
  const auto city = std::make_shared<const wire::City>(wire::City{.trust = fleet.trust()});
  car::Car bystander({.identity = identities.front(), .city = city}, entropy, kWall, now);
  const std::clock_t began = std::clock();
  for (const Bytes& offer : offers) {
    now += Duration(1s) / (cars * offers_per_s);
    bystander.on_direct(offer, now, now);
  }
  const double seconds = static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC;
  fmt::print("{} cars listed; {} checks a second; {:.2f}% of a core\n", bystander.offers(now).size(),
             bystander.counters()[car::Counter::kOffersChecked] / kSeconds, 100 * seconds / kSeconds);
}

}  // namespace
}  // namespace sidelink

int main(int argc, char** argv) try {
  uint32_t cars = 100;
  int offers_per_s = 2;
  CLI::App app("Times a bystander's checks of offers");
  app.add_option("--cars", cars, "Cars in range")->check(CLI::Range(1, 500));
  app.add_option("--offers", offers_per_s, "Offers a second from each")->check(CLI::Range(1, 30));
  CLI11_PARSE(app, argc, argv);
  sidelink::measure(cars, offers_per_s);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
