#include "node/service/unit_folder.h"

#include <unistd.h>

#include <cstdlib>

namespace sidelink::node {

std::filesystem::path writable_path(const TomlTable& table, std::string_view key, const char* variable) {
  const std::filesystem::path given = table.text(key, "");
  std::filesystem::path beside = table.path(key, "");
  const char* folders = std::getenv(variable);
  if (folders == nullptr || given.empty() || given.is_absolute()) return beside;
  std::error_code ignored;
  std::filesystem::path nearest = std::filesystem::absolute(beside, ignored);
  while (!std::filesystem::exists(nearest, ignored) && nearest.has_relative_path())
    nearest = nearest.parent_path();
  if (access(nearest.c_str(), W_OK) == 0) return beside;
  const std::string_view list = folders;
  return list.substr(0, list.find(':')) / given;
}

}  // namespace sidelink::node
