// libvpx's VP8 encoder and decoder, each for pictures of one size, with their own memory of earlier frames
// switched off or replaced by ours.
#pragma once

#include <vpx/vpx_decoder.h>
#include <vpx/vpx_encoder.h>

#include "base/coverage.h"
#include "media/picture/picture.h"

namespace sidelink::media {

struct Vp8Tuning {
  int quantiser = 0;  // libvpx's scale, from 0 (the sharpest) to 63
  int speed = 16;     // libvpx's, from 4 (slow and sharp) to 16
  bool key = false;
};

class TileCompressor {
 public:
  // Profiles above 0 are VP8's simpler ones, which are quicker and less sharp.
  explicit TileCompressor(PictureSize size, unsigned profile = 0);
  ~TileCompressor();
  TileCompressor(const TileCompressor&) = delete;
  TileCompressor& operator=(const TileCompressor&) = delete;

  PictureSize size() const { return size_; }

  // Has the next frame predicted from that window, and not from the frame before it.
  Result<> predict_from(const Picture& reference, Window window);

  // The bytes are valid until the next call. The first frame is a key frame, unless it follows
  // predict_from().
  Result<ByteView> compress(const Picture& picture, Window window, Vp8Tuning tuning);

  // Writes the pixels that a decoder gets from the last frame.
  void reconstruct(Picture& picture, Window window);

 private:
  Result<ByteView> compress(const vpx_image_t& image, Vp8Tuning tuning);

  PictureSize size_;
  vpx_codec_ctx_t codec_{};
  vpx_codec_enc_cfg_t config_{};
  vpx_codec_pts_t count_ = 0;
  Picture padded_;
};

class TileDecompressor {
 public:
  explicit TileDecompressor(PictureSize size);
  ~TileDecompressor();
  TileDecompressor(const TileDecompressor&) = delete;
  TileDecompressor& operator=(const TileDecompressor&) = delete;

  PictureSize size() const { return size_; }

  // Decodes one tile into that window of the picture. A key frame needs no reference.
  Result<> decompress(ByteView vp8, const Picture* reference, Picture& picture, Window window);

 private:
  Result<const vpx_image_t*> decode(ByteView vp8);

  PictureSize size_;
  vpx_codec_ctx_t codec_{};
  bool started_ = false;  // libvpx has had a key frame, and no error since
  Picture padded_;
};

}  // namespace sidelink::media
