#include "ledger/billing/carrier_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fnmatch.h>

#include <cmath>

#include "ledger/billing/subtotals.h"
#include "ledger/query/query.h"
#include "ledger/rows/row.h"

namespace sidelink::ledger {
namespace {

constexpr size_t kDatesRemembered = 100'000;
constexpr Period kAllTime{Filter{}.day_first, Filter{}.day_last};
constexpr ptrdiff_t kSimDigitsMin = 9;  // which is more than a date has
constexpr size_t kImsiDigitsMin = 14;   // and this, more than an account's or a telephone's number

// An ICCID, an IMSI or a telephone number.
bool is_sims_number(std::string_view text) {
  if (text.starts_with('+')) text.remove_prefix(1);
  return std::ssize(text) >= kSimDigitsMin && std::ranges::all_of(text, absl::ascii_isdigit);
}

bool is_amount(const std::string& text) {
  return std::ranges::any_of(text, absl::ascii_isdigit) &&
         text.find_first_not_of("0123456789.,'Ee+ ", text.starts_with('-') ? 1 : 0) == std::string::npos;
}

// Carriers round to whole or half kilobytes, of either size, and then write that to some number of decimals.
bool looks_rounded(double amount, double unit_bytes) {
  double digit_bytes = unit_bytes;  // what its last digit is worth
  for (double rest = amount; digit_bytes > 1 && std::abs(rest - std::round(rest)) > 1e-6; rest *= 10)
    digit_bytes /= 10;
  return std::ranges::any_of(std::array{500.0, 512.0}, [&](double step) {
    return std::abs(std::remainder(amount * unit_bytes, step)) <= digit_bytes / 2;
  });
}

std::vector<std::string> pieces_of(std::string text, const std::string& separators) {
  std::erase(text, '"');
  return absl::StrSplit(text, absl::ByAnyChar(separators));
}

// A file's amounts are added up under each decimal mark, since the cell that shows which it has may be the
// last.
struct Reading {
  DecimalMark mark;
  bool possible = true;
  CarrierUsage usage;
  Subtotals subtotals;
};

class Reader {
 public:
  Reader(const CsvFile& file, const CarrierColumns& columns, const SimMap& sims, const Period& period)
      : file_(file),
        columns_(columns),
        sims_(sims),
        period_(period),
        sims_have_names_(sims.empty() ||
                         !std::ranges::all_of(sims, is_sims_number, &SimMap::value_type::first)) {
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

  bool skips(const CsvRow& row) {
    const auto matches = [](const std::string& cell, const std::string& name) {
      return !cell.empty() && (cell == name || fnmatch(name.c_str(), cell.c_str(), FNM_CASEFOLD) == 0);
    };
    const bool named = std::ranges::find_first_of(row.fields, columns_.skip, matches) != row.fields.end();
    const bool skipped = named || row.fields == file_.header();
    rows_of_totals_ += skipped ? 1 : 0;
    return skipped;
  }

  Result<> take_titles() {
    for (CsvRow title : file_.titles()) {
      if (skips(title)) continue;
      title.fields.resize(std::max(title.fields.size(), file_.header().size()));
      if (is_known_sim(title.fields[sim_column_]) && has_usage(title))
        return fail(file_.error(title, sim_column_, "this record is above the header"));
      if (Result<> noted = take_text(title, true); !noted) return noted;
    }
    return {};
  }

  Result<> take(const CsvRow& row) {
    if (!is_known_sim(row.fields[sim_column_]) && (!has_usage(row) || is_total(row))) return take_text(row);
    // Two stray quotes make one cell of all the lines between them.
    for (size_t column = 0; column < row.fields.size(); ++column) {
      if (const std::string& cell = row.fields[column];
          cell.find_first_of("\r\n") != std::string::npos && has_sim_and_amount(cell))
        return hidden_record(row, column);
    }
    const Result<std::string> sim = read_sim(file_, row, sim_column_);
    if (!sim) return fail(sim.error());
    if (!sims_have_names_ && !is_sims_number(*sim))
      return fail(file_.error(row, sim_column_,
                              fmt::format("'{0}' is not a SIM; give --skip '{0}' to leave this row out",
                                          row.fields[sim_column_])));
    last_record_ = row.fields;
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
    if (some_undated_ && unread_text_) return fail(*unread_text_);
    if (doubt_ && std::ranges::count(readings_, true, &Reading::possible) != 1) return fail(*doubt_);
    Reading& reading = readings_.front().possible ? readings_.front() : readings_.back();
    if (const Result<> single = reading.subtotals.check_none(); !single) return fail(single.error());
    CarrierUsage usage = std::move(reading.usage);
    usage.rows_of_totals = rows_of_totals_;
    usage.rows_outside_period = rows_outside_period_;
    return usage;
  }

 private:
  bool is_known_sim(const std::string& text) const {
    if (sims_.contains(text)) return true;
    const Result<std::string> sim = read_sim(file_, {.fields = {text}}, 0);
    return sim && find_sim(sims_, *sim) != sims_.end();
  }

  bool has_usage(const CsvRow& row) const {
    return std::ranges::any_of(usage_columns_, [&](size_t column) { return !row.fields[column].empty(); });
  }

  // A record's SIM may be left out where it repeats, and its plan or account may have "Total" in its name.
  bool is_total(const CsvRow& row) const {
    if (const std::string& sim = row.fields[sim_column_]; !sim.empty()) return says_total(sim);
    return std::ranges::any_of(row.fields, [&](const std::string& cell) {
      return says_total(cell) && (besides_total(cell).empty() || std::ranges::count(last_record_, cell) == 0);
    });
  }

  // A whole month marks a total as well as the word does.
  TotalCells marks_of_total(const CsvRow& row) {
    TotalCells totals = total_cells_of(row);
    for (size_t column = 0; column < row.fields.size(); ++column) {
      if (columns_.date.empty() ? !is_other_cell(row, column) : column != date_column_) continue;
      const std::vector<Period>& read = dates_in(row.fields[column]);
      if (read.size() == 1 && read[0].first != read[0].last) totals = {totals.count + 1, column};
    }
    return totals;
  }

  bool is_other_cell(const CsvRow& row, size_t column) const {
    return !row.fields[column].empty() && column != sim_column_ &&
           std::ranges::count(usage_columns_, column) == 0;
  }

  bool has_sim_and_amount(const std::string& text) const {
    const auto is_sim = [&](const std::string& piece) {
      return is_known_sim(piece) || (is_sims_number(piece) && piece.size() >= kImsiDigitsMin);
    };
    return std::ranges::any_of(std::array{",;\t|\r\n", ",;\t|\r\n= "}, [&](const char* separators) {
      std::vector<std::string> pieces = pieces_of(text, separators);
      const auto sim = std::ranges::find_if(pieces, is_sim);
      if (sim == pieces.end()) return false;
      pieces.erase(sim);
      return std::ranges::any_of(pieces, is_amount);
    });
  }

  // Its SIM may be unknown, or left out. Prose has a space after each mark.
  bool is_a_whole_row(const std::string& cell) const {
    return !is_amount(cell) &&
           std::ranges::any_of(std::array{",", ";", "\t", "|"}, [&](const char* separator) {
             const std::vector<std::string> pieces = pieces_of(cell, separator);
             return pieces.size() >= file_.header().size() && !says_total(pieces[sim_column_]) &&
                    std::ranges::any_of(pieces, [](const std::string& piece) {
                      return is_amount(piece) && !piece.starts_with(' ');
                    });
           });
  }

  // A record is not in its columns if its line was saved as one cell, has another separator, or is shifted.
  // Below the header, any amount may be a record's, unless it is a total's or stands where a heading does.
  Result<> take_text(const CsvRow& row, bool is_title = false) {
    std::string line;
    bool totals = false;
    for (size_t column = 0; column < row.fields.size(); ++column) {
      totals |= is_totals_amount(row, column) && is_amount(row.fields[column]);
      line += row.fields[column] + '\t';
      if (is_a_whole_row(row.fields[column])) return hidden_record(row, column);
    }
    // "Total" may be a part of the name of a plan, in a record whose SIM has slipped into another column.
    const auto labels = [](const std::string& cell) {
      return says_total(cell) && besides_total(cell).empty();
    };
    const bool surely_totals =
        totals && (!row.fields[sim_column_].empty() || std::ranges::any_of(row.fields, labels));
    const bool dated = totals && date_column_ && !dates_in(row.fields[*date_column_]).empty();
    if (!surely_totals && (dated || has_sim_and_amount(line))) return hidden_record(row, sim_column_);
    const auto amounts = std::ranges::count_if(pieces_of(line, ";\t|"), is_amount);
    if (!is_title && !is_total(row) && amounts > (is_amount(row.fields[sim_column_]) ? 1 : 0))
      return hidden_record(row, sim_column_);
    note_text(row);
    return {};
  }

  Result<> hidden_record(const CsvRow& row, size_t column) const {
    return fail(
        file_.error(row, std::min(column, file_.header().size() - 1),
                    "this row may hold a record that is not in the header's columns; mend it, or give "
                    "--skip with one of its cells"));
  }

  bool is_totals_amount(const CsvRow& row, size_t column) const {
    return std::ranges::count(usage_columns_, column) != 0 && is_total(row);
  }

  // A title, a heading, a total's label or a footer may name the month of records that have no date, in any
  // language. It is harmless only if it can be read, and is of the period.
  void note_text(const CsvRow& row) {
    ++rows_of_totals_;
    for (size_t column = 0; column < row.fields.size() && !unread_text_; ++column) {
      const std::string text = besides_total(row.fields[column]);
      if (is_totals_amount(row, column) || text.empty() || is_known_sim(text) || is_in_period(text)) continue;
      unread_text_ = file_.error(
          row, std::min(column, file_.header().size() - 1),
          fmt::format(
              "nothing says whether '{0}' dates the rows that have no date; give --skip '{0}' if it does "
              "not, or --date-column none if all rows are of the period",
              row.fields[column]));
    }
  }

  bool is_in_period(const std::string& text) {
    const std::vector<Period>& read = dates_in(text);
    return !read.empty() &&
           std::ranges::all_of(read, [&](const Period& days) { return covers(period_, days); });
  }

  const std::vector<Period>& dates_in(const std::string& text) {
    if (const auto known = dates_.find(text); known != dates_.end()) return known->second;
    if (dates_.size() == kDatesRemembered) dates_.clear();
    return dates_[text] = readings_of(text, columns_.date_order);
  }

  Result<Period> days_of(const CsvRow& row) {
    if (!date_column_) return check_other_cells(row).map([&] { return period_; });
    const std::vector<Period>& read = dates_in(row.fields[*date_column_]);
    return read.size() == 1 ? read[0] : read_date(file_, row, *date_column_, columns_.date_order);
  }

  // Any cell may date its row, in a form that cannot be told from a number or a name. Which one does is for
  // the user to say, unless it could make no difference.
  Result<> check_other_cells(const CsvRow& row) {
    if (!columns_.date.empty() || covers(period_, kAllTime)) return {};
    bool dated = false;
    for (size_t column = 0; column < row.fields.size(); ++column) {
      const std::string& text = row.fields[column];
      if (!is_other_cell(row, column)) continue;
      if (dates_in(text).empty())
        return fail(
            file_.error(row, column,
                        fmt::format("nothing says whether '{}' dates this row; give --date-column with the "
                                    "column that does, or --date-column none if all rows are of the period",
                                    text)));
      if (!is_in_period(text))
        return fail(file_.error(
            row, column,
            fmt::format("'{}' may be outside the period; give --date-column '{}' to leave such rows "
                        "out, or --date-column none to add them all",
                        text, file_.header()[column])));
      dated = true;
    }
    some_undated_ = some_undated_ || !dated;
    return {};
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
    const TotalCells totals = marks_of_total(row);
    for (Reading& reading : readings_) {
      Usage& sum = car ? reading.usage.by_car[*car] : reading.usage.without_car[sim];
      ++sum.records;
      const int64_t before = sum.bytes;
      bool rounded = true;
      for (const size_t column : usage_columns_) {
        const Result<double> amount = amount_in(row, column, reading);
        if (!amount) return fail(amount.error());
        rounded = rounded && looks_rounded(*amount, columns_.unit_bytes);
        const double bytes = *amount * columns_.unit_bytes;
        if (std::abs(static_cast<double>(sum.bytes) + bytes) <= static_cast<double>(kTotalMax)) {
          sum.bytes += std::llround(bytes);
        } else if (doubt_) {
          reading.possible = false;
        } else {
          return fail(file_.error(row, column, "usage must be under 280 TB a car"));
        }
      }
      const int64_t charge = std::clamp<int64_t>(sum.bytes - before, -1, 1);
      sum.charges += charge;
      sum.round_charges += rounded ? charge : 0;
      reading.subtotals.add(file_, row, totals, sim, static_cast<double>(sum.bytes - before));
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
  bool sims_have_names_;  // so any text may be one
  size_t sim_column_ = 0;
  std::vector<size_t> usage_columns_;
  std::optional<size_t> date_column_;
  absl::flat_hash_map<std::string, std::vector<Period>> dates_;
  std::vector<Reading> readings_;
  std::vector<std::string> last_record_;
  std::optional<Error> doubt_;  // of the first cell that could be thousands or a fraction
  std::optional<Error> unread_text_;
  bool some_undated_ = false;
  size_t rows_of_totals_ = 0;
  size_t rows_outside_period_ = 0;
};

void add(Usage& sum, const Usage& part) {
  sum.bytes += part.bytes;
  sum.records += part.records;
  sum.charges += part.charges;
  sum.round_charges += part.round_charges;
}

}  // namespace

CarrierUsage& operator+=(CarrierUsage& sum, const CarrierUsage& file) {
  for (const auto& [car, used] : file.by_car) add(sum.by_car[car], used);
  for (const auto& [sim, used] : file.without_car) add(sum.without_car[sim], used);
  sum.rows_outside_period += file.rows_outside_period;
  sum.rows_of_totals += file.rows_of_totals;
  return sum;
}

Result<CarrierUsage> read_carrier_usage(CsvFile& file, const CarrierColumns& columns, const SimMap& sims,
                                        const Period& period) {
  Reader reader(file, columns, sims, period);
  return reader.find_columns()
      .and_then([&] { return reader.take_titles(); })
      .and_then([&] {
        return file.for_each_row([&](const CsvRow& row) { return reader.take(row); },
                                 [&](const CsvRow& row) { return reader.skips(row); });
      })
      .and_then([&] { return reader.finish(); });
}

}  // namespace sidelink::ledger
