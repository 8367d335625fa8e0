// The record that a shard went on with more disks lost than the ledger covers, and which bills that puts in
// doubt.
//
// A home writes such rows before it answers for the shard again. They are then copied, backed up and restored
// as entries are, and never dropped. A loss cannot have touched
//
//   a later day                        nothing had been acknowledged for it
//   a day that was closed before it    its statement has a manifest, so a part that is missing shows
//
// Each home notes when it learnt of a loss, and the second earliest of those times is its date. So one wrong
// clock neither hides a loss nor stretches it. Until it has a date, a loss touches every day.
//
// A loss that an operator accepted is made up once enough of the missing disks are back, and a majority
// of the homes have each copied all that those hold.
#pragma once

#include <set>

#include "ledger/query.h"

namespace sidelink::ledger {

struct Loss {
  WallTime
      when{};     // by the operator's clock if it was accepted; otherwise a number that tells it from others
  SiteId site{};  // whose disk was done without
  bool accepted = false;  // by an operator. Otherwise the site came back without what it had held

  friend auto operator<=>(const Loss&, const Loss&) = default;  // NOLINT(modernize-use-nullptr)
};

Row emptied_row(Shard shard, SiteId site, uint64_t random);
// `life` is the site's last known one. The loss is within the cover again once `disks_wanted` are back.
Row accepted_row(Shard shard, SiteId site, WallTime when, Incarnation life, size_t disks_wanted);

// One shard's rows of that section.
class Losses {
 public:
  explicit Losses(std::vector<Row> rows = {}) : rows_(std::move(rows)) {}

  std::set<Loss> all() const;
  std::set<Loss> made_up(const Layout& layout) const;
  bool touches(const Loss& loss, const ClosedDays& days, Day first, Day last) const;
  // No statement that is made with these losses known may be dated earlier.
  WallTime end() const;

  // What a home has to add. The first gives its own time for each loss that lacks it.
  std::vector<Row> dates(SiteId home, WallTime now, bool only_home) const;
  // The home, in this life, is a written-off disk that is back, if its file had begun by the life that was
  // lost.
  std::vector<Row> returns(const SiteIncarnation& home, Incarnation file_began) const;
  // The home has copied all that the source holds.
  std::vector<Row> copies(SiteId home, const SiteIncarnation& source) const;
  std::vector<SiteId> to_copy(
      SiteId home) const;  // the sites that were done without, and that it has not copied

 private:
  const Row* find(Mark mark, uint32_t tag) const;
  std::optional<WallTime> date_of(const Loss& loss) const;

  std::vector<Row> rows_;
};

std::string describe(const std::set<Loss>& losses);

Result<Losses> read_losses(const Layout& layout, Shard shard, const AskSite& ask);

}  // namespace sidelink::ledger
