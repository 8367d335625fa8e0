// Makes the caller's pictures, as a camera lays them out, into what the encoder takes.
#pragma once

#include "media/picture/raw_picture.h"
#include "sidelink/sidelink.h"

namespace sidelink::api {

// The picture is the caller's own memory, so only a call that was given it to draw on may write to it.
Result<media::Picture> picture_of(const SidelinkImage& image);

// The result borrows the caller's memory if that will do as it is, and otherwise the fitter's.
Result<media::Picture> take_picture(const SidelinkPicture& given, media::PictureFitter& fitter);

}  // namespace sidelink::api
