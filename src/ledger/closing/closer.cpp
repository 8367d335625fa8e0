#include "ledger/closing/closer.h"

#include <set>

#include "ledger/query/copying.h"
#include "ledger/query/day_lines.h"
#include "ledger/query/found_stamps.h"
#include "ledger/query/in_flight.h"
#include "ledger/query/late_entries.h"
#include "ledger/query/losses.h"
#include "ledger/query/manifests.h"
#include "ledger/query/packing.h"
#include "ledger/query/read.h"
#include "ledger/query/transfer.h"
#include "ledger/rows/legs.h"

namespace sidelink::ledger {
namespace {

// In cars' days. One takes about 3 kB in a draft, and 10 kB while it is packed.
constexpr size_t kDraftedAtOnce = 100'000;
// Their files share this machine's uplink, and bills wait for them.
constexpr size_t kFencedAtOnce = 20'000;

// The entries of the days as they were before the fence, so that few need be read behind it.
class Draft {
 public:
  Result<> read(const Layout& layout, Shard shard, std::span<const ListedCarDay> car_days,
                const AskSite& ask) {
    const RowSink keep = [&](const std::vector<Row>& rows) {
      for_each_branch(rows, Level::kCar, [&](std::span<const Row> entries) {
        legs_[branch(entries.front().key, Level::kCar).first] = pack_legs(entries);
      });
      return Result<>();
    };
    std::vector<Row> unheld;
    return copy_rows(layout, {layout.fingerprint(), shard}, car_days, ask, {}, keep, &unheld);
  }

  std::vector<Row> take(const RowKey& car_day) {
    const auto legs = legs_.extract(car_day);
    return legs ? unpack_legs(car_day, legs.mapped()) : std::vector<Row>();
  }

 private:
  std::map<RowKey, Bytes> legs_;
};

// Entries of other days are taken in as undated ones, since any earlier statement may have had them.
Result<std::vector<ListedCarDay>> list_entries(const Layout& layout, Shard shard, Day first, Day last,
                                               const AskSite& ask) {
  const Filter period{std::max(first, kFirstPlausibleDay), std::min(last, kLastPlausibleDay)};
  return list_with_digests(layout, {layout.fingerprint(), shard, period}, ask);
}

Day day_of_listed(const ListedCarDay& listed) { return listed.key.day(); }

// One try at closing, under one ballot.
class Attempt {
 public:
  Attempt(const Layout& layout, Shard shard, std::span<const Day> days, const AskSite& ask, WallTime now,
          Draft& draft)
      : layout_(layout), shard_(shard), ask_(noting_lives(ask)), now_(now), draft_(draft) {
    for (const Day day : days) proposals_.push_back({day});
  }

  Result<bool> run(Entropy& entropy) {
    if (const Result<> read = read_ballots(); !read) return fail(read.error());
    const std::set<SiteIncarnation> before_the_ballot = answered_;
    Ballot highest = kFirstKeepingBallot;
    for (const Proposal& each : proposals_) highest = std::max(highest, known_.state(each.day).highest);
    ballot_ = ((highest >> 32) + 1) << 32 | entropy.next() >> 32;

    for (const CloseStage stage : {CloseStage::kPrepared, CloseStage::kAccepted}) {
      if (proposals_.empty()) return true;
      if (stage == CloseStage::kAccepted) {
        if (const Result<> proposed = propose(); !proposed) return fail(proposed.error());
        // A machine that has seen this ballot trusts its statement, so a home must have run all along.
        if (std::ranges::none_of(before_the_ballot, [&](auto life) { return answered_.contains(life); }))
          return false;
      }
      const Result<> reached = write_ballots(stage).and_then([&] { return read_ballots(); });
      if (!reached) return fail(reached.error());
      if (std::ranges::any_of(proposals_,
                              [&](const Proposal& each) { return known_.state(each.day).highest > ballot_; }))
        return false;
    }
    return write_ballots(CloseStage::kDecided).map([] { return true; });
  }

 private:
  AskSite noting_lives(const AskSite& ask) {
    return [this, &ask](SiteId home, const Question& question) {
      Result<Answer> answer = ask(home, question);
      if (!answer || answer->referral) return answer;
      const auto own = std::ranges::find(answer->lives, home, &SiteIncarnation::site);
      const std::scoped_lock lock(answered_mutex_);
      answered_.insert(own == answer->lives.end() ? SiteIncarnation{home} : *own);  // a bare store has none
      return answer;
    };
  }

  Result<> read_ballots() {
    return read_closed_days(layout_, shard_, ask_).map([&](ClosedDays days) {
      known_ = std::move(days);
      std::erase_if(proposals_, [&](const Proposal& each) { return known_.closed(each.day); });
    });
  }

  Result<> write_ballots(CloseStage stage) const {
    std::vector<Row> rows;
    rows.reserve(proposals_.size());
    for (const Proposal& each : proposals_)
      rows.push_back(ballot_row(shard_, ballot_, stage, each, claimed_.contains(each.day)));
    return write_rows(layout_, shard_, rows, ask_);
  }

  Result<> propose() {
    const Result<FoundStamps> stamps = read_every_stamp(layout_, shard_, ask_);
    if (!stamps) return fail(stamps.error());
    const auto car_days = list_entries(layout_, shard_, proposals_.front().day, proposals_.back().day, ask_);
    if (!car_days) return fail(car_days.error());
    for (Proposal& proposal : proposals_) {
      const ClosedDays::State& state = known_.state(proposal.day);
      proposal = {proposal.day, state.statement, state.manifest};
      Result<> ready;
      if (proposal.statement == 0) {
        proposal = {proposal.day, ballot_, Manifest{.made = now_, .basis = known_.basis()}};
        ready = write_statement(proposal.day,
                                std::ranges::equal_range(*car_days, proposal.day, {}, day_of_listed),
                                *proposal.manifest);
      } else {
        ready = check_statements(layout_, shard_, {proposal}, ask_);
      }
      if (!ready) return ready;
    }
    // Disks may have been lost while the entries were read.
    answered_.clear();
    return read_every_stamp(layout_, shard_, ask_).and_then([&](FoundStamps throughout) {
      throughout.narrow_to(*stamps);
      std::vector<Row> found;
      for (const Proposal& proposal : proposals_) {
        if (proposal.statement == ballot_)
          std::ranges::move(rows_of_found(shard_, proposal, throughout), std::back_inserter(found));
      }
      return note_losses(std::move(found));
    });
  }

  // After the entries were read, because a home records a loss before it answers for what is left.
  Result<> note_losses(std::vector<Row> rows) const {
    std::vector<Day> days(proposals_.size());
    std::ranges::transform(proposals_, days.begin(), &Proposal::day);
    return read_losses(layout_, shard_, ask_).and_then([&](const Losses& losses) {
      std::ranges::move(losses.still_open(days, known_), std::back_inserter(rows));
      normalize(rows);
      return write_rows(layout_, shard_, rows, ask_);
    });
  }

  // Two days that are closed at once could both take in the undated entries. Each closer writes its claim
  // before it reads the others, so at least one of them sees the other here, and leaves those entries to a
  // later day. A ballot that we have outbid counts too, since a third closer may yet decide its statement.
  bool claiming_alone(Day day, const ClosedDays& days) const {
    return std::ranges::all_of(days.begun(), [&](const auto& each) {
      const auto& [other, state] = each;
      return other == day || days.closed(other) ||
             std::ranges::all_of(state.claimants, [&](Ballot claimant) { return claimant == ballot_; });
    });
  }

  // A car's first day is read anew for each statement and may change, so only one of ours takes them in.
  Result<> take_in_undated(const Question& question, LateEntriesByCar& late) {
    const Day day = question.filter.day_first;
    LateEntriesByCar undated;
    if (Result<> read = read_undated_entries(layout_, question, known_, ask_, undated);
        !read || undated.empty())
      return read;
    undated.clear();
    claimed_.insert(day);
    return write_rows(layout_, shard_,
                      std::array{ballot_row(shard_, ballot_, CloseStage::kPrepared, {day}, true)}, ask_)
        .and_then([&] { return read_closed_days(layout_, shard_, ask_); })
        .and_then([&](const ClosedDays& days) {
          return claiming_alone(day, days) ? read_undated_entries(layout_, question, days, ask_, undated)
                                           : Result<>{};
        })
        .map([&] {
          for (auto& [car, due] : undated) {
            if (undated_taken_.insert(car).second) late[car].add(std::move(due));
          }
        });
  }

  Result<> write_statement(Day day, std::span<const ListedCarDay> car_days, Manifest& manifest) {
    const Question question{layout_.fingerprint(), shard_, {day, day}};
    LateEntriesByCar late;
    Result<> read = read_late_entries(layout_, question, known_, ask_, late);
    if (read) read = take_in_undated(question, late);
    if (!read) return read;

    const StreamId id = statement_id(day, ballot_);
    std::vector<Row> packed;
    const auto add = [&](CarId car, std::span<const Row> entries) {
      std::ranges::move(pack(car, id, entries, std::move(late[car])), std::back_inserter(packed));
      late.erase(car);
    };
    const auto take = [&](std::span<const Row> rows) {
      for_each_branch(rows, Level::kCar, [&](std::span<const Row> entries) {
        add(to_entry_key(entries.front().key).car, entries);
      });
      return Result<>();
    };
    std::vector<Row> held_by_the_legs;
    read = copy_rows(layout_, {layout_.fingerprint(), shard_}, car_days, ask_,
                     std::bind_front(&Draft::take, &draft_), take, &held_by_the_legs);
    while (!late.empty()) add(late.begin()->first, {});
    if (!read || packed.empty()) return read;
    normalize(packed);
    Bytes file = pack_day(shard_, id, std::exchange(packed, {}));
    const DayLabel label = DayFile::view(file).value().label();
    manifest.weight = label.weight;
    manifest.hash = label.hash;
    return put_file(layout_, shard_, id, std::move(file), ask_);
  }

  const Layout& layout_;
  const Shard shard_;
  const AskSite ask_;
  const WallTime now_;
  Draft& draft_;
  std::mutex answered_mutex_;           // the homes of one question may be asked at once
  std::set<SiteIncarnation> answered_;  // once the entries have been read, only since then
  ClosedDays known_;
  Ballot ballot_ = 0;
  std::vector<Proposal> proposals_;  // for the days that are not closed yet
  std::set<Day> claimed_;
  std::set<CarId> undated_taken_;
};

}  // namespace

Result<bool> close_days(const Layout& layout, Shard shard, std::span<const Day> days, Entropy& entropy,
                        const AskSite& ask, WallTime now, const std::function<Result<>()>& before_fence) {
  static InFlight drafted(kDraftedAtOnce);
  static InFlight fenced(kFencedAtOnce);
  const Result<ClosedDays> known = read_closed_days(layout, shard, ask);
  if (!known) return fail(known.error());
  if (std::ranges::all_of(days, [&](Day day) { return known->closed(day); })) return true;
  Result<std::vector<ListedCarDay>> listed = list_entries(layout, shard, days.front(), days.back(), ask);
  if (!listed) return fail(listed.error());
  std::erase_if(*listed, [&](const ListedCarDay& each) {
    return !each.digest || !std::ranges::binary_search(days, each.key.day()) ||
           known->state(each.key.day()).statement != 0;
  });
  listed->resize(std::min(listed->size(), kDraftedAtOnce));
  Draft draft;
  bool closed = false;
  const auto decide = [&] {
    return (before_fence ? before_fence() : Result<>())
        .and_then([&] { return Attempt(layout, shard, days, ask, now, draft).run(entropy); })
        .map([&](bool done) { closed = done; });
  };
  const auto draft_and_decide = [&] {
    return draft.read(layout, shard, *listed, ask).and_then([&] {
      return fenced.hold_during(listed->size(), decide);
    });
  };
  return drafted.hold_during(listed->size(), draft_and_decide).map([&] { return closed; });
}

Result<> mark_archived(const Layout& layout, Shard shard, std::span<const Day> days, const AskSite& ask) {
  return read_closed_days(layout, shard, ask).and_then([&](const ClosedDays& known) -> Result<> {
    std::vector<Row> rows;
    for (const Day day : days) {
      const ClosedDays::State& state = known.state(day);
      if (state.stage < CloseStage::kDecided)
        return fail("{} is not closed in shard {}", to_string(day), shard);
      if (state.stage == CloseStage::kDecided)
        rows.push_back(ballot_row(shard, state.statement, CloseStage::kArchived,
                                  {day, state.statement, state.manifest}));
    }
    return write_rows(layout, shard, rows, ask);
  });
}

}  // namespace sidelink::ledger
