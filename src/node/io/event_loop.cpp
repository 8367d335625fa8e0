// The loop on epoll, with one timer descriptor for all of its tasks.
#include "node/io/event_loop.h"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <array>
#include <map>
#include <mutex>
#include <set>
#include <vector>

#include "base/descriptor.h"
#include "base/system_call.h"
#include "node/io/clock.h"

namespace sidelink::node {
namespace {

// What epoll reports. Tasks are numbered after these, and a number is never used again.
constexpr uint64_t kTimerId = 0;
constexpr uint64_t kDoorbellId = 1;

constexpr size_t kEventsMax = 64;
constexpr Duration kRetryGap = 100ms;
constexpr Duration kFailureLogGap = 10s;

}  // namespace

struct Task::State {
  EventLoop::State& loop;
  uint64_t id;
  std::function<Instant()> cycle;
  Instant due = kNever;
  uint64_t turn_last = 0;
  std::set<int> watched;
};

struct EventLoop::State {
  State() {
    require_call(epoll && timer && doorbell, "cannot make an event loop");
    // Each expiry or ring is an edge, so neither ever has to be read.
    add(timer.get(), kTimerId, EPOLLIN | EPOLLET);
    add(doorbell.get(), kDoorbellId, EPOLLIN | EPOLLET);
  }

  void add(int descriptor, uint64_t id, uint32_t events) const {
    epoll_event event{events, {.u64 = id}};
    require_call(epoll_ctl(epoll.get(), EPOLL_CTL_ADD, descriptor, &event) == 0, "cannot watch a descriptor");
  }

  void schedule(Task::State& task, Instant at) {
    if (task.due < kNever) agenda.erase({task.due, task.id});
    task.due = at;
    if (at < kNever) agenda.emplace(at, task.id);
  }

  Instant next_due() const { return agenda.empty() ? kNever : agenda.begin()->first; }

  // Gives epoll's timeout. The timer is only ever brought forward: setting it costs more than an idle turn.
  int arm(Instant next) {
    const Instant now = system_now();
    if (next <= now) return 0;
    if (next < armed) {
      const int64_t micros = std::max(to_slewed(next - now), 1us).count();
      const itimerspec delay{{}, {micros / 1'000'000, micros % 1'000'000 * 1000}};
      if (timerfd_settime(timer.get(), 0, &delay, nullptr) != 0) return 1;
      armed = next;
    }
    return -1;
  }

  // Runs what was posted, and then once each task that has input or is due.
  void turn(Instant until) {
    std::array<epoll_event, kEventsMax> events;
    const int timeout = arm(std::min(until, next_due()));
    baton.unlock();
    const int count = epoll_wait(epoll.get(), events.data(), events.size(), timeout);
    baton.lock();
    ready.clear();
    for (int i = 0; i < count; ++i) {
      const uint64_t id = events[i].data.u64;
      if (id == kTimerId) {
        armed = kNever;
      } else if (id == kDoorbellId) {
        run_posted();
      } else {
        ready.push_back(id);
      }
    }
    if (stopped) return;
    const Instant now = system_now();
    for (auto entry = agenda.begin(); entry != agenda.end() && entry->first <= now; ++entry)
      ready.push_back(entry->second);
    ++turns;
    for (const uint64_t id : ready) run_task(id, now);
  }

  void run_task(uint64_t id, Instant now) {
    const auto found = tasks.find(id);
    if (found == tasks.end() || std::exchange(found->second->turn_last, turns) == turns) return;
    Task::State& task = *found->second;
    if (task.due <= now) schedule(task, kNever);
    Instant next = now + kRetryGap;
    guard([&] { next = task.cycle(); });
    if (next < task.due) schedule(task, next);
  }

  template <typename Work>
  void guard(const Work& work) try {
    work();
  } catch (const std::system_error& error) {
    if (system_now() - failure_logged < kFailureLogGap) return;
    failure_logged = system_now();
    spdlog::error("{}", error.what());
  }

  void run_posted() {
    std::unique_lock lock(mutex);
    const auto batch = std::exchange(posted, {});
    lock.unlock();
    for (const auto& work : batch) guard(work);
  }

  Descriptor epoll{epoll_create1(EPOLL_CLOEXEC)};
  Descriptor timer{timerfd_create(CLOCK_BOOTTIME, TFD_NONBLOCK | TFD_CLOEXEC)};
  Descriptor doorbell{eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)};
  Instant armed = kNever;
  Instant failure_logged = kLongAgo;
  uint64_t id_last = kDoorbellId;
  std::map<uint64_t, Task::State*> tasks;
  std::set<std::pair<Instant, uint64_t>> agenda;
  std::vector<uint64_t> ready;
  uint64_t turns = 0;
  bool stopped = false;
  std::mutex baton;  // held by the thread that does the loop's work
  std::mutex mutex;  // for `posted`
  std::vector<std::function<void()>> posted;
};

EventLoop::EventLoop() : state_(std::make_unique<State>()) {}
EventLoop::~EventLoop() = default;

void EventLoop::run(Instant until) {
  const std::scoped_lock working(state_->baton);
  while (!std::exchange(state_->stopped, false) && system_now() < until) state_->turn(until);
}

void EventLoop::stop() {
  post([this] { state_->stopped = true; });
}

void EventLoop::post(std::function<void()> work) {
  std::unique_lock lock(state_->mutex);
  state_->posted.push_back(std::move(work));
  if (state_->posted.size() > 1) return;
  // The woken loop may take this thread's core, and must not then find the lock held. The work cannot run
  // before the ring, so it cannot have ended the loop by then.
  const int doorbell = state_->doorbell.get();
  lock.unlock();
  eventfd_write(doorbell, 1);
}

void EventLoop::dispatch(std::function<void()> work) {
  std::unique_lock working(state_->baton, std::try_to_lock);
  if (!working) return post(std::move(work));
  state_->run_posted();
  state_->guard(work);
  const bool due = state_->arm(state_->next_due()) == 0;
  working.unlock();
  if (due) eventfd_write(state_->doorbell.get(), 1);
}

Task::Task(EventLoop& loop, std::function<Instant()> cycle)
    : state_(std::make_unique<State>(State{*loop.state_, ++loop.state_->id_last, std::move(cycle)})) {
  state_->loop.tasks[state_->id] = state_.get();
  wake();
}

Task::~Task() {
  while (!state_->watched.empty()) unwatch(*state_->watched.begin());
  state_->loop.schedule(*state_, kNever);
  state_->loop.tasks.erase(state_->id);
}

void Task::watch(int descriptor) {
  if (descriptor < 0 || state_->watched.contains(descriptor)) return;
  state_->loop.add(descriptor, state_->id, EPOLLIN);
  state_->watched.insert(descriptor);
}

void Task::watch_for_room(int descriptor) {
  if (state_->watched.contains(descriptor)) return;
  state_->loop.add(descriptor, state_->id, EPOLLOUT | EPOLLET);
  state_->watched.insert(descriptor);
}

void Task::unwatch(int descriptor) {
  if (state_->watched.erase(descriptor) > 0)
    epoll_ctl(state_->loop.epoll.get(), EPOLL_CTL_DEL, descriptor, nullptr);
}

void Task::wake(Instant at) {
  if (at < state_->due) state_->loop.schedule(*state_, at);
}

}  // namespace sidelink::node
