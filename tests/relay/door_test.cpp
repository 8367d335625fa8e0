// The door against a model of a worker: a queue of bounded length, and a fixed cost for each datagram.
#include "relay/door.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/random.h"
#include "wire/cellular.h"

namespace sidelink::relay {
namespace {

using wire::Kind;

constexpr Duration kCost = 10us;
constexpr Duration kStep = 500us;
constexpr size_t kQueueMax = 1500;
constexpr uint32_t kStreamsFull = 1000;  // take all of the worker's time
const Address kCar = loopback_address(1);

StreamId stream_of(uint32_t number) { return make_stream_id({}, mix(number)); }

Bytes uplink(uint32_t stream, Kind kind = Kind::kUpload) {
  return wire::begin_cellular({.kind = kind, .stream = stream_of(stream)});
}

class ModelWorker {
 public:
  struct Tally {
    double share_of_peak = 0;
    size_t well_served = 0;
    size_t shed = 0;  // of datagrams
  };

  explicit ModelWorker(uint64_t seed) : door(seed), entropy_(seed) {}

  // `crowd` further streams only attach. `stalled` says whether the worker is kept from running.
  Tally run(uint32_t streams, Duration span, uint32_t crowd = 0,
            const std::function<bool(Duration)>& stalled = {}) {
    while (uploads_.size() < streams + crowd) uploads_.push_back(uplink(uploads_.size()));
    sent_.assign(streams, 0);
    timely_.assign(streams, 0);
    Tally tally;
    for (const Instant began = now_; now_ < began + span; now_ += kStep) {
      for (auto count = (streams + crowd) * kStep / kCost / kStreamsFull; count > 0; --count) {
        const uint32_t stream = entropy_.next() % (streams + crowd);
        const bool is_own = stream < streams;
        uploads_[stream][0] = first_byte(is_own ? Kind::kUpload : Kind::kAttach);
        if (is_own) ++sent_[stream];
        if (!door.rule().admits(uploads_[stream], kCar))
          tally.shed += is_own ? 1 : 0;
        else if (queue_.size() < kQueueMax)
          queue_.emplace_back(stream, now_);
      }
      stalled&& stalled(now_ - began) ? void(stalled_ += kStep) : serve();
    }
    for (uint32_t stream = 0; stream < streams; ++stream) {
      tally.share_of_peak += timely_[stream] * to_seconds(kCost) / to_seconds(span);
      tally.well_served += 10 * timely_[stream] >= 9 * sent_[stream] ? 1 : 0;
    }
    return tally;
  }

  Door door;
  Duration cost = kCost;

 private:
  void serve() {
    Duration work{};
    for (; work < kStep && !queue_.empty(); work += cost, queue_.pop_front()) {
      const auto [stream, arrived] = queue_.front();
      door.note_admitted(stream >= timely_.size());
      if (stream < timely_.size() && now_ - arrived <= 20ms) ++timely_[stream];
    }
    door.note_turn({work, queue_.empty() ? 0us : now_ - queue_.front().second, std::exchange(stalled_, {})},
                   now_);
  }

  SeededEntropy entropy_;
  Instant now_{1h};
  Duration stalled_{};
  std::vector<Bytes> uploads_;
  std::deque<std::pair<uint32_t, Instant>> queue_;
  std::vector<int> sent_, timely_;
};

// Leaves about that share open.
void overload(Door& door, double share, Instant& now) {
  for (; door.open_share() > share; now += 10ms) door.note_turn({10ms, 10ms}, now);
}

TEST(Door, AWorkerWithUpToTenTimesItsStreamsServesNearlyAllThatItCanInFull) {
  for (const uint32_t streams : {1100, 1300, 1450, 2000, 10'000}) {
    ModelWorker worker(streams);
    worker.run(streams, 2s);
    const ModelWorker::Tally tally = worker.run(streams, 2s);
    EXPECT_GE(tally.share_of_peak, 0.9) << streams;
    EXPECT_GE(tally.well_served, 0.85 * kStreamsFull) << streams;
  }
}

TEST(Door, OpensAgainOnceTheLoadHasGone) {
  ModelWorker worker(1);
  worker.run(4 * kStreamsFull, 1s);
  ASSERT_LT(worker.door.open_share(), 0.3);
  worker.run(kStreamsFull / 4, 2s);
  EXPECT_TRUE(worker.door.rule().admits_all());
  EXPECT_EQ(worker.door.next_wakeup(), kNever);
}

TEST(Door, ShedsNothingForStallsFromWhichTheWorkerRecovers) {
  for (const Duration stall : {5ms, 30ms, 100ms, 400ms}) {
    ModelWorker worker(1);
    const auto stalled = [&](Duration since) { return since % (4 * stall) < stall; };
    EXPECT_EQ(worker.run(0.7 * kStreamsFull, 4s, 0, stalled).shed, 0) << stall.count();
  }
}

TEST(Door, ShedsNothingWhileTheWorkerSharesItsCoreForAMoment) {
  ModelWorker worker(1);
  const auto stalled = [](Duration since) { return since % 1s < 150ms && since % 4ms < 2ms; };
  EXPECT_EQ(worker.run(0.8 * kStreamsFull, 3s, 0, stalled).shed, 0);
}

// As while its neighbours on a shared host are busy. No clock shows that as a stall.
TEST(Door, ANearlyFullWorkerThatIsSlowForAMomentShedsOnlyForThatMoment) {
  for (const Duration slow : {60ms, 100ms, 200ms}) {
    ModelWorker worker(1);
    for (int second = 0; second < 3; ++second) {
      worker.cost = kCost * 13 / 10;
      worker.run(0.9 * kStreamsFull, slow);
      worker.cost = kCost;
      worker.run(0.9 * kStreamsFull, 200ms);
      EXPECT_EQ(worker.run(0.9 * kStreamsFull, 800ms - slow).shed, 0) << slow.count();
    }
  }
}

// Each cut empties the queue, and so leaves spare time that says little of the load.
TEST(Door, DoesNotSwingBackAgainAndAgainUnderALastingOverload) {
  Door door(1);
  Instant now{1h};
  double widest = 0;
  for (int cut = 0; cut < 5; ++cut) {
    overload(door, 0.4, now);
    for (int idle = 0; idle < 5; ++idle, now += 10ms) door.note_turn({.work = 1ms}, now);
    widest = door.open_share();
  }
  EXPECT_LT(widest, 0.45);
}

TEST(Door, AWorkerThatHasHalfACoreServesHalfAsMany) {
  ModelWorker worker(1);
  const auto stalled = [](Duration since) { return since % 4ms < 2ms; };
  worker.run(0.9 * kStreamsFull, 2s, 0, stalled);
  EXPECT_GE(worker.run(0.9 * kStreamsFull, 2s, 0, stalled).well_served, 0.4 * kStreamsFull);
}

// A full queue cannot lengthen, and its wait goes up and down with the worker's share of its core.
TEST(Door, NarrowsQuicklyThoughTheWaitInAFullQueueIsUneven) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SeededEntropy entropy(seed);
    Door door(seed);
    for (Instant now{1h}; now < Instant{1h + 800ms}; now += 10ms)
      door.note_turn({10ms, 15ms + entropy.next() % 8000 * 1us, 4ms}, now);
    EXPECT_LT(door.open_share(), 0.5) << seed;
  }
}

TEST(Door, ACrowdThatArrivesGivesWayToTheStreamsThatAreServed) {
  ModelWorker worker(1);
  EXPECT_EQ(worker.run(0.6 * kStreamsFull, 2s, 2 * kStreamsFull).shed, 0);
}

TEST(Door, TwoRelaysShedStreamsIndependently) {
  for (uint64_t salt = 0; salt < 20; salt += 2) {
    Door first(salt), second(salt + 1);
    Instant now{1h};
    overload(first, 0.5, now);
    overload(second, 0.5, now);
    int shed_by_both = 0;
    for (uint32_t stream = 0; stream < 4000; ++stream)
      shed_by_both +=
          !first.rule().admits(uplink(stream), kCar) && !second.rule().admits(uplink(stream), kCar);
    EXPECT_NEAR(shed_by_both, 4000 * (1 - first.open_share()) * (1 - second.open_share()), 120);
  }
}

TEST(Door, NoStreamWaitsForLongerThanATurnOverTheShareThatIsServed) {
  for (const double share : {0.95, 0.5, 0.1}) {
    Door door(1);
    Instant now{1h};
    overload(door, share, now);
    std::vector<Bytes> waiting;
    for (uint32_t stream = 0; stream < 200; ++stream) waiting.push_back(uplink(stream, Kind::kAttach));
    for (const Instant until = now + from_seconds(to_seconds(Door::kTurn) / door.open_share()); now < until;
         now += 100ms) {
      door.note_turn({.work = 100ms}, now);
      std::erase_if(waiting, [&](const Bytes& attach) { return door.rule().admits(attach, kCar); });
    }
    EXPECT_LE(door.open_share(), share);
    EXPECT_EQ(waiting.size(), 0) << share;
  }
}

TEST(Door, ItsCoarseRuleAdmitsAllThatItDoesAndLittleMore) {
  SeededEntropy entropy(1);
  for (int rules = 0; rules < 200; ++rules) {
    const auto draw = [&] { return static_cast<uint32_t>(entropy.next()); };
    const uint32_t last = draw();
    const DoorRule rule{draw() | 1, draw(), last, last / 2};
    int more = 0;
    for (uint32_t stream = 0; stream < 1000; ++stream) {
      const bool admitted = rule.admits(uplink(stream), kCar);
      ASSERT_GE(rule.coarse().admits(uplink(stream), kCar), admitted);
      more += rule.coarse().admits(uplink(stream), kCar) && !admitted ? 1 : 0;
    }
    EXPECT_LT(more, last < UINT32_MAX / 4 * 3 ? 40 : 180);
  }
}

TEST(Door, TheCoarseRuleOfANarrowArcIsAsCloseToIt) {
  for (uint32_t last = UINT32_MAX / 64; last < UINT32_MAX / 2; last += last / 7) {
    const DoorRule rule{1, last * 31, last, last};
    EXPECT_LT(rule.coarse().last_place, 1.07 * last);
  }
}

TEST(Door, BarsOneHostsDatagramsOfOneStreamForAWhile) {
  Door door(1);
  const Instant now{1h};
  EXPECT_TRUE(door.bar(stream_of(1), kCar, now));
  EXPECT_FALSE(door.rule().admits(uplink(1), loopback_address(2)));
  EXPECT_TRUE(door.rule().admits(uplink(1), *parse_address("127.0.0.2:1")));
  EXPECT_TRUE(door.rule().admits(uplink(2), kCar));
  door.tick(door.next_wakeup());
  EXPECT_TRUE(door.rule().admits_all());
}

TEST(FloodMeter, LetsTheFastestSoundStreamPass) {
  FloodMeter meter;
  Instant now{1h};
  for (int frame = 0; frame < 300; ++frame, now += 33ms)
    for (int upload = 0; upload < 260; ++upload) ASSERT_FALSE(meter.overflows(now));
  int passed = 0;
  while (!meter.overflows(now)) ++passed;
  EXPECT_EQ(passed, FloodMeter::kBurstMax);
}

}  // namespace
}  // namespace sidelink::relay
