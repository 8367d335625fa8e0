// SPDX-License-Identifier: GPL-2.0-only
// `air` carries real programs' packets through ns-3's 802.11p and a delayed cellular network, in real time.
// It knows nothing of what is in them.
//
// Its standard input begins with `SEED FADE_SHARE RELAYS CARS`, and then `RADIO MODEM X Y` for each car.
// RELAYS, RADIO and MODEM are TUN devices that it has inherited, and X and Y are in metres. After that, each
// byte of input asks for a line of JSON with the packets carried and the simulator's lateness since the last
// such line, or a `b` for each radio's busy milliseconds. It ends when its input does.
#include <ns3/simulator.h>
#include <poll.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <iostream>

#include "cellular.h"
#include "radios.h"

namespace air {
namespace {

constexpr int kStepMicroseconds = 100;
constexpr size_t kStepsPerLook = 20;  // at the standard input

void report(const Radios& radios, std::vector<double> lateness_ms) {
  std::ranges::sort(lateness_ms);
  std::cout << R"({"late_ms_p99": )" << lateness_ms[lateness_ms.size() * 99 / 100] << R"(, "late_ms_max": )"
            << lateness_ms.back() << R"(, "carried": [)";
  for (const std::vector<uint64_t>& row : radios.carried()) {
    std::cout << (&row == radios.carried().data() ? "[" : ", [");
    for (size_t car = 0; car < row.size(); ++car) std::cout << (car == 0 ? "" : ", ") << row[car];
    std::cout << "]";
  }
  std::cout << "]}" << std::endl;
}

void report_busy(const Radios& radios) {
  for (const double ms : radios.busy_ms()) std::cout << std::llround(ms) << ' ';
  std::cout << std::endl;
}

void run(Radios& radios) {
  std::vector<double> lateness_ms;
  for (;;) {
    lateness_ms.push_back(radios.keep_pace().count());
    if (pollfd input{STDIN_FILENO, POLLIN, 0};
        lateness_ms.size() % kStepsPerLook == 0 && poll(&input, 1, 0) > 0) {
      char asked = 0;
      if (read(STDIN_FILENO, &asked, 1) <= 0) return;
      if (asked == 'b')
        report_busy(radios);
      else
        report(radios, std::exchange(lateness_ms, {}));
    }
    ns3::Simulator::Stop(ns3::MicroSeconds(kStepMicroseconds));
    ns3::Simulator::Run();
  }
}

}  // namespace
}  // namespace air

int main() {
  uint64_t seed = 0;
  int relays = -1;
  size_t cars = 0;
  double fade_share = 0;
  std::cin >> seed >> fade_share >> relays >> cars;
  std::vector<int> radio_devices(cars);
  std::vector<int> modems(cars);
  std::vector<air::Place> places(cars);
  for (size_t car = 0; car < cars; ++car)
    std::cin >> radio_devices[car] >> modems[car] >> places[car].x >> places[car].y;
  if (!std::cin) {
    std::cerr
        << "air: the input must be SEED FADE_SHARE RELAYS CARS, and then RADIO MODEM X Y for each car\n";
    return 2;
  }

  prctl(PR_SET_TIMERSLACK, 1);  // The threads that start below inherit it.
  const air::Cellular cellular(relays, modems, seed);
  air::Radios radios(radio_devices, places, fade_share, seed);
  std::cout << "ready" << std::endl;
  air::run(radios);
  ns3::Simulator::Destroy();
}
