// The file of a car's spare copies (car/usage/spare_copies.h). It lies beside the state file, which holds the
// folder's lock and is written far more often. It blocks on the disk.
#pragma once

#include <filesystem>
#include <optional>

#include "base/bytes.h"
#include "base/result.h"

namespace sidelink::node {

// Empty if there is no such file, or it is damaged. Nothing if it cannot be read now.
std::optional<Bytes> read_spares(const std::filesystem::path& folder);
Result<> write_spares(const std::filesystem::path& folder, ByteView spares);

}  // namespace sidelink::node
