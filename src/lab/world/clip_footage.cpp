// A real clip through the built-in encoder.
#include "base/hash.h"
#include "lab/world/footage.h"
#include "lab/world/picture_scorer.h"
#include "media/codec/encoded_source.h"
#include "media/codec/vp8_decoder.h"

namespace sidelink::lab {
namespace {

class ClipFootage final : public Footage {
 public:
  explicit ClipFootage(const CarContext& context) : context_(context) {}

  Result<> open(FrameNumber first) {
    const VideoSpec& video = context_.video;
    const media::PictureSize size{static_cast<int>(video.width), static_cast<int>(video.height)};
    return media::open_encoded(video.file, {.format = {size, video.fps}, .bitrate_mbps = video.bitrate_mbps},
                               first, &original_)
        .map([this](auto source) { source_ = std::move(source); });
  }

  SourceInfo info() const override { return source_->info(); }

  Result<> encode(const Order& order, const Sink& sink) override {
    return source_->next(order.capture, order.receivers).map([&](SourceFrame frame) {
      frame_ = std::move(frame);
      time_ = order.time;
      sink(frame_, 1);
    });
  }

  Result<uint64_t> appraise() override {
    const Result<const media::Picture*> picture = decoder_.decode(frame_.bytes);
    if (!picture) return fail(picture.error());
    const CarId car = context_.plan.id;
    context_.recorder.add(scorer_.score({recorded(time_), car, frame_.number}, original_, **picture));
    if (context_.options.on_picture) context_.options.on_picture(car, car, frame_.number, **picture, false);
    return content_hash((*picture)->bytes());
  }

 private:
  const CarContext& context_;
  media::Picture original_;
  std::unique_ptr<media::FrameSource> source_;
  media::Vp8Decoder decoder_;
  PictureScorer scorer_;
  SourceFrame frame_;
  RunTime time_{};
};

}  // namespace

Result<std::unique_ptr<Footage>> open_clip(const CarContext& context, FrameNumber first) {
  auto clip = std::make_unique<ClipFootage>(context);
  if (Result<> opened = clip->open(first); !opened) return fail(opened.error());
  return clip;
}

}  // namespace sidelink::lab
