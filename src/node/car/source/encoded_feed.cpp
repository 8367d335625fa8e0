#include "node/car/source/encoded_feed.h"

#include <spdlog/spdlog.h>

#include "media/sources/key_requests.h"

namespace sidelink::node {
namespace {

constexpr Duration kReducedHold = 2s;
constexpr std::string_view kCountNeeded =
    "the encoder's program must call sidelink_set_sensor_count() for each";

media::Life life_of(media::Count count) {
  if (count == media::Count::kNone) return media::Life::kUnknown;
  return count == media::Count::kNew ? media::Life::kLive : media::Life::kDead;
}

}  // namespace

Result<std::unique_ptr<Feed>> EncodedFeed::open(EventLoop& loop, CarProcess& car, const OwnEncoder& encoder,
                                                const media::EncoderSettings& settings) {
  if (encoder.codec == Codec::kH264 && !encoder.chained)
    return fail("H.264 that is not chained must be declared as H.264 with long-term references");
  const double nominal = settings.bitrate_mbps * 1e6 / 8;
  const SourceInfo source{.codec = encoder.codec,
                          .floor_bytes_per_s = settings.floor_share * nominal,
                          .chained = encoder.chained,
                          .nominal_bytes_per_s = encoder.narrows ? nominal : 0,
                          .fixed_bytes_per_s = nominal,
                          .reduced_hold = encoder.narrows ? kReducedHold : 0us};
  return std::unique_ptr<Feed>(new EncodedFeed(loop, car, source, settings));
}

void EncodedFeed::note_count(media::Count count) {
  if (count == media::Count::kNone) ++unverified_feeds_;
  if (std::exchange(count_, count) == media::Count::kNone) --unverified_feeds_;
}

Advice EncodedFeed::advise(Instant capture, media::Count count) {
  begun_.reset();
  declared_.reset();
  cause_ = Narrowing::kNone;
  advised_for_ = capture;
  note_count(count);
  if (count == media::Count::kNone && !std::exchange(warned_, true))
    spdlog::warn("streaming: frames are withheld while the car moves, and are otherwise unverified: {}",
                 kCountNeeded);
  withheld_ = !stream_.admit(life_of(count), kCountNeeded);
  const std::optional<ReferenceState> state =
      withheld_ ? std::nullopt : stream_.references_if_watched(capture);
  Advice& advice = advice_.emplace(Advice{.watched = state.has_value(), .bytes = usual_bytes_});
  // After such a gap a new stream begins, whose receivers hold nothing.
  if (!state || capture - capture_last_ > kCaptureGapMax) return advice;

  // A chained encoder's key frames are several times the usual size.
  advice.key_wanted = state->key_wanted && (!chained_ || capture - key_last_ >= media::kKeyRequestGap);
  if (!advice.key_wanted)
    advice.safe = chained_ ? 1 : state->decoded_back_from(static_cast<FrameNumber>(sent_ - 1));
  if (state->bytes_wanted != 0) advice.bytes = state->bytes_wanted;
  advice.small = state->small;
  cause_ = state->cause;
  return advice;
}

Result<Coverage> EncodedFeed::advise_coverage(media::PictureSize size, const media::Picture* picture,
                                              double share_max) {
  if (!advice_) return fail("ask for advice before each frame");
  if (!(share_max >= 0 && share_max <= 1))
    return fail("a share of the picture is from 0 to 1, not {}", share_max);
  const std::optional<media::Horizon> given = horizon();
  if (!given && picture == nullptr) return fail("without the picture's pixels, the horizon must be given");
  if (!given) finder_.learn(*picture);
  memory_.keep(system_now());

  const bool reduced =
      share_max < 1 || media::typical_grade(static_cast<double>(advice_->bytes),
                                            static_cast<double>(usual_bytes_)) != media::kFull;
  if (reduced) reduced_for_ = advice_->small ? cause_ : Narrowing::kHardPicture;
  // The label is in the pixels, and must not flicker as sizes or an encoder's guesses waver.
  if (reduced) reduced_at_ = advised_for_;
  if (advised_for_ - reduced_at_ >= kReducedHold) return media::coverage_of(media::whole_of(size), size, {});
  const media::HorizonRows rows = given ? media::HorizonRows{given->y, given->y} : finder_.rows();
  return media::coverage_of(media::band_of(size, rows), size, reduced_for_);
}

Result<> EncodedFeed::declare(const Coverage& coverage) {
  if (!advice_) return fail("ask for advice before each frame");
  declared_ = coverage;
  return {};
}

Result<> EncodedFeed::check_start(Instant capture, uint32_t reference_distance) const {
  if (capture <= capture_last_) return fail("this frame was not captured after the last one");
  if (const uint64_t most = std::min<uint64_t>(sent_, chained_ ? 1 : UINT16_MAX); reference_distance > most)
    return fail("this frame's reference can be at most {} frames back, not {}", most, reference_distance);
  return {};
}

Result<> EncodedFeed::send(ByteView bytes, Instant capture, uint32_t reference_distance, bool more) {
  if (!advice_) return fail("ask for advice before each frame");
  if (count_ == media::Count::kOld) return fail("the sensor's count shows that this picture is an old one");
  if (withheld_) return fail("this picture is withheld, because the car moves: {}", kCountNeeded);
  Begun frame = begun_.value_or(Begun{capture, reference_distance});
  frame.bytes += bytes.size();
  if (frame.bytes == 0 || frame.bytes > kFrameBytesMax)
    return fail("a frame must have 1 to {} bytes, not {}", kFrameBytesMax, frame.bytes);
  if (++frame.pieces == kPiecesMax && more) return fail("a frame can have at most {} pieces", kPiecesMax);
  if (capture != frame.capture || reference_distance != frame.reference_distance)
    return fail("the pieces of a frame must have the same capture time and reference");
  if (!more && advice_->small && !declared_)
    return fail("this frame was to be small, so declare how much of the picture it covers");
  if (!begun_) {
    if (Result<> sound = check_start(capture, reference_distance); !sound) return sound;
    ++sent_;
    capture_last_ = capture;
    if (reference_distance == 0) key_last_ = capture;
  }

  const auto number = static_cast<FrameNumber>(sent_ - 1);
  SourceFrame piece{
      .number = number,
      .reference = reference_distance == 0 ? std::nullopt : std::optional(number - reference_distance),
      .capture = capture,
      .bytes = {bytes.begin(), bytes.end()},
      .more = more,
      .coverage = declared_.value_or(Coverage{})};
  piece.coverage.still = count_ == media::Count::kNone;
  begun_ = frame;
  if (!more) advice_.reset();
  return stream_.send(std::move(piece));
}

}  // namespace sidelink::node
