// Release 0.5.0 kept sums of each shard's bytes in bills-seen.txt. They cannot be turned into stamps, so
// a shard is compared with them until it has its first stamp. A doubt that 0.5.0 had then outlasts the
// upgrade.
#pragma once

#include <filesystem>

#include "ledger/query/query.h"
#include "ledger/rows/closed_days.h"

namespace sidelink::ledger {

// A user who may not look into the folder has noted nothing there.
bool is_absent(const std::filesystem::path& witness);

class OldSums {
 public:
  static Result<OldSums> load(const std::filesystem::path& path);

  // The first day of which the shard has fewer bytes than were noted. Later adjustments make up a closed one.
  Result<std::optional<Day>> first_short_day(const Layout& layout, Shard shard, const ClosedDays& days,
                                             const AskSite& ask) const;
  // Sums that agree vouch for no day from this one on, since it was open when they were noted.
  Day first_running_day() const { return empty() ? Day{} : std::min(first_open_, last_noted_ + kOneDay); }
  bool empty() const { return shards_.empty(); }

 private:
  // The last three are of open days, and have many sums, each with a name.
  enum class Kind : uint8_t { kOwn, kAdjustments, kUndated, kCars, kStreams, kLegs };
  using Sums = std::map<std::pair<Kind, uint64_t>, uint64_t>;

  void read_line(const std::string& line);
  static void strike_off(Sums& wanted, Kind kind, uint64_t name, uint64_t bytes);
  static void strike_off_own(Sums& wanted, const BillLine& line, uint64_t bytes);
  static void strike_off_late(Sums& wanted, Day day, bool closed, const BillLine& line);

  std::map<Shard, std::map<Day, Sums>> shards_;
  Day first_open_ = kLastPlausibleDay;
  Day last_noted_{};
};

}  // namespace sidelink::ledger
