// What became of a stream's video, as cars count it for the ledger. Every count only grows.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>

#include "base/bytes.h"

namespace sidelink {

struct Video {
  // A receiver counts frames.
  uint64_t due = 0;
  uint64_t shown = 0;
  uint64_t rescued = 0;  // shown, and would not have been without a repair
  // A sender counts the bytes of its video, and the cellular bytes that all of the stream's cars used.
  uint64_t stream_bytes = 0;
  uint64_t stream_spend = 0;
  uint64_t narrow = 0;  // of the frames shown, those that covered only a part of the picture
  // The missed frames, by cause.
  uint64_t missed_cap = 0;
  uint64_t missed_slow_cell = 0;
  uint64_t missed_no_relay = 0;
  uint64_t missed_full_channel = 0;
  uint64_t missed_camera = 0;
  uint64_t missed_repairs_off = 0;
  // The time for which a view was wanted, in kViewTimeUnit: with a picture, and without one, by cause.
  uint64_t view_shown = 0;
  uint64_t dark_loss = 0;     // the sender is heard and has video, but no whole frame comes in time
  uint64_t dark_unheard = 0;  // it is out of range or not streaming, or a radio is deaf
  uint64_t dark_refused = 0;  // it has all the viewers that it can take
  uint64_t dark_full_channel = 0;
  uint64_t dark_camera = 0;
  uint64_t dark_display = 0;  // the viewer's own computer or screen
  uint64_t nobody_ahead = 0;  // the car ahead was asked for, and there was none to choose
  // When those times began: kViewBegan and the minute of the UTC day. It is set once, and a sum of two is no
  // such number.
  uint64_t view_began = 0;

  friend bool operator==(const Video&, const Video&) = default;
};

// This order is part of the wire and of stored data, so a new count goes at the end.
inline constexpr std::array kVideoCounts{&Video::due,
                                         &Video::shown,
                                         &Video::rescued,
                                         &Video::stream_bytes,
                                         &Video::stream_spend,
                                         &Video::narrow,
                                         &Video::missed_cap,
                                         &Video::missed_slow_cell,
                                         &Video::missed_no_relay,
                                         &Video::missed_full_channel,
                                         &Video::missed_camera,
                                         &Video::missed_repairs_off,
                                         &Video::view_shown,
                                         &Video::dark_loss,
                                         &Video::dark_unheard,
                                         &Video::dark_refused,
                                         &Video::dark_full_channel,
                                         &Video::dark_camera,
                                         &Video::dark_display,
                                         &Video::nobody_ahead,
                                         &Video::view_began};
// Release 0.2.0 had only the first ones.
inline constexpr size_t kVideoCountsOfFormat2 = 4;

inline constexpr uint64_t kViewBegan = 2048;
inline constexpr std::chrono::milliseconds kViewTimeUnit{100};
inline constexpr std::array kViewTimes{&Video::view_shown,   &Video::dark_loss,         &Video::dark_unheard,
                                       &Video::dark_refused, &Video::dark_full_channel, &Video::dark_camera,
                                       &Video::dark_display, &Video::nobody_ahead};

inline uint64_t view_time_of(const Video& video) {
  uint64_t sum = 0;
  for (const auto count : kViewTimes) sum += video.*count;
  return sum;
}

inline Video& operator+=(Video& sum, const Video& part) {
  for (const auto count : kVideoCounts) sum.*count += part.*count;
  return sum;
}

// A varint with a bit for each count that is not zero, and then those counts as varints.
inline void put_video(ByteWriter& out, const Video& video) {
  uint64_t present = 0;
  for (size_t i = 0; i < kVideoCounts.size(); ++i) present |= uint64_t{video.*kVideoCounts[i] != 0} << i;
  out.put_varint(present);
  for (const auto count : kVideoCounts) {
    if (video.*count != 0) out.put_varint(video.*count);
  }
}

// Reads the counts that follow those bits. It skips any that a later release has added.
inline Video get_video(ByteReader& in, uint64_t present) {
  Video video;
  for (size_t i = 0; present != 0; ++i, present >>= 1) {
    const uint64_t count = (present & 1) != 0 ? in.get_varint() : 0;
    if (i < kVideoCounts.size()) video.*kVideoCounts[i] = count;
  }
  return video;
}

inline Video get_video(ByteReader& in) { return get_video(in, in.get_varint()); }

}  // namespace sidelink
