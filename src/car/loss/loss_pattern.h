// How one direct link loses packets: how often fades begin and how long they run, and whether a collision
// burst is on. A fade takes packets in a row and a burst takes them here and there, so one frame's pattern
// often tells which it met. It knows nothing of time.
#pragma once

#include <array>
#include <vector>

namespace sidelink::car {

// What is learnt of a link fades over this many packets: about ten seconds of a full stream.
inline constexpr double kMemoryPackets = 4000;

class LossPattern {
 public:
  // A frame is over, and these of its originals came. Empty if none did.
  void observe_frame(const std::vector<bool>& arrived);

  // The share that the burst under way takes, or 0 if there is probably none.
  double burst_level() const { return burst_chance_ > 0.5 ? level_ : 0; }

  // The share that is lost outside bursts.
  double usual_loss() const { return lost_ / (packets_ + lost_ + 10); }

  // That a run of exactly this many lost packets starts at a given packet.
  double chance_of_run(int length) const;
  double chance_of_run_or_longer(int length) const;

 private:
  // The first stands for no burst.
  static constexpr std::array kLevels{0.0, 0.08, 0.18, 0.35, 0.6, 0.85, 0.98};

  // Packets, by what happened to them and to the one before.
  struct Steps {
    int kept = 0;
    int began = 0;
    int went_on = 0;
    int ended = 0;
  };

  void weigh(const Steps& steps);
  double fade_begins() const;
  double fade_goes_on() const;

  std::array<double, kLevels.size()> chances_{1};
  double burst_chance_ = 0;
  double level_ = 0;  // if there is a burst
  int count_last_ = 1;

  // Outside bursts, fading.
  double packets_ = 0;
  double runs_ = 0;
  double lost_ = 0;

  // Results of chance_of_run_or_longer() since the last frame, by length. Zero where there is none yet.
  mutable std::array<double, 32> run_chances_{};
};

}  // namespace sidelink::car
