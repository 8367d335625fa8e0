#include "ledger/billing/sheet.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/csv.h"

namespace sidelink::ledger {
namespace {

struct ToText {
  std::string operator()(std::monostate /*none*/) const { return {}; }
  std::string operator()(const std::string& text) const { return text; }
  std::string operator()(uint64_t number) const { return std::to_string(number); }
  std::string operator()(int64_t number) const { return std::to_string(number); }
  std::string operator()(Money money) const { return fmt::format("{:.6f}", money.amount); }
};

std::string table_text(const Cell& cell) {
  std::string text = std::visit(ToText{}, cell);
  std::ranges::replace_if(
      text, [](unsigned char c) { return c < ' ' || c == 0x7f; }, '?');
  return text;
}

Result<> write_table(const Sheet& sheet, const RowWalk& rows, const TextSink& write) {
  const std::vector<Cell> head(sheet.columns.begin(), sheet.columns.end());
  std::vector<Cell> total = sheet.total;
  if (!total.empty()) total.front() = "total";
  const auto walk = [&](const CellsVisitor& visit) {
    return visit(head).and_then([&] { return rows(visit); }).and_then([&] {
      return total.empty() ? Result<>() : visit(total);
    });
  };
  std::vector<size_t> widths(head.size());
  const auto measure = [&](const std::vector<Cell>& row) {
    for (size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], table_text(row[i]).size());
    return Result<>();
  };
  const auto print = [&](const std::vector<Cell>& row) {
    std::string line;
    for (size_t i = 0; i < row.size(); ++i)
      fmt::format_to(std::back_inserter(line), "{}{:>{}}", i == 0 ? "" : "  ", table_text(row[i]), widths[i]);
    return write(line + '\n');
  };
  return walk(measure).and_then([&] { return walk(print); });
}

Result<> write_csv(const Sheet& sheet, const RowWalk& rows, const TextSink& write) {
  std::string line;
  const auto print = [&](const std::vector<Cell>& row) {
    line.clear();
    for (const Cell& cell : row) {
      const auto* text = std::get_if<std::string>(&cell);
      line += text != nullptr ? csv_text(*text) : std::visit(ToText{}, cell);
      line += ',';
    }
    line.back() = '\n';
    return write(line);
  };
  return write(fmt::format("{}\n", fmt::join(sheet.columns, ","))).and_then([&] { return rows(print); });
}

std::string json_text(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

// `keys` are the columns' names, as JSON.
std::string json_object(const std::vector<std::string>& keys, const std::vector<Cell>& row) {
  std::string object = "{";
  for (size_t i = 0; i < row.size(); ++i) {
    if (std::holds_alternative<std::monostate>(row[i])) continue;
    object.append(object.size() > 1 ? "," : "").append(keys[i]) += ':';
    if (const auto* text = std::get_if<std::string>(&row[i])) {
      object += json_text(*text);
    } else if (const auto* money = std::get_if<Money>(&row[i])) {
      object += json_text(money->amount);
    } else {
      object += std::visit(ToText{}, row[i]);
    }
  }
  return object + '}';
}

Result<> write_json(const Sheet& sheet, const RowWalk& rows, const TextSink& write) {
  std::vector<std::string> keys(sheet.columns.size());
  std::ranges::transform(sheet.columns, keys.begin(), json_text);
  const char* separator = "\n";
  const auto print = [&](const std::vector<Cell>& row) {
    return write(std::exchange(separator, ",\n") + json_object(keys, row));
  };
  std::string end = "\n]";
  if (!sheet.total.empty()) end += R"(,"total":)" + json_object(keys, sheet.total);
  if (!sheet.warning.empty()) end += R"(,"warning":)" + json_text(sheet.warning);
  return write(R"({"rows":[)").and_then([&] { return rows(print); }).and_then([&] {
    return write(end + "}\n");
  });
}

}  // namespace

Result<> write_sheet(const Sheet& sheet, const RowWalk& rows, Format format, const TextSink& write) {
  if (format == Format::kCsv) return write_csv(sheet, rows, write);
  return format == Format::kJson ? write_json(sheet, rows, write) : write_table(sheet, rows, write);
}

std::string render(const Sheet& sheet, Format format) {
  const auto rows = [&](const CellsVisitor& visit) {
    for (const std::vector<Cell>& row : sheet.rows) std::ignore = visit(row);
    return Result<>();
  };
  std::string text;
  std::ignore = write_sheet(sheet, rows, format, [&](std::string_view part) {
    text += part;
    return Result<>();
  });
  return text;
}

}  // namespace sidelink::ledger
