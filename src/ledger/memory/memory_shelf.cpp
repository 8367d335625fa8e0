#include "ledger/memory/memory_shelf.h"

namespace sidelink::ledger {

std::vector<FileName> MemoryShelf::list(Shard shard) const {
  const std::scoped_lock lock(*mutex_);
  std::vector<FileName> names;
  for (auto it = files_.lower_bound({shard}); it != files_.end() && it->first.shard == shard; ++it)
    names.push_back(it->first);
  return names;
}

bool MemoryShelf::has(const FileName& name) const {
  const std::scoped_lock lock(*mutex_);
  return files_.contains(name);
}

Result<Bytes> MemoryShelf::read(const FileName& name, Extent extent) const {
  const std::scoped_lock lock(*mutex_);
  const auto found = files_.find(name);
  if (found == files_.end()) return fail(lacks(name));
  ByteView part = *found->second;
  part = part.subspan(std::min<uint64_t>(extent.offset, part.size()));
  part = part.first(std::min<uint64_t>(extent.bytes, part.size()));
  return Bytes(part.begin(), part.end());
}

void MemoryShelf::set_aside(const FileName& name) const {
  const std::scoped_lock lock(*mutex_);
  files_.erase(name);
}

Result<> MemoryShelf::keep(const FileName& name, ByteView file) {
  if (full_) return fail("its disk is full");
  const std::scoped_lock lock(*mutex_);
  files_[name] = std::make_shared<const Bytes>(file.begin(), file.end());
  return {};
}

}  // namespace sidelink::ledger
