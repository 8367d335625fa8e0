// A car's own video on its way to the core, off the network's thread: encoding takes milliseconds, and
// repairs cannot wait for it.
#pragma once

#include <mutex>

#include "media/codec/layout.h"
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
  void note_repeats();  // a camera that compresses gives one picture over and over

  std::optional<Coverage> coverage() const;  // of the last frame sent

  // Why the stream has a lower floor than the config asks for; empty if it has not.
  std::string floor_warning() const;
  void warn_of_floor(std::string text);

  // Where the road vanishes. None: it is found from the pictures.
  std::optional<media::Horizon> horizon() const;
  void set_horizon(std::optional<media::Horizon> horizon);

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
  std::string floor_warning_;
  PortCounters counters_;
  std::optional<Coverage> coverage_;
  std::optional<media::Horizon> horizon_;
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
  // A frame or a piece of one. It does not wait, so the core's objection comes with the next frame.
  Result<> send(Result<SourceFrame> frame);
  // For a picture that must not be shown. Offers go on, and tell the cars behind why.
  void withhold(Diagnosis cause);

  Result<> send_on_loop(const SourceFrame& frame, Duration encoding = {});

 private:
  void begin_frame();
  Instant review();

  EventLoop& loop_;
  CarProcess& car_;
  Feed& feed_;
  bool chained_;
  Instant encoding_since_ = kNever;
  Instant below_floor_since_ = kNever;
  Result<> objection_;       // the loop's
  Result<> objection_seen_;  // the caller's copy, made while references() waits for the loop
  std::optional<Task> review_;
};

}  // namespace sidelink::node
