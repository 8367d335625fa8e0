// Measures how much of the channel's time is taken, and rations what is left of the streams' share among
// resends and their requests. It never looks at losses, which a crowded channel and a bad one have alike.
//
// Each ration is a fixed part of the room that is left, as in the adaptive congestion control of ETSI TS
// 102 687. So however many cars draw on it, the load only nears the share.
#pragma once

#include "car/channel/airtime.h"
#include "car/channel/settings.h"
#include "car/channel/short_messages.h"

namespace sidelink::car {

class AirGauge {
 public:
  explicit AirGauge(const ChannelSettings& settings);

  // The share of time for which the radio lately sensed the channel busy, its own sending included.
  void note_reading(double busy_share, Instant now);
  // Each that the car sends or hears. They stand in for readings that do not come.
  void note_datagram(size_t bytes, Instant now);
  // Those of them that are video, but for resends.
  void note_own_video(size_t bytes) { decoded_ += airtime_.on_air(bytes); }
  void note_video(size_t bytes) {
    note_own_video(bytes);
    overheard_ = true;
  }
  // On the air, ours included. Streams that share the channel leave gaps between their frames, in which
  // resends do little harm.
  void set_streams(size_t count) { streams_ = static_cast<double>(std::max<size_t>(count, 1)); }
  void set_deaf(bool deaf) { deaf_ = deaf; }  // then our neighbours' video would pass for foreign load
  // Where datagrams do not contend for the air, requests are repeated closely, and wait for no access.
  void note_contention(bool contends) { waits_for_access_ = contends; }

  double load() const { return load_; }  // with the waits for access, as the streams' share is
  double busy_share() const;             // lately, as a radio senses it
  bool has_readings(Instant now) const;
  // All that the radio senses but the video that it decodes: safety beacons, other services, distant cars,
  // resends and short messages.
  std::optional<double> foreign_load(Instant now) const;
  bool is_settling(Instant now) const;  // that load is known only from the first few readings
  bool is_busy(Instant now) const;      // with so much else that each short message costs frames
  bool is_nearly_full() const;
  // For resends. A lone stream gains more by keeping quiet than by the last of the room.
  bool has_room() const;

  double packets_per_s() const;  // full ones, that a ration pays for in the long run

  // Whether the ration pays for those datagrams out of `depth`, a share of what it can have saved.
  bool take(Ration& ration, size_t datagrams, size_t bytes_each, double depth, Instant now) const;

 private:
  bool is_in_step(Duration span, Instant now);  // once for each reading
  bool in_company() const { return streams_ > 1; }
  double ration_share() const;  // of the channel's time
  double parts() const;         // into which a ration is split
  double limit() const;
  double room() const;

  Airtime airtime_;
  bool slots_;
  double share_;
  double streams_ = 1;
  bool deaf_ = false;
  bool waits_for_access_ = true;
  double reading_ = 0;
  Instant read_at_ = kLongAgo;
  Instant slot_began_ = kNever;
  Duration counted_{};
  Duration measured_for_{};
  double load_ = 0;
  double usual_load_ = 0;
  Duration decoded_{};  // video on the air, since the last reading
  Duration read_for_{};
  Duration usual_span_{};  // between readings
  int spans_seen_ = 0;
  Instant out_of_step_until_ = kLongAgo;
  bool plainly_full_ = false;  // by a reading with no other stream's video in it
  bool overheard_ = false;     // such video, since the last reading
  double foreign_busy_ = 0;
  double foreign_busy_lately_ = 0;
};

}  // namespace sidelink::car
