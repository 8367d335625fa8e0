// Which of one shard's days are closed, and by which statement.
//
// Whoever closes a day proposes a statement under a ballot of its own, and has one row in which it records
// how far it has come. closer.h has the steps. All of a shard's ballots are in one branch of the keys.
//
// Past the ledger's cover a day can be decided twice, and a backup or a returning disk then brings the two
// together. The statement that was made last stands, since it is the one that bills have been giving. The
// other is its rival: it is kept for good, and its entries are billed as late ones.
#pragma once

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "base/calendar.h"
#include "ledger/rows/row.h"
#include "wire/keys.h"

namespace sidelink::ledger {

inline constexpr std::chrono::days kOneDay{1};

std::string to_string(Day day);

// A round, and below it 32 random bits. A statement is known by the ballot in which it was made.
using Ballot = uint64_t;

// Releases before 0.4.0 had only lower ballots, and may have dropped the entries behind their statements.
inline constexpr Ballot kFirstKeepingBallot = Ballot{3} << 46;

enum class CloseStage : uint8_t { kOpen, kPrepared, kAccepted, kDecided, kArchived };

// The stream field in the keys of a statement's rows, and of its details'.
constexpr StreamId statement_id(Day day, Ballot ballot) { return make_stream_id(day, ballot << 16); }

// Travels with a ballot, which can reach a home before its statement's rows do.
struct Manifest {
  uint64_t weight = 0;  // of the statement's lines and late entries; see manifests.h
  WallTime made{};
  uint64_t basis = 0;  // see ClosedDays::basis(). Restoring an earlier release's statement gives it none
  // Of the statement's file; see day_file.h. Releases up to 0.7.0 wrote none.
  std::optional<wire::Digest> hash{};

  friend bool operator==(const Manifest&, const Manifest&) = default;
};

struct Proposal {
  Day day;
  Ballot statement = 0;
  std::optional<Manifest> manifest{};  // releases before 0.5.0 wrote none

  StreamId id() const { return statement_id(day, statement); }
};

KeyRange ballots_of(Shard shard);
// A ballot claims the undated entries before its statement takes any in.
Row ballot_row(Shard shard, Ballot ballot, CloseStage stage, const Proposal& proposal,
               bool claims_undated = false);
Day day_of_ballot(const Row& row);

class ClosedDays {
 public:
  struct State {
    CloseStage stage = CloseStage::kOpen;  // the furthest that any ballot has come
    Ballot highest = 0;
    Ballot statement = 0;  // the one that stands; before that, the one accepted in the highest ballot
    std::optional<Manifest> manifest;
    std::vector<Proposal> rivals;
    std::vector<Ballot> abandoned;  // no statement of theirs was accepted
    std::vector<Ballot> claimants;  // their statements may take in undated entries
  };

  explicit ClosedDays(std::span<const Row> ballots = {});  // in key order

  using Days = std::vector<std::pair<Day, State>>;  // ascending

  const State& state(Day day) const;
  const Days& begun() const { return days_; }
  bool closed(Day day) const { return state(day).stage >= CloseStage::kDecided; }
  StreamId statement(Day day) const { return statement_id(day, state(day).statement); }
  std::vector<StreamId> statements(Day first, Day last) const;  // of the closed days among those
  std::vector<Proposal> standing(Day first, Day last) const;    // the same
  std::vector<Proposal> rivals(Day first = {}, Day last = kNoDay) const;
  std::vector<Proposal> decided(Day first = {}, Day last = kNoDay) const;  // both kinds

  // Names the statements that stand, against which a new one's adjustments are worked out.
  uint64_t basis() const;
  // Those that have a rival, or were closed on another basis than the days before them as they now stand.
  // Another statement may bill some of their bytes.
  std::set<Day> closed_out_of_turn() const;

  std::optional<Day> first_fenced(Day first, Day last) const;  // it has a ballot, and no decision
  size_t closed_count() const { return closed_count_; }
  std::optional<Day> last_closed() const;  // of the plausible days

  // The nearest days after and before which have not reached that stage; `day` itself if it has not.
  Day next_short_of(CloseStage stage, Day day) const;
  Day previous_open(Day day) const;

 private:
  Days::const_iterator first_from(Day day) const;

  Days days_;
  size_t closed_count_ = 0;
};

}  // namespace sidelink::ledger
