// Shows a loss that no relay can see, as when every disk was lost or put back at once.
//
// A stamp is a row that counts. An operator's machine raises its own in each shard that it has read, and
// keeps the count. The row is as safe as an entry, and is in no backup. So if the relays have less of it,
// more disks were lost than the ledger covers, whatever has been restored or billed since.
//
// A stamp is named for the machine and for the homes that were read. Raising it on other homes, which may
// lack what an earlier bill showed, therefore hides nothing.
//
// An old disk can bring stamps back to homes that went on without them. So those write down what they found
// (rows/stamps.h). The machine has seen every earlier start of the homes that took its stamp, and any
// majority has one of those homes. So a new start of theirs that lacked the stamp shows a loss, as does any
// new beginning.
//
// The machine also keeps the statements that it has seen stand in no doubt, which no later loss can touch,
// and those that were being made as it raised its stamp.
#pragma once

#include <filesystem>

#include "ledger/billing/old_sums.h"
#include "ledger/query/losses.h"

namespace sidelink::ledger {

// Threads may work on different shards at once.
class StampsSeen {
 public:
  // A file that is missing has seen nothing. One that is damaged or cannot be read is an error, and so is a
  // link to none, as to a disk that is not mounted.
  static Result<StampsSeen> load(const std::filesystem::path& path, std::optional<uint32_t> reader = {});
  const std::filesystem::path& path() const { return path_; }  // behind any link
  // Adds what has changed to the file as it is now. The caller keeps other writers out.
  Result<> save() const;
  // Due before that, under the same lock. If another command has saved meanwhile, a start that only one of
  // the two has seen may lack the other's stamp. It gives true if so, and the shard is then saved as in
  // doubt.
  Result<bool> compare_with_the_file(const Layout& layout, const AskSite& ask, size_t threads);

  // One shard, as the relays had it.
  struct Look {
    Shard shard = 0;
    ClosedDays days;
    Losses lost;  // what its missing stamps show. The ledger has no record of that
    Row next_stamp;
    std::map<SiteId, Incarnation> homes{};  // that were read
    std::set<uint64_t> events{};
    // The relays have noticed nothing here, so their silence about other shards means nothing either.
    bool unnoticed = false;
    bool on_record = false;  // the ledger doubts every open day anyway

    bool doubts(Day first, Day last) const { return lost.touch(lone_layout(), days, first, last); }
  };
  // `have_days` is called once the shard's statements have been read.
  Result<Look> look(const Layout& layout, Shard shard, const AskSite& ask,
                    const std::function<void()>& have_days = {}) const;
  // If not, a look would show no loss. It asks one question at most, where a look asks two in turn.
  Result<bool> is_worth_a_look(const Layout& layout, Shard shard, const AskSite& ask) const;
  // Whether a look at any other shard that answers would be `unnoticed`. One car's bill must ask this.
  bool shows_a_loss_elsewhere(const Layout& layout, Shard shard, const AskSite& ask, size_t threads) const;
  void doubt_every_shard();  // in all later looks, until each is stamped again

  // Stamps the shard, or else remembers the loss that the look shows.
  Result<> note(const Layout& layout, const Look& look, const AskSite& ask);
  // If the look shows a loss, this records it in the ledger too, for good.
  Result<> stamp(const Layout& layout, const Look& look, const AskSite& ask);
  // For a key that cannot record that loss. It fails unless an operator has named `last`, or a later day, and
  // the ledger doubts each closed day up to then that the look does.
  Result<> stamp_once_named(const Layout& layout, const Look& look, Day last, const AskSite& ask);

 private:
  struct Count {
    uint64_t count = 0;
    std::set<SiteId> homes{};  // that took it. Format 1 did not say

    friend bool operator==(const Count&, const Count&) = default;
  };
  struct Seen {
    std::map<uint32_t, Count> stamps;  // by name
    std::set<StreamId> statements;
    std::set<uint64_t> events;  // the ids of beginnings, starts and recorded losses
  };
  // Of a loss, in one shard's stamps and starts.
  struct Signs {
    bool stamp_missing = false;
    std::set<uint64_t> new_starts;
    std::set<uint64_t> lacking_starts;  // those of them that lacked one of our stamps

    bool any() const { return stamp_missing || !lacking_starts.empty(); }
  };
  struct Change {
    Seen added;
    Seen given_up;
  };

  // This machine's stamps, the beginnings and the starts, and the branches of `keys`.
  Result<std::vector<Row>> read_stamps(const Layout& layout, Shard shard, const AskSite& ask,
                                       std::set<RowKey> keys = {}) const;
  static Signs signs_in(const Seen& seen, Shard shard, const std::vector<Row>& stamps);
  bool shows_a_loss(Shard shard, const std::vector<Row>& stamps) const;
  static bool is_stamped(const Seen& shard);
  std::set<Loss> new_among(Shard shard, const Losses& recorded) const;
  Result<Look> with_loss(const Layout& layout, Look look, Day sound_before, const AskSite& ask) const;
  Result<> read_file();
  Result<> raise(const Layout& layout, const Look& look, const std::vector<Row>& with, const AskSite& ask,
                 int looks = 1);
  void note_closes_under_way(const Layout& layout, const Look& look, const Losses& losses,
                             const ClosedDays& days, const AskSite& ask);

  std::filesystem::path path_;
  std::optional<uint32_t> reader_;  // whose key the command has
  uint64_t random_ = 0;             // is drawn with the file
  uint64_t machine_ = 0;            // and this differs too for a copy of the file elsewhere
  std::vector<Seen> shards_ = std::vector<Seen>(kShards);
  std::vector<Change> changes_ = std::vector<Change>(kShards);
  OldSums old_sums_;
};

}  // namespace sidelink::ledger
