// Streams pictures while a sensor is still reading them out: row_sender CONFIG [SECONDS]
#include <sidelink/vehicle.h>

#include <iostream>
#include <random>
#include <thread>

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr int kWidth = 640;
constexpr int kHeight = 360;

// Stands in for an image processor, which reports how many rows it has written. The first comes 2 ms after
// its exposure, and the last 6 ms later.
class Sensor {
 public:
  // Without grain in its colours, a second run would be an exact replay, which is shown as unverified.
  Sensor() {
    for (std::mt19937 grain(std::random_device{}()); uint8_t & pixel : pixels_) pixel = 128 + grain() % 2;
  }

  Clock::time_point await_capture() {
    std::this_thread::sleep_until(capture_ += 33'333us);
    ++frame_;
    rows_ = 0;
    return capture_;
  }

  int await_rows(int wanted) {
    std::this_thread::sleep_until(capture_ + 2ms + 6000us * wanted / kHeight);
    for (; rows_ < wanted; ++rows_)
      for (int x = 0; x < kWidth; ++x)
        pixels_[rows_ * kWidth + x] = ((x + 3 * frame_) ^ (rows_ + frame_)) + frame_ / 127;
    return rows_;
  }

  uint16_t count() const { return static_cast<uint16_t>(frame_); }
  sidelink::Image image() const { return {kWidth, kHeight, pixels_}; }

 private:
  std::vector<uint8_t> pixels_ = std::vector<uint8_t>(kWidth * kHeight * 3 / 2);
  Clock::time_point capture_ = Clock::now();
  int frame_ = 0;
  int rows_ = 0;
};

}  // namespace

int main(int argc, char** argv) try {
  if (argc < 2) throw std::runtime_error("usage: row_sender CONFIG [SECONDS]");
  const int frames = 30 * (argc > 2 ? std::stoi(argv[2]) : 10);
  sidelink::Vehicle car(argv[1]);
  Sensor sensor;
  for (int frame = 0; frame < frames; ++frame) {
    const Clock::time_point capture = sensor.await_capture();
    car.set_sensor_count(capture, sensor.count(), 16);
    car.send_rows(sensor.image(), capture, [&](int rows) { return sensor.await_rows(rows); });
  }
  std::cout << "sent " << frames << " frames\n";
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
