// One NR-V2X channel in mode 2, in which each radio picks its own slots and subchannels (TS 38.321, 5.22.1).
// Every block is broadcast once, with no HARQ repeat.
//
// A radio picks a grant within its selection window for whatever its other grants will not carry in time. A
// grant for a flow with a period is kept as a reservation, and each of its blocks announces the next. Nothing
// announces any other block. Two radios that reserve one slot cannot hear each other, so they collide until
// one of them draws again. Datagrams are joined and cut to fill blocks.
#pragma once

#include <array>
#include <deque>

#include "lab/link/medium.h"
#include "lab/link/nr_pool.h"
#include "lab/link/nr_sensing.h"
#include "lab/link/timeline.h"

namespace sidelink::lab {

class NrChannel final : public Medium {
 public:
  NrChannel(const NrSpec& spec, Propagation propagation, Dice dice);

  const Propagation& propagation() const override { return propagation_; }
  void offer(uint32_t from, RunTime at, size_t bytes, Category category) override;
  void reserve(uint32_t car, Category category, Duration period, size_t bytes) override;
  // Each slot counts by the share of its subchannels that were busy, so this gives the channel busy ratio.
  Duration busy_time(uint32_t car) const override { return stations_[car].busy_time; }
  bool is_out(uint32_t car, RunTime at) override { return stations_[car].timing_lost.at(at) > 0; }
  RunTime next_event() const override;
  std::optional<Outcome> step() override;

 private:
  static constexpr int64_t kNoSlot = INT64_MAX;

  struct Waiting {
    int64_t slot = 0;  // the first to begin after it came
    size_t bytes_left = 0;
    Outcome outcome;  // so far
  };
  struct Grant {
    NrResource resource;
    int64_t period = 0;  // in slots; 0 if it is used once
    int64_t uses_left = 0;
    bool announced = false;
    bool idle = false;  // its last occasion found nothing to send
  };
  struct Flow {
    std::deque<Waiting> queue;
    std::vector<Grant> grants;
    int64_t period = 0;
    size_t reserved_bytes = 0;
  };
  struct Station {
    Timeline timing_lost;
    std::array<Flow, kCategories> flows;
    NrSensing sensing;
    Duration busy_time{};
    uint64_t draws = 0;
    int64_t due = kNoSlot;
  };
  struct Block {
    uint32_t from;
    Category category;
    NrResource resource;
    int64_t period;  // that it announces
    std::vector<uint32_t> heard_by;
  };

  const NrPool& pool(Category category) const { return category == kSafety ? safety_pool_ : pool_; }
  RunTime now() const { return slot_ * pool_.slot(); }
  Dice draw(uint32_t car) { return choices_[car][stations_[car].draws++]; }
  int64_t draw_uses(uint32_t car, int64_t period);
  std::optional<NrResource> select(uint32_t car, uint32_t width, int64_t slot_last);
  void run_station(uint32_t car, std::vector<Block>& blocks);
  void drop_until(Flow& flow, int64_t slot);
  void check_grants(uint32_t car, Category category);
  void cover_queue(uint32_t car, Category category);
  bool add_grant(uint32_t car, Category category, size_t bytes, int64_t slot_last);
  void use_grant(uint32_t car, Category category, std::vector<Block>& blocks);
  void listen(uint32_t car, std::vector<Block>& blocks);
  void unload(const Block& block);
  int64_t next_due(const Station& station) const;

  NrPool pool_;
  NrPool safety_pool_;
  double keep_chance_;
  int64_t lead_;  // slots from choosing or filling a block until it is sent
  std::array<int64_t, kCategories> windows_;
  Propagation propagation_;
  Dice fading_;
  Dice choices_;
  std::vector<Station> stations_;
  std::deque<Outcome> outcomes_;
  int64_t slot_ = -1;
  int64_t due_ = kNoSlot;
};

}  // namespace sidelink::lab
