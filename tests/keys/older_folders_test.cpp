// What is in force when a folder, a list or a car's knowledge is behind.
#include <set>

#include "fleet/fleet_folder.h"
#include "fleet/overwriting.h"
#include "fleet/publishing.h"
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
  fleet::Depot depot({}, {.city_in_use = [] { return fleet::EditionId{1, 1}; }});
  const fleet::DepotCall live = [&](const std::string& request) { return depot.answer(1, request, {}); };
  const fleet::DepotCall refused = [](const std::string&) { return fail("it has expired"); };
  for (const bool other_answers : {false, true}) {
    fleet::Survey survey({{SiteId{0}, other_answers ? live : refused}, {SiteId{1}, refused}},
                         {{SiteId{1}, live}});
    EXPECT_EQ(survey.has_answered(SiteId{1}), !other_answers);
  }
}

TEST_F(KeyCommands, ACarTakesANewFleetKeysCredentialThoughItIsShorter) {
  Identity car = member("car-1");
  const Credential held = car.credential;
  ASSERT_EQ(error_of("rotate fleet"), "");
  const Fleet fleet = load_fleet(folder / "fleet.key", city().trust).value();
  const Bytes renewal = pack_renewal(fleet.renew(held, held.expiry - 24h));
  car.credential = unpack_renewal(renewal, car, fleet.trust()).value();
  EXPECT_FALSE(unpack_renewal(pack_renewal(held), car, fleet.trust()));
}

TEST_F(KeyCommands, RenewingAKeyFileNeverShortensItUnasked) {
  ASSERT_EQ(error_of("enrol car 9 --days 900"), "");
  const WallTime before = member("car-9").credential.expiry;
  ASSERT_EQ(error_of("renew car-9.key"), "");
  EXPECT_GE(member("car-9").credential.expiry, before);
}

TEST_F(KnownBugOfKeys, RevokedKeysThatOnlyALostFolderSignedAreNotSignedAgain) {
  for (const char* home : {"lost", "second"}) make_own_keys(home, 9);
  hand("lost", "fleet.key");
  for (const char* step : {"sign lost.csv --fleet lost", "sign second.csv", "revoke car 9"})
    ASSERT_EQ(error_of(step), "");
  known_bug([&] { EXPECT_NE(error_of("sign lost.csv"), ""); });
}

// The folder sees just what it does in the test above, so it cannot refuse one request and sign the other.
TEST_F(KeyCommands, ANewComputersKeysAreSignedThoughTheyWereMadeBeforeTheOldOnesWereRevoked) {
  for (const char* home : {"new", "old"}) make_own_keys(home, 9);
  for (const char* step : {"sign old.csv", "revoke car 9", "sign new.csv"}) EXPECT_EQ(error_of(step), "");
}

TEST_F(KeyCommands, ARelayThatHasOnlyHeardOfAFinishedRotationStartsAgain) {
  std::filesystem::create_directory(folder / "relay");
  hand("relay", "city.toml");
  const node::MemberConfig config{folder / "relay/city.toml", folder / "relay-0.key", folder / "relay"};
  for (const char* step : {"rotate fleet", "renew", "rotate fleet --finish"}) ASSERT_EQ(error_of(step), "");
  const WallTime now = member("relay-0").credential.expiry;
  ASSERT_TRUE(node::load_member_files(config, Role::kRelay, now));
  node::keep_city(config, city());
  EXPECT_TRUE(node::load_member_files(config, Role::kRelay, now));
}

TEST_F(KeyCommands, ARelayStartsWithAKeyFileFromBetweenTwoRotationsThatItsCityLacks) {
  std::filesystem::create_directory(folder / "relay");
  hand("relay", "city.toml");
  for (const char* step :
       {"rotate fleet", "renew relay-0.key", "rotate fleet", "renew", "rotate fleet --finish"})
    ASSERT_EQ(error_of(step), "");
  const auto starts = [&](WallTime now) {
    const node::MemberConfig config{folder / "relay/city.toml", folder / "relay-0.key", folder / "relay"};
    return node::load_member_files(config, Role::kRelay, now, nullptr,
                                   [&](Trust& own) { own = city().trust; })
        .has_value();
  };
  const WallTime expiry = member("relay-0").credential.expiry;
  EXPECT_TRUE(starts(expiry));
  EXPECT_FALSE(starts(expiry + 48h));
  hand("relay", "city.toml");
  EXPECT_FALSE(starts(expiry));
}

TEST_F(KeyCommands, ASiteIsRetiredBesideOneThatOnlyKeepsTheLedger) {
  std::string text = "id,address,latitude,longitude,serves_cars\n";
  for (int site = 0; site < 5; ++site)
    text += fmt::format("{0},127.0.0.1:740{0},52.5{0},13.4,{1}\n", site, site < 4);
  ASSERT_TRUE(write_file_atomically(folder / "sites.csv", text));
  ASSERT_EQ(error_of("init town --sites sites.csv --cars 0"), "");
  const std::string refusal = error_of("site retire 1 --fleet town");
  EXPECT_TRUE(load_city(folder / "town/city.toml"));
  EXPECT_EQ(refusal, "");
}

TEST_F(KeyCommands, TheCarsOfARetiredSiteStayTogetherOnceItIsRevoked) {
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
  EXPECT_EQ(sites_of_the_convoy(), 1);
}

TEST_F(KeyCommands, ACarIsToldOfLaterSettingsWhateverTheirVersion) {
  const Fleet fleet = load_fleet(folder / "fleet.key", city().trust).value();
  const auto slip = [&](double cap, uint32_t version, WallTime date) {
    return settings_slips({{Setting::kBudgetPercent, cap}}, std::array{CarRange{1, 1}}, version, fleet.keys(),
                          date)[0];
  };
  const WallTime date = fleet::expiry_after(0);
  for (const uint32_t version : {1, 2, 3}) {
    for (const WallTime earlier : {WallTime{}, date - 1s}) {
      Slips of_relay, of_car;
      of_car.add(slip(20, 2, earlier));
      of_relay.add(slip(5, version, date));
      EXPECT_FALSE(of_car.news_for(CarId{1}, of_relay.holdings(1, SiteId{0}, {})));
      ASSERT_TRUE(of_car.add(of_relay.news_for(CarId{1}, of_car.holdings(1, SiteId{0}, {})).value()));
      EXPECT_EQ(of_car.settings_of(CarId{1}), (Settings{{Setting::kBudgetPercent, 5}}));
      EXPECT_EQ(of_car.settings_version(), version);
    }
  }
}

TEST_F(KeyCommands, AParkedCarTakesTheRelaysKeysFromTheListThatBringsANewFleetKey) {
  make_own_keys("parked", 9);
  for (const char* step : {"sign parked.csv", "rotate relay 0-2", "rotate relay 0-2 --finish", "rotate fleet",
                           "renew", "rotate fleet --finish"})
    ASSERT_EQ(error_of(step), "");
  hand("parked", "credentials.csv");
  const node::MemberConfig config{folder / "parked/city.toml", folder / "parked/car.key", folder / "parked"};
  EXPECT_EQ(node::load_member_files(config, Role::kCar, fleet::expiry_after(0)).value().city->sites,
            city().sites);
}

TEST_F(KeyCommands, AKeyFileThatIsShortenedOnPurposeIsListedWithItsNewDate) {
  for (const char* step : {"enrol car 9 --days 900", "renew car-9.key --days 30"})
    ASSERT_EQ(error_of(step), "");
  EXPECT_EQ(load_credential_list(folder / "credentials.csv")->find(Role::kCar, 9)->first_expiry,
            member("car-9").credential.expiry);
}

TEST_F(KeyCommands, TheEarlierFleetKeysAreKeptUntilTheRotationIsFinished) {
  for (const char* step : {"rotate fleet", "revoke car 1", "rotate fleet"}) ASSERT_EQ(error_of(step), "");
  const fleet::EarlierKeys earlier = fleet::load_earlier_keys(folder / "fleet.key");
  EXPECT_EQ(earlier.size(), 2);
  ASSERT_EQ(error_of("revoke car 2"), "");
  Trust of_relay(city().trust.root());
  for (const Bytes& record : fleet::revocations_for({}, city().trust, earlier))
    EXPECT_TRUE(of_relay.apply_revocations(record, Trust::Bearer::kAnyone));
  EXPECT_TRUE(of_relay.revoked(Role::kCar, 1, 0) && of_relay.revoked(Role::kCar, 2, 0));
  EXPECT_EQ(of_relay.keys().size(), 1);
  EXPECT_TRUE(city().trust.extends(of_relay));
  for (const char* step : {"renew", "rotate fleet --finish"}) ASSERT_EQ(error_of(step), "");
  EXPECT_TRUE(fleet::load_earlier_keys(folder / "fleet.key").empty());
}

TEST_F(KeyCommands, ACityKnowsWhichLayoutsItHasHad) {
  std::vector<fleet::Layout> own{fleet::layout_of(city())};
  for (const char* step :
       {"revoke car 1", "rotate relay 1", "revoke car 2", "site retire 2", "revoke car 3"}) {
    ASSERT_EQ(error_of(step), "");
    own.push_back(fleet::layout_of(city()));
  }
  const fleet::CityHistory history(city().history);
  for (const fleet::Layout& each : own) EXPECT_TRUE(history.may_have_had(each));
  EXPECT_FALSE(history.may_have_had({own[1].version, 12345}));
  EXPECT_FALSE(history.may_have_had({own[3].version, own[0].digest}));  // another folder went back to it
}

TEST_F(KeyCommands, ARotationIsNotFinishedWhileTheListLacksARelaysPresentKeys) {
  std::filesystem::create_directory(folder / "backup");
  for (const char* file : {"credentials.csv", "known-keys.csv", "fleet.key"}) hand("backup", file);
  ASSERT_EQ(error_of("rotate relay 1"), "");
  hand("backup", "city.toml");
  for (const char* step : {"rotate fleet --fleet backup", "renew --fleet backup"})
    ASSERT_EQ(error_of(step), "");
  EXPECT_THAT(error_of("rotate fleet --finish --fleet backup"), testing::HasSubstr("shut out relay 1"));
  hand("backup", "relay-1.key");
  for (const char* step : {"renew backup/relay-1.key --fleet backup", "rotate fleet --finish --fleet backup"})
    EXPECT_EQ(error_of(step), "");
}

TEST_F(KeyCommands, ABackupLacksASiteWhoseNumberWasUsedAgain) {
  for (const char* step : {"site retire 2", "revoke relay 2"}) ASSERT_EQ(error_of(step), "");
  const City backup = city();
  const Fleet fleet = load_fleet(folder / "fleet.key", backup.trust).value();
  Slips told;
  told.add(site_slip(backup.retired.at(0), backup.version, fleet.keys()));
  EXPECT_TRUE(fleet::check_has_all(backup, told, {}));
  ASSERT_EQ(error_of("site add 2 --address 127.0.0.1:7499 --position 0.01,0.01"), "");
  told.add(site_slip(*city().find(SiteId{2}), city().version, fleet.keys()));
  EXPECT_FALSE(fleet::check_has_all(backup, told, {}));
  EXPECT_TRUE(fleet::check_has_all(city(), told, {}));
}

TEST_F(KeyCommands, ABackupFromBeforeASitesRevocationLacksTheNextOfItsNumber) {
  const Fleet fleet = load_fleet(folder / "fleet.key", city().trust).value();
  const auto is_whole = [&](const City& backup) {
    Slips told;
    told.add(site_slip(*city().find(SiteId{2}), city().version, fleet.keys()));
    return fleet::check_has_all(backup, told, city().trust.records()).has_value();
  };
  const City live = city();
  for (const char* step : {"rotate relay 2", "rotate relay 2 --finish"}) ASSERT_EQ(error_of(step), "");
  EXPECT_TRUE(is_whole(live)) << "it only has new keys";
  ASSERT_EQ(error_of("site retire 2"), "");
  const City retired = city();
  for (const char* step : {"revoke relay 2", "site add 2 --address 127.0.0.1:7499 --position 0.01,0.01"})
    ASSERT_EQ(error_of(step), "");
  EXPECT_FALSE(is_whole(live));
  EXPECT_FALSE(is_whole(retired));
}

TEST_F(KeyCommands, ALostFoldersLongerCredentialsDoNotReplaceANewKeys) {
  const Fleet old = load_fleet(folder / "fleet.key", city().trust).value();
  CredentialList lost;
  lost.add(old.renew(member("car-1").credential, fleet::expiry_after(900)));
  for (const char* step : {"rotate fleet", "renew", "rotate fleet --finish"}) ASSERT_EQ(error_of(step), "");
  Result<fleet::FleetFolder> backup = fleet::FleetFolder::open(folder.path());
  backup->take_in(lost);
  EXPECT_TRUE(city().trust.issued(backup->credentials().find(Role::kCar, 1)->credential));
}

TEST_F(KeyCommands, ARelayTakesANewKeyFileAfterARevocationHasComeAlone) {
  std::filesystem::create_directory(folder / "relay");
  hand("relay", "city.toml");
  const node::MemberConfig config{folder / "relay/city.toml", folder / "relay-0.key", folder / "relay"};
  node::MemberFiles running = node::load_member_files(config, Role::kRelay, fleet::expiry_after(0)).value();
  for (const char* step : {"rotate relay 0", "revoke car 1"}) ASSERT_EQ(error_of(step), "");
  running.city = node::with_records_of(city(), *running.city);
  const auto next = node::load_member_files(config, Role::kRelay, fleet::expiry_after(0), &running);
  ASSERT_TRUE(next);
  EXPECT_EQ(next->identity.credential, member("relay-0").credential);
  EXPECT_TRUE(next->city->trust.revoked(Role::kCar, 1, 0));
}

TEST_F(KeyCommands, AHistoryThatBeginsAtTheRelaysVersionShowsThatTheyDiffer) {
  fleet::CityHistory history;
  history.note({3, 1});
  EXPECT_FALSE(history.may_have_had({3, 2}));
  EXPECT_TRUE(history.may_have_had({3, 1}));
  EXPECT_TRUE(history.may_have_had({2, 2}));
}

TEST_F(KeyCommands, AFileWithoutAHistoryMayBeEditedBeforeACommandRaisesItsVersion) {
  const City at_relays = city();
  City edited = at_relays;
  edited.history.clear();
  edited.sites[0].domain = "north";
  ASSERT_TRUE(save_city(folder / "city.toml", edited));
  ASSERT_EQ(error_of("revoke car 1"), "");
  EXPECT_TRUE(fleet::check_has_had(city(), at_relays));
}

TEST_F(KeyCommands, AFileWithoutAHistoryMayBeEditedAndSignedBeforeItsVersionIsRaised) {
  ASSERT_EQ(error_of("revoke car 2"), "");
  const City at_relays = city();
  City edited = at_relays;
  edited.history.clear();
  edited.sites[0].domain = "north";
  ASSERT_TRUE(save_city(folder / "city.toml", edited));
  for (const char* step : {"sign-city", "revoke car 1"}) ASSERT_EQ(error_of(step), "");
  EXPECT_TRUE(fleet::check_has_had(city(), at_relays));
  City of_another_folder = at_relays;
  of_another_folder.sites[1].domain = "south";
  sign(of_another_folder, load_fleet(folder / "fleet.key", city().trust).value());
  EXPECT_FALSE(fleet::check_has_had(city(), of_another_folder));
}

struct RelayState {
  City in_use;
  bool tells_layout = false;  // release 0.6.0 tells only a digest of its city
  fleet::EditionId delivered{};
};

RelayState relay_with(const City& city, bool tells_layout, const City& delivered) {
  return {city, tells_layout, {delivered.version, digest_of(delivered)}};
}

RelayState relay_with(const City& city, bool tells_layout) { return relay_with(city, tells_layout, city); }

RelayState relay_with_file(const City& city, bool tells_layout) { return {city, tells_layout}; }

Result<std::string> answer_of(const RelayState& relay, const std::string& request) {
  const City& city = relay.in_use;
  fleet::Edition edition;
  edition.head.id = relay.delivered;
  fleet::Editions held;
  held[raw(fleet::Part::kCity)] = std::make_shared<const fleet::Edition>(edition);
  fleet::Depot::Calls calls;
  calls.trust = [&] { return city.trust; };
  calls.city_in_use = [&] { return fleet::EditionId{city.version, digest_of(city)}; };
  if (relay.tells_layout) calls.layout_in_use = [&] { return fleet::layout_of(city); };
  return fleet::Depot(held, calls).answer(1, request, {});
}

class Lineage : public KeyCommands {
 protected:
  bool is_refused_by(const std::vector<RelayState>& relays) {
    fleet::Depots depots;
    for (const RelayState& relay : relays)
      depots.emplace(static_cast<SiteId>(depots.size()),
                     [&](const std::string& request) { return answer_of(relay, request); });
    const std::optional<City> applied = fleet::Publication::read(folder.path(), false)->city_applied();
    return fleet::Survey(depots, {}, depots.size()).compare_with(city(), applied).city_is_ahead;
  }

  City apply() {
    Result<fleet::Publication> made = fleet::Publication::read(folder.path(), false);
    made->sign({}, {});
    EXPECT_TRUE(made->remember());
    return made->city();
  }

  City signed_copy(City edited) {
    sign(edited, load_fleet(folder / "fleet.key", city().trust).value());
    return edited;
  }

  City of_another_folder() {
    City theirs = city();
    ++theirs.version;
    theirs.sites[0].domain = "north";
    return signed_copy(theirs);
  }

  void write_as_the_last_release(City file) {
    file.history.clear();
    ASSERT_TRUE(save_city(folder / "city.toml", file));
  }

  void run_all(std::initializer_list<const char*> steps) {
    for (const char* step : steps) ASSERT_EQ(error_of(step), "");
  }
};
using KnownBugOfLineage = Lineage;

TEST_F(Lineage, AFolderThatCountedPastRelaysOfTheLastReleaseIsSeenToBeOlder) {
  const City stale = city(), theirs = of_another_folder();
  run_all({"revoke car 1", "revoke car 2"});
  EXPECT_TRUE(is_refused_by({relay_with(theirs, false)}));
  EXPECT_TRUE(is_refused_by({relay_with(stale, true), relay_with(theirs, false)}));
}

TEST_F(Lineage, AFolderThatTheLastReleaseCountedPastTheRelaysIsSeenToBeOlder) {
  const City theirs = of_another_folder();
  run_all({"revoke car 1", "revoke car 2"});
  write_as_the_last_release(city());
  for (const bool tells : {false, true}) EXPECT_TRUE(is_refused_by({relay_with(theirs, tells)}));
  run_all({"sign-city"});
  for (const bool tells : {false, true}) EXPECT_TRUE(is_refused_by({relay_with(theirs, tells)}));
}

TEST_F(Lineage, TheOnlyFolderMayChangeSitesAtRelaysOfEitherRelease) {
  run_all({"revoke car 1", "rotate fleet", "renew", "rotate fleet --finish"});
  const City theirs = city();
  run_all({"revoke car 2"});
  write_as_the_last_release(city());
  for (const bool tells : {false, true}) EXPECT_FALSE(is_refused_by({relay_with(theirs, tells)}));
  write_as_the_last_release(theirs);
  run_all({"revoke car 2", "rotate relay 1", "site retire 2"});
  for (const bool tells : {false, true}) EXPECT_FALSE(is_refused_by({relay_with(theirs, tells)}));
}

TEST_F(Lineage, AFirstEditByHandIsFollowedOnceARelayTellsItsLayout) {
  const City theirs = city();
  for (const uint32_t raised : {0, 1}) {
    City edited = theirs;
    edited.version += raised;
    edited.sites[0].domain = "north";
    write_as_the_last_release(edited);
    run_all({raised == 0 ? "revoke car 1" : "sign-city"});
    EXPECT_FALSE(is_refused_by({relay_with(theirs, false), relay_with(theirs, true)})) << raised;
  }
}

TEST_F(Lineage, RelaysThatWentBackToBeforeTheLastApplyAreFollowed) {
  const City installed = city();
  write_as_the_last_release(of_another_folder());
  run_all({"revoke car 1"});
  apply();
  for (const char* step : {"sign-city", "site retire 2"}) {
    run_all({step});
    for (const bool tells : {false, true})
      EXPECT_FALSE(is_refused_by({relay_with(installed, tells), relay_with_file(installed, tells)})) << step;
  }
}

TEST_F(Lineage, ABackupOfTheCityFileGainsNothingByALaterApplyInItsFolder) {
  const City backup = city();
  write_as_the_last_release(of_another_folder());
  const City theirs = apply();
  write_as_the_last_release(backup);
  run_all({"revoke car 1", "revoke car 2"});
  EXPECT_TRUE(is_refused_by({relay_with(theirs, false)}));
  write_as_the_last_release(city());
  run_all({"sign-city"});
  for (const bool tells : {false, true}) EXPECT_TRUE(is_refused_by({relay_with(theirs, tells)}));
}

TEST_F(Lineage, ARelayThatHasTakenRevocationsAloneIsFollowed) {
  const City delivered = city();
  write_as_the_last_release(delivered);
  run_all({"revoke car 1"});
  City in_use = delivered;
  in_use.trust = city().trust;
  run_all({"site retire 2"});
  EXPECT_FALSE(is_refused_by({relay_with(in_use, false, delivered)}));
  ++in_use.version;
  in_use.sites[0].domain = "north";
  EXPECT_TRUE(is_refused_by({relay_with(in_use, false, delivered)})) << "it has been given a later file";
}

TEST_F(Lineage, AnyNumberOfCommandsMayComeBetweenTwoApplies) {
  City theirs = city();
  write_as_the_last_release(theirs);
  for (const char* change : {"rotate relay 1", "site retire 2"}) {
    for (int i = 0; i < 17; ++i) {
      Result<fleet::FleetFolder> opened = fleet::FleetFolder::open(folder.path());
      ASSERT_TRUE(opened->save());
    }
    run_all({change});
    EXPECT_FALSE(is_refused_by({relay_with(theirs, false)})) << change;
    run_all({"revoke car 1"});
    theirs = apply();
  }
}

TEST_F(Lineage, AFleetThatHasNeverSignedMayEditItsFileFirst) {
  City theirs = city();
  theirs.signature.reset();
  City edited = of_another_folder();
  edited.signature.reset();
  write_as_the_last_release(edited);
  run_all({"sign-city"});
  EXPECT_FALSE(is_refused_by({relay_with_file(theirs, true)}));
  EXPECT_TRUE(is_refused_by({relay_with_file(signed_copy(theirs), true)}));
}

TEST_F(Lineage, ARelayThatWasHandedAnOlderFoldersFileDoesNotVouchForIt) {
  const City theirs = of_another_folder();
  run_all({"revoke car 1", "site add 3 --address 127.0.0.1:7499 --position 0.01,0.01"});
  const City handed = city();
  for (const char* step : {"sign-city", "revoke car 2"}) {
    run_all({step});
    EXPECT_TRUE(is_refused_by({relay_with(theirs, false), relay_with_file(handed, true)})) << step;
  }
}

// A peer of 0.6.0 goes on to the other parts, whatever has become of its city.
TEST_F(Lineage, ARelayTakesNothingElseFromAPeerWhoseCityIsAnOlderFolders) {
  const City own = city(), of_another = of_another_folder();
  run_all({"revoke car 1", "revoke car 2"});
  Result<fleet::Publication> made = fleet::Publication::read(folder.path(), false);
  made->sign({}, {});
  const fleet::Editions& editions = made->editions();
  for (const bool is_older : {true, false}) {
    fleet::Depot::Calls calls;
    calls.trust = [&] { return own.trust; };
    calls.take = [](const auto& edition) -> Result<> {
      if (edition->head.part == fleet::Part::kCity) return fail("refused");
      return {};
    };
    calls.on_change = [] {};
    calls.layout_in_use = [&] { return fleet::layout_of(is_older ? of_another : own); };
    fleet::Depot depot({}, calls);
    const auto give = [&](uint64_t giver, fleet::Part part, int requests_max = 9) {
      const auto call = [&](const std::string& request) { return depot.answer(giver, request, Instant(1h)); };
      return fleet::hand_over(*editions[raw(part)], call, [&] { return requests_max-- > 0; }).value_or(false);
    };
    ASSERT_FALSE(give(1, fleet::Part::kCity, 1));
    EXPECT_FALSE(give(1, fleet::Part::kSites)) << "its city is still on its way";
    ASSERT_FALSE(give(1, fleet::Part::kCity));
    EXPECT_EQ(give(1, fleet::Part::kCredentials), !is_older) << "another refusal may be for want of those";
    EXPECT_TRUE(give(2, fleet::Part::kSites));
  }
}

// The folder is byte for byte a backup that was given this edit, and the relays' version by hand.
TEST_F(KnownBugOfLineage, AnEditThatLeftNoTraceOfTheRelaysFileIsFollowed) {
  const City theirs = city();
  for (const bool signed_before : {false, true}) {
    City edited = theirs;
    edited.sites[0].domain = "north";
    edited.signature.reset();
    write_as_the_last_release(signed_before ? signed_copy(edited) : edited);
    run_all({"sign-city", "revoke car 1"});
    const bool refused = is_refused_by({relay_with(theirs, true)});
    known_bug([&] { EXPECT_FALSE(refused); });
  }
}

// They look like the relays of a newer folder, which 0.6.0 made this one count past.
TEST_F(KnownBugOfLineage, RelaysThatWentBackBeforeThisReleaseAppliedAnythingAreFollowed) {
  const City installed = city();
  write_as_the_last_release(of_another_folder());
  const bool refused = is_refused_by({relay_with(installed, true)});
  known_bug([&] { EXPECT_FALSE(refused); });
}

// To the car, a folder and relays that were put back are like relays that missed the change.
TEST_F(KnownBugOfKeys, ACarGoesBackToASiteOfAFleetThatWasPutBack) {
  const City backup = city();
  const Fleet fleet = load_fleet(folder / "fleet.key", backup.trust).value();
  ASSERT_EQ(error_of("rotate relay 1"), "");
  Slips of_car;
  of_car.add(site_slip(city().sites[1], city().version, fleet.keys()));
  of_car.add(site_slip(backup.sites[1], backup.version, fleet.keys()));
  known_bug([&] { EXPECT_EQ(of_car.laid_over(backup).sites[1].key, backup.sites[1].key); });
}

TEST_F(KeyCommands, SettingsWithoutADateAreSignedAnewAndNeverFollowDatedOnes) {
  const auto publish = [&] {
    Result<fleet::Publication> made = fleet::Publication::read(folder.path(), false);
    made->sign({}, {});
    EXPECT_TRUE(made->remember());
    return *made->editions()[raw(fleet::Part::kSettings)];
  };
  ASSERT_TRUE(write_file_atomically(folder / "settings.toml", "budget_percent = 7\n"));
  const fleet::Edition dated = publish();
  EXPECT_EQ(publish().head.id, dated.head.id);

  // As 0.6.0 applies the next ones.
  ASSERT_TRUE(write_file_atomically(folder / "settings.toml", "budget_percent = 5\n"));
  const Fleet fleet = load_fleet(folder / "fleet.key", city().trust).value();
  const fleet::SettingsPlan plan = fleet::load_settings(folder / "settings.toml").value();
  fleet::Edition undated =
      fleet::edition_of(fleet::Part::kSettings, fleet::slips_of(plan, 2, {}, fleet.keys()));
  undated.sign(2, fleet);
  ASSERT_TRUE(fleet::save_edition(folder / "applied-settings", {undated.head}));

  const auto takes = [&](const std::vector<fleet::Edition>& editions) {
    fleet::Depot depot({}, {[&] { return fleet.trust(); }, [](const auto&) { return Result<>(); }, [] {}});
    const auto call = [&](const std::string& request) { return depot.answer(1, request, Instant(1h)); };
    return std::ranges::all_of(editions, [&](const auto& each) {
      return hand_over(each, call, [] { return true; }).value_or(false);
    });
  };
  std::this_thread::sleep_until(dated.head.expiry_max + 1s);  // dates are in seconds
  const fleet::Edition mended = publish();
  EXPECT_FALSE(takes({dated, undated}));
  EXPECT_TRUE(takes({undated, mended}));
  EXPECT_TRUE(takes({dated, mended}));
  Slips of_car;
  for (const fleet::Edition& each : {dated, mended}) add_slips(each, of_car);
  EXPECT_EQ(of_car.settings_of(CarId{1}), (Settings{{Setting::kBudgetPercent, 5}}));
}

TEST(Survey, WaitsForAsManyRelaysAsAreWanted) {
  fleet::Depot depot({}, {.city_in_use = [] { return fleet::EditionId{1, 1}; }});
  const fleet::DepotCall quick = [&](const std::string& request) { return depot.answer(1, request, {}); };
  const fleet::DepotCall slow = [&](const std::string& request) {
    std::this_thread::sleep_for(600ms);
    return quick(request);
  };
  EXPECT_TRUE(fleet::Survey({{SiteId{0}, quick}, {SiteId{1}, slow}}, {}, 2).has_answered(SiteId{1}));
}

}  // namespace
}  // namespace sidelink::wire
