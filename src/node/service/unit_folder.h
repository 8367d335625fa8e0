// Under its systemd unit, a service may write only in the folders that systemd makes for it.
#pragma once

#include <filesystem>

#include "base/toml_table.h"

namespace sidelink::node {

// Where to make a file that a config names, or nothing if it has no such key. A relative path lies beside the
// config file, unless that folder is read-only and the environment has `variable`, such as RUNTIME_DIRECTORY.
// Then it lies in the folder that the variable names. A pipe that someone has already made stays where it is.
std::filesystem::path writable_path(const TomlTable& table, std::string_view key, const char* variable);

}  // namespace sidelink::node
