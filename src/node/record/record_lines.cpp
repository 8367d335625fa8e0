#include "node/record/record_lines.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "media/display/display.h"
#include "node/record/ring_files.h"

namespace sidelink::node {
namespace {

constexpr Duration kClockStepMin = 100ms;
constexpr Duration kNextLineWithin = kLineGap + 2 * media::kViewLostAfter;

std::string field(std::string_view text) {
  return absl::StrReplaceAll(std::string(text), {{"\t", " "}, {"\n", " "}});
}

std::string dated(absl::Time wall, std::string_view rest) {
  return fmt::format("{}\t{}\n", absl::FormatTime(kRecordTimeFormat, wall, absl::UTCTimeZone()), rest);
}

}  // namespace

Result<> read_lines(const std::filesystem::path& data, const std::function<void(const RecordLine&)>& take) {
  const std::filesystem::path folder = data / kRecordFolder;
  const std::vector<std::filesystem::path> files = RingFiles::list(folder, kLinesExtension);
  if (files.empty()) return fail("{}: no record can be read there", folder.string());
  for (const std::filesystem::path& file : files) {
    const Result<std::string> text = read_file(file);
    if (!text) return fail(text.error());
    const std::vector<std::string> lines = absl::StrSplit(text->substr(0, text->rfind('\n') + 1), '\n');
    for (const std::string& line : lines) {
      const std::vector<std::string> fields = absl::StrSplit(line, '\t');
      if (fields.size() < 2) continue;
      absl::Time at;
      if (fields[0].empty())
        take({.output = fields[1], .text = line});
      else if (absl::ParseTime(absl::RFC3339_full, fields[0], &at, nullptr))
        take({at, fields[1], fields.size() > 2 && fields[2] == "lost", line});
    }
  }
  return {};
}

LineWriter::LineWriter(std::string_view output) : output_(field(output)) {}

std::string LineWriter::break_line() const { return fmt::format("\t{}\n", output_); }

std::string LineWriter::line(std::string_view view, std::string_view whose, std::string_view why, Instant now,
                             absl::Time wall) {
  std::string lines;
  if (rest_.empty()) {
    lines = break_line();
  } else if (const Duration passed = now - called_at_;
             absl::AbsDuration(wall - called_wall_ - absl::FromChrono(passed)) >
             absl::FromChrono(kClockStepMin + passed / 1000)) {
    // The last line is repeated, to say how long it held by the old clock.
    lines = (called_at_ == said_at_ ? "" : dated(called_wall_, rest_)) + break_line();
  }
  called_at_ = now;
  called_wall_ = wall;
  rest_ = fmt::format("{}\t{}\t{}\t{}", output_, view, whose, field(why));
  const std::string gist = fmt::format("{}\t{}\t{}", view, whose.substr(0, whose.find(',')), why);
  const bool same = std::exchange(said_, gist) == gist && now - said_at_ < kLineGap;
  if (same && lines.empty()) return {};
  said_at_ = now;
  return lines + dated(wall, rest_);
}

void Timeline::add(const RecordLine& line) {
  has_breaks_ |= !line.at;
  // Release 0.4.0 wrote no breaks, and began each run with those words.
  broken_ |= !line.at || (!has_breaks_ && line.text.ends_with(kNothingShownYet));
  if (!line.at) return;
  const absl::Duration held = absl::FromChrono(media::kViewLostAfter);
  const absl::Duration passed = *line.at - last_at_;
  const bool follows = !broken_ && (last_ == State::kLost || passed <= absl::FromChrono(kNextLineWithin));
  if (passed < absl::ZeroDuration())
    eras_.push_back({{absl::InfinitePast(), State::kUnknown}});
  else if (follows || passed < held)
    eras_.back().erase(last_at_ + held);
  broken_ = false;
  watching_in_vain_ = line.lost && !line.text.ends_with(kWatchEnded);
  last_at_ = *line.at;
  eras_.back()[last_at_] = last_ = line.lost ? State::kLost : State::kVideo;
  // Unless another follows on from it, a line holds for only as long as a picture does.
  eras_.back()[last_at_ + held] = State::kUnknown;
}

bool Timeline::ends_lost_by(absl::Time time) const {
  return watching_in_vain_ && !broken_ && last_at_ <= time &&
         time - last_at_ <= absl::FromChrono(kNextLineWithin);
}

bool Timeline::has(State state, absl::Time time) const {
  return std::ranges::any_of(eras_, [&](const States& era) { return find(era, time)->second == state; });
}

absl::Time Timeline::reach(absl::Time from, State least) const {
  absl::Time end = from;
  for (const States& era : eras_) {
    for (auto each = find(era, from); each->second != State::kUnknown; ++each)
      if (each->second >= least) end = std::next(each)->first;
  }
  return end;
}

}  // namespace sidelink::node
