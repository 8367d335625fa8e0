#include "cli/lacking.h"

#include <absl/strings/strip.h>
#include <fmt/ranges.h>

#include "cli/operator_files.h"
#include "cli/relay_reports.h"
#include "ledger/query/read.h"

namespace sidelink::cli {

using namespace ledger;

Result<> Lacking::go_on_without(const Layout& layout, const AskSite& ask, Filter filter,
                                const std::function<Result<>(const Filter&)>& attempt) {
  for (;;) {
    filter.left_out = shards_;
    Result<> done = attempt(filter);
    if (done || filter.car) return done;
    std::array<Result<>, kShards> probes;
    std::ignore = for_each_shard(filter, kShardThreads, [&](Shard shard) {
      probes[shard] = read_closed_days(layout, shard, ask).map([](const ClosedDays&) {});
      return Result<>();
    });
    ShardSet silent;
    for (size_t shard = 0; shard < kShards; ++shard) silent[shard] = !probes[shard];
    if (silent.none() || (silent | shards_).all()) return done;
    add(silent, std::ranges::find(probes, false, &Result<>::has_value)->error().message);
  }
}

void Lacking::add(const ShardSet& shards, std::string cause) {
  shards_ |= shards;
  cause_ = std::move(cause);
}

std::string Lacking::warning() const {
  constexpr size_t kCarsNamedMax = 10'000;
  if (shards_.none()) return {};
  std::vector<uint32_t> cars;
  const Result<wire::CredentialList> list =
      city_.empty() ? fail("there is none") : load_members_beside(city_);
  if (list) {
    for (const auto& [member, listed] : list->members()) {
      if (member.first == wire::Role::kCar && shards_[shard_of(CarId{member.second})])
        cars.push_back(member.second);
    }
  }
  std::string named = list ? ", in which no listed car is" : "";
  if (!cars.empty()) {
    named = fmt::format(", and so {} {}", cars.size() == 1 ? "car" : "cars",
                        fmt::join(std::span(cars).first(std::min(cars.size(), kCarsNamedMax)), ", "));
  }
  if (cars.size() > kCarsNamedMax) named += fmt::format(" and {} more", cars.size() - kCarsNamedMax);
  return fmt::format("this leaves out {} of the {} shards{}: {}", shards_.count(), kShards, named,
                     std::string(absl::StripPrefix(cause_, "the ledger cannot be sure: ")));
}

std::string name_sites_cut_off(const node::MemberFiles& member) {
  constexpr Duration kPatience = 2s;
  std::vector<uint16_t> sites;
  for (const auto& [site, status] :
       ask_all_relays(QueryClient(*member.city, member.identity, kPatience), *member.city)) {
    if (!status || 2 * status->peers_reachable < status->peers) sites.push_back(raw(site));
  }
  if (sites.empty()) return {};
  return fmt::format(
      "{} {} {} down or cut off. Bytes that were counted there and not yet acknowledged will be billed later",
      sites.size() == 1 ? "site" : "sites", fmt::join(sites, ", "), sites.size() == 1 ? "is" : "are");
}

}  // namespace sidelink::cli
