// The files of closed days in a folder, as days/SHARD/DAY-HASH.day.
#pragma once

#include <filesystem>
#include <mutex>
#include <set>

#include "ledger/files/shelf.h"

namespace sidelink::ledger {

class FolderShelf final : public Shelf {
 public:
  explicit FolderShelf(const std::filesystem::path& data) : folder_(data / "days") {}

  // Learns what the folder holds, and clears up after a crash. Nobody else may be writing there.
  Result<> open();

  std::vector<FileName> list(Shard shard) const override;
  bool has(const FileName& name) const override;
  Result<Bytes> read(const FileName& name, Extent extent) const override;
  // The file is renamed, and stays until a sound copy takes its place: it may be all that is left of the day.
  void set_aside(const FileName& name) const override;
  Result<> keep(const FileName& name, ByteView file) override;
  void discard(const FileName& name) override;

  std::filesystem::path path_of(const FileName& name) const;

 private:
  std::filesystem::path folder_of(Shard shard) const;
  void forget(const FileName& name) const;

  const std::filesystem::path folder_;
  std::mutex making_folder_;
  mutable std::mutex mutex_;  // never held across I/O
  mutable std::set<FileName> names_;
};

// Less, if the file ends sooner. After an error, errno says why.
Result<Bytes> read_extent(const std::filesystem::path& path, Extent extent);

}  // namespace sidelink::ledger
