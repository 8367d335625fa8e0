#include "ledger/billing/sim_map.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace sidelink::ledger {
namespace {

constexpr size_t kSimLettersMax = 64;
constexpr size_t kIccidDigitsMin = 18;

bool is_iccid(std::string_view text) {
  return text.size() >= kIccidDigitsMin && std::ranges::all_of(text, absl::ascii_isdigit);
}

char luhn_digit(std::string_view digits) {
  int sum = 0;
  for (size_t back = 0; back < digits.size(); ++back) {
    const int weighted = (digits[digits.size() - 1 - back] - '0') * (back % 2 == 0 ? 2 : 1);
    sum += weighted / 10 + weighted % 10;
  }
  return static_cast<char>('0' + (10 - sum % 10) % 10);
}

Result<Period> read_days(const CsvFile& file, const CsvRow& row, DateOrder order) {
  Period days{std::chrono::sys_days::min(), std::chrono::sys_days::max()};
  for (const auto& [name, end] : {std::pair{"from", &Period::first}, std::pair{"to", &Period::last}}) {
    if (!file.has_column(name)) continue;
    const Result<size_t> column = file.column(name);
    if (!column) return fail(column.error());
    if (row.fields[*column].empty()) continue;
    Result<Period> date = read_date(file, row, *column, order);
    if (!date) return date;
    days.*end = (*date).*end;
    if (days.first > days.last) return fail(file.error(row, *column, "it is before the first day"));
  }
  return days;
}

}  // namespace

Result<std::string> read_sim(const CsvFile& file, const CsvRow& row, size_t column) {
  std::string sim = row.fields[column];
  if (is_iccid(sim) && sim.size() <= kSimLettersMax) return sim;
  if (sim.starts_with("=\"") && sim.ends_with('"')) sim = sim.substr(2, sim.size() - 3);
  if (sim.starts_with('\'')) sim.erase(0, 1);
  std::erase(sim, ' ');
  if (sim.empty()) return fail(file.error(row, column, "it is empty"));
  if (sim.size() > kSimLettersMax) return fail(file.error(row, column, "it is too long for a SIM's number"));

  // An ICCID is printed in groups, and a modem pads it with an F.
  std::string digits = sim.substr(0, sim.find_last_not_of("Ff") + 1);
  std::erase_if(digits, [](char letter) { return letter == '-' || !absl::ascii_isgraph(letter); });
  if (is_iccid(digits)) return digits;
  // A spreadsheet that takes it for a quantity keeps only 15 of its digits.
  if (sim.find_first_not_of("0123456789.,Ee+") == std::string::npos &&
      sim.find_first_of(".,", 1) != std::string::npos)
    return fail(file.error(row, column,
                           fmt::format("'{}' was rewritten as a quantity; export this column as text", sim)));
  return sim;
}

SimMap::const_iterator find_sim(const SimMap& sims, const std::string& sim) {
  if (const auto found = sims.find(sim); found != sims.end() || !is_iccid(sim)) return found;
  const std::string shorter = sim.substr(0, sim.size() - 1);
  const auto found = sims.find(sim + luhn_digit(sim));
  return found == sims.end() && luhn_digit(shorter) == sim.back() ? sims.find(shorter) : found;
}

Result<Period> read_date(const CsvFile& file, const CsvRow& row, size_t column, DateOrder order) {
  const std::string& text = row.fields[column];
  const std::vector<Period> readings = readings_of(text, order);
  if (readings.size() == 1) return readings[0];
  return fail(
      file.error(row, column,
                 readings.empty()
                     ? fmt::format("'{}' is not a date, such as 2027-01-05", text)
                     : fmt::format("'{}' could be either of two days; give --date-order dmy or mdy", text)));
}

Result<SimMap> read_sim_map(CsvFile& file, const Period& period, DateOrder order) {
  const Result<size_t> car_column = file.column("car");
  const Result<size_t> sim_column = file.column("sim");
  if (!car_column || !sim_column) return fail(car_column ? sim_column.error() : car_column.error());
  SimMap sims;
  size_t count = 0;
  const auto take = [&](const CsvRow& row) -> Result<> {
    const Result<uint64_t> number = file.whole_number(row, *car_column);
    if (!number) return fail(number.error());
    if (*number > UINT32_MAX) return fail(file.error(row, *car_column, "no car has so large a number"));
    const Result<std::string> sim = read_sim(file, row, *sim_column);
    const Result<Period> days = read_days(file, row, order);
    if (!sim || !days) return fail(sim ? days.error() : sim.error());
    if (!overlap(*days, period)) return {};

    const SimAssignment assignment{static_cast<CarId>(*number), *days};
    std::vector<SimAssignment>& assignments = sims[*sim];
    for (const SimAssignment& other : assignments) {
      if (other.car == assignment.car && covers(other.days, assignment.days)) return {};
      if (other.car == assignment.car || !overlap(other.days, assignment.days)) continue;
      return fail(file.error(
          row, *sim_column,
          fmt::format("this SIM already belongs to car {}; if it moved, give each car its own days "
                      "in the columns from and to",
                      raw(other.car))));
    }
    if (++count > kSimsMax)
      return fail(file.error(row, *sim_column, fmt::format("there are over {} SIMs", kSimsMax)));
    assignments.push_back(assignment);
    return {};
  };
  return file.for_each_row(take).map([&] { return std::move(sims); });
}

}  // namespace sidelink::ledger
