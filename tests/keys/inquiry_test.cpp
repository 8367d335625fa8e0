// What a relay learns from its peers as it starts, without sockets.
#include "fleet/inquiry.h"

#include <gmock/gmock.h>

#include <future>

namespace sidelink::fleet {
namespace {

using wire::Role;

constexpr Duration kLong = 1h;

struct Inquiries : testing::Test {
  static DepotCall peer_with(const wire::Trust& trust, uint64_t digest = 1) {
    const auto depot = std::make_shared<Depot>(Editions(), Depot::Calls{.trust = [trust] { return trust; },
                                                                        .city_in_use =
                                                                            [digest] {
                                                                              return EditionId{1, digest};
                                                                            }});
    return [depot](const std::string& request) -> Result<std::string> {
      if (!asks_only_for_records(request)) return fail("refused");
      return depot->answer(1, request, {});
    };
  }
  static Result<std::string> dead(const std::string&) { return fail("unreachable"); }

  SeededEntropy entropy{1};
  wire::Fleet fleet{entropy};
  wire::City city{.sites = wire::grid_sites(600), .trust = fleet.trust()};
  std::vector<SiteId> peers = peers_to_ask(city, SiteId{0}, 1);
};

TEST_F(Inquiries, GoToNeighboursFirstAndToNoRevokedRelay) {
  fleet.revoke(Role::kRelay, 1);
  city.trust = fleet.trust();
  peers = peers_to_ask(city, SiteId{0}, 1);
  EXPECT_EQ(peers.size(), 598);
  peers.resize(2);
  EXPECT_THAT(peers, testing::UnorderedElementsAre(SiteId{25}, SiteId{26}));
}

TEST_F(Inquiries, FindTheOnlyRelayThatRuns) {
  fleet.revoke(Role::kCar, 7);
  Inquiry inquiry(city, peers,
                  [&](SiteId peer) { return peer == peers.back() ? peer_with(fleet.trust()) : dead; });
  EXPECT_TRUE(inquiry.findings(kLong, kLong).trust.revoked(Role::kCar, 7, 0));
}

TEST_F(Inquiries, CostFewCallsInALargeCityAndBelieveNoSinglePeer) {
  fleet.revoke(Role::kCar, 7);
  const DepotCall honest = peer_with(fleet.trust());
  std::atomic<size_t> reads = 0;
  Inquiry inquiry(city, peers, [&](SiteId) {
    return [&, calls = 0](const std::string& request) mutable {
      return ++calls == 2 && ++reads == 1 ? "" : honest(request);
    };
  });
  const auto [trust, heard, cut_short] = inquiry.findings(kLong, kLong);
  EXPECT_FALSE(cut_short);
  EXPECT_TRUE(trust.revoked(Role::kCar, 7, 0));
  EXPECT_EQ(heard, Inquiry::kAskedAtOnce);
  EXPECT_EQ(reads, 2);
}

TEST_F(Inquiries, MergeWhatPeersKnow) {
  wire::Fleet backup = fleet;
  fleet.revoke(Role::kCar, 7);
  backup.revoke(Role::kCar, 8);
  Inquiry inquiry(city, peers, [&](SiteId peer) {
    return peer == peers[5] ? peer_with(backup.trust(), 2) : peer_with(fleet.trust());
  });
  const wire::Trust trust = inquiry.findings(kLong, kLong).trust;
  EXPECT_TRUE(trust.revoked(Role::kCar, 7, 0) && trust.revoked(Role::kCar, 8, 0));
}

TEST_F(Inquiries, TakeNothingFromAKeyThatHasASuccessor) {
  wire::Fleet thief = fleet;
  thief.revoke(Role::kCar, 7);
  thief.rotate_key(entropy);
  thief.retire_old_keys();
  fleet.rotate_key(entropy);
  city.trust = fleet.trust();
  Inquiry inquiry(city, peers, [&](SiteId) { return peer_with(thief.trust()); });
  EXPECT_EQ(inquiry.findings(kLong, kLong).trust.records(), city.trust.records());
}

TEST_F(Inquiries, EndThoughPeersFallSilent) {
  const DepotCall peer = peer_with(city.trust);
  for (const int answers : {0, 1}) {
    std::promise<void> ended;
    Inquiry inquiry(city, peers, [answers, end = ended.get_future().share(), &peer](SiteId) {
      return [end, left = answers, &peer](const std::string& request) mutable {
        if (left-- == 0) end.wait();
        return peer(request);
      };
    });
    EXPECT_LE(inquiry.findings(20ms, 20ms).peers_heard, answers * Inquiry::kAskedAtOnce);
    ended.set_value();
  }
}

TEST_F(Inquiries, CanGiveNothing) {
  fleet.revoke(Role::kCar, 7);
  EXPECT_EQ(hand_over_revocations(fleet.trust(), peer_with(city.trust)).error().message, "refused");
  EXPECT_EQ(hand_over({}, peer_with(city.trust), [] { return true; }).error().message, "refused");
}

}  // namespace
}  // namespace sidelink::fleet
