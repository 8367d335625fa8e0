// A real clip through the built-in encoder. Reading its pictures and judging what became of them is the lab's
// work and no car's, so that is done in the background.
#include <future>

#include "base/background.h"
#include "lab/pictures/street_view.h"
#include "lab/streets/laps.h"
#include "lab/world/footage.h"
#include "lab/world/picture_scorer.h"
#include "media/codec/tile_decoder.h"
#include "media/codec/tile_encoder.h"
#include "media/sources/picture_source.h"

namespace sidelink::lab {
namespace {

template <typename Work>
auto in_background(Work work) {
  return std::async(std::launch::async, [work] {
    run_in_background("lab-clip", 0);
    return work();
  });
}

// The drawn road of a car at a corner is what its camera sees there.
class StreetPictures final : public media::PictureSource {
 public:
  StreetPictures(const CarContext& context, const CarPlace& place, media::PictureSize size,
                 std::shared_ptr<const RunTime> time)
      : laps_(context.scenario, place.convoy),
        actor_(laps_.actor_at(place.position)),
        view_(size),
        time_(std::move(time)) {}

  Result<const media::Picture*> read() override {
    return &view_.draw(laps_.at(*time_), actor_, laps_.seconds_into(*time_));
  }

 private:
  Laps laps_;
  size_t actor_;
  StreetView view_;
  std::shared_ptr<const RunTime> time_;
};

class ClipFootage final : public Footage {
 public:
  ClipFootage(const CarContext& context, std::unique_ptr<media::PictureSource> pictures,
              std::unique_ptr<media::TileEncoder> encoder, std::shared_ptr<RunTime> time_next)
      : context_(context),
        pictures_(std::move(pictures)),
        encoder_(std::move(encoder)),
        time_next_(std::move(time_next)) {
    read_ahead();
  }

  SourceInfo info() const override { return encoder_->info(); }

  Result<> encode(const Order& order, const Sink& sink) override {
    if (Result<> read = reading_.get(); !read) return read;
    std::swap(original_, picture_next_);
    time_ = order.time;
    *time_next_ = time_ + from_seconds(1 / context_.video.fps);
    frame_ = {};
    media::EncodeRequest request{order.capture, order.receivers, std::nullopt, order.area_max};
    int rows = original_.height();
    if (context_.readout() > 0us) request.await_rows = [&](int wanted) { return rows = wanted; };
    const Result<media::EncodedFrame> encoded = encoder_->encode(original_, request, [&](SourceFrame piece) {
      frame_.number = piece.number;
      frame_.reference = piece.reference;
      frame_.coverage = piece.coverage;
      ByteWriter(frame_.bytes).put_bytes(piece.bytes);
      const double work = codec_work(context_.video, piece.bytes);
      sink(std::move(piece), work, 1.0 * rows / original_.height());
    });
    read_ahead();
    if (!encoded) return fail(encoded.error());
    if (encoded->bytes > 0) appraising_ = in_background([this] { return decode_and_score(); });
    if (frame_.bytes.empty() && scorer_.has_frames_like(original_))
      context_.recorder.add(scorer_.score({recorded(time_), context_.plan.id}, original_));
    return {};
  }

  Result<uint64_t> appraise() override {
    return appraising_.get().map([&](const Appraisal& appraisal) {
      context_.recorder.add(appraisal.scores);
      context_.publish(context_.plan.id, frame_.number, *appraisal.picture, frame_.coverage, false);
      return appraisal.hash;
    });
  }

 private:
  struct Appraisal {
    media::Picture* picture = nullptr;  // as a loss-free decoder gives it
    uint64_t hash = 0;
    record::Scored scores;
  };

  Result<Appraisal> decode_and_score() {
    return decoder_.decode(frame_.number, frame_.reference, frame_.bytes)
        .map([&](const media::DecodedFrame& decoded) {
          return Appraisal{
              decoded.picture, media::pixel_hash(*decoded.picture),
              scorer_.score({recorded(time_), context_.plan.id, frame_.number}, original_, decoded)};
        });
  }

  void read_ahead() {
    reading_ = in_background([this] {
      return pictures_->read().map([this](const media::Picture* picture) { picture_next_ = *picture; });
    });
  }

  const CarContext& context_;
  std::unique_ptr<media::PictureSource> pictures_;
  std::unique_ptr<media::TileEncoder> encoder_;
  std::shared_ptr<RunTime> time_next_;  // of the picture that is read ahead
  media::TileDecoder decoder_{1};       // it sees every frame
  PictureScorer scorer_;

  // Of the frame last encoded.
  RunTime time_{};
  media::Picture original_;
  SourceFrame frame_;

  media::Picture picture_next_;

  // Last, so that they are waited for first.
  std::future<Result<>> reading_;
  std::future<Result<Appraisal>> appraising_;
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
  // The program that decodes the clip inherits the place in the background.
  const auto time = std::make_shared<RunTime>(context.host.now());
  const CarPlace place = place_of(context.scenario, context.plan.id);
  auto pictures = context.scenario.groups[place.group].corner && video.file == kDrawnRoad
                      ? std::make_unique<StreetPictures>(context, place, format.size, time)
                      : in_background([&] { return media::open_pictures(video.file, format); }).get();
  if (!pictures) return fail(pictures.error());
  return std::make_unique<ClipFootage>(context, std::move(*pictures), std::move(*encoder), time);
}

}  // namespace sidelink::lab
