#include "ledger/rows/closed_days.h"

namespace sidelink::ledger {
namespace {

// In the bits below the stage. Earlier releases wrote neither, and took in undated entries without a claim.
constexpr uint64_t kNoClaim = 1;
constexpr uint64_t kClaim = 3;

constexpr uint64_t kEmptyBasis = 1;

CloseStage stage_of(const Row& row) { return static_cast<CloseStage>(row.up >> 16); }

// Each ballot that names a statement may carry its manifest. A restore knows only a time by which the
// statement was made, so the earliest counts. It is stored inverted, since the larger of two payloads is
// kept.
std::optional<Manifest> manifest_of(Ballot statement, std::span<const Row> ballots) {
  std::optional<Manifest> manifest;
  for (const Row& row : ballots) {
    if (row.down != statement || row.payload.empty()) continue;
    ByteReader in(row.payload);
    const Manifest found{in.get<uint64_t>(), WallTime{std::chrono::seconds(~in.get<uint64_t>())},
                         in.remaining() > 0 ? in.get<uint64_t>() : 0};
    const Manifest known = manifest.value_or(found);
    manifest = {std::max(known.weight, found.weight), std::min(known.made, found.made),
                std::max(known.basis, found.basis),
                in.remaining() > 0 ? in.get_array<sizeof(wire::Digest)>() : known.hash};
  }
  return manifest;
}

ClosedDays::State state_of(std::span<const Row> ballots) {
  ClosedDays::State state;
  std::vector<Proposal> decided;
  for (const Row& row : ballots) {
    const Ballot ballot = state.highest = mark_of(row.key).serial;
    state.stage = std::max(state.stage, stage_of(row));
    if (stage_of(row) >= CloseStage::kAccepted) state.statement = row.down;
    if (stage_of(row) >= CloseStage::kDecided &&
        std::ranges::count(decided, row.down, &Proposal::statement) == 0)
      decided.push_back({day_of_ballot(row), row.down, manifest_of(row.down, ballots)});
    if (std::ranges::count(ballots, ballot, &Row::down) == 0) state.abandoned.push_back(ballot);
    if (ballot < kFirstKeepingBallot || (row.up & kClaim) != kNoClaim) state.claimants.push_back(ballot);
  }
  if (!decided.empty()) {
    const auto last = std::ranges::max_element(
        decided, {}, [](const Proposal& each) { return each.manifest.value_or(Manifest{}).made; });
    state.statement = last->statement;
    decided.erase(last);
    state.rivals = std::move(decided);
  }
  state.manifest = manifest_of(state.statement, ballots);
  return state;
}

}  // namespace

std::string to_string(Day day) {
  const std::chrono::year_month_day date(day);
  return fmt::format("{}-{:02}-{:02}", int{date.year()}, unsigned{date.month()}, unsigned{date.day()});
}

KeyRange ballots_of(Shard shard) { return branch(car_day_key(shard, Section::kBallots, {}), Level::kCar); }

// The stage only rises and the statement is set once, so the row merges as an entry does.
Row ballot_row(Shard shard, Ballot ballot, CloseStage stage, const Proposal& proposal, bool claims_undated) {
  const Mark mark{static_cast<uint16_t>(proposal.day.time_since_epoch().count()), ballot};
  Row row{marked_key(shard, Section::kBallots, mark),
          uint64_t{raw(stage)} << 16 | (claims_undated ? kClaim : kNoClaim), proposal.statement};
  if (proposal.manifest) {
    ByteWriter out(row.payload);
    out.put(proposal.manifest->weight);
    out.put(~static_cast<uint64_t>(proposal.manifest->made.time_since_epoch().count()));
    out.put(proposal.manifest->basis);
    if (proposal.manifest->hash) out.put_bytes(*proposal.manifest->hash);
  }
  return row;
}

Day day_of_ballot(const Row& row) { return Day{std::chrono::days{mark_of(row.key).number}}; }

ClosedDays::ClosedDays(std::span<const Row> ballots) {
  days_.reserve(ballots.size());
  while (!ballots.empty()) {
    const Day day = day_of_ballot(ballots.front());
    const size_t count =
        std::ranges::find_if(ballots, [&](const Row& row) { return day_of_ballot(row) != day; }) -
        ballots.begin();
    days_.emplace_back(day, state_of(ballots.first(count)));
    ballots = ballots.subspan(count);
  }
  closed_count_ =
      std::ranges::count_if(days_, [](const auto& day) { return day.second.stage >= CloseStage::kDecided; });
}

const ClosedDays::State& ClosedDays::state(Day day) const {
  static const State kOpen;
  const auto found = first_from(day);
  return found != days_.end() && found->first == day ? found->second : kOpen;
}

std::optional<Day> ClosedDays::first_fenced(Day first, Day last) const {
  for (auto it = first_from(first); it != days_.end() && it->first <= last; ++it) {
    if (it->second.stage < CloseStage::kDecided) return it->first;
  }
  return std::nullopt;
}

std::optional<Day> ClosedDays::last_closed() const {
  for (auto day = days_.rbegin(); day != days_.rend(); ++day) {
    if (is_plausible(day->first) && day->second.stage >= CloseStage::kDecided) return day->first;
  }
  return std::nullopt;
}

ClosedDays::Days::const_iterator ClosedDays::first_from(Day day) const {
  if (days_.empty() || day <= days_.front().first) return days_.begin();
  // Days are mostly closed without gaps, and a day's place then follows from its date.
  const auto place = static_cast<size_t>((day - days_.front().first).count());
  if (place < days_.size() && days_[place].first == day) return days_.begin() + static_cast<ptrdiff_t>(place);
  return std::ranges::lower_bound(days_, day, {}, &Days::value_type::first);
}

std::vector<StreamId> ClosedDays::statements(Day first, Day last) const {
  std::vector<StreamId> ids;
  for (const Proposal& each : standing(first, last)) ids.push_back(each.id());
  return ids;
}

std::vector<Proposal> ClosedDays::standing(Day first, Day last) const {
  std::vector<Proposal> all;
  for (auto it = first_from(first); it != days_.end() && it->first <= last; ++it) {
    if (it->second.stage >= CloseStage::kDecided)
      all.push_back({it->first, it->second.statement, it->second.manifest});
  }
  return all;
}

std::vector<Proposal> ClosedDays::rivals(Day first, Day last) const {
  std::vector<Proposal> all;
  for (auto it = first_from(first); it != days_.end() && it->first <= last; ++it)
    all.insert(all.end(), it->second.rivals.begin(), it->second.rivals.end());
  return all;
}

std::vector<Proposal> ClosedDays::decided(Day first, Day last) const {
  std::vector<Proposal> all = standing(first, last);
  std::ranges::move(rivals(first, last), std::back_inserter(all));
  return all;
}

uint64_t ClosedDays::basis() const {
  uint64_t basis = kEmptyBasis;
  for (const Proposal& each : standing({}, kNoDay)) basis += mix(raw(each.id()));
  return basis;
}

std::set<Day> ClosedDays::closed_out_of_turn() const {
  std::set<Day> days;
  uint64_t so_far = kEmptyBasis;
  uint64_t before_ballot = so_far;  // days that are closed together do not rest on each other
  Ballot ballot = 0;
  for (const Proposal& each : standing({}, kNoDay)) {
    if (std::exchange(ballot, each.statement) != each.statement) before_ballot = so_far;
    const uint64_t basis = each.manifest.value_or(Manifest{}).basis;
    if (basis != 0 && basis != before_ballot) days.insert(each.day);
    so_far += mix(raw(each.id()));
  }
  // Earlier releases' statements have at most a time.
  WallTime earliest = WallTime::max();
  for (auto it = days_.rbegin(); it != days_.rend(); ++it) {
    if (it->second.stage < CloseStage::kDecided) continue;
    const WallTime made = it->second.manifest.value_or(Manifest{}).made;
    if (made > earliest || !it->second.rivals.empty()) days.insert(it->first);
    earliest = std::min(earliest, made);
  }
  return days;
}

Day ClosedDays::next_short_of(CloseStage stage, Day day) const {
  for (auto it = first_from(day); it != days_.end() && it->first == day && it->second.stage >= stage; ++it)
    day += kOneDay;
  return day;
}

Day ClosedDays::previous_open(Day day) const {
  while (closed(day)) day -= kOneDay;
  return day;
}

}  // namespace sidelink::ledger
