#include "node/relay/vigil.h"

#include "node/io/clock.h"

namespace sidelink::node {
namespace {

constexpr Duration kLookEvery = 200ms;
constexpr Duration kPauseMin = 1s;

}  // namespace

Vigil::Vigil(Calls calls)
    : calls_(std::move(calls)),
      awake_at_(system_now()),
      thread_([this](const std::stop_token& stop) { keep(stop); }) {}

void Vigil::await_if_woken() {
  std::unique_lock lock(mutex_);
  const Instant came = system_now();
  if (came - awake_at_ < kPauseMin) return;
  changed_.wait(lock, [&] { return came - awake_at_ < kPauseMin; });
}

bool Vigil::ask_now() {
  std::unique_lock lock(mutex_);
  const Instant came = wanted_at_ = system_now();
  changed_.notify_all();
  changed_.wait(lock, [&] { return asked_at_ >= came; });
  return answered_;
}

void Vigil::keep(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "vigil");
  std::unique_ptr<fleet::Inquiry> last;  // whose silent peers are still being waited for
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested()) {
    const bool wanted = changed_.wait_for(lock, stop, kLookEvery, [&] { return wanted_at_ > asked_at_; });
    const Instant began = system_now();
    if (!wanted && began - awake_at_ < kPauseMin) {
      awake_at_ = began;
      continue;
    }
    lock.unlock();
    std::unique_ptr<fleet::Inquiry> inquiry = calls_.inquire();
    const fleet::Inquiry::Findings found = inquiry->findings();
    calls_.take_records(found.trust);
    lock.lock();
    // One that took longer than it may was itself paused.
    awake_at_ = std::min(system_now(), began + fleet::Inquiry::kSilenceWait + fleet::Inquiry::kRecordsWait);
    asked_at_ = began;
    answered_ = found.peers_heard > 0;
    changed_.notify_all();
    lock.unlock();
    last = std::move(inquiry);
    lock.lock();
  }
}

}  // namespace sidelink::node
