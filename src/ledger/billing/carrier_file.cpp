#include "ledger/billing/carrier_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <cmath>
#include <map>
#include <numeric>

#include "ledger/billing/date_guess.h"
#include "ledger/row.h"

namespace sidelink::ledger {
namespace {

constexpr size_t kRowsSearchedForDates = 100;
constexpr size_t kDatesRemembered = 100'000;

bool says_total(const std::string& cell) {
  static constexpr std::array kWords{"total",  "totals", "subtotal", "sum",    "summe",        "summa",
                                     "totalt", "totale", "totaal",   "gesamt", "zwischensumme"};
  if (std::ranges::none_of(cell, absl::ascii_isalpha)) return false;
  const std::vector<std::string> words =
      absl::StrSplit(absl::AsciiStrToLower(cell), absl::ByAnyChar(" :-(*"));
  return std::ranges::find_first_of(words, kWords) != words.end();
}

// In small letters. A capital after a small letter begins a word too.
std::vector<std::string> words_of(const std::string& heading) {
  std::string spaced;
  for (size_t at = 0; at < heading.size(); ++at) {
    if (at > 0 && absl::ascii_isupper(heading[at]) && absl::ascii_islower(heading[at - 1])) spaced += ' ';
    spaced += absl::ascii_tolower(heading[at]);
  }
  return absl::StrSplit(spaced, absl::ByAnyChar(" _-.()/"));
}

bool names_dates(const std::string& heading) {
  static constexpr std::array kWords{"day", "mes", "jour", "mois", "fecha", "dates"};
  static constexpr std::array kEndings{"date", "datum", "timestamp", "month", "monat", "period"};
  return absl::EqualsIgnoreCase(heading, "tag") ||
         std::ranges::any_of(words_of(heading), [](const auto& word) {
           return std::ranges::count(kWords, word) > 0 ||
                  std::ranges::any_of(kEndings, [&](const char* ending) { return word.ends_with(ending); });
         });
}

// A row that says "total" may be its SIM's only one, or have that word in the name of a plan. It is a
// subtotal if such rows add up to about as much as the SIM's others, for most of the SIMs that have both.
class Subtotals {
 public:
  void add(const CsvFile& file, const CsvRow& row, const std::string& sim, double bytes) {
    const size_t totals = std::ranges::count_if(row.fields, says_total);
    Sums& sums = by_sim_[sim];
    sums.bytes.at(std::min(totals, sums.bytes.size() - 1)) += bytes;
    if (totals <= sums.totals_max) return;
    sums.totals_max = totals;
    const auto last = std::find_if(row.fields.rbegin(), row.fields.rend(), says_total);
    sums.error =
        file.error(row, row.fields.rend() - last - 1,
                   "this SIM has both records and a total of them; take one kind of row out of the file");
  }

  Result<> check_none() const {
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

 private:
  struct Sums {
    std::array<double, 3> bytes{};  // by how many of a row's cells say so
    size_t totals_max = 0;
    Error error;  // of the first row with that many
  };
  absl::flat_hash_map<std::string, Sums> by_sim_;
};

// A file's amounts are added up under each decimal mark, since the cell that shows which it has may be the
// last.
struct Reading {
  DecimalMark mark;
  bool possible = true;
  CarrierUsage usage;
  Subtotals subtotals;
};

// A column under a heading that does not tell. It has dates if half of its cells with digits seem to. Amounts
// can pass for dates that are bare numbers, so those must all have one form. An invoice's number may have it
// too, but it is the same in every row.
struct GuessedColumn {
  size_t cells = 0;
  size_t dates = 0;  // in the form of the first
  std::optional<DateGuess::Form> form;
  std::string first;
  bool varies = false;
  std::optional<Error> outside;  // of its first cell that would be outside the period

  bool has_dates() const { return is_plainly_dated() ? 2 * dates >= cells : dates == cells; }
  bool is_plainly_dated() const {
    return form == DateGuess::Form::kWritten || form == DateGuess::Form::kStamp;
  }
  bool dates_rows_outside() const {
    return has_dates() && outside && (varies || form == DateGuess::Form::kUnixTime || is_plainly_dated());
  }
};

class Reader {
 public:
  Reader(const CsvFile& file, const CarrierColumns& columns, const SimMap& sims, const Period& period)
      : file_(file), columns_(columns), sims_(sims), period_(period), guessed_(file.header().size()) {
    for (const std::string& heading : file.header()) has_dates_.push_back(names_dates(heading));
    for (const DecimalMark mark : {DecimalMark::kPoint, DecimalMark::kComma}) {
      if (columns.decimal_mark == mark || columns.decimal_mark == DecimalMark::kUnknown)
        readings_.push_back({mark});
    }
  }

  Result<> find_columns() {
    const auto find = [&](const std::string& name, size_t& place) {
      return file_.column(name).map([&](size_t found) { place = found; });
    };
    Result<> found = find(columns_.sim, sim_column_);
    for (const std::string& name : columns_.usage)
      found = found.and_then([&] { return find(name, usage_columns_.emplace_back()); });
    if (!columns_.date.empty() && columns_.date != "none")
      found = found.and_then([&] { return find(columns_.date, date_column_.emplace()); });
    if (!found) return found;
    for (const size_t column : usage_columns_) {
      if (std::ranges::count(usage_columns_, column) > 1 || column == sim_column_ || column == date_column_)
        return fail("the carrier's column '{}' is named twice in the options", file_.header()[column]);
    }
    return {};
  }

  Result<> take(const CsvRow& row) {
    if (!is_record(row)) {
      ++rows_of_totals_;
      return {};
    }
    const Result<std::string> sim = read_sim(file_, row, sim_column_);
    if (!sim) return fail(sim.error());
    const Result<Period> days = days_of(row);
    if (!days) return fail(days.error());
    if (!overlap(period_, *days)) {
      ++rows_outside_period_;
      return {};
    }
    if (!covers(period_, *days))
      return fail(file_.error(row, *date_column_, "only a part of this month is in the period"));
    return car_of(row, *sim, *days).and_then([&](std::optional<CarId> car) { return add(row, *sim, car); });
  }

  Result<CarrierUsage> finish() {
    for (const GuessedColumn& column : guessed_) {
      if (column.dates_rows_outside()) return fail(*column.outside);
    }
    if (doubt_ && std::ranges::count(readings_, true, &Reading::possible) != 1) return fail(*doubt_);
    Reading& reading = readings_.front().possible ? readings_.front() : readings_.back();
    if (const Result<> single = reading.subtotals.check_none(); !single) return fail(single.error());
    CarrierUsage usage = std::move(reading.usage);
    usage.rows_of_totals = rows_of_totals_;
    usage.rows_outside_period = rows_outside_period_;
    return usage;
  }

 private:
  bool is_record(const CsvRow& row) const {
    const std::string& sim = row.fields[sim_column_];
    if (sims_.contains(sim)) return true;
    if (sim.empty() ? std::ranges::any_of(row.fields, says_total) : says_total(sim)) return false;
    const bool no_usage =
        std::ranges::all_of(usage_columns_, [&](size_t column) { return row.fields[column].empty(); });
    const bool text = sim.empty() || absl::ascii_isalpha(sim[0]);
    return row.fields != file_.header() && !(no_usage && text);
  }

  const std::vector<Period>& dates_in(const std::string& text) {
    if (const auto known = dates_.find(text); known != dates_.end()) return known->second;
    if (dates_.size() == kDatesRemembered) dates_.clear();
    return dates_[text] = readings_of(text, columns_.date_order);
  }

  Result<Period> days_of(const CsvRow& row) {
    if (!date_column_)
      return (columns_.date.empty() ? check_other_dates(row) : Result<>()).map([&] { return period_; });
    const std::vector<Period>& read = dates_in(row.fields[*date_column_]);
    return read.size() == 1 ? read[0] : read_date(file_, row, *date_column_, columns_.date_order);
  }

  // Which column dates the usage is for the user to say: a file may also give the day of its invoice.
  Result<> check_other_dates(const CsvRow& row) {
    const bool searching = ++rows_checked_ <= kRowsSearchedForDates;
    for (size_t column = 0; column < row.fields.size(); ++column) {
      if (column == sim_column_ || std::ranges::count(usage_columns_, column) != 0) continue;
      const std::string& text = row.fields[column];
      const std::string& name = file_.header()[column];
      const bool tried =
          has_dates_[column] || (searching && (!std::ranges::all_of(text, absl::ascii_isdigit) ||
                                               absl::StrContains(absl::AsciiStrToLower(name), "dat")));
      const std::vector<Period>& read = dates_in(tried ? text : "");
      if (read.empty() && !has_dates_[column]) guess_at(row, column);
      if (read.empty() && has_dates_[column] && std::ranges::any_of(text, absl::ascii_isdigit))
        return fail(unreadable_date(row, column));
      for (const Period& days : read) {
        has_dates_[column] = true;
        if (covers(period_, days)) continue;
        return fail(file_.error(
            row, column,
            fmt::format("'{}' may be outside the period; give --date-column '{}' to leave such rows "
                        "out, or --date-column none to add them all",
                        text, name)));
      }
    }
    return {};
  }

  void guess_at(const CsvRow& row, size_t column) {
    GuessedColumn& guessed = guessed_[column];
    const std::string& text = row.fields[column];
    if ((guessed.cells >= kRowsSearchedForDates && !guessed.has_dates()) ||
        std::ranges::none_of(text, absl::ascii_isdigit))
      return;
    ++guessed.cells;
    const std::optional<DateGuess> guess = guess_date(text, period_);
    if (!guess || guessed.form.value_or(guess->form) != guess->form) return;
    ++guessed.dates;
    if (!std::exchange(guessed.form, guess->form)) guessed.first = text;
    guessed.varies = guessed.varies || text != guessed.first;
    const auto inside = [&](const Period& days) { return covers(period_, days); };
    if (!guessed.outside && !std::ranges::all_of(guess->readings, inside))
      guessed.outside = unreadable_date(row, column);
  }

  Error unreadable_date(const CsvRow& row, size_t column) const {
    return file_.error(row, column,
                       fmt::format("'{}' may be a date outside the period, and cannot be read; write dates "
                                   "as 2027-01-05, or give --date-column with the right one, or none",
                                   row.fields[column]));
  }

  Result<std::optional<CarId>> car_of(const CsvRow& row, const std::string& sim, const Period& days) const {
    std::optional<CarId> car;
    if (const auto known = find_sim(sims_, sim); known != sims_.end()) {
      for (const SimAssignment& assignment : known->second) {
        if (!overlap(assignment.days, days)) continue;
        if (car.value_or(assignment.car) != assignment.car)
          return fail(file_.error(row, sim_column_,
                                  "this SIM moved between cars, so its rows need days; give --date-column"));
        car = assignment.car;
      }
    }
    if (!car && readings_.front().usage.without_car.size() == kSimsMax)
      return fail(file_.error(row, sim_column_, fmt::format("over {} SIMs have no car", kSimsMax)));
    return car;
  }

  Result<> add(const CsvRow& row, const std::string& sim, std::optional<CarId> car) {
    for (Reading& reading : readings_) {
      Usage& sum = car ? reading.usage.by_car[*car] : reading.usage.without_car[sim];
      ++sum.records;
      const int64_t before = sum.bytes;
      for (const size_t column : usage_columns_) {
        const Result<double> amount = amount_in(row, column, reading);
        if (!amount) return fail(amount.error());
        const double bytes = *amount * columns_.unit_bytes;
        if (std::abs(static_cast<double>(sum.bytes) + bytes) <= static_cast<double>(kTotalMax)) {
          sum.bytes += std::llround(bytes);
        } else if (doubt_) {
          reading.possible = false;
        } else {
          return fail(file_.error(row, column, "usage must be under 280 TB a car"));
        }
      }
      reading.subtotals.add(file_, row, sim, static_cast<double>(sum.bytes - before));
    }
    return {};
  }

  // A cell that has one meaning counts so in both readings. One that has two is the file's doubt.
  Result<double> amount_in(const CsvRow& row, size_t column, Reading& reading) {
    if (!reading.possible && doubt_) return 0;
    const Result<double> marked = file_.number(row, column, reading.mark);
    const Result<double> evident =
        file_.number(row, column, columns_.decimal_mark, "give --decimal-mark point or --decimal-mark comma");
    reading.possible = reading.possible && marked;
    if (marked && !evident && !doubt_) doubt_ = evident.error();
    return marked ? marked : evident;
  }

  const CsvFile& file_;
  const CarrierColumns& columns_;
  const SimMap& sims_;
  Period period_;
  std::vector<GuessedColumn> guessed_;  // by column
  size_t sim_column_ = 0;
  std::vector<size_t> usage_columns_;
  std::optional<size_t> date_column_;
  std::vector<bool> has_dates_;  // by column
  size_t rows_checked_ = 0;
  absl::flat_hash_map<std::string, std::vector<Period>> dates_;
  std::vector<Reading> readings_;
  std::optional<Error> doubt_;  // of the first cell that could be thousands or a fraction
  size_t rows_of_totals_ = 0;
  size_t rows_outside_period_ = 0;
};

}  // namespace

Result<CarrierUsage> read_carrier_usage(CsvFile& file, const CarrierColumns& columns, const SimMap& sims,
                                        const Period& period) {
  Reader reader(file, columns, sims, period);
  return reader.find_columns()
      .and_then([&] { return file.for_each_row([&](const CsvRow& row) { return reader.take(row); }); })
      .and_then([&] { return reader.finish(); });
}

}  // namespace sidelink::ledger
