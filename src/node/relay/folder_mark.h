// Tells a data folder from a copy of it. A small file names the time at which another last changed, which no
// copy shares. A snapshot of the whole filesystem does share it, so the mark can only ever raise a suspicion.
#pragma once

#include <filesystem>

namespace sidelink::node {

bool is_copied_folder(const std::filesystem::path& data);  // one with no mark is not
void mark_folder(const std::filesystem::path& data);       // a failure only leaves it as it was

}  // namespace sidelink::node
