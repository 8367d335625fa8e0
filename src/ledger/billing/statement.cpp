#include "ledger/billing/statement.h"

#include <absl/time/civil_time.h>

#include "base/number.h"
#include "ledger/query/bill.h"

namespace sidelink::ledger {
namespace {

constexpr absl::CivilDay kEpoch(1970, 1, 1);

absl::CivilDay to_civil(std::chrono::sys_days day) { return kEpoch + day.time_since_epoch().count(); }
std::chrono::sys_days from_civil(absl::CivilDay day) {
  return std::chrono::sys_days{std::chrono::days{day - kEpoch}};
}

constexpr size_t kFieldsMax = 24;
using Field = std::pair<const char*, Cell>;

std::vector<Field> names_of(const BillLine& line, const Grouping& by) {
  std::vector<Field> fields;
  fields.reserve(kFieldsMax);
  if (by.car) fields.emplace_back("car", uint64_t{raw(line.car)});
  if (by.month) fields.emplace_back("month", absl::FormatCivilTime(absl::CivilMonth(to_civil(line.day))));
  if (by.day) fields.emplace_back("day", absl::FormatCivilTime(to_civil(line.day)));
  // With a prefix, so that no spreadsheet takes it for a number and rounds it.
  if (by.stream) fields.emplace_back("stream", fmt::format("s{:016x}", raw(line.stream)));
  if (by.site && line.site == kNoSite) fields.emplace_back("site", std::monostate{});
  if (by.site && line.site != kNoSite) fields.emplace_back("site", uint64_t{raw(line.site)});
  return fields;
}

void add_bill_fields(std::vector<Field>& fields, const BillLine& line, std::optional<double> price_per_gb) {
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
}

Cell ratio(double part, uint64_t whole) {
  return whole == 0 ? Cell{} : Money{part / static_cast<double>(whole)};
}

using Cause = std::pair<uint64_t, const char*>;

void add_main_cause(std::vector<Field>& fields, std::pair<const char*, const char*> columns,
                    std::initializer_list<Cause> causes, uint64_t missed) {
  const auto [count, name] = std::ranges::max(causes, {}, &Cause::first);
  fields.emplace_back(columns.first, count == 0 ? Cell{} : Cell{name});
  fields.emplace_back(columns.second, count == 0 ? Cell{} : ratio(static_cast<double>(count), missed));
}

void add_view_fields(std::vector<Field>& fields, const Video& video) {
  const std::initializer_list<Cause> causes{
      {video.dark_loss, "loss"},       {video.dark_unheard, "unheard"},
      {video.dark_refused, "refused"}, {video.dark_full_channel, "full_channel"},
      {video.dark_camera, "camera"},   {video.dark_display, "display"}};
  uint64_t dark = 0;
  for (const Cause& cause : causes) dark += cause.first;
  const auto seconds = [](uint64_t time) {
    constexpr uint64_t kPerSecond = std::chrono::seconds(1) / kViewTimeUnit;
    return (time + kPerSecond / 2) / kPerSecond;
  };
  fields.emplace_back("view_wanted_s", seconds(video.view_shown + dark));
  fields.emplace_back("view_shown_s", seconds(video.view_shown));
  fields.emplace_back("view_lost_share", ratio(static_cast<double>(dark), video.view_shown + dark));
  add_main_cause(fields, {"view_lost_cause", "view_lost_cause_share"}, causes, dark);
  fields.emplace_back("nobody_ahead_s", seconds(video.nobody_ahead));
}

// A line has all bytes of its streams only if it is of every car and site. A site's own bytes do include both
// legs of the repairs that it made.
StreamCost cost_of(const BillLine& line, const StatementForm& form) {
  const Grouping& by = form.grouping;
  const auto own = static_cast<double>(line.billed.total());
  if (!form.needs_costs()) return {own, own};
  const bool is_total = !(by.car || by.stream || by.site || by.day || by.month);
  StreamCost cost{{}, {}};
  if (form.costs != nullptr) cost = is_total ? form.costs->total() : form.costs->of(line);
  if (!by.car && !form.one_car) cost.of_rescues = own;
  return cost;
}

void add_video_fields(std::vector<Field>& fields, const BillLine& line, const StatementForm& form) {
  const Video& video = line.video;
  const uint64_t missed = video.due - std::min(video.shown, video.due);
  const auto [of_video, of_rescues] = cost_of(line, form);
  fields.emplace_back("frames_due", video.due);
  fields.emplace_back("frames_missed", missed);
  fields.emplace_back("missed_share", ratio(static_cast<double>(missed), video.due));
  fields.emplace_back("frames_rescued", video.rescued);
  fields.emplace_back("stream_bytes", video.stream_bytes);
  fields.emplace_back("bytes", line.billed.total());
  fields.emplace_back(
      "cap_used_share",
      of_video ? ratio(*of_video / form.budget_share.value_or(1), video.stream_bytes) : Cell{});
  Cell& per_rescued = fields.emplace_back("bytes_per_rescued_frame", std::monostate{}).second;
  if (of_rescues && video.rescued > 0) per_rescued = static_cast<uint64_t>(*of_rescues) / video.rescued;
  if (form.price_per_gb)
    fields.emplace_back("cost_per_1000_rescued",
                        of_rescues ? ratio(*of_rescues * *form.price_per_gb / 1e6, video.rescued) : Cell{});
  fields.emplace_back("narrow_share", ratio(static_cast<double>(video.narrow), video.shown));
  add_main_cause(fields, {"main_cause", "main_cause_share"},
                 {{video.missed_cap, "cap"},
                  {video.missed_slow_cell, "slow_cell"},
                  {video.missed_no_relay, "no_relay"},
                  {video.missed_full_channel, "full_channel"},
                  {video.missed_camera, "camera"},
                  {video.missed_repairs_off, "repairs_off"}},
                 missed);
  add_view_fields(fields, video);
}

std::vector<Field> fields_of(const BillLine& line, const StatementForm& form) {
  std::vector<Field> fields = names_of(line, form.grouping);
  form.budget_share ? add_video_fields(fields, line, form) : add_bill_fields(fields, line, form.price_per_gb);
  return fields;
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

Sheet StatementForm::frame(const BillLine& total) const {
  // The total of all cars has all of each stream's bytes.
  StatementForm summed = *this;
  summed.grouping = {false, false, false, false, false};
  Sheet sheet;
  for (const auto& [name, cell] : names_of({}, grouping)) sheet.columns.emplace_back(name);
  sheet.total.resize(sheet.columns.size());
  for (auto& [name, cell] : fields_of(total, summed)) {
    sheet.columns.emplace_back(name);
    sheet.total.push_back(std::move(cell));
  }
  return sheet;
}

std::vector<Cell> StatementForm::row(const BillLine& line) const {
  std::vector<Field> fields = fields_of(line, *this);
  std::vector<Cell> cells(fields.size());
  std::ranges::transform(fields, cells.begin(), [](Field& field) { return std::move(field.second); });
  return cells;
}

}  // namespace sidelink::ledger
