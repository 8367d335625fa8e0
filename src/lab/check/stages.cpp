#include "lab/check/stages.h"

namespace sidelink::lab::check {
namespace {

// Files the stages of many frames under their names, which it looks up once.
template <size_t N>
class Stopwatch {
 public:
  Stopwatch(const std::array<const char*, N>& names, StageSums& sums)
      : frames_(sums.frames), ages_(sums.spans_by_stage["age"]) {
    for (size_t stage = 0; stage < N; ++stage)
      stages_[stage] = {&sums.us_by_stage[names[stage]], &sums.spans_by_stage[names[stage]]};
  }

  // A stage whose end is unknown takes no time, and neither does one that ends before it began.
  void add(Instant capture, const std::array<Instant, N>& ends) {
    Instant reached = capture;
    for (size_t stage = 0; stage < N; ++stage) {
      const bool known = ends[stage] <= ends.back() && ends[stage] >= reached;
      const Duration span = known ? ends[stage] - std::exchange(reached, ends[stage]) : Duration{};
      *stages_[stage].sum_us += span.count();
      stages_[stage].spans->add(span);
    }
    ages_.add(reached - capture);
    ++frames_;
  }

 private:
  struct Stage {
    uint64_t* sum_us = nullptr;
    ExactHistogram* spans = nullptr;
  };

  uint64_t& frames_;
  ExactHistogram& ages_;
  std::array<Stage, N> stages_;
};

// Null unless a repair over cellular is what made the frame whole.
const PacketStory* last_repaired(const FrameAtReceiver& delivery) {
  if (delivery.whole_direct <= delivery.shown) return nullptr;
  for (const auto& [packet, story] : delivery.stories)
    if (story.repair_arrival() == delivery.whole && !story.grants.empty()) return &story;
  return nullptr;
}

}  // namespace

void measure_stages(const Convoy& convoy, Findings& findings) {
  FrameSums& figures = findings.groups[convoy.info().group].frames;
  Stopwatch whole(kWholeStages, figures.stages_whole);
  Stopwatch repaired(kRepairedStages, figures.stages_repaired);
  for (const Stream& stream : convoy.streams()) {
    for (const Frame& frame : stream.frames) {
      const Instant in_memory = frame.capture() + convoy.group().capture_time;
      for (const FrameAtReceiver& delivery : frame.deliveries) {
        if (delivery.shown == kNever || frame.sent == nullptr) continue;
        if (delivery.whole_first_sent <= delivery.shown) {
          whole.add(frame.capture(), {in_memory, frame.sent->at, delivery.whole_first_sent, delivery.shown});
        } else if (const PacketStory* story = last_repaired(delivery)) {
          repaired.add(frame.capture(),
                       {in_memory, frame.sent->at, story->asked, story->heard, story->grants.front()->at,
                        story->repairs.front()->at, delivery.whole, delivery.shown});
        }
      }
    }
  }
}

}  // namespace sidelink::lab::check
