// What the built-in encoder is told once, when it is made.
#pragma once

#include <filesystem>

#include "media/picture/picture.h"

namespace sidelink::media {

int cores_allowed();  // on which this thread may run
// As many as are wanted, but no more than half of those.
int suitable_threads(int wanted);

struct EncoderSettings {
  PictureFormat format;
  double bitrate_mbps = 4.0;
  // Of the nominal rate. The budget counts on it, so a higher one pays for more repairs in a burst, but more
  // dark pictures are too empty to keep it.
  double floor_share = 0.4;
  int speed = 14;  // from 4 (slow and sharp) to 16
  // With two, every other tile of a large frame is encoded on another thread, so that the radio need not
  // wait. The bytes are the same.
  int threads = suitable_threads(2);
  std::filesystem::path horizon_file;   // where a car keeps what it has learnt of the horizon
  std::filesystem::path sketches_file;  // and of the pictures that its camera has given

  double floor_bytes_per_s() const { return floor_share * bitrate_mbps * 1e6 / 8; }
};

}  // namespace sidelink::media
