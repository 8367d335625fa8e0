// Records why a sender refuses repairs, by watching its counters. That only names the causes of missed
// frames: no promise is judged by it.
#pragma once

#include "car/common/counter.h"
#include "lab/record/recorder.h"

namespace sidelink::lab {

class RefusalLog {
 public:
  // Call it each time that the car has run.
  void look(const Counters<car::Counter>& counters, CarId car, Instant now, record::Recorder& recorder) {
    for (size_t i = 0; i < kReasons.size(); ++i) {
      const auto [counter, reason] = kReasons[i];
      if (counters[counter] > std::exchange(seen_[i], counters[counter]))
        recorder.add(record::Refused{now, car, reason});
    }
  }

 private:
  static constexpr std::array kReasons{std::pair{car::Counter::kRefusedLate, record::Refusal::kLate},
                                       std::pair{car::Counter::kRefusedPrice, record::Refusal::kCost},
                                       std::pair{car::Counter::kRefusedBudget, record::Refusal::kCost},
                                       std::pair{car::Counter::kRefusedHalf, record::Refusal::kCost},
                                       std::pair{car::Counter::kRefusedFloor, record::Refusal::kFloor},
                                       std::pair{car::Counter::kRefusedNoPath, record::Refusal::kNoPath},
                                       std::pair{car::Counter::kRefusedCrowded, record::Refusal::kCrowded}};

  std::array<uint64_t, kReasons.size()> seen_{};
};

}  // namespace sidelink::lab
