#include "lab/scenario/trace_file.h"

#include "base/csv.h"
#include "lab/scenario/keys.h"

namespace sidelink::lab {
namespace {

constexpr size_t kRowsMax = 50'000'000;

// Programs write traces, with a decimal point and often three digits after it. Semicolons or a comma show
// that a spreadsheet has saved the file since.
Result<double> number_in(const CsvFile& csv, const CsvRow& row, size_t column) {
  const Result<double> evident = csv.number(row, column);
  const bool as_written = csv.separator() != ';' && row.fields[column].find(',') == std::string::npos;
  return evident || !as_written ? evident : csv.number(row, column, DecimalMark::kPoint);
}

}  // namespace

Result<Trace> load_trace(const std::filesystem::path& file, TraceKind kind) {
  const bool direct = kind == TraceKind::kDirect;
  auto csv = CsvFile::load(file, "time_ms");
  if (!csv) return fail(csv.error());
  const auto time_column = csv->column("time_ms");
  if (!time_column) return fail(time_column.error());
  const auto value_column = csv->column(direct ? "loss" : "delay_ms");
  if (!value_column) return fail(value_column.error());

  Trace trace{.file = std::filesystem::absolute(file).lexically_normal()};
  double first_ms = 0;
  size_t last_line = 1;
  std::optional<Error> unreadable;  // forgiven in the last row if it is empty, since that only marks the end
  const Result<> read = csv->for_each_row([&](const CsvRow& row) -> Result<> {
    if (unreadable) return fail(*unreadable);
    last_line = row.line;
    const auto ms = number_in(*csv, row, *time_column);
    if (!ms) return fail(ms.error());
    if (trace.times.empty()) first_ms = *ms;
    if (*ms - first_ms > kMsMax)
      return fail(csv->error(row, *time_column, "a trace may last 30 days at most"));
    if (trace.times.size() == kRowsMax)
      return fail(csv->error(row, *time_column, fmt::format("a trace may have {} rows at most", kRowsMax)));
    if (*ms < first_ms || (!trace.times.empty() && from_ms(*ms - first_ms) < trace.times.back()))
      return fail(csv->error(row, *time_column, "is before the row above"));
    trace.times.push_back(from_ms(*ms - first_ms));

    const auto value = number_in(*csv, row, *value_column);
    if (!value) unreadable = value.error();
    if (!value) return row.fields[*value_column].empty() ? Result<>() : fail(value.error());
    if (*value < 0 || *value > (direct ? 1 : kMsMax))
      return fail(
          csv->error(row, *value_column, direct ? "must be from 0 to 1" : "must be from 0 to 30 days"));
    trace.values.push_back(*value);
    return {};
  });
  if (!read) return fail(read.error());
  if (trace.times.empty() || trace.length() == Duration{}) {
    return fail("{}:{}: time_ms: a trace needs rows at two different times; the last row marks its end",
                file.string(), last_line);
  }
  trace.values.resize(trace.times.size() - 1);
  return trace;
}

}  // namespace sidelink::lab
