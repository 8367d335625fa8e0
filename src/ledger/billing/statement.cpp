#include "ledger/billing/statement.h"

#include <absl/time/civil_time.h>

#include "base/number.h"
#include "ledger/bill.h"

namespace sidelink::ledger {
namespace {

constexpr absl::CivilDay kEpoch(1970, 1, 1);

absl::CivilDay to_civil(std::chrono::sys_days day) { return kEpoch + day.time_since_epoch().count(); }
std::chrono::sys_days from_civil(absl::CivilDay day) {
  return std::chrono::sys_days{std::chrono::days{day - kEpoch}};
}

using Field = std::pair<const char*, Cell>;

std::vector<Field> names_of(const BillLine& line, const Grouping& by) {
  std::vector<Field> fields;
  if (by.car) fields.emplace_back("car", uint64_t{raw(line.car)});
  if (by.month) fields.emplace_back("month", absl::FormatCivilTime(absl::CivilMonth(to_civil(line.day))));
  if (by.day) fields.emplace_back("day", absl::FormatCivilTime(to_civil(line.day)));
  // With a prefix, so that no spreadsheet takes it for a number and rounds it.
  if (by.stream) fields.emplace_back("stream", fmt::format("s{:016x}", raw(line.stream)));
  if (by.site) fields.emplace_back("site", uint64_t{raw(line.site)});
  return fields;
}

std::vector<Field> fields_of(const BillLine& line, const Grouping& by, std::optional<double> price_per_gb) {
  std::vector<Field> fields = names_of(line, by);
  fields.emplace_back("up_bytes", line.billed.up);
  fields.emplace_back("down_bytes", line.billed.down);
  fields.emplace_back("bytes", line.billed.total());
  if (price_per_gb)
    fields.emplace_back("cost", Money{static_cast<double>(line.billed.total()) * *price_per_gb / 1e9});
  fields.emplace_back("counted_by_cars", line.by_cars.total());
  fields.emplace_back("counted_by_relays", line.by_relays.total());
  fields.emplace_back("disputed", line.disputed);
  fields.emplace_back("unreported", line.unreported);
  fields.emplace_back("open_bytes", line.open);
  fields.emplace_back("adjustment_bytes", line.adjustment);
  fields.emplace_back("unbilled_bytes", line.unbilled);
  return fields;
}

Cell ratio(double part, uint64_t whole) {
  return whole == 0 ? Cell{} : Money{part / static_cast<double>(whole)};
}

std::vector<Field> video_fields_of(const BillLine& line, const Grouping& by,
                                   std::optional<double> price_per_gb, double budget_share) {
  const Video& video = line.video;
  const uint64_t missed = video.due - std::min(video.shown, video.due);
  const auto bytes = static_cast<double>(line.billed.total());
  std::vector<Field> fields = names_of(line, by);
  fields.emplace_back("frames_due", video.due);
  fields.emplace_back("frames_missed", missed);
  fields.emplace_back("missed_share", ratio(static_cast<double>(missed), video.due));
  fields.emplace_back("frames_rescued", video.rescued);
  fields.emplace_back("stream_bytes", video.stream_bytes);
  fields.emplace_back("bytes", line.billed.total());
  fields.emplace_back("cap_used_share", ratio(bytes / budget_share, video.stream_bytes));
  Cell& per_rescued = fields.emplace_back("bytes_per_rescued_frame", std::monostate{}).second;
  if (video.rescued > 0) per_rescued = line.billed.total() / video.rescued;
  if (price_per_gb)
    fields.emplace_back("cost_per_1000_rescued", ratio(bytes * *price_per_gb / 1e6, video.rescued));
  return fields;
}

template <typename Fields>
Sheet sheet_of(const std::vector<BillLine>& lines, const Grouping& grouping, Fields fields) {
  Sheet sheet;
  Bill total(Grouping{false, false, false, false, false});
  total.add(BillLine{});
  for (const BillLine& line : lines) {
    std::vector<Cell>& row = sheet.rows.emplace_back();
    for (auto& [name, cell] : fields(line)) row.push_back(std::move(cell));
    total.add(line);
  }
  for (auto& [name, cell] : fields(total.take().front())) {
    sheet.columns.emplace_back(name);
    sheet.total.push_back(std::move(cell));
  }
  std::fill_n(sheet.total.begin(), names_of({}, grouping).size(), Cell{});
  return sheet;
}

}  // namespace

Result<Period> parse_period(std::string_view text) {
  const absl::string_view view(text.data(), text.size());
  absl::CivilDay first;
  absl::CivilDay last;
  // Only what prints back the same, or 30 February would pass for a day in March.
  if (absl::CivilMonth month; absl::ParseCivilTime(view, &month) && absl::FormatCivilTime(month) == view) {
    first = month;
    last = absl::CivilDay(month + 1) - 1;
  } else if (absl::ParseCivilTime(view, &first) && absl::FormatCivilTime(first) == view) {
    last = first;
  } else {
    return fail("'{}' is neither a day like 2027-01-05 nor a month like 2027-01", text);
  }
  if (first < kEpoch || last > to_civil(Filter{}.day_last))
    return fail("'{}' is not between 1970 and 2149", text);
  return Period{from_civil(first), from_civil(last)};
}

Result<StreamId> parse_stream(std::string_view text) {
  const std::string_view digits = text.substr(text.starts_with('s') ? 1 : 0);
  const std::optional<uint64_t> value = parse_number<uint64_t>(digits, 16);
  if (digits.size() != 16 || !value)
    return fail("'{}' is not a stream; they look like s51580123456789ab", text);
  return StreamId{*value};
}

Sheet statement_of(const std::vector<BillLine>& lines, const Grouping& grouping,
                   std::optional<double> price_per_gb) {
  return sheet_of(lines, grouping,
                  [&](const BillLine& line) { return fields_of(line, grouping, price_per_gb); });
}

Sheet video_statement_of(const std::vector<BillLine>& lines, const Grouping& grouping,
                         std::optional<double> price_per_gb, double budget_share) {
  return sheet_of(lines, grouping, [&](const BillLine& line) {
    return video_fields_of(line, grouping, price_per_gb, budget_share);
  });
}

}  // namespace sidelink::ledger
