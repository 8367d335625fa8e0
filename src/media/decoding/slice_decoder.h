// The decoders of H.264 and H.265. Each starts at a key frame, and is of no more use after an error.
#pragma once

#include <memory>
#include <optional>

#include "base/time.h"
#include "media/picture/raw_picture.h"
#include "media/rtp/rtp.h"

namespace sidelink::media {

struct TimedPicture {
  const Picture* picture = nullptr;  // valid until whatever gave it is next called
  Instant capture;
};

struct Slice {
  ByteView unit;
  bool first = false;   // of its picture
  bool marked = false;  // the camera says that it is the last
  Instant capture;
};

class SliceDecoder {
 public:
  virtual ~SliceDecoder() = default;

  virtual Result<> add_unit(ByteView unit) = 0;  // that is no slice
  // Whether that slice completed its picture.
  virtual Result<bool> decode(const Slice& slice) = 0;
  // The camera says that its picture ends after the last slice. A decoder that counts blocks knows better.
  virtual Result<bool> end_picture(Instant /*capture*/) { return false; }
  // The newest picture, once.
  virtual std::optional<TimedPicture> take() = 0;
};

// These two decode in our process, as slices arrive, and prove each picture whole. OpenH264 needs a form that
// suits it, an IDR frame and no B-frames.
std::unique_ptr<SliceDecoder> make_openh264_decoder(const VideoSignal& signal, PictureSize most);
Result<std::unique_ptr<SliceDecoder>> make_h265_decoder(const VideoSignal& signal, PictureSize most);
bool decodes_h265();  // which is a choice at build time

// For MPEG-4 and any other H.264. The ffmpeg command is given one whole frame at a time, and capture times go
// with them. It stops at a frame with a part missing, but not at a missing frame, so its caller must.
Result<std::unique_ptr<SliceDecoder>> make_ffmpeg_decoder(CameraCodec codec, ColourMatrix matrix,
                                                          PictureSize most);
// The same for H.264 in CABAC, which takes two commands to notice a slice that lacks only its last bytes.
Result<std::unique_ptr<SliceDecoder>> make_cabac_decoder(ColourMatrix matrix, PictureSize most);

}  // namespace sidelink::media
