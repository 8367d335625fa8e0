#include "node/io/busy.h"

#include <chrono>
#include <mutex>

namespace sidelink::node {
namespace {

struct Register {
  std::mutex mutex;
  std::list<const Busy*> all;  // the oldest first
};

// It is never destroyed, since a library's threads may outlive the program's static objects.
Register& the_register() {
  static auto* const kept = new Register;
  return *kept;
}

// This clock stands still while the machine is suspended, as the work does.
Instant awake_now() {
  return Instant{std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch())};
}

}  // namespace

Busy::Busy(std::string_view work) : work_(work), since_(awake_now()) {
  Register& busy = the_register();
  const std::scoped_lock lock(busy.mutex);
  place_ = busy.all.insert(busy.all.end(), this);
}

Busy::~Busy() {
  Register& busy = the_register();
  const std::scoped_lock lock(busy.mutex);
  busy.all.erase(place_);
}

std::optional<std::string_view> Busy::stuck_for(Duration patience) {
  Register& busy = the_register();
  const std::scoped_lock lock(busy.mutex);
  if (busy.all.empty() || awake_now() - busy.all.front()->since_ <= patience) return std::nullopt;
  return busy.all.front()->work_;
}

}  // namespace sidelink::node
