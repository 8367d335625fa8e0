// What is in force when a folder, a list or a car's knowledge is behind.
#include <set>

#include "fleet/survey.h"
#include "keys/key_commands.h"
#include "node/car/links/site_choice.h"
#include "support/known_bug.h"
#include "wire/renewal.h"

namespace sidelink::wire {
namespace {

using Lists = KeyCommands;
using KnownBugOfKeys = KeyCommands;

TEST_F(Lists, ADeliveryLeavesARelayTheNewerLinesOfItsFile) {
  const auto older =
      std::make_shared<CredentialList>(load_credential_list(folder / "credentials.csv").value());
  ASSERT_EQ(error_of("renew --days 200"), "");
  const node::MemberConfig config{folder / "city.toml", folder / "relay-0.key", folder / "data"};
  const WallTime before = older->find(Role::kCar, 1)->credential.expiry;
  const node::MemberFiles running = node::load_member_files(config, Role::kRelay, before).value();
  const node::MemberFiles next =
      node::with_delivery(config, running, {.credentials = older}, city().trust).value();
  EXPECT_GT(next.credentials->find(Role::kCar, 1)->credential.expiry, before);
}

TEST_F(Lists, SitesThatRelaysWouldRefuseAreNotSaved) {
  const auto write_sites = [&](std::string_view domains) {
    std::string text = "id,address,latitude,longitude,domain\n";
    for (size_t site = 0; site < domains.size(); ++site)
      text += fmt::format("{0},127.0.0.1:740{0},52.5{0},13.4,{1}\n", site, domains[site]);
    return write_file_atomically(folder / "sites.csv", text);
  };
  ASSERT_TRUE(write_sites("abcde"));
  ASSERT_EQ(error_of("init town --sites sites.csv --cars 0"), "");
  ASSERT_TRUE(write_sites("aaade"));
  EXPECT_THAT(error_of("site set sites.csv --fleet town"), testing::HasSubstr("relays would refuse"));
}

TEST(Survey, AsksLapsedRelaysOnlyIfNoOtherAnswers) {
  fleet::Depot depot({}, {.city_in_use = [] { return fleet::Stamp{1, 1}; }});
  const fleet::DepotCall live = [&](const std::string& request) { return depot.answer(1, request, {}); };
  const fleet::DepotCall refused = [](const std::string&) { return fail("it has expired"); };
  for (const bool other_answers : {false, true}) {
    fleet::Survey survey({{SiteId{0}, other_answers ? live : refused}, {SiteId{1}, refused}},
                         {{SiteId{1}, live}});
    EXPECT_EQ(survey.has_answered(SiteId{1}), !other_answers);
  }
}

TEST_F(KnownBugOfKeys, ACarTakesANewFleetKeysCredentialThoughItIsShorter) {
  const Credential held = member("car-1").credential;
  ASSERT_EQ(error_of("rotate fleet"), "");
  const Fleet fleet = load_fleet(folder / "fleet.key", city().trust).value();
  const Bytes renewal = pack_renewal(fleet.renew(held, held.expiry - 24h));
  known_bug([&] { EXPECT_TRUE(unpack_renewal(renewal, held, fleet.trust())); });
}

TEST_F(KnownBugOfKeys, RenewingAKeyFileNeverShortensItUnasked) {
  ASSERT_EQ(error_of("enrol car 9 --days 900"), "");
  const WallTime before = member("car-9").credential.expiry;
  ASSERT_EQ(error_of("renew car-9.key"), "");
  known_bug([&] { EXPECT_GE(member("car-9").credential.expiry, before); });
}

TEST_F(KnownBugOfKeys, RevokedKeysThatOnlyALostFolderSignedAreNotSignedAgain) {
  for (const char* home : {"lost", "second"}) make_own_keys(home, 9);
  hand("lost", "fleet.key");
  for (const char* step : {"sign lost.csv --fleet lost", "sign second.csv", "revoke car 9"})
    ASSERT_EQ(error_of(step), "");
  known_bug([&] { EXPECT_NE(error_of("sign lost.csv"), ""); });
}

TEST_F(KnownBugOfKeys, ARelayThatHasOnlyHeardOfAFinishedRotationStartsAgain) {
  std::filesystem::create_directory(folder / "relay");
  hand("relay", "city.toml");
  const node::MemberConfig config{folder / "relay/city.toml", folder / "relay-0.key", folder / "relay"};
  for (const char* step : {"rotate fleet", "renew", "rotate fleet --finish"}) ASSERT_EQ(error_of(step), "");
  const WallTime now = member("relay-0").credential.expiry;
  ASSERT_TRUE(node::load_member_files(config, Role::kRelay, now));
  node::keep_city(config, city());
  known_bug([&] { EXPECT_TRUE(node::load_member_files(config, Role::kRelay, now)); });
}

TEST_F(KnownBugOfKeys, ASiteIsRetiredBesideOneThatOnlyKeepsTheLedger) {
  std::string text = "id,address,latitude,longitude,serves_cars\n";
  for (int site = 0; site < 5; ++site)
    text += fmt::format("{0},127.0.0.1:740{0},52.5{0},13.4,{1}\n", site, site < 4);
  ASSERT_TRUE(write_file_atomically(folder / "sites.csv", text));
  ASSERT_EQ(error_of("init town --sites sites.csv --cars 0"), "");
  const std::string refusal = error_of("site retire 1 --fleet town");
  EXPECT_TRUE(load_city(folder / "town/city.toml"));
  known_bug([&] { EXPECT_EQ(refusal, ""); });
}

TEST_F(KnownBugOfKeys, TheCarsOfARetiredSiteStayTogetherOnceItIsRevoked) {
  const auto sites_of_the_convoy = [&] {
    const City town = load_city(folder / "town/city.toml").value();
    std::set<SiteId> sites;
    for (uint32_t car = 1; car < 9; ++car) sites.insert(node::SiteChoice(CarId{car}, SiteId{0}).site(town));
    return sites.size();
  };
  for (const char* step : {"init town --sites 17 --cars 0", "site retire 0 16 --fleet town"})
    ASSERT_EQ(error_of(step), "");
  ASSERT_EQ(sites_of_the_convoy(), 1);
  ASSERT_EQ(error_of("revoke relay 0 16 --fleet town"), "");
  known_bug([&] { EXPECT_EQ(sites_of_the_convoy(), 1); });
}

TEST_F(KnownBugOfKeys, ACarLearnsTheNewKeysOfRelaysAcrossTown) {
  const Fleet fleet = load_fleet(folder / "fleet.key", city().trust).value();
  Slips of_relay, of_car;
  for (const Site& site : grid_sites(25)) of_relay.add(site_slip(site, 2, fleet.keys()));
  while (const auto slip = of_relay.news_for(CarId{1}, of_car.holdings(1, SiteId{0}, Position{})))
    ASSERT_TRUE(of_car.add(*slip));
  known_bug([&] { EXPECT_TRUE(of_car.sites().contains(SiteId{24})); });
}

TEST_F(KnownBugOfKeys, ACarIsToldOfOtherSettingsUnderTheVersionThatItHolds) {
  const Fleet fleet = load_fleet(folder / "fleet.key", city().trust).value();
  Slips of_relay, of_car;
  for (const auto& [slips, cap] : {std::pair(&of_car, 20), {&of_relay, 5}})
    slips->add(
        settings_slips({{Setting::kBudgetPercent, cap}}, std::array{CarRange{1, 1}}, 2, fleet.keys())[0]);
  known_bug([&] { EXPECT_TRUE(of_relay.news_for(CarId{1}, of_car.holdings(1, SiteId{0}, {}))); });
}

}  // namespace
}  // namespace sidelink::wire
