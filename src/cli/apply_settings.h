// What `sidelink apply` does about settings that operators' keys sign.
#pragma once

#include "fleet/settings_edition.h"

namespace sidelink::cli {

struct ApplyOptions {
  std::filesystem::path folder;
  std::filesystem::path identity;
  bool dry_run = false;
  bool overwrite = false;
  double timeout_s = 600;
};

// Brings the relays' later settings into the folder, unless its own have changed. True if there were any.
Result<bool> take_later_settings(const ApplyOptions& options, const fleet::SettingsAtRelays& at_relays);

// Gives nothing if there is nothing to deliver.
Result<std::optional<fleet::Edition>> publish_as_operator(const ApplyOptions& options, fleet::Survey& survey,
                                                          const wire::Identity& identity,
                                                          const wire::Trust& trust);

void print_some(const std::vector<std::string>& lines);

}  // namespace sidelink::cli
