// Finds the entries that no open day of their own can bill, and works out the adjustments that are due.
//
// Those of a closed day are due in the first open day after it, and so are those that only a rival statement
// has. Those whose day is not plausible are due in the day after the last closed one, or in their car's first
// day if that is later. Closing that day keeps them, so they add nothing a second time.
#pragma once

#include <map>

#include "ledger/query/closed_entries.h"

namespace sidelink::ledger {

class WholeStatements;

using LateEntriesByCar = std::map<CarId, Adjustments>;

// These add to `late`. The question names the shard, and its filter the cars and the days in which
// adjustments may fall.
Result<> read_late_entries(const Layout& layout, const Question& question, const ClosedDays& days,
                           const AskSite& ask, LateEntriesByCar& late, WholeStatements* whole = nullptr);
Result<> read_undated_entries(const Layout& layout, const Question& question, const ClosedDays& days,
                              const AskSite& ask, LateEntriesByCar& late, WholeStatements* whole = nullptr);

// Both kinds.
Result<LateEntriesByCar> read_adjustments_due(const Layout& layout, const Question& question,
                                              const ClosedDays& days, const AskSite& ask,
                                              WholeStatements* whole = nullptr);

using CarsByDay = std::map<Day, std::set<CarId>>;
using ArchivesWanted = CarsByDay;  // the closed days whose archives late entries wait for

// What keeps a bill of the question's cars and days from being exact.
struct Unsettled {
  ArchivesWanted archives;
  CarsByDay overbilled;  // see Judgement
  CarsByDay credited;    // likewise
  CarsByDay unfounded;   // an adjustment was worked out from a statement that the ledger no longer has

  // Backups store them by their place here.
  static constexpr std::array kKinds{&Unsettled::archives, &Unsettled::overbilled, &Unsettled::credited,
                                     &Unsettled::unfounded};

  void add(Unsettled&& more);
};
Result<Unsettled> read_unsettled(const Layout& layout, const Question& question, const ClosedDays& days,
                                 const AskSite& ask);

Result<ArchivesWanted> read_archives_wanted(const Layout& layout, const Filter& filter, const AskSite& ask,
                                            size_t threads = 1);
std::string describe(const ArchivesWanted& archives);
std::string name_cars(const CarsByDay& by_day);

}  // namespace sidelink::ledger
