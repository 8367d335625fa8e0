#include "node/car/source/picture_stream.h"

#include "media/codec/frame_budget.h"
#include "media/picture/raw_picture.h"
#include "node/io/busy.h"

namespace sidelink::node {

Result<std::unique_ptr<PictureStream>> PictureStream::open(EventLoop& loop, CarProcess& car, Feed& feed,
                                                           const media::EncoderSettings& settings) {
  Result<std::unique_ptr<media::TileEncoder>> encoder = media::TileEncoder::create(settings);
  if (!encoder) return fail(encoder.error());
  std::unique_ptr<PictureStream> stream(new PictureStream(loop, car, feed, std::move(*encoder), settings));
  return stream;
}

PictureStream::PictureStream(EventLoop& loop, CarProcess& car, Feed& feed,
                             std::unique_ptr<media::TileEncoder> encoder,
                             const media::EncoderSettings& settings)
    : feed_(feed),
      encoder_(std::move(encoder)),
      settings_(settings),
      floor_bytes_per_s_(settings.floor_bytes_per_s()),
      frame_gap_(from_seconds(1 / settings.format.fps)),
      horizon_memory_(settings.horizon_file, encoder_->finder()),
      stream_(loop, car, feed, encoder_->info()) {
  limit_floor(settings.format.size);
}

// The camera's pictures may be smaller than the config allows.
void PictureStream::limit_floor(media::PictureSize size) {
  SourceInfo source = encoder_->info();
  const double floor = media::floor_bytes_per_s(settings_, size);
  if (floor >= floor_bytes_per_s_) return;
  floor_bytes_per_s_ = floor;
  feed_.warn_of_floor(fmt::format(
      "a dark road at {}x{} cannot fill floor_percent of bitrate_mbps, so the floor is {:.2g} Mbps in "
      "place of {:.2g}, and pays for fewer repairs; use a larger picture or a lower rate",
      size.width, size.height, floor * 8e-6, settings_.floor_bytes_per_s() * 8e-6));
  if (std::exchange(source.floor_bytes_per_s, floor) > floor) stream_.declare(source);
}

Result<> PictureStream::send(const media::Picture& picture, Instant capture,
                             const media::RowWaiter& await_rows) {
  const Busy busy("encoding a picture");
  horizon_memory_.keep(system_now());
  limit_floor(picture.size());
  // A picture that has waited for the encoder would be late, and would keep the next one waiting too.
  if (system_now() - std::exchange(free_at_, kLongAgo) < frame_gap_ / 8 && slow_frames_ >= 3) {
    feed_.note_problem(
        "this computer is too slow even for reduced frames, so pictures are skipped: lower width and height",
        SenderTrouble::kFrameRate);
    return {};
  }
  // Nobody joins a car whose picture is empty, so it must find out unwatched that the road is back.
  const std::optional<ReferenceState> receivers =
      empty_ ? stream_.references(capture) : stream_.references_if_watched(capture);
  if (!receivers && !await_rows && !feed_.horizon()) encoder_->finder().learn(picture);
  if (!receivers) return {};

  const Instant began = system_now();
  const Duration time = media::EncodingPace::time_allowed(began - capture, frame_gap_);
  media::EncodeRequest request{capture, *receivers, feed_.horizon(), pace_.area_max(time)};
  Duration waited{};  // for the sensor, which says nothing of this computer's speed
  if (await_rows) {
    request.await_rows = [&](int wanted) {
      const Instant from = system_now();
      const int rows = await_rows(wanted);
      waited += system_now() - from;
      return rows;
    };
  }
  Result<> sent;
  const Result<media::EncodedFrame> encoded = encoder_->encode(picture, request, [&](SourceFrame piece) {
    piece.coverage.still = doubtful_;
    if (Result<> outcome = stream_.send(std::move(piece)); !outcome) sent = std::move(outcome);
  });
  if (!encoded) return fail(encoded.error());
  empty_ = encoded->empty;
  free_at_ = system_now();
  const Duration taken = free_at_ - began - waited;
  slow_frames_ = taken > frame_gap_ && !encoded->coverage.whole() ? slow_frames_ + 1 : 0;
  if (empty_)
    withhold({SenderTrouble::kEmptyPicture,
              "withheld a picture that is too empty to show a road, as from a covered lens"});
  else if (encoded->bytes == 0 && receivers->skip_wanted)
    feed_.note_problem(
        "the radio channel is too full for a true picture of this scene in every frame, so pictures are "
        "skipped",
        SenderTrouble::kNone);
  else if (encoded->bytes == 0)
    feed_.note_problem("bitrate_mbps is too low for a true picture in every frame, so pictures are skipped",
                       SenderTrouble::kNone);
  else
    pace_.learn(encoded->coverage.share(), taken);
  return sent;
}

// A picture is judged as soon as it is whole. One that comes row by row is on its way by then, unless its
// camera is under suspicion. It is left unfinished if it fails, and such a frame is never shown.
Result<> PictureStream::send_live(const media::Picture& picture, Instant capture, bool was_compressed,
                                  const media::RowWaiter& await_rows) {
  std::optional<std::string_view> why;
  const auto frozen = [&] { return why && !why->empty(); };
  const media::RowWaiter await_live_rows = [&](int wanted) {
    const int rows = await_rows ? await_rows(wanted) : wanted;
    if (rows >= picture.height() && !why) why = why_frozen(picture, capture, was_compressed);
    return frozen() ? 0 : rows;
  };
  if (!await_rows || repeats_.repeating() || stillness_.still()) await_live_rows(picture.height());
  Result<> sent;
  if (!frozen()) sent = send(picture, capture, await_rows ? await_live_rows : media::RowWaiter{});
  if (!why && sent) await_live_rows(picture.height());  // nobody watched
  if (frozen()) {
    withhold({SenderTrouble::kFrozenCamera, fmt::format("the camera has frozen, and is withheld: {}", *why)});
    return {};
  }
  if (doubtful_ && !empty_) feed_.note_repeats();
  return sent;
}

// Empty unless it has.
std::string_view PictureStream::why_frozen(const media::Picture& picture, Instant capture,
                                           bool was_compressed) {
  constexpr std::string_view kRepeats = "it gives pictures that it gave before";
  stillness_.see(picture, capture);
  const bool repeats = repeats_.frozen(picture, capture);
  const bool still = stillness_.still();
  const bool old = repeats_.old();
  // Only a sensor's noise tells a still scene from a frozen one. Compression removes it, and adds its own.
  doubtful_ = was_compressed ? still : old || (still && !stillness_.noisy());
  if (!still && !old) freeze_judge_.note_movement();
  if (repeats && !was_compressed) return kRepeats;
  // A recording that is played on purpose repeats itself too, but not in a car that drives.
  if (!(still || old || stillness_.went_back()) || !stream_.proves_frozen(freeze_judge_)) return "";
  return still ? "the car has moved, and its picture has not" : kRepeats;
}

Result<> PictureFeed::send(const media::Picture& picture, Instant capture,
                           const media::RowWaiter& await_rows) {
  const media::PictureSize size = media::fit_size(picture.width(), picture.height(), 1, most_);
  if (size == picture.size()) return stream_->send_live(picture, capture, false, await_rows);
  if (await_rows && await_rows(picture.height()) < picture.height())
    return fail("the picture's last rows did not come");
  if (shrunk_.size() != size) shrunk_ = media::Picture(size);
  media::scale(picture, shrunk_);
  return stream_->send_live(shrunk_, capture, false);
}

Result<std::unique_ptr<Feed>> PictureFeed::open(EventLoop& loop, CarProcess& car,
                                                const media::EncoderSettings& settings) {
  auto feed = std::make_unique<PictureFeed>(loop);
  feed->most_ = settings.format.size;
  auto stream = PictureStream::open(loop, car, *feed, settings);
  if (!stream) return fail(stream.error());
  feed->stream_ = std::move(*stream);
  return feed;
}

}  // namespace sidelink::node
