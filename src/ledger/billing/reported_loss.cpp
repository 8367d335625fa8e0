#include "ledger/billing/reported_loss.h"

#include <atomic>

#include "ledger/query/read.h"

namespace sidelink::ledger {
namespace {

uint64_t name_of_word(Day last) { return mix(static_cast<uint64_t>(last.time_since_epoch().count())); }

std::vector<Row> with_last_day(const Losses& loss, Day last, const ClosedDays& days) {
  std::vector<Row> rows = loss.naming(last, std::nullopt, days);
  rows.insert(rows.end(), loss.rows().begin(), loss.rows().end());
  normalize(rows);
  return rows;
}

Result<> write_loss(const Layout& layout, Shard shard, const std::vector<Row>& rows, const ClosedDays& days,
                    const AskSite& ask) {
  return write_rows(layout, shard, rows, ask).and_then([&] {
    return mark_closes_meanwhile(layout, shard, Losses(rows), days, ask);
  });
}

// It spares the statements that were made before that day.
std::vector<Row> rows_of_word(Shard shard, Day last, const ClosedDays& days) {
  const Losses loss = reported_loss(shard, name_of_word(last), days, [&](const Proposal& statement) {
    return statement.manifest && day_of(statement.manifest->made) < last;
  });
  return with_last_day(loss, last, days);
}

// A loss that has a later last day may have come later too, and then spares days that the word does not.
Result<bool> word_doubts_more(const Layout& layout, Day last, const AskSite& ask, size_t threads) {
  const auto read = [&](Shard shard) -> Result<bool> {
    const Result<ClosedDays> days = read_closed_days(layout, shard, ask);
    if (!days) return fail(days.error());
    const Losses word(rows_of_word(shard, last, *days));
    return read_losses(layout, shard, ask).map([&](const Losses& known) {
      return known.named_as_far_as(layout, last) && first_day_spared(layout, *days, word, known, kNoDay);
    });
  };
  bool more = false;
  return gather_shards({}, threads, read, [&](bool here) { more |= here; }).map([&] { return more; });
}

}  // namespace

Losses reported_loss(Shard shard, uint64_t random, const ClosedDays& days,
                     const std::function<bool(const Proposal&)>& was_closed) {
  std::vector<Day> open;
  for (const Proposal& statement : days.standing({}, kNoDay)) {
    if (!was_closed(statement)) open.push_back(statement.day);
  }
  const Row loss = emptied_row(shard, kNoSite, random);
  std::vector<Row> rows = Losses({loss}).still_open(open, days);
  rows.push_back(loss);
  return Losses(std::move(rows));
}

Result<> mark_closes_meanwhile(const Layout& layout, Shard shard, const Losses& loss, const ClosedDays& days,
                               const AskSite& ask) {
  return read_closed_days(layout, shard, ask).and_then([&](const ClosedDays& now) {
    std::vector<Day> open;
    for (const auto& [day, state] : now.begun()) {
      if (!days.closed(day)) open.push_back(day);
    }
    return write_rows(layout, shard, loss.still_open(open, days), ask);
  });
}

std::optional<Day> first_day_spared(const Layout& layout, const ClosedDays& days, const Losses& doubted,
                                    const Losses& recorded, Day last) {
  for (const Proposal& each : days.standing({}, last)) {
    if (doubted.touch(layout, days, each.day, each.day) && !recorded.touch(layout, days, each.day, each.day))
      return each.day;
  }
  return std::nullopt;
}

Result<bool> is_named_anywhere(const Layout& layout, Day last, const AskSite& ask, size_t threads) {
  bool named = false;
  const auto read = [&](Shard shard) { return read_losses(layout, shard, ask); };
  const auto note = [&](const Losses& losses) { named |= losses.named_as_far_as(layout, last); };
  return gather_shards({}, threads, read, note).map([&] { return named; });
}

// A shard that lacks a day with an archive only waits for its restore, which says nothing of the others.
Result<size_t> extend_to_every_shard(const Layout& layout, Day last, const AskSite& ask, size_t threads) {
  std::vector<ClosedDays> days(kShards);
  std::vector<Losses> losses(kShards);
  const Result<> read = for_each_shard({}, threads, [&](Shard shard) {
    return read_closed_days(layout, shard, ask).and_then([&](ClosedDays closed) {
      days[shard] = std::move(closed);
      return read_losses(layout, shard, ask).map([&](Losses known) { losses[shard] = std::move(known); });
    });
  });
  if (!read) return fail(read.error());
  std::map<Day, bool> archived;  // of the days that are closed in any shard
  for (const ClosedDays& closed : days) {
    for (const Proposal& each : closed.standing({}, kNoDay))
      archived[each.day] |= closed.state(each.day).stage == CloseStage::kArchived;
  }
  std::set<Day> doubted;
  bool named = false;
  for (size_t shard = 0; shard < kShards; ++shard) {
    const std::set<Loss> ended = losses[shard].made_up(layout);
    for (const Loss& loss : losses[shard].all()) {
      if (ended.contains(loss) || losses[shard].last_day(loss) < last) continue;
      named = true;
      for (const auto& [day, has_archive] : archived) {
        if ((days[shard].closed(day) || !has_archive) && losses[shard].touches(loss, days[shard], day, day))
          doubted.insert(day);
      }
    }
  }
  std::atomic<size_t> extended = 0;
  const auto extend = [&](Shard shard) -> Result<> {
    const Losses loss = reported_loss(shard, mix(name_of_word(last)), days[shard],
                                      [&](const Proposal& each) { return !doubted.contains(each.day); });
    if (!named || (losses[shard].named_as_far_as(layout, last) &&
                   !first_day_spared(layout, days[shard], loss, losses[shard], kNoDay)))
      return {};
    ++extended;
    return write_loss(layout, shard, with_last_day(loss, last, days[shard]), days[shard], ask);
  };
  return for_each_shard({}, threads, extend).map([&] { return extended.load(); });
}

// The day names the loss, so a run that was interrupted is finished by the next.
Result<size_t> record_operators_word(const Layout& layout, Day last, const AskSite& ask, size_t threads) {
  const Loss word = *Losses({emptied_row(0, kNoSite, name_of_word(last))}).all().begin();
  Filter lacking;
  bool named = false;
  bool named_just_so = false;
  std::optional<Day> made_up;
  const auto read = [&](Shard shard) { return read_losses(layout, shard, ask); };
  const auto note = [&](const Losses& losses) {
    if (losses.all().contains(word)) lacking.left_out.set(losses.rows().front().key.shard());
    named |= losses.named_as_far_as(layout, last);
    const std::set<Loss> ended = losses.made_up(layout);
    for (const Loss& loss : losses.all())
      named_just_so |= losses.last_day(loss) == last && !ended.contains(loss);
    for (const Loss& loss : ended) {
      if (day_of(loss.when) >= last) made_up = day_of(loss.when);
    }
  };
  if (const Result<> known = gather_shards({}, threads, read, note); !known) return fail(known.error());
  if (lacking.left_out.none() && named) {
    const Result<bool> more = named_just_so ? false : word_doubts_more(layout, last, ask, threads);
    if (more != true) return more.map([](bool) { return size_t{0}; });
  }
  if (lacking.left_out.none() && !named && made_up)
    return fail(
        "nothing is recorded, since the loss that was accepted on {} has been made up. If other disks were "
        "lost, "
        "name a later day than that",
        to_string(*made_up));
  const auto record = [&](Shard shard) {
    return read_closed_days(layout, shard, ask).and_then([&](const ClosedDays& days) {
      return write_loss(layout, shard, rows_of_word(shard, last, days), days, ask);
    });
  };
  return for_each_shard(lacking, threads, record).map([&] { return kShards - lacking.left_out.count(); });
}

}  // namespace sidelink::ledger
