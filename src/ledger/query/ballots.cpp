// read_closed_days() of read.h. One command reads each shard's ballots many times, and an old ledger has
// hundreds. So over a network, one home gives them and the others only their digest, and once this process
// knows ballots of that digest, none gives them again.
#include "ledger/query/read.h"

namespace sidelink::ledger {
namespace {

// With fewer, that would save too little for the round trip that each change costs.
constexpr size_t kDaysWorthKeeping = 20;

struct Known {
  uint64_t digest = 0;
  ClosedDays days;
};

// The digest names the ballots, so it does not matter which ledger they came from.
class LastKnown {
 public:
  std::optional<Known> of(Shard shard) {
    const std::scoped_lock lock(mutex_);
    return shards_[shard];
  }
  ClosedDays note(Shard shard, std::span<const Row> ballots) {
    const uint64_t digest = digest_of(ballots);
    if (std::optional<Known> known = of(shard); known && known->digest == digest)
      return std::move(known->days);
    ClosedDays days(ballots);
    const std::scoped_lock lock(mutex_);
    shards_[shard].reset();
    if (days.begun().size() >= kDaysWorthKeeping) shards_[shard] = {digest, days};
    return days;
  }

 private:
  std::mutex mutex_;
  std::array<std::optional<Known>, kShards> shards_;
};

uint64_t digest_in(const Answer& answer) {
  return answer.car_days.empty() ? digest_of(answer.rows) : answer.car_days.front().summary.digest;
}

}  // namespace

Result<ClosedDays> read_closed_days(const Layout& layout, Shard shard, const AskSite& ask) {
  static LastKnown last;
  if (layout.asks_at_once) {
    std::optional<Known> known = last.of(shard);
    const Question question{.layout = layout.fingerprint(),
                            .shard = shard,
                            .want = known ? Question::Want::kCars : Question::Want::kRows,
                            .car_days = {ballots_of(shard).first},
                            .rows_from_one = true};
    const Result<std::vector<Answer>> answers = ask_majority(layout, question, ask);
    if (!answers) return fail(answers.error());
    const uint64_t digest = known ? known->digest : digest_of(answers->front().rows);
    if (std::ranges::all_of(*answers, [&](const Answer& each) { return digest_in(each) == digest; }))
      return known ? std::move(known->days) : last.note(shard, answers->front().rows);
  }
  return read_marked_rows(layout, shard, Section::kBallots, ask).map([&](const std::vector<Row>& ballots) {
    return layout.asks_at_once ? last.note(shard, ballots) : ClosedDays(ballots);
  });
}

}  // namespace sidelink::ledger
