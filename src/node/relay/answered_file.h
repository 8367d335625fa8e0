// The names of the undated attaches that a relay has answered, in its data folder. Each has eight bytes, and
// new ones are appended. Damage can only make the relay answer a recorded attach again.
#pragma once

#include <filesystem>
#include <vector>

#include "base/result.h"

namespace sidelink::node {

std::vector<uint64_t> load_answered(const std::filesystem::path& data);  // the oldest first
Result<> add_answered(const std::filesystem::path& data, const std::vector<uint64_t>& names);

}  // namespace sidelink::node
