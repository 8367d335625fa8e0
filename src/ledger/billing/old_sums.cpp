#include "ledger/billing/old_sums.h"

#include <fmt/ranges.h>

#include <sstream>

#include "base/file.h"
#include "ledger/billing/statement.h"
#include "ledger/query/read.h"
#include "wire/keys.h"

namespace sidelink::ledger {

bool is_absent(const std::filesystem::path& witness) {
  std::error_code error;
  return !std::filesystem::exists(witness, error) && !is_disk_fault(error.value());
}

// The first line is a checksum of the rest. Lines that do not begin with a date have finer sums.
Result<OldSums> OldSums::load(const std::filesystem::path& path) {
  OldSums sums;
  if (is_absent(path)) return sums;
  const Result<std::string> text = read_file(path);
  if (!text) return fail(text.error());
  const std::string rest = text->substr(text->find('\n') + 1);
  if (!text->starts_with(fmt::format("sha256 {:02x}\n", fmt::join(wire::sha256(bytes_of(rest)), ""))))
    return fail("{}: it is damaged", path.string());
  std::istringstream lines(rest);
  for (std::string word; lines >> word; std::getline(lines, word)) {
    const Result<Period> day = parse_period(word);
    for (size_t shard = 0; day && shard < kShards; ++shard) lines >> sums.bytes_[day->first][shard];
  }
  return sums;
}

Result<std::optional<Day>> OldSums::first_short_day(const Layout& layout, Shard shard, const ClosedDays& days,
                                                    const AskSite& ask) const {
  if (bytes_.empty()) return std::nullopt;
  const Question by_day{layout.fingerprint(), shard, {bytes_.begin()->first}, {false, false, false, true}};
  const Result<std::vector<BillLine>> lines = read_shard_bill(layout, by_day, ignoring_undecided(ask));
  if (!lines) return fail(lines.error());
  for (const auto& [day, noted] : bytes_) {
    uint64_t found = 0;
    for (const BillLine& line : *lines) {
      if (line.day == day) found += line.billed.total() - line.adjustment;
      if (line.day > day && days.closed(day)) found += line.adjustment;
    }
    if (found < noted[shard]) return day;
  }
  return std::nullopt;
}

}  // namespace sidelink::ledger
