#include "cli/typed_values.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <cmath>

#include "base/number.h"

namespace sidelink::cli {
namespace {

// Each check gives what is wrong, or nothing.
template <typename T>
std::string make_decimal(std::string& text) {
  absl::StripAsciiWhitespace(&text);
  const std::optional<T> value = parse_number<T>(std::string_view(text).substr(text.starts_with('+')));
  if (!value || !std::isfinite(*value)) {
    return fmt::format("'{}' is not a {}", text,
                       std::is_floating_point_v<T> ? "decimal number"
                       : std::is_signed_v<T>       ? "whole number"
                                                   : "whole number of 0 or more");
  }
  text = fmt::to_string(*value);
  return {};
}

std::string check_value(std::string_view type, std::string& text) {
  if (text.empty()) return "the value is empty";
  if (type.starts_with("UINT")) return make_decimal<uint64_t>(text);
  if (type.starts_with("INT")) return make_decimal<int64_t>(text);
  if (type.starts_with("FLOAT") || type.starts_with("[FLOAT")) return make_decimal<double>(text);
  return {};
}

// CLI11 drops a list's empty items, and gives "--name=" the next word, before any check sees them.
std::string check_words(const CLI::Option& option, const std::vector<std::string>& words) {
  for (size_t i = 0; i < words.size(); ++i) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(words[i], absl::MaxSplits('=', 1));
    if (!parts.first.starts_with("--") || !option.check_name(parts.first)) continue;
    const std::string& value = absl::StrContains(words[i], '=') ? parts.second
                               : i + 1 < words.size()           ? words[i + 1]
                                                                : words[i];
    const std::vector<std::string> items = absl::StrSplit(value, option.get_delimiter());
    if (std::ranges::count(items, "") > 0)
      return value.empty() ? "the value is empty" : fmt::format("'{}' has an empty item", value);
  }
  return {};
}

}  // namespace

void read_values_as_typed(CLI::App& app, const std::vector<std::string>& words) {
  for (CLI::Option* option : app.get_options()) {
    if (option->get_items_expected_max() == 0) continue;
    const auto check = [type = option->get_type_name(), fault = check_words(*option, words)](
                           std::string& text) { return fault.empty() ? check_value(type, text) : fault; };
    option->transform(CLI::Validator(check, ""));
  }
  for (CLI::App* command : app.get_subcommands({})) read_values_as_typed(*command, words);
}

}  // namespace sidelink::cli
