// The operator's own list of relay sites, as a CSV file.
#pragma once

#include <filesystem>

#include "wire/city.h"

namespace sidelink::fleet {

// From the columns id, address, latitude and longitude, and query and domain if it has them. The sites come
// in order of id, with their neighbours and without keys.
Result<std::vector<wire::Site>> load_sites(const std::filesystem::path& path);

// An address that others can send to: "IP:PORT" or "NAME:PORT". A name is looked up now, and kept in `host`.
Result<Address> parse_site_address(const std::string& text, std::string& host);
// The address stays as it is if the name still has it. Otherwise IPv4 comes first, since its headers cost
// less.
Result<Address> look_up(const std::string& host, const Address& known);

// Says where one failure would stop bills or repairs.
void warn_of_weak_spots(const wire::City& city);

}  // namespace sidelink::fleet
