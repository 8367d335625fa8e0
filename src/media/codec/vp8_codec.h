// libvpx's VP8 encoder and decoder, each for pictures of one size, and each able to predict a frame from any
// window of any picture.
#pragma once

#include <vpx/vpx_decoder.h>
#include <vpx/vpx_encoder.h>

#include <optional>

#include "base/coverage.h"
#include "media/picture/picture.h"

namespace sidelink::media {

struct Vp8Tuning {
  int quantiser = 0;  // see quantiser.h
  int speed = 16;     // libvpx's, from 4 (slow and sharp) to 16
  bool key = false;
  bool skips_noise = true;  // faint changes are not sent
};

class Vp8Compressor {
 public:
  // libvpx's threads spin while they wait for each other, so they must have cores to themselves.
  explicit Vp8Compressor(PictureSize size, int threads = 1);
  ~Vp8Compressor();
  Vp8Compressor(const Vp8Compressor&) = delete;
  Vp8Compressor& operator=(const Vp8Compressor&) = delete;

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

// Nothing if it is not a key frame.
std::optional<PictureSize> key_frame_size(ByteView vp8);

class Vp8Decompressor {
 public:
  explicit Vp8Decompressor(PictureSize size);
  ~Vp8Decompressor();
  Vp8Decompressor(const Vp8Decompressor&) = delete;
  Vp8Decompressor& operator=(const Vp8Decompressor&) = delete;

  PictureSize size() const { return size_; }

  // Has the next frame predicted from that window, and not from the frame before it.
  Result<> predict_from(const Picture& reference, Window window);

  // Writes the frame's pixels to that window of the picture.
  Result<> decompress(ByteView vp8, Picture& picture, Window window);

 private:
  Result<const vpx_image_t*> decode(ByteView vp8);

  PictureSize size_;
  vpx_codec_ctx_t codec_{};
  bool started_ = false;  // libvpx has had a key frame, and no error since
  Picture padded_;
};

}  // namespace sidelink::media
