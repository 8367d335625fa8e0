#include "node/relay/relay_config.h"

#include "node/relay/cores.h"

namespace sidelink::node {
namespace {

constexpr uint16_t kHttpPort = 9740;

}  // namespace

Result<RelayConfig> read_relay_config(const TomlTable& file) {
  RelayConfig config{.member = read_member_config(file, loopback_address(kHttpPort)),
                     .listen = optional_address(file, "listen"),
                     .query_listen = optional_address(file, "query_listen"),
                     .interface = file.text("interface", "")};
  config.xdp = file.choice("datapath", 0, {"sockets", "xdp"}) == 1;
  if (config.xdp && config.interface.empty()) file.reject("datapath", "\"xdp\" needs the key interface");
  const size_t workers_min = config.xdp ? 1 : 0;
  config.workers =
      file.integer("workers", std::max(workers_for(usable_cores()), workers_min), workers_min, 64);
  relay::Config& core = config.core;
  core.overhead_bytes = read_overhead_bytes(file);
  core.cars_max = file.integer("cars_max", core.cars_max, 1, 1'000'000);
  core.cache_bytes_max = file.integer("cache_mb", core.cache_bytes_max >> 20, 1, 16'384) << 20;
  if (file.has("heal_after_s"))
    core.heal_after = from_seconds(file.number("heal_after_s", TomlTable::kRequired, 1, 1e8));
  return file.finish().map([&] { return config; });
}

Result<RelayConfig> load_relay_config(const std::filesystem::path& path) {
  return TomlTable::load(path).and_then(read_relay_config);
}

}  // namespace sidelink::node
