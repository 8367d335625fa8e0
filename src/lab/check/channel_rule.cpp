// Promise 5 on a shared channel: a stream waits only while the channel is full, and then for a bounded time.
// It keeps a place for its tenure, warns its viewers before it yields, and does not overfill the channel.
// Also the figures of how the channel was shared.
#include <fmt/core.h>

#include <ranges>

#include "lab/check/figures.h"

namespace sidelink::lab::check {
namespace {

using namespace record;

constexpr Duration kTenure = 30s;
constexpr Duration kWarning = 5s;
constexpr Duration kRound = 60s;  // for each round of places that the waiting streams need
// Counts are of the second before, so a stream that has just ended is gone from them only after this long.
constexpr Duration kCountLag = 2 * kCrowdSlot;
constexpr double kFramesLeast = 14.7;  // a second. Cameras' clocks differ a little
constexpr Duration kSkipsOnFor = 2s;   // a stream is slow to take up its full rate, and to hear of an end
constexpr Duration kComparedFor = 2s;  // a stream that was on the air for less has no rate to compare

void check_waits(const Convoy& convoy, const Stream& stream, Findings& findings) {
  // A wait is judged by the second that follows it. The last second of a run stands in for what has none.
  const Instant last_judged = Instant{convoy.run().duration} - 1s;
  for (const Frame& frame : stream.frames) {
    const Claimed* claim = convoy.channel().claim_at(stream.sender, frame.capture());
    // A claim outlives its stream when the camera stops, until the next stream is offered.
    if (frame.sent != nullptr || claim == nullptr || claim->standing != Standing::kWaiting ||
        claim->at < stream.frames.front().capture() ||
        convoy.channel().was_full(stream.sender, std::min(frame.capture(), last_judged)) ||
        convoy.halt_of(stream.sender, claim->at, frame.deadline()) != nullptr)
      continue;
    return findings.violate(
        kWaitedWithRoom, frame.capture(),
        convoy.name_of(stream.sender) + " said that the channel was full when it was not");
  }
}

// A place outlasts a short break in the stream.
Instant placed_at(const Convoy& convoy, const Stream& stream) {
  Instant placed = stream.first_capture();
  for (const Claimed* claim = convoy.channel().claim_at(stream.sender, stream.last_capture());
       claim != nullptr && claim->standing >= Standing::kSending;
       claim = convoy.channel().claim_at(stream.sender, claim->at - 1us))
    placed = std::min(placed, claim->at);
  return placed;
}

// The counts around that car from `from` to `until`.
template <typename Count>
auto counts_in(const Convoy& convoy, CarId car, Instant from, Instant until) {
  const std::vector<Count>& all = convoy.all<Count>();
  return std::ranges::subrange(std::ranges::lower_bound(all, from, {}, &Count::at),
                               std::ranges::upper_bound(all, std::max(from, until), {}, &Count::at)) |
         std::views::filter([car](const Count& each) { return each.car == car; });
}

auto places_in(const Convoy& convoy, CarId car, Instant from, Instant until) {
  return counts_in<Places>(convoy, car, from, until);
}

// The wait runs for as long as somebody wants the stream, whatever its car says after it has begun to wait.
void check_starving(const Convoy& convoy, const Stream& stream, Findings& findings) {
  Instant since = kNever;
  Instant until = kLongAgo;
  for (const Frame& frame : stream.frames) {
    const auto wants = [&](const Viewing& each) {
      return each.from <= frame.capture() && frame.capture() < each.until;
    };
    if (frame.sent != nullptr || std::ranges::none_of(stream.viewings, wants)) {
      if (since != kNever) break;
      continue;
    }
    if (since == kNever && convoy.channel().waits(stream.sender, frame.capture())) since = frame.capture();
    until = frame.capture();
  }
  uint32_t rounds = 0;
  Duration urgent{};  // the part of the channel's places that urgent views took, over that time
  for (const Places& each : places_in(convoy, stream.sender, since, until)) {
    uint32_t places = each.places;
    for (const Air& air : counts_in<Air>(convoy, stream.sender, each.at, each.at)) {
      urgent += kCrowdSlot * std::min(air.streams_urgent, each.places) / each.places;
      places = std::max(places, air.places_most);
    }
    rounds = std::max(rounds, (each.streams_waiting + places - 1) / places);
  }
  if (rounds > 0 && until - since - urgent > rounds * kRound)
    findings.violate(
        kStarved, since,
        fmt::format("{} waited {:.0f} s for a place, where {} s are allowed", convoy.name_of(stream.sender),
                    to_seconds(until - since), rounds * kRound / 1s));
}

void check_overfilling(const Convoy& convoy, const Stream& stream, Findings& findings) {
  if (stream.first_sent == nullptr) return;
  const Instant first = stream.first_capture();
  const Instant placed = placed_at(convoy, stream);
  auto at_start = places_in(convoy, stream.sender, first - kCrowdSlot, first + kCountLag);
  const bool counted_after = !places_in(convoy, stream.sender, first + kCrowdSlot, first + kCountLag).empty();
  if (first - placed < 1s && counted_after && std::ranges::all_of(at_start, &Places::are_taken))
    findings.violate(kStartedWhenFull, first,
                     fmt::format("{} began beside {} streams, on {} places", convoy.name_of(stream.sender),
                                 at_start.front().streams_heard, at_start.front().places));
  Instant due = placed + kTenure;
  for (const Places& each : places_in(convoy, stream.sender, first, stream.last_capture())) {
    if (!each.are_taken() || convoy.halt_of(stream.sender, each.at - kCrowdSlot, each.at) != nullptr)
      due = std::max(due, each.at);
    if (each.at - due > kCountLag + kWarning)
      return findings.violate(
          kStayedWhenOverfull, each.at,
          fmt::format("{} stayed for {:.0f} s beside {} streams, on {} places", convoy.name_of(stream.sender),
                      to_seconds(each.at - placed), each.streams_heard, each.places));
  }
}

void check_yield(const Convoy& convoy, const Stream& stream, Findings& findings) {
  if (!stream.yielded) return;
  const Instant last = stream.last_capture();
  if (std::ranges::any_of(counts_in<Air>(convoy, stream.sender, last, last + kCountLag), &Air::may_give_way))
    return;
  const Claimed* before = convoy.channel().claim_at(stream.sender, last);
  const Duration warned =
      before != nullptr && before->standing == Standing::kYielding ? last - before->at : 0us;
  const Instant placed = placed_at(convoy, stream);
  if (last - placed < kTenure || warned < kWarning)
    findings.violate(
        kYieldedEarly, last,
        fmt::format("{} gave up its place after {:.1f} s, with {:.1f} s of warning",
                    convoy.name_of(stream.sender), to_seconds(last - placed), to_seconds(warned)));
}

// Only a full channel or the car's limit lets it skip pictures, and only that limit more than every second
// one.
void check_skips(const Convoy& convoy, Findings& findings) {
  std::map<CarId, Instant> last;
  for (const Skipped& skipped : convoy.all<Skipped>()) {
    if (!skipped.asked) continue;
    const Instant before = std::exchange(last.try_emplace(skipped.car, kLongAgo).first->second, skipped.at);
    const double fps = convoy.group().fps;
    if (convoy.group().station_share == 1 &&
        (to_seconds(skipped.at - before) * fps < 1.5 || fps < 2 * kFramesLeast))
      findings.violate(kSkippedTooMany, skipped.at,
                       convoy.name_of(skipped.car) + " sent under 15 frames a second");
    auto counts = counts_in<Air>(convoy, skipped.car, skipped.at - kSkipsOnFor, skipped.at + kCountLag);
    if (std::ranges::none_of(counts, &Air::tight))
      findings.violate(kSkippedWithRoom, skipped.at,
                       convoy.name_of(skipped.car) + " skipped a picture though the channel had room");
  }
}

// One packet a frame is under the least rate, so it too needs a full channel or the car's limit.
void check_squeezes(const Convoy& convoy, const Stream& stream, Findings& findings) {
  if (convoy.all<Air>().empty() || convoy.group().frame_bytes() < kLeanFrameBytes) return;
  for (const Frame& frame : stream.frames) {
    if (frame.sent == nullptr || !frame.shrunk() || frame.asked->bytes > kPacketVideoBytes) continue;
    auto counts =
        counts_in<Air>(convoy, stream.sender, frame.capture() - kSkipsOnFor, frame.capture() + kCountLag);
    if (std::ranges::none_of(counts, &Air::squeezed))
      return findings.violate(
          kSqueezedWithRoom, frame.capture(),
          convoy.name_of(stream.sender) + " asked for one packet though the channel had room");
  }
}

void check_station_limit(const Convoy& convoy, Findings& findings) {
  for (const Air& air : convoy.all<Air>()) {
    if (convoy.group().station_share < 1 && to_seconds(air.sent_most) > convoy.group().station_share)
      findings.violate(
          kOverStationLimit, air.at,
          fmt::format("{} sent for {:.1f} ms of one second", convoy.name_of(air.car), to_ms(air.sent_most)));
  }
}

}  // namespace

void check_channel(const Convoy& convoy, Findings& findings) {
  check_skips(convoy, findings);
  check_station_limit(convoy, findings);
  for (const Stream& stream : convoy.streams()) {
    check_waits(convoy, stream, findings);
    check_starving(convoy, stream, findings);
    check_overfilling(convoy, stream, findings);
    check_yield(convoy, stream, findings);
    check_squeezes(convoy, stream, findings);
  }
}

void measure_channel(const Convoy& convoy, Findings& findings) {
  ChannelSums& figures = findings.groups[convoy.info().group].channel;
  for (const CarId car : convoy.info().cars) {
    double own_bytes = 0;
    double mean_bytes = 0;
    Duration compared{};
    for (const Crowd& crowd : convoy.all<Crowd>()) {
      if (crowd.car != car) continue;
      const Claimed* claim = convoy.channel().claim_at(car, crowd.at);
      if (claim != nullptr && claim->standing == Standing::kWaiting)
        ++figures.served_while_waiting[crowd.streams_on_channel];
      if (crowd.own_bytes == 0) continue;
      compared += kCrowdSlot;
      own_bytes += static_cast<double>(crowd.own_bytes);
      mean_bytes += share_of(crowd.range_bytes, crowd.streams_in_range);
    }
    if (compared >= kComparedFor) figures.neighbours_over_own.raise(mean_bytes / own_bytes);
  }
  for (const Stream& stream : convoy.streams()) figures.yields += stream.yielded ? 1 : 0;
}

}  // namespace sidelink::lab::check
