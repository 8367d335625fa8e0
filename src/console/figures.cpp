#include "console/figures.h"

#include <absl/time/time.h>

namespace sidelink::console {
namespace {

struct ToJson {
  Json operator()(std::monostate /*none*/) const { return {}; }
  Json operator()(ledger::Money money) const { return money.amount; }
  Json operator()(const auto& value) const { return value; }
};

ledger::Cell cell_of(const Json& value) {
  if (value.is_null()) return {};
  if (value.is_number_float()) return ledger::Money{value.get<double>()};
  if (value.is_number()) return value.get<int64_t>();
  if (value.is_string()) return value.get<std::string>();
  if (!value.is_array()) return value.dump();
  std::string text;
  for (const Json& item : value) text += (text.empty() ? "" : "; ") + item.get<std::string>();
  return text;
}

}  // namespace

Usage& Usage::operator+=(const Usage& more) {
  bytes += more.bytes;
  video += more.video;
  return *this;
}

Usage without(Usage whole, const Usage& part) {
  whole.bytes -= std::min(whole.bytes, part.bytes);
  for (const auto count : kVideoCounts) whole.video.*count -= std::min(whole.video.*count, part.video.*count);
  return whole;
}

Json object_of(const std::vector<std::string>& columns, const std::vector<ledger::Cell>& cells) {
  Json object = Json::object();
  for (size_t i = 0; i < columns.size(); ++i) object[columns[i]] = std::visit(ToJson{}, cells[i]);
  return object;
}

// The columns that are left out need the bytes of whole streams.
Json video_figures(const Video& video) {
  static const ledger::StatementForm kForm{.grouping = {false, false, false, false}, .budget_share = 1};
  static const std::vector<std::string> kColumns = kForm.frame({}).columns;
  Json figures = object_of(kColumns, kForm.row({.video = video}));
  for (const char* key : {"bytes", "cap_used_share", "bytes_per_rescued_frame"}) figures.erase(key);
  return figures;
}

Json usage_figures(const Usage& usage, std::optional<double> price_per_gb) {
  const Json cost = price_per_gb ? Json(static_cast<double>(usage.bytes) * *price_per_gb / 1e9) : Json();
  return joined({{"bytes", usage.bytes}, {"cost", cost}}, video_figures(usage.video));
}

std::string text_of(WallTime time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixSeconds(time.time_since_epoch().count()),
                          absl::UTCTimeZone());
}

std::string csv_of(const Json& rows) {
  if (rows.empty()) return {};
  ledger::Sheet sheet;
  for (const auto& [key, value] : rows.front().items()) {
    if (!value.is_object()) sheet.columns.push_back(key);
  }
  for (const Json& row : rows) {
    std::vector<ledger::Cell>& cells = sheet.rows.emplace_back();
    for (const std::string& key : sheet.columns) cells.push_back(cell_of(row.at(key)));
  }
  return render(sheet, ledger::Format::kCsv);
}

}  // namespace sidelink::console
