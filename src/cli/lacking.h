// What a command that reads the ledger has to do without, and how it says so.
#pragma once

#include "ledger/query/query.h"
#include "node/service/member_config.h"

namespace sidelink::cli {

// The shards that too few homes answer for. Their cars are left out, and the rest is done as ever.
class Lacking {
 public:
  // The list beside that city file names the fleet's cars.
  explicit Lacking(std::filesystem::path city = {}) : city_(std::move(city)) {}

  // If the attempt fails, and more shards than before give no answer, it is made again without those.
  Result<> go_on_without(const ledger::Layout& layout, const ledger::AskSite& ask, ledger::Filter filter,
                         const std::function<Result<>(const ledger::Filter&)>& attempt);
  void add(const ledger::ShardSet& shards, std::string cause);

  const ledger::ShardSet& shards() const { return shards_; }
  std::string warning() const;  // empty if nothing is lacking

 private:
  std::filesystem::path city_;
  ledger::ShardSet shards_;
  std::string cause_;
};

// Names the relays whose latest counts may not have reached the ledger, or gives nothing. It asks them all.
std::string name_sites_cut_off(const node::MemberFiles& member);

}  // namespace sidelink::cli
