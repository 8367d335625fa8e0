#include "base/csv.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <cmath>
#include <optional>

#include "base/file.h"
#include "base/number.h"

namespace sidelink {
namespace {

constexpr size_t kTitleRowsMax = 50;

// Cuts text into rows, and counts its lines.
class Scanner {
 public:
  Scanner(std::string_view text, char separator, size_t line = 1)
      : rest_(text), separator_(separator), line_(line) {}

  char separator() const { return separator_; }
  bool finished() const { return rest_.empty(); }
  size_t bytes_left() const { return rest_.size(); }
  size_t line() const { return line_; }

  // False if a quoted field is broken.
  bool read(CsvRow& row) {
    row.line = line_;
    row.fields.clear();
    do {
      skip_spaces();
      std::string& field = row.fields.emplace_back();
      if (!take('"')) {
        read_bare(field);
      } else if (!read_quoted(field)) {
        return false;
      }
    } while (take(separator_));
    ++line_;
    const bool carriage_return = take('\r');
    return take('\n') || carriage_return || finished();
  }

 private:
  bool take(char wanted) {
    if (!rest_.starts_with(wanted)) return false;
    rest_.remove_prefix(1);
    return true;
  }

  void skip_spaces() {
    while (take(' ') || (separator_ != '\t' && take('\t'))) {
    }
  }

  void read_bare(std::string& field) {
    const auto ends = [&](char letter) { return letter == separator_ || letter == '\r' || letter == '\n'; };
    const std::string_view text(rest_.begin(), std::ranges::find_if(rest_, ends));
    rest_.remove_prefix(text.size());
    field = text.substr(0, text.find_last_not_of(" \t") + 1);
  }

  bool read_quoted(std::string& field) {
    for (size_t end = rest_.find('"'); end != std::string_view::npos; end = rest_.find('"')) {
      field += rest_.substr(0, end);
      rest_.remove_prefix(end + 1);
      if (!take('"')) {
        line_ += std::ranges::count(field, '\n');
        skip_spaces();
        return true;
      }
      field += '"';
    }
    return false;
  }

  std::string_view rest_;
  char separator_;
  size_t line_;
};

bool same_heading(std::string_view left, std::string_view right) {
  const auto plain = [](unsigned char letter) { return letter == ' ' ? '_' : std::tolower(letter); };
  return std::ranges::equal(left, right, {}, plain, plain);
}

// Spreadsheets pad rows with separators.
void drop_empty_fields(CsvRow& row) {
  while (!row.fields.empty() && row.fields.back().empty()) row.fields.pop_back();
}

// Fills in the header, and gives the scanner that stands just after it.
std::optional<Scanner> find_header(std::string_view text, std::string_view heading, CsvRow& header) {
  std::array scanners{Scanner(text, ','), Scanner(text, ';'), Scanner(text, '\t')};
  const auto is_heading = [&](const std::string& field) { return same_heading(field, heading); };
  for (size_t rows = 0; rows <= kTitleRowsMax; ++rows) {
    for (Scanner& scanner : scanners) {
      header = {};
      if (!scanner.read(header)) continue;
      drop_empty_fields(header);
      if (header.fields.size() > 1 && std::ranges::any_of(header.fields, is_heading)) return scanner;
    }
  }
  return std::nullopt;
}

// "1.234" and "1,234" are each a thousand in some countries, and a fraction in others.
bool could_mark_thousands(std::string_view digits) {
  const size_t mark = digits.find_first_of(".,");
  return mark >= 1 && mark <= 3 && digits.size() == mark + 4 && !digits.starts_with('0');
}

// The last mark is the decimal one, unless it is there twice.
DecimalMark evident_mark(std::string_view digits) {
  const size_t last = digits.find_last_of(".,");
  if (last == std::string_view::npos) return DecimalMark::kPoint;
  return (digits[last] == ',') == (digits.find(digits[last]) == last) ? DecimalMark::kComma
                                                                      : DecimalMark::kPoint;
}

// Accountants also write a negative amount as "(5)" or "5-".
bool take_sign(std::string_view& text) {
  const bool bracketed = text.starts_with('(') && text.ends_with(')');
  const bool before = bracketed || text.starts_with('-');
  const bool after = bracketed || (!before && text.ends_with('-'));
  if (before || text.starts_with('+')) text.remove_prefix(1);
  if (after) text.remove_suffix(1);
  return before || after;
}

// Marks for thousands must stand between groups of three digits.
std::optional<double> parse_grouped(std::string_view text, DecimalMark mark) {
  const char point = mark == DecimalMark::kComma ? ',' : '.';
  const std::array<char, 3> grouping{point == ',' ? '.' : ',', ' ', '\''};
  const size_t whole = std::min(text.find(point), text.size());
  const bool grouped = std::ranges::find_first_of(text, grouping) != text.end();
  if (grouped && text.starts_with('0')) return {};
  std::string plain;
  for (size_t at = 0; at < text.size(); ++at) {
    const bool is_mark = std::ranges::count(grouping, text[at]) != 0;
    if (is_mark != (grouped && at < whole && (whole - at) % 4 == 0) || (is_mark && at == 0)) return {};
    if (!is_mark) plain += text[at] == point ? '.' : text[at];
  }
  return plain.starts_with('-') ? std::nullopt : parse_number<double>(plain);
}

}  // namespace

Result<CsvFile> CsvFile::load(const std::filesystem::path& path, std::string_view heading) {
  Result<Descriptor> opened = open_to_read(path);
  if (!opened) return fail(opened.error());
  CsvFile file;
  file.name_ = path.string();
  file.file_ = std::move(*opened);
  return start(std::move(file), heading);
}

Result<CsvFile> CsvFile::parse(std::string_view text, std::string name, std::string_view heading) {
  CsvFile file;
  file.name_ = std::move(name);
  file.text_ = text;
  return start(std::move(file), heading);
}

Result<CsvFile> CsvFile::start(CsvFile file, std::string_view heading) {
  const Result<> read =
      file.fill(2 * kRowBytesMax).and_then([&] { return drop_byte_order_mark(file.name_, file.text_); });
  if (!read) return fail(read.error());
  if (file.text_.find_first_not_of(" \t\r\n") == std::string::npos)
    return fail("{}:1: the file is empty; it needs a header row", file.name_);
  const std::optional<Scanner> scanner = find_header(file.text_, heading, file.header_);
  if (!scanner || file.text_.size() - scanner->bytes_left() > kRowBytesMax)
    return fail("{}:1: there is no header with a column '{}' and at least one other", file.name_, heading);
  file.separator_ = scanner->separator();
  file.taken_ = file.text_.size() - scanner->bytes_left();
  file.line_ = scanner->line();
  for (Scanner above(file.text_, file.separator_); above.line() < file.header_.line && !above.finished();) {
    CsvRow title;
    above.read(title);
    drop_empty_fields(title);
    if (!title.fields.empty() && title.fields != std::vector<std::string>{"sep="})
      file.titles_.push_back(title);
  }
  return file;
}

// Leaves over that many bytes unread in text_, unless the file has ended.
Result<> CsvFile::fill(size_t bytes) {
  if (!file_ || text_.size() - taken_ > bytes) return {};
  text_.erase(0, std::exchange(taken_, 0));
  return read_more(file_, name_, 4 * bytes, text_).map([&](bool more) {
    if (!more) file_ = Descriptor();
  });
}

Result<> CsvFile::for_each_row(const std::function<Result<>(const CsvRow&)>& visit,
                               const std::function<bool(const CsvRow&)>& skips) {
  const size_t width = header().size();
  for (CsvRow row;;) {
    if (Result<> filled = fill(kRowBytesMax); !filled || taken_ == text_.size()) return filled;
    Scanner scanner(std::string_view(text_).substr(taken_), separator_, line_);
    if (!scanner.read(row))
      return fail("{}:{}: a quoted field does not end at a separator or the end of a line", name_, row.line);
    const size_t end = text_.size() - scanner.bytes_left();
    if (end - std::exchange(taken_, end) > kRowBytesMax)
      return fail("{}:{}: the row is over {} bytes", name_, row.line, kRowBytesMax);
    line_ = scanner.line();
    drop_empty_fields(row);
    if (row.fields.empty() || (skips && skips(row))) continue;
    if (row.fields.size() > width)
      return fail("{}:{}: {} fields, but the header has {}", name_, row.line, row.fields.size(), width);
    row.fields.resize(width);
    if (Result<> visited = visit(row); !visited) return visited;
  }
}

bool CsvFile::has_column(std::string_view name) const {
  return std::ranges::any_of(header(), [&](const std::string& field) { return same_heading(field, name); });
}

Result<size_t> CsvFile::column(std::string_view name) const {
  const auto matches = [&](const std::string& field) { return same_heading(field, name); };
  const auto count = std::ranges::count_if(header(), matches);
  if (count != 1)
    return fail("{}:{}: the header has {} column '{}'", name_, header_.line,
                count == 0 ? "no" : "more than one", name);
  return std::ranges::find_if(header(), matches) - header().begin();
}

Result<double> CsvFile::number(const CsvRow& row, size_t column, DecimalMark mark,
                               std::string_view advice) const {
  const std::string& typed = row.fields.at(column);
  if (const std::optional<uint64_t> whole = parse_number<uint64_t>(typed)) return static_cast<double>(*whole);
  const std::string ascii =
      absl::StrReplaceAll(typed, {{"\u2212", "-"}, {"\u00a0", " "}, {"\u202f", " "}, {"\u2019", "'"}});
  std::string_view digits = ascii;
  const bool negative = take_sign(digits);
  if (mark == DecimalMark::kUnknown && could_mark_thousands(digits))
    return fail(error(row, column, fmt::format("'{}' could be thousands or a fraction; {}", typed, advice)));
  const std::optional<double> value =
      parse_grouped(digits, mark == DecimalMark::kUnknown ? evident_mark(digits) : mark);
  if (value && std::isfinite(*value)) return negative ? -*value : *value;
  return fail(error(row, column, fmt::format("'{}' is not a number", typed)));
}

Result<uint64_t> CsvFile::whole_number(const CsvRow& row, size_t column) const {
  const std::string_view typed = row.fields.at(column);
  if (const auto value = parse_number<uint64_t>(typed.substr(typed.starts_with('+') ? 1 : 0))) return *value;
  return fail(error(row, column, fmt::format("'{}' is not a whole number of 0 or more", row.fields[column])));
}

Error CsvFile::error(const CsvRow& row, size_t column, std::string_view cause) const {
  return {fmt::format("{}:{}: {}: {}", name_, row.line, header().at(column), cause)};
}

std::string csv_text(std::string_view text) {
  const bool formula = text.find_first_of("=+-@\t\r") == 0;
  if (!formula && text.find_first_of(",\"\r\n \t") == std::string_view::npos) return std::string(text);
  std::string field = formula ? "\"'" : "\"";
  for (const char letter : text) field.append(letter == '"' ? 2 : 1, letter);
  return field + '"';
}

}  // namespace sidelink
