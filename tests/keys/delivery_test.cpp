// Editions on their way into a depot, and the settings file, without sockets.
#include <gmock/gmock.h>

#include "base/file.h"
#include "fleet/depot.h"
#include "fleet/settings_file.h"
#include "fleet/sites.h"
#include "support/scratch_folder.h"

namespace sidelink::fleet {
namespace {

using testing::HasSubstr;
using enum wire::Setting;

struct Delivery : testing::Test {
  Delivery() {
    for (uint32_t id = 0; id < 20'000; ++id) list.add(wire::Credential{.id = 2 * id});
  }

  Edition signed_list(uint32_t version, const wire::Fleet& by) const {
    Edition edition = edition_of(list);
    edition.sign(version, by);
    return edition;
  }

  Result<bool> give(const Edition& edition, uint64_t giver = 1, int requests_max = INT_MAX) {
    const auto call = [&](const std::string& request) {
      bytes += request.size();
      return depot.answer(giver, request, now);
    };
    return hand_over(edition, call, [&] { return requests_max-- > 0; });
  }

  Result<SettingsPlan> read(const std::string& text) const {
    return write_file_atomically(folder / kSettingsName, text).and_then([&] {
      return load_settings(folder / kSettingsName);
    });
  }

  ScratchFolder folder;
  SeededEntropy entropy{1};
  wire::Fleet fleet{entropy};
  wire::Trust trust = fleet.trust();
  wire::CredentialList list;
  std::shared_ptr<const Edition> taken;
  Depot depot{{},
              {[this] { return trust; },
               [this](const auto& edition) {
                 taken = edition;
                 return Result<>();
               },
               [] {},
               {},
               [this](const wire::Trust& more) {
                 trust = more;
                 return Result<>();
               }}};
  Instant now{1h};
  size_t bytes = 0;
};

TEST_F(Delivery, SendsOnlyWhatChanged) {
  ASSERT_EQ(give(signed_list(1, fleet)), true);
  list.add(wire::Credential{.id = 7});
  bytes = 0;
  ASSERT_EQ(give(signed_list(2, fleet)), true);
  EXPECT_LT(bytes, taken->bytes() / 10);
  EXPECT_EQ(wire::to_csv(credentials_in(*taken)), wire::to_csv(list));
}

TEST_F(Delivery, GoesOnWhereAnotherGiverBrokeOff) {
  const Edition edition = signed_list(1, fleet);
  ASSERT_EQ(give(edition, 1, 8), false);
  EXPECT_EQ(give(edition, 2), false);
  now += 2s;
  ASSERT_EQ(give(edition, 2), true);
  EXPECT_LT(bytes, edition.bytes() * 101 / 100);
}

TEST_F(Delivery, ThatIsDamagedUnsignedOlderOrForeignChangesNothing) {
  const wire::Fleet old_key = fleet;
  fleet.rotate_key(entropy);
  ASSERT_EQ(give(signed_list(2, fleet)), true) << "it brings the key that signed it";
  trust = fleet.trust();
  const auto before = taken;
  list.add(wire::Credential{.id = 1});
  Edition damaged = signed_list(3, fleet), altered = damaged;
  damaged.chunks[0] = std::make_shared<const Bytes>(100);
  ++altered.head.id.version;
  EXPECT_THAT(give(damaged).error().message, HasSubstr("not as it was signed"));
  EXPECT_THAT(give(altered).error().message, HasSubstr("not signed"));
  EXPECT_THAT(give(signed_list(3, old_key)).error().message, HasSubstr("newest key"));
  EXPECT_THAT(give(signed_list(2, fleet)).error().message, HasSubstr("not newer"));
  EXPECT_THAT(give(signed_list(3, wire::Fleet(entropy))).error().message, HasSubstr("another fleet's"));
  EXPECT_EQ(taken, before);
}

TEST_F(Delivery, OfRecordsAloneTakesOnlyThoseOfTheNewestKey) {
  const auto call = [&](const std::string& request) { return depot.answer(1, request, now); };
  wire::Fleet thief = fleet, backup = fleet;
  fleet.revoke(wire::Role::kCar, 1);
  trust = fleet.trust();
  backup.revoke(wire::Role::kCar, 2);
  backup.rotate_key(entropy);
  ASSERT_TRUE(hand_over_revocations(backup.trust(), call));
  EXPECT_TRUE(trust.revoked(wire::Role::kCar, 1, 0) && trust.revoked(wire::Role::kCar, 2, 0));
  EXPECT_EQ(trust.keys(), fleet.trust().keys());
  trust.catch_up_with(backup.trust());
  thief.revoke(wire::Role::kCar, 3);
  EXPECT_THAT(hand_over_revocations(thief.trust(), call).error().message, HasSubstr("newest key"));
  EXPECT_FALSE(trust.revoked(wire::Role::kCar, 3, 0));
}

// A relay that has no edition.
struct Holder {
  explicit Holder(wire::Trust first) : trust(std::move(first)) {}

  // Gives the bytes that it took.
  size_t visit(Holder& peer) {
    size_t bytes = 0;
    EXPECT_TRUE(depot.merge_records(SiteId{1}, [&](const std::string& request) {
      Result<std::string> reply = peer.depot.answer(1, request, {});
      bytes += request.size() + reply.value_or("").size();
      return reply;
    }));
    return bytes;
  }

  wire::Trust trust;
  Depot depot{{},
              {.trust = [this] { return trust; },
               .take_records =
                   [this](const wire::Trust& more) {
                     trust.catch_up_with(more);
                     return Result<>();
                   }}};
};

constexpr size_t kIdleVisitBytes = 1 + sizeof(wire::Digest);

TEST_F(Delivery, OneVisitMergesTheRevocationsOfTwoFolders) {
  wire::Fleet backup = fleet;
  fleet.revoke(wire::Role::kCar, 1);
  backup.revoke(wire::Role::kCar, 2);
  Holder visitor(fleet.trust()), peer(backup.trust());
  visitor.visit(peer);
  for (const Holder* each : {&visitor, &peer})
    EXPECT_TRUE(each->trust.revoked(wire::Role::kCar, 1, 0) && each->trust.revoked(wire::Role::kCar, 2, 0));
  EXPECT_EQ(visitor.visit(peer), kIdleVisitBytes);
}

TEST_F(Delivery, APeerWhoseDiskWentBackIsGivenItsRevocationsAgain) {
  fleet.revoke(wire::Role::kCar, 1);
  Holder visitor(fleet.trust());
  for (int life = 0; life < 2; ++life) {
    Holder peer(trust);
    visitor.visit(peer);
    EXPECT_TRUE(peer.trust.revoked(wire::Role::kCar, 1, 0));
  }
}

TEST_F(Delivery, AVisitSpreadsNothingFromAKeyThatHasASuccessorAndReadsThatOnlyOnce) {
  wire::Fleet thief = fleet;
  thief.revoke(wire::Role::kCar, 3);
  thief.rotate_key(entropy);
  thief.retire_old_keys();
  fleet.rotate_key(entropy);
  Holder sound(fleet.trust()), fooled(thief.trust());
  sound.visit(fooled);
  fooled.visit(sound);
  EXPECT_EQ(sound.trust.records(), fleet.trust().records());
  EXPECT_EQ(sound.visit(fooled), kIdleVisitBytes);
  EXPECT_EQ(fooled.visit(sound), kIdleVisitBytes);
}

TEST_F(Delivery, AVisitFetchesAnEarlierKeysRevocationUntilThatKeyIsRetired) {
  wire::Fleet backup = fleet;
  backup.revoke(wire::Role::kCar, 3);
  backup.rotate_key(entropy);
  fleet.rotate_key(entropy);
  for (const bool retired : {false, true}) {
    if (retired) fleet.retire_old_keys();
    Holder visitor(fleet.trust()), given_the_file(fleet.trust());
    given_the_file.trust.catch_up_with(backup.trust());
    visitor.visit(given_the_file);
    EXPECT_EQ(visitor.trust.revoked(wire::Role::kCar, 3, 0), !retired);
    EXPECT_EQ(visitor.trust.keys(), fleet.trust().keys());
  }
}

TEST_F(Delivery, OfRecordsSucceedsThoughAnotherGiverWasFirst) {
  fleet.revoke(wire::Role::kCar, 1);
  EXPECT_TRUE(hand_over_revocations(fleet.trust(), [&](const std::string& request) {
    Result<std::string> reply = depot.answer(1, request, now);
    trust = fleet.trust();
    return reply;
  }));
}

TEST_F(Delivery, NoDamagedRequestChangesAnything) {
  const Edition edition = [&] {
    Edition made = edition_of(Part::kSites, {Bytes(100, 1)});
    made.sign(1, fleet);
    return made;
  }();
  const auto call = [&](const std::string& request) {
    for (size_t at = 0; at < request.size(); ++at) {
      std::string flipped = request;
      flipped[at] ^= 0x41;
      for (const std::string& wrong : {flipped, request.substr(0, at)})
        std::ignore = depot.answer(1, wrong, now);
    }
    EXPECT_EQ(taken, nullptr);
    return depot.answer(1, request, now);
  };
  EXPECT_EQ(hand_over(edition, call, [] { return true; }), true);
}

TEST_F(Delivery, NeverLeavesARelayWithAFileWhoseSitesCouldAllBeLostAtOnce) {
  const auto city_of = [](const std::string& metros) {
    wire::City city{.sites = wire::grid_sites(metros.size())};
    for (wire::Site& site : city.sites) site.metro = metros[raw(site.id)];
    return city;
  };
  for (const auto& [own, next] : {std::pair{"a", "aa"}, {"aa", "aaaaa"}, {"aaa", "aaab"}})
    EXPECT_FALSE(check_outgrows_safely(city_of(own), city_of(next))) << own;
  for (const auto& [own, next] : {std::pair{"a", "a"}, {"aaa", "aaaaa"}, {"aab", "aabc"}})
    EXPECT_TRUE(check_outgrows_safely(city_of(own), city_of(next))) << own;
}

TEST_F(Delivery, AStoredEditionWithAnyDamageIsPassedOver) {
  ASSERT_TRUE(save_edition(folder / "kept", edition_of(Part::kSites, {Bytes(100, 1)})));
  const std::string whole = read_file(folder / "kept").value();
  EXPECT_EQ(load_edition(folder / "kept").value()->bytes(), 101);
  for (size_t at = 0; at < whole.size(); at += 7) {
    std::string flipped = whole;
    flipped[at] ^= 1;
    for (const std::string& text : {flipped, whole.substr(0, at)}) {
      ASSERT_TRUE(write_file_atomically(folder / "kept", text));
      EXPECT_FALSE(load_edition(folder / "kept")) << at;
    }
  }
}

TEST_F(Delivery, EachCarGetsItsOwnValueOrElseItsGroupsOrElseTheFleets) {
  std::vector<wire::Settings> wanted(2000, {{kBudgetPercent, 8}});
  std::string vans, trial, singles;
  for (uint32_t car = 0; car + 1 < wanted.size(); car += 2) {
    if (entropy.next() % 3 == 0) {
      vans += fmt::format("\"{}-{}\",", car, car + 1);
      wanted[car][kBudgetPercent] = wanted[car + 1][kBudgetPercent] = 4.5;
    }
    if (entropy.next() % 3 == 0) {
      trial += fmt::format("{},", car);
      wanted[car][kResend] = 1;
    }
    if (entropy.next() % 50 == 0) {
      singles += fmt::format("[[cars]]\nid = {}\nbudget_percent = 2\n", car);
      wanted[car][kBudgetPercent] = 2;
    }
  }
  const auto plan =
      read("budget_percent = 8\n" + singles + "[[groups]]\nname = 'vans'\nbudget_percent = 4.5\ncars = [" +
           vans + "]\n[[groups]]\nname = 'trial'\nresend = true\ncars = [" + trial + "]\n");
  wire::Slips relay;
  for (const Bytes& slip : slips_of(plan.value(), 1, {}, fleet.keys()))
    ASSERT_TRUE(wire::is_signed_slip(slip, trust) && relay.add(slip));
  for (uint32_t id = 0; id < wanted.size(); ++id) {
    wire::Slips car;
    car.add(relay.news_for(CarId{id}, {}).value());
    ASSERT_EQ(car.settings_of(CarId{id}), wanted[id]) << id;
  }
  EXPECT_EQ(relay.settings_of(CarId{UINT32_MAX}), (wire::Settings{{kBudgetPercent, 8}}));
}

TEST_F(Delivery, AFaultInTheSettingsIsNamed) {
  const std::string group = "[[groups]]\nname = 'a'\ncars = ['1-9']\nrepair = true\n";
  for (const auto& [text, cause] : std::map<std::string, std::string>{
           {"budget_percent = -1", "budget_percent"},
           {"repiar = false", "repiar"},
           {"bitrate_mbps = 0.16", "all cars could never pay"},
           {"bitrate_mbps = 0.1", "all cars could never pay"},
           {"bitrate_mbps = 1\n[[cars]]\nid = 4\nbudget_percent = 1", "cars 4 could never pay"},
           {"[[groups]]\nname = 'a'\ncars = ['9-1']", "'9-1' is not"},
           {"[[groups]]\nname = 'a'", "needs its cars"},
           {group + group, "another group has this name"},
           {group + "[[groups]]\nname = 'b'\ncars = [5]\nrepair = false",
            "car 5 has another value from the group \"a\""}})
    EXPECT_THAT(read(text).error().message, HasSubstr(cause));
}

}  // namespace
}  // namespace sidelink::fleet
