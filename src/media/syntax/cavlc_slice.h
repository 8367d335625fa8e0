// Checks that an H.264 slice in CAVLC ends where its unit does, which OpenH264 does not ask of a picture's
// last. Bits that are left over show that the codes were misread. It steps over every code and decodes
// nothing.
#pragma once

#include "media/syntax/h264_format.h"

namespace sidelink::media::h264 {

bool ends_with_its_unit(ByteView slice, const SliceFormat& format);

}  // namespace sidelink::media::h264
