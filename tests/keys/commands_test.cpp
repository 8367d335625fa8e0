// The key commands as an operator runs them, judged by who can then complete a handshake.
#include <thread>

#include "keys/key_commands.h"
#include "node/car/common/car_config.h"
#include "node/relay/relay_config.h"
#include "node/service/stored_renewal.h"

namespace sidelink::wire {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST_F(KeyCommands, InitMakesAFleetAndNeverOverwritesOne) {
  EXPECT_EQ(city().sites.size(), 3);
  EXPECT_TRUE(admits(member("car-4"), city()));
  EXPECT_EQ(member("operator-1").credential.role, Role::kOperator);
  EXPECT_THAT(error_of("init ."), HasSubstr("is not empty"));
  EXPECT_THAT(error_of("init other --addresses 0.0.0.0:1"),
              HasSubstr("not an address that cars can send to"));
  EXPECT_THAT(error_of("init other --addresses [::1]:5,[::1]:5"), HasSubstr("twice"));
  EXPECT_THAT(error_of("init other --addresses 127.0.0.1:65535"), HasSubstr("do not fit"));
  EXPECT_FALSE(std::filesystem::exists(folder / "other"));
  ASSERT_EQ(error_of("init --addresses [::1]:5,[::1]:9 --position -33.9,18.4 other"), "");
  EXPECT_EQ(to_string(load_city(folder / "other/city.toml").value().sites.at(1).address), "[::1]:9");
  EXPECT_FALSE(admits(member("other/car-1"), city()));
  EXPECT_THAT(error_of("renew other/car-1.key"), HasSubstr("another fleet's"));
}

TEST_F(KeyCommands, InitTakesSitesFromAFileAndInventsNoPlaces) {
  const auto init = [&](const std::string& text) {
    EXPECT_TRUE(write_file_atomically(folder / "sites.csv", text));
    return error_of("init real --sites sites.csv --cars 30 --radio wlan0");
  };
  const std::string top =
      "ID;Address;Latitude;Longitude;Domain\r\n907;192.0.2.1:7400;59,334;18,063;north\r\n";
  EXPECT_THAT(init(top + "907;192.0.2.2:7400;59.3;18.1"),
              HasSubstr("sites.csv:3: ID: site 907 is listed twice"));
  EXPECT_THAT(init(top + "A1;192.0.2.2:7400;59.3;18.1"), HasSubstr("'A1' is not a number from 0 to 65534"));
  EXPECT_THAT(init(top + "12;192.0.2.2:7400;18.1;59.3"), HasSubstr("swapped"));
  EXPECT_THAT(init("id,address,latitude,longitude,query,query\n1,192.0.2.1:7400,59,18,,\n"),
              HasSubstr("more than one column 'query'"));
  EXPECT_THAT(init(top + "12;192.0.2.2:7400;;18.1"), HasSubstr("sites.csv:3: Latitude"));
  ASSERT_EQ(init(top + "12;192.0.2.2:7400;59.3;18.1"), "");
  const City real = load_city(folder / "real/city.toml").value();
  EXPECT_EQ(real.nearest({59.33, 18.06}), SiteId{907});
  EXPECT_EQ(real.find(SiteId{907})->domain, "north");
  EXPECT_THAT(real.find(SiteId{12})->neighbours, ElementsAre(SiteId{907}));
  EXPECT_EQ(node::load_car_config(folder / "real/car.toml", true).value().direct.interface, "wlan0");
  EXPECT_FALSE(std::filesystem::exists(folder / "real/car-1.toml"));

  ASSERT_EQ(error_of("init bare --addresses 192.0.2.1:7400,192.0.2.2:7400 --position 59.3,18.1"), "");
  const City bare = load_city(folder / "bare/city.toml").value();
  EXPECT_FALSE(bare.sites.at(1).position);
  EXPECT_EQ(bare.nearest({59.3, 18.1}), kNoSite);
}

TEST_F(KeyCommands, TheConfigsThatItWritesLoadAndPairCarsUp) {
  const auto car = [&](int id) {
    return node::load_car_config(folder / fmt::format("car-{}.toml", id), true).value();
  };
  EXPECT_TRUE(car(1).video.autostart);
  EXPECT_EQ(car(4).outputs.at(0).watch, node::Target{CarId{1}});
  EXPECT_THAT(car(1).direct_to, ElementsAre(car(2).direct.bind, car(3).direct.bind, car(4).direct.bind));
  EXPECT_NE(node::load_relay_config(folder / "relay-0.toml").value().member.http,
            node::load_relay_config(folder / "relay-1.toml").value().member.http);
  ASSERT_EQ(error_of("enrol car 5 --radio 'wl\"an'"), "");
  EXPECT_EQ(node::load_car_config(folder / "car.toml", true).value().direct.interface, "wl\"an");
}

TEST_F(KeyCommands, CredentialsExpireAndCanBeRenewed) {
  ASSERT_EQ(error_of("enrol car 7 9-10 --days 2"), "");
  EXPECT_TRUE(admits(member("car-10"), city(), 2));
  EXPECT_FALSE(admits(member("car-10"), city(), 4));
  ASSERT_EQ(error_of("renew car-10.key --days 30"), "");
  EXPECT_TRUE(admits(member("car-10"), city(), 4));
  EXPECT_THAT(error_of("enrol car 8-9"), HasSubstr("car 9 is already enrolled"));
  EXPECT_FALSE(std::filesystem::exists(folder / "car-8.key"));
  EXPECT_THAT(error_of("enrol car 9-x"), HasSubstr("'9-x' is not a number"));
  EXPECT_THAT(error_of("enrol car 0-4294967295"), HasSubstr("at most 100000"));
}

TEST_F(KeyCommands, ARevokedCarStaysOutUntilItHasNewKeys) {
  const Identity stolen = member("car-2");
  ASSERT_EQ(error_of("revoke car 2"), "");
  EXPECT_FALSE(admits(stolen, city()));
  EXPECT_THAT(error_of("renew . --days 200"), HasSubstr("car 2 was revoked"));
  EXPECT_TRUE(admits(member("car-3"), city(), 150));
  ASSERT_EQ(error_of("enrol car 2"), "");
  EXPECT_TRUE(admits(member("car-2"), city()));
  EXPECT_FALSE(admits(stolen, city()));
}

TEST_F(KeyCommands, ACarMakesItsOwnKeysAndIsRenewedWithoutThem) {
  make_own_keys("van", 17);
  const std::string key_file = read_file(folder / "van/car.key").value();
  EXPECT_FALSE(admits(member("van/car"), city()));
  EXPECT_THAT(car_in("van").error().message, HasSubstr("no credential yet"));
  ASSERT_EQ(error_of("sign van.csv --out van/credentials.csv --days 10"), "");
  EXPECT_TRUE(admits(car_in("van").value(), city()));
  EXPECT_THAT(car_in("van", 12).error().message, HasSubstr("put a list from `sidelink renew` at"));
  EXPECT_THAT(error_of("enrol car 17"), HasSubstr("already enrolled"));

  ASSERT_EQ(error_of("renew --days 200"), "");
  hand("van", "credentials.csv");
  EXPECT_TRUE(admits(car_in("van", 12).value(), city(), 150));
  EXPECT_EQ(read_file(folder / "van/car.key").value(), key_file);
}

TEST_F(KeyCommands, SigningRefusesWhatWouldReplaceOrReviveKeys) {
  make_own_keys("van", 17);
  make_own_keys("twin", 17);
  EXPECT_THAT(error_of("sign van.csv twin.csv"), HasSubstr("two requests"));
  EXPECT_THAT(error_of("sign credentials.csv"), HasSubstr("not a request"));
  EXPECT_THAT(error_of("sign van.csv --out credentials.csv"), HasSubstr("own list"));
  EXPECT_THAT(error_of("keygen car 18 van/car.key"), HasSubstr("keys of car 17"));
  ASSERT_EQ(error_of("sign van.csv van.csv"), "");
  EXPECT_THAT(error_of("sign twin.csv"), HasSubstr("revoke it first"));
  ASSERT_EQ(error_of("revoke car 17"), "");
  EXPECT_THAT(error_of("sign van.csv"), HasSubstr("were revoked"));
  ASSERT_EQ(error_of("renew"), "");
  ASSERT_EQ(error_of("sign twin.csv"), "");
  for (const char* home : {"van", "twin"}) hand(home, "credentials.csv");
  EXPECT_TRUE(admits(car_in("twin").value(), city()));
  EXPECT_FALSE(car_in("van"));
}

TEST_F(KeyCommands, RequestsMayBeJoinedAndSavedByASpreadsheet) {
  make_own_keys("a", 20);
  make_own_keys("b", 21);
  const std::string joined = read_file(folder / "a.csv").value() + "\n" + read_file(folder / "b.csv").value();
  std::string saved(kByteOrderMark);
  for (const char letter : joined) saved += letter == '\n' ? "\r\n" : std::string(1, letter);
  ASSERT_TRUE(write_file_atomically(folder / "cut.csv", saved.substr(0, saved.size() - 30)));
  EXPECT_THAT(error_of("sign cut.csv"), HasSubstr("cut.csv:5: credential: it is damaged"));
  ASSERT_TRUE(write_file_atomically(folder / "all.csv", saved));
  ASSERT_EQ(error_of("sign all.csv --out b/credentials.csv"), "");
  EXPECT_TRUE(admits(car_in("b").value(), city()));
}

TEST_F(KeyCommands, AFolderWithoutAListGetsOneFromItsKeyFiles) {
  for (const char* name : {"credentials.csv", "known-keys.csv"}) std::filesystem::remove(folder / name);
  ASSERT_EQ(error_of("renew --days 200"), "");
  const CredentialList list = load_credential_list(folder / "credentials.csv").value();
  EXPECT_EQ(list.members().size(), 3 + 4 + 1);
  EXPECT_EQ(list.find(Role::kCar, 2)->first_expiry, member("car-2").credential.expiry);
  EXPECT_GT(list.find(Role::kCar, 2)->credential.expiry,
            member("car-2").credential.expiry + std::chrono::days(100));
}

TEST_F(KeyCommands, AStoredRenewalOutlivesTheFleetKeyThatTheCarsCityFileKnows) {
  make_own_keys("van", 17);
  ASSERT_EQ(error_of("sign van.csv --out van/credentials.csv"), "");
  ASSERT_EQ(error_of("rotate fleet"), "");
  ASSERT_EQ(error_of("renew --days 1"), "");
  ASSERT_EQ(error_of("rotate fleet --finish"), "");
  EXPECT_FALSE(admits(car_in("van").value(), city()));
  const Credential renewed =
      load_credential_list(folder / "credentials.csv")->find(Role::kCar, 17)->credential;
  ASSERT_TRUE(node::store_renewal(folder / "van", renewed, city().trust));
  EXPECT_EQ(car_in("van").value().credential, renewed);
  std::string of_a_later_format = read_file(folder / "van/renewal").value();
  ++of_a_later_format[0];
  ASSERT_TRUE(write_file_atomically(folder / "van/renewal", of_a_later_format));
  EXPECT_NE(car_in("van").value().credential, renewed);
  ASSERT_TRUE(write_file_atomically(folder / "van/renewal", "damaged"));
  EXPECT_TRUE(car_in("van"));
}

TEST_F(KeyCommands, KeyFilesThatAreRenewedForLessTimeStillTakeTheListThroughARotation) {
  ASSERT_EQ(error_of("renew --days 200"), "");
  ASSERT_EQ(error_of("rotate fleet"), "");
  ASSERT_EQ(error_of("renew . --days 30"), "");
  ASSERT_EQ(error_of("rotate fleet --finish"), "");
  EXPECT_TRUE(admits(member("car-1"), city(), 29));
  EXPECT_FALSE(admits(member("car-1"), city(), 32));
  EXPECT_EQ(error_of("renew"), "");
}

TEST_F(KeyCommands, ManyCarsEachGetTheirOwnKeysAndRenewal) {
  ASSERT_EQ(error_of("enrol car 100-199 --days 2"), "");
  ASSERT_EQ(error_of("revoke car 150"), "");
  EXPECT_THAT(error_of("renew . --days 30"), testing::AllOf(HasSubstr("car-150.key: car 150 was revoked"),
                                                            HasSubstr("Renewed 107 key files")));
  for (uint32_t id = 100; id < 200; ++id) {
    const Identity car = member(fmt::format("car-{}", id));
    EXPECT_EQ(car.credential.id, id);
    EXPECT_EQ(admits(car, city(), 10), id != 150) << id;
  }
}

TEST_F(KeyCommands, RevocationsRunAtOnceAreAllKept) {
  std::vector<std::jthread> operators;
  for (int car = 1; car <= 4; ++car)
    operators.emplace_back([=, this] { EXPECT_EQ(error_of(fmt::format("revoke car {}", car)), ""); });
  operators.clear();
  for (int car = 1; car <= 4; ++car) EXPECT_TRUE(city().trust.revoked(Role::kCar, car, 0));
}

TEST_F(KeyCommands, ARelaysOldKeyWorksUntilTheRotationIsFinished) {
  const City stale = city();
  const Identity old_peer = member("relay-1");
  EXPECT_THAT(error_of("rotate relay 0 --finish"), HasSubstr("no rotation"));
  ASSERT_EQ(error_of("rotate relay 0-1"), "");
  EXPECT_NE(city().sites[0].key, stale.sites[0].key);
  EXPECT_TRUE(admits(member("car-1"), stale));
  EXPECT_TRUE(admits(old_peer, city()));
  EXPECT_THAT(error_of("rotate relay 0"), HasSubstr("in a rotation already"));
  const City during = city();
  ASSERT_EQ(error_of("rotate relay 0-1 --finish"), "");
  EXPECT_FALSE(admits(member("car-1"), stale));
  EXPECT_FALSE(admits(old_peer, city()));
  EXPECT_TRUE(admits(member("relay-1"), during));
  EXPECT_FALSE(city().trust.revoked(Role::kRelay, 0, during.sites[0].key_serial));
}

TEST_F(KeyCommands, AStolenRelayKeyGetsNoOverlap) {
  const City stale = city();
  ASSERT_EQ(error_of("revoke relay 0"), "");
  ASSERT_EQ(error_of("rotate relay 0"), "");
  EXPECT_FALSE(admits(member("car-1"), stale));
  EXPECT_TRUE(admits(member("car-1"), city()));
  EXPECT_FALSE(city().trust.revoked(Role::kRelay, 0, city().sites[0].key_serial));
}

TEST_F(KeyCommands, TheFleetKeyRotatesEvenIfTheCommandDiesHalfWay) {
  std::filesystem::copy(folder / "fleet.key", folder / "before");
  ASSERT_EQ(error_of("rotate fleet"), "");
  std::filesystem::rename(folder / "fleet.key", folder / "fleet.next.key");
  std::filesystem::rename(folder / "before", folder / "fleet.key");

  ASSERT_EQ(error_of("renew car-1.key relay-0.key"), "");
  EXPECT_TRUE(admits(member("car-1"), city()));
  EXPECT_TRUE(admits(member("car-2"), city()));
  ASSERT_EQ(error_of("renew"), "");
  ASSERT_EQ(error_of("rotate fleet --finish"), "");
  EXPECT_TRUE(admits(member("car-1"), city()));
  EXPECT_FALSE(admits(member("car-2"), city()));
  ASSERT_EQ(error_of("renew car-2.key"), "");
  EXPECT_TRUE(admits(member("car-2"), city()));
}

TEST_F(KeyCommands, SitesComeAndGoWithoutLeavingOneAlone) {
  const std::string place = " --address 127.0.0.1:7500 --position 0.02,0 --neighbours ";
  EXPECT_THAT(error_of("site add 7" + place + "2,5"), HasSubstr("there is no site 5"));
  ASSERT_EQ(error_of("site add 7" + place + "2"), "");
  EXPECT_THAT(error_of("site add 8" + place + "2"), HasSubstr("another site is at"));
  EXPECT_THAT(city().sites[2].neighbours, ElementsAre(SiteId{0}, SiteId{1}, SiteId{7}));
  EXPECT_TRUE(admits(member("relay-7"), city()));
  ASSERT_EQ(error_of("site retire 2"), "");
  EXPECT_THAT(city().sites[2].neighbours, ElementsAre(SiteId{0}, SiteId{1}));
  EXPECT_EQ(city().version, 3);
}

}  // namespace
}  // namespace sidelink::wire
