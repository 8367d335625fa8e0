// The gate at a sink that sidelinksrc feeds. It reads the clock as the last thing before the sink draws, and
// blanks the sink from a thread of its own, so neither depends on what the rest of the pipeline does.
#pragma once

#include <gst/base/gstbasesink.h>

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <mutex>
#include <optional>

namespace sidelink::gstreamer {

// The picture that this thread is pushing, for as long as this lives. One without a deadline is a notice.
class Passage {
 public:
  Passage(GstClockTime stamp, std::optional<int64_t> deadline_ns);
  ~Passage();
  Passage(const Passage&) = delete;
  Passage& operator=(const Passage&) = delete;

  bool met_a_screen() const { return met_a_screen_; }
  bool was_shown() const { return shown_; }  // to the driver

 private:
  friend class Screen;

  GstClockTime stamp_;
  std::optional<int64_t> deadline_ns_;
  Passage* outer_;
  bool may_wait_ = false;  // in a paused sink
  bool met_a_screen_ = false;
  bool shown_ = false;
};

bool takes_pixels(GstBaseSink* sink);  // and not an encoder's bytes

class Screen {
 public:
  // It is made at the first call, and lasts as long as the sink, since a road can outlast its source.
  static Screen& of(GstBaseSink* sink);
  ~Screen();

  // While a source has joined, a driver's screen gets only what is in a passage, and the rest are strays. Any
  // other sink is given those too, as a recording behind its queue is.
  void set_as_drivers(bool drivers) { is_drivers_ = drivers; }
  bool is_drivers() const { return is_drivers_; }
  void join();
  void leave() { --sources_; }
  bool take_strays() { return strays_.exchange(false); }

  using Clock = std::chrono::steady_clock;
  void blank();  // unless it has no road
  void await_blank(Clock::time_point begun);

 private:
  static constexpr Clock::time_point kNever = Clock::time_point::max();

  explicit Screen(GstBaseSink* sink);

  GstFlowReturn take(GstBuffer* buffer);
  GstFlowReturn take_stray(GstBuffer* buffer);
  GstFlowReturn take_while_playing(GstBuffer* buffer, Passage& passage);
  GstFlowReturn draw(GstBuffer* buffer);
  GstFlowReturn draw_notice(GstBuffer* buffer);
  gboolean activate(GstPadMode mode, gboolean active);
  bool is_blanked();  // as far as it can be
  gboolean take(GstEvent* event);
  void stop_waiting();

  Clock::time_point blank_due();
  void blank_at(Clock::time_point due);
  void blank_by(Clock::time_point due);
  void set_timer(Clock::time_point due);
  void keep_time();
  void prepare_texture(GstBuffer* model);
  GstPad* prepare_lost_view(GstBuffer** picture);
  bool lost_view_fits();
  void draw_lost_view();
  void draw_lost_view_at(GstPad* entry);

  GstBaseSink* sink_;
  const GstPadChainFunction sinks_chain_ = GST_PAD_CHAINFUNC(sink_->sinkpad);
  const GstPadEventFunction sinks_event_ = GST_PAD_EVENTFUNC(sink_->sinkpad);
  const GstPadActivateModeFunction sinks_activation_ = GST_PAD_ACTIVATEMODEFUNC(sink_->sinkpad);
  std::atomic<int> sources_ = 0;
  std::atomic<bool> is_drivers_ = false;
  std::atomic<bool> strays_ = false;
  std::atomic<bool> blanking_ = false;

  // Held inside the sink, in place of its pad's stream lock, which an application's probe can keep.
  std::recursive_mutex drawing_;
  GstCaps* caps_ = nullptr;    // under that: the last that the sink took, which its pad learns a moment later
  Clock::time_point road_at_;  // likewise: when it had drawn its last road

  std::mutex mutex_;
  std::condition_variable changed_;
  Clock::time_point blank_due_ = kNever;
  bool timer_runs_ = false;

  std::mutex preparing_;
  GstSample* lost_view_ = nullptr;
  GstSample* texture_ = nullptr;  // the same in GL memory; with no buffer if it could not be made
};

}  // namespace sidelink::gstreamer
