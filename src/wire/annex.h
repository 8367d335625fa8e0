// What a frame carries for an overlay, in the annex of its last piece.
#pragma once

#include "base/frame.h"
#include "base/pose.h"

namespace sidelink::wire {

struct CameraField {
  const char* key;
  size_t count;
  float min;
  float max;
  bool required = true;
};

// A camera's calibration and mounting, and its vehicle's outline: these fields' numbers, end to end.
using CameraNumbers = std::array<float, 20>;
inline constexpr std::array<CameraField, 6> kCameraFields{{{"focal", 2, 0.0625, 100},
                                                           {"centre", 2, 0, 1},
                                                           {"distortion", 5, -100, 100, false},
                                                           {"position", 3, -60, 60},
                                                           {"angles", 3, -180, 180, false},
                                                           {"outline", 5, 0, 60}}};

inline constexpr size_t kOwnBytesMax = 128;

struct Annex {
  std::optional<Pose> pose;  // at the frame's capture, so its own times are not sent
  std::optional<CameraNumbers> camera;
  Bytes own;
};

Bytes encode_annex(const Annex& annex);  // empty if it holds nothing
Annex parse_annex(ByteView bytes);       // holds nothing if they make no sense
Bytes without_camera(ByteView bytes);
Bytes without_pose(ByteView bytes);

}  // namespace sidelink::wire
