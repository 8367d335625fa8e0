#include "relay/generator.h"

#include <thread>

#include "node/io/clock.h"

namespace sidelink::bench {
namespace {

// What takes longer is read at the car's next heartbeat.
constexpr Duration kReadDelay = 5ms;

}  // namespace

Generator::Generator(const Traffic& traffic, uint64_t seed) : traffic_(traffic), dice_(seed) {}

void Generator::run(Instant start, Instant ramp_end, Instant until) {
  start_ = start;
  ramp_s_ = to_seconds(ramp_end - start);
  feedback_next_s_ = traffic_.feedback_per_s > 0 ? ramp_s_ : INFINITY;
  repair_next_s_ = traffic_.repairs_per_s > 0 ? ramp_s_ : INFINITY;
  for (Instant now = start; now < until; now = node::system_now()) {
    for (; !expected_.empty() && now - expected_.front().since > kReadDelay; expected_.pop_front())
      expected_.front().convoy->receive(expected_.front().car);
    poll_connecting(now);
    const Instant due = send_next();
    lag_max_ = std::max(lag_max_, now - due);
    std::this_thread::sleep_for(due - node::system_now());
  }
}

size_t Generator::connected_cars() const {
  return kConvoyCars *
         std::ranges::count_if(convoys_, [](const auto& convoy) { return convoy->connected(); });
}

Instant Generator::last_connected() const {
  Instant last = kLongAgo;
  for (const auto& convoy : convoys_) last = std::max(last, convoy->connected_at());
  return last;
}

// A relay that has a queue of newcomers may answer a sender at any time, and its receivers wait for that.
void Generator::poll_connecting(Instant now) {
  if (now - polled_ < 4 * kReadDelay) return;
  polled_ = now;
  std::erase_if(connecting_, [](Convoy* convoy) {
    convoy->keep_connecting();
    return convoy->connected();
  });
}

Convoy* Generator::draw_convoy() {
  Convoy* convoy = convoys_[draw().below(convoys_.size())].get();
  return convoy->connected() ? convoy : nullptr;
}

void Generator::beat() {
  const size_t cars = convoys_.size() * kConvoyCars;
  const size_t car = beats_ % cars;
  const uint64_t round = beats_++ / cars;
  // Both spread the cars evenly through each round, so that neither handshakes nor reports come in waves.
  const double place = dice_.of("place")[car].unit();
  const double reports = place + static_cast<double>(round) * traffic_.report_share;
  if (beat_next_s_ >= place * ramp_s_) {
    Convoy& convoy = *convoys_[car / kConvoyCars];
    convoy.receive(car % kConvoyCars);
    if (car % kConvoyCars == kSender && !convoy.connected()) connecting_.insert(&convoy);
    convoy.beat(car % kConvoyCars, std::fmod(reports, 1) < traffic_.report_share);
  }
  beat_next_s_ += 1 / (traffic_.heartbeats_per_s * static_cast<double>(cars));
}

Instant Generator::send_next() {
  const double next_s = std::min({beat_next_s_, feedback_next_s_, repair_next_s_});
  const Instant due = start_ + from_seconds(next_s);
  if (due > node::system_now()) return due;

  const auto gap_s = [&](double rate) {
    return draw().exponential(1 / (rate * static_cast<double>(convoys_.size())));
  };
  const size_t receiver = 1 + draw().below(kReceiversMax);
  if (next_s == beat_next_s_) {
    beat();
  } else if (next_s == feedback_next_s_) {
    if (Convoy* convoy = draw_convoy()) convoy->ask(receiver, draw().chance(traffic_.answered_share));
    feedback_next_s_ += gap_s(traffic_.feedback_per_s);
  } else {
    const auto packets = static_cast<uint16_t>(traffic_.repair_packets + draw().unit());
    if (Convoy* convoy = draw_convoy())
      convoy->repair({packets, receiver, draw().chance(traffic_.released_share)});
    repair_next_s_ += gap_s(traffic_.repairs_per_s);
  }
  return due;
}

}  // namespace sidelink::bench
