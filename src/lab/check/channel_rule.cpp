// Promise 5 on a shared channel: a stream waits only while the channel is full, keeps a place for its tenure,
// and warns its viewers before it yields. Also the figures of how the channel was shared.
#include <fmt/core.h>

#include "lab/check/figures.h"

namespace sidelink::lab::check {
namespace {

using namespace record;

constexpr Duration kTenure = 30s;
constexpr Duration kWarning = 5s;
constexpr Duration kComparedFor = 2s;  // a stream that was on the air for less has no rate to compare

void check_waits(const Convoy& convoy, const Stream& stream, Findings& findings) {
  for (const Frame& frame : stream.frames) {
    const Claimed* claim = convoy.channel().claim_at(stream.sender, frame.capture());
    // A claim outlives its stream when the camera stops, until the next stream is offered.
    if (frame.sent != nullptr || claim == nullptr || claim->standing != Standing::kWaiting ||
        claim->at < stream.frames.front().capture() ||
        convoy.channel().was_full(stream.sender, frame.capture()) ||
        convoy.halt_of(stream.sender, claim->at, frame.deadline()) != nullptr)
      continue;
    return findings.violate(
        kWaitedWithRoom, frame.capture(),
        convoy.name_of(stream.sender) + " said that the channel was full when it was not");
  }
}

void check_yield(const Convoy& convoy, const Stream& stream, Findings& findings) {
  if (!stream.yielded) return;
  const Instant last = stream.last_capture();
  const Claimed* before = convoy.channel().claim_at(stream.sender, last);
  const Duration warned =
      before != nullptr && before->standing == Standing::kYielding ? last - before->at : 0us;
  // A place outlasts a short break in the stream.
  Instant placed = stream.first_capture();
  for (const Claimed* claim = before; claim != nullptr && claim->standing >= Standing::kSending;
       claim = convoy.channel().claim_at(stream.sender, claim->at - 1us))
    placed = std::min(placed, claim->at);
  if (last - placed < kTenure || warned < kWarning)
    findings.violate(
        kYieldedEarly, last,
        fmt::format("{} gave up its place after {:.1f} s, with {:.1f} s of warning",
                    convoy.name_of(stream.sender), to_seconds(last - placed), to_seconds(warned)));
}

}  // namespace

void check_channel(const Convoy& convoy, Findings& findings) {
  for (const Stream& stream : convoy.streams()) {
    check_waits(convoy, stream, findings);
    check_yield(convoy, stream, findings);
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
