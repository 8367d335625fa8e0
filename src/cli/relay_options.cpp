#include "cli/relay_options.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

namespace sidelink::cli {
namespace {

constexpr std::array<std::pair<const char*, const char*>, 7> kKeys{{
    {"city", "The city file"},
    {"identity", "The relay's key file"},
    {"credentials", "The list of credentials"},
    {"data", "The folder for its part of the ledger"},
    {"listen", "IP:PORT for cars and other relays"},
    {"query_listen", "IP:PORT for the operator's commands"},
    {"http", "IP:PORT for health and metrics, or off"},
}};

std::string variable_of(const std::string& key) { return "SIDELINK_" + absl::AsciiStrToUpper(key); }

}  // namespace

RelayOptions::RelayOptions(CLI::App& app) {
  app.add_option("-c,--config,config", config_, "The relay's config file")->envname(variable_of("config"));
  app.add_option("--site", site_, "Its site. The key file is then relay-SITE.key beside the city file")
      ->envname(variable_of("site"));
  for (const auto& [key, meaning] : kKeys) {
    keys_[key] = app.add_option("--" + absl::StrReplaceAll(key, {{"_", "-"}}), meaning)
                     ->type_name("TEXT")
                     ->envname(variable_of(key));
  }
}

Result<node::RelayConfig> RelayOptions::load() const {
  const auto given = [this](const char* key) { return !keys_.at(key)->empty(); };
  if (config_.empty() && !(given("city") && given("data") && (site_ || given("identity"))))
    return fail("a relay needs --config, or else --city, --data, and --site or --identity");
  const Result<TomlTable> file = config_.empty() ? TomlTable::parse("", "relay") : TomlTable::load(config_);
  if (!file) return fail(file.error());
  for (const auto& [key, option] : keys_) {
    if (!option->empty())
      file->overrule(key, option->as<std::string>(), option->get_name() + " or " + variable_of(key));
  }
  if (site_ && !file->has("identity")) {
    const auto key_file = file->path("city", "").replace_filename(fmt::format("relay-{}.key", *site_));
    file->overrule("identity", key_file.string(), "--site or " + variable_of("site"));
  }
  return node::read_relay_config(*file).map([this](node::RelayConfig config) {
    config.site = site_;
    return config;
  });
}

}  // namespace sidelink::cli
