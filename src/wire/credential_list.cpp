#include "wire/credential_list.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <set>
#include <thread>

#include "base/csv.h"
#include "base/file.h"
#include "base/number.h"
#include "base/parallel.h"
#include "wire/city_file.h"
#include "wire/renewal.h"

namespace sidelink::wire {
namespace {

// The other columns only repeat, for people, what this one holds: the credential and then the first expiry.
constexpr const char* kColumn = "credential";
// These are there only after a rotation of the fleet's key. The records are spread over the first lines.
constexpr const char* kOldKeyColumn = "old_key_expiry_s";
constexpr const char* kVoidColumn = "void_expiry_s";
constexpr const char* kRecordsColumn = "fleet_records";
// Release 0.5.0 refuses a role that it does not know, but passes over a line that repeats the heading of
// kColumn. So a reader's line does that, and has its credential here.
constexpr const char* kReaderColumn = "of_reader";
constexpr size_t kRecordsPerLine = 100;

std::optional<Listed> decode(const std::string& text) {
  std::string bytes;
  if (!absl::Base64Unescape(text, &bytes)) return std::nullopt;
  ByteReader in(bytes_of(bytes));
  const Listed listed{get_granted(in), WallTime(std::chrono::seconds(in.get<uint32_t>()))};
  return in.finished() ? std::optional(listed) : std::nullopt;
}

std::string encode(const Listed& listed) {
  Bytes bytes;
  ByteWriter out(bytes);
  put_granted(out, listed.credential);
  out.put(static_cast<uint32_t>(listed.first_expiry.time_since_epoch().count()));
  return absl::Base64Escape(std::string(bytes.begin(), bytes.end()));
}

struct Lines {
  std::vector<Listed> listed;
  std::set<Bytes> records;  // by number, since a spreadsheet may have sorted the lines
};

// A record that is damaged is left for Trust to refuse.
void take_records(const std::string& cell, Lines& lines) {
  for (const auto word : absl::StrSplit(cell, ' ', absl::SkipEmpty())) {
    if (std::string bytes; absl::Base64Unescape(word, &bytes))
      lines.records.emplace(bytes.begin(), bytes.end());
  }
}

Result<Lines> read_lines(Result<CsvFile> file) {
  if (!file) return fail(file.error());
  const Result<size_t> found = file->column(kColumn);
  if (!found) return fail(found.error());
  const Result<size_t> old_key = file->column(kOldKeyColumn), voided = file->column(kVoidColumn),
                       records = file->column(kRecordsColumn), of_reader = file->column(kReaderColumn);
  Lines lines;
  const auto read = [&](const CsvRow& row) -> Result<> {
    const auto is_heading = [&](size_t at) { return row.fields[at] == file->header()[at]; };
    const size_t column = is_heading(*found) && of_reader ? *of_reader : *found;
    if (is_heading(column)) return {};
    std::optional<Listed> listed = decode(row.fields[column]);
    if (!listed) return fail(file->error(row, column, "it is damaged or cut short"));
    if (old_key) listed->old_key_expiry += 1s * parse_number<uint32_t>(row.fields[*old_key]).value_or(0);
    if (voided) listed->void_expiry += 1s * parse_number<uint32_t>(row.fields[*voided]).value_or(0);
    if (records) take_records(row.fields[*records], lines);
    lines.listed.push_back(*listed);
    return {};
  };
  return file->for_each_row(read).map([&] { return std::move(lines); });
}

CredentialList list_of(const Lines& lines) {
  CredentialList list;
  for (const Listed& listed : lines.listed) list.add(listed);
  list.set_records({lines.records.begin(), lines.records.end()});
  return list;
}

// A list of millions is read in parts, side by side, and is never in memory twice. That needs its header
// first, as to_csv() has it.
Result<CredentialList> read_in_parts(const std::filesystem::path& path) {
  constexpr size_t kPartBytes = 1 << 20;
  const size_t threads = std::clamp(std::thread::hardware_concurrency(), 1U, 8U);
  const Result<Descriptor> file = open_to_read(path);
  if (!file) return fail(file.error());
  CredentialList list;
  Lines all;
  std::string header;
  std::string unread;
  for (Result<bool> more = true; *more;) {
    more = read_more(*file, path, 2 * threads * kPartBytes, unread);
    if (!more) return fail(more.error());
    if (header.empty()) header = unread.substr(0, unread.find('\n') + 1);
    std::string_view rest =
        std::string_view(unread).substr(0, *more ? unread.rfind('\n') + 1 : unread.size());
    if (!header.starts_with("role,") || rest.empty() || rest.find('"') != std::string_view::npos)
      return fail("it is not as it was written");
    const size_t taken = rest.size();
    std::vector<std::string_view> texts;
    for (; !rest.empty(); rest.remove_prefix(texts.back().size()))
      texts.push_back(rest.substr(0, std::min(rest.find('\n', kPartBytes), rest.size()) + 1));
    std::vector<Lines> parts(texts.size());
    const Result<> read = for_each_index(texts.size(), threads, [&](size_t i) {
      return read_lines(CsvFile::parse(header + std::string(texts[i]), path.string(), kColumn))
          .map([&](Lines lines) { parts[i] = std::move(lines); });
    });
    if (!read) return fail(read.error());
    for (Lines& part : parts) {
      for (const Listed& listed : part.listed) list.add(listed);
      all.records.merge(part.records);
    }
    unread.erase(0, taken);
  }
  list.set_records({all.records.begin(), all.records.end()});
  return list;
}

// A car's line, as to_csv() writes it, is of no use if it has no records, which are in the last column.
Result<std::string> read_without_cars(const std::filesystem::path& path, ListPart part) {
  constexpr size_t kBytesAtOnce = 256 << 10;
  const Result<Descriptor> file = open_to_read(path);
  if (!file) return fail(file.error());
  std::string kept;
  std::string unread;
  bool has_records = false;
  bool among_cars = false;
  for (Result<bool> more = true; *more;) {
    std::error_code error;
    const auto tail = static_cast<off_t>(std::filesystem::file_size(path, error) - kBytesAtOnce);
    const bool leaps = part == ListPart::kEnds && among_cars && !error &&
                       lseek(file->get(), 0, SEEK_CUR) < tail && lseek(file->get(), tail, SEEK_SET) == tail;
    if (leaps) unread.clear();
    more = read_more(*file, path, unread.size() + kBytesAtOnce, unread);
    if (!more) return fail(more.error());
    std::string_view rest = std::string_view(unread).substr(leaps ? unread.find('\n') + 1 : 0);
    for (size_t end = 0; (end = rest.find('\n')) != std::string_view::npos; rest.remove_prefix(end + 1)) {
      const std::string_view line = rest.substr(0, end + 1);
      among_cars =
          line.starts_with("car,") && kept.starts_with("role,") && (!has_records || line.ends_with(",\n"));
      if (among_cars) continue;
      has_records |= line.find(kRecordsColumn) != std::string_view::npos;
      kept += line;
    }
    unread.erase(0, unread.size() - rest.size());
  }
  return kept + unread;
}

}  // namespace

void CredentialList::add(const Listed& listed) {
  const Credential& next = listed.credential;
  Listed& known = members_.try_emplace(members_.end(), {next.role, next.id}, listed)->second;
  if (!same_keys(known.credential, next)) {
    if (next.serial >= known.credential.serial) known = listed;
  } else if (next.expiry > known.credential.expiry) {
    if (next.issuer != known.credential.issuer) known.old_key_expiry = known.credential.expiry;
    known.credential = next;
  }
}

void CredentialList::note_held(const Credential& credential) {
  const auto found = members_.find({credential.role, credential.id});
  if (found != members_.end() && same_keys(found->second.credential, credential))
    found->second.first_expiry = std::min(found->second.first_expiry, credential.expiry);
}

void CredentialList::note_old_keys_retired() {
  for (auto& [member, listed] : members_) listed.void_expiry = listed.old_key_expiry;
}

const Listed* CredentialList::find(Role role, uint32_t id) const {
  const auto found = members_.find({role, id});
  return found == members_.end() ? nullptr : &found->second;
}

Result<std::vector<Listed>> read_credentials(const std::filesystem::path& path) {
  return read_lines(CsvFile::load(path, kColumn)).map([](Lines lines) { return std::move(lines.listed); });
}

// Here and below, an error is left to the whole file's reading, which knows its line.
Result<CredentialList> load_credential_list(const std::filesystem::path& path) {
  std::error_code error;
  if (std::filesystem::is_regular_file(path, error)) {
    if (Result<CredentialList> list = read_in_parts(path)) return list;
  }
  return read_lines(CsvFile::load(path, kColumn)).map(list_of);
}

Result<CredentialList> load_list_without_cars(const std::filesystem::path& path, ListPart part) {
  const Result<Lines> lines = read_without_cars(path, part).and_then([&](const std::string& text) {
    return read_lines(CsvFile::parse(text, path.string(), kColumn));
  });
  return lines ? list_of(*lines) : load_credential_list(path);
}

// If the records need more lines than there are, the last is repeated.
std::string to_csv(std::span<const Listed> lines, std::span<const Bytes> records) {
  const bool rotated = !records.empty();
  const auto is_reader = [](const Listed& line) { return line.credential.role == Role::kReader; };
  const bool has_readers = std::ranges::any_of(lines, is_reader);
  std::string text = fmt::format(
      "role,id,good_until,{}{}{}\n", kColumn, has_readers ? fmt::format(",{}", kReaderColumn) : "",
      rotated ? fmt::format(",{},{},{}", kOldKeyColumn, kVoidColumn, kRecordsColumn) : "");
  for (size_t i = 0; i < lines.size() || (!lines.empty() && !records.empty()); ++i) {
    const Listed& listed = lines[std::min(i, lines.size() - 1)];
    const Credential& credential = listed.credential;
    text += fmt::format("{},{},{},{}", name_of(credential.role), credential.id,
                        credential.expiry == WallTime{} ? "" : date_of(credential.expiry),
                        is_reader(listed) ? kColumn : encode(listed));
    if (has_readers) text += "," + (is_reader(listed) ? encode(listed) : "");
    if (rotated) {
      text += fmt::format(",{},{},", listed.old_key_expiry.time_since_epoch().count(),
                          listed.void_expiry.time_since_epoch().count());
    }
    for (size_t count = 0; count < kRecordsPerLine && !records.empty(); ++count, records = records.subspan(1))
      text += (count == 0 ? "" : " ") + absl::Base64Escape(std::string(records[0].begin(), records[0].end()));
    text += '\n';
  }
  return text;
}

std::string to_csv(const CredentialList& list) {
  std::vector<Listed> lines;
  lines.reserve(list.members().size());
  for (const auto& [member, listed] : list.members()) lines.push_back(listed);
  return to_csv(lines, list.records());
}

}  // namespace sidelink::wire
