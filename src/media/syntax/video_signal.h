// How a picture's samples are to be understood.
#pragma once

namespace sidelink::media {

namespace h264 {
class BitReader;
}

struct VideoSignal {
  double pixel_aspect = 1;  // a pixel's width over its height
  bool full_range = false;  // black is 0 and white 255, not 16 and 235
};

// From the flag in an SPS that says whether VUI follows. H.264 and H.265 begin it alike (E.1.1, E.2.1).
VideoSignal read_video_signal(h264::BitReader& in);

}  // namespace sidelink::media
