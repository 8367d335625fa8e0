// Promise 5, first half: streams start, and direct video goes on, whether or not a relay is down.
#include <fmt/core.h>

#include "lab/check/rules.h"
#include "lab/record/codec_work.h"
#include "wire/clock_bound.h"

namespace sidelink::lab::check {
namespace {

using namespace record;

// On real processes.
constexpr Duration kWakeWithin = 2ms;
constexpr Duration kDecodeWithin = 5ms;
// A receiver whose link has been good for this long, all told, should be showing frames.
constexpr Duration kStartWithin = 1s;
// In this time a receiver must send this many feedbacks, and a sender that hears as many must send a notice.
constexpr Duration kExchangeWithin = 2s;
constexpr int kFeedbacksLeast = 4;

// Nothing records how long a real codec took, and a slow one must not fail every run.
bool is_real(const Convoy& convoy) { return convoy.run().mode != "sim"; }

// The promise is for when a relay has failed, and it is checked at other times too. On real processes that
// leaves out a real codec, and the second after a stall, which can loosen the bound between two clocks.
bool is_judged(const Convoy& convoy, const Viewing& viewing, const Frame& frame, const SiteFaults& faults) {
  const auto ran = [&](CarId car) {
    return convoy.halt_of(car, frame.capture() - 1s, frame.deadline()) == nullptr;
  };
  return !is_real(convoy) || faults.any_relay_failed(frame.capture()) ||
         (convoy.group().generated && ran(viewing.receiver) && ran(viewing.stream->sender));
}

bool showable(const Frame& frame, CarId receiver, Duration margin) {
  return frame.delivery(receiver).whole_first_sent + margin <= frame.deadline() &&
         (!frame.captured->reference ||
          (frame.reference != nullptr && frame.reference->delivery(receiver).shown != kNever));
}

Instant arrival_at(const DirectMessage& message, CarId car) {
  const auto fate = std::ranges::find(message.fates, car, &DirectFate::listener);
  return fate == message.fates.end() ? kNever : fate->arrival;
}

// Whether the cars themselves let the clock bound go stale, by sending too little. A message that the channel
// lost or delayed still counts as sent.
bool neglected_clocks(const Convoy& convoy, const Viewing& viewing, const Frame& frame) {
  const Instant until = frame.deadline();
  const Instant from = until - kExchangeWithin;
  const CarId sender = viewing.stream->sender;
  if (from < viewing.first_shown || convoy.halt_of(viewing.receiver, from, until) != nullptr ||
      convoy.halt_of(sender, from, until) != nullptr)
    return false;
  int sent = 0;
  int heard = 0;
  bool answered = false;
  for (const DirectMessage& message : convoy.all<DirectMessage>()) {
    if (message.stream != frame.sent->stream || message.at < from || message.at > until) continue;
    answered = answered || message.is_notice_to(viewing.receiver);
    if (message.car != viewing.receiver || !message.is_feedback()) continue;
    ++sent;
    if (arrival_at(message, sender) <= until) ++heard;
  }
  return sent < kFeedbacksLeast || (heard >= kFeedbacksLeast && !answered);
}

double drift_of(const Convoy& convoy, CarId car) {
  const ConvoyInfo& info = convoy.info();
  const auto position = static_cast<size_t>(std::ranges::find(info.cars, car) - info.cars.begin());
  return position < info.drifts_ppm.size() ? 1e-6 * info.drifts_ppm[position] : 0;
}

// The messages that bound the two clocks may all have been slow, above all on a shared channel. A receiver
// learns a bound when a feedback of its own has reached the sender, and a later notice has come back, and
// likewise from a join and its first welcome. The bound is loose by that message's delay, and by how far the
// drift that it must allow for since exceeds the true one. This is how much the best such bound of this
// viewing's exceeds the link's least delay when the frame is whole.
Duration clock_doubt(const Convoy& convoy, const Viewing& viewing, const Frame& frame) {
  const bool shared = convoy.channel().is_shared();
  if (!shared && is_real(convoy)) return {};
  if (!shared && !convoy.run().has_all_feedback) return kOwnRadioDoubtMax;
  if (neglected_clocks(convoy, viewing, frame)) return {};
  const Instant whole = frame.delivery(viewing.receiver).whole_first_sent;
  const CarId sender = viewing.stream->sender;
  Instant noticed = kLongAgo;
  Instant welcomed = kLongAgo;
  for (const DirectMessage& message : convoy.all<DirectMessage>()) {
    if (message.stream != frame.sent->stream || message.at < viewing.from ||
        arrival_at(message, viewing.receiver) > whole)
      continue;
    if (message.is_notice_to(viewing.receiver)) noticed = message.at;
    if (message.kind == DirectKind::kWelcome && message.to == viewing.receiver && welcomed == kLongAgo)
      welcomed = message.at;
  }
  const double loosening =
      1.0 / wire::ClockBound::kDriftDivisor + drift_of(convoy, viewing.receiver) - drift_of(convoy, sender);
  Duration best = kFrameDeadline;
  std::optional<Duration> worst_join;  // the records do not say which one the welcome answers
  for (const DirectMessage& message : convoy.all<DirectMessage>()) {
    const Instant heard = arrival_at(message, sender);
    if (message.car != viewing.receiver || message.stream != frame.sent->stream ||
        message.at < viewing.from || heard > whole)
      continue;
    const Duration bound = heard - message.at + std::chrono::floor<Duration>((whole - heard) * loosening);
    if (message.is_feedback() && heard <= noticed) best = std::min(best, bound);
    if (message.kind == DirectKind::kJoin && heard <= welcomed)
      worst_join = std::max(worst_join.value_or(bound), bound);
  }
  best = std::min(best, worst_join.value_or(best));
  return best == kFrameDeadline
             ? 0us
             : std::min(best - least_delay(convoy), shared ? kFrameDeadline : kOwnRadioDoubtMax);
}

// The simulator charges more than the scenario's time for decoding a frame of more than the usual bytes.
Duration decode_excess(const Convoy& convoy, const Frame& frame) {
  const GroupInfo& group = convoy.group();
  if (is_real(convoy) || !group.own_encoder) return {};
  const double work = codec_work_of(1, frame.captured->bytes / group.frame_bytes());
  return from_ms(to_ms(group.decode_time) * std::max(work - 1, 0.0));
}

void check_start(const Convoy& convoy, const Viewing& viewing, const SiteFaults& faults, Findings& findings) {
  // No frame of such a source can be in time, unless the car makes it smaller.
  const bool too_slow = convoy.group().capture_time + convoy.group().encode_time > kFrameDeadline;
  Duration waited{};
  Instant previous = viewing.from;
  for (const Frame& frame : viewing.frames) {
    if (frame.deadline() >= viewing.first_shown) return;
    const Duration interval = frame.capture() - std::exchange(previous, frame.capture());
    if ((too_slow && !faults.any_relay_failed(frame.capture())) ||
        !is_judged(convoy, viewing, frame, faults) || !link_good(convoy, frame, viewing.receiver) ||
        convoy.halt_of(viewing.receiver, frame.capture(), frame.deadline()) != nullptr)
      continue;
    // A joiner can only begin at a key frame, and a chained source makes them when it pleases.
    if (viewing.stream->chained && frame.captured->reference && waited + interval > kStartWithin) continue;
    waited += interval;
    if (waited > kStartWithin &&
        (!viewing.stream->chained || frame.delivery(viewing.receiver).shown == kNever))
      return findings.violate(kNeverStarted, frame.capture(),
                              fmt::format("{} had asked to watch at {:.3f} s, and still had no frame",
                                          convoy.name_of(viewing.receiver), seconds_at(viewing.from)));
  }
}

void check_flow(const Convoy& convoy, const Viewing& viewing, const SiteFaults& faults, Findings& findings) {
  const Duration usual_margin = time_to_show(convoy, viewing);
  for (const Frame& frame : viewing.frames) {
    const Duration margin = usual_margin + decode_excess(convoy, frame);
    if (frame.delivery(viewing.receiver).shown != kNever || frame.capture() < viewing.first_shown ||
        frame.deadline() > viewing.closed || !showable(frame, viewing.receiver, margin) ||
        !is_judged(convoy, viewing, frame, faults) ||
        convoy.halt_of(viewing.receiver, frame.capture(), frame.deadline()) != nullptr)
      continue;
    const std::string detail =
        fmt::format("{} did not show frame {}, which was whole on the direct link after {:.1f} ms",
                    convoy.name_of(viewing.receiver), frame.captured->number,
                    to_ms(frame.delivery(viewing.receiver).whole_first_sent - frame.capture()));
    const Duration doubt = clock_doubt(convoy, viewing, frame);
    if (showable(frame, viewing.receiver, margin + doubt)) {
      findings.violate(kDirectInterrupted, frame.deadline(), detail);
      continue;
    }
    // The promise knows no such excuse, so it holds only for the times that the promise does not cover.
    const std::string why = fmt::format("{}, with the clocks {:.1f} ms more in doubt", detail, to_ms(doubt));
    faults.any_relay_failed(frame.capture()) ? findings.violate(kWithheldInDoubt, frame.deadline(), why)
                                             : findings.set_aside(kClockInDoubt, frame.deadline(), why);
  }
}

}  // namespace

Duration least_delay(const Convoy& convoy) {
  Duration least = kFrameDeadline;
  for (const DirectTotals& totals : convoy.all<DirectTotals>()) least = std::min(least, totals.delay_min);
  return least;
}

// No receiver can know the sender's clock better than to the link's least delay, and it must resolve that
// doubt against showing.
Duration time_to_show(const Convoy& convoy, const Viewing& viewing) {
  const bool encoded =
      is_real(convoy) && !viewing.stream->chained &&
      std::ranges::any_of(viewing.frames, [](const Frame& frame) { return frame.reference != nullptr; });
  return least_delay(convoy) + (is_real(convoy) ? kWakeWithin : 0us) +
         std::max(convoy.group().decode_time, encoded ? kDecodeWithin : 0us);
}

// With no video on the air, the sender's last offer shows the state of the link.
bool link_good(const Convoy& convoy, const Frame& frame, CarId receiver) {
  const FrameAtReceiver& delivery = frame.delivery(receiver);
  if (delivery.reception != nullptr)
    return !delivery.in_burst() && delivery.whole_first_sent <= frame.deadline();
  if (convoy.channel().waits(frame.stream->sender, frame.capture())) return false;
  const auto& messages = convoy.all<DirectMessage>();
  auto message = std::ranges::upper_bound(messages, frame.capture(), {}, &DirectMessage::at);
  while (message != messages.begin()) {
    --message;
    if (message->kind != DirectKind::kOffer || message->car != frame.stream->sender) continue;
    const auto fate = std::ranges::find(message->fates, receiver, &DirectFate::listener);
    return fate != message->fates.end() && fate->arrival != kNever && !fate->in_burst;
  }
  return true;
}

void check_direct_video(const Convoy& convoy, const SiteFaults& faults, Findings& findings) {
  for (const Stream& stream : convoy.streams()) {
    for (const Viewing& viewing : stream.viewings) {
      check_start(convoy, viewing, faults, findings);
      check_flow(convoy, viewing, faults, findings);
    }
  }
}

}  // namespace sidelink::lab::check
