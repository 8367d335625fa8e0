// Finds two cars with one key. A restarted car's old run never speaks again, so a run that is heard long
// after a newer one began is another car's. Any thread may call it.
#pragma once

#include <map>

#include "base/time.h"
#include "relay/shared_map.h"

namespace sidelink::relay {

class CarRuns {
 public:
  void note_heard(CarId car, WriterId run, Instant at) {
    bool twin = false;
    runs_.change(car, [&](auto& all) {
      Runs& runs = all[car];
      twin = run == runs.older && at - runs.newer_since > kHeldUpMax;
      if (run != runs.older && run != runs.newer) runs = {runs.newer, run, at};
    });
    if (!twin) return;
    twins_.use([&](auto& twins) {
      if (twins.size() < kNamedMax || twins.contains(car)) twins[car] = at;
    });
  }

  std::vector<CarId> twins(Instant now) {
    return twins_.use([&](auto& twins) {
      std::erase_if(twins, [&](const auto& each) { return now - each.second > kNamedFor; });
      std::vector<CarId> cars;
      cars.reserve(twins.size());
      for (const auto& [car, at] : twins) cars.push_back(car);
      return cars;
    });
  }

 private:
  static constexpr Duration kHeldUpMax = 10s;  // a dead run's datagram, in a modem or a cell
  static constexpr Duration kNamedFor = 1h;
  static constexpr size_t kNamedMax = 20;

  struct Runs {
    WriterId older{};
    WriterId newer{};
    Instant newer_since;
  };

  SharedMap<Runs> runs_;
  Guarded<std::map<CarId, Instant>> twins_;
};

}  // namespace sidelink::relay
