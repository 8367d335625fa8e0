// Reading the ledger: what one relay is asked and answers, and how a client joins the answers of a majority
// of each shard's homes. Nothing here knows how a question travels.
#pragma once

#include <chrono>
#include <functional>
#include <future>
#include <map>
#include <mutex>
#include <optional>
#include <string_view>
#include <vector>

#include "ledger/rows/store.h"

namespace sidelink::ledger {

struct Filter {
  std::chrono::sys_days day_first{};
  std::chrono::sys_days day_last{std::chrono::days{0xffff}};
  std::optional<CarId> car;
  std::optional<StreamId> stream;
  std::optional<SiteId> site;
  Section section = Section::kEntries;
  // The ids of statements, ascending. It leaves out the entries of their days, and, if any, other statements.
  std::vector<StreamId> closed{};
  // Only the cars from the first to the last. A large bill is read in such slices.
  CarId car_first{};
  CarId car_last{UINT32_MAX};
  // The asker's own: it reads a period's backup, which states the adjustments that were due.
  bool due_is_stated = false;
  uint64_t lines_max = UINT64_MAX;  // and this: it gives up a bill in slices that has more
  ShardSet left_out{};              // and this: it does without these

  bool sliced() const { return car_first != CarId{} || raw(car_last) != UINT32_MAX; }

  // A stream is filed under each day on which it ran, so the day in its id does not count.
  bool admits(StreamId of, SiteId at) const {
    return raw(stream.value_or(of)) << 16 == raw(of) << 16 && site.value_or(at) == at;
  }
};

// Which fields tell lines apart. The others are summed over, and left zero.
struct Grouping {
  bool car = true;
  bool stream = true;
  bool site = true;
  bool day = true;
  bool month = false;  // without `day`: a line's day is the first of its month
};

struct Traffic {
  uint64_t up = 0;
  uint64_t down = 0;

  uint64_t total() const { return up + down; }
  friend bool operator==(const Traffic&, const Traffic&) = default;
};

struct BillLine {
  CarId car{};
  StreamId stream{};
  SiteId site{};
  std::chrono::sys_days day{};
  Traffic billed;  // for each (car, stream, site) and direction, the larger of the ends' counts
  Traffic by_cars;
  Traffic by_relays;
  uint64_t disputed = 0;    // how many (car, stream, site) in this line have ends that disagree widely
  uint64_t unreported = 0;  // and how many lack the car's last report
  uint64_t unbilled = 0;    // see Side::kUnbilled
  uint64_t adjustment = 0;  // of the billed bytes, those that came too late for an earlier day
  uint64_t open = 0;        // of the billed bytes, those in days that are not closed
  Video video{};

  friend bool operator==(const BillLine&, const BillLine&) = default;
};

// In one question.
inline constexpr size_t kCarDaysMax = 256;
inline constexpr size_t kCarDaysAtOnce = 64;  // in one for rows
inline constexpr size_t kWriteBytesMax = 256 << 10;

// For work on all shards over the network, these are fibers. The more questions wait for a relay, the more
// travel together.
inline constexpr size_t kShardThreads = kShards;
inline constexpr size_t kBulkThreads = 64;  // if each holds much of its shard in memory

struct Extent {
  uint64_t offset = 0;
  uint64_t bytes = 0;
};

// What one home is asked about one shard.
struct Question {
  uint64_t layout = 0;  // the asker's fingerprint
  Shard shard = 0;
  Filter filter;
  Grouping grouping;
  // kCars gives digests quickly, but of entries it is only a guide: it may lack the last seconds'.
  // kStated is in day_lines.h, and kLegs in copying.h.
  enum class Want : uint8_t {
    kDigests,
    kLines,
    kRows,
    kWrite,
    kCars,
    kStated,
    kLegs,
    kHave,
    kGet,
    kPut
  } want = Want::kLines;
  std::vector<RowKey> car_days;  // if any, only these branches, ascending
  std::vector<Row> rows;         // for kWrite: the home merges and syncs them before it answers
  bool live_apart = false;       // for kDigests and kLines: see live_legs.h
  bool last_resort = false;      // see kPassedOver
  bool rows_from_one = false;    // the asker's own: with kRows, the rest of a majority is asked for kCars
  EpochNumber epoch = kFirstEpoch;
  // The asker's own: its city file may have ended that epoch at any time since then. A home is believed only
  // if it has that file too, or has been running for all of that time.
  std::optional<WallTime> outgrown{};
  Cut cut{};           // with `live_apart`, the home may leave out what was sent after it
  bool uncut = false;  // the asker's own: see as_of_now()
  Extent extent{};     // for kGet and kPut; see transfer.h
  std::shared_ptr<const Bytes> content{};

  bool writes() const { return want == Want::kWrite || want == Want::kPut; }
  bool is_for_any_site() const { return want == Want::kHave || want == Want::kGet || want == Want::kLegs; }
  bool is_about_files() const { return want == Want::kHave || want == Want::kGet || want == Want::kPut; }
};

// The question, for a home of that epoch.
inline Question addressed(const Epoch& epoch, Question question) {
  question.layout = epoch.ledger;
  question.epoch = epoch.number;
  return question;
}

struct Answer {
  struct CarDay {
    Summary summary;
    std::vector<BillLine> lines;
    uint64_t weight = 0;  // of its rows. It may be too low if the question has `live_apart`
  };
  std::vector<CarDay> car_days;  // for kDigests and kLines
  std::vector<Row> rows;         // for kRows, or those of live legs
  std::vector<SiteIncarnation>
      lives;  // of the shard's homes, this one too, as it knew them once it had the answer
  // If the site is in another epoch of the shard, or is no home of it, it gives only this.
  std::optional<Epoch> referral{};
  std::vector<DayLabel> files{};  // see transfer.h
  std::vector<Bytes> contents{};
};

// Puts a question to a site. An error says why there is no answer: down, cut off, or still catching up.
using AskSite = std::function<Result<Answer>(SiteId, const Question&)>;

// For one bill of many cars. Its questions name a new cut, unless they are `uncut`.
AskSite as_of_now(AskSite ask);

// Reads a store. The caller vouches that it has caught up.
Result<Answer> answer_from(const RowSource& store, const Question& question);
Result<Answer> answer_or_save(Store& store, const Question& question);  // the same, for writes too
// Reads it as the one site of lone_layout(). It has nothing of the other shards.
AskSite ask_store(const RowSource& store, const ShardSet& shards = ~ShardSet());
inline const Layout& lone_layout() {
  static const Layout kLone({SiteId{}});
  return kLone;
}

// A home gives this error for the moment in which its shard is between two epochs.
inline constexpr std::string_view kMoving = "the shard is moving to other homes";
inline bool says_moving(const Result<Answer>& answer) {
  return !answer && answer.error().message.ends_with(kMoving);
}

// With this error an AskSite, or a home that lags, puts a site off. If the other homes make no majority, the
// site is asked again with `last_resort` set.
inline constexpr std::string_view kPassedOver = "it was not asked, because it had failed before";

// Everything acknowledged before the call, exactly once, in order of (car, day, stream, site). A majority
// holds all of it by the time that it returns, so no later answer is lower. An error means that the total
// cannot be sure, and says why. With more than one thread, `ask` is called from all of them.
Result<std::vector<BillLine>> read_bill(const Layout& layout, const Filter& filter, const Grouping& grouping,
                                        const AskSite& ask, size_t threads = 1);

// The answers of a majority of the shard's homes. If those make none, it follows the shard to other homes,
// and waits for a move that is under way for as long as the layout's patience lasts.
Result<std::vector<Answer>> ask_majority(const Layout& layout, const Question& question, const AskSite& ask);

// The rest are about the one shard and section that the question names, and know nothing of closing.

Result<std::vector<BillLine>> read_shard(const Layout& layout, Question question, const AskSite& ask);

// The weight of each day's rows, all of which a majority holds by the time that it returns.
Result<std::map<Day, uint64_t>> weigh_days(const Layout& layout, Question question, const AskSite& ask);

using RowSink = std::function<Result<>(const std::vector<Row>&)>;
RowSink append_to(std::vector<Row>& all);

// Gives `take` whole cars' days, in key order, and stops at its first error. Rows that too few homes hold are
// written back first; but if there is an `unheld`, they are only added to that.
Result<> read_rows(const Layout& layout, const Question& question, const AskSite& ask, const RowSink& take,
                   std::vector<Row>* unheld = nullptr);
// Its two halves.
Result<std::vector<RowKey>> list_car_days(const Layout& layout, Question question, const AskSite& ask);
Result<> merge_rows(const Layout& layout, Question question, std::span<const RowKey> car_days,
                    const AskSite& ask, const RowSink& take, std::vector<Row>* unheld = nullptr);

// All of a section that has only marked keys.
Result<std::vector<Row>> read_marked_rows(const Layout& layout, Shard shard, Section section,
                                          const AskSite& ask);

// Does the steps in turn, or side by side if the layout asks at once. It gives the error of the first that
// failed.
Result<> side_by_side(const Layout& layout, std::initializer_list<std::function<Result<>()>> steps);

// Does the work for the filter's only shard, or for each that it does not leave out, and stops at the first
// error.
Result<> for_each_shard(const Filter& filter, size_t threads, const std::function<Result<>(Shard)>& work);
// The same for a long pass, whose progress a command shows.
Result<> for_each_shard(const char* doing, const Filter& filter, size_t threads,
                        const std::function<Result<>(Shard)>& work);

// The same, for a `read` that gives a result. `keep` gets each, on one thread at a time.
Result<> gather_shards(const Filter& filter, size_t threads, const auto& read, const auto& keep) {
  std::mutex mutex;
  return for_each_shard(filter, threads, [&](Shard shard) {
    return read(shard).map([&](auto part) {
      const std::scoped_lock lock(mutex);
      keep(part);
    });
  });
}

// Once it has succeeded, these rows of one shard are as safe as an acknowledged entry.
Result<> write_rows(const Layout& layout, Shard shard, std::span<const Row> rows, const AskSite& ask);

}  // namespace sidelink::ledger
