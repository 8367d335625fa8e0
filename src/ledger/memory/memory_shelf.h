// A shelf in memory, for the simulator and for tests.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "ledger/files/shelf.h"

namespace sidelink::ledger {

using MemoryFiles = std::map<FileName, std::shared_ptr<const Bytes>>;

class MemoryShelf final : public Shelf {
 public:
  explicit MemoryShelf(MemoryFiles& files) : files_(files) {}

  void set_full(bool full) { full_ = full; }

  std::vector<FileName> list(Shard shard) const override;
  bool has(const FileName& name) const override;
  Result<Bytes> read(const FileName& name, Extent extent) const override;
  void set_aside(const FileName& name) const override;
  Result<> keep(const FileName& name, ByteView file) override;
  void discard(const FileName& name) override { set_aside(name); }

 private:
  MemoryFiles& files_;
  bool full_ = false;
  std::unique_ptr<std::mutex> mutex_ = std::make_unique<std::mutex>();
};

}  // namespace sidelink::ledger
