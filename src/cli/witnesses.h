// What this machine has seen of the ledger, and which no relay's disk can take with it.
#pragma once

#include "ledger/billing/stamps_seen.h"
#include "wire/credential.h"

namespace sidelink::cli {

// A city file that is reached through links has these beside each link, and beside the file itself. Either
// may be what the next command names.
struct Witnesses {
  std::vector<std::filesystem::path> archives;  // their folders
  std::vector<std::filesystem::path> stamps;    // see ledger/billing/stamps_seen.h
  std::optional<uint32_t> reader;               // if the command has a reader's key

  // Fails if the relays lack a statement of those days that is in an archive.
  Result<> check_archives(const ledger::Layout& layout, const ledger::Filter& filter,
                          const ledger::AskSite& ask) const;
};
Witnesses witnesses_of(const std::filesystem::path& city_file, const wire::Credential& asker);

// For a reading that can do without a shard, and so waits only a moment for one that is moving.
ledger::Layout for_a_glance(ledger::Layout layout);

// One command's use of this machine's stamps, for the shards and days of a filter. The calls fail if the
// relays cannot be read.
class Witness {
 public:
  Witness(const Witnesses& witnesses, ledger::Layout layout, ledger::Filter filter);

  Result<> look(const ledger::AskSite& ask);
  Result<> look_to_stamp(const ledger::AskSite& ask);
  Result<> stamp(const ledger::AskSite& ask);           // what that has seen, also if it then failed
  const Result<>& stamped() const { return stamped_; }  // whether it could keep its stamps
  // Empty if no look has put those days in doubt. The second passes over shards whose every open day the
  // ledger doubts by itself.
  std::string warning() const { return warning(false); }
  std::string unrecorded_warning() const { return warning(true); }
  std::vector<ledger::Row> unrecorded_losses() const;

  // Records in the ledger each loss that it finds, for good.
  Result<> give_up_missing_stamps(const ledger::AskSite& ask);
  // The same for a reader's key, once an operator has recorded those losses and named that day.
  Result<> follow_the_operator(Day last, const ledger::AskSite& ask);

 private:
  using Looks = std::vector<ledger::StampsSeen::Look>;
  struct File {
    std::filesystem::path path;
    Result<ledger::StampsSeen> seen;
    std::map<ledger::Shard, ledger::Losses> lost{};  // as far as it touches those days
    ledger::ShardSet on_record{};
    bool shows_a_loss = false;  // of any day
    bool overtaken = false;     // saving it has shown one, beside another command's stamps
    std::optional<Looks> to_stamp{};
  };
  using Stamping = std::function<Result<>(ledger::StampsSeen&, const ledger::StampsSeen::Look&)>;

  std::string warning(bool only_unrecorded) const;
  Result<Looks> look(File& file, const ledger::AskSite& ask, bool for_a_stamp = true) const;
  Result<> stamp(File& file, const Looks& looks, const Stamping& stamping, const ledger::AskSite& ask) const;
  Result<> stamp_every_shard(const ledger::AskSite& ask, const Stamping& stamping);

  const ledger::Layout layout_;
  const ledger::Layout elsewhere_;  // for one car's look at the other shards
  const ledger::Filter filter_;
  const std::optional<uint32_t> reader_;
  std::vector<File> files_;
  Result<> stamped_;
};

}  // namespace sidelink::cli
