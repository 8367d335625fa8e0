// What a listener hears of one car over two drives between which its program keeps running.
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "car/car.h"
#include "car/common/config.h"
#include "wire/direct.h"
#include "wire/fleet.h"
#include "wire/record_exchange.h"

namespace sidelink::car {
namespace {

constexpr CarId kAhead{1};
constexpr Duration kPeriod = 33ms;

class Guise : public testing::Test {
 protected:
  struct Heard {
    std::set<StreamId> streams;
    std::optional<FrameNumber> first_frame;
    std::map<const Car*, int> guises;  // new ones
    size_t frames_received = 0;
    size_t frames_acknowledged = 0;
  };

  Guise() { sender.start_streaming({.codec = Codec::kVp8, .floor_bytes_per_s = 30'000}); }

  Car make_car(uint32_t id) {
    const auto city = std::make_shared<const wire::City>(wire::City{.trust = fleet.trust()});
    return {{fleet.issue(wire::Role::kCar, id, entropy), city, {.repair = false}},
            entropy,
            WallTime{1'800'000'000s},
            now};
  }

  void capture(Heard& heard) {
    const ReferenceState state = sender.references(now);
    heard.frames_acknowledged += state.decoded != 0 && state.newest == next - 1 ? 1 : 0;
    const auto reference = state.key_wanted ? std::nullopt : std::optional(next - 1);
    ASSERT_TRUE(sender.send_frame({next++, reference, now, Bytes(2000, 7)}, now));
  }

  void air(Car& from, Car& to, Heard& heard) {
    from.veil_output();
    for (const Bytes& datagram : std::exchange(from.output().direct, {})) {
      const wire::DirectDatagram read = wire::parse_direct(datagram).value();
      heard.streams.insert(on_day(read.stream, {}));
      if (read.kind == wire::Kind::kVideo && !heard.first_frame)
        heard.first_frame = wire::parse_packet(read.body).value().frame;
      to.on_direct(to.unveiled(datagram), now, now);
    }
  }

  Heard run(Duration span) {
    Heard heard;
    for (const Instant end = now + span; now < end; now += 1ms) {
      for (Car* car : {&sender, &viewer}) heard.guises[car] += car->review_guise(now) ? 1 : 0;
      if (now.time_since_epoch() % kPeriod == 0us) capture(heard);
      for (Car* car : {&sender, &viewer}) car->tick(now);
      air(sender, viewer, heard);
      air(viewer, sender, heard);
      heard.frames_received += std::exchange(viewer.output().frames, {}).size();
    }
    return heard;
  }

  SeededEntropy entropy{1};
  wire::Fleet fleet{entropy};
  Instant now{1h};
  Car sender = make_car(1);
  Car viewer = make_car(2);
  FrameNumber next = 0;
};

TEST_F(Guise, LastsAsLongAsAStreamAndNotIntoTheNextDrive) {
  ASSERT_TRUE(viewer.watch(kAhead, now));
  Heard first = run(2 * kGuiseLasts);
  EXPECT_EQ(first.streams.size(), 1);
  EXPECT_EQ(first.guises[&sender] + first.guises[&viewer], 0);

  viewer.unwatch(kAhead, now);
  run(1s);
  Heard parked = run(2 * kGuiseLasts + 1s);
  EXPECT_EQ(parked.streams.size(), 3);
  EXPECT_EQ(parked.guises[&sender], 2);
  EXPECT_EQ(parked.guises[&viewer], 2);

  ASSERT_TRUE(viewer.watch(kAhead, now));
  const Heard second = run(3s);
  EXPECT_LT(second.first_frame.value(), 100) << "the camera has counted to " << next;
  EXPECT_GE(second.frames_received, 88);
  EXPECT_GE(second.frames_acknowledged, 80) << "in the camera's own numbers";
}

TEST_F(Guise, EndsWithASleepInTheMiddleOfAStream) {
  ASSERT_TRUE(viewer.watch(kAhead, now));
  const Heard before = run(10s);
  now += 8h;
  Heard after = run(3s);
  EXPECT_EQ(after.guises[&sender], 1);
  EXPECT_EQ(after.guises[&viewer], 1);
  for (const StreamId stream : before.streams) EXPECT_FALSE(after.streams.contains(stream));
  EXPECT_LT(after.first_frame.value(), 5);
  EXPECT_GE(after.frames_received, 85);
}

TEST_F(Guise, ARecordedQuestionFindsNoCarOnALaterDrive) {
  run(1s);
  wire::Trust trust = fleet.trust();
  const wire::RecordExchange::Members nobody;
  const Bytes question = wire::RecordExchange(CarId{2}, trust, nobody)
                             .begin(sender.own_stream().value(), kAhead, true, now)
                             .value();
  const auto is_answered = [&] {
    sender.on_direct(question, now, now);
    return !std::exchange(sender.output().direct, {}).empty();
  };
  EXPECT_TRUE(is_answered());
  run(kGuiseLasts);
  EXPECT_FALSE(is_answered());
}

}  // namespace
}  // namespace sidelink::car
