#include "cli/sureness.h"

#include <absl/strings/strip.h>

#include "ledger/query/aside.h"
#include "ledger/query/read.h"

namespace sidelink::cli {

using namespace ledger;

namespace {

constexpr const char* kUnsure = "the ledger cannot be sure: ";

bool knows_a_loss(const Verdict& verdict) {
  return !verdict.recorded.losses.empty() || !verdict.witnessed.empty();
}

}  // namespace

std::string joined(const std::string& one, const std::string& other) {
  return one + (one.empty() || other.empty() ? "" : "; ") + other;
}

std::string Verdict::warning() const {
  const std::string lacking(archived ? "" : absl::StripPrefix(archived.error().message, kUnsure));
  return joined(lacking, joined(recorded.warning(), recorded.endless ? unrecorded : witnessed));
}

Result<> Verdict::closed_alike() const {
  if (!recorded.half_closed) return {};
  return fail(knows_a_loss(*this) ? closed_in_part(*recorded.half_closed, warning())
                                  : being_closed(*recorded.half_closed));
}

// After a loss, a day that is half closed may be one that some shards have forgotten.
Result<> Verdict::vouched() const {
  const bool unseen =
      recorded.endless && (recorded.half_closed || !std::ranges::all_of(recorded.losses, &Loss::accepted));
  return archived && unrecorded.empty() && !unseen ? Result<>() : fail("{}{}", kUnsure, warning());
}

// Disks may go or return during the reading, so the stamps must be there both before and after it.
Result<Verdict> judge(const Witnesses& witnesses, const Layout& layout, const AskSite& ask, Filter filter,
                      Purpose purpose, const Reading& read, size_t threads, LastBallots* steps) {
  filter.due_is_stated |= purpose != Purpose::kBill;
  Witness witness(witnesses, layout, filter);
  Verdict verdict;
  const auto look = [&](bool stamps) {
    return (stamps ? witness.look_to_stamp(steps != nullptr ? steps->next_step() : ask) : witness.look(ask))
        .map([&] {
          verdict.witnessed = witness.warning();
          verdict.unrecorded = witness.unrecorded_warning();
          verdict.unrecorded_losses = witness.unrecorded_losses();
        });
  };
  // These only have to come before the reading, as the first part of read_with_doubts() does.
  Aside<Result<>> archived(layout.asks_at_once,
                           [&] { return witnesses.check_archives(layout, filter, ask); });
  Aside<Result<>> first_look(layout.asks_at_once, [&] { return read ? look(false) : Result<>(); });
  Aside<bool> ballots(layout.asks_at_once && steps != nullptr, [&] {
    return steps != nullptr && read_closed_days(layout, shard_of(filter.car.value()), steps->next_step());
  });
  std::optional<Aside<Result<>>> stamping;  // it goes on while the doubts are read
  const auto read_between_looks = [&] {
    verdict.archived = archived.get();
    ballots.get();
    Result<> done = first_look.get().and_then([&] { return read ? read(verdict) : Result<>(); });
    // A loss that was seen is remembered even if it has stopped the reading.
    if (!done && verdict.witnessed.empty()) return done;
    const Result<> looked = look(purpose != Purpose::kGlance);
    stamping.emplace(layout.asks_at_once, [&] { return witness.stamp(ask); });
    return done ? looked : fail(Error{joined(done.error().message, verdict.witnessed)});
  };
  Result<Doubts> doubts = read_with_doubts(layout, filter, ask, threads, read_between_looks);
  const Result<> stamped = stamping ? stamping->get() : Result<>();
  if (!doubts || !stamped) return fail(doubts ? stamped.error() : doubts.error());
  verdict.recorded = std::move(*doubts);
  verdict.stamped = witness.stamped();
  return verdict;
}

Result<Verdict> judge_bill(const Witnesses& witnesses, const Layout& layout, const AskSite& ask,
                           const Filter& filter, const std::function<Result<>(const AskSite&)>& read,
                           size_t threads) {
  for (std::set<Day> awaited;;) {
    const AskSite at_a_cut = filter.car ? ask : as_of_now(ask);
    LastBallots steps(ask);
    const auto reading = [&](const Verdict& before) {
      return before.archived.and_then([&] { return read(filter.car ? steps.next_step() : at_a_cut); });
    };
    Result<Verdict> verdict = judge(witnesses, layout, at_a_cut, filter, Purpose::kBill, reading, threads,
                                    filter.car ? &steps : nullptr);
    const std::optional<Day> day = verdict ? verdict->recorded.half_closed : std::nullopt;
    if (!day || !layout.asks_at_once || knows_a_loss(*verdict) || !awaited.insert(*day).second)
      return verdict;
    const Result<bool> ended = await_close(layout, filter, *day, ask, threads, kFenceLasts);
    if (!ended) return fail(ended.error());
    if (!*ended) return verdict;
  }
}

}  // namespace sidelink::cli
