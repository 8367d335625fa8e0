#include <wels/codec_api.h>

#include <future>
#include <map>

#include "media/codec/side_thread.h"
#include "media/decoding/slice_decoder.h"
#include "media/syntax/cavlc_slice.h"
#include "media/syntax/h264.h"
#include "media/syntax/h264_format.h"

namespace sidelink::media {
namespace {

constexpr size_t kWorthAThreadBytes = 4096;  // less is walked in about the time that waking one takes

class OpenH264Decoder final : public SliceDecoder {
 public:
  OpenH264Decoder(const VideoSignal& signal, PictureSize most) : signal_(signal), fitter_(most) {
    SIDELINK_ASSERT(WelsCreateDecoder(&decoder_) == 0);
    int log_level = WELS_LOG_QUIET;
    decoder_->SetOption(DECODER_OPTION_TRACE_LEVEL, &log_level);
    SDecodingParam settings{};
    settings.eEcActiveIdc =
        ERROR_CON_DISABLE;  // so it gives no picture with a macroblock or reference missing
    settings.sVideoProperty.eVideoBsType = VIDEO_BITSTREAM_AVC;
    SIDELINK_ASSERT(decoder_->Initialize(&settings) == 0);
  }

  ~OpenH264Decoder() override {
    decoder_->Uninitialize();
    WelsDestroyDecoder(decoder_);
  }

  Result<> add_unit(ByteView unit) override {
    const bool sps = h264::type_of(unit[0]) == h264::UnitType::kSps;
    h264::append_unit(units_, sps ? h264::with_known_level(unit) : unit);
    if (sps) sps_.assign(unit.begin(), unit.end());
    if (h264::type_of(unit[0]) == h264::UnitType::kPps)
      cavlc_formats_[h264::parse_entropy_coding(unit).pps] = h264::parse_cavlc_format(sps_, unit);
    return {};
  }

  Result<bool> decode(const Slice& slice) override {
    const std::shared_future<bool> ends_well = check_end(slice.unit);
    h264::append_unit(units_, slice.unit);
    std::array<uint8_t*, Picture::kPlanes> planes{};
    SBufferInfo info{};
    const int state =
        decoder_->DecodeFrameNoDelay(units_.data(), static_cast<int>(units_.size()), planes.data(), &info);
    units_.clear();
    const bool runs_on = ends_well.valid() && !ends_well.get();
    if ((state & dsRefLost) != 0) return fail("the camera left out a frame");
    if (state != dsErrorFree) return fail("a slice cannot be decoded (OpenH264's state is {:#x})", state);
    if (runs_on) return fail("a slice has bytes after its end");
    // Outside the Baseline profile it keeps a finished picture back, in case a B-frame follows.
    int kept = 0;
    decoder_->GetOption(DECODER_OPTION_NUM_OF_FRAMES_REMAINING_IN_BUFFER, &kept);
    if (info.iBufferStatus == 0 && kept > 0) decoder_->FlushFrame(planes.data(), &info);
    if (info.iBufferStatus == 0) return false;

    const SSysMEMBuffer& layout = info.UsrData.sSystemBuffer;
    RawPicture raw{.signal = signal_};
    for (int i = 0; i < Picture::kPlanes; ++i) {
      const int halved = i == 0 ? 0 : 1;
      raw.planes[i] = {planes[i], layout.iStride[halved], layout.iWidth >> halved, layout.iHeight >> halved};
    }
    return fitter_.fit(raw).map([&](const Picture* picture) {
      newest_ = {picture, slice.capture};
      return true;
    });
  }

  std::optional<TimedPicture> take() override { return std::exchange(newest_, std::nullopt); }

 private:
  // Beside the decoder, which takes longer. Whichever thread first waits for the answer works it out.
  std::shared_future<bool> check_end(ByteView slice) {
    const std::optional<h264::SliceStart> start = h264::parse_slice(slice);
    const std::optional<h264::SliceFormat> format = start ? cavlc_formats_[start->pps] : std::nullopt;
    if (!format) return {};
    std::shared_future<bool> answer =
        std::async(std::launch::deferred, h264::ends_with_its_unit, slice, *format);
    if (slice.size() < kWorthAThreadBytes) return answer;
    if (!checking_) checking_.emplace();
    checking_->offer([answer] { answer.wait(); });
    return answer;
  }

  VideoSignal signal_;
  PictureFitter fitter_;
  ISVCDecoder* decoder_ = nullptr;
  Bytes units_;
  Bytes sps_;
  std::map<uint32_t, std::optional<h264::SliceFormat>> cavlc_formats_;  // by PPS
  std::optional<SideThread> checking_;
  std::optional<TimedPicture> newest_;
};

}  // namespace

std::unique_ptr<SliceDecoder> make_openh264_decoder(const VideoSignal& signal, PictureSize most) {
  return std::make_unique<OpenH264Decoder>(signal, most);
}

}  // namespace sidelink::media
