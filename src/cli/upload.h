// Copies a folder of backups to object storage, or wherever else rclone can.
#pragma once

#include <filesystem>

#include "base/result.h"

namespace sidelink::cli {

// It deletes nothing there. A backup arrives only after all of its files, and a run that was stopped is made
// up for by the next.
Result<> upload(const std::filesystem::path& folder, const std::string& remote);

}  // namespace sidelink::cli
