// What one direct link is like: how late its overtaken packets come, how long it stalls, and how it loses.
// From that, how much of a run of missing packets is likely to turn up after all. It learns from originals
// alone, so learning costs nothing, and it forgets within about ten seconds.
#pragma once

#include <array>
#include <vector>

#include "base/frame.h"
#include "car/loss/loss_pattern.h"

namespace sidelink::car {

// Packets in a row that have not come.
struct Run {
  int length = 0;
  bool ends_frame = false;  // nothing has passed them, so the whole link may only be held up
};

class LinkModel {
 public:
  // `clumped`: packets travel in blocks, so a run of them is late or lost as one.
  explicit LinkModel(bool clumped = false) : clumped_(clumped) {}

  // A packet came this long after it was passed.
  void observe_late(Duration lateness) { overtaken_.observe(lateness); }

  // Such a packet had been doubted, though not asked for. Its repair comes only if all the companions missed
  // it.
  void observe_vain_doubt(int companions);
  void observe_vain_repair() { vain_repairs_beyond_chance_ += 1; }

  // A packet that was the newest of its frame came this much later than the pace predicted.
  void observe_stall(Duration excess) { stalled_.observe(excess); }
  void observe_spacing(Duration spacing);

  // A frame is over, and these of its originals came. Empty if none did.
  void observe_frame(const std::vector<bool>& arrived);

  // If every run like this were asked for after `waited`, the packets bought needlessly for each real loss.
  // With companions, only where that many other receivers miss it too: a fade often hits a whole convoy, but
  // each link reorders on its own, unless vain repairs have shown that packets are held up before they part.
  double late_packets_per_loss(Run run, Duration waited, int companions) const;

  // That such a run holds a real loss, and that so many packets which are not yet due will.
  double chance_lost(Run run, Duration waited) const;
  double chance_of_loss_among(int packets) const;

  // After this long, a packet that has not come is very unlikely to.
  Duration lateness_max() const;

  // That a packet is still on its way this long after a later one has passed it.
  double chance_overtaken(Duration waited) const;

  Duration spacing() const { return Duration{static_cast<int64_t>(spacing_)}; }

  // The share that a collision burst is taking, or 0.
  // For taking back a frame that proves never to have been captured.
  const LossPattern& losses() const { return losses_; }
  void restore(const LossPattern& losses) { losses_ = losses; }

  double loss_now() const { return losses_.burst_level(); }
  double usual_loss() const { return losses_.usual_loss(); }  // outside bursts

  static constexpr Duration kStep = 250us;
  // A frame that always comes in one piece may yet be read in two.
  static constexpr Duration kEndMargin = kStep;
  static constexpr Duration kWaitMax = kFrameDeadline / 2;  // a repair needs the other half
  static_assert(kWaitMax % kStep == 0us);

 private:
  // How many packets were later than each step, fading.
  class Lateness {
   public:
    void observe(Duration lateness);
    void fade(double kept);
    double later_than(Duration waited) const;
    Duration longest() const { return static_cast<int64_t>(used_) * kStep; }

   private:
    std::array<float, kWaitMax / kStep> later_{};
    size_t used_ = 0;
  };

  // In proportion to their chances.
  struct Odds {
    double no_loss = 0;
    double loss = 0;
    double late_packets = 0;
  };

  Odds odds(Run run, Duration waited) const;
  double chance_stalled(Run run, Duration waited) const;

  bool clumped_;
  Lateness overtaken_;
  Lateness stalled_;
  LossPattern losses_;
  double packets_ = 0;
  double vain_doubts_ = 0;
  double vain_repairs_beyond_chance_ = 0;
  double spacing_ = 500;  // microseconds
  double spacing_weight_ = 0;
};

}  // namespace sidelink::car
