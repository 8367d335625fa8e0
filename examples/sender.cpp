// Streams pictures of its own making for some seconds: sender CONFIG [SECONDS]
#include <sidelink/vehicle.h>

#include <iostream>
#include <random>
#include <thread>

int main(int argc, char** argv) try {
  if (argc < 2) throw std::runtime_error("usage: sender CONFIG [SECONDS]");
  const int frames = 30 * (argc > 2 ? std::stoi(argv[2]) : 10);
  sidelink::Vehicle car(argv[1]);
  car.set_location({.latitude = 36.85, .longitude = -76.29, .heading = 90});

  constexpr int kWidth = 640;
  constexpr int kHeight = 360;
  std::vector<uint8_t> pixels(kWidth * kHeight * 3 / 2);
  // The colours get a sensor's grain, or a second run would be an exact replay, which is shown as unverified.
  for (std::mt19937 grain(std::random_device{}()); uint8_t & pixel : pixels) pixel = 128 + grain() % 2;
  auto capture = std::chrono::steady_clock::now();
  for (int frame = 0; frame < frames; ++frame) {
    for (int i = 0; i < kWidth * kHeight; ++i)
      pixels[i] = ((i % kWidth + 3 * frame) ^ (i / kWidth + frame)) + frame / 127;
    std::this_thread::sleep_until(capture += std::chrono::microseconds(33'333));
    car.set_sensor_count(capture, frame, 32);  // this program is the sensor
    car.send_image({kWidth, kHeight, pixels}, capture);
  }
  std::cout << "sent " << frames << " frames\n";
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
