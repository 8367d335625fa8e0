// Uncompressed pictures on their way through our encoder. Each piece is sent while the next is being made.
#pragma once

#include "media/codec/encoding_pace.h"
#include "media/codec/side_thread.h"
#include "media/codec/tile_encoder.h"
#include "node/car/source/feed.h"
#include "node/car/source/horizon_memory.h"
#include "node/car/source/lasting_liveness.h"

namespace sidelink::node {

class PictureStream {
 public:
  static Result<std::unique_ptr<PictureStream>> open(EventLoop& loop, CarProcess& car, Feed& feed,
                                                     const media::EncoderSettings& settings);

  // For a clip or the drawn road, which nobody takes for a camera.
  Result<> send(const media::Picture& picture, Instant capture) { return send(picture, capture, {}, {}); }
  // For a camera's picture, which is withheld or marked unless there is evidence that it is live.
  Result<> send_live(const media::Picture& picture, Instant capture, const media::Provenance& from,
                     const media::RowWaiter& await_rows = {});
  void withhold(Diagnosis cause) { stream_.withhold(std::move(cause)); }

 private:
  PictureStream(EventLoop& loop, CarProcess& car, Feed& feed, std::unique_ptr<media::TileEncoder> encoder,
                const media::EncoderSettings& settings);

  void limit_floor(media::PictureSize size, Instant now);
  // `finishes` may mark the frame, and says whether its last piece may go.
  Result<> send(const media::Picture& picture, Instant capture, const media::RowWaiter& await_rows,
                const std::function<bool(Coverage&)>& finishes);

  Feed& feed_;
  std::unique_ptr<media::TileEncoder> encoder_;
  const media::EncoderSettings settings_;
  double floor_bytes_per_s_;  // that the stream counts on
  Instant floor_needed_at_;   // when a picture could last fill no more
  const Duration frame_gap_;
  const Duration radio_wait_;
  media::EncodingPace pace_;
  HorizonMemory horizon_memory_;
  LastingLiveness liveness_;
  media::SideThread judging_{media::SideThread::Cores::kOtherHalf};
  bool suspect_ = false;  // the last picture was withheld for its verdict
  int slow_frames_ = 0;   // in a row, that took longer than the camera leaves between pictures
  Instant free_at_;       // when the last picture was done with
  bool empty_ = false;    // the last picture that was encoded
  StreamHandle stream_;
};

// Pictures that the car's own software hands over.
class PictureFeed final : public Feed {
 public:
  using Feed::Feed;
  static Result<std::unique_ptr<Feed>> open(EventLoop& loop, CarProcess& car,
                                            const media::EncoderSettings& settings);

  Result<> send(const media::Picture& picture, Instant capture, const media::Provenance& from,
                const media::RowWaiter& await_rows);

 private:
  media::PictureSize most_;
  media::Picture shrunk_;
  std::unique_ptr<PictureStream> stream_;
};

}  // namespace sidelink::node
