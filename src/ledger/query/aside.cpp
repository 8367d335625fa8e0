#include "ledger/query/aside.h"

#include <condition_variable>
#include <mutex>
#include <system_error>
#include <thread>
#include <utility>
#include <vector>

namespace sidelink::ledger {
namespace {

struct Idle {
  std::condition_variable given;
  std::function<void()> work;
};

struct Spares {
  std::mutex mutex;
  std::vector<Idle*> idle;
};

// It never ends, since a thread that ends while the program exits races with OpenSSL's cleaning up. So it
// also outlives the program's statics.
[[noreturn]] void serve(const std::shared_ptr<Spares>& spares, std::function<void()> first) {
  Idle self{.work = std::move(first)};
  for (;;) {
    std::exchange(self.work, nullptr)();
    std::unique_lock lock(spares->mutex);
    spares->idle.push_back(&self);
    self.given.wait(lock, [&] { return self.work != nullptr; });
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
