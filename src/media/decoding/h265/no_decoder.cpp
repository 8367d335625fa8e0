// Takes libde265's place in a build without it. The ffmpeg command cannot, because it makes up the missing
// parts of an H.265 picture and reports no failure.
#include "media/decoding/slice_decoder.h"

namespace sidelink::media {

bool decodes_h265() { return false; }

Result<std::unique_ptr<SliceDecoder>> make_h265_decoder(const VideoSignal& /*signal*/, PictureSize /*most*/) {
  return fail("this sidelink was built without libde265: set the camera to H.264 or MJPEG");
}

}  // namespace sidelink::media
