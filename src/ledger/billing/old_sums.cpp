#include "ledger/billing/old_sums.h"

#include <fmt/ranges.h>

#include <sstream>

#include "base/file.h"
#include "ledger/billing/statement.h"
#include "ledger/query/late_entries.h"
#include "ledger/query/read.h"
#include "wire/keys.h"

namespace sidelink::ledger {
namespace {

// Those that are due, and those in statements.
Result<std::vector<BillLine>> read_adjustments(const Layout& layout, Shard shard, const ClosedDays& days,
                                               const AskSite& ask) {
  Question question{layout.fingerprint(), shard};
  const Result<LateEntriesByCar> late = read_adjustments_due(layout, question, days, ask);
  if (!late) return fail(late.error());
  std::vector<BillLine> lines;
  for (const auto& [car, due] : *late) lines.insert(lines.end(), due.lines.begin(), due.lines.end());
  question.filter = {.section = Section::kStatements, .closed = days.statements({}, kNoDay)};
  if (question.filter.closed.empty()) return lines;
  const auto take = [&](const std::vector<Row>& rows) {
    for (const Row& row : rows)
      std::ranges::copy_if(unpack_statement(row), std::back_inserter(lines), is_adjustment);
    return Result<>();
  };
  return read_rows(layout, question, ask, take).map([&] { return std::move(lines); });
}

}  // namespace

bool is_absent(const std::filesystem::path& witness) {
  std::error_code error;
  return !std::filesystem::exists(witness, error) && !is_disk_fault(error.value());
}

// The first line is a checksum of the rest.
Result<OldSums> OldSums::load(const std::filesystem::path& path) {
  OldSums sums;
  if (is_absent(path)) return sums;
  const Result<std::string> text = read_file(path);
  if (!text) return fail(text.error());
  const std::string rest = text->substr(text->find('\n') + 1);
  if (!text->starts_with(fmt::format("sha256 {:02x}\n", fmt::join(wire::sha256(bytes_of(rest)), ""))))
    return fail("{}: it is damaged", path.string());
  std::istringstream lines(rest);
  for (std::string line; std::getline(lines, line);) sums.read_line(line);
  return sums;
}

//   DAY, and each shard's bytes without adjustments
//   adjustments DAY SHARD, its dated adjustments, and all of the shard's undated bytes
//   cars|streams|legs DAY SHARD, and pairs of a name and its bytes
void OldSums::read_line(const std::string& line) {
  static const std::map<std::string, Kind> kKinds{{"adjustments", Kind::kAdjustments},
                                                  {"cars", Kind::kCars},
                                                  {"streams", Kind::kStreams},
                                                  {"legs", Kind::kLegs}};
  std::istringstream words(line);
  std::string word;
  words >> word;
  const Kind kind = kKinds.contains(word) ? kKinds.at(word) : Kind::kOwn;
  size_t shard = 0;
  if (kind != Kind::kOwn) words >> word >> shard;
  const Result<Period> day = parse_period(word);
  if (!day) return;
  last_noted_ = std::max(last_noted_, day->first);
  const auto take = [&](Kind of, uint64_t name) {
    if (uint64_t bytes = 0; words >> bytes && bytes > 0) shards_[shard][day->first][{of, name}] = bytes;
  };
  if (kind == Kind::kOwn) {
    for (; shard < kShards; ++shard) take(kind, 0);
  } else if (kind == Kind::kAdjustments) {
    take(kind, 0);
    take(Kind::kUndated, 0);
  } else {
    first_open_ = std::min(first_open_, day->first);
    for (uint64_t name = 0; words >> name;) take(kind, name);
  }
}

void OldSums::strike_off(Sums& wanted, Kind kind, uint64_t name, uint64_t bytes) {
  const auto sum = wanted.find({kind, name});
  if (sum == wanted.end()) return;
  sum->second -= std::min(sum->second, bytes);
  if (sum->second == 0) wanted.erase(sum);
}

void OldSums::strike_off_own(Sums& wanted, const BillLine& line, uint64_t bytes) {
  const uint64_t stream = mix(mix(raw(line.stream)) + raw(line.car));
  strike_off(wanted, Kind::kOwn, 0, bytes);
  strike_off(wanted, Kind::kCars, raw(line.car), bytes);
  strike_off(wanted, Kind::kStreams, stream, bytes);
  strike_off(wanted, Kind::kLegs, mix(stream + raw(line.site)), bytes);
}

void OldSums::strike_off_late(Sums& wanted, Day day, bool closed, const BillLine& line) {
  const Day sent = day_of(line.stream);
  const uint64_t bytes = line.billed.total();
  const bool undated = !is_plausible(sent);
  if (undated) strike_off(wanted, Kind::kUndated, 0, bytes);
  if (sent == day) strike_off_own(wanted, line, bytes);
  if (closed ? line.day >= day && (undated || sent < day) : line.day == day && !undated)
    strike_off(wanted, Kind::kAdjustments, 0, bytes);
}

Result<std::optional<Day>> OldSums::first_short_day(const Layout& layout, Shard shard, const ClosedDays& days,
                                                    const AskSite& ask) const {
  if (!shards_.contains(shard)) return std::nullopt;
  const AskSite as_if_open = ignoring_undecided(ask);
  std::optional<Result<std::vector<BillLine>>> adjustments;
  for (const auto& [day, noted] : shards_.at(shard)) {
    Sums wanted = noted;
    const Kind finest = wanted.rbegin()->first.first;
    const Grouping by{.stream = finest >= Kind::kStreams, .site = finest == Kind::kLegs};
    const Result<std::vector<BillLine>> lines =
        read_shard_bill(layout, {layout.fingerprint(), shard, {day, day}, by}, as_if_open);
    if (!lines) return fail(lines.error());
    for (const BillLine& line : *lines) strike_off_own(wanted, line, line.billed.total() - line.adjustment);
    if (wanted.empty()) continue;
    if (!adjustments) adjustments = read_adjustments(layout, shard, days, as_if_open);
    if (!*adjustments) return fail(adjustments->error());
    for (const BillLine& line : **adjustments) strike_off_late(wanted, day, days.closed(day), line);
    if (!wanted.empty()) return day;
  }
  return std::nullopt;
}

}  // namespace sidelink::ledger
