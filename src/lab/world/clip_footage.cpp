// A real clip through the built-in encoder.
#include <future>

#include "lab/world/footage.h"
#include "lab/world/picture_scorer.h"
#include "media/codec/tile_decoder.h"
#include "media/codec/tile_encoder.h"

namespace sidelink::lab {
namespace {

class ClipFootage final : public Footage {
 public:
  ClipFootage(const CarContext& context, std::unique_ptr<media::PictureSource> pictures,
              std::unique_ptr<media::TileEncoder> encoder)
      : context_(context), pictures_(std::move(pictures)), encoder_(std::move(encoder)) {
    read_ahead();
  }

  SourceInfo info() const override { return encoder_->info(); }

  Result<> encode(const Order& order, const Sink& sink) override {
    Result<media::Picture> picture = picture_next_.get();
    if (!picture) return fail(picture.error());
    original_ = std::move(*picture);
    time_ = order.time;
    frame_ = {};
    const media::EncodeRequest request{order.capture, order.receivers, std::nullopt, order.area_max};
    const Result<media::EncodedFrame> encoded = encoder_->encode(original_, request, [&](SourceFrame piece) {
      frame_.number = piece.number;
      frame_.reference = piece.reference;
      frame_.coverage = piece.coverage;
      ByteWriter(frame_.bytes).put_bytes(piece.bytes);
      const double area = media::area_of_piece(piece.bytes);
      sink(std::move(piece), area);
    });
    read_ahead();
    if (!encoded) return fail(encoded.error());
    return {};
  }

  Result<uint64_t> appraise() override {
    const Result<media::DecodedFrame> decoded =
        decoder_.decode(frame_.number, frame_.reference, frame_.bytes);
    if (!decoded) return fail(decoded.error());
    const CarId car = context_.plan.id;
    const uint64_t hash = media::pixel_hash(*decoded->picture);
    context_.recorder.add(scorer_.score({recorded(time_), car, frame_.number}, original_, *decoded));
    context_.publish(car, frame_.number, *decoded->picture, frame_.coverage, false);
    return hash;
  }

 private:
  // A camera's picture is ready when the scenario says. Drawing or reading ours must not be added to that.
  void read_ahead() {
    picture_next_ = std::async(std::launch::async, [this] {
      return pictures_->read().map([](const media::Picture* picture) { return *picture; });
    });
  }

  const CarContext& context_;
  std::unique_ptr<media::PictureSource> pictures_;
  std::unique_ptr<media::TileEncoder> encoder_;
  media::TileDecoder decoder_;  // it sees every frame
  PictureScorer scorer_;

  // Of the frame last encoded.
  RunTime time_{};
  media::Picture original_;
  SourceFrame frame_;

  std::future<Result<media::Picture>> picture_next_;  // last, so that it is waited for first
};

}  // namespace

Result<std::unique_ptr<Footage>> open_clip(const CarContext& context, FrameNumber first) {
  const VideoSpec& video = context.video;
  const media::PictureFormat format{{static_cast<int>(video.width), static_cast<int>(video.height)},
                                    video.fps};
  media::EncoderSettings settings{.format = format, .bitrate_mbps = video.bitrate_mbps};
  if (context.charges_codec()) settings.threads = 1;
  auto encoder = media::TileEncoder::create(settings, first);
  if (!encoder) return fail(encoder.error());
  auto pictures = media::open_pictures(video.file, format);
  if (!pictures) return fail(pictures.error());
  return std::make_unique<ClipFootage>(context, std::move(*pictures), std::move(*encoder));
}

}  // namespace sidelink::lab
