// Reads and writes CSV (RFC 4180). It also reads what spreadsheets and carriers make of it: a byte order
// mark, CRLF, blank rows, spaces around fields, semicolons or tabs between them, and titles above the header.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "base/descriptor.h"
#include "base/result.h"

namespace sidelink {

struct CsvRow {
  size_t line = 0;
  std::vector<std::string> fields;  // as many as the header has
};

enum class DecimalMark : uint8_t { kUnknown, kPoint, kComma };

// A file with a header row, read a row at a time, so that it may have any length. Its errors read "file:line:
// column: cause".
class CsvFile {
 public:
  static constexpr size_t kRowBytesMax = 64 << 10;

  // The header is the first row that has the column `heading` and another, and it shows the separator.
  static Result<CsvFile> load(const std::filesystem::path& path, std::string_view heading);
  static Result<CsvFile> parse(std::string_view text, std::string name, std::string_view heading);

  const std::vector<std::string>& header() const { return header_.fields; }
  const std::vector<CsvRow>& titles() const { return titles_; }  // above the header, and of any width
  char separator() const { return separator_; }
  // Visits the rows that have not been read yet, up to the first error. One that `skips` takes may have any
  // width.
  Result<> for_each_row(const std::function<Result<>(const CsvRow&)>& visit,
                        const std::function<bool(const CsvRow&)>& skips = {});

  Result<size_t> column(std::string_view name) const;  // whatever its case; a space stands for '_'
  bool has_column(std::string_view name) const;        // once or more
  // Finite, and written as in any country. One whose mark could be either thousands or a fraction is refused
  // with `advice`, unless the decimal mark is known.
  Result<double> number(
      const CsvRow& row, size_t column, DecimalMark mark = DecimalMark::kUnknown,
      std::string_view advice = "save the file with commas between fields, and no marks for thousands") const;
  Result<uint64_t> whole_number(const CsvRow& row, size_t column) const;
  Error error(const CsvRow& row, size_t column, std::string_view cause) const;

 private:
  static Result<CsvFile> start(CsvFile file, std::string_view heading);
  Result<> fill(size_t bytes);

  std::string name_;
  Descriptor file_;  // closed once all has been read
  std::string text_;
  size_t taken_ = 0;  // of text_
  size_t line_ = 1;
  char separator_ = ',';
  std::vector<CsvRow> titles_;
  CsvRow header_;
};

// Text as one field: quoted if need be, and never something that a spreadsheet would run as a formula.
std::string csv_text(std::string_view text);

}  // namespace sidelink
