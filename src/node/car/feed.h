// A car's own video on its way to the core, off the network's thread: encoding takes milliseconds, and
// repairs cannot wait for it.
#pragma once

#include <mutex>

#include "media/codec/vp8_encoder.h"
#include "node/car/car_process.h"
#include "node/car/source_health.h"
#include "node/io/clock.h"

namespace sidelink::node {

// Whatever is streaming. Made and destroyed off the loop's thread; its other calls may come from any.
class Feed {
 public:
  explicit Feed(SourceHealth::Settings settings = {}) : health_(settings, system_now()) {}
  virtual ~Feed() = default;

  // Why video is not flowing as it should; empty if nothing is known to be wrong.
  std::string trouble() const;
  void note_problem(std::string text, SenderTrouble trouble = SenderTrouble::kCamera);

  // Of the socket that the camera sends to, if there is one.
  PortCounters counters() const;
  void set_counters(const PortCounters& counters);

 private:
  friend class StreamHandle;
  void tell(const std::string& trouble, Instant now);

  mutable std::mutex mutex_;
  SourceHealth health_;
  RepeatFilter logged_;
  std::string trouble_;
  PortCounters counters_;
};

// Streams for as long as it lives, and keeps its feed's trouble up to date. Made, used and destroyed off the
// loop's thread, while the loop runs.
class StreamHandle {
 public:
  StreamHandle(EventLoop& loop, CarProcess& car, Feed& feed, const SourceInfo& source);
  ~StreamHandle();
  StreamHandle(const StreamHandle&) = delete;
  StreamHandle& operator=(const StreamHandle&) = delete;

  ReferenceState references(Instant capture);
  // The same, unless nobody watches. Then the picture counts as skipped, and need not be encoded.
  std::optional<ReferenceState> references_if_watched(Instant capture);
  Result<> send(Result<SourceFrame> frame);  // does not wait, so the core's objection comes with the next

  Result<> send_on_loop(const SourceFrame& frame, Duration encoding = {});

 private:
  Instant review();

  EventLoop& loop_;
  CarProcess& car_;
  Feed& feed_;
  bool chained_;
  Instant encoding_since_ = kNever;
  Instant below_floor_since_ = kNever;
  Result<> sent_;  // written on the loop, and read after references() has waited for it
  std::optional<Task> review_;
};

// Pictures, through our encoder.
class PictureStream {
 public:
  PictureStream(EventLoop& loop, CarProcess& car, Feed& feed, std::unique_ptr<media::Vp8Encoder> encoder)
      : encoder_(std::move(encoder)), stream_(loop, car, feed, encoder_->info()) {}

  Result<> send(const media::Picture& picture, Instant capture);

 private:
  std::unique_ptr<media::Vp8Encoder> encoder_;
  StreamHandle stream_;
};

// Pictures that the car's own software hands over.
class PictureFeed final : public Feed {
 public:
  PictureFeed(EventLoop& loop, CarProcess& car, std::unique_ptr<media::Vp8Encoder> encoder)
      : stream_(loop, car, *this, std::move(encoder)) {}

  Result<> send(const media::Picture& picture, Instant capture) { return stream_.send(picture, capture); }

 private:
  PictureStream stream_;
};

}  // namespace sidelink::node
