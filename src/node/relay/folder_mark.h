// Tells a data folder from a copy of it, by what no change of owner or rights can touch. One small file says
// how far the ledger had come. A tool that puts the folder back either leaves that file, which is then ahead
// of the ledger, or writes it anew, which another file shows. A snapshot of the whole filesystem leaves no
// sign, so this can only ever raise a suspicion.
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

// For a command that will write to the ledger, and so hide how far that had come.
void keep_signs_of_copy(const std::filesystem::path& data);

// A relay renews the mark while its ledger is caught up.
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
