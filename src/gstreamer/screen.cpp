#include "screen.h"

#include <thread>
#include <utility>

#include "pictures.h"

namespace sidelink::gstreamer {
namespace {

using namespace std::chrono_literals;

constexpr auto kBlankAfter = 188ms;  // just after the library would have said so itself, with the reason
constexpr auto kRetryAfter = 10ms;
constexpr auto kRefreshMax = 50ms;  // of a panel, with some slack
constexpr auto kBlankingMax = 200ms;
constexpr auto kLookEvery = 40ms;  // at the sink's caps

thread_local Passage* on_its_way = nullptr;

GstFlowReturn drop(GstBuffer* buffer) {
  gst_buffer_unref(buffer);
  return GST_FLOW_OK;
}

bool is_playing(GstBaseSink* sink) {
  [[maybe_unused]] g_autoptr(GMutexLocker) lock = g_mutex_locker_new(GST_OBJECT_GET_LOCK(sink));
  return GST_STATE(sink) == GST_STATE_PLAYING && GST_STATE_PENDING(sink) == GST_STATE_VOID_PENDING;
}

bool is_for(GstSample* picture, const GstCaps* caps) {
  return picture != nullptr && gst_caps_is_equal(gst_sample_get_caps(picture), caps);
}

GstPad* pad_before(GstPad* pad) {
  g_autoptr(GstPad) peer = gst_pad_get_peer(pad);
  return peer == nullptr ? nullptr : gst_pad_get_single_internal_link(peer);
}

// A flush takes it away, and the source may send no other.
void restore_segment(GstPad* pad) {
  g_autoptr(GstEvent) known = gst_pad_get_sticky_event(pad, GST_EVENT_SEGMENT, 0);
  if (known != nullptr) return;
  GstSegment segment;
  gst_segment_init(&segment, GST_FORMAT_TIME);
  gst_pad_send_event(pad, gst_event_new_segment(&segment));
}

}  // namespace

Passage::Passage(GstClockTime stamp, std::optional<int64_t> deadline_ns)
    : stamp_(stamp), deadline_ns_(deadline_ns), outer_(std::exchange(on_its_way, this)) {}

Passage::~Passage() { on_its_way = outer_; }

bool takes_pixels(GstBaseSink* sink) {
  g_autoptr(GstCaps) caps = gst_pad_get_current_caps(sink->sinkpad);
  return caps != nullptr && gst_structure_has_name(gst_caps_get_structure(caps, 0), "video/x-raw");
}

Screen& Screen::of(GstBaseSink* sink) {
  static constexpr const char* kKey = "sidelink-screen";
  static std::mutex making;
  const std::scoped_lock lock(making);
  if (gpointer known = g_object_get_data(G_OBJECT(sink), kKey)) return *static_cast<Screen*>(known);
  auto* screen = new Screen(sink);
  g_object_set_data_full(G_OBJECT(sink), kKey, screen,
                         [](gpointer own) { delete static_cast<Screen*>(own); });
  return *screen;
}

// A probe would not do: the application's probes could follow it, and it does not learn what the sink did.
Screen::Screen(GstBaseSink* sink) : sink_(sink) {
  const GstPadChainFunction chain = [](GstPad*, GstObject* element, GstBuffer* buffer) {
    return of(GST_BASE_SINK(element)).take(buffer);
  };
  const GstPadEventFunction event = [](GstPad*, GstObject* element, GstEvent* given) {
    return of(GST_BASE_SINK(element)).take(given);
  };
  const GstPadActivateModeFunction activation = [](GstPad*, GstObject* element, GstPadMode mode,
                                                   gboolean active) {
    return of(GST_BASE_SINK(element)).activate(mode, active);
  };
  gst_pad_set_activatemode_function(sink->sinkpad, activation);
  gst_pad_set_chain_function(sink->sinkpad, chain);
  gst_pad_set_event_function(sink->sinkpad, event);
}

Screen::~Screen() {
  g_clear_pointer(&lost_view_, gst_sample_unref);
  gst_clear_caps(&caps_);
  g_clear_pointer(&texture_, gst_sample_unref);
}

// A sink that was linked during a push may have had a road before it had a gate.
void Screen::join() {
  ++sources_;
  if (is_drivers_) blank_by(Clock::now() + kBlankAfter);
}

// A sink judges lateness before it waits for a timestamp, and not after. So it must draw at once.
void Screen::stop_waiting() {
  gst_base_sink_set_sync(sink_, FALSE);
  gst_base_sink_set_qos_enabled(sink_, FALSE);
  gst_base_sink_set_throttle_time(sink_, 0);
}

GstFlowReturn Screen::take(GstBuffer* buffer) {
  const std::scoped_lock drawing(drawing_);
  if (!takes_pixels(sink_)) return draw(buffer);
  Passage* passage = on_its_way;
  if (passage == nullptr || passage->stamp_ != buffer->pts) return take_stray(buffer);
  passage->met_a_screen_ = true;
  stop_waiting();
  if (passage->may_wait_) return draw_notice(buffer);

  // A paused sink would keep a road, draw it again later, and hold up the other screens meanwhile. So no
  // pause may begin until it has drawn, unless it is a sink that blocks and needs the pause to wake it.
  const bool held = GST_STATE_TRYLOCK(sink_);
  const bool blocks = GST_BASE_SINK_GET_CLASS(sink_)->unlock != nullptr;
  const bool playing = is_playing(sink_);
  if (held && blocks) GST_STATE_UNLOCK(sink_);
  if (!playing) blank_by(Clock::now());
  const GstFlowReturn flow = held && playing ? take_while_playing(buffer, *passage) : drop(buffer);
  if (held && !blocks) GST_STATE_UNLOCK(sink_);
  return flow;
}

GstFlowReturn Screen::take_stray(GstBuffer* buffer) {
  if (is_drivers_ && (sources_ > 0 || is_marked_as_road(buffer))) {
    if (sources_ > 0) strays_ = true;
    blank_by(Clock::now() + kBlankAfter);
    return drop(buffer);
  }
  blank_at(kNever);
  return draw(buffer);
}

GstFlowReturn Screen::take_while_playing(GstBuffer* buffer, Passage& passage) {
  prepare_texture(buffer);
  const Clock::time_point now = Clock::now();
  if (passage.deadline_ns_) {
    blank_by(now + kBlankAfter);
    const std::scoped_lock lock(mutex_);
    if (!timer_runs_ || sidelink_now_ns() > *passage.deadline_ns_) return drop(buffer);
  }
  const GstFlowReturn flow = passage.deadline_ns_ ? draw(buffer) : draw_notice(buffer);
  if (flow != GST_FLOW_OK) return flow;
  if (passage.deadline_ns_) road_at_ = Clock::now();
  blank_at(passage.deadline_ns_ ? now + kBlankAfter : kNever);
  passage.shown_ |= is_drivers_;
  return flow;
}

GstFlowReturn Screen::draw(GstBuffer* buffer) {
  return sinks_chain_(sink_->sinkpad, GST_OBJECT(sink_), buffer);
}

// A sink such as waylandsink drops a picture that comes within a refresh of the last, and does not say so. No
// other may follow this one.
GstFlowReturn Screen::draw_notice(GstBuffer* buffer) {
  std::this_thread::sleep_until(road_at_ + kRefreshMax);
  return draw(buffer);
}

// A sink that is stopped by itself can draw until this call has been passed on.
gboolean Screen::activate(GstPadMode mode, gboolean active) {
  if (!active) {
    blank();
    await_blank(Clock::now());
    // A texture belongs to this run's context.
    const std::scoped_lock lock(preparing_);
    g_clear_pointer(&texture_, gst_sample_unref);
  }
  return sinks_activation_(sink_->sinkpad, GST_OBJECT(sink_), mode, active);
}

// After an end of stream, a sink takes no more pictures.
gboolean Screen::take(GstEvent* event) {
  if (!GST_EVENT_IS_SERIALIZED(event)) return sinks_event_(sink_->sinkpad, GST_OBJECT(sink_), event);
  const std::scoped_lock drawing(drawing_);
  if (GST_EVENT_TYPE(event) == GST_EVENT_EOS && blank_due() != kNever) {
    g_autoptr(GstBuffer) picture = nullptr;
    g_autoptr(GstPad) entry = prepare_lost_view(&picture);
    if (entry == sink_->sinkpad && draw_notice(std::exchange(picture, nullptr)) == GST_FLOW_OK)
      blank_at(kNever);
  }
  GstCaps* caps = nullptr;
  if (GST_EVENT_TYPE(event) == GST_EVENT_CAPS) gst_event_parse_caps(event, &caps);
  const gboolean taken = sinks_event_(sink_->sinkpad, GST_OBJECT(sink_), gst_event_ref(event));
  if (taken && caps != nullptr) gst_caps_replace(&caps_, caps);
  gst_event_unref(event);
  return taken;
}

void Screen::blank() {
  const std::scoped_lock lock(mutex_);
  if (blank_due_ != kNever) set_timer(Clock::now());
}

void Screen::await_blank(Clock::time_point begun) {
  while (!is_blanked() && Clock::now() < begun + kBlankingMax) std::this_thread::sleep_for(1ms);
}

// A paused sink draws one picture, and then holds the thread that brought it.
bool Screen::is_blanked() {
  if (blank_due() == kNever && !blanking_) return true;
  if (!GST_BASE_SINK_PREROLL_TRYLOCK(sink_)) return false;
  const bool holds_one = sink_->have_preroll;
  GST_BASE_SINK_PREROLL_UNLOCK(sink_);
  return holds_one;
}

Screen::Clock::time_point Screen::blank_due() {
  const std::scoped_lock lock(mutex_);
  return blank_due_;
}

void Screen::blank_at(Clock::time_point due) {
  const std::scoped_lock lock(mutex_);
  set_timer(due);
}

void Screen::blank_by(Clock::time_point due) {
  const std::scoped_lock lock(mutex_);
  set_timer(std::min(due, blank_due_));
}

// With the mutex held. The timer's thread keeps the sink alive, and ends when no blank is due.
void Screen::set_timer(Clock::time_point due) {
  if (due < std::exchange(blank_due_, due) || due == kNever) changed_.notify_one();
  if (due == kNever || timer_runs_) return;
  const GThreadFunc run = [](gpointer sink) -> gpointer {
    of(GST_BASE_SINK(sink)).keep_time();
    gst_object_unref(sink);
    return nullptr;
  };
  g_autoptr(GThread) thread = g_thread_try_new("sidelink-blank", run, gst_object_ref(sink_), nullptr);
  timer_runs_ = thread != nullptr;
  if (!timer_runs_) gst_object_unref(sink_);
}

void Screen::keep_time() {
  std::unique_lock lock(mutex_);
  while (blank_due_ != kNever) {
    lock.unlock();
    draw_lost_view();
    lock.lock();
    if (blank_due_ != kNever) changed_.wait_until(lock, std::min(blank_due_, Clock::now() + kLookEvery));
  }
  timer_runs_ = false;
}

// A sink in GL memory gets a lost view of its own, so that nothing between it and the upload can hold that
// up.
void Screen::prepare_texture(GstBuffer* model) {
  g_autoptr(GstCaps) caps = gst_pad_get_current_caps(sink_->sinkpad);
  if (!is_in_gl_memory(caps)) return;
  const std::scoped_lock lock(preparing_);
  if (is_for(texture_, caps)) return;
  g_autoptr(GstBuffer) made = lost_view_like(model, caps);
  g_clear_pointer(&texture_, gst_sample_unref);
  texture_ = gst_sample_new(made, caps, nullptr, nullptr);
}

// Gives the last pad before the sink for which there can be a lost view, and that picture. It is kept,
// because a large one takes long to make.
GstPad* Screen::prepare_lost_view(GstBuffer** picture) {
  if (!takes_pixels(sink_)) return nullptr;
  g_autoptr(GstPad) pad = GST_PAD(gst_object_ref(sink_->sinkpad));
  for (; pad != nullptr; gst_object_unref(std::exchange(pad, pad_before(pad)))) {
    g_autoptr(GstCaps) caps = gst_pad_get_current_caps(pad);
    if (caps == nullptr) break;
    const std::scoped_lock lock(preparing_);
    const bool textured = is_for(texture_, caps) && gst_sample_get_buffer(texture_) != nullptr;
    if (!textured && !is_drawable(caps)) continue;
    if (!textured && !is_for(lost_view_, caps)) {
      g_autoptr(GstBuffer) made = lost_view_for(caps);
      g_clear_pointer(&lost_view_, gst_sample_unref);
      lost_view_ = gst_sample_new(made, caps, nullptr, nullptr);
    }
    *picture = gst_buffer_copy(gst_sample_get_buffer(textured ? texture_ : lost_view_));
    return std::exchange(pad, nullptr);
  }
  return nullptr;
}

// It passes no probe of the sink's own pad, since one may drop it or block. If the stream lock is free, that
// also keeps the sink from being stopped meanwhile.
void Screen::draw_lost_view() {
  g_autoptr(GstBuffer) early = nullptr;
  g_autoptr(GstPad) entry = prepare_lost_view(&early);
  if (Clock::now() < blank_due()) return;
  const bool upstream = entry != nullptr && entry != sink_->sinkpad;
  GstPad* pad = upstream ? entry : sink_->sinkpad;
  if (entry != nullptr) restore_segment(entry);
  if (upstream) GST_PAD_STREAM_LOCK(pad);
  const bool held = upstream || GST_PAD_STREAM_TRYLOCK(pad);
  {
    std::unique_lock drawing(drawing_, std::defer_lock);
    if (!upstream) drawing.lock();
    draw_lost_view_at(entry);
  }
  if (held) GST_PAD_STREAM_UNLOCK(pad);
}

// If it is still due, now that no other picture can come between.
void Screen::draw_lost_view_at(GstPad* entry) {
  g_autoptr(GstBuffer) picture = nullptr;
  g_autoptr(GstPad) entry_now = prepare_lost_view(&picture);
  if (entry_now != entry || Clock::now() < blank_due()) return;
  const bool direct = entry == sink_->sinkpad;
  if (direct && !lost_view_fits()) return blank_at(Clock::now() + kRetryAfter);
  blanking_ = entry != nullptr;
  blank_at(kNever);
  if (entry == nullptr) return;

  if (GST_IS_VIDEO_SINK(sink_)) g_object_set(sink_, "show-preroll-frame", TRUE, nullptr);
  Passage passage(picture->pts, {});
  passage.may_wait_ = true;
  GstBuffer* given = std::exchange(picture, nullptr);
  const GstFlowReturn flow = direct ? take(given) : gst_pad_chain(entry, given);
  if (flow == GST_FLOW_FLUSHING && gst_pad_is_active(entry)) blank_by(Clock::now() + kRetryAfter);
  blanking_ = false;
}

// Whether the lost view that was last prepared is in the form that the sink now expects.
bool Screen::lost_view_fits() {
  const std::scoped_lock lock(preparing_);
  return caps_ == nullptr || is_for(lost_view_, caps_) || is_for(texture_, caps_);
}

}  // namespace sidelink::gstreamer
