// One 802.11p channel that cars contend for, broadcasting at best effort or at voice priority: carrier sense,
// backoff, collisions, half duplex, and senders that are hidden from each other. It knows only the sizes of
// datagrams, and repeats exactly.
#pragma once

#include <array>
#include <deque>
#include <optional>

#include "lab/link/medium.h"

namespace sidelink::lab {

class Contention final : public Medium {
 public:
  // What one datagram takes of the channel, with the mean wait for access.
  static Duration mean_time(const DirectSpec& spec, size_t bytes);
  static Duration time_on_air(const DirectSpec& spec, size_t bytes);

  static constexpr size_t kHeaderBytes = 48 + 38;  // of UDP over IPv6, and of the link

  Contention(const DirectSpec& spec, Propagation propagation, Dice dice);

  const Propagation& propagation() const override { return propagation_; }

  void offer(uint32_t from, RunTime at, size_t bytes, Category category) override;
  void offer(uint32_t from, RunTime at, size_t bytes) { offer(from, at, bytes, kBestEffort); }

  // For how long that car has sensed the channel busy or has sent, up to the last time that it fell idle.
  Duration busy_time(uint32_t car) const override { return stations_[car].busy_time; }

  RunTime next_event() const override { return next_; }
  std::optional<Outcome> step() override;

 private:
  static constexpr uint32_t kNobody = UINT32_MAX;

  struct Waiting {
    RunTime at;
    Duration airtime;
  };
  // Each category contends by itself.
  struct Access {
    std::deque<Waiting> queue;
    RunTime sends_at = kEndOfTime;  // unless the channel turns busy first
    RunTime counts_from{};          // when its backoff begins to run down, once the channel is idle
    uint32_t backoff = 0;           // slots
    uint64_t draws = 0;
  };
  struct Station {
    std::array<Access, 2> access;
    RunTime busy_since = kEndOfTime;
    Duration busy_time{};
    double power = 0;  // of all that is on the air
    uint32_t locked_on = kNobody;
    float signal = 0;  // from that car
    bool garbled = false;
    bool heard_garbled = false;  // last, so that it waits for an acknowledgement that it cannot hear
    bool sending = false;

    RunTime sends_at() const { return std::min(access[kVoice].sends_at, access[kBestEffort].sends_at); }
  };
  struct Transmission {
    uint32_t from;
    Category category;
    RunTime start;
    RunTime end;
    std::vector<float> powers;  // at each car
  };

  std::optional<Outcome> begin(uint32_t from, RunTime now);
  Outcome end(const Transmission& ending);
  void hear(Station& station, uint32_t from, float power) const;
  void sense(uint32_t car, RunTime now);
  void draw_backoff(uint32_t car, Category category);
  static void plan(const Station& station, Access& access);
  void find_next();

  const DirectSpec* spec_;
  Propagation propagation_;
  Dice fading_;
  Dice backoffs_;
  double margin_;  // by which a signal must exceed noise and interference
  std::vector<Station> stations_;
  std::vector<Transmission> on_air_;
  uint64_t transmissions_ = 0;
  RunTime now_{};
  RunTime next_ = kEndOfTime;
};

}  // namespace sidelink::lab
