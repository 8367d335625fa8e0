// VP8 knows only BT.601's colours. Shown as they came, an HD camera's reds would be dull and its greens loud.
#pragma once

#include "media/picture/picture.h"
#include "media/syntax/video_signal.h"

namespace sidelink::media {

// The picture has limited range.
void convert_to_bt601(Picture& picture, ColourMatrix from);

}  // namespace sidelink::media
