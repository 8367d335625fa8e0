#include "ledger/billing/carrier_file.h"

#include <absl/strings/ascii.h>

#include <cmath>

#include "ledger/billing/subtotals.h"
#include "ledger/query/query.h"
#include "ledger/rows/row.h"

namespace sidelink::ledger {
namespace {

constexpr size_t kDatesRemembered = 100'000;
constexpr Period kAllTime{Filter{}.day_first, Filter{}.day_last};
constexpr const char* kHeadingAdvice =
    "date each row and give --date-column, or give --date-column none if all rows are of the period";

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
      : file_(file), columns_(columns), sims_(sims), period_(period) {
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
      return check_heading(row);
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
    if (doubt_ && std::ranges::count(readings_, true, &Reading::possible) != 1) return fail(*doubt_);
    Reading& reading = readings_.front().possible ? readings_.front() : readings_.back();
    if (const Result<> single = reading.subtotals.check_none(); !single) return fail(single.error());
    CarrierUsage usage = std::move(reading.usage);
    usage.rows_of_totals = rows_of_totals_;
    usage.rows_outside_period = rows_outside_period_;
    return usage;
  }

 private:
  enum class RowKind : uint8_t { kRecord, kHeading };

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
    if (!date_column_) return check_other_cells(row).map([&] { return period_; });
    const std::vector<Period>& read = dates_in(row.fields[*date_column_]);
    return read.size() == 1 ? read[0] : read_date(file_, row, *date_column_, columns_.date_order);
  }

  // Any cell may date its row, in a form that cannot be told from a number or a name. Which one does is for
  // the user to say, unless it could make no difference.
  Result<> check_other_cells(const CsvRow& row) {
    if (unread_heading_) return fail(*unread_heading_);
    const Result<std::optional<size_t>> unread = check_dates(row, RowKind::kRecord);
    if (!unread) return fail(unread.error());
    if (!*unread) return {};
    return fail(
        file_.error(row, **unread,
                    fmt::format("nothing says whether '{}' dates this row; give --date-column with the "
                                "column that does, or --date-column none if all rows are of the period",
                                row.fields[**unread])));
  }

  // A row that is no record may date the records beneath it. If none follows, its text was only a footer.
  Result<> check_heading(const CsvRow& row) {
    return check_dates(row, RowKind::kHeading).map([&](std::optional<size_t> unread) {
      if (!unread || row.fields == file_.header() || std::ranges::any_of(row.fields, says_total)) return;
      unread_heading_ = file_.error(row, *unread,
                                    fmt::format("nothing says whether '{}' dates the rows beneath it; {}",
                                                row.fields[*unread], kHeadingAdvice));
    });
  }

  // Refuses a date outside the period, and gives the first column whose cell is no date, besides the SIM's.
  Result<std::optional<size_t>> check_dates(const CsvRow& row, RowKind kind) {
    std::optional<size_t> unread;
    if (!columns_.date.empty() || covers(period_, kAllTime)) return unread;
    for (size_t column = 0; column < row.fields.size(); ++column) {
      const std::string& text = row.fields[column];
      if (text.empty() || std::ranges::count(usage_columns_, column) != 0) continue;
      if (column == sim_column_ && kind == RowKind::kRecord) continue;
      const std::vector<Period>& read = dates_in(text);
      if (read.empty() && !unread && column != sim_column_) unread = column;
      if (std::ranges::all_of(read, [&](const Period& days) { return covers(period_, days); })) continue;
      const std::string advice =
          kind == RowKind::kHeading
              ? kHeadingAdvice
              : fmt::format(
                    "give --date-column '{}' to leave such rows out, or --date-column none to add them all",
                    file_.header()[column]);
      return fail(file_.error(row, column, fmt::format("'{}' may be outside the period; {}", text, advice)));
    }
    return unread;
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
    const TotalCells totals = total_cells_of(row);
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
  size_t sim_column_ = 0;
  std::vector<size_t> usage_columns_;
  std::optional<size_t> date_column_;
  absl::flat_hash_map<std::string, std::vector<Period>> dates_;
  std::vector<Reading> readings_;
  std::optional<Error> doubt_;  // of the first cell that could be thousands or a fraction
  std::optional<Error> unread_heading_;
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
