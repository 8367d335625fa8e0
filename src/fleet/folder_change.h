// A change of several files in one folder that happens whole or not at all, wherever it is interrupted.
//
// The new files are written into a hidden draft folder. Renaming that folder decides the change, and its
// files are then moved into place, by this process or else by the next one that opens the folder.
#pragma once

#include <filesystem>

#include "base/descriptor.h"
#include "base/result.h"

namespace sidelink::fleet {

// Waits until no other process has it.
Result<Descriptor> lock_folder(const std::filesystem::path& path);

// Where a file really lies. Replacing a link would leave whoever reads that place with the old file.
std::filesystem::path behind_link(const std::filesystem::path& path);

// It holds the folder's lock for as long as it lives.
class FolderChange {
 public:
  // Finishes an earlier change that was decided, and drops one that was not.
  static Result<FolderChange> begin(const std::filesystem::path& folder);

  FolderChange(FolderChange&&) = default;
  ~FolderChange();

  // Where to write what is to be at `path`, which is in the folder. Safe from many threads at once.
  std::filesystem::path draft_of(const std::filesystem::path& path) const;
  Result<> commit();  // another change may follow

 private:
  FolderChange(std::filesystem::path folder, Descriptor lock)
      : folder_(std::move(folder)), lock_(std::move(lock)) {}

  Result<> move_into_place() const;

  std::filesystem::path folder_;
  Descriptor lock_;
};

}  // namespace sidelink::fleet
