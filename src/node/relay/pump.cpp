#include "node/relay/pump.h"

#include "node/relay/send_order.h"

namespace sidelink::node {
namespace {

// A short backlog is answered a batch at a time, which keeps the hold low. After a stall, the timers must not
// judge cars and peers silent whose datagrams are still waiting, so reading goes on until it is nearly
// current.
constexpr Duration kBacklogAge = 20ms;
constexpr int kBatchesMax = 256;
constexpr Duration kPortPoll = 20ms;

Duration thread_time() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return std::chrono::floor<Duration>(used.tv_sec * 1s + used.tv_nsec * 1ns);
}

}  // namespace

Traffic& Traffic::operator+=(const Traffic& other) {
  counters += other.counters;
  port += other.port;
  hold += other.hold;
  work.insert(work.end(), other.work.begin(), other.work.end());
  return *this;
}

auto Pump::settler() {
  return [this](const relay::Charge& charge, bool left) {
    if (left) relay_.note_left(charge, now_);
  };
}

void Pump::settle() { tickets_.follow(settler()); }

// Asking binds the port again if its interface has been made anew.
Instant Pump::follow_port() {
  const bool idle = port_.is_up() && !tickets_.any_open();
  if (port_.keeps_back()) return now_ + Port::kKeptPoll;
  return idle ? kNever : now_ + kPortPoll;
}

void Pump::feed(const Arrival& arrival) {
  const Instant arrived = clock_.from_system(arrival.at);
  now_ = std::max(now_, arrived);
  relay_.on_datagram(arrival.from, arrival.bytes, arrived, now_, arrival.doubt);
}

Pump::Read Pump::read(Port& from) {
  read_clock();
  const Batch batch = from.receive();
  if (!batch.arrivals.empty()) {
    expected_.clear();
    for (const Arrival& arrival : batch.arrivals) expected_.push_back(arrival.bytes);
    relay_.expect(expected_);
  }
  for (const Arrival& arrival : batch.arrivals)
    if (!elsewhere_ || !elsewhere_(arrival)) feed(arrival);
  const bool is_behind = !batch.drained && !batch.arrivals.empty();
  return {batch.arrivals.size(), batch.drained,
          is_behind ? now_ - clock_.from_system(batch.arrivals.back().at) : 0us};
}

Pump::Read Pump::catch_up(Port& from) {
  Read all{.lag = kBacklogAge};
  for (int batches = 0; all.lag >= kBacklogAge && batches < kBatchesMax; ++batches) {
    const Read next = read(from);
    transmit();
    all = {all.count + next.count, next.drained, next.lag};
    if (all.lag >= kBacklogAge) note_turn(0us, all.lag, 0us);
  }
  return all;
}

void Pump::note_turn(Duration work, Duration lag, Duration late) {
  const std::optional<Duration> off_core =
      lag > 0us ? std::optional(now_.time_since_epoch() - thread_time()) : std::nullopt;
  const std::optional<Duration> before = std::exchange(off_core_, off_core);
  relay_.note_turn({work, lag, off_core && before ? *off_core - *before : late}, now_);
}

Duration Pump::finish_turn(Instant began, Duration lag, Duration late) {
  const Duration work = read_clock() - began;
  work_ += work;
  note_turn(work, lag, late);
  return work;
}

void Pump::transmit() {
  std::vector<relay::Send>& sends = relay_.output().sends;
  if (sends.empty()) return;
  if (merges_runs_) gather_by_address(sends);
  for (const relay::Send& send : sends)
    tickets_.send(send.to, send.bytes, clock_.deadline_to_system(send.send_by), send.charge);
  tickets_.hand_over(settler());
  for (const size_t place : port_.unsent()) sends[place].arrived = kNever;
  const Instant sent = clock_.now();
  for (const relay::Send& send : sends)
    if (send.arrived != kNever) hold_.add(sent - send.arrived);
  relay_.clear_sends();
}

}  // namespace sidelink::node
