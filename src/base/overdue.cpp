#include "base/overdue.h"

#include <spdlog/spdlog.h>

#include <list>
#include <mutex>

namespace sidelink {

struct Overdue::State {
  using Clock = std::chrono::steady_clock;
  struct Begun {
    std::string_view work;
    Clock::time_point at;
  };

  Result<> within(Duration limit) const {
    const auto age = jobs.empty() ? Clock::duration{} : Clock::now() - jobs.front().at;
    if (age <= limit) return {};
    return fail("{} is stuck, and has been for {} s", jobs.front().work, age / 1s);
  }

  Duration patience{};
  std::mutex mutex;
  std::list<Begun> jobs;   // the oldest first
  std::string_view stuck;  // the work that the log last named, until none is overdue
  uint64_t count = 0;
};

Overdue::Overdue(Duration patience) : state_(std::make_shared<State>()) { state_->patience = patience; }

Overdue::Job Overdue::begin(std::string_view work) {
  std::unique_lock lock(state_->mutex);
  const auto place = state_->jobs.insert(state_->jobs.end(), {work, State::Clock::now()});
  lock.unlock();
  return {&*place, [state = state_, place](const void*) {
            const std::scoped_lock ending(state->mutex);
            state->jobs.erase(place);
          }};
}

bool Overdue::busy() const {
  const std::scoped_lock lock(state_->mutex);
  return !state_->jobs.empty();
}

Result<> Overdue::check() const {
  const std::scoped_lock lock(state_->mutex);
  Result<> timely = state_->within(state_->patience);
  if (!timely && state_->stuck.empty()) {
    state_->stuck = state_->jobs.front().work;
    ++state_->count;
    spdlog::error("{}", timely.error().message);
  } else if (timely && !state_->stuck.empty()) {
    spdlog::info("{} is no longer stuck", std::exchange(state_->stuck, {}));
  }
  return timely;
}

uint64_t Overdue::count() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->count;
}

Result<> Overdue::within(Duration patience) const {
  const std::scoped_lock lock(state_->mutex);
  return state_->within(patience);
}

}  // namespace sidelink
