// Failure domains: where they put a shard's homes, and that a running city can take them on.
#include <gmock/gmock.h>

#include "ledger/city_steps.h"
#include "ledger/whole_reads.h"

namespace sidelink::ledger {
namespace {

using testing::HasSubstr;

wire::City city_of(size_t sites, size_t domains) {
  wire::City city{.sites = wire::grid_sites(sites)};
  for (size_t i = 0; i < sites && domains > 0; ++i)
    city.sites[i].domain = fmt::format("feed-{}", i % domains);
  return city;
}

size_t most_homes_in_a_domain(const Layout& layout, const wire::City& city) {
  size_t most = 0;
  for (size_t shard = 0; shard < kShards; ++shard) {
    std::map<std::string, size_t> homes;
    for (const SiteId home : layout.homes(shard)) most = std::max(most, ++homes[city.find(home)->domain]);
  }
  return most;
}

TEST(Layout, WithoutDomainsTheHomesAreThoseOfTheFirstRelease) {
  const Layout layout(city_of(60, 0));
  uint64_t hash = 0;
  for (size_t shard = 0; shard < kShards; ++shard) {
    for (const SiteId home : layout.homes(shard)) hash = mix(hash ^ raw(home));
  }
  EXPECT_EQ(hash, 0x14bae8b2358683dcU);
  EXPECT_EQ(Layout(city_of(60, 60)).fingerprint(), layout.fingerprint());
}

TEST(Layout, NoDomainHoldsAMajorityAndOneChangeMovesAtMostOneHomeOfAShard) {
  SeededEntropy entropy(1);
  for (int i = 0; i < 100; ++i) {
    const size_t domains = 3 + entropy.next() % 5;
    wire::City city = city_of(9 + entropy.next() % 60, domains);
    ASSERT_EQ(most_homes_in_a_domain(Layout(city), city), 2);
    const Layout before(city);
    const auto site = city.sites.begin() + static_cast<ptrdiff_t>(entropy.next() % city.sites.size());
    const std::string domain = fmt::format("feed-{}", entropy.next() % domains);
    if (i % 3 == 0) site->domain = domain;
    if (i % 3 == 1) city.sites.erase(site);
    if (i % 3 == 2) city.sites.push_back({.id = SiteId{100}, .domain = domain});
    const Layout after(city);
    for (size_t shard = 0; shard < kShards; ++shard)
      ASSERT_LE(
          std::ranges::count_if(after.homes(shard), [&](SiteId id) { return !before.is_home(id, shard); }), 1)
          << i;
  }
}

TEST(Layout, DomainsThatCannotBeKeptApartAreRefused) {
  for (const size_t sites : {3, 5, 60})
    EXPECT_THAT(check_domains(city_of(sites, 2)).error().message, HasSubstr("\"feed-0\" would hold"));
  EXPECT_TRUE(check_domains(city_of(3, 3)).has_value());
}

TEST(Layout, ARunningCityTakesDomainsOnAtOnceAndThenOutlivesOne) {
  wire::City city = city_of(15, 3);
  ModelCity model(15, 1);
  ASSERT_TRUE(settles(model, 5s));
  std::vector<LedgerEntry> entries(2000);
  for (uint32_t car = 0; car < entries.size(); ++car) entries[car] = entry_of(car, 10);
  model.submit(site(0), entries);
  model.run_for(1s);
  ASSERT_GE(most_homes_in_a_domain(Layout(first_sites(15)), city), 4);

  for (auto& [id, node] : model.nodes) {
    node.file.emplace(city);
    ASSERT_TRUE((raw(id) % 2 == 0 ? node.replica->set_plan(*node.file) : model.start(id)).has_value());
  }
  ASSERT_TRUE(settles(model, 5s));
  for (const wire::Site& each : city.sites) {
    if (each.domain == "feed-1") model.stop(each.id);
  }
  EXPECT_EQ(read_entries(Layout(city), {}, model.ask()).value().size(), entries.size());
}

}  // namespace
}  // namespace sidelink::ledger
