#include "media/codec/encoded_source.h"

#include <future>

namespace sidelink::media {
namespace {

class EncodedSource final : public FrameSource {
 public:
  EncodedSource(std::unique_ptr<PictureSource> pictures, std::unique_ptr<Vp8Encoder> encoder,
                Picture* original)
      : pictures_(std::move(pictures)), encoder_(std::move(encoder)), original_(original) {
    read_ahead();
  }

  SourceInfo info() const override { return encoder_->info(); }

  Result<SourceFrame> next(Instant capture, const ReferenceState& receivers) override {
    Result<SourceFrame> frame = picture_next_.get().and_then([&](const Picture* picture) {
      if (original_ != nullptr) *original_ = *picture;
      return encoder_->encode(*picture, capture, receivers);
    });
    read_ahead();
    return frame;
  }

 private:
  // A camera has its picture at the instant of capture. Drawing or reading ours must not be taken from the 50
  // ms.
  void read_ahead() {
    picture_next_ = std::async(std::launch::async, [this] { return pictures_->read(); });
  }

  std::unique_ptr<PictureSource> pictures_;
  std::unique_ptr<Vp8Encoder> encoder_;
  Picture* original_;
  std::future<Result<const Picture*>> picture_next_;  // last, so that it is waited for first
};

}  // namespace

Result<std::unique_ptr<FrameSource>> open_encoded(const std::string& name, const EncoderSettings& settings,
                                                  FrameNumber first, Picture* original) {
  Result<std::unique_ptr<Vp8Encoder>> encoder = Vp8Encoder::create(settings, first);
  if (!encoder) return fail(encoder.error());
  Result<std::unique_ptr<PictureSource>> pictures = open_pictures(name, settings.format);
  if (!pictures) return fail(pictures.error());
  return std::make_unique<EncodedSource>(std::move(*pictures), std::move(*encoder), original);
}

}  // namespace sidelink::media
