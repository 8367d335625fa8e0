// Tells a data folder from a copy of it. A small file names the time at which another last changed, which no
// copy shares. A tool that skips both gives the ledger's files a time of change that is not that of their
// last write, or else leaves a third file, which says how far the ledger had come. A snapshot of the whole
// filesystem leaves no sign, so this can only ever raise a suspicion.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

namespace sidelink::node {

bool is_copied_folder(const std::filesystem::path& data);                 // before its ledger is opened
bool has_gone_back(const std::filesystem::path& data, uint64_t commits);  // and after
// A failure of either only leaves the folder as it was.
void mark_folder(const std::filesystem::path& data);
void mark_folder_as_copy(const std::filesystem::path& data);

// A change of owner or rights looks like a copy, so a relay renews the mark while its ledger is caught up.
class MarkKeeper {
 public:
  // `file` changes whenever the ledger has been opened anew. Until it does, a folder that was put back under
  // the relay is left alone.
  void renew(const std::filesystem::path& data, uint64_t file, uint64_t commits);

 private:
  uint64_t file_ = 0;
  std::optional<std::string> written_;
};

}  // namespace sidelink::node
