#include "node/io/egress.h"

#include <sys/stat.h>

namespace sidelink::node {
namespace {

template <typename Key, typename T>
std::shared_ptr<T> find_or_make(absl::flat_hash_map<Key, std::weak_ptr<T>>& all, const Key& key,
                                const auto&... arguments) {
  if (std::shared_ptr<T> found = all[key].lock()) return found;
  absl::erase_if(all, [](const auto& each) { return each.second.expired(); });
  std::shared_ptr<T> made = std::make_shared<T>(arguments...);
  all[key] = made;
  return made;
}

}  // namespace

std::shared_ptr<Egress> Egress::of_this_thread() {
  struct Namespaces {
    std::mutex mutex;
    absl::flat_hash_map<ino_t, std::weak_ptr<Egress>> by_inode;
  };
  static auto* const kAll = new Namespaces;  // a car in a library may outlive the statics
  struct stat own {};
  stat("/proc/thread-self/ns/net", &own);
  const std::scoped_lock lock(kAll->mutex);
  return find_or_make(kAll->by_inode, own.st_ino);
}

std::shared_ptr<LinkQueue> Egress::link(unsigned interface) {
  const std::scoped_lock lock(mutex_);
  return find_or_make(links_, interface, interface);
}

Egress::Place Egress::wait_for(const Hop& hop) {
  const std::scoped_lock lock(mutex_);
  return find_or_make(waits_, hop, hop);
}

size_t Egress::waiting_for(const Hop& hop) {
  const std::scoped_lock lock(mutex_);
  const auto found = waits_.find(hop);
  return found == waits_.end() ? 0 : found->second.use_count();
}

}  // namespace sidelink::node
