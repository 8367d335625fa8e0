// Pictures for a web page.
#pragma once

#include "base/result.h"
#include "media/picture/picture.h"

namespace sidelink::lab {

Result<Bytes> to_jpeg(const media::Picture& picture, int quality = 80);

}  // namespace sidelink::lab
