#include "fleet/sites_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/ranges.h>
#include <netdb.h>

#include "base/csv.h"
#include "base/number.h"
#include "ledger/homes/placement.h"
#include "wire/neighbours.h"

namespace sidelink::fleet {
namespace {

// Reads one row's cells by their columns' names, and keeps the first error.
class RowReader {
 public:
  RowReader(const CsvFile& file, const CsvRow& row) : file_(file), row_(row) {}

  bool has(std::string_view name) { return file_.has_column(name) && !text(name).empty(); }

  std::string text(std::string_view name) {
    const Result<size_t> column = file_.column(name);
    if (!column && outcome_) outcome_ = fail(column.error());
    return column ? row_.fields[*column] : "";
  }

  SiteId id(std::string_view name) {
    const uint16_t number = parse_number<uint16_t>(text(name)).value_or(raw(kNoSite));
    if (SiteId{number} == kNoSite)
      reject(name, fmt::format("'{}' is not a number from 0 to {}", text(name), raw(kNoSite) - 1));
    return SiteId{number};
  }

  Address address(std::string_view name, std::string& host) {
    const Result<Address> parsed = parse_site_address(text(name), host);
    if (!parsed) reject(name, parsed.error().message);
    return parsed.value_or(Address{});
  }

  // These numbers have no thousands, so either mark is the decimal one.
  double number(std::string_view name, const char* kind, double low, double high) {
    const DecimalMark mark =
        text(name).find(',') == std::string::npos ? DecimalMark::kPoint : DecimalMark::kComma;
    const Result<double> number =
        file_.column(name).and_then([&](size_t column) { return file_.number(row_, column, mark); });
    if (!number || *number < low || *number > high)
      reject(name, fmt::format("'{}' is not {} from {} to {}", text(name), kind, low, high));
    return number.value_or(0);
  }
  double degrees(std::string_view name, double limit) {
    return number(name, "decimal degrees", -limit, limit);
  }

  bool yes_or_no(std::string_view name) {
    bool yes = true;
    if (has(name) && !absl::SimpleAtob(text(name), &yes))
      reject(name, fmt::format("'{}' is neither yes nor no", text(name)));
    return yes;
  }

  std::string domain(std::string_view name) {
    std::string domain = has(name) ? text(name) : "";
    if (const Result<> named = wire::check_domain_name(domain); !named) reject(name, named.error().message);
    return domain;
  }

  void reject(std::string_view name, const std::string& cause) {
    if (!outcome_) return;
    const Result<size_t> column = file_.column(name);
    outcome_ = fail(column ? file_.error(row_, *column, cause) : column.error());
  }

  const Result<>& outcome() const { return outcome_; }

 private:
  const CsvFile& file_;
  const CsvRow& row_;
  Result<> outcome_;
};

wire::Site read_site(RowReader& row) {
  wire::Site site{.id = row.id("id")};
  site.address = row.address("address", site.host);
  site.serves_cars = row.yes_or_no("serves_cars");
  if (site.serves_cars || row.has("latitude") || row.has("longitude"))
    site.position = Position{row.degrees("latitude", 89), row.degrees("longitude", 180)};
  if (row.has("backhaul")) site.backhaul = row.address("backhaul", site.backhaul_host);
  std::string query_host;
  site.query = row.has("query") ? row.address("query", query_host) : site.address_for_relays();
  site.domain = row.domain("domain");
  site.metro = row.domain("metro");
  if (row.has("name")) site.name = row.text("name");
  if (const Result<> named = wire::check_site_name(site.name); !named)
    row.reject("name", named.error().message);
  if (row.has("weight")) site.weight = row.number("weight", "a number", 0, wire::kWeightMax);
  return site;
}

// Sites may be any distance apart, unless they share a metro, or a swap would bring them together.
void check_distance(RowReader& row, const wire::Site& site, const wire::Site& other) {
  if (!site.position || !other.position || site.metro != other.metro) return;
  const auto [latitude, longitude] = *site.position;
  const double metres = offset_between(*other.position, {latitude, longitude}).length();
  const double if_swapped = offset_between(*other.position, {longitude, latitude}).length();
  if (metres > wire::kMetroWidthMax && (!site.metro.empty() || if_swapped <= wire::kMetroWidthMax))
    row.reject("latitude",
               fmt::format("this is {:.0f} km from site {}; are latitude and longitude swapped? If "
                           "not, give the two different names in the column 'metro'",
                           metres / 1000, raw(other.id)));
}

Result<> add_site(RowReader row, std::vector<wire::Site>& sites) {
  const wire::Site site = read_site(row);
  for (const wire::Site& other : sites) {
    if (other.id == site.id) row.reject("id", fmt::format("site {} is listed twice", raw(site.id)));
    if (other.address == site.address)
      row.reject("address", fmt::format("site {} has it too", raw(other.id)));
    if (other.address_for_relays() == site.address_for_relays())
      row.reject(site.backhaul ? "backhaul" : "address", fmt::format("site {} has it too", raw(other.id)));
    check_distance(row, site, other);
  }
  if (sites.size() == wire::kSitesMax)
    row.reject("id", fmt::format("a city has at most {} sites", wire::kSitesMax));
  sites.push_back(site);
  return row.outcome();
}

}  // namespace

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

Result<std::vector<wire::Site>> load_sites(const std::filesystem::path& path) {
  std::vector<wire::Site> sites;
  const Result<> read = CsvFile::load(path, "address").and_then([&](CsvFile file) {
    return file.for_each_row([&](const CsvRow& row) { return add_site({file, row}, sites); });
  });
  if (!read) return fail(read.error());
  if (sites.empty()) return fail("{}: there is no site below the header", path.string());
  std::ranges::sort(sites, {}, &wire::Site::id);
  for (size_t place = 0; place < sites.size(); ++place)
    sites[place].neighbours = wire::sites_next_to(sites, place);
  for (wire::Site& site : sites) {
    for (const SiteId id : std::vector(site.neighbours))
      wire::make_neighbours(site, *std::ranges::lower_bound(sites, id, {}, &wire::Site::id));
  }
  return sites;
}

void warn_of_weak_spots(const wire::City& city) {
  if (const std::string crowded = ledger::crowded_domain(city); !crowded.empty())
    fmt::print(
        "The ledger would not survive the loss of all of {}. Add sites elsewhere; they need serve no cars.\n",
        crowded);
  std::vector<uint16_t> alone;
  for (const wire::Site& site : city.sites) {
    if (site.serves_cars && site.neighbours.empty() && city.sites.size() > 1) alone.push_back(raw(site.id));
  }
  if (!alone.empty())
    fmt::print("These sites have no neighbour, so their cars get no repairs while they are down: {}\n",
               fmt::join(alone, ", "));
}

}  // namespace sidelink::fleet
