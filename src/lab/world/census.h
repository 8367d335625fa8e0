// Counts the streams on one shared channel from what is put on the air, for the checker.
//
// Whether the channel is full goes by each car's own surroundings. A stream counts for its claim, but never
// for more than true frames take, or than it has really sent. Other traffic excuses a wait only while the air
// around the car is really as loaded as all streams may make it.
#pragma once

#include <array>
#include <deque>

#include "lab/link/propagation.h"
#include "lab/record/metered.h"
#include "wire/sharing.h"

namespace sidelink::lab {

// Cars are numbered as in Propagation.
class Census {
 public:
  // The references must outlive it.
  Census(const Group& group, const Propagation& propagation, double budget_share);

  // Its stream goes on, however long the radio then holds that video back.
  void note_video_queued(uint32_t car, Instant at) { cars_[car].queued_at = at; }
  void note_video(uint32_t car, size_t bytes);
  void note_video_heard(uint32_t from, uint32_t by);
  void note_heard(uint32_t car) { ++cars_[car].datagrams.front(); }  // or sent: any datagram, beacons too
  // A datagram of any kind, and then for each car that has sent or decoded it, if it is video.
  void note_sent(uint32_t car, size_t bytes, Instant start);
  void note_video_known(uint32_t car, size_t bytes) { cars_[car].video_known += on_air(bytes); }
  void note_busy(uint32_t car, Duration in_all);  // for which it has sensed the channel, once in each slot
  void set_urgent(uint32_t car) { cars_[car].urgent = true; }  // its viewers' wishes, by the scenario
  void note_claim(uint32_t car, const wire::Claim& claim);

  // What that car has had around it in the last second. The caller fills in the time and the car's id.
  record::Crowd around(uint32_t car) const;
  record::Places places_around(uint32_t car, Instant now) const;
  record::Air air_around(uint32_t car) const;
  void next_slot();  // every record::kCrowdSlot

 private:
  using Slots = std::array<uint32_t, 1s / record::kCrowdSlot>;  // the newest first
  struct Car {
    Slots video_bytes{};
    Slots video_datagrams{};
    Slots waiting_offers{};
    Slots datagrams{};
    Slots busy_us{};
    Instant queued_at = kLongAgo;
    double load = 0;    // of its smallest frames
    bool left = false;  // since its last video, it has said that it has no place
    bool urgent = false;
    double unskipped_load = 0;
    Duration busy{};
    Duration video_known{};            // in this slot
    double foreign_lately = 0;         // over about two slots
    std::deque<double> foreign_loads;  // a running mean, at each of the last slots; the newest first
    std::deque<std::pair<Instant, Duration>> sent;  // in the last second
    Duration sent_in_all{};
    Duration sent_most{};  // in this slot
  };

  bool is_lean() const;
  bool halves() const;
  double upkeep_load() const;
  double least_load() const;
  double claim_max() const;
  double believed_load(const Car& car) const;
  double real_load(uint32_t car) const;
  bool counts_for(uint32_t car, uint32_t other) const;
  bool is_full(uint32_t car, double taken, double more) const;
  bool is_held_by_limit(uint32_t car, double load) const;
  Duration on_air(size_t bytes) const;
  Range room_around(uint32_t car) const;

  double load_of(double frame_bytes) const;
  double load_of(double frame_bytes, Duration each_packet) const;
  double nominal_frame_bytes() const;
  double nominal_load() const { return load_of(nominal_frame_bytes()); }

  const Group& group_;
  const Propagation& propagation_;
  // No stream shrinks below the least rate that pays for a repair path, which promise 5 bounds.
  const double least_bytes_per_s_max_;
  const double smallest_frame_bytes_max_;
  std::vector<Car> cars_;
  std::vector<Slots> heard_;           // video datagrams, for each pair of cars
  std::vector<uint8_t> heard_lately_;  // for each pair, the slots for which that is still remembered
};

}  // namespace sidelink::lab
