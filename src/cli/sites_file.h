// The operator's own list of relay sites, as a CSV file.
#pragma once

#include <filesystem>

#include "wire/city.h"

namespace sidelink::cli {

// From the columns id, address, latitude and longitude, and query and domain if it has them. The sites come
// in order of id, with their neighbours and without keys.
Result<std::vector<wire::Site>> load_sites(const std::filesystem::path& path);

// Up to here plain placement is even enough, and relays of release 0.5.0 can take part.
inline constexpr size_t kPlainSitesMax = 16;

// Says where one failure would stop bills or repairs.
void warn_of_weak_spots(const wire::City& city);

}  // namespace sidelink::cli
