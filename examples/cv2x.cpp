// Streams the config's source over a C-V2X module for some seconds: cv2x CONFIG SERVICE [SECONDS]
#include <iostream>
#include <thread>

#include "cv2x_car.h"

int main(int argc, char** argv) try {
  if (argc < 3) throw std::runtime_error("usage: cv2x CONFIG SERVICE [SECONDS]");
  Cv2xCar module(argv[1], std::stoul(argv[2]), 9000);
  module.car().start_streaming();
  for (int tenths = 10 * (argc > 3 ? std::stoi(argv[3]) : 10); tenths > 0; --tenths) {
    module.follow_radio();
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
