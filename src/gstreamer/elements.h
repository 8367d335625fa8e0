// The plugin's elements. Each call registers a type, so it is made once.
#pragma once

#include <gst/gst.h>

#include <optional>
#include <string_view>
#include <utility>

namespace sidelink::gstreamer {

inline constexpr int64_t kFrameLife = 50 * GST_MSECOND;

GType register_source();
GType register_sink();

// What to add to a time of the library's to get the element's running time. None while it has no clock.
std::optional<GstClockTimeDiff> running_lead(GstElement* element);

inline bool is_damaged(const GstBuffer& buffer) {
  return (buffer.mini_object.flags & GST_BUFFER_FLAG_CORRUPTED) != 0;
}

inline bool is_stamped(const GstBuffer& buffer, const GstSegment& segment) {
  return GST_CLOCK_TIME_IS_VALID(buffer.pts) && segment.format == GST_FORMAT_TIME;
}

// None if it is not stamped, or lies outside the segment.
inline std::optional<GstClockTime> running_time_of(const GstBuffer& buffer, const GstSegment& segment) {
  if (!is_stamped(buffer, segment)) return std::nullopt;
  const GstClockTime running = gst_segment_to_running_time(&segment, GST_FORMAT_TIME, buffer.pts);
  return GST_CLOCK_TIME_IS_VALID(running) ? std::optional(running) : std::nullopt;
}

inline bool is_of_kind(GstElement* element, std::string_view word) {
  const char* kind = gst_element_get_metadata(element, GST_ELEMENT_METADATA_KLASS);
  return kind != nullptr && std::string_view(kind).find(word) != std::string_view::npos;
}

// Gives a class its one pad, and its one property, which is the path that `Element::path` holds.
template <typename Element>
void describe(GstElementClass* type, GstPadDirection direction, const char* caps, const char* property,
              const char* meaning) {
  g_autoptr(GstCaps) parsed = gst_caps_from_string(caps);
  gst_element_class_add_pad_template(type, gst_pad_template_new(direction == GST_PAD_SRC ? "src" : "sink",
                                                                direction, GST_PAD_ALWAYS, parsed));
  GObjectClass* base = G_OBJECT_CLASS(type);
  base->set_property = [](GObject* object, guint, const GValue* value, GParamSpec*) {
    GST_OBJECT_LOCK(object);
    g_free(std::exchange(reinterpret_cast<Element*>(object)->path, g_value_dup_string(value)));
    GST_OBJECT_UNLOCK(object);
  };
  base->get_property = [](GObject* object, guint, GValue* value, GParamSpec*) {
    GST_OBJECT_LOCK(object);
    g_value_set_string(value, reinterpret_cast<Element*>(object)->path);
    GST_OBJECT_UNLOCK(object);
  };
  Element::parent = GST_ELEMENT_CLASS(g_type_class_peek_parent(type));
  base->finalize = [](GObject* object) {
    g_free(reinterpret_cast<Element*>(object)->path);
    G_OBJECT_CLASS(Element::parent)->finalize(object);
  };
  const auto flags = static_cast<GParamFlags>(G_PARAM_READWRITE | GST_PARAM_MUTABLE_READY);
  g_object_class_install_property(base, 1, g_param_spec_string(property, property, meaning, nullptr, flags));
}

}  // namespace sidelink::gstreamer
