// A picture source and the encoder, joined as a source of frames.
#pragma once

#include <memory>
#include <string>

#include "media/codec/vp8_encoder.h"
#include "media/sources/frame_source.h"

namespace sidelink::media {

// `name` is as for open_pictures(). With a live source, call that and the encoder yourself, so as to read the
// clock and the acknowledgements between the two. If `original` is set, each frame's picture is copied there.
Result<std::unique_ptr<FrameSource>> open_encoded(const std::string& name, const EncoderSettings& settings,
                                                  FrameNumber first = 0, Picture* original = nullptr);

}  // namespace sidelink::media
