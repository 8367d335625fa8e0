// Streams with an H.264 encoder of its own for some seconds: h264_sender CONFIG [SECONDS [chain]]
// With "chain" it does without long-term references, to show what they are worth.
#include <algorithm>
#include <iostream>
#include <thread>

#include "h264_encoder.h"

int main(int argc, char** argv) try {
  if (argc < 2) throw std::runtime_error("usage: h264_sender CONFIG [SECONDS [chain]]");
  const int frames = 30 * (argc > 2 ? std::stoi(argv[2]) : 10);
  const bool chained = argc > 3 && argv[3] == std::string("chain");
  constexpr int kWidth = 640;
  constexpr int kHeight = 360;
  H264Encoder encoder(kWidth, kHeight, !chained);
  sidelink::Vehicle car(argv[1]);
  car.start_narrowing(
      {.codec = chained ? SIDELINK_CODEC_H264 : SIDELINK_CODEC_H264_LONG_TERM, .chained = chained});

  int sent = 0;
  int keys = 0;
  int recoveries = 0;
  std::vector<uint8_t> pixels(kWidth * kHeight * 3 / 2);
  auto capture = std::chrono::steady_clock::now();
  for (int frame = 0; frame < frames; ++frame) {
    std::ranges::fill(pixels, 128);
    for (int i = 0; i < kWidth * kHeight; ++i)
      pixels[i] = ((i % kWidth + 3 * frame) ^ (i / kWidth + frame)) + frame / 127;
    std::this_thread::sleep_until(capture += std::chrono::microseconds(33'333));
    car.set_sensor_count(capture, frame, 32);  // this program is the sensor
    const SidelinkAdvice advice = car.advise(capture);
    if (!advice.watched) continue;
    const sidelink::Image image{kWidth, kHeight, pixels};
    const SidelinkCoverage coverage = car.advise_coverage(image, encoder.share_max(advice));
    sidelink::mask(pixels, coverage);
    const H264Encoder::Frame encoded = encoder.encode(image, coverage.height < kHeight, advice);
    car.declare_coverage(coverage);
    car.send_encoded(encoded.bytes, capture, encoded.reference_distance);
    ++sent;
    keys += encoded.reference_distance == 0 ? 1 : 0;
    recoveries += encoded.reference_distance > 1 ? 1 : 0;
  }
  std::cout << "sent " << sent << " frames: " << keys << " key frames, and " << recoveries
            << " from older references\n";
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
