// A relay's disk as the replica sees it: work is handed over, and its outcome collected later, so that
// repairs never wait for it. Drivers only make a store and pass it to a RelayWithLedger.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "ledger/homes/membership.h"
#include "ledger/rows/cut.h"
#include "ledger/rows/day_file.h"

namespace sidelink::ledger {

// A home that was away for less than this lacks only rows that are live at the others.
inline constexpr Duration kLiveFor = 20s;

// Asks for the first `limit` branches of one level in a range; at Level::kEntry, for the rows themselves.
struct Listing {
  KeyRange range;
  Level level = Level::kDay;
  size_t limit = 0;
  std::vector<RowKey> also{};     // at Level::kCar: entries to give beside the live ones, ascending
  Duration live_for = kLiveFor;   // and for how long an entry that has changed counts as live
  size_t rows_enough = SIZE_MAX;  // and how many such rows end the page
  bool compared = false;          // it is for a pull by this home
};

struct Page {
  std::vector<Summary> summaries;              // above Level::kEntry
  std::vector<Row> rows;                       // at Level::kEntry. At Level::kCar, the live ones
  bool more = false;                           // the limit cut it short
  std::shared_ptr<const ClosedDays> closed{};  // of the shard, if any are; it does not travel
  // How many closed days the store has swept, if it has finished: any entries left in those are late ones.
  uint16_t days_swept = 0;
};

// A relay holds this many of each shard's unsaved entries in memory, which makes a million in all.
inline constexpr size_t kOutboxShardRows = 4096;

struct StoreJob {
  enum class Kind : uint8_t {
    kSave,      // merge `rows`, which are fresh and will change again, and sync
    kCopy,      // the same for rows copied in bulk from another home
    kList,      // read `listing`. One down to Level::kCar sees every earlier job, and deeper ones what it saw
    kRemember,  // keep `membership`
    kKeep,      // merge the rows of `outbox` into the relay's outbox
    kForget,    // take them out of it, but for any that has larger totals there
    kRecall,    // read the outbox's first rows in the range of `listing`
  };
  Kind kind = Kind::kSave;
  std::vector<Row> rows;
  Cut after{};  // they were sent after it
  Listing listing;
  Membership membership;
  std::vector<Row> outbox;
  std::optional<uint64_t> generation{};  // if given, a membership is not written to a later one's file
  std::optional<DayFile> day{};          // only within a store that keeps files: one to take in
  std::optional<DayLabel> bad_draft{};   // likewise: one to drop, unless its statement is decided by then
};

struct StoreOutcome {
  bool ok = false;  // for a write: it is synced
  Page page;
  bool lacks_file = false;  // it failed only for want of a day's file, and the disk is sound
};

using RowVisitor = std::function<void(const Row&)>;

// What queries read.
class RowSource {
 public:
  virtual ~RowSource() = default;

  // Visits, in key order, at least all that was synced in these ascending ranges. It blocks, and it is for
  // queries: any thread may call it.
  virtual Result<> scan(std::span<const KeyRange> ranges, const RowVisitor& visit) const = 0;
  // The same for entries, but it need visit only the legs of those rows. For the rows that it leaves out, it
  // gives the digest of each car's day.
  virtual Result<std::vector<Summary>> skim(std::span<const KeyRange> ranges, std::span<const Row> /*legs*/,
                                            const RowVisitor& visit) const {
    return scan(ranges, visit).map([] { return std::vector<Summary>(); });
  }
  // Likewise, a key in each day of one shard's range that has any entry.
  virtual Result<std::vector<RowKey>> days(const KeyRange& range) const = 0;
  // The cars' days in those ranges. It may leave out any that have only the last seconds' entries.
  virtual Result<std::vector<Summary>> cars(std::span<const KeyRange> ranges) const;
  // The same store without the writes that were sent after that cut, if it can leave those out.
  virtual std::unique_ptr<RowSource> before(Cut /*cut*/) const { return nullptr; }
  // Entries that have just changed, in key order. It is only a hint: any others would give the same bills.
  virtual std::vector<Row> changing(const KeyRange& /*range*/) const { return {}; }

  // The statements of those days that it has as files, ascending. Their rows are among those above.
  virtual Result<std::vector<DayLabel>> day_files(Shard /*shard*/, Day /*first*/, Day /*last*/) const {
    return std::vector<DayLabel>();
  }
  virtual Result<DayFile> day_file(Shard shard, StreamId statement) const;
  // For a reader that has met an error in that file.
  virtual void doubt_day_file(Shard /*shard*/, StreamId /*statement*/) const {}
};

class Store : public RowSource {
 public:
  // Never blocks. Every job gets one outcome, in the order given.
  virtual void submit(StoreJob job, Instant now) = 0;
  virtual std::optional<StoreOutcome> poll(Instant now) = 0;
  // When poll() will next have something, as far as the store knows.
  virtual Instant next_wakeup() const = 0;

  // Merges rows and syncs them, apart from the order of jobs. It blocks, and it is for queries: any thread
  // may call it.
  virtual Result<> save(std::vector<Row> rows) = 0;
  virtual Result<> save_copied(std::vector<Row> rows) { return save(std::move(rows)); }  // as a job of kCopy
  // The same for the rows of a day's file, which it checks first.
  virtual Result<> save_day(Bytes file);
  // The files that are damaged or missing, ascending. Their rows still count as held, and whatever needs them
  // fails until save_day() is given a sound copy. day_files() leaves them out. Any thread may call it.
  virtual std::vector<DayLabel> lacking_files() const { return {}; }

  // As it was when the file was last opened. It is empty while there is none to use.
  virtual Membership membership() const = 0;
  // The first kOutboxShardRows of each shard, as they were at the start; only once.
  virtual std::vector<Row> take_outbox() = 0;
  // Rises when the store gives its file up, and when it opens one that may have changed behind its back. Any
  // thread may read these three.
  virtual uint64_t generation() const = 0;
  virtual uint64_t commits() const = 0;           // that are synced in the file
  virtual bool damaged() const { return false; }  // every job fails
  virtual Result<> timely() const { return {}; }  // fails while the disk hangs
  // Lets the store set a damaged file aside, and carry on empty.
  virtual void replace_damaged_file() {}
};

// Builds the page that a listing asks for from rows given in key order.
class PageBuilder {
 public:
  explicit PageBuilder(const Listing& listing) : listing_(listing) {}

  // Each returns false once the page is full.
  bool add(const Row& row);
  bool add(const Summary& part);
  Page take() { return std::move(page_); }

 private:
  Listing listing_;
  Page page_;
  size_t weight_ = 0;  // a row with a payload counts as the entries that would take its room
};

}  // namespace sidelink::ledger
