// Monthly limits as an operator writes them: in bytes, or in money at a price.
#pragma once

#include <optional>
#include <string>

#include "base/result.h"

namespace sidelink::fleet {

// A number and its unit, such as "1.5 GB" or "20 EUR".
struct Amount {
  double number = 0;
  std::string unit;
};

Result<Amount> parse_price(std::string_view text);  // of a GB
// In bytes. "none" gives nothing.
Result<std::optional<int64_t>> parse_limit(std::string_view text, const std::optional<Amount>& price_per_gb);
std::string text_of_bytes(double bytes);

}  // namespace sidelink::fleet
