// libvpx's VP8 encoder at one resolution, told for each frame its quantiser and its reference buffers.
#pragma once

#include <vpx/vpx_encoder.h>

#include <memory>

#include "media/codec/reference_planner.h"
#include "media/picture/picture.h"

namespace sidelink::media {

class Vp8Compressor {
 public:
  static Result<std::unique_ptr<Vp8Compressor>> create(PictureSize size, int speed);
  ~Vp8Compressor();
  Vp8Compressor(const Vp8Compressor&) = delete;
  Vp8Compressor& operator=(const Vp8Compressor&) = delete;

  // A plan never writes the buffer that it reads, so a frame may be tried again. Only the last try may be
  // sent. The middle of the picture is where distant cars are.
  Result<Bytes> compress(const Picture& picture, const ReferencePlan& plan, int quantiser,
                         bool favour_middle);

 private:
  Vp8Compressor() = default;
  vpx_codec_err_t sharpen_middle(int quantisers);

  vpx_codec_ctx_t codec_{};
  vpx_codec_enc_cfg_t config_{};
  Bytes middle_;  // for each block of 16 by 16 pixels, 1 if it is in the middle
  vpx_codec_pts_t count_ = 0;
};

}  // namespace sidelink::media
