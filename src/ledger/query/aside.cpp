#include "ledger/query/aside.h"

#include <condition_variable>
#include <list>
#include <mutex>
#include <system_error>
#include <thread>
#include <utility>

#include "base/time.h"

namespace sidelink::ledger {
namespace {

constexpr Duration kKeptFor = 2s;

struct Idle {
  std::condition_variable given;
  std::function<void()> work;
};

struct Spares {
  std::mutex mutex;
  std::list<Idle*> idle;
};

// Each thread shares it, since one may outlive the program's statics.
void serve(const std::shared_ptr<Spares>& spares, std::function<void()> first) {
  Idle self{.work = std::move(first)};
  for (;;) {
    std::exchange(self.work, nullptr)();
    std::unique_lock lock(spares->mutex);
    const auto place = spares->idle.insert(spares->idle.end(), &self);
    if (self.given.wait_for(lock, kKeptFor, [&] { return self.work != nullptr; })) continue;
    spares->idle.erase(place);
    return;
  }
}

}  // namespace

bool run_on_a_spare_thread(std::function<void()> work) {
  static const auto kSpares = std::make_shared<Spares>();
  if (const std::scoped_lock lock(kSpares->mutex); !kSpares->idle.empty()) {
    Idle& spare = *kSpares->idle.back();
    kSpares->idle.pop_back();
    spare.work = std::move(work);
    spare.given.notify_one();
    return true;
  }
  try {
    std::thread(serve, kSpares, std::move(work)).detach();
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

}  // namespace sidelink::ledger
