#include "ledger/query/losses.h"

#include <fmt/ranges.h>

#include "ledger/query/aside.h"
#include "ledger/query/read.h"

namespace sidelink::ledger {
namespace {

// A row's mark has the loss's site and its `when`, and one of these as its tag. Any other tag is passed over.
enum class Fact : uint32_t {
  kAccepted = 0,  // `up` and `down` are the disks wanted, and the payload the life that was lost
  kEmptied = 1,   // format 4 used kAccepted for it, with no `when`
  kMadeUp = 2,
  kReplaced = 4,  // the site came back without the shard
  kOutsider = 5,  // `up` among the present homes, and `down` among the earlier ones
  kLastDay = 6,   // `up` is the day
  kDueBy = 7,     // likewise

  // The low half of these tags names a home or a day. Format 5 also used the tags 3 and 3 << 16, for clocks.
  kCopiedBy = 1 << 16,  // the site's own has the life that it is back in
  kOldDate = 2 << 16,   // of format 5: `up` is that home's time, and `down` a majority of the homes
  kStillOpen = 4 << 16,
  kLostBeside = 5 << 16,  // that home's disk was lost too, when this loss was accepted
};

constexpr uint32_t kSubjectBits = 0xffff;

Fact fact_of(const Row& row) {
  const uint32_t tag = mark_of(row.key).tag;
  return static_cast<Fact>(tag > kSubjectBits ? tag & ~kSubjectBits : tag);
}

// The loss that a row is about, if that was not accepted.
Loss loss_of(const Row& row) {
  const Mark mark = mark_of(row.key);
  return {WallTime{std::chrono::seconds(mark.serial)}, SiteId{mark.number}};
}

RowKey key_of(Shard shard, const Loss& loss, Fact fact, uint16_t subject = 0) {
  const auto serial = static_cast<uint64_t>(loss.when.time_since_epoch().count());
  return marked_key(shard, Section::kLosses, {raw(loss.site), serial, raw(fact) + subject});
}

uint16_t number_of(Day day) { return static_cast<uint16_t>(day.time_since_epoch().count()); }

// Of two copies of a row, the one with the later life wins.
Row with_life(Row row, Incarnation life) {
  ByteWriter(row.payload).put(life);
  return row;
}

Incarnation life_in(const Row& row) { return ByteReader(row.payload).get<Incarnation>(); }

}  // namespace

Row emptied_row(Shard shard, SiteId site, uint64_t random) {
  return {key_of(shard, {WallTime{std::chrono::seconds(1 + random % UINT32_MAX)}, site}, Fact::kEmptied), 1};
}

Row accepted_row(Shard shard, SiteId site, WallTime when, Incarnation life, uint64_t disks_wanted) {
  return with_life({key_of(shard, {when, site}, Fact::kAccepted), disks_wanted}, life);
}

Row lost_beside_row(const Row& accepted, SiteId home) {
  return {key_of(accepted.key.shard(), loss_of(accepted), Fact::kLostBeside, raw(home)), 1};
}

Losses::Losses(std::vector<Row> rows) : rows_(std::move(rows)) {
  normalize(rows_);  // which puts each loss before its facts
  for (const Row& row : rows_) {
    Loss loss = loss_of(row);
    if (fact_of(row) <= Fact::kEmptied) {
      loss.accepted = fact_of(row) == Fact::kAccepted && loss.when != WallTime{};
      facts_.try_emplace(loss);
    } else {
      loss.accepted = !facts_.contains(loss);
    }
    if (const auto found = facts_.find(loss); found != facts_.end()) found->second.read(loss, row);
  }
}

void Losses::Facts::read(const Loss& loss, const Row& row) {
  const auto subject = static_cast<uint16_t>(mark_of(row.key).tag);
  switch (fact_of(row)) {
    case Fact::kAccepted:
      present.count = row.up;
      earlier.count = row.down;
      life_lost = life_in(row);
      if (loss.accepted && row.payload.empty()) old_closers_from = loss.when;  // format 4
      break;
    case Fact::kEmptied:
      break;
    case Fact::kMadeUp:
      made_up = true;
      break;
    case Fact::kReplaced:
      replaced = true;
      break;
    case Fact::kOutsider:
      present.outsider = row.up != 0;
      earlier.outsider = row.down != 0;
      break;
    case Fact::kLastDay:
      last_day = Day{std::chrono::days(row.up)};
      break;
    case Fact::kDueBy:
      due_by = Day{std::chrono::days(row.up)};
      break;
    case Fact::kCopiedBy:
      copied_by.insert(SiteId{subject});
      if (SiteId{subject} == loss.site) life_back = life_in(row);
      break;
    case Fact::kOldDate:
      old_dates.emplace_back(std::chrono::seconds(row.up));
      std::ranges::sort(old_dates);
      if (row.down - 1 < old_dates.size())
        old_closers_from = std::min(old_closers_from, old_dates[row.down - 1]);
      break;
    case Fact::kStillOpen:
      still_open.insert(Day{std::chrono::days(subject)});
      break;
    case Fact::kLostBeside:
      lost_together.insert({loss.site, SiteId{subject}});
      break;
  }
}

// At the time of the loss. Without a manifest, a part of a statement could be missing and not show.
Day Losses::Facts::first_open(const ClosedDays& days, Day from) const {
  for (;; from += kOneDay) {
    const std::optional<Manifest>& manifest = days.state(from).manifest;
    if (!days.closed(from) || still_open.contains(from) || !manifest || manifest->made >= old_closers_from)
      return from;
  }
}

// Late entries that were lost had been due in the first day that was still open.
Day Losses::Facts::reach(const ClosedDays& days) const {
  return last_day ? first_open(days, std::max(*last_day, due_by)) : Filter{}.day_last;
}

bool Losses::touches(const Loss& loss, const ClosedDays& days, Day first, Day last) const {
  const Facts& facts = facts_.at(loss);
  return facts.first_open(days, first) <= std::min(last, facts.reach(days));
}

std::set<Loss> Losses::all() const {
  std::set<Loss> losses;
  for (const auto& [loss, facts] : facts_) losses.insert(loss);
  return losses;
}

// The sites that were done without together share their `when`.
std::set<Loss> Losses::made_up(const Layout& layout) const {
  const auto is_back = [&](const Facts& facts) {
    const size_t copies = std::ranges::count_if(layout.homes(shard()),
                                                [&](SiteId home) { return facts.copied_by.contains(home); });
    // A lone site, as a backup is read, had no part in a loss that others accepted.
    return copies >= std::max<size_t>(layout.majority(shard()), 2);
  };
  const auto enough_are_back = [&](WallTime when, DisksWanted Facts::*among) {
    uint64_t wanted = 0;
    uint64_t back = 0;
    for (const auto& [loss, facts] : facts_) {
      if (!loss.accepted || loss.when != when) continue;
      wanted = std::max(wanted, (facts.*among).count);
      back += is_back(facts) && !(facts.*among).outsider ? 1 : 0;
    }
    return back >= wanted;
  };
  std::set<Loss> losses;
  for (const auto& [loss, facts] : facts_) {
    if (loss.accepted && (facts.made_up || (enough_are_back(loss.when, &Facts::present) &&
                                            enough_are_back(loss.when, &Facts::earlier))))
      losses.insert(loss);
  }
  return losses;
}

bool Losses::touch(const Layout& layout, const ClosedDays& days, Day first, Day last) const {
  return std::ranges::any_of(all(), [&](const Loss& loss) {
    return touches(loss, days, first, last) && !made_up(layout).contains(loss);
  });
}

bool Losses::await_a_last_day(const Layout& layout) const {
  const std::set<Loss> ended = made_up(layout);
  return std::ranges::any_of(all(),
                             [&](const Loss& loss) { return !ended.contains(loss) && !last_day(loss); });
}

bool Losses::named_as_far_as(const Layout& layout, Day last) const {
  const std::set<Loss> ended = made_up(layout);
  return std::ranges::any_of(
      all(), [&](const Loss& loss) { return !ended.contains(loss) && last_day(loss) >= last; });
}

std::vector<Row> Losses::for_backup(const Losses& before, const Layout& layout,
                                    const ClosedDays& days) const {
  std::vector<Row> rows = before.verdicts(layout);
  std::ranges::copy_if(rows_, std::back_inserter(rows), [&](const Row& row) {
    const bool mends = fact_of(row) == Fact::kMadeUp || fact_of(row) == Fact::kCopiedBy;
    return !mends || std::ranges::count(before.rows_, row.key, &Row::key) > 0;
  });
  for (const auto& [loss, facts] : facts_) {
    if (facts.last_day) rows.push_back({key_of(shard(), loss, Fact::kLastDay), number_of(facts.reach(days))});
  }
  normalize(rows);
  return rows;
}

std::vector<Row> Losses::still_open(std::span<const Day> open, const ClosedDays& days) const {
  std::vector<Row> rows;
  for (const auto& [loss, facts] : facts_) {
    const Day reach = facts.reach(days);
    for (const Day day : open) {
      if (!facts.made_up && day <= reach)
        rows.push_back({key_of(shard(), loss, Fact::kStillOpen, number_of(day)), 1});
    }
  }
  normalize(rows);
  return rows;
}

std::vector<Row> Losses::naming(Day last, std::optional<Day> instead_of, const ClosedDays& days) const {
  // A mark that a day was still open is only a guess, unless its closer made it. If that day was closed early
  // instead, what was lost had been due after it.
  const auto was_closed_early = [&](Day day) {
    const Day made = day_of(days.state(day).manifest.value_or(Manifest{}).made);
    const std::chrono::year_month_day date(day);  // no day can be closed before its month has begun
    return days.closed(day) && Day{date.year() / date.month() / 1} <= made && made <= last;
  };
  std::vector<Row> rows;
  for (const auto& [loss, facts] : facts_) {
    if (facts.made_up || facts.last_day != instead_of) continue;
    rows.push_back({key_of(shard(), loss, Fact::kLastDay), number_of(last)});
    Day due_by = last;
    while ((loss.site == kNoSite || instead_of) && was_closed_early(due_by)) due_by += kOneDay;
    if (due_by > last) rows.push_back({key_of(shard(), loss, Fact::kDueBy), number_of(due_by)});
    // No closer has noted the days that were beyond its reach until now.
    for (Day day = facts.reach(days) + kOneDay; day <= due_by; day += kOneDay)
      rows.push_back({key_of(shard(), loss, Fact::kStillOpen, number_of(day)), 1});
  }
  normalize(rows);
  return rows;
}

std::vector<Row> Losses::verdicts(const Layout& layout) const {
  std::vector<Row> rows;
  for (const Loss& loss : made_up(layout)) {
    if (!facts_.at(loss).made_up) rows.push_back({key_of(shard(), loss, Fact::kMadeUp), 1});
  }
  return rows;
}

std::vector<Row> Losses::disclaimers(SiteId home) const {
  std::vector<Row> rows;
  for (const auto& [loss, facts] : facts_) {
    if (loss.accepted && loss.site == home && !facts.replaced)
      rows.push_back({key_of(shard(), loss, Fact::kReplaced), 1});
  }
  return rows;
}

std::vector<Row> Losses::returns(const SiteIncarnation& home, std::span<const Incarnation> files_lives,
                                 const std::function<bool(const Loss&)>& outlived) const {
  std::vector<Row> rows;
  for (const auto& [loss, facts] : facts_) {
    if (loss.accepted && loss.site == home.site && !facts.replaced && facts.life_back < home.incarnation &&
        (facts.life_lost == Incarnation{} ? outlived(loss)
                                          : std::ranges::count(files_lives, facts.life_lost) > 0))
      rows.push_back(
          with_life({key_of(shard(), loss, Fact::kCopiedBy, raw(home.site)), 1}, home.incarnation));
  }
  return rows;
}

std::vector<Row> Losses::copies(SiteId home, const SiteIncarnation& source) const {
  std::vector<Row> rows;
  for (const auto& [loss, facts] : facts_) {
    if (loss.site == source.site && facts.copied_by.contains(source.site) &&
        facts.life_back == source.incarnation && !facts.copied_by.contains(home))
      rows.push_back({key_of(shard(), loss, Fact::kCopiedBy, raw(home)), 1});
  }
  return rows;
}

std::vector<SiteId> Losses::to_copy(SiteId home) const {
  std::vector<SiteId> sites;
  for (const auto& [loss, facts] : facts_) {
    if (loss.accepted && !facts.copied_by.contains(home)) sites.push_back(loss.site);
  }
  return sites;
}

std::string describe(const std::set<Loss>& losses, const std::set<SiteId>& lost_together) {
  std::set<std::string> accepted;
  std::set<uint16_t> emptied;
  for (const SiteId site : lost_together) emptied.insert(raw(site));
  bool unstamped = false;
  for (const Loss& loss : losses) {
    if (loss.accepted) {
      accepted.insert(fmt::format("site {} on {}", raw(loss.site), to_string(day_of(loss.when))));
    } else if (loss.site == kNoSite) {
      unstamped = true;
    } else {
      emptied.insert(raw(loss.site));
    }
  }
  std::vector<std::string> events;
  if (!accepted.empty()) events.push_back(fmt::format("loss was accepted ({})", fmt::join(accepted, ", ")));
  if (!emptied.empty())
    events.push_back(
        fmt::format("more disks were lost than the ledger covers (site {})", fmt::join(emptied, ", site ")));
  if (unstamped) events.emplace_back("an operator's machine found that disks were lost or put back");
  return fmt::format("{}: bytes acknowledged before then are missing if only lost disks held them",
                     fmt::join(events, ", and "));
}

std::vector<Row> read_from_every_home(const Layout& layout, const RowKey& car_day, const AskSite& ask) {
  const Question question{.layout = layout.fingerprint(),
                          .shard = car_day.shard(),
                          .want = Question::Want::kRows,
                          .car_days = {car_day}};
  const Epoch& epoch = layout.epoch(question.shard);
  const Question for_epoch = addressed(epoch, question);
  std::vector<Aside<Result<Answer>>> asked;
  asked.reserve(epoch.homes.size());
  for (const SiteId home : epoch.homes)
    asked.emplace_back(layout.asks_at_once, [&, home] { return ask(home, for_epoch); });
  std::vector<Row> rows;
  for (auto& answer : asked)
    std::ranges::copy(answer.get().value_or(Answer{}).rows, std::back_inserter(rows));
  return rows;
}

Result<Losses> read_losses(const Layout& layout, Shard shard, const AskSite& ask) {
  return read_marked_rows(layout, shard, Section::kLosses, ask).map([](std::vector<Row> rows) {
    return Losses(std::move(rows));
  });
}

// Each home records a loss by itself, and may not have passed that on yet. So all are asked, also the slow.
Result<bool> name_last_day(const Layout& layout, Shard shard, Day last, std::optional<Day> instead_of,
                           const AskSite& ask) {
  Result<std::vector<Row>> known = read_marked_rows(layout, shard, Section::kLosses, ask);
  if (!known) return fail(known.error());
  const AskSite insist = [&](SiteId home, Question question) {
    question.last_resort = true;
    return ask(home, question);
  };
  std::ranges::move(read_from_every_home(layout, car_day_key(shard, Section::kLosses, {}), insist),
                    std::back_inserter(*known));
  return read_closed_days(layout, shard, ask).and_then([&](const ClosedDays& days) {
    const Losses losses(std::move(*known));
    std::vector<Row> rows = losses.naming(last, instead_of, days);
    // The next closer must know of every loss that is named.
    if (!rows.empty()) rows.insert(rows.end(), losses.rows().begin(), losses.rows().end());
    normalize(rows);
    return write_rows(layout, shard, rows, ask).map([&] { return !rows.empty(); });
  });
}

}  // namespace sidelink::ledger
