// One reading of the month from the ledger, summed in each way that a page asks for.
#pragma once

#include <absl/container/btree_map.h>

#include "console/figures.h"
#include "console/sources.h"
#include "fleet/settings_file.h"
#include "ledger/query/standings.h"

namespace sidelink::console {

// As the relays have them.
struct Settings {
  uint64_t digest = 0;  // of their edition, if there is one
  fleet::SettingsPlan plan{};
  wire::Slips slips{};

  static Result<Settings> of(const fleet::Edition& edition);
  std::optional<double> price_per_gb() const;
  std::vector<std::string> groups_of(CarId car) const;
};
bool is_among(CarId car, const std::vector<wire::CarRange>& cars);

using Daily = std::map<Day, Usage>;
using ByCar = absl::btree_map<CarId, Usage>;
Usage sum_of(const Daily& daily, const ledger::Period& period);

// A car counts under the groups and the release that it has at the reading, on all days.
struct Tally {
  Daily fleet;
  std::map<SiteId, Daily> sites;
  std::map<std::string, Daily> groups;
  std::map<std::string, Daily> releases;
  ByCar cars;
};

struct Members {
  uint64_t cars = 0;  // that have ever reached a relay
  uint64_t with_settings = 0;
};

struct Month {
  ledger::Period period;
  WallTime as_of{};
  std::string warning;  // of the ledger
  std::shared_ptr<const Settings> settings;
  Tally tally;
  ByCar cars_today;
  ledger::Standings standings;
  Members fleet;
  std::map<std::string, Members> groups;
  std::map<std::string, Members> releases;

  // Since the console's first reading of the day, for each group and for the fleet, which has no name.
  std::map<std::string, double> bytes_per_s;

  std::string release_of(CarId car) const;
};

// Closed days never change, so it reads them only once a day, and when the settings change.
class MonthSource {
 public:
  explicit MonthSource(const Sources& sources) : sources_(sources) {}

  Result<Month> read(WallTime now, const std::shared_ptr<const Settings>& settings);

 private:
  struct Closed {
    Day read_on{};
    uint64_t settings = 0;
    Day until{};  // the first day that it lacks
    Tally tally{};
  };

  Result<> read_into(Month& month, std::optional<Closed>& more_closed, const OpenLedger& ledger) const;

  void measure_paces(Month& month);

  const Sources& sources_;
  Closed closed_;
  std::map<std::string, std::pair<WallTime, uint64_t>> first_totals_;  // of the day, and under these settings
};

}  // namespace sidelink::console
