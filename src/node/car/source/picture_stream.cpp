#include "node/car/source/picture_stream.h"

#include <absl/cleanup/cleanup.h>

#include <future>

#include "media/codec/frame_budget.h"
#include "media/picture/raw_picture.h"
#include "node/io/busy.h"

namespace sidelink::node {
namespace {

constexpr Duration kFloorRisesAfter = 1s;

}  // namespace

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
      radio_wait_(car.core().radio_wait()),
      horizon_memory_(settings.horizon_file, encoder_->finder()),
      liveness_(settings.sketches_file, std::bind_front(&Feed::note_disk_trouble, &feed)),
      stream_(loop, car, feed, encoder_->info()) {
  limit_floor(settings.format.size, system_now());
}

// The camera's pictures may be smaller than the config allows. A change of the floor ends the stream, so it
// rises only once larger pictures have lasted.
void PictureStream::limit_floor(media::PictureSize size, Instant now) {
  const double floor = media::floor_bytes_per_s(settings_, size);
  if (floor <= floor_bytes_per_s_) floor_needed_at_ = now;
  if (floor >= floor_bytes_per_s_ && now - floor_needed_at_ < kFloorRisesAfter) return;
  floor_needed_at_ = now;
  SourceInfo source = encoder_->info();
  const double declared = std::min(source.floor_bytes_per_s, std::exchange(floor_bytes_per_s_, floor));
  feed_.warn_of_floor(
      floor >= settings_.floor_bytes_per_s()
          ? ""
          : fmt::format("a dark road at {}x{} cannot fill floor_percent of bitrate_mbps, so the floor is "
                        "{:.2g} Mbps in "
                        "place of {:.2g}, and pays for fewer repairs; use a larger picture or a lower rate",
                        size.width, size.height, floor * 8e-6, settings_.floor_bytes_per_s() * 8e-6));
  source.floor_bytes_per_s = std::min(source.floor_bytes_per_s, floor);
  if (source.floor_bytes_per_s != declared) stream_.declare(source);
}

Result<> PictureStream::send(const media::Picture& picture, Instant capture,
                             const media::RowWaiter& await_rows,
                             const std::function<bool(Coverage&)>& finishes) {
  const Busy busy("encoding a picture");
  horizon_memory_.keep(system_now());
  limit_floor(picture.size(), system_now());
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
  const Duration time = media::EncodingPace::time_allowed(began - capture, radio_wait_, frame_gap_);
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
    if (!piece.more && finishes && !finishes(piece.coverage)) return;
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

// A picture is judged beside the encoder, as soon as it is whole. Only its frame's last piece waits for the
// verdict, and a frame that lacks it is never shown. After one has been withheld, the next is judged first,
// so that a dead camera does not fill the air with such frames.
Result<> PictureStream::send_live(const media::Picture& picture, Instant capture,
                                  const media::Provenance& from, const media::RowWaiter& await_rows) {
  std::shared_future<media::Life> life;  // whichever thread first waits for it works it out
  const media::RowWaiter await_and_judge = [&](int wanted) {
    const int rows = await_rows ? await_rows(wanted) : wanted;
    if (rows < picture.height() || life.valid()) return rows;
    life = std::async(std::launch::deferred, [&] { return liveness_.judge(picture, capture, from); });
    judging_.offer([life] { life.wait(); });
    return rows;
  };
  // The other thread must have done with the picture, however this ends.
  const absl::Cleanup join = [&] {
    if (life.valid()) life.wait();
  };
  bool decided = false;
  const auto admitted = [&] {
    if (life.valid() && !std::exchange(decided, true)) {
      life.wait();
      stream_.note_shimmer(liveness_.shimmers(), capture);
      suspect_ = !stream_.admit(life.get());
    }
    return decided && !suspect_;
  };
  const auto finishes = [&](Coverage& coverage) {
    if (!admitted()) return false;
    coverage.still = life.get() != media::Life::kLive || !from.dated || !liveness_.remembers_all();
    return true;
  };
  if (!await_rows || suspect_) await_and_judge(picture.height());
  if (suspect_ && life.valid() && !admitted()) return {};
  Result<> sent = send(picture, capture, await_rows ? await_and_judge : media::RowWaiter{}, finishes);
  if (sent && !life.valid()) await_and_judge(picture.height());  // nobody watched
  if (!empty_) admitted();
  return sent;
}

Result<> PictureFeed::send(const media::Picture& picture, Instant capture, const media::Provenance& from,
                           const media::RowWaiter& await_rows) {
  const media::PictureSize size = media::fit_size(picture.width(), picture.height(), 1, most_);
  if (size == picture.size()) return stream_->send_live(picture, capture, from, await_rows);
  if (await_rows && await_rows(picture.height()) < picture.height())
    return fail("the picture's last rows did not come");
  if (shrunk_.size() != size) shrunk_ = media::Picture(size);
  media::scale(picture, shrunk_);
  shrunk_.original = std::make_shared<media::Original>(media::original_of(picture));
  return stream_->send_live(shrunk_, capture, from);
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
