// A relay's config file. docs/configuration.md describes each key.
#pragma once

#include "node/service/member_config.h"
#include "relay/config.h"

namespace sidelink::node {

struct RelayConfig {
  MemberConfig member;
  std::optional<Address> listen;        // none: the site's address in the city file
  std::optional<Address> query_listen;  // likewise
  std::string interface;
  size_t workers = 0;  // with none, one thread does everything
  // AF_XDP lets a worker carry 1.8 times as much. It is off because it needs privileges, and passes the
  // machine's firewall and queues by. Turn it on where a relay's cores limit it. See journal/af-xdp.md.
  bool xdp = false;
  relay::Config core;              // its limits
  std::optional<uint16_t> site{};  // the one that its command line named, if any
};

Result<RelayConfig> read_relay_config(const TomlTable& file);
Result<RelayConfig> load_relay_config(const std::filesystem::path& path);

}  // namespace sidelink::node
