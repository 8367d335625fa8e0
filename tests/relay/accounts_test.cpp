// Real cars and relays together: the ledger's count of downlinks that never reached their car.
#include "relay/accounts.h"

#include "car/common/config.h"
#include "relay/sessions.h"
#include "support/known_bug.h"
#include "support/trip_test.h"

namespace sidelink::test {
namespace {

constexpr SiteId kRelay{0};  // the stream's

struct LostDownlinks : TripTest {
  void SetUp() override {
    trip.emplace();
    trip->drops = [this](const Datagram& datagram) {
      const bool to_far = datagram.path == Datagram::Path::kToCar && Street::car_at(datagram.to) == kFar;
      if (to_far && Street::address_of(kRelay) == datagram.from) {
        const size_t bytes = datagram.bytes.size() + car::Policy{}.overhead_bytes;
        sent += bytes;
        lost += far_is_deaf ? bytes : 0;
      }
      return to_far && far_is_deaf;
    };
    trip->run(4s);
    lose_a_packet_of_every(2);
  }

  // The far car's modem is down from just before its next repair is sent.
  void go_down() {
    while (trip->run_to_next_frame() % 2 != 0) trip->run(1ms);
    for (const size_t before = trip->sent[Kind::kUpload]; trip->sent[Kind::kUpload] == before;)
      trip->run(250us);
    set_modem(false);
  }

  void set_modem(bool up) {
    far_is_deaf = !up;
    const Instant now = trip->clock(trip->machine(kFar));
    trip->car(kFar).set_modem_up(up, now);
  }

  uint64_t entered(Side side) { return trip->outcome().ledger[{kFar, kRelay, side}].second; }

  bool far_is_deaf = false;
  size_t sent = 0;
  size_t lost = 0;
};

TEST_F(LostDownlinks, AreBilledThoughTheCarHasNoService) {
  go_down();
  trip->run(2s);
  set_modem(true);
  trip->run(3s);
  const size_t sent_then = sent;
  trip->run(150ms);
  EXPECT_GT(lost, wire::kPayloadBytesMax);
  EXPECT_GE(entered(Side::kRelay), sent_then);
  EXPECT_LE(entered(Side::kCar), sent - lost);
}

// An account and the ledger's outbox each have a round of 100 ms, and the two need not be in step.
TEST_F(LostDownlinks, AreSavedWithinMomentsByARelayWithFewCars) {
  constexpr size_t kStepsAllowed = 22;
  std::vector<size_t> sent_then;
  for (size_t step = 0; step < 200; ++step) {
    sent_then.push_back(sent);
    if (step >= kStepsAllowed) {
      EXPECT_GE(entered(Side::kRelay), sent_then[step - kStepsAllowed]);
    }
    trip->run(10ms);
  }
}

TEST(Accounts, ASilentCarsDownlinksMoveOnAtMidnightByTheCarsClocksAlone) {
  constexpr Day kDay{std::chrono::year{2027} / 1 / 5};
  SeededEntropy entropy(1);
  relay::Context context{.entropy = entropy, .wall = kDay + 24h + 5s};
  relay::Accounts accounts(context);
  const Instant now{};
  EXPECT_EQ(accounts.day_after_midnight(kDay, now), kDay);
  accounts.submit_report({}, {}, {}, {.clock = wire::ClockCheck{kDay + 24h - 2s}}, {}, now);
  EXPECT_EQ(accounts.day_after_midnight(kDay, now + 1s), kDay);
  EXPECT_EQ(accounts.day_after_midnight(kDay, now + 3s), kDay + 24h);
  EXPECT_EQ(accounts.day_after_midnight(kDay - std::chrono::days{9}, now + 3s), kDay - std::chrono::days{9});
}

TEST(Accounts, DaysThatTheClocksHaveJustBeenSteppedPastHaveJustEnded) {
  using std::chrono::days;
  constexpr Day kDay{std::chrono::year{2027} / 1 / 5};
  SeededEntropy entropy(1);
  relay::Context context{.entropy = entropy};
  relay::Accounts accounts(context);
  const Instant now{};
  for (const int skipped : {0, 2, 9})
    accounts.note_peers_time(SiteId{1}, context.wall = kDay + days{skipped} + 5h, now);
  for (const int named : {0, 2, 8, 9})
    EXPECT_EQ(accounts.day_after_midnight(kDay + days{named}, now), kDay + days{9});
  for (const int named : {-1, 10})
    EXPECT_EQ(accounts.day_after_midnight(kDay + days{named}, now), kDay + days{named});
  accounts.note_peers_time(SiteId{1}, context.wall += 11min, now + 11min);
  EXPECT_EQ(accounts.day_after_midnight(kDay, now + 11min), kDay);
}

TEST(Accounts, ACarsReportJudgesTheRelaysClockAsItReadThen) {
  constexpr WallTime kNoon = Day{std::chrono::year{2027} / 1 / 5} + 12h;
  SeededEntropy entropy(1);
  relay::Context context{.entropy = entropy, .wall = kNoon};
  relay::Accounts accounts(context);
  const Instant now{};
  accounts.submit_report({}, {}, {}, {.clock = wire::ClockCheck{kNoon}}, {}, now);
  context.wall = kNoon + 24h + 30s;
  EXPECT_EQ(accounts.clock_error(now + 30s), 0s) << "every clock may have been stepped";
  accounts.submit_report({}, {}, {}, {.clock = wire::ClockCheck{kNoon + 30s}}, {}, now + 30s);
  EXPECT_EQ(accounts.clock_error(now + 30s), 24h);
  context.wall = kNoon + 40s;
  EXPECT_EQ(accounts.clock_error(now + 40s), 0s) << "it has been set right";
}

TEST(Accounts, ACarWasLastSeenAtTheTimeOnWhichTheClocksAgree) {
  constexpr Day kDay{std::chrono::year{2027} / 1 / 5};
  SeededEntropy entropy(1);
  relay::Context context{.entropy = entropy, .wall = kDay + std::chrono::days{60}};
  relay::Accounts accounts(context);
  accounts.submit_report({}, {}, {},
                         {.entries = {{}}, .clock = wire::ClockCheck{kDay + 1h}, .standing = CarStanding{}},
                         {}, Instant{});
  EXPECT_EQ(to_standing(context.output.submissions.at(0).entries.back()).seen, kDay + 1h);
}

TEST(Accounts, FollowTheFramesOfAViewerWhoseRepairsComeThroughAnotherSite) {
  SeededEntropy entropy(1);
  relay::Context context{.entropy = entropy};
  relay::Accounts accounts(context);
  const relay::Payer session{CarId{1}, 2, 3, WriterId{8}};
  const StreamId stream{4};
  accounts.count_received(session, {.kind = Kind::kUpload, .stream = stream, .day = {}}, 100, {});
  const auto due_after = [&](uint64_t here, uint64_t elsewhere, std::optional<WriterId> run = {}) {
    accounts.submit_report(session, {}, 1,
                           {.entries = {{stream, context.config.site, {}, 0, 0, {.due = here}},
                                        {stream, SiteId{7}, run, 0, 0, {.due = elsewhere}}}},
                           {}, {});
    return context.counters[relay::Counter::kFramesDue];
  };
  EXPECT_EQ(due_after(10, 500), 10) << "the other site may have counted those";
  EXPECT_EQ(due_after(10, 530), 40);
  EXPECT_EQ(due_after(10, 530), 40);
  EXPECT_EQ(due_after(10, 9000, WriterId{5}), 40) << "an earlier run's are not of now";
}

TEST(KnownBugOfMetrics, TwoRelaysCountTheFramesOfAViewerThatReportsToBoth) {
  SeededEntropy entropy(1);
  const relay::Payer session{CarId{1}, 2, 3, WriterId{8}};
  const StreamId stream{4};
  uint64_t counted = 0;
  for (const SiteId site : {SiteId{0}, SiteId{1}}) {
    relay::Context context{.config = {.site = site}, .entropy = entropy};
    relay::Accounts accounts(context);
    accounts.count_received(session, {.kind = Kind::kUpload, .stream = stream, .day = {}}, 100, {});
    for (const uint64_t due : {30, 60, 90}) {
      wire::UsageReport report{.entries = {{stream, SiteId{0}, {}, 0, 0, {.due = due}}}};
      if (site != SiteId{0}) report.entries.insert(report.entries.begin(), {stream, site});
      accounts.submit_report(session, {}, 1, report, {}, {});
    }
    counted += context.counters[relay::Counter::kFramesDue];
  }
  EXPECT_GE(counted, 90);
  known_bug([&] { EXPECT_EQ(counted, 90); });
}

TEST(Accounts, CarryACarsCountOnFromItsLastReportAndNeverPastWhatItSent) {
  SeededEntropy entropy(1);
  relay::Context context{.entropy = entropy};
  relay::Accounts accounts(context);
  const relay::Payer session{CarId{1}, 2, 3, WriterId{8}};
  const StreamId stream{4};
  Instant now{};
  const auto receive = [&](uint32_t counter) {
    accounts.count_received(session, {.kind = Kind::kUpload, .stream = stream, .counter = counter, .day = {}},
                            100, now);
  };
  const auto report = [&](uint32_t counter, uint64_t up) {
    receive(counter);
    accounts.submit_report(session, {}, counter, {.entries = {{stream, context.config.site, {}, up}}}, {},
                           now);
    return context.output.submissions.back().ticket;
  };
  const auto carried_on = [&] {
    for (int i = 0; i < 3; ++i) accounts.tick(now += 1s);
    uint64_t up = 0;
    for (const relay::Submission& submission : std::exchange(context.output.submissions, {})) {
      const LedgerEntry& entry = submission.entries.at(0);
      if (entry.key.side == Side::kCarriedOn && entry.key.writer == session.run) up = entry.up;
    }
    return up;
  };
  report(9, 1000);
  receive(8);  // overtaken by the report, which has it
  receive(11);
  EXPECT_EQ(carried_on(), 1100);
  accounts.on_saved(report(12, 1300));
  EXPECT_EQ(carried_on(), 0) << "a report that is saved needs no copy";
}

TEST(Accounts, CountAnAttachThatNothingFollowsAndNoReplayOfIt) {
  SeededEntropy entropy(1);
  relay::Context context{.entropy = entropy};
  relay::Accounts accounts(context);
  Instant now{};
  for (const uint32_t session : {2, 3}) {
    accounts.count_attach({CarId{1}, session, 7}, StreamId{4}, 200, 0, now);
    accounts.count_sent({{CarId{1}, session, 7}, StreamId{4}, 50}, now);
    accounts.tick(now += 1s);
  }
  const LedgerEntry& entry = context.output.submissions.back().entries.at(0);
  EXPECT_EQ(std::tuple(entry.key.side, entry.up, entry.down), std::tuple(Side::kRelay, 200, 100));
}

TEST(Accounts, CountEachDownlinkOnceHoweverReportsAndTheKernelsWordAreOrdered) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    SeededEntropy entropy(seed);
    relay::Context context{.entropy = entropy};
    relay::Accounts accounts(context);
    relay::Sessions sessions(context, accounts);
    const Tariff real{kIpv4HeaderBytes, seed % 2 * 576};
    Instant now{};
    relay::Session& session = *sessions.add(
        {.car = CarId{1}, .stream = StreamId{4}, .address = loopback_address(1), .name = 7}, now);
    const StreamId stream = on_day(session.stream, session.day);
    std::vector<relay::Charge> held;
    uint64_t carried = 0;
    const auto report = [&] {
      session.tariff = real;
      const wire::UsageReport copy{
          .entries = {{stream, context.config.site, WriterId{7}, 0, carried, {}, Side::kRelay}}};
      sessions.count_fragments(session, copy, now);
      accounts.submit_report(session.payer(), {}, 0, copy, {}, now);
    };
    const auto let_go = [&] {
      for (const relay::Charge& charge : std::exchange(held, {})) sessions.note_left(charge, now);
    };
    for (int step = 0; step < 30; ++step) {
      const size_t bytes = 1 + entropy.next() % 1200;
      held.push_back(sessions.charge(session, bytes));
      carried += real.billed(bytes);
      if (entropy.next() % 4 == 0) report();
      if (entropy.next() % 4 == 0) let_go();
      ASSERT_LE(accounts.down_count(session.payer(), stream), carried) << seed;
    }
    report();
    let_go();
    ASSERT_EQ(accounts.down_count(session.payer(), stream), carried) << seed;
  }
}

TEST(Accounts, GoOnFromTheirTotalsAfterALongSilenceAndGoWithTheirSession) {
  SeededEntropy entropy(1);
  relay::Context context{.entropy = entropy};
  relay::Accounts accounts(context);
  const relay::Payer session{CarId{1}, 2, 3};
  const StreamId stream{4};
  Instant now{};
  const auto wait_a_minute = [&] {
    for (int i = 0; i < 60; ++i) accounts.tick(now += 1s);
  };
  for (int visit = 0; visit < 2; ++visit) {
    accounts.count_sent({session, stream, 100}, now);
    wait_a_minute();
  }
  EXPECT_EQ(context.output.submissions.back().entries.at(0).down, 200);
  accounts.note_session_ended(session.id);
  wait_a_minute();
  EXPECT_EQ(accounts.next_wakeup(), kNever);
}

}  // namespace
}  // namespace sidelink::test
