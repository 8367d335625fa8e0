// Whose deliveries a relay's port for queries lets in.
#include <gmock/gmock.h>

#include "ledger/service/query_client.h"
#include "ledger/service/query_server.h"
#include "ledger/service/voucher.h"
#include "wire/fleet.h"

namespace sidelink::ledger {
namespace {

using testing::HasSubstr;
using wire::Role;

struct DeliveryAdmission : testing::Test {
  // `told` is what the giver says of the fleet's keys.
  Result<std::string> give(const wire::Identity& giver, const wire::Trust& told,
                           QueryClient::Lapsed lapsed = QueryClient::Lapsed::kServed,
                           const std::string& request = "") const {
    wire::City city{.sites = wire::grid_sites(1), .trust = told};
    city.sites[0].query = loopback_address(server->port());
    return QueryClient(city, giver).depot(SiteId{0}, lapsed)(request);
  }
  Result<std::string> give(const wire::Fleet& by, Role role) {
    return give(by.issue(role, 1, entropy), by.trust());
  }

  SeededEntropy entropy{1};
  wire::Fleet fleet{entropy};
  std::unique_ptr<QueryServer> server =
      QueryServer::start({.listen = loopback_address(0),
                          .identity = fleet.issue(Role::kRelay, 0, entropy),
                          .trust = fleet.trust(),
                          .deliver = [](const wire::Credential&, std::string_view) { return "taken"; },
                          .is_public = [](std::string_view request) { return request == "public"; }})
          .value();
};

TEST_F(DeliveryAdmission, IsForOperatorsAndRelaysThatAreInForce) {
  EXPECT_EQ(give(fleet, Role::kOperator), "taken");
  EXPECT_EQ(give(fleet, Role::kRelay), "taken");
  EXPECT_THAT(give(fleet, Role::kReader).error().message, HasSubstr(kOnlyReads));
  EXPECT_FALSE(give(fleet, Role::kCar));
  const wire::Identity stolen = fleet.issue(Role::kRelay, 1, entropy);
  fleet.revoke(Role::kRelay, 1);
  server->set_trust(fleet.trust());
  EXPECT_FALSE(give(stolen, fleet.trust()));
}

TEST_F(DeliveryAdmission, TakesProofOfAFleetKeyThatTheRelayHasMissed) {
  const wire::Trust before = fleet.trust();
  for (int rotations = 0; rotations < 3; ++rotations) {
    fleet.rotate_key(entropy);
    fleet.retire_old_keys();
  }
  const wire::Identity giver = fleet.issue(Role::kRelay, 1, entropy);
  EXPECT_EQ(give(giver, fleet.trust()), "taken");
  EXPECT_FALSE(give(giver, before));
  EXPECT_FALSE(give(giver, fleet.trust(), QueryClient::Lapsed::kRefused)) << "the relay's own has lapsed";
}

TEST_F(DeliveryAdmission, RefusesAStrangerWhoClaimsALaterKey) {
  wire::Fleet other(entropy);
  other.rotate_key(entropy);
  EXPECT_FALSE(give(other.issue(Role::kOperator, 1, entropy), fleet.trust()));
}

TEST_F(DeliveryAdmission, RefusesARetiredKeyAndAllThatItAdds) {
  wire::Fleet thief = fleet;
  fleet.rotate_key(entropy);
  fleet.retire_old_keys();
  server->set_trust(fleet.trust());
  for (int rotations = 0; rotations < 3; ++rotations, thief.rotate_key(entropy))
    EXPECT_FALSE(give(thief, Role::kOperator)) << rotations;
}

TEST_F(DeliveryAdmission, LetsARelayThatHasMissedARotationAskOnlyForWhatIsPublic) {
  const wire::Fleet before = fleet;
  const auto ask = [&](const wire::Fleet& by, Role role, uint32_t id) {
    return give(by.issue(role, id, entropy), before.trust(), QueryClient::Lapsed::kServed, "public");
  };
  fleet.revoke(Role::kRelay, 2);
  fleet.rotate_key(entropy);
  fleet.retire_old_keys();
  server->set_identity(fleet.issue(Role::kRelay, 0, entropy));
  server->set_trust(fleet.trust());
  EXPECT_EQ(ask(before, Role::kRelay, 1), "taken");
  EXPECT_FALSE(give(before, Role::kRelay));
  EXPECT_FALSE(ask(before, Role::kRelay, 2));
  EXPECT_FALSE(ask(before, Role::kOperator, 1));
  EXPECT_FALSE(ask(wire::Fleet(entropy), Role::kRelay, 1));
}

}  // namespace
}  // namespace sidelink::ledger
