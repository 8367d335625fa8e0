// A release of sidelink.
#pragma once

#include <cstdint>
#include <string>

namespace sidelink {

// The major, minor and patch numbers, with one byte for each.
enum class Version : uint32_t {};
inline constexpr int kVersionBits = 24;

Version this_version();
std::string to_string(Version version);  // as 0.3.0

}  // namespace sidelink
