#include "cli/sites_file.h"

#include "base/csv.h"
#include "base/number.h"
#include "cli/fleet_options.h"
#include "wire/neighbours.h"

namespace sidelink::cli {
namespace {

constexpr double kCityWidthMax = 500'000;  // metres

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

  Address address(std::string_view name) {
    const Result<Address> parsed = parse_site_address(text(name));
    if (!parsed) reject(name, parsed.error().message);
    return parsed.value_or(Address{});
  }

  // Degrees have no thousands, so either mark is the decimal one.
  double degrees(std::string_view name, double limit) {
    const DecimalMark mark =
        text(name).find(',') == std::string::npos ? DecimalMark::kPoint : DecimalMark::kComma;
    const Result<double> number =
        file_.column(name).and_then([&](size_t column) { return file_.number(row_, column, mark); });
    if (!number || std::abs(*number) > limit)
      reject(name, fmt::format("'{}' is not decimal degrees from -{} to {}", text(name), limit, limit));
    return number.value_or(0);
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

Result<> add_site(RowReader row, std::vector<wire::Site>& sites) {
  const wire::Site site{.id = row.id("id"),
                        .address = row.address("address"),
                        .position = Position{row.degrees("latitude", 89), row.degrees("longitude", 180)},
                        .query = row.address(row.has("query") ? "query" : "address"),
                        .domain = row.has("domain") ? row.text("domain") : ""};
  if (const Result<> named = wire::check_domain_name(site.domain); !named)
    row.reject("domain", named.error().message);
  for (const wire::Site& other : sites) {
    if (other.id == site.id) row.reject("id", fmt::format("site {} is listed twice", raw(site.id)));
    if (other.address == site.address)
      row.reject("address", fmt::format("site {} has it too", raw(other.id)));
    if (const double metres = offset_between(*other.position, *site.position).length();
        metres > kCityWidthMax)
      row.reject("latitude",
                 fmt::format("this is {:.0f} km from site {}; are latitude and longitude swapped?",
                             metres / 1000, raw(other.id)));
  }
  if (sites.size() == wire::kSitesMax)
    row.reject("id", fmt::format("a city has at most {} sites", wire::kSitesMax));
  sites.push_back(site);
  return row.outcome();
}

}  // namespace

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

}  // namespace sidelink::cli
