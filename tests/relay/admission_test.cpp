// A crowd of newcomers at one relay: who waits for public-key work, and what that work waits for.
#include <gmock/gmock.h>

#include "relay/commons.h"
#include "relay/counter.h"
#include "relay/relay.h"
#include "support/known_bug.h"
#include "wire/attach.h"
#include "wire/fleet.h"

namespace sidelink::relay {
namespace {

using wire::Identity;
using wire::Role;

constexpr SiteId kSite{0};
constexpr WallTime kWall{std::chrono::days{20'000}};

struct Crowd : testing::Test {
  explicit Crowd(size_t most = Config{}.cars_max, std::optional<Config::Worker> as = {})
      : cars_max(most), worker(as) {}

  struct Sender {
    StreamId stream;
    wire::Channel channel;
  };

  std::shared_ptr<const wire::City> city() const {
    return std::make_shared<const wire::City>(wire::City{
        .sites = {{.id = kSite, .key = identity.credential.exchange_key}}, .trust = fleet.trust()});
  }

  Identity car(uint32_t id) { return fleet.issue(Role::kCar, id, entropy, kWall + 24h); }

  void list(const std::vector<wire::Credential>& credentials) {
    auto listed = std::make_shared<wire::CredentialList>();
    for (const wire::Credential& each : credentials) listed->add(each);
    relay.set_credentials(listed);
    run(50ms);
  }

  void run(Duration span) {
    for (const Instant end = now + span; now < end; now += 100us) relay.tick(now);
  }

  wire::PairSecret secret_of(const Identity& from) const {
    return wire::PairSecret::agree(from.exchange_keys(), identity.credential.exchange_key).value();
  }

  Bytes attach_of(const Identity& from, bool with_credential = true) {
    return secret_of(from).write_attach(
        StreamId{from.credential.id}, day_of(kWall), kSite,
        {.car = CarId{from.credential.id},
         .number = ++attaches,
         .credential = with_credential ? std::optional(from.credential) : std::nullopt});
  }

  void feed(const Bytes& datagram, Duration waited = {}, Duration doubt = {}) {
    relay.on_datagram(loopback_address(9), datagram, now - waited, now, doubt);
  }

  std::vector<Send> take_sends() { return std::exchange(relay.output().sends, {}); }

  bool is_answered_at_once(const Bytes& datagram) {
    feed(datagram);
    const std::vector<Send> sends = take_sends();
    for (const Send& send : sends) EXPECT_EQ(wire::kind_of(send.bytes), wire::Kind::kAttached);
    return !sends.empty();
  }

  Sender attach(const Identity& from) {
    const Bytes datagram = attach_of(from);
    feed(datagram);
    relay.tick(now);
    return {StreamId{from.credential.id},
            secret_of(from).read_attached(wire::attach_name(datagram), take_sends().at(0).bytes).value()};
  }

  // Gives the reply, unless that waits for the receiver to be seated.
  std::optional<wire::Reply> invite(Sender& sender, const Identity& receiver, bool with_credential = true) {
    const wire::UpMessage message{
        {.reply_wanted = true},
        {{.car = CarId{receiver.credential.id},
          .credential = with_credential ? std::optional(receiver.credential) : std::nullopt}}};
    return post(sender, message);
  }

  static Bytes seal(Sender& sender, const wire::UpMessage& message) {
    Bytes datagram = wire::begin_cellular(
        {message.kind(), sender.stream, kNoSite, {}, sender.channel.counter(), day_of(kWall)});
    ByteWriter out(datagram);
    wire::put_message(out, on_day(sender.stream, day_of(kWall)), message);
    sender.channel.seal(datagram);
    return datagram;
  }

  std::optional<wire::Reply> post(Sender& sender, const wire::UpMessage& message) {
    feed(seal(sender, message));
    const std::vector<wire::Reply> replies = take(wire::Kind::kReply);
    return replies.empty() ? std::nullopt : std::optional(replies.front());
  }

  std::vector<wire::Reply> take(wire::Kind kind) {
    std::vector<wire::Reply> replies;
    for (const Send& send : take_sends()) {
      const wire::CellularDatagram datagram = wire::parse_cellular(send.bytes).value();
      if (datagram.kind == kind) replies.push_back(wire::parse_down_message(datagram).value().reply);
    }
    return replies;
  }

  SeededEntropy entropy{1};
  wire::Fleet fleet{entropy};
  Identity identity = fleet.issue(Role::kRelay, 0, entropy);
  Instant now{1h};
  uint32_t attaches = 0;
  size_t cars_max;
  std::optional<Config::Worker> worker;
  std::shared_ptr<Commons> commons = std::make_shared<Commons>();
  Relay relay{{.site = kSite,
               .identity = identity,
               .city = city(),
               .cars_max = cars_max,
               .worker = worker,
               .commons = commons},
              entropy,
              kWall,
              now};
};

TEST_F(Crowd, WhatMayHaveWaitedTooLongGetsNoAnswerAndADoubtIsNeverClaimedAsTimeHeld) {
  Sender sender = attach(car(1));
  feed(seal(sender, {{.reply_wanted = true}}), 0ms, 300ms);
  feed(attach_of(car(1)), 0ms, 300ms);
  EXPECT_THAT(take_sends(), testing::IsEmpty());
  feed(seal(sender, {{.reply_wanted = true}}), 0ms, 100ms);
  EXPECT_EQ(take(wire::Kind::kReply).at(0).held, 0ms);
}

TEST_F(Crowd, ASenderThatFloodsIsBarredForAWhileAndOthersAreNot) {
  Sender flooder = attach(car(1));
  Sender other = attach(car(2));
  for (int count = 0; count <= FloodMeter::kBurstMax; ++count) feed(seal(flooder, {}));
  EXPECT_FALSE(post(flooder, {{.reply_wanted = true}}));
  EXPECT_TRUE(post(other, {{.reply_wanted = true}}));
  run(Door::kBarLife + 1ms);
  EXPECT_TRUE(post(flooder, {{.reply_wanted = true}}));
}

TEST_F(Crowd, ForgeriesAndCopiesHaveNoStreamBarred) {
  Sender victim = attach(car(1));
  const Bytes copy = seal(victim, {});
  for (int count = 0; count < 3 * FloodMeter::kBurstMax; ++count) {
    Bytes forged = seal(victim, {});
    forged.back() ^= 1;
    feed(forged);
    feed(copy);
  }
  EXPECT_TRUE(post(victim, {{.reply_wanted = true}}));
}

TEST_F(Crowd, ABalancersHealthCheckIsNoCarOfAnOlderVersion) {
  const Address balancer = parse_address("192.0.2.1:4000").value();
  for (int first = 1; first < 128; ++first) {
    for (const std::string_view rest :
         {std::string_view(), std::string_view("ing\0\1\2\3", 7),
          std::string_view("EALTH /health HTTP/1.1\r\nHost: relay.example\r\n\r\n")}) {
      Bytes check{static_cast<uint8_t>(first)};
      check.insert(check.end(), rest.begin(), rest.end());
      relay.on_datagram(balancer, check, now, now);
    }
  }
  EXPECT_THAT(relay.take_old_version_senders(), testing::IsEmpty());
  EXPECT_EQ(relay.counters()[Counter::kOldVersion], 0);
}

TEST_F(Crowd, StrangersAreLetInOneAtATimeAndAKnownCarPassesThem) {
  const Identity known = car(100);
  attach(known);
  for (uint32_t id = 1; id <= 20; ++id) EXPECT_FALSE(is_answered_at_once(attach_of(car(id))));
  EXPECT_TRUE(is_answered_at_once(attach_of(known)));
  for (int turn = 0; turn < 20; ++turn) {
    ASSERT_LE(relay.next_wakeup(), now);
    relay.tick(now);
    EXPECT_EQ(take_sends().size(), 1);
  }
  EXPECT_GT(relay.next_wakeup(), now);
}

// These are the senders of 10,000 cars. The relay takes one turn for each, and has time for all.
TEST_F(Crowd, ACrowdThatIsNotListedIsLetInWithoutASecondTry) {
  constexpr uint32_t kSenders = 2500;
  for (uint32_t id = 1; id <= kSenders; ++id) feed(attach_of(car(id)));
  run(2s);
  EXPECT_EQ(take(wire::Kind::kAttached).size(), kSenders);
}

TEST_F(Crowd, AKnownCarQueuesOnceAfterTheRelaysKeysHaveChanged) {
  const Identity known = car(1);
  attach(known);
  relay.set_identity(identity);
  EXPECT_FALSE(is_answered_at_once(attach_of(known, false)));
  relay.tick(now);
  EXPECT_EQ(take(wire::Kind::kAttached).size(), 1);
  EXPECT_TRUE(is_answered_at_once(attach_of(known, false)));
}

// Whoever has the relay's secret key can work out what it shares with any car, from the public list.
TEST_F(Crowd, AKeyThatIsWithdrawnPassesForNoCarAndItsSessionsEnd) {
  const Identity old = identity, honest = car(1);
  Identity next = fleet.issue(Role::kRelay, 0, entropy);
  next.previous_exchange = old.exchange_keys();
  relay.set_identity(next);
  const wire::Credential victim = car(2).credential;
  const wire::PairSecret stolen = wire::PairSecret::agree(old.exchange_keys(), victim.exchange_key).value();
  const auto forge = [&] {
    const Bytes datagram = stolen.write_attach(StreamId{2}, day_of(kWall), kSite,
                                               {.car = CarId{2}, .number = ++attaches, .credential = victim});
    feed(datagram);
    relay.tick(now);
    const std::vector<Send> sends = take_sends();
    return sends.empty() ? std::nullopt : stolen.read_attached(wire::attach_name(datagram), sends[0].bytes);
  };
  Sender thief{StreamId{2}, forge().value()};
  identity = next;
  Sender sender = attach(honest);
  ASSERT_TRUE(invite(thief, honest));

  next.previous_exchange.reset();
  relay.set_identity(next);
  run(10ms);
  EXPECT_FALSE(invite(thief, honest, false));
  EXPECT_FALSE(forge());
  EXPECT_TRUE(invite(sender, honest, false));
}

TEST_F(Crowd, ARelayWhoseOwnCredentialHasLapsedSaysThatItIsUnfit) {
  identity.credential = fleet.renew(identity.credential, kWall - 23h);
  relay.set_identity(identity);
  const Identity own = car(1);
  Sender sender = attach(own);
  EXPECT_FALSE(invite(sender, own).value().unfit);
  relay.set_wall_time(kWall + 2h);
  EXPECT_TRUE(invite(sender, own).value().unfit);
}

TEST_F(Crowd, AListedCarThatHasNotTakenItsRenewalPassesAFloodOfForgeries) {
  const Identity parked = car(1);
  list({fleet.renew(parked.credential, kWall + 48h)});
  Bytes forged = attach_of(parked);
  forged.back() ^= 1;
  for (int count = 0; count < 3000; ++count) feed(forged);
  feed(attach_of(parked));
  relay.tick(now);
  EXPECT_EQ(take(wire::Kind::kAttached).size(), 1);
}

TEST_F(Crowd, ARelayThatIsBehindLetsInFewStrangersButSome) {
  for (uint32_t id = 1; id <= 50; ++id) feed(attach_of(car(id)));
  for (int turn = 0; turn < 100; ++turn, now += 200us) {
    feed({0}, 1ms);
    relay.tick(now);
  }
  EXPECT_EQ(take_sends().size(), 10);
  run(4ms);
  EXPECT_EQ(take_sends().size(), 40);
}

TEST_F(Crowd, AFloodOfForgedAttachesDoesNotStarveAnInvitation) {
  Sender sender = attach(car(1));
  const wire::Fleet foreign(entropy);
  for (uint32_t id = 100; id < 200; ++id) feed(attach_of(foreign.issue(Role::kCar, id, entropy)));
  const Identity receiver = car(2);
  invite(sender, receiver);
  run(200us);
  EXPECT_EQ(take(wire::Kind::kReply).size(), 1);
  EXPECT_TRUE(is_answered_at_once(attach_of(receiver, false)));
}

TEST_F(Crowd, InvitationsThatQueueDoNotStarveAnAttach) {
  Sender sender = attach(car(1));
  for (uint32_t id = 100; id < 200; ++id) invite(sender, car(id));
  feed(attach_of(car(2)));
  run(200us);
  EXPECT_EQ(take(wire::Kind::kAttached).size(), 1);
}

TEST_F(Crowd, AnInvitationThatIsRepeatedWhileItQueuesNeedsNoCredential) {
  Sender sender = attach(car(1));
  const Identity receiver = car(2);
  EXPECT_TRUE(invite(sender, receiver, false).value().strangers);
  EXPECT_FALSE(invite(sender, receiver));
  EXPECT_FALSE(invite(sender, receiver, false));
  relay.tick(now);
  const std::vector<wire::Reply> replies = take(wire::Kind::kReply);
  EXPECT_EQ(replies.size(), 2);
  EXPECT_EQ(std::ranges::count(replies, true, &wire::Reply::strangers), 0);
  EXPECT_GT(relay.next_wakeup(), now);
  EXPECT_TRUE(is_answered_at_once(attach_of(receiver, false)));
}

TEST_F(Crowd, InvitationsThatTheirSendersHaveGivenUpHoldUpNoOne) {
  Sender sender = attach(car(1));
  const Identity receiver = car(2);
  for (uint32_t id = 100; id < 110; ++id) invite(sender, car(id));
  now += 3s;
  invite(sender, receiver);
  relay.tick(now);
  take_sends();
  EXPECT_TRUE(is_answered_at_once(attach_of(receiver, false)));
  EXPECT_EQ(relay.counters()[Counter::kAttachesShed], 10);
}

TEST_F(Crowd, ACallIsRepliedToSoonThoughItsInvitationsQueueForLong) {
  Sender sender = attach(car(1));
  for (uint32_t id = 100; id < 400; ++id) invite(sender, car(id));
  run(16ms);
  EXPECT_EQ(take(wire::Kind::kReply).size(), 300);
  EXPECT_LE(relay.next_wakeup(), now);
}

TEST_F(Crowd, AnAttachedSenderIsToldWhetherTheRelayKnewIt) {
  const Identity sender = car(1);
  for (const bool stranger : {true, false}) {
    feed(attach_of(sender));
    relay.tick(now);
    EXPECT_EQ(take(wire::Kind::kAttached).at(0).strangers, stranger);
  }
}

TEST_F(Crowd, ListedCarsNeverQueue) {
  std::vector<Identity> cars;
  std::vector<wire::Credential> credentials{identity.credential,
                                            fleet.issue(Role::kOperator, 1, entropy).credential};
  for (uint32_t id = 1; id <= 100; ++id) credentials.push_back(cars.emplace_back(car(id)).credential);
  list(credentials);
  EXPECT_EQ(relay.next_wakeup(), kNever);
  for (const Identity& each : cars) EXPECT_TRUE(is_answered_at_once(attach_of(each)));
}

TEST_F(Crowd, ListedCarsArePreparedAgainForTheRelaysNewKey) {
  const Identity listed = car(1);
  list({listed.credential});
  identity = fleet.issue(Role::kRelay, 0, entropy);
  relay.set_identity(identity);
  run(1ms);
  EXPECT_TRUE(is_answered_at_once(attach_of(listed)));
}

TEST_F(Crowd, TheListLetsNoOneIn) {
  const Identity genuine = car(1);
  const Identity revoked = car(2);
  const Identity expiring = car(3);
  const Identity foreign = wire::Fleet(entropy).issue(Role::kCar, 4, entropy);
  Identity impostor = car(5);
  impostor.credential = genuine.credential;
  list({genuine.credential, revoked.credential, expiring.credential, foreign.credential});
  fleet.revoke(Role::kCar, 2);
  relay.set_city(city(), now);

  for (const Bytes& refused :
       {attach_of(revoked), attach_of(foreign), attach_of(impostor), attach_of(genuine, false)}) {
    feed(refused);
    run(1ms);
    EXPECT_TRUE(take_sends().empty());
  }
  EXPECT_TRUE(is_answered_at_once(attach_of(genuine)));
  relay.set_wall_time(kWall + 25h + wire::kExpiryGrace);
  feed(attach_of(expiring));
  run(1ms);
  EXPECT_TRUE(take_sends().empty());
  EXPECT_EQ(relay.counters()[Counter::kUnauthentic], 5);
}

TEST_F(Crowd, ACarThatHoldsAnOlderCredentialThanTheListedOneIsOfferedTheRenewal) {
  const Identity old = car(1);
  list({fleet.renew(old.credential, kWall + 1000h)});
  Sender sender = attach(old);
  invite(sender, car(2));
  relay.tick(now);
  EXPECT_TRUE(take(wire::Kind::kReply).at(0).more_revocations);
}

struct Worker : Crowd {
  Worker() : Crowd(100, Config::Worker{}) {}

  void run_with_checks(Duration span) {
    for (const Instant end = now + span; now < end; run(100us))
      for (const auto& check : std::exchange(relay.output().key_checks, {})) check();
  }
};

TEST_F(Worker, LeavesACrowdsKeysToAnotherThreadAndLetsInOnlyTheGenuine) {
  const wire::Fleet foreign(entropy);
  for (uint32_t id = 1; id <= 100; ++id)
    feed(attach_of(id % 4 == 0 ? foreign.issue(Role::kCar, id, entropy) : car(id)));
  run(20ms);
  EXPECT_TRUE(take_sends().empty());
  run_with_checks(20ms);
  EXPECT_EQ(take(wire::Kind::kAttached).size(), 75);
  EXPECT_EQ(relay.counters()[Counter::kUnauthentic], 25);
}

TEST_F(Worker, BelievesNoCheckThatWasMadeUnderAWithdrawnKey) {
  for (uint32_t id = 1; id <= 20; ++id) feed(attach_of(car(id)));
  run(1ms);
  relay.set_identity(fleet.issue(Role::kRelay, 0, entropy));
  run_with_checks(20ms);
  EXPECT_TRUE(take_sends().empty());
  EXPECT_EQ(relay.counters()[Counter::kUnauthentic], 20);
}

TEST_F(Worker, SharesItsKnownCarsAndItsLimitWithTheOthers) {
  Relay other({.site = kSite, .identity = identity, .city = city(), .commons = commons}, entropy, kWall, now);
  Identity last;
  for (uint32_t id = 1; id <= cars_max; ++id) {
    other.on_datagram(loopback_address(9), attach_of(last = car(id)), now, now);
    other.tick(now);
  }
  EXPECT_TRUE(is_answered_at_once(attach_of(last, false)));
  feed(attach_of(car(cars_max + 1)));
  run(1ms);
  EXPECT_EQ(relay.counters()[Counter::kLimitReached], 1);
}

struct SmallRelay : Crowd {
  SmallRelay() : Crowd(2) {}

  bool admits(const Identity& from, uint64_t stream) {
    feed(secret_of(from).write_attach(
        StreamId{stream}, day_of(kWall), kSite,
        {.car = CarId{from.credential.id}, .number = ++attaches, .credential = from.credential}));
    run(1ms);
    return !take(wire::Kind::kAttached).empty();
  }
};

TEST_F(SmallRelay, PreparesEveryListedCarThoughItCouldNotServeThemAllAtOnce) {
  std::vector<Identity> cars;
  std::vector<wire::Credential> credentials;
  for (uint32_t id = 1; id <= 10 * cars_max; ++id)
    credentials.push_back(cars.emplace_back(car(id)).credential);
  list(credentials);
  EXPECT_TRUE(is_answered_at_once(attach_of(cars.back())));
}

TEST_F(SmallRelay, CountsCarsAndNotTheirStreams) {
  const Identity first = car(1), second = car(2);
  for (uint64_t stream = 1; stream <= 20; ++stream)
    EXPECT_TRUE(admits(stream % 2 == 0 ? first : second, stream));
  EXPECT_FALSE(admits(car(3), 21));
}

TEST_F(SmallRelay, HasRoomAgainSoonAfterItsCarsHaveGoneWithoutAWord) {
  Sender sender = attach(car(1));
  invite(sender, car(2));
  run(10ms);
  EXPECT_FALSE(admits(car(3), 3));
  run(2100ms);
  EXPECT_TRUE(admits(car(3), 3));
  EXPECT_TRUE(admits(car(4), 4));
}

TEST_F(SmallRelay, ACarThatReturnsFromASilenceWaitsForAPlaceLikeAnyOther) {
  Sender silent = attach(car(1));
  ASSERT_TRUE(post(silent, {{.reply_wanted = true}}));
  run(2100ms);
  ASSERT_TRUE(admits(car(2), 2));
  ASSERT_TRUE(admits(car(3), 3));
  EXPECT_FALSE(post(silent, {{.reply_wanted = true}}));
  EXPECT_EQ(relay.counters()[Counter::kLimitReached], 1);
  run(2100ms);
  EXPECT_TRUE(post(silent, {{.reply_wanted = true}}));
}

TEST_F(Crowd, ACellsNameThatIsOvertakenYieldsOnlyToALaterName) {
  Sender sender = attach(car(1));
  const auto name = [&](uint32_t cell) { return seal(sender, {{.cell = wire::CellId{cell}}}); };
  // The table holds a gauge, so does the caller, and so does each session in its cell.
  const auto is_in = [&](uint32_t cell) { return commons->cells.find(wire::CellId{cell}).use_count() == 3; };
  const Bytes first = name(1), second = name(2);
  ASSERT_TRUE(post(sender, {{.reply_wanted = true}}));
  feed(second);
  feed(first);
  EXPECT_TRUE(is_in(2));
  EXPECT_FALSE(is_in(1));
}

TEST_F(Crowd, TheAnswerToAnAttachIsBilledOnlyOnceItHasLeft) {
  const auto down_entered = [&] {
    run(1s);
    return relay.output().submissions.back().entries.at(0).down;
  };
  feed(attach_of(car(1)));
  EXPECT_EQ(down_entered(), 0);
  const Send answer = take_sends().at(0);
  relay.note_left(answer.charge.value(), now);
  EXPECT_EQ(down_entered(), answer.bytes.size() + kIpv4HeaderBytes);
}

TEST_F(Crowd, AttachesThatWereHeldUpGetAFewAnswersAndAreAllCounted) {
  const Identity known = car(1);
  attach(known);
  for (int held = 0; held < 100; ++held, now += 1ms) feed(attach_of(known));
  EXPECT_EQ(take_sends().size(), 3);
  run(1s);
  EXPECT_EQ(relay.output().submissions.size(), 101);
  EXPECT_TRUE(is_answered_at_once(attach_of(known)));
}

TEST_F(Crowd, AnAttachThatWasHeldPastMidnightIsAnsweredUnderTheDayOfOtherCarsClocks) {
  Sender other = attach(car(2));
  const StreamId stream = on_day(other.stream, day_of(kWall));
  const wire::UpMessage message{{.report = wire::UsageReport{.clock = wire::ClockCheck{kWall + 20s}}}};
  Bytes report = wire::begin_cellular(
      {message.kind(), other.stream, kNoSite, {}, other.channel.counter(), day_of(kWall)});
  ByteWriter out(report);
  wire::put_message(out, stream, message);
  other.channel.seal(report);
  feed(report);

  const Identity held = car(1);
  feed(secret_of(held).write_attach(StreamId{1}, day_of(kWall - 1s), kSite,
                                    {.car = CarId{1}, .credential = held.credential}));
  relay.tick(now);
  EXPECT_EQ(day_of(take_sends().at(0).charge.value().stream), day_of(kWall));
}

// Uplinks of a listed car that has no session.
struct StrayUplinks : Crowd {
  StrayUplinks() { list({receiver.credential}); }

  Bytes try_of(const Identity& from, uint32_t counter, uint64_t counted_up, CarId as = CarId{2}) const {
    const wire::UpMessage message{.probe = {{.trying = wire::Probe::Try{}}},
                                  .origin = {{CarId{1}, kRun, counted_up}}};
    Bytes datagram = wire::begin_cellular({message.kind(), StreamId{1}, kNoSite, as, counter, day_of(kWall)});
    ByteWriter out(datagram);
    wire::put_message(out, {}, message);
    wire::Sealer(secret_of(from).probe_key({StreamId{1}, CarId{1}, kRun}))
        .seal(datagram, 0, datagram.size(), counter);
    return datagram;
  }

  uint64_t billed_up() {
    run(1s);
    std::map<EntryKey, uint64_t> merged;
    for (const Submission& submission : relay.output().submissions) {
      for (const LedgerEntry& entry : submission.entries)
        merged[entry.key] = std::max(merged[entry.key], entry.up);
    }
    uint64_t sum = 0;
    for (const auto& [key, up] : merged) sum += up;
    return sum;
  }

  static constexpr WriterId kRun{77};
  Identity receiver = car(2);
};

// The receiver has restarted, and a call that invites its ended run is held up.
struct LateInvitation : StrayUplinks {
  LateInvitation() { receiver = car(3); }  // which is not listed, so its first invitations queue

  Bytes call_for(WriterId run) {
    return seal(sender,
                {.invitations = {{.car = CarId{3}, .writer = run, .credential = receiver.credential}}});
  }

  bool seats_the_new_run() {
    run(1ms);
    feed(try_of(receiver, 0, 0, CarId{3}));
    return relay.counters()[Counter::kSeats] == 1;
  }

  static constexpr WriterId kEndedRun{78};
  Identity sender_car = car(1);
  Sender sender = attach(sender_car);
};

TEST_F(LateInvitation, TakesNoSeatFromANewerOne) {
  const Bytes late = call_for(kEndedRun);
  feed(call_for(kRun));
  run(1ms);
  feed(late);
  EXPECT_TRUE(seats_the_new_run());
}

// A sender of 0.6.0 grants repairs without waiting for an echo.
using Seat = LateInvitation;

TEST_F(Seat, IsSentNothingBeforeItsGreeting) {
  feed(call_for(kRun));
  ASSERT_TRUE(seats_the_new_run());
  take_sends();
  FrameNumber frame = 0;
  const auto upload = [&] {
    Bytes packet;
    ByteWriter header(packet);
    wire::put_packet_header(header, {.frame = ++frame, .count = 1});
    packet.resize(500);
    Bytes datagram = wire::begin_cellular(
        {wire::Kind::kUpload, sender.stream, kNoSite, {}, sender.channel.counter(), day_of(kWall)});
    ByteWriter out(datagram);
    wire::put_upload(out, {wire::timestamp_of(now), wire::timestamp_of(now + 20ms), {CarId{3}}}, packet);
    sender.channel.seal(datagram);
    feed(datagram);
  };
  upload();
  feed(seal(sender, {.answers = {{.car = CarId{3}, .echo = 0}}}));
  ASSERT_EQ(relay.counters()[Counter::kUploads], 1);
  EXPECT_THAT(take_sends(), testing::IsEmpty());

  feed(seal(sender, {.answers = {{.car = CarId{3}, .echo = 0, .greeted = true}}}));
  upload();
  EXPECT_EQ(take_sends().size(), 2);
  EXPECT_EQ(relay.counters()[Counter::kRepairs], 1);
}

TEST_F(LateInvitation, ReplacesNoNewerOneThatStillQueues) {
  const Bytes late = call_for(kEndedRun);
  feed(call_for(kRun));
  feed(late);
  EXPECT_TRUE(seats_the_new_run());
}

TEST_F(LateInvitation, IsLateThoughItIsTheNewestOfAnEarlierSession) {
  post(sender, {});
  const Bytes late = call_for(kEndedRun);
  sender = attach(sender_car);
  feed(call_for(kRun));
  run(1ms);
  feed(late);
  EXPECT_TRUE(seats_the_new_run());
}

TEST_F(LateInvitation, OfTheNewRunStillReplacesTheEndedOne) {
  feed(call_for(kEndedRun));
  run(1ms);
  const Bytes late = call_for(kRun);
  post(sender, {});
  feed(late);
  EXPECT_TRUE(seats_the_new_run());
}

TEST_F(StrayUplinks, NoFloodOfForgedTriesPushesOutOneThatProvesItself) {
  feed(try_of(receiver, 0, 0));
  const Bytes model = try_of(car(3), 1, 0, CarId{0});
  for (uint32_t count = 0; count < 80'000; ++count) {
    Bytes forged = wire::begin_cellular(
        {wire::Kind::kProbeUp, StreamId{1}, kNoSite, CarId{count % 100 == 0 ? 2 : count}, 1, day_of(kWall)});
    forged.insert(forged.end(), model.begin() + std::ssize(forged), model.end() - sizeof count);
    ByteWriter(forged).put(count);
    Address from = loopback_address(static_cast<uint16_t>(count));
    if (count >= 40'000) std::memcpy(from.ip.data(), &count, sizeof count);
    relay.on_datagram(from, forged, now, now += 1us);
  }
  Sender sender = attach(car(1));
  post(sender, {.invitations = {{.car = CarId{2}, .writer = kRun, .credential = receiver.credential}}});
  EXPECT_EQ(relay.counters()[Counter::kSeats], 1);
}

TEST_F(StrayUplinks, ATryWithoutAnInvitationIsBilledWithThoseBeforeItAndItsReplaysAreNot) {
  const Bytes first = try_of(receiver, 0, 0);
  const Bytes later = try_of(receiver, 9, 700);
  for (int replay = 0; replay < 3; ++replay) {
    feed(later);
    feed(first);
    EXPECT_EQ(billed_up(), 700 + later.size() + kIpv4HeaderBytes);
  }
  EXPECT_THAT(take_sends(), testing::IsEmpty());
}

TEST_F(StrayUplinks, AStrangersTryIsBilledOnceItsCarIsMetOrListed) {
  uint64_t bytes = 0;
  for (const uint32_t id : {5, 6}) {
    const Identity stranger = car(id);
    const Bytes last = try_of(stranger, 9, 700, CarId{id});
    feed(try_of(stranger, 0, 0, CarId{id}));
    feed(last);
    EXPECT_EQ(billed_up(), bytes);
    const Bytes later_run = id == 5 ? attach_of(stranger) : Bytes();
    later_run.empty() ? list({stranger.credential}) : feed(later_run);
    bytes +=
        700 + last.size() + kIpv4HeaderBytes + (later_run.empty() ? 0 : later_run.size() + kIpv4HeaderBytes);
    EXPECT_EQ(billed_up(), bytes);
  }
  feed(try_of(car(3), 0, 700, CarId{7}));
  list({car(7).credential});
  EXPECT_EQ(billed_up(), bytes) << "that one was forged";
}

TEST_F(StrayUplinks, ATryThatIsForgedOrAlteredIsBilledToNobody) {
  feed(try_of(car(3), 0, 700));
  const Bytes genuine = try_of(receiver, 0, 700);
  for (size_t bit = 0; bit < 8 * genuine.size(); ++bit) {
    Bytes altered = genuine;
    altered[bit / 8] ^= 1 << bit % 8;
    feed(altered);
  }
  EXPECT_EQ(billed_up(), 0);
}

TEST_F(StrayUplinks, AnAttachThatIsTooOldToAnswerIsBilled) {
  const Bytes stale = attach_of(receiver);
  feed(stale, 1s);
  EXPECT_EQ(billed_up(), stale.size() + kIpv4HeaderBytes);
  EXPECT_THAT(take_sends(), testing::IsEmpty());
}

TEST_F(StrayUplinks, SoIsAStrangersWithItsOtherLegsAndAForgeryIsNot) {
  const Identity stranger = car(5);
  const Bytes stale = secret_of(stranger).write_attach(
      StreamId{5}, day_of(kWall), kSite,
      {.car = CarId{5},
       .number = 1,
       .credential = stranger.credential,
       .counts = {{.stream = on_day(StreamId{5}, day_of(kWall)), .site = SiteId{1}, .up = 700}}});
  Bytes forged = stale;
  forged.back() ^= 1;
  Bytes other_forged = attach_of(car(6));
  other_forged.back() ^= 1;
  for (const Bytes& datagram : {forged, other_forged, stale, stale}) feed(datagram, 1s);
  EXPECT_EQ(billed_up(), stale.size() + kIpv4HeaderBytes + 700);
  EXPECT_THAT(take_sends(), testing::IsEmpty());
}

// A relay that dies just before it sends has saved the same as one that dies just after.
TEST_F(StrayUplinks, LimitAnAnswerThatItsCarDoesNotLiveToReadIsUnbilledIfItsRelayDiesAtOnce) {
  feed(secret_of(receiver).write_attach(
      StreamId{1}, day_of(kWall), kSite,
      {.car = CarId{2}, .number = 1, .credential = receiver.credential, .receipt_wanted = true}));
  const auto saved_down = [&] {
    uint64_t down = 0;
    for (const Submission& submission : relay.output().submissions)
      for (const LedgerEntry& entry : submission.entries) down = std::max(down, entry.down);
    return down;
  };
  EXPECT_THAT(take_sends(), testing::IsEmpty());
  relay.on_ledger_saved(relay.output().submissions.at(0).ticket, now);
  const Send answer = take_sends().at(0);
  EXPECT_EQ(saved_down(), 0);
  relay.note_left(*answer.charge, now);
  EXPECT_EQ(saved_down(), 0);
  run(1s);
  EXPECT_EQ(saved_down(), answer.bytes.size() + kIpv4HeaderBytes);
}

// One attach that names that day, at a relay that has just started and has heard those peers' clocks.
struct LoneAttach : Crowd {
  LoneAttach(Day day, WallTime wall, const std::vector<WallTime>& peers = {}, uint64_t counted_up = 0) {
    const Identity sender = fleet.issue(Role::kCar, 1, entropy, wall + 24h);
    relay.set_wall_time(wall);
    for (size_t i = 0; i < peers.size(); ++i)
      relay.note_peers_time(static_cast<SiteId>(50 + i), peers[i], now);
    datagram = secret_of(sender).write_attach(
        StreamId{1}, day, kSite,
        {.car = CarId{1}, .credential = sender.credential, .counted_up = counted_up});
    feed(datagram);
    relay.tick(now);
    waited = relay.output().sends.empty();
    if (waited) relay.tick(now += 20ms);
    relay.note_left(take_sends().at(0).charge.value(), now);
    run(1s);
    first = relay.output().submissions.front().entries.at(0);
    entry = relay.output().submissions.back().entries.at(0);
  }
  void TestBody() override {}

  Bytes datagram;
  bool waited = false;
  LedgerEntry first;
  LedgerEntry entry;  // the last
};

TEST(HeldAttach, IsAnsweredUnderTheNewDayOnceTwoRelaysClocksAgreeOnIt) {
  const Day day = kFirstPlausibleDay + std::chrono::days(9);
  const WallTime right = day + 20s;
  const WallTime wrong = day - 1h;
  const auto moves = [&](WallTime own, const std::vector<WallTime>& peers) {
    return day_of(LoneAttach(day_of(wrong), own, peers).entry.key.stream) == day;
  };
  EXPECT_TRUE(moves(right, {right}));
  EXPECT_TRUE(moves(wrong, {right, right}));
  EXPECT_FALSE(moves(right, {wrong, wrong}));
  EXPECT_FALSE(moves(wrong, {right}));
}

TEST(HeldAttach, WaitsOnlyAtARelayThatHasAnotherDateAndKnowsNoOtherClock) {
  const Day day = kFirstPlausibleDay + std::chrono::days(9);
  EXPECT_TRUE(LoneAttach(day, day + 24h).waited);
  EXPECT_FALSE(LoneAttach(day, day + 23h).waited);
  EXPECT_FALSE(LoneAttach(day, day + 24h, {day + 24h}).waited);
  EXPECT_FALSE(LoneAttach(kNoDay, day + 24h).waited);
}

// A relay that has forgotten an attach gets the same bytes in a replay, whose answer must merge with the
// first.
TEST(KnownBugOfBills, AnAttachThatIsHeldUntilOverAMinuteAfterMidnightIsAnsweredUnderItsOwnDay) {
  const Day day = kFirstPlausibleDay + std::chrono::days(9);
  const LoneAttach prompt(day, day + 23h, {day + 23h});
  const LoneAttach held(day, day + 24h + 2min, {day + 24h + 2min});
  EXPECT_EQ(held.entry.down, prompt.entry.down);
  known_bug([&] { EXPECT_EQ(day_of(held.entry.key.stream), day + std::chrono::days(1)); });
}

TEST_F(Crowd, AttachesThatComeNewestFirstGetFourAnswersThoughTheirSessionsLapseMeanwhile) {
  const Identity sender = car(1);
  std::vector<Bytes> held(40);
  for (Bytes& each : held) each = attach_of(sender);
  for (; !held.empty(); held.pop_back()) {
    feed(held.back());
    relay.tick(now);
    for (int second = 0; held.size() % 8 == 1 && second < 5; ++second) relay.tick(now += 1s);
  }
  EXPECT_EQ(take_sends().size(), 4);
  EXPECT_TRUE(is_answered_at_once(attach_of(sender)));
}

TEST(UndatedAttach, IsCountedAndAnsweredAsUndatedSoThatAReplayOnAnyDayMerges) {
  const LoneAttach attach(kNoDay, kWall);
  EXPECT_EQ(day_of(attach.entry.key.stream), kNoDay);
  EXPECT_EQ(attach.entry.up, attach.datagram.size() + kIpv4HeaderBytes);
  EXPECT_EQ(attach.entry.down, wire::kAttachedBytes + kIpv4HeaderBytes);
}

TEST(UndatedAttach, CarriesOnWhatItsCarHasCountedAsUndatedForGood) {
  const LoneAttach attach(kNoDay, kWall, {}, 900);
  const LedgerEntry& entry = attach.first;
  EXPECT_EQ(std::tuple(day_of(entry.key.stream), entry.key.side, entry.up),
            std::tuple(kNoDay, Side::kCarriedOn, 900 + attach.datagram.size() + kIpv4HeaderBytes));
}

TEST(UndatedAttach, IsNotAnsweredAgainByTheRelaysNextRun) {
  LoneAttach first(kNoDay, kWall);
  const std::vector<uint64_t> kept = first.relay.take_undated_answered();
  EXPECT_THAT(first.relay.take_undated_answered(), testing::IsEmpty());
  const auto answers = [&](const std::vector<uint64_t>& remembered) {
    Relay next(
        {.site = kSite, .identity = first.identity, .city = first.city(), .undated_answered = remembered},
        first.entropy, kWall + 24h, first.now);
    next.on_datagram(loopback_address(9), first.datagram, first.now, first.now);
    next.tick(first.now);
    return next.output().sends.size();
  };
  EXPECT_EQ(answers({}), 1);
  EXPECT_EQ(answers(kept), 0);
  EXPECT_THAT(LoneAttach(day_of(kWall), kWall).relay.take_undated_answered(), testing::IsEmpty());
}

// The network may as well have held it up, and then lost its answer, which the carrier would bill.
TEST(KnownBug, ARecordedAttachThatNeverArrivedIsBilledOneAnswer) {
  const LoneAttach replayed(kNoDay, kWall + 24h);
  known_bug([&] { EXPECT_EQ(replayed.entry.down, 0); });
}

TEST(KnownBug, ARelayThatKnowsNoOtherClockAnswersAnAttachHeldPastMidnightUnderTheDayBefore) {
  const LoneAttach attach(day_of(kWall - 1s), kWall + 20s);
  known_bug([&] { EXPECT_EQ(day_of(attach.entry.key.stream), day_of(kWall)); });
}

}  // namespace
}  // namespace sidelink::relay
