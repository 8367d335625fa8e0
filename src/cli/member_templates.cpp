#include "cli/member_templates.h"

#include <fmt/format.h>

#include "base/file.h"
#include "base/frame.h"
#include "base/toml_table.h"

namespace sidelink::cli {
namespace {

using wire::Role;

constexpr uint32_t kConvoyCars = kReceiversMax + 1;
// A member's id is added to these.
constexpr uint32_t kTrialDirectPort = 8600;
constexpr uint32_t kTrialCarHttpPort = 9800;
constexpr uint32_t kTrialRelayHttpPort = 9900;
constexpr uint32_t kTrialSiteIdMax = 2000;

// A file that is already there may have been edited, so it stays.
Result<> write_config(const FleetFolder& folder, const std::filesystem::path& path, Role role,
                      std::string_view rest) {
  if (std::error_code error; std::filesystem::exists(path, error)) return {};
  return write_file_atomically(
      folder.draft_of(path),
      fmt::format("# Run it with: sidelink {0} {1}.toml\n# Paths are relative to this file.\n"
                  "city = \"city.toml\"\nidentity = \"{1}.key\"\ndata = \"data/{1}\"\n{2}",
                  name_of(role), path.stem().string(), rest));
}

std::string loopback(uint32_t port) {
  return toml_quoted(to_string(loopback_address(static_cast<uint16_t>(port))));
}

}  // namespace

Result<> write_relay_config(FleetFolder& folder, const wire::Site& site) {
  const uint32_t id = raw(site.id);
  const bool shares_machine = site.address.ip == loopback_address(0).ip ||
                              std::ranges::any_of(folder.city().sites, [&](const wire::Site& other) {
                                return other.id != site.id && other.address.ip == site.address.ip;
                              });
  return write_config(
      folder, folder.config_path(Role::kRelay, id), Role::kRelay,
      shares_machine ? fmt::format("http = {}\n", loopback(kTrialRelayHttpPort + id % kTrialSiteIdMax)) : "");
}

std::filesystem::path car_config_path(const FleetFolder& folder) {
  return folder.city_path().replace_filename("car.toml");
}

Result<> write_car_config(const FleetFolder& folder, const std::string& radio) {
  return write_config(folder, car_config_path(folder), Role::kCar,
                      fmt::format("\n[direct]\ninterface = {}\n\n[video]\n# source = "
                                  "\"/dev/video0\"\n# capture_delay_ms = 20  # measure "
                                  "it\n\n[[outputs]]\nname = \"ahead\"\n# watch = \"ahead\"\n",
                                  toml_quoted(radio)));
}

std::filesystem::path camera_config_path(const FleetFolder& folder, uint32_t id) {
  return folder.city_path().replace_filename(fmt::format("camera-{}.toml", id));
}

Result<> write_camera_config(const FleetFolder& folder, uint32_t id, const std::string& radio,
                             const std::string& roadside_table) {
  return write_file_atomically(
      folder.draft_of(camera_config_path(folder, id)),
      fmt::format(
          "# Run it with: sidelink car camera-{0}.toml\n# Paths are relative to this file.\n"
          "city = \"city.toml\"\nidentity = \"car-{0}.key\"\ndata = \"data/car-{0}\"\n\n{1}\n"
          "[direct]\ninterface = {2}\n\n[cellular]\n# interface = \"wwan0\"  # its modem, for repairs\n"
          "# repair = false  # if it has none\n\n[video]\n# source = \"/dev/video0\"\n"
          "# capture_delay_ms = 20  # measure it\n# autostart = true\n",
          id, roadside_table, toml_quoted(radio)));
}

Result<> write_trial_car_config(FleetFolder& folder, uint32_t id, uint32_t cars) {
  const uint32_t sender = id - (id - 1) % kConvoyCars;
  std::vector<std::string> peers;
  for (uint32_t peer = sender; peer < sender + kConvoyCars && peer <= cars; ++peer) {
    if (peer != id) peers.push_back(loopback(kTrialDirectPort + peer));
  }
  const std::vector<wire::Site>& sites = folder.city().sites;
  std::string text =
      fmt::format("http = {}\nsite = {}\n\n[direct]\nlisten = {}\npeers = [{}]\n\n",
                  loopback(kTrialCarHttpPort + id - 1), raw(sites[id / kConvoyCars % sites.size()].id),
                  loopback(kTrialDirectPort + id), fmt::join(peers, ", "));
  text += id == sender ? "[video]\nsource = \"road\"\nautostart = true\n"
                       : fmt::format("[[outputs]]\nname = \"ahead\"\nwatch = {}\n", sender);
  return write_config(folder, folder.config_path(Role::kCar, id), Role::kCar, text);
}

}  // namespace sidelink::cli
