#include "ledger/billing/bills_seen.h"

#include <fmt/format.h>

#include <sstream>

#include "base/file.h"
#include "base/random.h"
#include "ledger/billing/sliced_bill.h"
#include "ledger/billing/statement.h"
#include "ledger/read.h"

namespace sidelink::ledger {
namespace {

constexpr std::string_view kStreamWord = "stream";
constexpr std::string_view kAdjustmentsWord = "adjustments";

bool admits(const Filter& filter, const BillsSeen::ShardDay& key) {
  return filter.day_first <= key.first && key.first <= filter.day_last &&
         (!filter.car || shard_of(*filter.car) == key.second);
}

uint64_t own_bytes(const BillLine& line) { return line.billed.total() - line.adjustment; }

uint64_t figure_in(const auto& figures, const auto& key) {
  const auto found = figures.find(key);
  return found == figures.end() ? 0 : found->second;
}

}  // namespace

BillsSeen BillsSeen::load(const std::filesystem::path& path) {
  BillsSeen seen;
  std::istringstream text(read_file(path).value_or(""));
  for (std::string line; std::getline(text, line);) {
    std::istringstream words(line);
    std::string word;
    words >> word;
    const std::string kind = word == kStreamWord || word == kAdjustmentsWord ? word : "";
    if (!kind.empty()) words >> word;
    const Result<Period> day = parse_period(word);
    if (!day) continue;
    uint64_t bytes = 0, stream = 0;
    uint32_t number = 0;
    if (kind == kStreamWord && words >> number >> stream >> bytes)
      seen.streams_[{day->first, shard_of(CarId{number})}][{CarId{number}, StreamId{stream}}] = bytes;
    if (kind == kAdjustmentsWord && words >> number >> bytes && number < kShards)
      seen.adjustments_[{day->first, number}] = bytes;
    for (size_t shard = 0; kind.empty() && shard < kShards && words >> bytes; ++shard) {
      if (bytes > 0) seen.bytes_[{day->first, shard}] = bytes;
    }
  }
  return seen;
}

Result<> BillsSeen::save(const std::filesystem::path& path, const Doubts& doubts) const {
  BillsSeen all = load(path);
  bool changed = false;
  const auto raise = [&](uint64_t& known, uint64_t bytes) {
    changed |= std::exchange(known, std::max(known, bytes)) < bytes;
  };
  for (const auto& [key, bytes] : bytes_) raise(all.bytes_[key], bytes);
  for (const auto& [key, bytes] : adjustments_) {
    if (doubts.adjustments_stay.contains(key)) raise(all.adjustments_[key], bytes);
  }
  for (const auto& [key, streams] : streams_) changed |= std::exchange(all.streams_[key], streams) != streams;
  if (!changed) return {};
  std::map<Day, std::array<uint64_t, kShards>> days;
  for (const auto& [key, bytes] : all.bytes_) days[key.first][key.second] = bytes;
  std::string text =
      "# Bytes that `sidelink ledger` has seen, by day and shard. A bill with fewer is unsure.\n";
  for (const auto& [day, bytes] : days) text += fmt::format("{} {}\n", to_string(day), fmt::join(bytes, " "));
  for (const auto& [key, streams] : all.streams_) {
    for (const auto& [name, bytes] : streams)
      text += fmt::format("{} {} {} {} {}\n", kStreamWord, to_string(key.first), raw(name.first),
                          raw(name.second), bytes);
  }
  for (const auto& [key, bytes] : all.adjustments_)
    text += fmt::format("{} {} {} {}\n", kAdjustmentsWord, to_string(key.first), key.second, bytes);
  return write_file_atomically(path, text);
}

std::vector<Day> BillsSeen::days_in(const Filter& filter) const {
  std::set<Day> days;
  for (const auto* figures : {&bytes_, &adjustments_}) {
    for (const auto& [key, bytes] : *figures) {
      if (admits(filter, key)) days.insert(key.first);
    }
  }
  return {days.begin(), days.end()};
}

void BillsSeen::add(const BillLine& line) {
  if (!is_plausible(line.day)) return;
  const ShardDay key{line.day, shard_of(line.car)};
  bytes_[key] += own_bytes(line);
  if (line.adjustment > 0) adjustments_[key] += line.adjustment;
  if (line.open > 0) open_.insert(key);
}

Result<> BillsSeen::read_totals(const Layout& layout, const Filter& filter, const AskSite& ask,
                                size_t threads) {
  const Filter days{filter.day_first, filter.day_last};
  const Grouping by_car_and_day{.stream = false, .site = false};
  const auto keep = [&](const std::vector<BillLine>& lines) {
    for (const BillLine& line : lines) add(line);
    return Result<>();
  };
  if (!filter.car) return read_bill_in_slices(layout, days, by_car_and_day, ask, keep, threads);
  return read_shard_bill(layout, {layout.fingerprint(), shard_of(*filter.car), days, by_car_and_day}, ask)
      .and_then(keep);
}

// Yesterday may be today by the cars' clocks.
Result<> BillsSeen::read_streams(const BillsSeen& earlier, Day today, const Layout& layout,
                                 const Filter& filter, const AskSite& ask, size_t threads) {
  const auto is_running = [&](const ShardDay& key) {
    return open_.contains(key) && key.first >= today - kOneDay;
  };
  std::vector<std::set<Day>> wanted(kShards);
  for (const ShardDay& key : open_) {
    if (is_running(key)) wanted[key.second].insert(key.first);
  }
  for (const auto& [key, streams] : earlier.streams_) {
    if (admits(filter, key)) wanted[key.second].insert(key.first);
  }
  std::mutex mutex;
  return for_each_shard(filter, threads, [&](Shard shard) -> Result<> {
    for (const Day day : wanted[shard]) {
      const Result<std::vector<BillLine>> lines =
          read_shard_bill(layout, {layout.fingerprint(), shard, {day, day}, {.site = false}}, ask);
      if (!lines) return fail(lines.error());
      const std::scoped_lock lock(mutex);
      take_streams({day, shard}, *lines, earlier, is_running({day, shard}));
    }
    return {};
  });
}

void BillsSeen::take_streams(const ShardDay& key, const std::vector<BillLine>& lines,
                             const BillsSeen& earlier, bool running) {
  Streams all;
  for (const BillLine& line : lines) {
    if (own_bytes(line) > 0) all[{line.car, line.stream}] += own_bytes(line);
  }
  if (const auto kept = earlier.streams_.find(key); kept != earlier.streams_.end()) {
    for (const auto& [name, before] : kept->second)
      lacking_in_streams_[key] += before - std::min(before, figure_in(all, name));
  }
  std::vector<std::pair<Streams::key_type, uint64_t>> chosen(all.begin(), all.end());
  std::ranges::sort(
      chosen, {}, [](const auto& each) { return mix(mix(raw(each.first.second)) + raw(each.first.first)); });
  chosen.resize(running ? std::min(chosen.size(), kStreamsKept) : 0);
  streams_[key] = {chosen.begin(), chosen.end()};
}

std::optional<BillsSeen::Shortfall> BillsSeen::shortfall(const BillsSeen& earlier, const Filter& filter,
                                                         const Doubts& doubts) const {
  std::optional<Shortfall> lacking;
  const auto note = [&](const ShardDay& key, uint64_t bytes) {
    if (bytes == 0 || !admits(filter, key) || doubts.moved_on.contains(key)) return;
    const Shortfall so_far = lacking.value_or(Shortfall{key.first});
    lacking = {std::min(so_far.first, key.first), so_far.bytes + bytes};
  };
  for (const auto& [key, before] : earlier.bytes_)
    note(key,
         std::max(before - std::min(before, figure_in(bytes_, key)), figure_in(lacking_in_streams_, key)));
  for (const auto& [key, before] : earlier.adjustments_) {
    if (doubts.adjustments_stay.contains(key))
      note(key, before - std::min(before, figure_in(adjustments_, key)));
  }
  return lacking;
}

}  // namespace sidelink::ledger
