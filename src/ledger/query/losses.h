// The record that a shard went on with more disks lost than the ledger covers, and which bills that puts in
// doubt.
//
// A home writes such rows before it answers for the shard again. They are then copied, backed up and restored
// as entries are, and never dropped. A loss cannot have touched
//
//   a later day                        nothing had been acknowledged for it
//   a day that was closed before it    its statement has a manifest, so a part that is missing shows
//
// Each home notes when it learnt of a loss, and its date is the time by which a majority had. Until it has a
// date, a loss touches every day. New machines may all have slow clocks, so a loss also reaches
//
//   the time at which its disks were last seen, plus what has passed since for a home that has kept running
//   the time of each home whose disk survived, when the loss was recorded
//
// So one survivor with a right clock is enough. One with a fast clock stretches the loss until it is set
// right.
//
// A loss that an operator accepted is made up once enough of the missing disks are back, and a majority
// of the homes have each copied all that those hold. The first home to see that says so in a row, since the
// homes may change.
#pragma once

#include <set>

#include "ledger/query/query.h"

namespace sidelink::ledger {

struct Loss {
  WallTime
      when{};     // by the operator's clock if it was accepted; otherwise a number that tells it from others
  SiteId site{};  // whose disk was done without
  bool accepted = false;  // by an operator. Otherwise the site came back without what it had held

  friend auto operator<=>(const Loss&, const Loss&) = default;  // NOLINT(modernize-use-nullptr)
};

// Rows with tags from this one to the next are only for reading the backup that has them; see sections.h.
inline constexpr uint32_t kFirstStatedTag = 1 << 8;
inline constexpr uint32_t kLastStatedTag = 2 * kFirstStatedTag - 1;

Row emptied_row(Shard shard, SiteId site, uint64_t random);
// `life` is the last in which the site is known to have caught up. The loss is within the cover again once
// `disks_wanted` of the shard's homes are back, and `earlier_wanted` of those before an unfinished change.
Row accepted_row(Shard shard, SiteId site, WallTime when, Incarnation life, size_t disks_wanted,
                 size_t earlier_wanted = 0);
Row outsider_row(const Row& accepted, bool of_present, bool of_earlier);  // its site is not among those homes
// `loss` is an emptied or an accepted row.
Row last_seen_row(const Row& loss, WallTime time);
Row survivor_row(const Row& loss, SiteId home, WallTime time);

// One shard's rows of that section.
class Losses {
 public:
  explicit Losses(std::vector<Row> rows = {}) : rows_(std::move(rows)) {}

  std::set<Loss> all() const;
  std::set<Loss> made_up(const Layout& layout) const;
  bool touches(const Loss& loss, const ClosedDays& days, Day first, Day last) const;
  // No statement that is made with these losses known may be dated earlier.
  WallTime end() const;
  bool all_dated() const;

  // The rows for a backup whose other rows were read after `before`. It may lack the ballots of the days that
  // decide how far a loss reaches, and has no homes by which to tell whether one is made up.
  std::vector<Row> for_backup(const Losses& before, const Layout& layout, const ClosedDays& days) const;

  const std::vector<Row>& rows() const { return rows_; }

  // What a home has to add. The first gives its own time for each loss that lacks it.
  std::vector<Row> dates(SiteId home, WallTime now, size_t majority) const;
  // Of survivors' clocks that were fast. `clock_of` gives zero for one that this home cannot speak for.
  // A time that most homes' clocks have `reached` is never corrected.
  std::vector<Row> corrections(const std::function<WallTime(SiteId)>& clock_of, WallTime reached) const;
  std::vector<Row> verdicts(const Layout& layout) const;  // that losses are made up, where no row says so yet
  // The home is about to hold the shard by a catch-up alone, so it is not the disk that was written off.
  std::vector<Row> disclaimers(SiteId home) const;
  // The home, in this life, is a written-off disk that is back, if the life that was lost ran on its file,
  // and it has made no disclaimer.
  std::vector<Row> returns(const SiteIncarnation& home, std::span<const Incarnation> files_lives) const;
  // The home has copied all that the source holds.
  std::vector<Row> copies(SiteId home, const SiteIncarnation& source) const;
  std::vector<SiteId> to_copy(
      SiteId home) const;  // the sites that were done without, and that it has not copied

 private:
  const Row* find(Mark mark, uint32_t tag) const;
  std::optional<WallTime> date_of(const Loss& loss) const;
  WallTime by_majority(const Loss& loss, WallTime date) const;
  Day reach_of(const Loss& loss, WallTime date, const ClosedDays& days) const;

  std::vector<Row> rows_;
};

std::string describe(const std::set<Loss>& losses);

Result<Losses> read_losses(const Layout& layout, Shard shard, const AskSite& ask);

}  // namespace sidelink::ledger
