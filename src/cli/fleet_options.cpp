#include "cli/fleet_options.h"

#include <absl/strings/ascii.h>
#include <netdb.h>

#include <set>

#include "base/number.h"

namespace sidelink::cli {

void add_fleet_option(CLI::App& options, std::filesystem::path& path) {
  path = ".";
  options.add_option("--fleet", path, "The folder that `sidelink init` made (default: this one)")
      ->type_name("DIR");
}

void add_days_option(CLI::App& options, int& days) {
  days = fleet::kValidDays;
  options.add_option("--days", days, "How long credentials last")
      ->check(CLI::Range(1, 3650))
      ->capture_default_str();
}

void add_ids_option(CLI::App& options, std::vector<std::string>& ids) {
  options.add_option("ids", ids, "Numbers, or ranges such as 10-20")->required();
}

Result<std::vector<uint32_t>> parse_ids(const std::vector<std::string>& words) {
  std::set<uint32_t> ids;
  for (const std::string_view word : words) {
    const size_t dash = word.find('-');
    const std::optional<uint32_t> first = parse_number<uint32_t>(word.substr(0, dash));
    const std::optional<uint32_t> last =
        dash == std::string_view::npos ? first : parse_number<uint32_t>(word.substr(dash + 1));
    if (!first || !last || *last < *first)
      return fail("'{}' is not a number from 0 to {}, or a range such as 10-20", word, UINT32_MAX);
    for (uint64_t id = *first; id <= *last; ++id) {
      ids.insert(static_cast<uint32_t>(id));
      if (ids.size() > fleet::kMembersAtOnceMax)
        return fail("one command takes at most {} ids", fleet::kMembersAtOnceMax);
    }
  }
  return std::vector(ids.begin(), ids.end());
}

Result<Address> look_up(const std::string& host, const Address& known) {
  const addrinfo hints{.ai_socktype = SOCK_DGRAM};
  addrinfo* first = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &first); error != 0)
    return fail("the name '{}' cannot be looked up: {}", host, gai_strerror(error));
  std::vector<Address> found;
  for (const addrinfo* each = first; each != nullptr; each = each->ai_next) {
    std::array<char, NI_MAXHOST> ip{};
    getnameinfo(each->ai_addr, each->ai_addrlen, ip.data(), ip.size(), nullptr, 0, NI_NUMERICHOST);
    const std::string text = each->ai_family == AF_INET ? ip.data() : fmt::format("[{}]", ip.data());
    if (const auto address = parse_address(fmt::format("{}:{}", text, known.port))) found.push_back(*address);
  }
  freeaddrinfo(first);
  if (found.empty()) return fail("the name '{}' has no address that can be used", host);
  return std::ranges::min(
      found, {}, [&](const Address& each) { return std::tuple(each != known, !is_ipv4(each), each.ip); });
}

Result<Address> parse_site_address(const std::string& text, std::string& host) {
  Result<Address> address = parse_address(text);
  const size_t colon = text.find(':');
  const std::string name = text.substr(0, colon);
  const std::optional<uint16_t> port = parse_number<uint16_t>(text.substr(colon + 1));
  // The last part of a name begins with a letter, so a mistyped number is never looked up.
  if (!address && port && absl::ascii_isalpha(name[name.rfind('.') + 1])) {
    host = name;
    address = look_up(host, {.port = *port});
  }
  if (address && !is_destination(*address)) return fail("'{}' is not an address that cars can send to", text);
  return address;
}

Result<wire::Position> parse_position(const std::vector<double>& degrees) {
  if (degrees.size() == 2 && std::abs(degrees[0]) <= 89 && std::abs(degrees[1]) <= 180)
    return wire::Position{degrees[0], degrees[1]};
  return fail(
      "--position takes a latitude from -89 to 89 and a longitude from -180 to 180, as in 59.33,18.06");
}

}  // namespace sidelink::cli
