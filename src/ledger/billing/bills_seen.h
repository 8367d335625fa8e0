// What earlier sure bills on this machine gave for each shard's day. That figure never falls, so a lower one
// shows a loss which no relay can see, as when every disk was lost or put back at once.
//
// It leaves adjustments out, since closing may move those. The file has a line for each day: its date, and a
// number for each shard.
#pragma once

#include <filesystem>
#include <set>

#include "ledger/query.h"

namespace sidelink::ledger {

class BillsSeen {
 public:
  // A file that is missing or cannot be read has seen nothing.
  static BillsSeen load(const std::filesystem::path& path);
  // Keeps the higher of its own figures and the file's.
  Result<> save(const std::filesystem::path& path) const;

  // Whether a bill with that filter, if it is read by car and day, gives whole days of whole shards.
  static bool covers_shards(const Filter& filter) { return !filter.car && !filter.site && !filter.stream; }
  void add(const BillLine& line);
  // For any other filter: the last of its days that `earlier` has seen, read anew for each of its shards.
  static Result<BillsSeen> sample(const BillsSeen& earlier, const Layout& layout, const Filter& filter,
                                  const AskSite& ask, size_t threads);

  struct Shortfall {
    Day first;
    uint64_t bytes = 0;
  };
  // What these figures lack of earlier ones. Doubts::moved_on gives the days that may rightly be lower.
  std::optional<Shortfall> shortfall(const BillsSeen& earlier, const Filter& filter,
                                     const std::set<std::pair<Day, Shard>>& moved_on) const;

 private:
  std::map<std::pair<Day, Shard>, uint64_t> bytes_;
};

}  // namespace sidelink::ledger
