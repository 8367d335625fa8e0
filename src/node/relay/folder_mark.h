// Tells a data folder from a copy of it. A small file names the time at which another last changed, which no
// copy shares. A tool that skips both still gives the ledger's files a time of change that is not that of
// their last write. A snapshot of the whole filesystem does neither, so this can only ever raise a suspicion.
#pragma once

#include <filesystem>

namespace sidelink::node {

bool is_copied_folder(const std::filesystem::path& data);  // before its ledger is opened
// A failure of either only leaves the folder as it was.
void mark_folder(const std::filesystem::path& data);
void mark_folder_as_copy(const std::filesystem::path& data);

}  // namespace sidelink::node
