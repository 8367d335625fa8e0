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

Result<wire::Position> parse_position(const std::vector<double>& degrees);

}  // namespace sidelink::cli
