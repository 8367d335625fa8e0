#include "node/relay/vigil.h"

#include <spdlog/spdlog.h>

#include "node/io/clock.h"

namespace sidelink::node {
namespace {

constexpr Duration kLookEvery = Pauses::kLookEvery;
constexpr Duration kPauseMin = 60ms;       // no revocation is made and delivered sooner
constexpr Duration kSilenceWait = 1500ms;  // longer than at a start, since no car waits
constexpr Duration kInquiryEndsIn = 5s;

}  // namespace

Vigil::Vigil(Calls calls)
    : calls_(std::move(calls)),
      pauses_(std::make_shared<Pauses>(system_now())),
      looked_at_(system_now()),
      thread_([this](const std::stop_token& stop) {
        pthread_setname_np(pthread_self(), "vigil");
        for (; !stop.stop_requested(); std::this_thread::sleep_for(kLookEvery)) last_woken();
      }),
      cars_thread_([this](const std::stop_token& stop) { guard_cars(stop); }) {}

// Cars wait no longer than at a start, so their inquiry is not the operators'.
void Vigil::guard_cars(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "vigil");
  PauseGate gate{pauses_};
  calls_.let_cars_in(gate);
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kLookEvery)) {
    if (!gate.is_shut(system_now())) continue;
    gate.asked_after = pauses_->count(system_now());
    std::unique_ptr<fleet::Inquiry> inquiry;  // to end it is to wait for its silent peers
    try {
      inquiry = calls_.inquire();
      calls_.take_records(inquiry->findings().trust);
      calls_.on_long_pause();
    } catch (const std::system_error& error) {
      spdlog::error("it serves cars after a pause without asking the other relays: {}", error.what());
    }
    calls_.let_cars_in(gate);
  }
}

Instant Vigil::last_woken() {
  const std::scoped_lock lock(clock_mutex_);
  const Instant now = system_now();
  const Duration gap = now - std::exchange(looked_at_, now);
  if (gap >= kPauseMin) woke_at_ = now;
  pauses_->count(now);
  return woke_at_;
}

void Vigil::await_if_woken() { ask_unless_asked_since(last_woken()); }

size_t Vigil::ask_now() { return ask_unless_asked_since(system_now()); }

size_t Vigil::ask_unless_asked_since(Instant since) {
  const std::scoped_lock lock(asking_mutex_);
  if (asked_at_ >= since) return answers_;
  while (!inquiries_.empty() && system_now() - inquiries_.front().first > kInquiryEndsIn)
    inquiries_.pop_front();
  asked_at_ = system_now();
  const fleet::Inquiry::Findings found =
      inquiries_.emplace_back(asked_at_, calls_.inquire()).second->findings(kSilenceWait);
  if (found.peers_heard == 0 && answers_ > 0)
    spdlog::info("no other relay answers, so this one judges operators by the revocations that it has");
  calls_.take_records(found.trust);
  return answers_ = found.peers_heard;
}

}  // namespace sidelink::node
