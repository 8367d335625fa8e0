// The city file and members' identity files, both TOML. Errors name the file, the line and the cause.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "wire/city.h"
#include "wire/fleet.h"

namespace sidelink::wire {

Result<City> load_city(const std::filesystem::path& path);
Result<City> parse_city(std::string_view text, const std::filesystem::path& name);
Result<> save_city(const std::filesystem::path& path, const City& city);
// The same for two cities that differ at most in the addresses for queries, which may lead through tunnels.
uint64_t digest_of(const City& city);
// The signature covers what the digest does. Only the city's newest fleet key can make it.
void sign(City& city, const Fleet& fleet);
bool is_signed(const City& city, const Trust& judge);  // by a key that is the newest to `judge`

// An identity file holds secrets, so it is written with mode 600, and refused if everyone can read it.
Result<Identity> load_identity(const std::filesystem::path& path);
Result<> save_identity(const std::filesystem::path& path, const Identity& identity);

inline constexpr const char* kFleetKeyName = "fleet.key";

// The fleet's signing key, which is as secret. Its records are in the city file, whose `trust` is given.
Result<Fleet> load_fleet(const std::filesystem::path& path, const Trust& trust);
Result<> save_fleet(const std::filesystem::path& path, const Fleet& fleet);

std::string date_of(WallTime time);  // in UTC, as 2031-05-17

}  // namespace sidelink::wire
