#include "fleet/amounts.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <array>
#include <cmath>

#include "base/number.h"
#include "wire/month.h"

namespace sidelink::fleet {
namespace {

struct Unit {
  std::string_view name;
  double bytes;
};

// The first four are those that are printed.
constexpr std::array<Unit, 8> kUnits{{{"TB", 1e12},
                                      {"GB", 1e9},
                                      {"MB", 1e6},
                                      {"kB", 1e3},
                                      {"PB", 1e15},
                                      {"MiB", 0x1p20},
                                      {"GiB", 0x1p30},
                                      {"TiB", 0x1p40}}};

const Unit* unit_named(std::string_view name) {
  const auto* found = std::ranges::find(kUnits, name, &Unit::name);
  return found == kUnits.end() ? nullptr : found;
}

Result<Amount> parse_amount(std::string_view given, std::string_view example) {
  const std::string spaced =
      absl::StrReplaceAll(std::string(given), {{"\u00a0", " "}, {"\u202f", " "}});  // as pasted
  const std::string text(absl::StripAsciiWhitespace(spaced));
  const size_t end = std::min(text.find_first_not_of("-0123456789."), text.size());
  const std::optional<double> number = parse_number<double>(std::string_view(text).substr(0, end));
  const std::string unit(absl::StripAsciiWhitespace(text.substr(end)));
  if (!number || unit.empty() || unit.find_first_of("0123456789,") != std::string::npos)
    return fail("'{}' is not a number and a unit, such as \"{}\"", text, example);
  if (*number < 0) return fail("'{}' is negative", text);
  return Amount{*number, unit};
}

}  // namespace

Result<Amount> parse_price(std::string_view text) {
  Result<Amount> price = parse_amount(text, "2.50 EUR");
  if (price && unit_named(price->unit) != nullptr) return fail("'{}' is not a currency", price->unit);
  if (price && price->number == 0) return fail("a price must be more than 0");
  return price;
}

Result<std::optional<int64_t>> parse_limit(std::string_view text, const std::optional<Amount>& price_per_gb) {
  if (text == "none") return std::nullopt;
  const Result<Amount> amount = parse_amount(text, "1.5 GB");
  if (!amount) return fail(amount.error());
  const Unit* unit = unit_named(amount->unit);
  if (unit == nullptr && (!price_per_gb || price_per_gb->unit != amount->unit))
    return fail("'{}' is an unknown unit; use MB, GB, TB, MiB, GiB, TiB, or {}", amount->unit,
                price_per_gb ? price_per_gb->unit : "a currency that price_per_gb names, as in \"2.50 EUR\"");
  const double bytes = amount->number * (unit != nullptr ? unit->bytes : 1e9 / price_per_gb->number);
  if (bytes < wire::kLimitMin)
    return fail(
        "'{}' is under {}, which a car needs to hear of the next limit; `repair = false` stops repairs", text,
        text_of_bytes(wire::kLimitMin));
  if (bytes > wire::kLimitMax) return fail("'{}' is over {}", text, text_of_bytes(wire::kLimitMax));
  return std::llround(bytes);
}

std::string text_of_bytes(double bytes) {
  const Unit& unit = *std::find_if(kUnits.begin(), kUnits.begin() + 3,
                                   [&](const Unit& each) { return bytes >= each.bytes; });
  return fmt::format("{:.4g} {}", bytes / unit.bytes, unit.name);
}

}  // namespace sidelink::fleet
