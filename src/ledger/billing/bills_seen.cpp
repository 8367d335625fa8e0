#include "ledger/billing/bills_seen.h"

#include <fmt/format.h>

#include <sstream>

#include "base/file.h"
#include "ledger/billing/statement.h"
#include "ledger/read.h"

namespace sidelink::ledger {

BillsSeen BillsSeen::load(const std::filesystem::path& path) {
  BillsSeen seen;
  std::istringstream text(read_file(path).value_or(""));
  for (std::string line; std::getline(text, line);) {
    std::istringstream words(line);
    std::string date;
    words >> date;
    const Result<Period> day = parse_period(date);
    uint64_t bytes = 0;
    for (size_t shard = 0; day && shard < kShards && words >> bytes; ++shard) {
      if (bytes > 0) seen.bytes_[{day->first, shard}] = bytes;
    }
  }
  return seen;
}

Result<> BillsSeen::save(const std::filesystem::path& path) const {
  BillsSeen all = load(path);
  bool grown = false;
  for (const auto& [key, bytes] : bytes_) {
    uint64_t& known = all.bytes_[key];
    grown |= bytes > known;
    known = std::max(known, bytes);
  }
  if (!grown) return {};
  std::map<Day, std::array<uint64_t, kShards>> days;
  for (const auto& [key, bytes] : all.bytes_) days[key.first][key.second] = bytes;
  std::string text =
      "# Bytes that `sidelink ledger` has seen, by day and shard. A bill with fewer is unsure.\n";
  for (const auto& [day, bytes] : days) text += fmt::format("{} {}\n", to_string(day), fmt::join(bytes, " "));
  return write_file_atomically(path, text);
}

void BillsSeen::add(const BillLine& line) {
  if (is_plausible(line.day)) bytes_[{line.day, shard_of(line.car)}] += line.billed.total() - line.adjustment;
}

Result<BillsSeen> BillsSeen::sample(const BillsSeen& earlier, const Layout& layout, const Filter& filter,
                                    const AskSite& ask, size_t threads) {
  std::map<Shard, Day> last;
  for (const auto& [key, bytes] : earlier.bytes_) {
    const auto& [day, shard] = key;
    if (filter.day_first <= day && day <= filter.day_last && (!filter.car || shard_of(*filter.car) == shard))
      last[shard] = day;
  }
  BillsSeen seen;
  for (const auto& [shard, day] : last) seen.bytes_[{day, shard}] = 0;
  const auto read = [&](Shard shard) -> Result<std::vector<BillLine>> {
    const auto day = last.find(shard);
    if (day == last.end()) return {};
    return read_shard_bill(
        layout, {layout.fingerprint(), shard, {day->second, day->second}, {.stream = false, .site = false}},
        ask);
  };
  const auto keep = [&](const std::vector<BillLine>& lines) {
    for (const BillLine& line : lines) seen.add(line);
  };
  return gather_shards(filter, threads, read, keep).map([&] { return std::move(seen); });
}

std::optional<BillsSeen::Shortfall> BillsSeen::shortfall(
    const BillsSeen& earlier, const Filter& filter, const std::set<std::pair<Day, Shard>>& moved_on) const {
  std::optional<Shortfall> lacking;
  for (const auto& [key, before] : earlier.bytes_) {
    const Day day = key.first;
    const auto found = bytes_.find(key);
    const bool was_read =
        covers_shards(filter) ? filter.day_first <= day && day <= filter.day_last : found != bytes_.end();
    const uint64_t now = found == bytes_.end() ? 0 : found->second;
    if (!was_read || now >= before || moved_on.contains(key)) continue;
    if (!lacking) lacking = {day};
    lacking->bytes += before - now;
  }
  return lacking;
}

}  // namespace sidelink::ledger
