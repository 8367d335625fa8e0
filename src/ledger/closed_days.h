// Which of one shard's days are closed, and by which statement.
//
// Whoever closes a day proposes a statement under a ballot of its own, and has one row in which it records
// how far it has come. closer.h has the steps. All of a shard's ballots are in one branch of the keys.
#pragma once

#include <map>
#include <utility>
#include <vector>

#include "base/calendar.h"
#include "ledger/row.h"

namespace sidelink::ledger {

inline constexpr std::chrono::days kOneDay{1};

std::string to_string(Day day);

// A round, and below it 32 random bits. A statement is known by the ballot in which it was made.
using Ballot = uint64_t;

// Release 0.2.0 had only lower ballots, and its statements have no tallies.
inline constexpr Ballot kFirstTallyingBallot = Ballot{1} << 47;

// A day is rolled up once a day this much later is closed, and has taken in all that had come for it.
inline constexpr std::chrono::days kDetailsLast{7};

enum class CloseStage : uint8_t { kOpen, kPrepared, kAccepted, kDecided, kArchived };

// The stream field in the keys of a statement's rows, and of its details'.
constexpr StreamId statement_id(Day day, Ballot ballot) { return make_stream_id(day, ballot << 16); }

struct Proposal {
  Ballot statement = 0;
  // Every entry from this day to the statement's own, if it was saved before the ballot began, is in this
  // statement or in an earlier day's.
  Day complete_from{};
};

KeyRange ballots_of(Shard shard);
Row ballot_row(Shard shard, Day day, Ballot ballot, CloseStage stage, const Proposal& proposal);
Day day_of_ballot(const Row& row);

class ClosedDays {
 public:
  struct State {
    CloseStage stage = CloseStage::kOpen;  // the furthest that any ballot has come
    Ballot lowest = 0;
    Ballot highest = 0;
    Proposal proposal;             // the one decided; before that, the one accepted in the highest ballot
    bool rolled_up = false;        // late entries are judged by their tallies
    bool details_dropped = false;  // or may be: they are archived, and every query finds the day rolled up
  };

  explicit ClosedDays(std::span<const Row> ballots = {});

  using Days = std::vector<std::pair<Day, State>>;  // ascending

  State state(Day day) const {
    const auto found = first_from(day);
    return found != days_.end() && found->first == day ? found->second : State{};
  }
  const Days& begun() const { return days_; }
  bool closed(Day day) const { return state(day).stage >= CloseStage::kDecided; }
  StreamId statement(Day day) const { return statement_id(day, state(day).proposal.statement); }
  std::vector<StreamId> statements(Day first, Day last) const;  // of the closed days among those

  size_t closed_count() const { return closed_count_; }
  std::optional<Day> last_closed() const;  // of the plausible days
  // Whether that day's entries are, or will be, summed into tallies. If not, their details last for good.
  bool keeps_tallies(Day day) const;

  // The nearest days after and before which have not reached that stage; `day` itself if it has not.
  Day next_short_of(CloseStage stage, Day day) const;
  Day previous_open(Day day) const;

 private:
  Days::const_iterator first_from(Day day) const;
  void mark_rolled_up(CloseStage stage, bool State::*mark);

  Days days_;
  size_t closed_count_ = 0;
};

}  // namespace sidelink::ledger
