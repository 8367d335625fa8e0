// Spots a picture in which nothing moves, although its pixels differ. The encoder behind a frozen sensor goes
// on refining its one picture, and starts again at each key frame. So pictures are compared by the mean
// brightness of coarse cells, with each of the last that were new. An encoder's noise is spread over the
// picture, while what moves stands out from it, so the tolerance follows how much most cells change.
// Light may come and go while the road moves on, so it counts neither as noise nor as a sign of a loop.
// journal/bugs/lens-1-flickering-light.md has the measurements.
#pragma once

#include <deque>
#include <vector>

#include "media/picture/print_finder.h"
#include "media/picture/repeat_detector.h"

namespace sidelink::media {

class StillDetector {
 public:
  // Give it every picture. It is still once none has been new for kRepeatsMax, and until several have been.
  void see(const Picture& picture, Instant capture);
  bool still() const { return still_; }
  // The last picture jumped back to an older one. So may a standing car's view of a flashing light.
  bool went_back() const { return went_back_; }
  // While it has been still, every picture has had fresh noise, as a living sensor's has and decoded video
  // has not.
  bool noisy() const { return noisy_; }

 private:
  enum class Match : uint8_t { kNone, kNearer, kAlike };
  struct Measures {
    int step = 0;  // that most patches stayed within
    int contrast = 0;
    int span = 0;
  };

  void see_noise(const Picture& picture);
  int measure_tolerance(Measures latest);
  Match match(const Cells& cells);

  Bytes samples_;  // of the last picture's pixels
  bool noisy_ = true;
  std::deque<Cells> seen_;  // the last pictures, the newest first
  PrintFinder print_finder_;
  std::deque<Measures> measures_;  // of the last pictures
  std::deque<Cells> known_;        // the last new pictures, the newest first
  Instant seen_at_ = kLongAgo;
  Instant new_at_ = kLongAgo;
  int repeats_ = 0;  // pictures since the last new one
  int doubt_ = 0;    // the new pictures that it takes to end this stillness, with no pause between them
  int owed_ = 0;     // those that are yet to come
  bool still_ = false;
  bool went_back_ = false;
};

}  // namespace sidelink::media
