// A hash map whose entries can be fetched ahead without waiting for them.
//
// A search waits for an entry's memory, to compare its key. A prefetch is a search whose comparison only asks
// the processor for that memory, so that the real search which follows finds it in the cache.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/prefetch.h"

namespace sidelink {

template <typename Key, typename Value>
struct Prefetching {
  struct Ahead {
    const Key& key;
  };
  struct Hash {
    using is_transparent = void;
    size_t operator()(const Key& key) const { return absl::Hash<Key>{}(key); }
    size_t operator()(Ahead ahead) const { return (*this)(ahead.key); }
  };
  struct Equal {
    using is_transparent = void;
    bool operator()(const Key& held, const Key& key) const { return held == key; }
    bool operator()(const Key& held, Ahead /*ahead*/) const {
      prefetch(&held, sizeof(std::pair<Key, Value>));
      return false;
    }
  };
};

template <typename Key, typename Value, typename Traits = Prefetching<Key, Value>>
struct PrefetchMap : absl::flat_hash_map<Key, Value, typename Traits::Hash, typename Traits::Equal> {
  void prefetch_entry(const Key& key) const { static_cast<void>(this->find(typename Traits::Ahead{key})); }
};

}  // namespace sidelink
