// What earlier sure bills on this machine gave. No such figure ever falls, so a lower one shows a loss which
// no relay can see, as when every disk was lost or put back at once.
//
// It keeps each shard's total for each day. New bytes would hide a loss in a day that is still running, so
// for such a day it also keeps some of each shard's streams, chosen by their hashes. Adjustments are kept
// apart, and only where closing cannot move them.
//
// The file has a line for each day, with its date and a number for each shard, one for each stream, and one
// for each shard's adjustments in a day.
#pragma once

#include <filesystem>
#include <set>

#include "ledger/doubts.h"

namespace sidelink::ledger {

class BillsSeen {
 public:
  using ShardDay = std::pair<Day, Shard>;
  static constexpr size_t kStreamsKept = 32;  // of one shard's day

  // A file that is missing or cannot be read has seen nothing.
  static BillsSeen load(const std::filesystem::path& path);
  // Keeps the higher of its own totals and the file's.
  Result<> save(const std::filesystem::path& path, const Doubts& doubts) const;
  std::vector<Day> days_in(const Filter& filter) const;  // that it has figures for, ascending

  // The figures are those of whole shards, for the days and the car's shard of a filter. A bill with a filter
  // that covers shards gives them to add(), if it is read by car and day. For any other they are read apart.
  static bool covers_shards(const Filter& filter) { return !filter.car && !filter.site && !filter.stream; }
  void add(const BillLine& line);
  Result<> read_totals(const Layout& layout, const Filter& filter, const AskSite& ask, size_t threads);
  // After the totals: the streams of the days that may still be running, and those that `earlier` has kept.
  Result<> read_streams(const BillsSeen& earlier, Day today, const Layout& layout, const Filter& filter,
                        const AskSite& ask, size_t threads);

  struct Shortfall {
    Day first;
    uint64_t bytes = 0;
  };
  // What these figures lack of earlier ones. Doubts::moved_on gives the days that may rightly be lower.
  std::optional<Shortfall> shortfall(const BillsSeen& earlier, const Filter& filter,
                                     const Doubts& doubts) const;

 private:
  using Streams = std::map<std::pair<CarId, StreamId>, uint64_t>;

  void take_streams(const ShardDay& key, const std::vector<BillLine>& lines, const BillsSeen& earlier,
                    bool running);

  std::map<ShardDay, uint64_t> bytes_;
  std::map<ShardDay, uint64_t> adjustments_;
  std::set<ShardDay> open_;
  std::map<ShardDay, Streams> streams_;  // empty for a day that was read and is over
  std::map<ShardDay, uint64_t> lacking_in_streams_;
};

}  // namespace sidelink::ledger
