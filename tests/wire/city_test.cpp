#include <gmock/gmock.h>

#include "base/file.h"
#include "support/scratch_folder.h"
#include "wire/city_file.h"
#include "wire/neighbours.h"

namespace sidelink::wire {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(City, TheGridJoinsSitesThatTouch) {
  const City city{.sites = grid_sites(7, {59.3, 179.99})};
  EXPECT_THAT(city.sites[0].neighbours, ElementsAre(SiteId{1}, SiteId{3}, SiteId{4}));
  EXPECT_THAT(city.sites[5].neighbours, ElementsAre(SiteId{1}, SiteId{2}, SiteId{4}));
  for (const Site& site : city.sites) {
    EXPECT_EQ(city.find(site.id), &site);
    EXPECT_EQ(city.nearest({site.position->latitude + 0.003, site.position->longitude - 0.007}), site.id);
  }
  EXPECT_EQ(city.find(SiteId{7}), nullptr);
  EXPECT_EQ(City().nearest({}), kNoSite);
}

struct CityFiles : testing::Test {
  CityFiles() {
    fleet.revoke(Role::kCar, 3);
    fleet.rotate_key(entropy);
    city = {4, grid_sites(3, {-33.9, 18.4}), fleet.trust()};
    for (Site& site : city.sites) {
      site.address = loopback_address(7400 + raw(site.id));
      site.query = parse_address("[::1]:80").value();
      entropy.fill(site.key);
    }
    EXPECT_TRUE(save_city(path, city));
  }

  // The error for the file with one piece of text replaced.
  std::string error_with(std::string_view before, std::string_view after) const {
    std::string text = read_file(path).value();
    text.replace(text.find(before), before.size(), after);
    EXPECT_TRUE(write_file_atomically(folder / "edited.toml", text));
    const Result<City> loaded = load_city(folder / "edited.toml");
    return loaded ? "" : loaded.error().message;
  }

  SeededEntropy entropy{1};
  Fleet fleet{entropy};
  City city;
  ScratchFolder folder;
  std::filesystem::path path = folder / "city.toml";
};

TEST_F(CityFiles, ACityReadsBack) {
  const City loaded = load_city(path).value();
  EXPECT_EQ(loaded.version, 4);
  EXPECT_EQ(loaded.sites, city.sites);
  EXPECT_EQ(loaded.trust.keys(), fleet.trust().keys());
  EXPECT_TRUE(loaded.trust.revoked(Role::kCar, 3, 0));
}

TEST_F(CityFiles, MistakesNameTheirLineAndCause) {
  EXPECT_THAT(error_with("format = 1", "format = 2"),
              HasSubstr("edited.toml:2: format: this file is from a later"));
  EXPECT_THAT(error_with("id = 1", "id = 0"), HasSubstr("there is no site 1"));
  EXPECT_THAT(error_with(":7401", ":7400"), HasSubstr("edited.toml:24: sites.address: site 0 has it too"));
  EXPECT_THAT(error_with("[1, 2]", "[0]"),
              HasSubstr("edited.toml:18: sites.neighbours: a site is not its own"));
  EXPECT_THAT(error_with("\nkey = \"", "\nkey = \"AAAA"), HasSubstr("sites.key: must be 32 bytes"));
  EXPECT_THAT(error_with("latitude", "lattitude"), HasSubstr("sites.lattitude: unknown key"));
  EXPECT_THAT(error_with("  \"AAAAAg", "  \"AAAAAw"), HasSubstr("fleet.records: record 2 is out of order"));
}

TEST_F(CityFiles, SecretsReadBackButOnlyFromPrivateFiles) {
  Identity identity = fleet.issue(Role::kRelay, 2, entropy);
  identity.previous_exchange = ExchangeKeys::generate(entropy);
  const auto key_path = folder / "relay.key";
  ASSERT_TRUE(save_identity(key_path, identity));
  EXPECT_EQ(std::filesystem::status(key_path).permissions(), std::filesystem::perms{0600});
  const Identity loaded = load_identity(key_path).value();
  EXPECT_EQ(loaded.credential, identity.credential);
  EXPECT_EQ(loaded.previous_exchange.value().public_key, identity.previous_exchange->public_key);
  std::filesystem::permissions(key_path, std::filesystem::perms{0644});
  EXPECT_THAT(load_identity(key_path).error().message, HasSubstr("chmod 600"));

  identity.signing_secret[0] ^= 1;
  ASSERT_TRUE(save_identity(key_path, identity));
  EXPECT_THAT(load_identity(key_path).error().message,
              HasSubstr("relay.key:5: signing_secret: does not belong"));

  ASSERT_TRUE(save_fleet(key_path, fleet));
  EXPECT_EQ(load_fleet(key_path, city.trust).value().keys().secret, fleet.keys().secret);
  EXPECT_THAT(load_fleet(key_path, Fleet(entropy).trust()).error().message, HasSubstr("not the newest"));
}

TEST(Neighbours, OnAGridAreTheSitesThatTouch) {
  const std::vector<Site> sites = grid_sites(25, {59, 18});
  for (size_t place = 0; place < sites.size(); ++place)
    EXPECT_THAT(sites_next_to(sites, place), testing::UnorderedElementsAreArray(sites[place].neighbours))
        << place;
}

TEST(Neighbours, ACarThatCrossesTheCityMovesOnlyBetweenThem) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SeededEntropy draw(seed);
    const auto metres = [&](uint64_t spread) { return static_cast<double>(draw.next() % spread); };
    City city{.sites = grid_sites(60)};
    for (Site& site : city.sites) {
      const uint64_t spread = draw.next() % 2 == 0 ? 1000 : 6000;  // a dense centre, and suburbs
      site.position = moved({-34, 179.98}, {metres(spread), metres(spread)});
    }
    size_t moves = 0;
    size_t to_neighbours = 0;
    SiteId at = city.sites[0].id;
    for (size_t leg = 1; leg < 10; ++leg) {
      const Offset way = offset_between(*city.sites[leg - 1].position, *city.sites[leg].position);
      for (int metre = 0; metre < way.length(); ++metre) {
        const double part = metre / way.length();
        const SiteId next =
            city.nearest(moved(*city.sites[leg - 1].position, {way.east * part, way.north * part}));
        if (next == at) continue;
        ++moves;
        to_neighbours += std::ranges::count(sites_next_to(city.sites, raw(std::exchange(at, next))), next);
      }
    }
    EXPECT_GT(moves, 9);
    EXPECT_EQ(to_neighbours, moves) << seed;
  }
}

}  // namespace
}  // namespace sidelink::wire
