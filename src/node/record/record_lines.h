// The lines of the driver's record, which docs/driver-record.md describes, and what they prove.
#pragma once

#include <absl/time/time.h>

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace sidelink::node {

inline constexpr std::string_view kRecordFolder = "seen";
inline constexpr std::string_view kLinesExtension = ".txt";
inline constexpr const char* kRecordTimeFormat = "%Y-%m-%dT%H:%M:%E3SZ";
inline constexpr Duration kLineGap = 1s;  // while a watch goes on
inline constexpr std::string_view kNothingShownYet = "nothing has been shown yet";
inline constexpr std::string_view kWatchEnded = "the watch has ended";

struct RecordLine {
  // None in a break, after which an output's next line does not follow on from its last.
  std::optional<absl::Time> at;
  std::string_view output;
  bool lost = false;
  std::string_view text;  // all of it
};

// Oldest first. It fails if there are none.
Result<> read_lines(const std::filesystem::path& data, const std::function<void(const RecordLine&)>& take);

// Words one output's lines. A break comes before the first, and wherever the wall clock was set.
class LineWriter {
 public:
  explicit LineWriter(std::string_view output);

  // Empty if the line would say nothing new.
  std::string line(std::string_view view, std::string_view whose, std::string_view why, Instant now,
                   absl::Time wall);
  std::string break_line() const;

 private:
  std::string output_;
  std::string said_;  // the last line's gist
  Instant said_at_ = kLongAgo;
  std::string rest_;  // of the last call's line, after its time
  Instant called_at_;
  absl::Time called_wall_;
};

// What one output is known to have shown. A line vouches for the time until the next only if nothing can be
// missing between them.
class Timeline {
 public:
  enum class State : uint8_t { kUnknown, kLost, kVideo };

  void add(const RecordLine& line);
  // A clock that was set back covers some times twice, so two states may be on record for them.
  bool has(State state, absl::Time time) const;
  // Whether the record ends in a lost view whose watch goes on, and whose next line is not yet due by then.
  bool ends_lost_by(absl::Time time) const;
  // How far the record goes on from that time without a hole, and how far it has video in that.
  absl::Time known_until(absl::Time from) const { return reach(from, State::kLost); }
  absl::Time video_until(absl::Time from) const { return reach(from, State::kVideo); }

 private:
  using States = std::map<absl::Time, State>;  // each until the next

  static States::const_iterator find(const States& states, absl::Time time) {
    return std::prev(states.upper_bound(time));
  }
  absl::Time reach(absl::Time from, State least) const;

  std::vector<States> eras_;  // A new one begins whenever the clock is set back.
  absl::Time last_at_ = absl::InfiniteFuture();
  bool broken_ = false;  // since the last line
  State last_ = State::kUnknown;
  bool watching_in_vain_ = false;  // by the last line
  bool has_breaks_ = false;
};

}  // namespace sidelink::node
