// The radio of the convoys that share one channel. It carries each datagram from a car's socket through the
// contention for the air to every car that hears it, and adds the cars' safety beacons if the group has them.
#pragma once

#include "lab/link/medium.h"
#include "lab/record/recorder.h"
#include "lab/scenario/plan.h"
#include "lab/world/agenda.h"
#include "lab/world/census.h"

namespace sidelink::lab {

class EmulatedConvoy;

class SharedRadio {
 public:
  // The references must outlive it.
  SharedRadio(const Scenario& scenario, ConvoyRange convoys, record::Recorder& recorder);
  SharedRadio(const SharedRadio&) = delete;
  SharedRadio& operator=(const SharedRadio&) = delete;

  void add(EmulatedConvoy& convoy);  // each of its convoys, in order, before the first advance()

  void send(uint32_t convoy, uint32_t position, RunTime sent, ByteView datagram);
  void reserve(uint32_t convoy, uint32_t position, Duration period, size_t bytes) {
    channel_->reserve((convoy - first_convoy_) * group_.cars + position, Medium::kBestEffort, period, bytes);
  }
  Duration busy_time(uint32_t convoy, uint32_t position) const {
    return channel_->busy_time((convoy - first_convoy_) * group_.cars + position);
  }
  bool is_out(uint32_t convoy, uint32_t position, RunTime at) {
    return channel_->is_out((convoy - first_convoy_) * group_.cars + position, at);
  }

  // Gives the convoys what is off the air by then, which may bring their next wake-ups forward.
  void advance(RunTime now);
  RunTime next_wakeup() const { return std::min({channel_->next_event(), beacons_.next(), census_at_}); }

  // Nothing that a car sends reaches its radio sooner, so the convoys can be run this far out of step.
  Duration lookahead() const { return lookahead_; }

 private:
  struct Queued {
    RunTime sent{};
    Bytes datagram;  // empty for a beacon
  };

  Duration socket_delay(Dice dice) const;
  void queue(uint32_t car, RunTime sent, ByteView datagram, size_t bytes);
  void send_beacon();
  void take_census();
  void count_beacon(const Medium::Outcome& outcome, RunTime sent);
  void deliver(const Medium::Outcome& outcome, const Queued& queued);

  const Scenario& scenario_;
  const Group& group_;
  uint32_t first_convoy_;
  record::Recorder& recorder_;
  Dice dice_;
  std::unique_ptr<Medium> channel_;
  Census census_{group_, channel_->propagation(), scenario_.policy.budget_percent / 100};
  RunTime census_at_ = record::kCrowdSlot;
  Duration lookahead_;
  std::vector<EmulatedConvoy*> convoys_;
  std::vector<std::array<std::deque<Queued>, Medium::kCategories>> queued_;  // for each car and category
  std::vector<RunTime> arrival_last_;  // the same: a socket keeps the order of what its radio hears
  Agenda<uint32_t> beacons_;
};

}  // namespace sidelink::lab
