// Parts of our pictures as libvpx sees them.
#pragma once

#include <vpx/vp8.h>
#include <vpx/vpx_image.h>

#include "base/coverage.h"
#include "media/picture/picture.h"

namespace sidelink::media {

// It points into the picture, and copies nothing.
vpx_image_t image_of(const Picture& picture, Window window);

// `to` is where the image's top left part goes.
void copy_image(const vpx_image_t& image, Picture& picture, Window to);

// That window, to be made the frame from which libvpx predicts. libvpx wants whole macroblocks, so any other
// window is copied to `padded`, with its last row and column repeated.
vpx_ref_frame_t reference_of(const Picture& picture, Window window, Picture& padded);

}  // namespace sidelink::media
