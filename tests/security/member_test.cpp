// Members of the fleet: what one may not do with a good key, and what happens as keys expire, are revoked
// and are replaced while video is flowing.
#include <gtest/gtest.h>

#include "car/common/config.h"
#include "join_by_hand.h"
#include "relay/counter.h"
#include "support/street.h"
#include "wire/attach.h"
#include "wire/joining.h"

namespace sidelink::test {
namespace {

using wire::Kind;
using wire::Role;

// Talks to relay 0 by hand, to say things that our own car never would.
class Caller {
 public:
  Caller(Street& street, const wire::Identity& identity, StreamId stream, WriterId writer = {},
         bool with_credential = true)
      : street_(street), stream_(stream) {
    const auto secret = wire::PairSecret::agree(identity.exchange_keys(), street.city.sites[0].key).value();
    const Bytes bytes = secret.write_attach(
        stream, day, SiteId{0},
        {.car = CarId{identity.credential.id},
         .writer = writer,
         .number = static_cast<uint32_t>(street.entropy.next()),
         .credential = with_credential ? std::optional(identity.credential) : std::nullopt});
    for (const Datagram& answer : transmit(bytes)) {
      channel_.emplace(secret.read_attached(wire::attach_name(bytes), answer.bytes).value());
      day = wire::parse_cellular(answer.bytes).value().day;
    }
  }

  bool attached() const { return channel_.has_value(); }

  // What the relay sends to cars as a result.
  std::vector<Datagram> send(Kind kind, const std::function<void(ByteWriter&)>& write_body) {
    Bytes bytes = wire::begin_cellular({kind, stream_, kNoSite, {}, channel_.value().counter(), day});
    ByteWriter out(bytes);
    write_body(out);
    channel_.value().seal(bytes);
    return transmit(bytes);
  }

  bool is_answered(wire::Heartbeat heartbeat = {}, const wire::Invitations& invitations = {}) {
    heartbeat.reply_wanted = true;
    return !send(Kind::kHeartbeat, [&](ByteWriter& out) {
              wire::put_message(out, on_day(stream_, day), {heartbeat, invitations});
            }).empty();
  }

  std::vector<Datagram> transmit(const Bytes& bytes) {
    std::vector<Datagram> answers =
        street_.inject({Datagram::Path::kToRelay, loopback_address(9), Street::address_of(SiteId{0}), bytes});
    std::erase_if(answers, [](const Datagram& answer) { return answer.path != Datagram::Path::kToCar; });
    return answers;
  }

  Day day = kNoDay;

 private:
  Street& street_;
  StreamId stream_;
  std::optional<wire::Channel> channel_;
};

struct Member : testing::Test {
  Member() { street.run(2s); }

  wire::Identity issue(Role role, uint32_t id, WallTime expiry = wire::kExpiryMax) {
    return street.fleet.issue(role, id, street.entropy, expiry);
  }
  StreamId stream() { return street.car(kSender).own_stream().value(); }

  // Of the next 60 frames. A third of them need a repair, so more than 40 proves that repairs work.
  size_t shown_in_two_seconds(CarId car) {
    const size_t before = street.frames_shown(car);
    street.run(1980ms);
    return street.frames_shown(car) - before;
  }

  Street street;
};

TEST_F(Member, OnlyACarCanAttach) {
  EXPECT_TRUE(Caller(street, issue(Role::kCar, 9), stream()).attached());
  EXPECT_FALSE(Caller(street, issue(Role::kOperator, 9), stream()).attached());
  EXPECT_FALSE(Caller(street, issue(Role::kRelay, 9), stream()).attached());
  EXPECT_FALSE(
      Caller(street, wire::Fleet(street.entropy).issue(Role::kCar, 9, street.entropy), stream()).attached());
}

TEST_F(Member, ACarAttachesWithoutItsCredentialOnlyOnceARelayHasCheckedIt) {
  const wire::Identity car = issue(Role::kCar, 9);
  const wire::Identity foreign = wire::Fleet(street.entropy).issue(Role::kCar, 10, street.entropy);
  const auto resumes = [&](const wire::Identity& identity) {
    return Caller(street, identity, stream(), {}, false).attached();
  };
  EXPECT_FALSE(resumes(car));
  Caller sender(street, issue(Role::kCar, 8), stream());
  for (const wire::Identity& each : {car, foreign})
    EXPECT_TRUE(sender.is_answered({}, {{.car = CarId{each.credential.id}, .credential = each.credential}}));
  EXPECT_TRUE(resumes(car));
  EXPECT_FALSE(resumes(foreign));

  wire::Identity impostor = issue(Role::kCar, 11);
  impostor.credential.id = 9;
  EXPECT_FALSE(resumes(impostor));
  street.fleet.revoke(Role::kCar, 9);
  street.publish();
  EXPECT_FALSE(resumes(car));
}

TEST_F(Member, OnlyARelayCanSpeakForItsSite) {
  for (const wire::Identity& impostor : {issue(Role::kCar, 1), issue(Role::kRelay, 5)}) {
    street.relay_identities[1] = impostor;
    street.city.sites[1].key = impostor.credential.exchange_key;
    street.publish();
    street.start_relay(SiteId{1});
    street.run(1s);
    EXPECT_FALSE(street.core(SiteId{0}).relay().reaches(SiteId{1}, street.now()));
  }
}

TEST_F(Member, ACarIsServedAndBilledWhateverDayItNames) {
  Caller car(street, issue(Role::kCar, 9), stream());
  const Day given = car.day;
  for (const int apart : {-4000, -30, -1, 0, 2, 4000}) {
    car.day = given + std::chrono::days{apart};
    const auto billed = [&] {
      return street.core(SiteId{0}).relay().counters()[relay::Counter::kCellularBytes];
    };
    const uint64_t before = billed();
    EXPECT_TRUE(car.is_answered()) << apart;
    EXPECT_GT(billed() - before,
              wire::kUplinkWrapBytes + wire::kDownlinkWrapBytes + 2 * car::Policy{}.overhead_bytes);
  }
}

TEST_F(Member, OneCarCannotWriteAnothersEntries) {
  constexpr uint64_t kClaim = 1'000'000'000;
  const CarId liar{9};
  const WriterId victims_writer = street.car(kNear).writer();

  // It names the victim's stream, site and writer, and then invites the victim and probes in its name.
  const wire::Identity liars_keys = issue(Role::kCar, raw(liar));
  Caller caller(street, liars_keys, stream(), victims_writer);
  const wire::Heartbeat claim{.report = {{1, {{stream(), SiteId{0}, victims_writer, kClaim, kClaim}}}}};
  EXPECT_TRUE(caller.is_answered(claim));
  EXPECT_TRUE(caller.is_answered({}, {{.car = kNear, .writer = victims_writer}}));
  Bytes probe = wire::begin_cellular({Kind::kProbeUp, stream(), kNoSite, kNear, 100'000, caller.day});
  ByteWriter out(probe);
  wire::put_message(out, on_day(stream(), caller.day),
                    {.heartbeat = {.reply_wanted = true, .report = claim.report},
                     .probe = wire::Probe{.answer_wanted = true, .trying = wire::Probe::Try{}}});
  const auto secret = wire::PairSecret::agree(liars_keys.exchange_keys(), street.city.sites[0].key).value();
  wire::Sealer(secret.probe_key({stream(), liar, victims_writer})).seal(probe, 0, probe.size(), 100'000);
  EXPECT_TRUE(caller.transmit(probe).empty());
  street.run(2s);

  const Outcome outcome = street.outcome();
  for (const auto& [key, totals] : outcome.ledger)
    EXPECT_EQ(totals.first >= kClaim, key == std::tuple(liar, SiteId{0}, Side::kCar));
  EXPECT_TRUE(outcome.ledger.contains({liar, SiteId{0}, Side::kCar}));
}

TEST_F(Member, ATryThatWaitedForItsInvitationIsPassedOnWithoutItsUnpaidFeedback) {
  const CarId sender{8};
  const CarId receiver{9};
  const WriterId writer{5};
  const wire::Identity keys = issue(Role::kCar, raw(receiver));
  ASSERT_TRUE(Caller(street, keys, stream()).attached());  // so that the relay knows it
  Caller caller(street, issue(Role::kCar, raw(sender)), stream());

  const Bytes feedback(10, 0xee);
  Bytes probe = wire::begin_cellular({Kind::kProbeUp, stream(), kNoSite, receiver, 1, caller.day});
  ByteWriter out(probe);
  wire::UpMessage trying;
  trying.probe = {.answer_wanted = true, .trying = wire::Probe::Try{}, .feedback = feedback};
  wire::put_message(out, on_day(stream(), caller.day), trying);
  const auto secret = wire::PairSecret::agree(keys.exchange_keys(), street.city.sites[0].key).value();
  wire::Sealer(secret.probe_key({stream(), sender, writer})).seal(probe, 0, probe.size(), 1);
  ASSERT_TRUE(caller.transmit(probe).empty());

  wire::UpMessage invitation;
  invitation.invitations.push_back({.car = receiver, .writer = writer});
  const std::vector<Datagram> answers = caller.send(Kind::kHeartbeat, [&](ByteWriter& body) {
    wire::put_message(body, on_day(stream(), caller.day), invitation);
  });
  ASSERT_EQ(answers.size(), 1);
  const auto passed_on = wire::parse_down_message(wire::parse_cellular(answers[0].bytes).value()).value();
  ASSERT_EQ(passed_on.probes.size(), 1);
  EXPECT_TRUE(passed_on.probes.front().feedback.empty());
}

TEST_F(Member, OnlyTheSenderCanGrantRepairs) {
  Caller caller(street, issue(Role::kCar, 9), stream());
  ASSERT_TRUE(caller.is_answered({}, {{.car = kNear, .writer = street.car(kNear).writer()}}));
  Bytes packet;
  ByteWriter writer(packet);
  wire::put_packet_header(writer, {.count = 1});
  packet.resize(500);
  const wire::Grant grant{wire::timestamp_of(street.now()), wire::timestamp_of(street.now() + 20ms), {kNear}};
  const relay::Relay& relay = street.core(SiteId{0}).relay();
  const uint64_t uploads = relay.counters()[relay::Counter::kUploads];
  EXPECT_TRUE(
      caller.send(Kind::kUpload, [&](ByteWriter& out) { wire::put_upload(out, grant, packet); }).empty());
  EXPECT_EQ(relay.counters()[relay::Counter::kUploads], uploads + 1);
}

TEST_F(Member, ARevocationEndsARelaySessionAtOnce) {
  const wire::Identity stolen = issue(Role::kCar, 9);
  Caller caller(street, stolen, stream());
  ASSERT_TRUE(caller.is_answered());
  street.fleet.revoke(Role::kCar, 9);
  street.publish();
  EXPECT_FALSE(caller.is_answered());
  EXPECT_FALSE(Caller(street, stolen, stream()).attached());
  EXPECT_TRUE(Caller(street, issue(Role::kCar, 9), stream()).attached());
}

TEST_F(Member, AnOlderCityFileDoesNotUndoARevocation) {
  const wire::Identity stolen = issue(Role::kCar, 9);
  const wire::Fleet before = street.fleet;
  street.fleet.revoke(Role::kCar, 9);
  street.publish();
  street.fleet = before;
  street.publish();
  EXPECT_FALSE(Caller(street, stolen, stream()).attached());
}

TEST_F(Member, ARevokedSenderLosesItsReceiversAtTheirNextAttach) {
  street.fleet.revoke(Role::kCar, 50);
  street.fleet.revoke(Role::kCar, raw(kSender));
  street.publish();
  street.car(kNear).set_site(SiteId{1}, street.now());
  street.run(2s);
  EXPECT_TRUE(street.car(kNear).trust().revoked(Role::kCar, raw(kSender), 0));
  EXPECT_EQ(shown_in_two_seconds(kNear), 0);
  EXPECT_TRUE(street.car(kNear).offers(street.now()).empty());
}

// A thief's software keeps the stream's key whatever it is told, so ending its session is not enough.
TEST_F(Member, ARevokedReceiverCannotReadOnOnceTheSenderKnows) {
  const CarId thief{9};
  wire::Sealer stolen(join_by_hand(street, thief).stream_key);
  size_t packets_read = 0;
  street.after_delivery = [&](const Datagram& datagram) {
    if (datagram.kind() != Kind::kVideo) return;
    const ByteView packet = wire::parse_direct(datagram.bytes).value().body;
    Bytes plain(packet.size());
    if (stolen.open(packet, wire::kPacketHeaderBytes, wire::nonce_of(wire::parse_packet(packet).value()),
                    plain.data()))
      ++packets_read;
  };
  street.run(100ms);
  ASSERT_GT(packets_read, 0);

  street.fleet.revoke(Role::kCar, std::array{raw(thief), raw(kFar)});
  street.publish();
  street.car(kSender).set_site(SiteId{1}, street.now());
  const auto sender_knows = [&] { return street.car(kSender).trust().revoked(Role::kCar, raw(thief), 0); };
  for (int waited_ms = 0; waited_ms < 2000 && !sender_knows(); ++waited_ms) street.run(1ms);
  ASSERT_TRUE(sender_knows());
  street.on_showing = [known = street.now()](const Showing& showing) {
    EXPECT_FALSE(showing.car == kFar && showing.capture > known);
  };
  street.run(10ms);  // for what is already on the air
  packets_read = 0;
  street.run(2s);
  EXPECT_GT(shown_in_two_seconds(kNear), 45);
  EXPECT_EQ(packets_read, 0);
}

TEST_F(Member, ARevokedRelayIsShunnedAndComesBackWithNewKeys) {
  street.hand_off(kSender, SiteId{1});
  street.run(1s);
  ASSERT_EQ(street.car(kFar).relay(), SiteId{1});
  street.fleet.revoke(Role::kRelay, 1);
  street.publish();
  street.run(4s);
  EXPECT_FALSE(street.core(SiteId{0}).relay().reaches(SiteId{1}, street.now()));
  EXPECT_EQ(street.car(kFar).relay(), SiteId{0});

  const wire::Identity next = issue(Role::kRelay, 1);
  street.core(SiteId{1}).relay().set_identity(next);
  street.city.sites[1].key = next.credential.exchange_key;
  street.city.sites[1].key_serial = next.credential.serial;
  street.publish();
  street.run(2s);
  EXPECT_TRUE(street.core(SiteId{0}).relay().reaches(SiteId{1}, street.now()));
}

TEST_F(Member, AnExpiredCarIsShutOutUntilItIsRenewed) {
  wire::Identity identity = issue(Role::kCar, raw(kNear), kStart + 1h);
  street.start_car(identity);
  street.run(3s);
  street.wall = kStart + 12h;  // a clock that is hours fast does no harm
  EXPECT_GT(shown_in_two_seconds(kNear), 45);
  Caller caller(street, issue(Role::kCar, 9, kStart + 1h), stream());
  ASSERT_TRUE(caller.is_answered());

  street.wall = kStart + 2h + wire::kExpiryGrace;
  street.run(3s);
  EXPECT_FALSE(caller.is_answered());
  EXPECT_FALSE(Caller(street, identity, stream()).attached());
  EXPECT_EQ(shown_in_two_seconds(kNear), 0);

  identity.credential = street.fleet.renew(identity.credential, street.wall + 24h);
  street.car(kNear).set_identity(identity);
  street.run(4s);
  EXPECT_GT(shown_in_two_seconds(kNear), 45);
}

TEST_F(Member, CarsWithAStaleCityKeepTheirRepairsThroughARelayKeyRotation) {
  for (wire::Site& site : street.city.sites) {
    wire::Identity next = issue(Role::kRelay, raw(site.id));
    next.previous_exchange = street.relay_identities[raw(site.id)].exchange_keys();
    street.core(site.id).relay().set_identity(next);
    site.key = next.credential.exchange_key;
    site.key_serial = next.credential.serial;
  }
  street.publish();
  street.start_car(street.car_identities.at(kFar));
  street.run(3s);
  EXPECT_GT(shown_in_two_seconds(kFar), 45);
  EXPECT_EQ(street.car(kFar).relay(), SiteId{0});
}

TEST_F(Member, CarsWithAStaleCityLearnANewFleetKeyFromTheirRelays) {
  street.fleet.rotate_key(street.entropy);
  street.publish();
  for (auto& [id, identity] : street.car_identities)
    street.car(id).set_site(SiteId(id != kFar), street.now());
  street.run(3s);
  for (auto& [id, identity] : street.car_identities) {
    identity.credential = street.fleet.renew(identity.credential, wire::kExpiryMax);
    street.car(id).set_identity(identity);
  }
  for (const wire::Site& site : street.city.sites) {
    wire::Identity& identity = street.relay_identities[raw(site.id)];
    identity.credential = street.fleet.renew(identity.credential, wire::kExpiryMax);
    street.core(site.id).relay().set_identity(identity);
  }
  EXPECT_GT(shown_in_two_seconds(kFar), 45);
  street.fleet.retire_old_keys();
  street.publish();
  street.run(6s);
  EXPECT_EQ(street.car(kFar).trust().keys(), street.fleet.trust().keys());
  EXPECT_GT(shown_in_two_seconds(kFar), 45);
}

// It has no stream, so it has no relay to learn from, and the car that it meets has a credential it cannot
// judge.
TEST_F(Member, ACarThatSleptThroughAFleetKeyRotationCanWatchAndBeWatched) {
  for (uint32_t id = 100; id < 140; ++id) street.fleet.revoke(Role::kCar, id);
  street.fleet.rotate_key(street.entropy);
  street.publish();
  const std::map<CarId, wire::Identity> old = street.car_identities;
  for (const CarId sleeper : {kNear, kSender}) {
    for (const auto& [id, identity] : old) {
      street.start_car(id == sleeper ? identity : issue(Role::kCar, raw(id)));
      if (id != sleeper) street.car(id).set_city(std::make_shared<wire::City>(street.city), street.now());
    }
    street.run(2s);
    EXPECT_EQ(street.car(sleeper).trust().keys(), street.fleet.trust().keys());
    EXPECT_GT(shown_in_two_seconds(kNear), 45);
  }
}

TEST_F(Member, ARevocationSpreadsFromCarToCarWithoutAnyRelayKnowing) {
  street.fleet.revoke(Role::kCar, raw(kFar));
  street.city.trust = street.fleet.trust();
  street.car(kNear).set_city(std::make_shared<wire::City>(street.city), street.now());
  street.run(1s);
  EXPECT_EQ(shown_in_two_seconds(kFar), 0);
  EXPECT_GT(shown_in_two_seconds(kNear), 45);
}

}  // namespace
}  // namespace sidelink::test
