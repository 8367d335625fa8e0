// What the built-in encoder is told once, when it is made.
#pragma once

#include "media/sources/picture_source.h"

namespace sidelink::media {

struct EncoderSettings {
  PictureFormat format;
  double bitrate_mbps = 4.0;
  double floor_share = 0.25;  // of the nominal rate
  int speed = 16;             // libvpx's, from 4 (slow and sharp) to 16
};

}  // namespace sidelink::media
