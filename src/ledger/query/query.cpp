// The client's side of a query. One home sends billed lines and the others only digests, car-day by car-day.
// Entries travel only for legs that are live, and for the car-days on which the homes differ otherwise. What
// is not on all of them is written back before it is given out.
#include "ledger/query/query.h"

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <set>

#include "base/random.h"
#include "ledger/query/aside.h"
#include "ledger/query/bill.h"
#include "ledger/query/live_legs.h"
#include "ledger/query/progress.h"
#include "ledger/query/read.h"

namespace sidelink::ledger {
namespace {

// Each of many fibers holds a batch, so one has only as many cars' days as the last suggests would weigh
// this.
constexpr uint64_t kBatchWeight = 2048;
constexpr size_t kCarDaysAtFirst = 4;

constexpr size_t kDifferingMany = 20;  // which would take over two batches

constexpr size_t kDifferingPartsAtOnce = 8;

constexpr int kHopsMax = 4;
constexpr Duration kMovePauseMin = 50ms;
constexpr Duration kMovePauseLong = 400ms;
constexpr size_t kOthersHeard = 3;
constexpr size_t kOthersTriedMin = 16;
constexpr Duration kSearchTimeMax = 20s;  // after those

struct Reply {
  SiteId home{};
  Result<Answer> answer;
  bool as_given = false;  // it answers the question itself, and not the lesser one
};

// A process that was replaced and has woken may not know it. But its successor caught up from a majority of
// the other homes, so any majority with the old process in it has a home that names the successor.
void discard_superseded(std::vector<Reply>& replies) {
  absl::InlinedVector<SiteIncarnation, kHomesMax * kHomesMax> lives;
  for (const Reply& reply : replies) {
    if (reply.answer) lives.insert(lives.end(), reply.answer->lives.begin(), reply.answer->lives.end());
  }
  for (Reply& reply : replies) {
    if (!reply.answer) continue;
    const auto own = std::ranges::find(reply.answer->lives, reply.home, &SiteIncarnation::site);
    if (own != reply.answer->lives.end() && names_a_later_life(lives, *own))
      reply.answer = fail("another process has run in its place, and it has not caught up since");
  }
}

// The first answer is to the question as given. The others may be only digests.
Result<std::vector<Answer>> ask_homes(const Epoch& epoch, const Question& question, const AskSite& ask,
                                      bool at_once) {
  const std::span<const SiteId> homes = epoch.homes;
  const auto home = [&](size_t i) { return homes[(question.shard + i) % homes.size()]; };
  std::optional<Question> for_digests;
  if (question.want == Question::Want::kLines) for_digests.emplace(question).want = Question::Want::kDigests;
  if (question.rows_from_one) for_digests.emplace(question).want = Question::Want::kCars;
  const Question& lesser = for_digests ? *for_digests : question;
  std::vector<Aside<Result<Answer>>> begun;
  for (size_t i = 1; i < epoch.majority() && at_once; ++i)
    begun.emplace_back(true, [&, i] { return ask(home(i), lesser); });

  std::vector<Reply> replies;
  replies.reserve(homes.size());
  const auto stands = [](const Reply& reply) { return reply.answer.has_value(); };
  const auto leads = [](const Reply& reply) { return reply.answer && reply.as_given; };
  const auto count = [&] { return static_cast<size_t>(std::ranges::count_if(replies, stands)); };
  for (size_t i = 0; i < homes.size() && count() < epoch.majority(); ++i) {
    // The early ones are one short of a majority, so whichever home completes one can be asked for lines.
    const bool early = i > 0 && i < epoch.majority();
    const bool as_given = !early && std::ranges::none_of(replies, leads);
    replies.push_back(
        {home(i), early && !begun.empty() ? begun[i - 1].get() : ask(home(i), as_given ? question : lesser),
         as_given || !for_digests});
    discard_superseded(replies);
  }
  for (Reply& reply : replies) {
    if (reply.answer || reply.answer.error().message != kPassedOver || count() >= epoch.majority()) continue;
    const bool as_given = std::ranges::none_of(replies, leads);
    Question again = as_given ? question : lesser;
    again.last_resort = true;
    reply = {reply.home, ask(reply.home, again), as_given || !for_digests};
    discard_superseded(replies);
  }
  if (count() < epoch.majority()) {
    std::string reasons;
    for (const Reply& reply : replies) {
      if (!reply.answer)
        reasons += fmt::format("; site {}: {}", raw(reply.home), reply.answer.error().message);
    }
    return fail("the ledger cannot be sure: shard {} needs {} of its {} homes, and {} answered{}",
                question.shard, epoch.majority(), homes.size(), count(), reasons);
  }
  std::vector<Answer> answers;
  answers.reserve(replies.size());
  for (Reply& reply : replies) {
    if (reply.answer)
      answers.insert(reply.as_given ? answers.begin() : answers.end(), std::move(*reply.answer));
  }
  return answers;
}

// Most of a city's sites may have yet to start. So the homes of other shards that were followed come first.
// Then retired sites, low numbers and the rest take turns, and each shard begins elsewhere among the rest.
std::optional<SiteId> next_to_ask(const Layout& layout, Shard shard, const std::set<SiteId>& tried) {
  const auto untried = [&](std::span<const SiteId> sites, uint64_t first) -> std::optional<SiteId> {
    for (size_t i = 0; i < sites.size(); ++i) {
      if (const SiteId site = sites[(first + i) % sites.size()]; !tried.contains(site)) return site;
    }
    return std::nullopt;
  };
  std::optional<SiteId> next;
  for (size_t other = 0; other < kShards && !next; ++other) {
    const Epoch& known = layout.epoch(other);
    if (known.ledger != layout.fingerprint() || known.number != kFirstEpoch) next = untried(known.homes, 0);
  }
  if (!next && tried.size() % 3 == 0) next = untried(layout.retired(), shard);
  if (!next && tried.size() % 3 != 2) next = untried(layout.sites(), 0);
  return next ? next : untried(layout.sites(), mix(shard + kShards * tried.size()) % wire::kSitesMax);
}

// What the answers to one question show of where its shard is.
class Whereabouts {
 public:
  Whereabouts(const Epoch& epoch, const AskSite& ask) : epoch_(epoch), ask_(ask) {}

  // Any thread may call it. A referral becomes an error.
  Result<Answer> ask(SiteId site, const Question& question) {
    Result<Answer> answer = ask_(site, question);
    const std::scoped_lock lock(mutex_);
    if (says_moving(answer)) between_.insert(site);
    if (answer && !answer->referral) answered_.insert(site);
    if (!answer || !answer->referral) return answer;
    const Epoch& named = *answer->referral;
    const bool ours = named.ledger == epoch_.ledger;
    ++referrals_;
    // A home hears of a new epoch a moment after its mover does.
    if (ours && named.number < epoch_.number && epoch_.has(site)) between_.insert(site);
    if ((!ours || named > epoch_) && (!later_ || named.number > later_->number)) later_ = named;
    return fail(ours ? Error{"it knows other homes of the shard"}
                     : Error{"it keeps a ledger that began with other sites"});
  }

  void ask_other_sites(const Layout& layout, Shard shard) {
    std::set<SiteId> tried(epoch_.homes.begin(), epoch_.homes.end());
    const auto give_up = std::chrono::steady_clock::now() + kSearchTimeMax;
    for (size_t count = 0; !later_ && referrals_ < kOthersHeard; ++count) {
      const std::optional<SiteId> other = next_to_ask(layout, shard, tried);
      if (!other || (count >= kOthersTriedMin && std::chrono::steady_clock::now() > give_up)) break;
      tried.insert(*other);
      std::ignore = ask(*other, addressed(epoch_, {.shard = shard, .want = Question::Want::kDigests}));
    }
  }

  const std::optional<Epoch>& later() const { return later_; }
  // Only a move keeps the homes from making a majority.
  bool is_moving() const {
    return !between_.empty() && between_.size() + answered_.size() >= epoch_.majority();
  }

 private:
  const Epoch& epoch_;
  const AskSite& ask_;
  std::mutex mutex_;
  std::optional<Epoch> later_;
  size_t referrals_ = 0;
  std::set<SiteId> answered_;
  std::set<SiteId> between_;  // two epochs
};

Result<std::vector<Answer>> ask_epoch(const Layout& layout, const Epoch& epoch, const Question& question,
                                      const AskSite& ask) {
  std::optional<Question> readdressed;
  if (question.layout != epoch.ledger || question.epoch != epoch.number)
    readdressed = addressed(epoch, question);
  for (const wire::Site* newcomer : layout.newcomers(question.shard, epoch.homes, Layout::Heard::kSome)) {
    if (!readdressed) readdressed = question;
    const WallTime made{std::chrono::seconds(newcomer->key_serial)};
    readdressed->outgrown = std::min(readdressed->outgrown.value_or(made), made);
  }
  return ask_homes(epoch, readdressed ? *readdressed : question, ask, layout.asks_at_once);
}

}  // namespace

// It goes by the latest epoch that the homes or a few other sites name.
Result<std::vector<Answer>> ask_majority(const Layout& layout, const Question& question, const AskSite& ask) {
  Duration waited{};
  for (int hops = 0;;) {
    const Epoch& epoch = layout.epoch(question.shard);
    Whereabouts shard(epoch, ask);
    Result<std::vector<Answer>> answers =
        ask_epoch(layout, epoch, question, std::bind_front(&Whereabouts::ask, &shard));
    if (answers && shard.later() && shard.later()->ledger == epoch.ledger)
      answers = fail("the ledger cannot be sure: {}", kMoving);
    if (answers) return answers;

    // Homes that are sealed may have missed the end of the move, so other sites are asked before a long wait.
    const bool waits = shard.is_moving() && waited < layout.patience.lasts;
    const Duration pause = kMovePauseMin + waited / 8;
    if (!waits || pause >= kMovePauseLong) shard.ask_other_sites(layout, question.shard);
    if (shard.later() && hops++ < kHopsMax) {
      layout.follow(question.shard, *shard.later());
    } else if (waits && !shard.later()) {
      layout.patience.pause(pause);
      waited += pause;
    } else {
      return answers;
    }
  }
}

namespace {

// Of the merged rows, those that some answer lacks, or has with lower totals. All are in key order.
std::vector<Row> not_held_by_all(const std::vector<Row>& merged, const std::vector<Answer>& answers) {
  std::vector<Row> rows;
  std::ranges::copy_if(merged, std::back_inserter(rows), [&](const Row& row) {
    return std::ranges::any_of(answers, [&](const Answer& answer) {
      const auto held = std::ranges::lower_bound(answer.rows, row.key, std::less{}, &Row::key);
      return held == answer.rows.end() || *held != row;
    });
  });
  return rows;
}

// Visits each car's day on which a majority agrees, and the rows of the others once they are written back.
Result<> read_car_days(const Layout& layout, const Question& question, const AskSite& ask,
                       const std::function<void(const Answer::CarDay&)>& agreed, const RowVisitor& merged) {
  Result<std::vector<Answer>> answers = ask_majority(layout, question, ask);
  if (!answers) return fail(answers.error());
  JoinedAnswers joined = join_answers(*answers);
  // Homes that answered seconds apart differ in every car that is in a stream. Asking again costs far less.
  if (question.live_apart && joined.differing.size() > kDifferingMany + joined.agreed.size() / 8) {
    Question again = question;
    again.uncut = true;
    answers = ask_majority(layout, again, ask);
    if (!answers) return fail(answers.error());
    joined = join_answers(*answers);
  }
  for (const Answer::CarDay* car_day : joined.agreed) agreed(*car_day);
  for (const Row& row : std::exchange(joined.live, {})) merged(row);
  answers->clear();
  const auto write_back = [&] { return write_rows(layout, question.shard, joined.unheld, ask); };
  Aside<Result<>> held(layout.asks_at_once && !joined.unheld.empty() && !joined.differing.empty(),
                       write_back);
  std::mutex mutex;
  const RowSink take = [&](const std::vector<Row>& rows) {
    const std::scoped_lock lock(mutex);
    for (const Row& row : rows) merged(row);
    return Result<>{};
  };
  const size_t at_once = layout.asks_at_once && question.live_apart ? kDifferingPartsAtOnce : 1;
  const size_t share = std::max(kCarDaysAtFirst, (joined.differing.size() + at_once - 1) / at_once);
  std::vector<Aside<Result<>>> parts;
  for (std::span<const RowKey> left = joined.differing; !left.empty();) {
    const std::span<const RowKey> part = left.first(std::min(left.size(), share));
    left = left.subspan(part.size());
    parts.emplace_back(!parts.empty(), [&, part] { return merge_rows(layout, question, part, ask, take); });
  }
  for (Aside<Result<>>& part : parts) {
    if (Result<> read = part.get(); !read) return read;
  }
  return held.get();
}

Result<> merge_batch(const Layout& layout, const Question& question, const AskSite& ask, const RowSink& take,
                     std::vector<Row>* unheld) {
  const Result<std::vector<Answer>> answers = ask_majority(layout, question, ask);
  if (!answers) return fail(answers.error());
  const std::vector<Row>& first = answers->front().rows;
  const std::span<const Answer> others = std::span(*answers).subspan(1);
  if (std::ranges::all_of(others, [&](const Answer& other) { return other.rows == first; }))
    return take(first);
  std::vector<Row> merged;
  for (const Answer& answer : *answers) merged.insert(merged.end(), answer.rows.begin(), answer.rows.end());
  normalize(merged);
  std::vector<Row> weak = not_held_by_all(merged, *answers);
  if (unheld != nullptr) {
    std::ranges::move(weak, std::back_inserter(*unheld));
  } else if (Result<> held = write_rows(layout, question.shard, weak, ask); !held) {
    return held;
  }
  return take(merged);
}

}  // namespace

AskSite as_of_now(AskSite ask) {
  return [ask = std::move(ask), cut = Cut{SystemEntropy().next()}](SiteId site, const Question& question) {
    if (question.uncut || question.writes()) return ask(site, question);
    Question with_cut = question;
    with_cut.cut = cut;
    return ask(site, with_cut);
  };
}

Result<> merge_rows(const Layout& layout, Question question, std::span<const RowKey> car_days,
                    const AskSite& ask, const RowSink& take, std::vector<Row>* unheld) {
  question.want = Question::Want::kRows;
  question.live_apart = false;
  for (size_t count = kCarDaysAtFirst; !car_days.empty();) {
    const std::span<const RowKey> batch = car_days.first(std::min(car_days.size(), count));
    car_days = car_days.subspan(batch.size());
    question.car_days.assign(batch.begin(), batch.end());
    const auto weigh_and_take = [&](const std::vector<Row>& rows) {
      uint64_t weight = 1;
      for (const Row& row : rows) weight += weight_of(row);
      count = std::clamp<size_t>(batch.size() * kBatchWeight / weight, 1,
                                 std::min(4 * batch.size(), kCarDaysAtOnce));
      return take(rows);
    };
    if (Result<> taken = merge_batch(layout, question, ask, weigh_and_take, unheld); !taken) return taken;
  }
  return {};
}

Result<std::vector<BillLine>> read_shard(const Layout& layout, Question question, const AskSite& ask) {
  question.live_apart = question.filter.section == Section::kEntries && layout.majority(question.shard) > 1;
  Bill bill(question.grouping, question.filter.site);
  const auto agreed = [&](const Answer::CarDay& car_day) {
    for (const BillLine& line : car_day.lines) bill.add(line);
  };
  return read_car_days(layout, question, ask, agreed, [&](const Row& row) { bill.add(row); }).map([&] {
    return bill.take();
  });
}

Result<std::map<Day, uint64_t>> weigh_days(const Layout& layout, Question question, const AskSite& ask) {
  question.want = Question::Want::kDigests;
  std::map<Day, uint64_t> weights;
  const auto agreed = [&](const Answer::CarDay& car_day) {
    weights[car_day.summary.key.day()] += car_day.weight;
  };
  const auto merged = [&](const Row& row) { weights[row.key.day()] += weight_of(row); };
  return read_car_days(layout, question, ask, agreed, merged).map([&] { return std::move(weights); });
}

Result<> write_rows(const Layout& layout, Shard shard, std::span<const Row> rows, const AskSite& ask) {
  constexpr size_t kBytesAtOnce = 16 << 10;   // a relay waits only seconds for them, however slow the link
  constexpr size_t kEntriesWritesAtOnce = 8;  // the order of other rows matters
  const auto is_entry = [](const Row& row) { return row.key.section() == Section::kEntries; };
  const size_t at_once =
      layout.asks_at_once && std::ranges::all_of(rows, is_entry) ? kEntriesWritesAtOnce : 1;
  const auto write = [&](std::span<const Row> batch) {
    const Question question{.layout = layout.fingerprint(),
                            .shard = shard,
                            .want = Question::Want::kWrite,
                            .rows = {batch.begin(), batch.end()}};
    return ask_majority(layout, question, ask).map([](const std::vector<Answer>&) {});
  };
  while (!rows.empty()) {
    std::vector<Aside<Result<>>> begun;
    while (!rows.empty() && begun.size() < at_once) {
      // A loss must not be saved without the days that it touches.
      const size_t bytes_max = rows.front().key.section() == Section::kLosses ? kWriteBytesMax : kBytesAtOnce;
      const std::span<const Row> batch = rows.first(rows_fitting(rows, bytes_max));
      rows = rows.subspan(batch.size());
      begun.emplace_back(!begun.empty(), [&write, batch] { return write(batch); });
    }
    for (Aside<Result<>>& each : begun) {
      if (Result<> written = each.get(); !written) return written;
    }
  }
  return {};
}

Result<> side_by_side(const Layout& layout, std::initializer_list<std::function<Result<>()>> steps) {
  std::vector<Aside<Result<>>> begun;
  begun.reserve(steps.size());
  for (const auto& step : steps) begun.emplace_back(layout.asks_at_once && !begun.empty(), std::cref(step));
  for (Aside<Result<>>& step : begun) {
    if (Result<> done = step.get(); !done) return done;
  }
  return {};
}

Result<> for_each_shard(const Filter& filter, size_t threads, const std::function<Result<>(Shard)>& work) {
  if (filter.car) return work(shard_of(*filter.car));
  std::atomic<size_t> next = 0;
  const auto work_on = [&]() -> Result<> {
    for (size_t shard = next++; shard < kShards; shard = next++) {
      Result<> done = filter.left_out[shard] ? Result<>() : work(static_cast<Shard>(shard));
      if (done) continue;
      next = kShards;
      return done;
    }
    return {};
  };
  std::vector<Aside<Result<>>> others;
  while (others.size() + 1 < threads && next < kShards) others.emplace_back(true, work_on);
  Result<> all = work_on();
  for (Aside<Result<>>& other : others) all = all.and_then([&] { return other.get(); });
  return all;
}

Result<> for_each_shard(const char* doing, const Filter& filter, size_t threads,
                        const std::function<Result<>(Shard)>& work) {
  Progress progress(doing, filter.car ? ShardSet(1) : ~filter.left_out);
  return for_each_shard(filter, threads,
                        [&](Shard shard) { return work(shard).map([&] { progress.note_shard_done(); }); });
}

Result<std::vector<RowKey>> list_car_days(const Layout& layout, Question question, const AskSite& ask) {
  question.want = Question::Want::kDigests;
  return ask_majority(layout, question, ask).map([](const std::vector<Answer>& answers) {
    std::vector<RowKey> car_days;
    for (const Answer& answer : answers) {
      for (const Answer::CarDay& each : answer.car_days) car_days.push_back(each.summary.key);
    }
    std::ranges::sort(car_days, std::less{});
    car_days.erase(std::unique(car_days.begin(), car_days.end()), car_days.end());
    return car_days;
  });
}

Result<> read_rows(const Layout& layout, const Question& question, const AskSite& ask, const RowSink& take,
                   std::vector<Row>* unheld) {
  return list_car_days(layout, question, ask).and_then([&](const std::vector<RowKey>& car_days) {
    return merge_rows(layout, question, car_days, ask, take, unheld);
  });
}

Result<std::vector<Row>> read_marked_rows(const Layout& layout, Shard shard, Section section,
                                          const AskSite& ask) {
  std::vector<Row> all;
  return merge_rows(layout, {.layout = layout.fingerprint(), .shard = shard},
                    std::array{car_day_key(shard, section, {})}, ask, append_to(all))
      .map([&] { return std::move(all); });
}

RowSink append_to(std::vector<Row>& all) {
  return [&all](const std::vector<Row>& rows) {
    all.insert(all.end(), rows.begin(), rows.end());
    return Result<>{};
  };
}

}  // namespace sidelink::ledger
