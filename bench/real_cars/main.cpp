// The street around real cars: their links, and their drivers' displays. drive.py starts the cars and the
// relays, gives this its orders as JSON in the one argument, and reads the scores that it prints.
#include "lab/scenario/file.h"
#include "quantile.h"
#include "real_cars/score.h"

namespace sidelink::bench {
namespace {

constexpr Duration kLastFrameWait = 200ms;

Result<nlohmann::json> measure(const nlohmann::json& orders) {
  const auto scenario =
      lab::load_scenario(orders.at("scenario").get<std::string>(), {.seed = orders.at("seed")});
  if (!scenario) return fail(scenario.error());
  const Film film(orders.at("film"));
  const int64_t first_tick = (monotonic_ns() + kSecondNs / 2) / kIntervalNs;

  std::deque<Convoy> convoys;
  std::deque<std::deque<Display>> displays;
  for (const nlohmann::json& convoy : orders.at("convoys")) {
    const int64_t first_ns = first_tick * kIntervalNs + convoy.at("phase_ns").get<int64_t>();
    convoys.emplace_back(*scenario, convoys.size(), Instant{Duration(first_ns / 1000)});
    displays.emplace_back();
    for (const nlohmann::json& display : convoy.at("displays"))
      displays.back().emplace_back(film, display.at("pipe").get<std::string>(), display.at("slots"),
                                   display.at("cores"));
  }
  const auto links = Links::open(*scenario, convoys);
  if (!links) return fail(links.error());
  lab::run::keep_to({orders.at("core").get<int>()});
  (*links)->carry_until(convoys.back().zero + scenario->duration() + kLastFrameWait);
  if ((*links)->lateness_ms().empty()) return fail("no car sent anything");

  nlohmann::json result{{"lateness_ms_p99", quantile((*links)->lateness_ms(), 0.99)}};
  for (size_t i = 0; i < convoys.size(); ++i)
    result["convoys"].push_back(score(convoys[i], displays[i], film, first_tick));
  return result;
}

}  // namespace
}  // namespace sidelink::bench

int main(int count, char** words) try {
  if (count != 2) throw std::invalid_argument("it is started by bench/real_cars/drive.py");
  const auto result = sidelink::bench::measure(nlohmann::json::parse(words[1]));
  if (!result) throw std::runtime_error(result.error().message);
  fmt::print("{}\n", result->dump());
} catch (const std::exception& error) {
  fmt::print(stderr, "real_street: {}\n", error.what());
  return 2;
}
