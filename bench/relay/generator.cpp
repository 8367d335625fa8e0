#include "relay/generator.h"

#include <thread>

#include "car/path/timing.h"
#include "node/io/clock.h"

namespace sidelink::bench {
namespace {

constexpr Duration kReadEvery = 250us;
constexpr Duration kFirstRepairGap = 100ms;
constexpr size_t kProbeLeadOneIn = 32;  // of a round
constexpr Duration kReceiptsCome = 2s;  // a relay answers no older report

}  // namespace

void Generator::add(std::unique_ptr<Convoy> convoy, double weight) {
  convoys_.push_back(std::move(convoy));
  weights_.push_back(weight + (weights_.empty() ? 0 : weights_.back()));
}

void Generator::run(const Schedule& schedule) {
  schedule_ = schedule;
  meter_.from = schedule.measured.from;
  meter_.until = schedule.measured.end();
  plan(Step::kConnect, schedule.connecting);
  plan(Step::kFirstRepair, schedule.repairing);
  plan(Step::kClose, schedule.closing);
  const CarSocket::Reader reader = [this](uint32_t car, ByteView datagram, Instant arrived) {
    const size_t index = car - convoys_.front()->number_of(0);
    convoys_.at(index / kConvoyCars)->receive(index % kConvoyCars, datagram, arrived);
  };
  Instant read_at = kLongAgo;
  for (Instant now = node::system_now(); !steps_.empty() && now < schedule.give_up;
       now = node::system_now()) {
    if (now - read_at >= kReadEvery) {
      while (socket_.receive(reader) > 0) {
      }
      now = read_at = node::system_now();
    }
    const Instant due = std::min({step_next(now), send_next(now), watch_next(now), read_at + kReadEvery});
    if (due > now) std::this_thread::sleep_for(due - now);
  }
  // Cars that have given up, or had to repeat a report, are still sent receipts, and billed for them.
  for (const Instant until = node::system_now() + kReceiptsCome; node::system_now() < until;)
    if (socket_.receive(reader) == 0) std::this_thread::sleep_for(kReadEvery);
}

Instant Generator::turn_of(size_t convoy, const Schedule::Span& span) const {
  return span.from + span.length * static_cast<int64_t>(convoy) / std::ssize(convoys_);
}

void Generator::plan(Step step, const Schedule::Span& span) {
  for (size_t convoy = 0; convoy < convoys_.size(); ++convoy)
    steps_.emplace(turn_of(convoy, span), convoy, step);
}

bool Generator::is_active(size_t convoy, Instant now) const {
  return now < std::min(schedule_.quiet, turn_of(convoy, schedule_.closing));
}

// A stream that has had no repair yet keeps asking, so that its first shows how soon it could have one.
Instant Generator::take(Step step, size_t index, Instant now) {
  Convoy& convoy = *convoys_[index];
  if (step == Step::kClose) return convoy.close();
  if (!is_active(index, now)) return kNever;
  if (step == Step::kConnect) return convoy.connect();
  if (convoy.first_repaired() != kNever) return kNever;
  if (!convoy.connected()) return now + kFirstRepairGap / 10;
  convoy.repair({});
  return now + kFirstRepairGap;
}

Instant Generator::step_next(Instant now) {
  const auto [due, convoy, step] = steps_.top();
  if (due > now) return due;
  steps_.pop();
  if (const Instant next = take(step, convoy, now); next != kNever) steps_.emplace(next, convoy, step);
  return due;
}

void Generator::plan_watch(Convoy& convoy, Instant now) {
  if (schedule_.watched) watches_.emplace_back(now + car::kAnswerWait + 1ms, &convoy);
}

Instant Generator::watch_next(Instant now) {
  if (watches_.empty() || now >= schedule_.quiet) return kNever;
  const auto [due, convoy] = watches_.front();
  if (due > now) return due;
  watches_.pop_front();
  if (convoy->watch()) plan_watch(*convoy, now);
  return due;
}

Convoy* Generator::draw_convoy(Instant now) {
  const size_t index = std::ranges::lower_bound(weights_, draw().unit() * weights_.back()) - weights_.begin();
  Convoy& convoy = *convoys_[index];
  const bool begun = now >= turn_of(index, schedule_.repairing) && convoy.connected();
  return begun && is_active(index, now) ? &convoy : nullptr;
}

// A convoy's receivers leave their probes a little before its sender calls.
void Generator::beat(Instant now) {
  const size_t cars = convoys_.size() * kConvoyCars;
  const size_t position = beats_ % kConvoyCars;
  const size_t turn = beats_++ / kConvoyCars + position * (1 + convoys_.size() / kProbeLeadOneIn);
  const size_t index = turn % convoys_.size();
  const uint64_t round = turn / convoys_.size();
  // The cars are spread through the rounds, so that reports do not come in waves.
  const double reports =
      dice_.of("place")[index][position].unit() + static_cast<double>(round) * traffic_.report_share;
  Convoy& convoy = *convoys_[index];
  if (convoy.connected() && is_active(index, now)) {
    convoy.beat(position, std::fmod(reports, 1) < traffic_.report_share);
    if (position == kSender) plan_watch(convoy, now);
  }
  beat_next_s_ += 1 / (traffic_.rounds_per_s * static_cast<double>(cars));
}

Instant Generator::send_next(Instant now) {
  if (now >= schedule_.quiet) return kNever;
  const double next_s = std::min({beat_next_s_, feedback_next_s_, repair_next_s_});
  const Instant due = schedule_.connecting.from + from_seconds(next_s);
  if (due > now) return due;
  if (meter_.covers(now)) lag_max_ = std::max(lag_max_, now - due);

  const auto gap_s = [&](double rate) { return draw().exponential(1 / (rate * weights_.back())); };
  const size_t receiver = 1 + draw().below(kReceiversMax);
  if (next_s == beat_next_s_) {
    beat(now);
  } else if (next_s == feedback_next_s_) {
    if (Convoy* convoy = draw_convoy(now)) convoy->ask(receiver);
    feedback_next_s_ += gap_s(traffic_.feedback_per_s);
  } else {
    const auto packets = static_cast<uint16_t>(traffic_.repair_packets + draw().unit());
    const auto receivers = static_cast<size_t>(traffic_.repair_receivers + draw().unit());
    if (Convoy* convoy = draw_convoy(now)) {
      convoy->repair({packets, receiver, receivers, draw().chance(traffic_.released_share)});
      plan_watch(*convoy, now);
    }
    repair_next_s_ += gap_s(traffic_.repairs_per_s);
  }
  return due;
}

}  // namespace sidelink::bench
