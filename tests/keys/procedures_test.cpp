// The manual's key procedures let no revoked key back in, and shut no honest member out.
#include <sys/stat.h>

#include <fstream>
#include <thread>

#include "keys/key_commands.h"
#include "ledger/query/standings.h"
#include "node/service/stored_renewal.h"
#include "wire/renewal.h"

namespace sidelink::wire {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

struct Procedures : KeyCommands {
  void run(std::initializer_list<const char*> commands) const {
    for (const char* command : commands) ASSERT_EQ(error_of(command), "") << command;
  }

  CredentialList list() const { return load_credential_list(folder / "credentials.csv").value(); }
  Fleet fleet() const { return load_fleet(folder / "fleet.key", city().trust).value(); }

  // By `expiring`, if relays have seen only the car that holds this.
  std::set<uint32_t> void_cars(const Credential& seen) const {
    const ledger::Standings standings{{CarId{seen.id}, {CarId{seen.id}, seen.serial, seen.expiry}}};
    std::set<uint32_t> cars;
    for (const ledger::ExpiringCar& car : ledger::expiring_cars(list(), standings, city().trust, {}))
      if (car.is_void) cars.insert(raw(car.car));
    return cars;
  }

  void list_as_an_earlier_release_did() const {
    CredentialList bare = list();
    bare.set_records({});
    ASSERT_TRUE(write_file_atomically(folder / "credentials.csv", to_csv(bare)));
    std::filesystem::remove(folder / "known-keys.csv");
  }

  // As an earlier release did, whoever had not been renewed.
  void retire_old_keys() const {
    City changed = city();
    Fleet authority = fleet();
    authority.retire_old_keys();
    changed.trust = authority.trust();
    ASSERT_TRUE(save_city(folder / "city.toml", changed));
  }
};

TEST_F(Procedures, ARevocationVoidsKeysThatWereMadeUnderACityFileThatWasThenDropped) {
  make_own_keys("home", 17);
  make_own_keys("anew", 17);
  std::filesystem::copy(folder / "city.toml", folder / "delivered");
  run({"revoke car 7", "revoke car 8", "sign home.csv"});
  const Credential stolen = list().find(Role::kCar, 17)->credential;
  std::filesystem::rename(folder / "delivered", folder / "city.toml");
  const Trust of_relays = city().trust;

  run({"revoke car 17", "sign anew.csv"});
  EXPECT_TRUE(city().trust.extends(of_relays));
  EXPECT_FALSE(city().trust.issued(stolen));
  EXPECT_TRUE(city().trust.issued(list().find(Role::kCar, 17)->credential));
  EXPECT_TRUE(admits(member("car-1"), city()));
  const uint32_t records = city().trust.revocation_version();
  run({"revoke car 17"});
  EXPECT_EQ(city().trust.revocation_version(), records + 1);
}

TEST_F(Procedures, SoItDoesIfTheListsWentBackTooAndOnlyAKeyFileIsLeft) {
  const std::array names{"city.toml", "credentials.csv", "known-keys.csv"};
  std::filesystem::create_directory(folder / "backup");
  for (const char* name : names) hand("backup", name);
  run({"revoke car 1", "enrol car 1"});
  for (const char* name : names) std::filesystem::rename(folder / "backup" / name, folder / name);
  run({"revoke car 1"});
  EXPECT_FALSE(admits(member("car-1"), city()));
  run({"enrol car 1"});
  EXPECT_TRUE(admits(member("car-1"), city()));
}

TEST_F(Procedures, ARelaysNewKeysReplaceThoseThatWereMadeUnderACityFileThatWasThenDropped) {
  const std::array names{"city.toml", "relay-2.key"};
  std::filesystem::create_directory(folder / "backup");
  for (const char* name : names) hand("backup", name);
  run({"revoke car 7", "revoke car 8", "rotate relay 2"});
  const Credential dropped = list().find(Role::kRelay, 2)->credential;
  for (const char* name : names) std::filesystem::rename(folder / "backup" / name, folder / name);

  run({"rotate relay 2", "rotate relay 2 --finish"});
  EXPECT_EQ(list().find(Role::kRelay, 2)->credential.exchange_key, city().sites[2].key);
  EXPECT_TRUE(city().trust.revoked(Role::kRelay, 2, dropped.serial));
}

TEST_F(Procedures, ASiteThatIsAddedAgainAfterAnUndoCanBeUndoneAgain) {
  const Trust before = city().trust;
  std::filesystem::copy(folder / "city.toml", folder / "kept");
  run({"site add 3 --address 127.0.0.1:7403 --position 0.02,0 --neighbours 2"});
  std::filesystem::rename(folder / "kept", folder / "city.toml");
  for (const char* name : {"relay-3.key", "relay-3.toml"}) std::filesystem::remove(folder / name);
  run({"site add 3 --address 127.0.0.1:7403 --position 0.02,0 --neighbours 2"});
  EXPECT_TRUE(before.extends(city().trust));
  EXPECT_EQ(list().find(Role::kRelay, 3)->credential.exchange_key, city().sites[3].key);
}

TEST_F(Procedures, AListFromASitesDroppedAdditionDoesNotDisplaceItsKeys) {
  std::filesystem::copy(folder / "city.toml", folder / "kept");
  run({"site add 3 --address 127.0.0.1:7403 --position 0.02,0 --neighbours 2"});
  std::filesystem::copy(folder / "credentials.csv", folder / "older");
  std::filesystem::rename(folder / "kept", folder / "city.toml");
  for (const char* name : {"relay-3.key", "relay-3.toml"}) std::filesystem::remove(folder / name);
  run({"site add 3 --address 127.0.0.1:7403 --position 0.02,0 --neighbours 2"});
  const Credential held = list().find(Role::kRelay, 3)->credential;
  std::filesystem::rename(folder / "older", folder / "credentials.csv");

  run({"renew --days 900"});
  const Credential listed = list().find(Role::kRelay, 3)->credential;
  EXPECT_EQ(listed.exchange_key, city().sites[3].key);
  EXPECT_GT(listed.expiry, held.expiry);
}

TEST_F(Procedures, ARelayWhoseFinishedRotationWasDroppedIsToldToBeRevoked) {
  std::filesystem::copy(folder / "city.toml", folder / "kept");
  run({"rotate relay 2", "rotate relay 2 --finish"});
  Trust of_others = city().trust;
  const Credential dropped = member("relay-2").credential;
  std::filesystem::rename(folder / "kept", folder / "city.toml");
  EXPECT_THAT(error_of("rotate relay 2"), HasSubstr("sidelink revoke relay 2"));

  run({"revoke relay 2", "rotate relay 2"});
  EXPECT_EQ(list().find(Role::kRelay, 2)->credential.exchange_key, city().sites[2].key);
  of_others.catch_up_with(city().trust);
  EXPECT_TRUE(of_others.issued(member("relay-2").credential));
  EXPECT_FALSE(of_others.issued(dropped));
}

TEST_F(Procedures, KeysThatWereRevokedLongAgoAreNeverSignedAgain) {
  for (const char* home : {"first", "second", "third"}) make_own_keys(home, 17);
  run({"sign first.csv", "revoke car 17", "sign second.csv", "revoke car 17"});
  EXPECT_THAT(error_of("sign first.csv"), HasSubstr("these keys were revoked"));
  std::filesystem::remove(folder / "credentials.csv");
  EXPECT_THAT(error_of("sign second.csv --new-keys 17"), HasSubstr("these keys were revoked"));
  run({"sign third.csv --out third/credentials.csv"});
  EXPECT_TRUE(admits(car_in("third").value(), city()));
}

TEST_F(Procedures, AFolderThatDoesNotKnowWhichKeysWereRevokedAsks) {
  for (const char* home : {"first", "second", "third"}) make_own_keys(home, 17);
  run({"sign first.csv", "revoke car 17", "sign second.csv", "revoke car 17"});
  std::filesystem::remove(folder / "known-keys.csv");
  EXPECT_THAT(error_of("sign first.csv"), HasSubstr("give --new-keys 17"));
  run({"sign third.csv --new-keys 17", "sign third.csv"});
}

TEST_F(Procedures, KeysThatAnOlderListLackedWhenTheyWereRevokedAreNotSignedUnasked) {
  for (const char* home : {"first", "second"}) make_own_keys(home, 17);
  run({"sign first.csv", "revoke car 17"});
  const std::string older = read_file(folder / "credentials.csv").value();
  run({"sign second.csv"});
  ASSERT_TRUE(write_file_atomically(folder / "credentials.csv", older));
  std::filesystem::remove(folder / "known-keys.csv");
  run({"revoke car 17"});
  EXPECT_THAT(error_of("sign second.csv"), HasSubstr("give --new-keys 17"));
}

TEST_F(Procedures, KeysThatALostListHadAreNotSignedAfterTheirMemberIsRevoked) {
  for (const char* home : {"first", "second"}) make_own_keys(home, 17);
  run({"sign first.csv"});
  std::filesystem::remove(folder / "credentials.csv");
  EXPECT_THAT(error_of("sign second.csv"), HasSubstr("already enrolled with other keys"));
  run({"revoke car 17"});
  EXPECT_THAT(error_of("sign first.csv"), HasSubstr("these keys were revoked"));
}

TEST_F(Procedures, ACarWithItsOwnKeysIsRenewedAfterTheListGaveWayToAnotherFile) {
  for (const auto& [home, car] : {std::pair{"van", 17}, {"bus", 18}}) make_own_keys(home, car);
  run({"sign van.csv", "sign bus.csv --out answer.csv"});
  std::filesystem::rename(folder / "answer.csv", folder / "credentials.csv");
  run({"renew --days 200"});
  hand("van", "credentials.csv");
  const Result<Identity> van = car_in("van", 150);
  EXPECT_TRUE(van && admits(*van, city(), 150));
}

TEST_F(Procedures, AFileThatIsALinkIsChangedWhereItLies) {
  std::filesystem::create_directory(folder / "served");
  for (const std::string name : {"city.toml", "credentials.csv", "fleet.key", "car-1.key"}) {
    std::filesystem::rename(folder / name, folder / "served" / name);
    std::filesystem::create_symlink("served/" + name, folder / name);
  }
  run({"revoke car 2", "rotate fleet", "renew car-1.key --days 200"});
  const Trust trust = load_city(folder / "served/city.toml").value().trust;
  EXPECT_TRUE(trust.revoked(Role::kCar, 2, member("car-2").credential.serial));
  EXPECT_TRUE(load_fleet(folder / "served/fleet.key", trust));
  const Credential renewed = load_identity(folder / "served/car-1.key").value().credential;
  EXPECT_EQ(renewed.issuer, trust.keys().back().number);
  EXPECT_EQ(load_credential_list(folder / "served/credentials.csv")->find(Role::kCar, 1)->credential,
            renewed);
}

TEST_F(Procedures, AListThatWasLostBehindALinkIsMadeAgainThere) {
  std::filesystem::create_directory(folder / "served");
  std::filesystem::remove(folder / "credentials.csv");
  std::filesystem::create_symlink("served/credentials.csv", folder / "credentials.csv");
  run({"renew"});
  EXPECT_TRUE(load_credential_list(folder / "served/credentials.csv"));
}

TEST_F(Procedures, AnotherFleetsListIsNotRemembered) {
  make_own_keys("van", 7);
  run({"sign van.csv", "init other --cars 9", "revoke car 7 --fleet other", "enrol car 7 --fleet other"});
  const std::string right = read_file(folder / "credentials.csv").value();
  ASSERT_TRUE(
      write_file_atomically(folder / "credentials.csv", read_file(folder / "other/credentials.csv").value()));
  std::ignore = error_of("renew");
  ASSERT_TRUE(write_file_atomically(folder / "credentials.csv", right));
  run({"renew", "sign van.csv"});
  EXPECT_EQ(list().members().size(), 3 + 5 + 1);
}

TEST_F(Procedures, ACarThatMissedOneRotationIsStillCalledVoidDuringTheNext) {
  run({"rotate fleet", "renew --days 100", "renew car-1.key --days 110", "rotate fleet --finish",
       "rotate fleet", "renew"});
  EXPECT_THAT(void_cars(member("car-1").credential), ElementsAre(2, 3, 4));
}

TEST_F(Procedures, SignsAnswerReplacesOnlyAnEarlierAnswer) {
  make_own_keys("van", 17);
  run({"revoke car 1", "sign van.csv --out answer.csv", "sign van.csv --out answer.csv"});
  for (const std::string file : {"relay-0.key", "known-keys.csv", "city.toml", "fleet.key"})
    EXPECT_THAT(error_of("sign van.csv --out " + file), HasSubstr("name another file")) << file;
}

TEST_F(Procedures, ARequestMayComeThroughAPipeFromTheFleetsFolder) {
  EXPECT_EQ(error_of(fmt::format("--version >/dev/null && (sleep 0.3; '{0}' keygen car 7 own.key) | "
                                 "timeout 60 '{0}' sign /dev/stdin",
                                 SIDELINK_PROGRAM)),
            "");
}

TEST_F(Procedures, TheRecordThatEndsARotationEndsTheOldKeyOfAnEarlierKeyFile) {
  const auto has_old_key = [&] {
    const auto now = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
    const node::MemberConfig config{folder / "city.toml", folder / "during", folder / "data"};
    return node::load_member_files(config, Role::kRelay, now).value().identity.previous_exchange.has_value();
  };
  for (int rotation = 0; rotation < 2; ++rotation) {
    run({"rotate relay 0"});
    ASSERT_TRUE(save_identity(folder / "during", member("relay-0")));
    EXPECT_TRUE(has_old_key());
    run({"rotate relay 0 --finish"});
    EXPECT_FALSE(has_old_key());
  }
}

TEST_F(Procedures, ACarThatIsParkedThroughARotationNeedsOnlyTheList) {
  make_own_keys("parked", 17);
  make_own_keys("stolen", 18);
  make_own_keys("unsold", 19);
  run({"sign parked.csv --out parked/credentials.csv", "sign stolen.csv --out stolen/credentials.csv",
       "revoke car 18", "revoke car 1000-9000", "rotate fleet", "renew --days 200", "rotate fleet --finish",
       "sign unsold.csv --out unsold/credentials.csv --days 200"});
  for (const char* home : {"parked", "stolen"}) hand(home, "credentials.csv");
  for (const int days_later : {0, 150}) {
    for (const char* home : {"parked", "unsold"}) {
      const Result<Identity> car = car_in(home, days_later);
      EXPECT_TRUE(car && admits(*car, city(), days_later)) << home << ' ' << days_later;
    }
  }
  EXPECT_FALSE(car_in("stolen"));
}

TEST_F(Procedures, ACarThatLivesOnItsRenewalWaitsForASlowDisk) {
  make_own_keys("van", 17);
  run({"sign van.csv --out van/credentials.csv", "renew --days 200"});
  ASSERT_TRUE(node::store_renewal(folder / "van", list().find(Role::kCar, 17)->credential, city().trust));
  const std::filesystem::path file = folder / "van/renewal";
  const std::string stored = read_file(file).value();
  std::filesystem::remove(file);
  ASSERT_EQ(mkfifo(file.c_str(), 0600), 0);
  const std::jthread disk([&] {
    std::ofstream pipe(file);
    std::this_thread::sleep_for(3s);
    pipe << stored;
  });
  EXPECT_TRUE(car_in("van", 150));
}

TEST_F(Procedures, ARenewalThatIsReadLateIsTakenInByACarWhoseFilesPredateARotation) {
  make_own_keys("van", 17);
  run({"sign van.csv --out van/credentials.csv", "rotate fleet", "renew .", "renew",
       "rotate fleet --finish"});
  const Credential renewed = list().find(Role::kCar, 17)->credential;
  ASSERT_TRUE(node::store_renewal(folder / "van", renewed, city().trust));
  const std::filesystem::path file = folder / "van/renewal";
  const std::string stored = read_file(file).value();
  std::filesystem::remove(file);
  ASSERT_EQ(mkfifo(file.c_str(), 0600), 0);

  const node::MemberConfig config{folder / "van/city.toml", folder / "van/car.key", folder / "van"};
  const auto now = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  const node::MemberFiles started = node::load_member_files(config, Role::kCar, now).value();
  EXPECT_FALSE(admits(started.identity, city()));
  std::ofstream(file) << stored;
  ASSERT_TRUE(started.late_renewal.valid());
  started.late_renewal.wait();
  const node::MemberFiles reloaded = node::load_member_files(config, Role::kCar, now, &started).value();
  EXPECT_EQ(reloaded.identity.credential, renewed);
  EXPECT_TRUE(reloaded.city->trust.accepts(renewed, now));
  EXPECT_FALSE(reloaded.late_renewal.valid());
}

TEST_F(Procedures, ARenewalThatCouldNotBeReadIsNotGivenUp) {
  make_own_keys("van", 17);
  run({"sign van.csv --out van/credentials.csv", "renew --days 200"});
  const Credential renewed = list().find(Role::kCar, 17)->credential;
  const node::MemberConfig config{folder / "van/city.toml", folder / "van/car.key", folder / "van"};
  const auto now = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  const auto load = [&](const node::MemberFiles* running) {
    node::MemberFiles files = node::load_member_files(config, Role::kCar, now, running).value();
    if (files.late_renewal.valid()) files.late_renewal.wait();
    return files;
  };
  const std::filesystem::path file = folder / "van/renewal";
  std::filesystem::create_directory(file);
  EXPECT_THAT(car_in("van", 150).error().message, testing::StartsWith(file.string()));
  const node::MemberFiles started = load(nullptr);
  ASSERT_TRUE(started.late_renewal.valid());
  std::filesystem::remove(file);
  ASSERT_TRUE(node::store_renewal(folder / "van", renewed, city().trust));
  const node::MemberFiles first = load(&started), second = load(&first);
  EXPECT_EQ(second.identity.credential, renewed);

  std::filesystem::remove(file);
  std::filesystem::create_directory(file);
  EXPECT_EQ(load(&second).identity.credential, renewed) << "a failed read must not bring the old one back";
}

TEST_F(Procedures, AListWithoutTheNewKeyAsksForTheCityFile) {
  make_own_keys("van", 17);
  run({"rotate fleet", "sign van.csv"});
  CredentialList bare;
  bare.add(*list().find(Role::kCar, 17));
  ASSERT_TRUE(write_file_atomically(folder / "van/credentials.csv", to_csv(bare)));
  EXPECT_THAT(car_in("van").error().message, HasSubstr("copy the newest city file too"));
}

TEST_F(Procedures, AKeyFileFromAFleetKeyThatTheCarDoesNotKnowAsksForTheList) {
  make_own_keys("van", 17);
  run({"rotate fleet", "renew car-1.key"});
  std::filesystem::copy(folder / "car-1.key", folder / "van/car.key",
                        std::filesystem::copy_options::overwrite_existing);
  EXPECT_THAT(car_in("van").error().message, HasSubstr("van/credentials.csv"));
  hand("van", "credentials.csv");
  EXPECT_TRUE(car_in("van"));
}

TEST_F(Procedures, ACarThatMissedARotationWhichAnEarlierReleaseBeganIsCalledVoid) {
  run({"rotate fleet", "renew --days 100", "renew car-1.key --days 110"});
  list_as_an_earlier_release_did();
  run({"rotate fleet --finish"});
  EXPECT_THAT(void_cars(member("car-1").credential), ElementsAre(2, 3, 4));
}

TEST_F(Procedures, ACarThatCameThroughAnEarlierReleasesRotationIsNotCalledVoid) {
  run({"rotate fleet", "renew . --days 100", "rotate fleet --finish", "renew --days 130"});
  list_as_an_earlier_release_did();
  run({"renew --days 160"});
  EXPECT_EQ(void_cars(member("car-1").credential).count(1), 0);
}

TEST_F(Procedures, ARevocationVoidsKeysThatAFolderFromABackupNeverSaw) {
  make_own_keys("backup", 17);
  const std::array names{"city.toml", "credentials.csv", "known-keys.csv"};
  for (const char* name : names) hand("backup", name);
  run({"revoke car 7", "sign backup.csv"});
  const Credential stolen = list().find(Role::kCar, 17)->credential;
  for (const char* name : names) std::filesystem::rename(folder / "backup" / name, folder / name);
  run({"revoke car 17"});
  EXPECT_FALSE(city().trust.issued(stolen));
}

TEST_F(Procedures, SoItDoesIfThoseKeysFollowedTheMembersOwnRevocations) {
  make_own_keys("backup", 17);
  const std::array names{"city.toml", "credentials.csv", "known-keys.csv"};
  for (const char* name : names) hand("backup", name);
  run({"revoke car 17", "revoke car 17", "sign backup.csv --new-keys 17"});
  const Credential stolen = list().find(Role::kCar, 17)->credential;
  for (const char* name : names) std::filesystem::rename(folder / "backup" / name, folder / name);
  run({"revoke car 17"});
  EXPECT_FALSE(city().trust.issued(stolen));
}

TEST_F(Procedures, AFolderFromABackupThatSignsRevokedKeysAgainBringsNoneBack) {
  make_own_keys("backup", 17);
  const std::array names{"city.toml", "credentials.csv", "known-keys.csv"};
  for (const char* name : names) hand("backup", name);
  run({"sign backup.csv", "revoke car 17"});
  const Trust of_relays = city().trust;
  for (const char* name : names) std::filesystem::rename(folder / "backup" / name, folder / name);
  run({"revoke car 7", "revoke car 8", "sign backup.csv"});
  EXPECT_FALSE(of_relays.issued(list().find(Role::kCar, 17)->credential));
}

TEST_F(Procedures, ACarThatMissedARotationWhichAnEarlierReleaseFinishedIsCalledUnknown) {
  run({"rotate fleet", "renew --days 100", "rotate fleet --finish"});
  list_as_an_earlier_release_did();
  run({"renew --days 130"});
  const Credential held = member("car-1").credential;
  ledger::Standings standings{{CarId{1}, {CarId{1}, held.serial, held.expiry}}};
  const auto first = [&] { return ledger::expiring_cars(list(), standings, city().trust, {}).at(0); };
  EXPECT_TRUE(first().car == CarId{1} && first().key_unknown);
  standings.at(CarId{1}).by_later_key = {1, held.expiry};
  EXPECT_NE(first().car, CarId{1}) << "a relay has seen it use the new key";
}

TEST_F(Procedures, AKeyFileBehindALinkThatCannotBeWrittenHoldsUpNoOther) {
  // Its name leaves no room for that of a draft beside it.
  const std::filesystem::path far = folder / "secrets" / std::string(250, 'k');
  std::filesystem::create_directory(far.parent_path());
  std::filesystem::rename(folder / "car-1.key", far);
  std::filesystem::create_symlink(far, folder / "car-1.key");
  const WallTime before = member("car-2").credential.expiry;
  EXPECT_THAT(error_of("renew . --days 200"), HasSubstr("key files not renewed: 1"));
  EXPECT_GT(member("car-2").credential.expiry, before);
  run({"revoke car 3"});
}

TEST_F(Procedures, ARotationDoesNotFinishWhileItWouldShutMembersOut) {
  run({"rotate fleet", "renew relay-0.key relay-1.key relay-2.key car-1.key operator-1.key", "revoke car 3"});
  EXPECT_THAT(error_of("rotate fleet --finish"), HasSubstr("would shut out car 2, car 4, whose"));
  EXPECT_TRUE(admits(member("car-2"), city()));
}

TEST_F(Procedures, KeyFilesAreRenewedAndListedAfterARotation) {
  run({"rotate fleet", "renew", "rotate fleet --finish"});
  for (const char* name : {"credentials.csv", "known-keys.csv"}) std::filesystem::remove(folder / name);
  run({"renew"});
  EXPECT_EQ(list().members().size(), 3 + 4 + 1);
  run({"renew ."});
  EXPECT_TRUE(admits(member("car-2"), city()));
}

TEST_F(Procedures, AFleetThatAnEarlierReleaseVoidedIsRenewed) {
  make_own_keys("van", 17);
  run({"sign van.csv", "rotate fleet"});
  retire_old_keys();
  run({"sign van.csv --out van/credentials.csv"});
  const Result<Identity> van = car_in("van");
  EXPECT_TRUE(van && admits(*van, city()));
  run({"renew"});
  EXPECT_TRUE(city().trust.issued(list().find(Role::kCar, 2)->credential));
}

TEST_F(Procedures, WhatAStolenFleetKeySignedIsNotRenewedOnceThatKeyIsRetired) {
  SystemEntropy entropy;
  const Fleet stolen = fleet();
  std::filesystem::create_directory(folder / "inbox");
  for (const uint32_t id : {2, 50})
    ASSERT_TRUE(
        save_identity(folder / fmt::format("inbox/car-{}.key", id), stolen.issue(Role::kCar, id, entropy)));
  run({"rotate fleet", "renew", "rotate fleet --finish"});
  EXPECT_THAT(error_of("renew inbox"), AllOf(HasSubstr("retired"), HasSubstr("key files not renewed: 2")));
}

TEST_F(Procedures, KeyFilesThatTheListLacksAreListedByTheNextCommand) {
  const std::string before = read_file(folder / "credentials.csv").value();
  run({"enrol car 5-9"});
  ASSERT_TRUE(write_file_atomically(folder / "credentials.csv", before));
  std::filesystem::remove(folder / "known-keys.csv");
  run({"renew --days 200"});
  EXPECT_EQ(list().members().size(), 3 + 9 + 1);
}

TEST_F(Procedures, AKeyFileThatIsReplacedStaysReadableByItsService) {
  const uid_t owner = geteuid() == 0 ? 65534 : geteuid();
  for (const auto& [name, command] :
       {std::pair{"car-1.key", "renew car-1.key"}, {"relay-0.key", "rotate relay 0"}}) {
    const std::filesystem::path file = folder / name;
    ASSERT_EQ(chown(file.c_str(), owner, getegid()), 0);
    ASSERT_EQ(chmod(file.c_str(), 0640), 0);
    run({command});
    struct stat is {};
    ASSERT_EQ(stat(file.c_str(), &is), 0);
    EXPECT_EQ(is.st_uid, owner) << name;
    EXPECT_EQ(is.st_mode & ALLPERMS, 0640) << name;
  }
}

TEST_F(Procedures, TwoKeygensAtOnceAskForTheSameKeys) {
  for (int trial = 0; trial < 20; ++trial) {
    const std::string keygen = fmt::format("keygen car 7 {}.key", trial);
    ASSERT_EQ(error_of(fmt::format("--version >/dev/null && {{ '{0}' {1} >a.csv & '{0}' {1} >b.csv; wait; }}",
                                   SIDELINK_PROGRAM, keygen)),
              "");
    ASSERT_EQ(read_file(folder / "a.csv").value(), read_file(folder / "b.csv").value());
  }
}

TEST_F(Procedures, NoCommandWritesACityThatRelaysRefuse) {
  const auto init = [&](const std::string& name) {
    std::string text = "id,address,latitude,longitude,domain\n";
    for (size_t site = 0; site < name.size(); ++site)
      text += fmt::format("{0},127.0.0.1:740{0},59.3{0},18.0{1},{2}\n", site, site % 2, name[site]);
    EXPECT_TRUE(write_file_atomically(folder / "sites.csv", text));
    return error_of("init " + name + " --sites sites.csv");
  };
  EXPECT_THAT(init("aaabbb"), HasSubstr("relays would refuse that city: the failure domain"));
  EXPECT_TRUE(std::filesystem::is_empty(folder / "aaabbb"));
  ASSERT_EQ(init("aaabbc"), "");
  EXPECT_THAT(error_of("site retire 5 --fleet aaabbc"), HasSubstr("relays would refuse that city"));
  EXPECT_EQ(load_city(folder / "aaabbc/city.toml").value().sites.size(), 6);
}

struct Interruption {
  const char* before;
  const char* command;

  friend std::ostream& operator<<(std::ostream& out, const Interruption& each) { return out << each.command; }
};

struct Interrupted : Procedures, testing::WithParamInterface<Interruption> {
  void expect_whole_folder() const {
    const CredentialList listed = list();
    for (const auto& entry : std::filesystem::directory_iterator(folder.path())) {
      const std::string name = entry.path().filename();
      EXPECT_TRUE(!name.starts_with('.') && name.find("key.draft") == std::string::npos) << name;
      if (!name.ends_with(".key") || name == "fleet.key") continue;
      const Credential own = load_identity(entry.path()).value().credential;
      const Listed* line = listed.find(own.role, own.id);
      EXPECT_TRUE(line != nullptr && same_keys(line->credential, own)) << name;
    }
    const City now = city();
    for (const Site& site : now.sites) {
      const Identity relay = member(fmt::format("relay-{}", raw(site.id)));
      EXPECT_EQ(relay.credential.exchange_key, site.key);
      EXPECT_FALSE(now.trust.revoked(Role::kRelay, raw(site.id), 0) && relay.previous_exchange)
          << raw(site.id);
    }
  }
};

// The command is killed, or finds the disk full, at each of its writes in turn.
void after_each_interruption(
    const std::filesystem::path& folder, const char* command, const std::function<void()>& check,
    const std::function<void()>& before = [] {}) {
  const ScratchFolder first;
  std::filesystem::copy(folder, first.path());
  size_t interruptions = 0;
  for (const char* fault : {"/^rename:signal=KILL", "fsync:signal=KILL", "fsync:error=ENOSPC"}) {
    for (int when = 1;; ++when, ++interruptions) {
      std::filesystem::remove_all(folder);
      std::filesystem::copy(first.path(), folder);
      const std::string traced = fmt::format(
          "cd '{}' && ASAN_OPTIONS=detect_leaks=0 strace -f -o /dev/null -e inject={}:when={} '{}' {}",
          folder.string(), fault, when, SIDELINK_PROGRAM, command);
      before();
      if (std::system(("exec >/dev/null 2>&1; " + traced).c_str()) == 0) break;
      ASSERT_LT(when, 40) << traced;
      SCOPED_TRACE(traced);
      check();
    }
  }
  EXPECT_GE(interruptions, 3);
}

TEST_F(Procedures, AnInterruptedRenewalOfKeyFilesChangesThemAllWithTheListOrNone) {
  after_each_interruption(folder.path(), "renew car-1.key car-2.key --days 200", [&] {
    run({"enrol car 9"});
    const WallTime listed = list().find(Role::kCar, 1)->credential.expiry;
    for (const char* car : {"car-1", "car-2"})
      EXPECT_LT(std::chrono::abs(member(car).credential.expiry - listed), 24h) << car;
  });
}

TEST_F(Procedures, AKeyFileElsewhereNeverOutlastsTheList) {
  const ScratchFolder elsewhere;
  const auto put_back = [&] {
    std::filesystem::copy(folder / "car-1.key", elsewhere / "car-1.key",
                          std::filesystem::copy_options::overwrite_existing);
  };
  const std::string command = fmt::format("renew '{}' --days 200", elsewhere.path().string());
  after_each_interruption(
      folder.path(), command.c_str(),
      [&] {
        run({"enrol car 9"});
        EXPECT_LE(load_identity(elsewhere / "car-1.key").value().credential.expiry,
                  list().find(Role::kCar, 1)->credential.expiry);
      },
      put_back);
}

TEST_P(Interrupted, ACommandThatIsRunAgainLeavesTheFolderWhole) {
  run({GetParam().before});
  after_each_interruption(folder.path(), GetParam().command, [&] {
    SCOPED_TRACE(error_of(GetParam().command));
    expect_whole_folder();
  });
}

INSTANTIATE_TEST_SUITE_P(
    KeyCommands, Interrupted,
    testing::Values(Interruption{"renew", "enrol car 5"}, Interruption{"revoke car 1", "enrol car 1"},
                    Interruption{"renew", "revoke car 1"}, Interruption{"renew", "rotate relay 0-1"},
                    Interruption{"rotate relay 0-1", "rotate relay 0-1 --finish"},
                    Interruption{"renew", "rotate fleet"}, Interruption{"renew", "renew car-1.key"},
                    Interruption{"renew", "site add 5 --address 127.0.0.1:7405 --position 0.1,0.1"}));

}  // namespace
}  // namespace sidelink::wire
