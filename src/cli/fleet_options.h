// The options that several key commands have, and how their values are read.
#pragma once

#include "cli/command.h"
#include "fleet/fleet_folder.h"

namespace sidelink::cli {

using fleet::FleetFolder;

void add_fleet_option(CLI::App& options, std::filesystem::path& path);
void add_days_option(CLI::App& options, int& days);
void add_ids_option(CLI::App& options, std::vector<std::string>& ids);

// Numbers and ranges such as "7" and "10-20", ascending and without repeats.
Result<std::vector<uint32_t>> parse_ids(const std::vector<std::string>& words);

// An address that others can send to.
// "IP:PORT" or "NAME:PORT". A name is looked up now, and kept in `host`.
Result<Address> parse_site_address(const std::string& text, std::string& host);
// The address stays as it is if the name still has it. Otherwise IPv4 comes first, since its headers cost
// less.
Result<Address> look_up(const std::string& host, const Address& known);
Result<wire::Position> parse_position(const std::vector<double>& degrees);

}  // namespace sidelink::cli
