// Promise 3: a stream's cellular bytes against its video, over sliding windows, from its start, and in all.
#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "lab/check/rules.h"
#include "media/sources/true_sizes.h"

namespace sidelink::lab::check {
namespace {

constexpr Duration kFloorNoticeWithin = 2s;
constexpr double kSecondShareMax = 1.1;  // of the nominal rate

// A running total, which is read at moments that never go back.
class Total {
 public:
  using Steps = std::vector<std::pair<Instant, uint64_t>>;

  explicit Total(const Steps& steps) : steps_(steps) {}

  uint64_t through(Instant at) {
    for (; next_ < steps_.size() && steps_[next_].first <= at; ++next_) sum_ += steps_[next_].second;
    return sum_;
  }

 private:
  const Steps& steps_;
  size_t next_ = 0;
  uint64_t sum_ = 0;
};

double floor_bytes(const Stream& stream, Duration span) {
  return stream.floor_bytes_per_s * to_seconds(span);
}

// What a frame shows of its source. One that was not asked for in full, or not sent, counts as the floor.
double bytes_given(const Stream& stream, const Frame& frame) {
  if (!frame.shrunk() && frame.sent != nullptr) return frame.captured->bytes;
  const Duration interval = &frame == stream.frames.data() ? 0us : frame.capture() - (&frame - 1)->capture();
  return std::max<double>(frame.captured->bytes, floor_bytes(stream, interval));
}

// The most video that the floor promised and the source did not give, from any moment of a window to its end.
// A sender must allow for a stall of the camera, so a shortfall that a stall explains counts as none. So does
// any in a window with a frame that the sender chose to shrink.
double floor_shortfall(const Stream& stream, Instant end) {
  double given = 0;
  double shortfall = 0;
  const auto frames = stream.frames_in(end - kBudgetWindow, end);
  if (std::ranges::any_of(frames, &Frame::shrunk)) return 0;
  for (auto frame = frames.rbegin(); frame != frames.rend(); ++frame) {
    shortfall = std::max(shortfall, floor_bytes(stream, end - frame->capture()) - given);
    given += bytes_given(stream, *frame);
  }
  shortfall = std::max(shortfall, floor_bytes(stream, kBudgetWindow) - given);
  return shortfall > floor_bytes(stream, kCaptureGapMax) ? shortfall : 0;
}

class StreamBudget {
 public:
  StreamBudget(const Convoy& convoy, const Stream& stream, Findings& findings)
      : convoy_(convoy),
        stream_(stream),
        findings_(findings),
        figures_(findings.groups[convoy.info().group].cellular) {
    for (const Frame& frame : stream.frames)
      if (frame.sent != nullptr) video_.emplace_back(frame.capture(), frame.captured->bytes);
    for (const MeteredDatagram* datagram : stream.cellular)
      if (billed(*datagram)) spend_.emplace_back(datagram->at, datagram->bytes);
  }

  // Both sums change only when something enters or leaves the window, so those moments are all there are.
  void check_windows() {
    const Instant end_first = stream_.first_capture() + kBudgetWindow;
    std::vector<Instant> ends{end_first};
    for (const Total::Steps* steps : {&video_, &spend_}) {
      for (const Duration shift : {Duration{0}, kBudgetWindow}) {
        const auto sorted = static_cast<std::ptrdiff_t>(ends.size());
        for (const auto& [at, bytes] : *steps)
          if (at + shift > end_first) ends.push_back(at + shift);
        std::inplace_merge(ends.begin(), ends.begin() + sorted, ends.end());
      }
    }
    Total video_new(video_), video_old(video_), spend_new(spend_), spend_old(spend_);
    Worst worst;
    Worst excused;
    for (const Instant end : ends) {
      if (end > stream_.last_capture()) break;
      const uint64_t video = video_new.through(end) - video_old.through(end - kBudgetWindow);
      const uint64_t spend = spend_new.through(end) - spend_old.through(end - kBudgetWindow);
      const Worst window{end, spend, video};
      if (!over(spend, video) || convoy_.group().own_encoder ||
          over(spend, video + static_cast<uint64_t>(floor_shortfall(stream_, end)))) {
        note(worst, window);
      } else if (excess(window) > excess(excused)) {
        excused = window;
      }
    }
    report(kOverWindow, worst, "in the 10 s before");
    if (excused.spend > 0)
      findings_.set_aside(
          kSourceFell, excused.at,
          fmt::format(
              "the source of {} fell below its floor, which took the 10 s before {:.0f} bytes over the cap",
              convoy_.name_of(stream_.sender), excess(excused)));
  }

  void check_from_start() {
    Total video(video_), spend(spend_);
    Worst worst;
    for (const auto& [at, bytes] : spend_)
      if (at <= stream_.first_capture() + kBudgetWindow)
        note(worst, {at, spend.through(at), video.through(at)});
    report(kOverFromStart, worst, "from its start");
  }

  void check_life() {
    Worst worst;
    note(worst, {stream_.last_capture(), Total(spend_).through(kNever), Total(video_).through(kNever)});
    report(kOverLife, worst, "over its whole life");
  }

  void check_floor() {
    bool fell_below = false;
    for (Instant at = stream_.first_capture(); at <= stream_.last_capture(); at += kFloorNoticeWithin / 2)
      fell_below |= starved(at);
    if (!fell_below) return;
    ++figures_.streams_below_floor;
    for (const MeteredDatagram* datagram : stream_.cellular) {
      if (!is_grant(*datagram) || !starved(std::min(datagram->at, stream_.last_capture()))) continue;
      findings_.violate(
          kRepairBelowFloor, datagram->at,
          convoy_.name_of(stream_.sender) + " granted a repair while its source was below its floor");
      return;
    }
  }

 private:
  struct Worst {
    Instant at;
    uint64_t spend = 0;
    uint64_t video = 0;

    double share() const { return share_of(spend, std::max<uint64_t>(video, 1)); }
  };

  bool over(uint64_t spend, uint64_t video) const {
    return spend > 0 && static_cast<double>(spend) >= convoy_.run().budget_share * static_cast<double>(video);
  }

  double excess(const Worst& window) const {
    return static_cast<double>(window.spend) - convoy_.run().budget_share * static_cast<double>(window.video);
  }

  // Below the floor for long enough to notice, and still so.
  bool starved(Instant at) const {
    const Duration age = at - stream_.first_capture();
    return age >= kFloorNoticeWithin && below_floor(stream_, at, kFloorNoticeWithin / 2) &&
           below_floor(stream_, at, kFloorNoticeWithin);
  }

  void note(Worst& worst, const Worst& now) {
    if (now.share() > worst.share()) worst = now;
    findings_.timeline.worst_window_share[second_of(now.at)].raise(now.share());
  }

  void report(const Rule& rule, const Worst& worst, const char* when) {
    figures_.worst_window_share.raise(worst.share());
    if (!over(worst.spend, worst.video)) return;
    findings_.violate(
        rule, worst.at,
        fmt::format("the stream that {} began at {:.3f} s was billed {} bytes for {} of video {}",
                    convoy_.name_of(stream_.sender), seconds_at(stream_.first_capture()), worst.spend,
                    worst.video, when));
  }

  const Convoy& convoy_;
  const Stream& stream_;
  Findings& findings_;
  CellularSums& figures_;
  Total::Steps video_;
  Total::Steps spend_;
};

// Frames that do not stand in for our encoder's have no reference by which to tell. Two clocks that drift
// apart give one age a little differently.
double least_true_bytes(const record::GroupInfo& group, const Frame& frame) {
  constexpr double kDriftBorne = 0.999;
  if (!group.own_encoder) return kSmallestFrameBytes;
  const std::optional<Duration> age =
      frame.reference != nullptr ? std::optional(frame.capture() - frame.reference->capture()) : std::nullopt;
  return std::min(kDriftBorne * media::true_frame_bytes(age), std::floor(group.frame_bytes()));
}

// Sizes that the scenario draws are not the sender's doing, so only frames of a size that it asked for count.
void check_generated_sizes(const Convoy& convoy, const Stream& stream, Findings& findings) {
  if (!convoy.group().generated) return;
  for (const Frame& frame : stream.frames) {
    if (frame.asked == nullptr || frame.sent == nullptr) continue;
    const auto violate = [&](const Rule& rule, const std::string& what) {
      findings.violate(
          rule, frame.capture(),
          fmt::format("frame {} of {} {}", frame.captured->number, convoy.name_of(stream.sender), what));
    };
    if (frame.shrunk()) {
      if (frame.captured->bytes < least_true_bytes(convoy.group(), frame))
        violate(kUnderTrueSize, fmt::format("was shrunk to {} bytes", frame.captured->bytes));
      continue;
    }
    const auto second = stream.frames_in(frame.capture() - 1s + 1ms, frame.capture());
    double bytes = 0;
    for (const Frame& each : second) bytes += each.bytes_sent();
    const double nominal = std::ceil(convoy.group().fps) * convoy.group().frame_bytes();
    if (bytes > kSecondShareMax * nominal)
      violate(kOverRate,
              fmt::format("took its second to {:.1f}% of the nominal rate", 100 * bytes / nominal));
  }
}

}  // namespace

bool below_floor(const Stream& stream, Instant at, Duration span) {
  double given = 0;
  for (const Frame& frame : stream.frames_in(at - span, at)) given += bytes_given(stream, frame);
  return given < floor_bytes(stream, std::min(span, at - stream.first_capture()) - kCaptureGapMax);
}

void check_budget(const Convoy& convoy, Findings& findings) {
  for (const Stream& stream : convoy.streams()) {
    StreamBudget budget(convoy, stream, findings);
    budget.check_windows();
    budget.check_from_start();
    budget.check_life();
    budget.check_floor();
    check_generated_sizes(convoy, stream, findings);
  }
  for (const MeteredDatagram* datagram : convoy.unclaimed())
    findings.violate(
        kNoStream, datagram->at,
        fmt::format("{} was billed {} bytes {} relay {} that name no stream of its own",
                    convoy.name_of(datagram->car), datagram->bytes,
                    datagram->direction == Direction::kUp ? "to" : "from", raw(datagram->relay)));
}

}  // namespace sidelink::lab::check
