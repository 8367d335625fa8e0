#include "node/car/encoded_feed.h"

#include "media/sources/frame_source.h"

namespace sidelink::node {

Result<std::unique_ptr<Feed>> EncodedFeed::open(EventLoop& loop, CarProcess& car, const OwnEncoder& encoder,
                                                const media::EncoderSettings& settings) {
  if (encoder.codec == Codec::kH264 && !encoder.chained)
    return fail("H.264 that is not chained must be declared as H.264 with long-term references");
  const double nominal = settings.bitrate_mbps * 1e6 / 8;
  const SourceInfo source{.codec = encoder.codec,
                          .floor_bytes_per_s = settings.floor_share * nominal,
                          .chained = encoder.chained,
                          .nominal_bytes_per_s = encoder.fixed_size ? 0 : nominal};
  return std::unique_ptr<Feed>(
      new EncodedFeed(loop, car, source, static_cast<size_t>(nominal / settings.format.fps)));
}

Advice EncodedFeed::advise(Instant capture) {
  advised_ = true;
  const std::optional<ReferenceState> state = stream_.references_if_watched(capture);
  Advice advice{.watched = state.has_value(), .bytes = usual_bytes_};
  // After such a gap a new stream begins, whose receivers hold nothing.
  if (!state || capture - capture_last_ > kCaptureGapMax) return advice;

  // A chained encoder's key frames are several times the usual size.
  advice.key_wanted = state->key_wanted && (!chained_ || capture - key_last_ >= media::kKeyRequestGap);
  if (!advice.key_wanted) advice.safe = chained_ ? 1 : state->decoded;
  if (state->bytes_wanted != 0) advice.bytes = state->bytes_wanted;
  advice.small = state->small;
  return advice;
}

Result<> EncodedFeed::send(ByteView bytes, Instant capture, uint32_t reference_distance) {
  if (!advised_) return fail("ask for advice before each frame");
  if (bytes.empty() || bytes.size() > kFrameBytesMax)
    return fail("a frame must have 1 to {} bytes, not {}", kFrameBytesMax, bytes.size());
  if (capture <= capture_last_) return fail("this frame was not captured after the last one");
  if (const uint64_t most = std::min<uint64_t>(sent_, chained_ ? 1 : UINT16_MAX); reference_distance > most)
    return fail("this frame's reference can be at most {} frames back, not {}", most, reference_distance);

  advised_ = false;
  capture_last_ = capture;
  if (reference_distance == 0) key_last_ = capture;
  const auto number = static_cast<FrameNumber>(sent_++);
  return stream_.send(SourceFrame{
      .number = number,
      .reference = reference_distance == 0 ? std::nullopt : std::optional(number - reference_distance),
      .capture = capture,
      .bytes = {bytes.begin(), bytes.end()}});
}

}  // namespace sidelink::node
