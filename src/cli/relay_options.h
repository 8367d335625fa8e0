// A relay's config, from its command line, its environment and its file. The first that has a key counts.
#pragma once

#include <CLI/CLI.hpp>
#include <map>
#include <optional>
#include <string>

#include "node/relay/relay_config.h"

namespace sidelink::cli {

class RelayOptions {
 public:
  explicit RelayOptions(CLI::App& app);
  RelayOptions(const RelayOptions&) = delete;
  RelayOptions& operator=(const RelayOptions&) = delete;

  Result<node::RelayConfig> load() const;

 private:
  std::string config_;
  std::optional<uint16_t> site_;
  std::map<std::string, const CLI::Option*> keys_;
};

}  // namespace sidelink::cli
