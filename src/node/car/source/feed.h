// A car's own video on its way to the core, off the network's thread: encoding takes milliseconds, and
// repairs cannot wait for it.
#pragma once

#include "media/codec/layout.h"
#include "media/picture/liveness.h"
#include "node/car/common/car_process.h"
#include "node/car/health/source_health.h"
#include "node/car/source/freeze_judge.h"
#include "node/io/clock.h"

namespace sidelink::node {

// What is known of the source. It belongs to the loop.
struct SourceState {
  void tell(const std::string& text, Instant now);

  SourceHealth health;
  RepeatFilter logged;
  std::string trouble;        // why video is not flowing as it should; empty if nothing is known to be wrong
  std::string floor_warning;  // why the stream has a lower floor than the config asks for
  std::string disk_trouble;   // why the pictures that the camera gave before are not known
  PortCounters counters;      // of the socket that the camera sends to, if there is one
  std::optional<Coverage> coverage;       // of the last frame sent
  std::optional<media::Horizon> horizon;  // where the road vanishes. None: it is found from the pictures
};

// Whatever is streaming. Made and destroyed off the loop's thread. What it notes is posted to the loop.
class Feed {
 public:
  explicit Feed(EventLoop& loop, SourceHealth::Settings settings = {})
      : loop_(loop), state_(std::make_shared<SourceState>(SourceHealth(settings, system_now()))) {}
  virtual ~Feed() = default;

  const std::shared_ptr<SourceState>& state() const { return state_; }

  void note_problem(std::string text, SenderTrouble trouble = SenderTrouble::kCamera);
  void warn_of_floor(std::string text);
  void note_disk_trouble(std::string text);
  void set_counters(const PortCounters& counters);  // by whichever thread reads the camera
  std::optional<media::Horizon> horizon() const;    // off the loop's thread

 private:
  EventLoop& loop_;
  const std::shared_ptr<SourceState> state_;
  Instant counted_at_ = kLongAgo;
};

// Streams for as long as it lives, and keeps its feed's trouble up to date. Made, used and destroyed off the
// loop's thread, while the loop runs.
class StreamHandle {
 public:
  StreamHandle(EventLoop& loop, CarProcess& car, Feed& feed, const SourceInfo& source);
  ~StreamHandle();
  StreamHandle(const StreamHandle&) = delete;
  StreamHandle& operator=(const StreamHandle&) = delete;

  void declare(const SourceInfo& source);  // anew, which ends any stream that has begun
  ReferenceState references(Instant capture);
  // The same, unless nobody watches. Then the picture counts as skipped, and need not be encoded.
  std::optional<ReferenceState> references_if_watched(Instant capture);
  // A frame or a piece of one. It does not wait, so the core's objection comes with the next frame.
  Result<> send(Result<SourceFrame> frame);
  // For a picture that must not be shown. Offers go on, and tell the cars behind why.
  void withhold(Diagnosis cause);
  void note_shimmer(bool shimmers, Instant capture) { freeze_judge_.note_shimmer(shimmers, capture); }
  // Whether a picture with that verdict may be shown. Without evidence of life, it may only while the car is
  // not known to move, and must then be marked. If not, this withholds it. `unproved` says what
  // a picture with nothing to go by lacks.
  bool admit(media::Life life,
             std::string_view unproved =
                 "it is too early or too plain, or the disk has not yet said which were seen before");

  Result<> send_on_loop(const SourceFrame& frame, Duration encoding = {});

 private:
  void begin_frame();
  Instant review();

  EventLoop& loop_;
  CarProcess& car_;
  Feed& feed_;
  SourceState& state_ = *feed_.state();
  bool chained_;
  FreezeJudge freeze_judge_;
  Instant encoding_since_ = kNever;
  Instant below_floor_since_ = kNever;
  Result<> objection_;       // the loop's
  Result<> objection_seen_;  // the caller's copy, made while references() waits for the loop
  std::optional<Task> review_;
};

}  // namespace sidelink::node
