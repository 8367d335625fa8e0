#include "ledger/query/losses.h"

#include <fmt/ranges.h>

namespace sidelink::ledger {
namespace {

// A row's mark has the site and the time, and one of these tags.
constexpr uint32_t kAccepted =
    0;  // `up` and `down` are the disks wanted, and the payload the life that was lost
constexpr uint32_t kEmptied = 1;  // earlier releases used kAccepted for it, with no time
constexpr uint32_t kMadeUp = 2;
constexpr uint32_t kLastSeen = 3;  // `up` is the time
constexpr uint32_t kReplaced = 4;  // the site came back without the shard
constexpr uint32_t kOutside = 5;   // `up` and `down` say toward which of the disks wanted it does not count
constexpr uint32_t kReach = kLastStatedTag;  // `up` is the first day that was open at its date
constexpr uint32_t kDated = 2 << 16;  // plus the home. `up` is its time, and `down` a majority of the homes
constexpr uint32_t kSurvived = 3 << 16;  // plus the home. `up` is its time negated, so that the earliest wins
constexpr uint32_t kCopied = 1 << 16;    // plus the home. The site's own has the life that it is back in

WallTime time_of(const Mark& mark) { return WallTime{std::chrono::seconds(mark.serial)}; }

Row row_of(Shard shard, SiteId site, WallTime when, uint32_t tag, uint64_t up, uint64_t down) {
  const Mark mark{raw(site), static_cast<uint64_t>(when.time_since_epoch().count()), tag};
  return {marked_key(shard, Section::kLosses, mark), up, down};
}

// Of two copies of a row, the one with the later life wins.
Row with_life(Row row, Incarnation life) {
  ByteWriter(row.payload).put(life);
  return row;
}

Incarnation life_in(const Row& row) { return ByteReader(row.payload).get<Incarnation>(); }

Row copied_row(const Row& accepted, SiteId home) {
  const Mark mark = mark_of(accepted.key);
  return row_of(accepted.key.shard(), SiteId{mark.number}, time_of(mark), kCopied + raw(home), 1, 0);
}

bool is_of_a_home(const Mark& mark, uint32_t tag) { return mark.tag >> 16 == tag >> 16; }

constexpr uint64_t negated(uint64_t seconds) { return UINT32_MAX - seconds; }

Row survived_row(Shard shard, const Mark& loss, SiteId home, WallTime time) {
  return row_of(shard, SiteId{loss.number}, time_of(loss), kSurvived + raw(home),
                negated(time.time_since_epoch().count()), 0);
}

WallTime survivors_time(const Row& row) { return WallTime{std::chrono::seconds(negated(row.up))}; }

bool is_accepted(const Mark& mark) { return mark.tag == kAccepted && mark.serial != 0; }

Mark mark_for(const Loss& loss) {
  return {raw(loss.site), static_cast<uint64_t>(loss.when.time_since_epoch().count())};
}

bool is_about(const Mark& mark, const Loss& loss) {
  return mark.number == raw(loss.site) && time_of(mark) == loss.when;
}

bool closed_before(WallTime date, const ClosedDays& days, Day day) {
  return std::ranges::any_of(days.decided(day, day), [&](const Proposal& each) {
    return each.manifest && each.manifest->made < date;
  });
}

Day first_open_at(WallTime date, const ClosedDays& days, Day day) {
  while (closed_before(date, days, day)) day += kOneDay;
  return day;
}

}  // namespace

Row emptied_row(Shard shard, SiteId site, uint64_t random) {
  return row_of(shard, site, WallTime{std::chrono::seconds(1 + random % UINT32_MAX)}, kEmptied, 1, 0);
}

Row accepted_row(Shard shard, SiteId site, WallTime when, Incarnation life, size_t disks_wanted,
                 size_t earlier_wanted) {
  return with_life(row_of(shard, site, when, kAccepted, disks_wanted, earlier_wanted), life);
}

Row outsider_row(const Row& accepted, bool of_present, bool of_earlier) {
  const Mark mark = mark_of(accepted.key);
  return row_of(accepted.key.shard(), SiteId{mark.number}, time_of(mark), kOutside, of_present ? 1 : 0,
                of_earlier ? 1 : 0);
}

Row last_seen_row(const Row& loss, WallTime time) {
  const Mark mark = mark_of(loss.key);
  return row_of(loss.key.shard(), SiteId{mark.number}, time_of(mark), kLastSeen,
                time.time_since_epoch().count(), 0);
}

Row survivor_row(const Row& loss, SiteId home, WallTime time) {
  return survived_row(loss.key.shard(), mark_of(loss.key), home, time);
}

const Row* Losses::find(Mark mark, uint32_t tag) const {
  mark.tag = tag;
  const RowKey key = marked_key(rows_.front().key.shard(), Section::kLosses, mark);
  const auto found = std::ranges::find(rows_, key, &Row::key);
  return found == rows_.end() ? nullptr : &*found;
}

std::optional<WallTime> Losses::date_of(const Loss& loss) const {
  // Release 0.4.0 took the operator's word for it.
  if (loss.accepted && find(mark_for(loss), kAccepted)->payload.empty()) return loss.when;
  std::vector<WallTime> times;
  uint64_t majority = UINT64_MAX;
  for (const Row& row : rows_) {
    const Mark mark = mark_of(row.key);
    if (!is_of_a_home(mark, kDated) || !is_about(mark, loss)) continue;
    times.emplace_back(std::chrono::seconds(row.up));
    majority = std::clamp<uint64_t>(row.down, 1, majority);
  }
  std::ranges::sort(times);
  return times.size() < majority ? std::nullopt : std::optional(times[majority - 1]);
}

std::set<Loss> Losses::all() const {
  std::set<Loss> losses;
  for (const Row& row : rows_) {
    const Mark mark = mark_of(row.key);
    if (mark.tag <= kEmptied) losses.insert({time_of(mark), SiteId{mark.number}, is_accepted(mark)});
  }
  return losses;
}

std::set<Loss> Losses::made_up(const Layout& layout) const {
  struct Count {
    uint64_t wanted = 0;
    uint64_t back = 0;
  };
  std::map<WallTime, std::array<Count, 2>> counts;  // among the present homes, and the earlier ones
  for (const Row& row : rows_) {
    const Mark mark = mark_of(row.key);
    if (!is_accepted(mark)) continue;
    const size_t copies = std::ranges::count_if(layout.homes(row.key.shard()), [&](SiteId home) {
      return find(mark, kCopied + raw(home)) != nullptr;
    });
    // A lone site, as a backup is read, had no part in a loss that others accepted.
    const bool back = copies >= std::max<size_t>(layout.majority(), 2);
    const Row* outside = find(mark, kOutside);
    const auto add = [&](Count& count, uint64_t Row::*homes) {
      count.wanted = std::max(count.wanted, row.*homes);
      count.back += back && (outside == nullptr || outside->*homes == 0) ? 1 : 0;
    };
    auto& [present, earlier] = counts[time_of(mark)];
    add(present, &Row::up);
    add(earlier, &Row::down);
  }
  const auto lacks_disks = [](const Count& count) { return count.back < count.wanted; };
  std::set<Loss> losses = all();
  std::erase_if(losses, [&](const Loss& loss) {
    return !loss.accepted ||
           (std::ranges::any_of(counts[loss.when], lacks_disks) && find(mark_for(loss), kMadeUp) == nullptr);
  });
  return losses;
}

std::vector<Row> Losses::verdicts(const Layout& layout) const {
  std::vector<Row> rows;
  for (const Loss& loss : made_up(layout)) {
    if (find(mark_for(loss), kMadeUp) == nullptr)
      rows.push_back(row_of(rows_.front().key.shard(), loss.site, loss.when, kMadeUp, 1, 0));
  }
  return rows;
}

std::vector<Row> Losses::for_backup(const Losses& before, const Layout& layout,
                                    const ClosedDays& days) const {
  std::vector<Row> rows = before.verdicts(layout);
  std::ranges::copy_if(rows_, std::back_inserter(rows), [&](const Row& row) {
    const Mark mark = mark_of(row.key);
    const bool mends = mark.tag == kMadeUp || is_of_a_home(mark, kCopied);
    return !mends || std::ranges::count(before.rows_, row.key, &Row::key) > 0;
  });
  for (const Loss& loss : all()) {
    if (const std::optional<WallTime> date = date_of(loss))
      rows.push_back(row_of(rows_.front().key.shard(), loss.site, loss.when, kReach,
                            reach_of(loss, *date, days).time_since_epoch().count(), 0));
  }
  normalize(rows);
  return rows;
}

bool Losses::all_dated() const {
  return std::ranges::all_of(all(), [&](const Loss& loss) { return date_of(loss).has_value(); });
}

// A date only ever falls.
WallTime Losses::end() const {
  WallTime end{};
  for (const Loss& loss : all()) end = std::max(end, date_of(loss).value_or(kLastPlausibleDay) + 1s);
  return end;
}

std::vector<Row> Losses::dates(SiteId home, WallTime now, size_t majority) const {
  std::vector<Row> rows;
  for (const Loss& loss : all()) {
    if (!is_plausible(day_of(now)) || find(mark_for(loss), kDated + raw(home)) != nullptr) continue;
    rows.push_back(row_of(rows_.front().key.shard(), loss.site, loss.when, kDated + raw(home),
                          now.time_since_epoch().count(), majority));
  }
  return rows;
}

std::vector<Row> Losses::corrections(const std::function<WallTime(SiteId)>& clock_of,
                                     WallTime reached) const {
  std::vector<Row> rows;
  for (const Loss& loss : all()) {
    const std::optional<WallTime> date = date_of(loss);
    for (const Row& row : rows_) {
      const Mark mark = mark_of(row.key);
      if (!date || !is_of_a_home(mark, kSurvived) || !is_about(mark, loss)) continue;
      const auto survivor = static_cast<SiteId>(mark.tag - kSurvived);
      const WallTime now = clock_of(survivor);
      // A clock that reads less than the majority's did has gone wrong, and has not been set right.
      if (by_majority(loss, *date) <= now && std::max(now, reached) < survivors_time(row))
        rows.push_back(survived_row(row.key.shard(), mark, survivor, now));
    }
  }
  return rows;
}

std::vector<Row> Losses::disclaimers(SiteId home) const {
  std::vector<Row> rows;
  for (const Loss& loss : all()) {
    if (loss.accepted && loss.site == home && find(mark_for(loss), kReplaced) == nullptr)
      rows.push_back(row_of(rows_.front().key.shard(), home, loss.when, kReplaced, 1, 0));
  }
  return rows;
}

std::vector<Row> Losses::returns(const SiteIncarnation& home,
                                 std::span<const Incarnation> files_lives) const {
  std::vector<Row> rows;
  for (const Row& row : rows_) {
    const Mark mark = mark_of(row.key);
    const Incarnation lost = life_in(row);
    if (!is_accepted(mark) || mark.number != raw(home.site) || std::ranges::count(files_lives, lost) == 0 ||
        find(mark, kReplaced) != nullptr)
      continue;
    const Row* said = find(mark, kCopied + raw(home.site));
    if (said == nullptr || life_in(*said) < home.incarnation)
      rows.push_back(with_life(copied_row(row, home.site), home.incarnation));
  }
  return rows;
}

std::vector<Row> Losses::copies(SiteId home, const SiteIncarnation& source) const {
  std::vector<Row> rows;
  for (const Row& row : rows_) {
    const Mark mark = mark_of(row.key);
    if (!is_accepted(mark) || mark.number != raw(source.site) || find(mark, kCopied + raw(home)) != nullptr)
      continue;
    const Row* back = find(mark, kCopied + raw(source.site));
    if (back != nullptr && life_in(*back) == source.incarnation) rows.push_back(copied_row(row, home));
  }
  return rows;
}

std::vector<SiteId> Losses::to_copy(SiteId home) const {
  std::vector<SiteId> sites;
  for (const Row& row : rows_) {
    const Mark mark = mark_of(row.key);
    if (is_accepted(mark) && find(mark, kCopied + raw(home)) == nullptr) sites.push_back(SiteId{mark.number});
  }
  return sites;
}

WallTime Losses::by_majority(const Loss& loss, WallTime date) const {
  const Row* seen = find(mark_for(loss), kLastSeen);
  return seen == nullptr ? date : std::max(date, WallTime{std::chrono::seconds(seen->up)});
}

// Late entries that were lost had been due in the first day that was still open.
Day Losses::reach_of(const Loss& loss, WallTime date, const ClosedDays& days) const {
  date = by_majority(loss, date);
  for (const Row& row : rows_) {
    const Mark mark = mark_of(row.key);
    if (is_of_a_home(mark, kSurvived) && is_about(mark, loss)) date = std::max(date, survivors_time(row));
  }
  return first_open_at(date, days, day_of(date));
}

bool Losses::touches(const Loss& loss, const ClosedDays& days, Day first, Day last) const {
  const std::optional<WallTime> date = date_of(loss);
  if (!date) return true;
  const Row* stated = find(mark_for(loss), kReach);
  const Day reach = stated != nullptr ? Day{std::chrono::days(stated->up)} : reach_of(loss, *date, days);
  return first_open_at(*date, days, first) <= std::min(last, reach);
}

std::string describe(const std::set<Loss>& losses) {
  std::set<std::string> accepted;
  std::set<uint16_t> emptied;
  for (const Loss& loss : losses) {
    if (loss.accepted) {
      accepted.insert(fmt::format("site {} on {}", raw(loss.site), to_string(day_of(loss.when))));
    } else {
      emptied.insert(raw(loss.site));
    }
  }
  std::vector<std::string> events;
  if (!accepted.empty()) events.push_back(fmt::format("loss was accepted ({})", fmt::join(accepted, ", ")));
  if (!emptied.empty())
    events.push_back(
        fmt::format("more disks were lost than the ledger covers (site {})", fmt::join(emptied, ", site ")));
  return fmt::format("{}: bytes acknowledged before then are missing if only lost disks held them",
                     fmt::join(events, ", and "));
}

Result<Losses> read_losses(const Layout& layout, Shard shard, const AskSite& ask) {
  return read_marked_rows(layout, shard, Section::kLosses, ask).map([](std::vector<Row> rows) {
    return Losses(std::move(rows));
  });
}

}  // namespace sidelink::ledger
