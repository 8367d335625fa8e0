// The record that a shard went on with more disks lost than the ledger covers, and which bills that puts in
// doubt.
//
// A home writes such rows before it answers for the shard again. They are then copied, backed up and restored
// as entries are, and never dropped. No clock dates a loss. It touches every day, except
//
//   one that was closed before it    a closer notes each loss that it knows, before its statement is accepted
//   one after its last day in doubt  which only an operator names
//
// A loss that an operator accepted is made up once enough of the missing disks are back, and a majority
// of the homes have each copied all that those hold. The first home to see that says so in a row, since the
// homes may change.
#pragma once

#include <set>

#include "ledger/query/query.h"
#include "ledger/rows/stamps.h"

namespace sidelink::ledger {

struct Loss {
  // Tells it from the site's other losses, and dates nothing. It is random unless the loss was accepted.
  WallTime when{};
  SiteId site{};          // whose disk was done without; kNoSite if only a missing stamp showed the loss
  bool accepted = false;  // by an operator. Otherwise the site came back without what it had held

  friend auto operator<=>(const Loss&, const Loss&) = default;  // NOLINT(modernize-use-nullptr)
};

// What an accepted loss needs of the shard's present homes, or of those before a change by release 0.5.0.
struct DisksWanted {
  uint64_t count = 0;     // so many must be back for it to be within the cover
  bool outsider = false;  // its site is not one of those homes
};

// Rows with tags from this one to the next are only for reading the backup that has them; see sections.h.
inline constexpr uint32_t kFirstStatedTag = 1 << 8;
inline constexpr uint32_t kLastStatedTag = 2 * kFirstStatedTag - 1;

Row emptied_row(Shard shard, SiteId site, uint64_t random);
// `life` is the last in which the site is known to have caught up.
Row accepted_row(Shard shard, SiteId site, WallTime when, Incarnation life, uint64_t disks_wanted);
// Only for the warning: a home that was back without what it had held.
Row lost_beside_row(const Row& accepted, SiteId home);

// One shard's losses.
class Losses {
 public:
  explicit Losses(std::vector<Row> rows = {});

  std::set<Loss> all() const;
  std::set<Loss> made_up(const Layout& layout) const;
  std::optional<Day> last_day(const Loss& loss) const { return facts_.at(loss).last_day; }
  // With an accepted loss's own site, if any home was lost beside it.
  const std::set<SiteId>& lost_together(const Loss& loss) const { return facts_.at(loss).lost_together; }
  bool touches(const Loss& loss, const ClosedDays& days, Day first, Day last) const;
  // Whether any does that is not made up.
  bool touch(const Layout& layout, const ClosedDays& days, Day first, Day last) const;
  bool await_a_last_day(const Layout& layout) const;
  bool named_as_far_as(const Layout& layout, Day last) const;  // by one that is not made up

  const std::vector<Row>& rows() const { return rows_; }
  // The rows for a backup whose other rows were read after `before`. It may lack the ballots of the days that
  // decide how far a loss reaches, and has no homes by which to tell whether one is made up.
  std::vector<Row> for_backup(const Losses& before, const Layout& layout, const ClosedDays& days) const;

  // What an operator's commands have to add. The first says that these days were still open at each loss.
  std::vector<Row> still_open(std::span<const Day> open, const ClosedDays& days) const;
  // The last day in doubt, for the losses that have `instead_of` as theirs. It never moves back.
  std::vector<Row> naming(Day last, std::optional<Day> instead_of, const ClosedDays& days) const;

  // What a home has to add.
  std::vector<Row> verdicts(const Layout& layout) const;  // that losses are made up, where no row says so yet
  // The home is about to hold the shard by a catch-up alone, so it is not the disk that was written off.
  std::vector<Row> disclaimers(SiteId home) const;
  // The home, in this life, is a written-off disk that is back, if the life that was lost ran on its file,
  // and it has made no disclaimer. If nobody knew which life that was, this one must have `outlived` the
  // loss.
  std::vector<Row> returns(const SiteIncarnation& home, std::span<const Incarnation> files_lives,
                           const std::function<bool(const Loss&)>& outlived) const;
  // The home has copied all that the source holds.
  std::vector<Row> copies(SiteId home, const SiteIncarnation& source) const;
  // The sites that were done without, and that it has not copied.
  std::vector<SiteId> to_copy(SiteId home) const;

 private:
  // What the rows say of one loss.
  struct Facts {
    std::optional<Day> last_day;
    Day due_by{};  // if later than that: the days between may have been closed before the loss
    std::set<Day> still_open;
    // Closers before 0.6.0 noted no days. They gave their statements a later time than this instead.
    WallTime old_closers_from = kLastPlausibleDay;
    std::vector<WallTime> old_dates;

    // The rest are of an accepted loss.
    DisksWanted present, earlier;
    Incarnation life_lost{};
    Incarnation life_back{};
    std::set<SiteId> copied_by;  // its own site is among them once it is back
    std::set<SiteId> lost_together;
    bool replaced = false;
    bool made_up = false;

    void read(const Loss& loss, const Row& row);
    Day first_open(const ClosedDays& days, Day from) const;
    Day reach(const ClosedDays& days) const;
  };

  Shard shard() const { return rows_.front().key.shard(); }

  std::vector<Row> rows_;
  std::map<Loss, Facts> facts_;
};

std::string describe(const std::set<Loss>& losses, const std::set<SiteId>& lost_together = {});

// One car's day, as each home that answers has it. Nothing is written back.
std::vector<Row> read_from_every_home(const Layout& layout, const RowKey& car_day, const AskSite& ask);
Result<Losses> read_losses(const Layout& layout, Shard shard, const AskSite& ask);
// Records an operator's word, as Losses::naming() does, and says whether it concerned any loss.
Result<bool> name_last_day(const Layout& layout, Shard shard, Day last, std::optional<Day> instead_of,
                           const AskSite& ask);

}  // namespace sidelink::ledger
