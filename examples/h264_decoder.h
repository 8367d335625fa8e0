// OpenH264 as a car's own decoder, for frames with long-term references or in a fixed chain.
#pragma once

#include <wels/codec_api.h>

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <stdexcept>
#include <vector>

class H264Decoder {
 public:
  H264Decoder() {
    ISVCDecoder* made = nullptr;
    if (WelsCreateDecoder(&made) != 0) throw std::runtime_error("OpenH264 failed to start");
    decoder_.reset(made);
    int log_level = WELS_LOG_QUIET;
    decoder_->SetOption(DECODER_OPTION_TRACE_LEVEL, &log_level);
    SDecodingParam settings{};
    // Without concealment it gives up at a gap in frame_num. It never has anything to conceal, because
    // sidelink hands over only frames whose reference it has had.
    settings.eEcActiveIdc = ERROR_CON_SLICE_COPY;
    if (decoder_->Initialize(&settings) != 0) throw std::runtime_error("OpenH264 refused its settings");
  }

  bool decode(std::span<const uint8_t> frame) {
    std::array<uint8_t*, 3> planes{};
    SBufferInfo made{};
    decoder_->DecodeFrameNoDelay(frame.data(), static_cast<int>(frame.size()), planes.data(), &made);
    if (made.iBufferStatus != 1) return false;
    const SSysMEMBuffer& layout = made.UsrData.sSystemBuffer;
    i420_.clear();
    for (int plane = 0; plane < 3; ++plane) {
      const int half = plane == 0 ? 0 : 1;
      for (int y = 0; y < layout.iHeight >> half; ++y) {
        const uint8_t* row = planes[plane] + y * layout.iStride[half];
        i420_.insert(i420_.end(), row, row + (layout.iWidth >> half));
      }
    }
    return true;
  }

  const std::vector<uint8_t>& i420() const { return i420_; }  // of the last frame

 private:
  std::unique_ptr<ISVCDecoder, void (*)(ISVCDecoder*)> decoder_{nullptr, WelsDestroyDecoder};
  std::vector<uint8_t> i420_;
};
