// Rows and columns, printed for a person, a spreadsheet or a program.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <variant>
#include <vector>

#include "base/result.h"

namespace sidelink::ledger {

enum class Format : uint8_t { kTable, kCsv, kJson };

struct Money {
  double amount = 0;
};

using Cell = std::variant<std::monostate, std::string, uint64_t, int64_t, Money>;

struct Sheet {
  std::vector<std::string> columns;
  std::vector<std::vector<Cell>> rows;
  std::vector<Cell> total;  // optional. CSV leaves it out, so that its columns can be summed
  std::string warning;      // optional, and only for JSON, whose reader may never see the standard error
};

std::string render(const Sheet& sheet, Format format);

using CellsVisitor = std::function<Result<>(const std::vector<Cell>&)>;
// Visits all rows in order, up to the first error. A table calls it twice, to find its columns' widths.
using RowWalk = std::function<Result<>(const CellsVisitor&)>;
using TextSink = std::function<Result<>(std::string_view)>;

// As render(), for rows that need not fit in memory. They stand in place of the sheet's own.
Result<> write_sheet(const Sheet& sheet, const RowWalk& rows, Format format, const TextSink& write);

}  // namespace sidelink::ledger
