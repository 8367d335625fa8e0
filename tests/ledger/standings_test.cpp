// Which cars the city believes to be near the end of their credentials.
#include "ledger/query/standings.h"

#include <gmock/gmock.h>

#include "ledger/model_city.h"
#include "wire/fleet.h"

namespace sidelink::ledger {
namespace {

WallTime day(int number) { return WallTime{std::chrono::days(20'000 + number)}; }

TEST(Standings, TheNewestReportWinsWhicheverRelayTookItAndAddsNothingToABill) {
  ModelCity city(5, 1);
  ASSERT_TRUE(city.run_until([&] { return city.all_ready(); }, 1s));
  const auto hour = [](int number) { return std::chrono::floor<std::chrono::hours>(day(number)); };
  const CarStanding older{CarId{7}, 0, day(90), Version{0x000400}, hour(0)};
  const CarStanding newer{CarId{7}, 0, day(150), Version{0x000301}, hour(60)};
  for (const auto& [at, standing] : {std::pair{1, newer}, std::pair{3, older}}) {
    const Ticket ticket = city.submit(site(at), {to_entry(standing)});
    ASSERT_TRUE(city.run_until([&] { return city.saved(ticket); }, 1s));
  }
  city.stop(site(1));
  const Layout layout(first_sites(5));
  EXPECT_EQ(read_standings(layout, city.ask()).value(), (Standings{{CarId{7}, newer}}));
  EXPECT_THAT(read_bill(layout, {}, {}, city.ask()).value(), testing::IsEmpty());
}

TEST(Standings, ACarIsExpiringUntilItHasTakenItsRenewal) {
  SeededEntropy entropy(1);
  wire::Fleet fleet(entropy);
  wire::CredentialList list;
  for (const uint32_t id : {1, 2, 3, 4}) {
    const wire::Credential first = fleet.issue(wire::Role::kCar, id, entropy, day(10)).credential;
    list.add(first);
    if (id != 3) list.add(fleet.renew(first, day(100)));
  }
  fleet.revoke(wire::Role::kCar, 4);
  const Standings standings{{CarId{1}, {CarId{1}, 0, day(100)}}, {CarId{9}, {CarId{9}, 0, day(5)}}};
  std::vector<std::pair<uint32_t, bool>> found;
  for (const ExpiringCar& car : expiring_cars(list, standings, fleet.trust(), day(14)))
    found.emplace_back(raw(car.car), car.renewal.has_value());
  EXPECT_EQ(found, (decltype(found){{9, false}, {2, true}, {3, false}}));
}

TEST(Standings, ACarThatMissedARotationOfTheFleetsKeyIsListedWhateverItsDate) {
  SeededEntropy entropy(1);
  wire::Fleet fleet(entropy);
  wire::CredentialList list;
  for (const uint32_t id : {1, 2, 3})
    list.add(fleet.issue(wire::Role::kCar, id, entropy, day(90)).credential);
  fleet.rotate_key(entropy);
  for (const uint32_t id : {1, 2})
    list.add(fleet.renew(list.find(wire::Role::kCar, id)->credential, day(100)));
  const Standings standings{{CarId{1}, {CarId{1}, 0, day(100)}}};
  EXPECT_THAT(expiring_cars(list, standings, fleet.trust(), day(14)), testing::IsEmpty());
  fleet.retire_old_keys();
  std::vector<std::pair<uint32_t, bool>> found;
  for (const ExpiringCar& car : expiring_cars(list, standings, fleet.trust(), day(14)))
    found.emplace_back(raw(car.car), car.renewal.has_value());
  EXPECT_EQ(found, (decltype(found){{2, true}, {3, false}}));
}

TEST(Standings, ACarWhoseKeyFileWasRenewedForLessTimeUnderTheNewKeyIsNotListed) {
  SeededEntropy entropy(1);
  wire::Fleet fleet(entropy);
  wire::CredentialList list;
  const wire::Credential first = fleet.issue(wire::Role::kCar, 1, entropy, day(200)).credential;
  list.add(first);
  fleet.rotate_key(entropy);
  list.add(fleet.renew(first, day(200) + 1s));
  fleet.retire_old_keys();

  // It drove with its first credential, and then with the one in its renewed key file.
  ModelCity city(3, 1);
  ASSERT_TRUE(city.run_until([&] { return city.all_ready(); }, 1s));
  const CarStanding before{CarId{1}, 0, day(200)}, after{CarId{1}, 0, day(90)};
  const Ticket ticket = city.submit(site(0), {to_entry(before), to_entry(after), to_entry(after, 1)});
  ASSERT_TRUE(city.run_until([&] { return city.saved(ticket); }, 1s));
  const Standings standings = read_standings(Layout(first_sites(3)), city.ask()).value();
  EXPECT_THAT(expiring_cars(list, standings, fleet.trust(), day(14)), testing::IsEmpty());
  const ExpiringCar later = expiring_cars(list, standings, fleet.trust(), day(100)).at(0);
  EXPECT_EQ(std::pair(later.expiry, later.is_void), std::pair(day(90), false));
}

}  // namespace
}  // namespace sidelink::ledger
