// Works out why a streaming car cannot keep its rate, or why those who watch it see nothing. It has no clock.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "base/frame.h"
#include "base/trouble.h"

namespace sidelink::node {

inline constexpr Duration kExplainAfter = 2s;

// Says whether a sentence is worth logging: not if it came lately, whatever its figures.
class RepeatFilter {
 public:
  bool is_news(std::string sentence, Instant now);

 private:
  std::map<std::string, Instant> seen_;
};

struct Diagnosis {
  SenderTrouble trouble = SenderTrouble::kNone;  // for the receivers
  std::string text;                              // empty if all is well
};

class SourceHealth {
 public:
  struct Settings {
    double fps = 0;  // zero if the source may have any rate
    double radio_mbps = 24;
  };

  SourceHealth(Settings settings, Instant now) : settings_(settings), began_(now) {}

  void note_problem(Diagnosis problem, Instant now);
  void note_skipped(Instant now);  // a picture that nobody watched
  // A frame or a piece of one. `encoding` is the time since its encoding began, or zero if it is passed
  // through.
  void note_frame(const SourceFrame& frame, Duration encoding, Instant now);
  void note_repeats(Instant now) { repeats_at_ = now; }  // a picture showed nothing new
  // Call it several times a second for an encoder that is not ours, which may not answer.
  void note_key_wanted(bool wanted, Instant now);

  Diagnosis diagnose(Instant now);
  // As of the last diagnosis: the camera has given no true picture for kExplainAfter.
  bool is_dead() const { return dead_; }
  bool has_worked() const { return has_worked_; }

 private:
  struct Sample {
    Instant at;
    Duration age{};
    Duration encoding{};
  };

  void add(const Sample& sample);
  Diagnosis diagnose_source(Instant now);
  Diagnosis diagnose_frames() const;
  Diagnosis diagnose_keys(Instant now) const;

  Settings settings_;
  Instant began_;
  bool has_worked_ = false;
  bool dead_ = false;
  std::deque<Sample> samples_;  // of the last kExplainAfter
  Diagnosis problem_;
  Instant problem_at_ = kLongAgo;
  Sample key_{kLongAgo};
  size_t key_bytes_ = 0;
  std::pair<FrameNumber, size_t> bytes_so_far_;  // of the newest frame
  Instant repeats_at_ = kLongAgo;
  Instant key_wanted_since_ = kNever;
  Instant key_wanted_at_ = kLongAgo;
};

}  // namespace sidelink::node
