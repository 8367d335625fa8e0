// Generated frames. Those that stand in for our encoder's are cut as it would cut them.
#include <cmath>

#include "base/hash.h"
#include "lab/record/codec_work.h"
#include "lab/world/footage.h"
#include "media/codec/layout.h"
#include "media/codec/settings.h"
#include "media/codec/tile_decoder.h"
#include "media/sources/frame_generator.h"

namespace sidelink::lab {
namespace {

// A piece's first byte holds its area, in these parts of the picture.
constexpr double kAreaParts = 240;

media::GeneratorSettings settings_of(const VideoSpec& video) {
  media::GeneratorSettings settings{video.bitrate_mbps,   video.fps,
                                    video.size_spread,    video.keyframe_every,
                                    video.keyframe_ratio, video.keyframe_on_request};
  settings.built_in = video.built_in;
  settings.detail = video.detail;
  if (video.built_in) settings.floor_share = media::EncoderSettings{}.floor_share;
  return settings;
}

class GeneratedFootage final : public Footage {
 public:
  GeneratedFootage(const CarContext& context, FrameNumber first)
      : video_(context.video),
        generator_(settings_of(video_), context.scenario.seed, context.plan.id, first) {}

  SourceInfo info() const override {
    SourceInfo info = generator_.info();
    info.keeps_true = video_.built_in;
    return info;
  }

  Result<> encode(const Order& order, const Sink& sink) override {
    if (video_.built_in && order.receivers.skip_wanted && order.capture - sent_at_ < kCaptureGapMax * 3 / 4)
      return {};
    sent_at_ = order.capture;
    SourceFrame frame = generator_.next(order.capture, order.receivers).value();
    const media::TypicalCut& cut = cut_for(order);
    frame.coverage = cut.coverage.whole() ? Coverage{} : cut.coverage;
    if (video_.built_in) {
      give_pieces(frame, cut, sink);
    } else {
      hash_ = content_hash(frame.bytes);
      sink(std::move(frame), 1, 1);
    }
    return {};
  }

  Result<uint64_t> appraise() override { return hash_; }

 private:
  const media::TypicalCut& cut_for(const Order& order) {
    const double usual = video_.bytes_per_s() / video_.fps;
    const double asked = order.receivers.small ? static_cast<double>(order.receivers.bytes_wanted) : usual;
    const double bytes = std::min(asked, order.area_max * usual);
    const Narrowing cause = bytes < asked ? Narrowing::kSlowComputer : order.receivers.cause;
    if (std::exchange(cut_key_, {bytes, cause}) != std::pair{bytes, cause})
      cut_ = media::typical_cut({bytes, video_.readout_ms > 0}, usual, cause);
    return cut_;
  }

  void give_pieces(SourceFrame& frame, const media::TypicalCut& cut, const Sink& sink) {
    const size_t size = frame.bytes.size();
    size_t begin = 0;
    for (const media::PieceShare& share : cut.pieces) {
      const bool more = &share != &cut.pieces.back();
      const size_t end = more ? begin + static_cast<size_t>(share.bytes * static_cast<double>(size)) : size;
      if (end == begin) continue;
      frame.bytes[begin] = static_cast<uint8_t>(std::lround(share.area * kAreaParts));
      const ByteView bytes = ByteView(frame.bytes).subspan(begin, end - begin);
      sink({frame.number, frame.reference, frame.capture, Bytes(bytes.begin(), bytes.end()), more,
            frame.coverage},
           codec_work(video_, bytes), share.rows);
      begin = end;
    }
    hash_ = content_hash(frame.bytes);
  }

  const VideoSpec& video_;
  media::FrameGenerator generator_;
  std::pair<double, Narrowing> cut_key_{-1, {}};  // what the last cut was made for
  media::TypicalCut cut_;
  uint64_t hash_ = 0;
  Instant sent_at_ = kLongAgo;
};

}  // namespace

std::unique_ptr<Footage> generate_footage(const CarContext& context, FrameNumber first) {
  return std::make_unique<GeneratedFootage>(context, first);
}

double codec_work(const VideoSpec& video, ByteView piece) {
  if (video.file.empty() && !video.built_in) return 1;
  const double area = video.file.empty() ? piece[0] / kAreaParts : media::area_of_piece(piece);
  const double bytes = static_cast<double>(piece.size()) * video.fps / video.bytes_per_s();
  return record::codec_work_of(area, bytes);
}

}  // namespace sidelink::lab
