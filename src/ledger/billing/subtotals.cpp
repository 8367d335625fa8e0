#include "ledger/billing/subtotals.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

namespace sidelink::ledger {
namespace {

std::vector<std::string> words_of(const std::string& cell) {
  return absl::StrSplit(absl::AsciiStrToLower(cell), absl::ByAnyChar(" :()*_"), absl::SkipEmpty());
}

bool is_total(const std::string& word) {
  static constexpr std::array kWords{"total",  "totals",      "subtotal",     "subtotals", "sum",
                                     "summe",  "summa",       "totalt",       "totale",    "totaal",
                                     "gesamt", "gesamtsumme", "zwischensumme"};
  const std::vector<std::string> parts = absl::StrSplit(word, '-');
  return std::ranges::find_first_of(parts, kWords) != parts.end();
}

}  // namespace

bool says_total(const std::string& cell) {
  return std::ranges::any_of(cell, absl::ascii_isalpha) && std::ranges::any_of(words_of(cell), is_total);
}

std::string besides_total(const std::string& cell) {
  if (!says_total(cell)) return cell;
  std::vector<std::string> words = words_of(cell);
  std::erase_if(words, [](const std::string& word) {
    return word == "grand" || word == "sub-total" || (word.find('-') == std::string::npos && is_total(word));
  });
  return absl::StrJoin(words, " ");
}

TotalCells total_cells_of(const CsvRow& row) {
  TotalCells totals;
  for (size_t column = 0; column < row.fields.size(); ++column) {
    if (says_total(row.fields[column])) totals = {totals.count + 1, column};
  }
  return totals;
}

void Subtotals::add(const CsvFile& file, const CsvRow& row, TotalCells totals, const std::string& sim,
                    double bytes) {
  Sums& sums = by_sim_[sim];
  sums.bytes.at(std::min(totals.count, sums.bytes.size() - 1)) += bytes;
  if (totals.count <= sums.totals_max) return;
  sums.totals_max = totals.count;
  sums.error = file.error(row, totals.last_column,
                          "this SIM has both records and a total of them; give --skip with the words or the "
                          "month that mark a total");
}

Result<> Subtotals::check_none() const {
  constexpr double kRounding = 0.02;
  size_t mixed = 0;
  std::map<std::string, Error> doubled;
  for (const auto& [sim, sums] : by_sim_) {
    const double most = sums.bytes.at(std::min(sums.totals_max, sums.bytes.size() - 1));
    const double rest = std::reduce(sums.bytes.begin(), sums.bytes.end()) - most;
    mixed += most != 0 && rest != 0 ? 1 : 0;
    if (std::abs(most - rest) < kRounding * most) doubled.emplace(sim, sums.error);
  }
  return 2 * doubled.size() > mixed ? fail(doubled.begin()->second) : Result<>();
}

}  // namespace sidelink::ledger
