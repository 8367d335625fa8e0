#include "node/car/common/car_process.h"

#include <gtest/gtest.h>

#include <deque>

#include "car/common/config.h"
#include "car/common/counter.h"
#include "media/sources/frame_generator.h"
#include "node/car/links/direct_link.h"
#include "wire/fleet.h"

namespace sidelink::node {
namespace {

// Moves only when told to. Ports give it arrivals as negative instants, to tell them from readings of the
// time.
struct HandClock : Clock {
  Instant from_system(Instant system) const override {
    return system < Instant{} ? Instant{-system.time_since_epoch()} : time;
  }
  Instant to_system(Instant) const override { return kNever; }
  Duration suspended() const override { return slept; }
  Instant time{1s};
  Duration slept{};
};

// Gives one datagram at a time. The process is stalled just after each read, as if it had lost its core.
struct StallingPort : Port {
  explicit StallingPort(HandClock& owner) : clock(owner) {}

  int descriptor() const override { return -1; }
  void send(const Address&, ByteView bytes, Instant) override {
    if (video_goes_to != nullptr && video_bytes_in(bytes) > 0)
      *video_goes_to += video_bytes_in(bytes);
    else
      sent.emplace_back(bytes.begin(), bytes.end());
  }
  Unaired take_unaired() override { return {std::exchange(dropped_bytes, 0), false, stuck_bytes}; }
  void flush() override {
    if (std::ranges::count(sent, held_up, wire::kind_of) > 0 && meanwhile) meanwhile();
  }

  Batch receive() override {
    if (!waiting_by(clock.time)) return {};
    const Instant at = waiting.front().first;
    held = std::move(waiting.front().second);
    waiting.pop_front();
    arrival = {{}, Instant{-at.time_since_epoch()}, held};
    const bool drained = !waiting_by(clock.time);
    clock.time += std::exchange(stall, 0us);
    return {{&arrival, 1}, drained};
  }

  bool waiting_by(Instant now) const { return !waiting.empty() && waiting.front().first <= now; }

  HandClock& clock;
  std::deque<std::pair<Instant, Bytes>> waiting;
  std::vector<Bytes> sent;
  size_t dropped_bytes = 0;
  size_t stuck_bytes = 0;
  size_t* video_goes_to = nullptr;  // one of those, and not the air
  Duration stall{};
  wire::Kind held_up{};  // `meanwhile` is called just before such a datagram leaves
  std::function<void()> meanwhile;
  Bytes held;
  Arrival arrival;
};

// A car's process and another's bare core, with resends on the direct link so that no relay is needed.
class Link {
 protected:
  car::Config config_of(uint32_t id) {
    return {fleet_.issue(wire::Role::kCar, id, entropy_),
            std::make_shared<wire::City>(wire::City{.trust = fleet_.trust()}),
            {.adaptive = false, .direct_resend = true}};
  }

  void step(car::Car& core, Instant core_now, CarProcess& process) {
    for (const Bytes& datagram : std::exchange(direct_.sent, {}))
      core.on_direct(core.unveiled(datagram), core_now, core_now);
    core.tick(core_now);
    core.veil_output();
    for (Bytes& datagram : std::exchange(core.output().direct, {}))
      direct_.waiting.emplace_back(radio_free_ = std::max(radio_free_, clock_.time) + 400us,
                                   std::move(datagram));
    clock_.time += 200us;
    process.wake();
    const Task last(loop_, [this] {
      loop_.stop();
      return kNever;
    });
    loop_.run();
  }

  SeededEntropy entropy_{1};
  wire::Fleet fleet_{entropy_};
  HandClock clock_;
  Instant radio_free_;
  EventLoop loop_;
  StallingPort direct_{clock_};
  StallingPort cellular_{clock_};
  media::FrameGenerator camera_{{}, 1, CarId{1}};
};

// The receiver is the process.
class Pair : Link {
 public:
  // Returns the packets that the receiver asked for.
  uint64_t stream(Duration stall, bool lossy) {
    EXPECT_TRUE(receiver_.change().watch(CarId{1}, clock_.time));
    sender_.start_streaming(camera_.info());
    frames_ = 0;
    for (int frame = 0; frame < kFrames; ++frame) {
      const Instant capture = sender_now();
      captures_.push_back(capture);
      EXPECT_TRUE(sender_.send_frame(*camera_.next(capture, sender_.references(capture)), capture));
      if (lossy && frame > kSettled) sender_.output().direct.erase(sender_.output().direct.begin() + 3);
      if (frame > kSettled) direct_.stall = stall;
      while (sender_now() < capture + 33ms) step(sender_, sender_now(), receiver_);
    }
    EXPECT_GE(frames_, kFrames - kSettled);
    return receiver_.core().counters()[car::Counter::kPacketsAsked];
  }

  // The receiver's machine sleeps, and its clock counts only a part of that time.
  void suspend(Duration counted, Duration lost) {
    clock_.time += counted;
    clock_.slept += counted;
    clock_lost_ += lost;
  }

  Duration life_max() const { return life_max_; }  // from a frame's capture to its deadline, in true time

 private:
  static constexpr int kFrames = 60;
  static constexpr int kSettled = 20;

  Instant sender_now() const { return clock_.time + clock_lost_; }

  int frames_ = 0;
  Duration clock_lost_{};
  Duration life_max_{};
  std::vector<Instant> captures_;
  car::Car sender_{config_of(1), entropy_, clock_.wall(), clock_.time};
  CarProcess receiver_{
      loop_, clock_, {direct_, {Address{}}, cellular_}, config_of(2), [this](const ReceivedFrame& frame) {
        ++frames_;
        life_max_ = std::max(life_max_, frame.deadline + clock_lost_ - captures_.at(frame.number));
      }};
};

TEST(CarProcess, AsksForWhatWasLost) { EXPECT_GT(Pair().stream(0ms, true), 30U); }

TEST(CarProcess, KeepsDeadlinesRightThoughASuspendWasTimedWrongly) {
  Pair pair;
  pair.stream(0ms, false);
  pair.suspend(20ms, 100ms);
  pair.stream(0ms, false);
  EXPECT_LE(pair.life_max(), kFrameDeadline);
  EXPECT_GT(pair.life_max(), kFrameDeadline - 2ms);
}

struct SendingProcess : testing::Test, Link {
  // Only the receiver runs for that long. Gives the datagrams that then wait for the sender.
  size_t stall_sender(car::Car& receiver, Duration span) {
    for (const Instant end = clock_.time + span; clock_.time < end; clock_.time += 200us) {
      receiver.tick(clock_.time);
      receiver.veil_output();
      for (Bytes& datagram : std::exchange(receiver.output().direct, {}))
        direct_.waiting.emplace_back(clock_.time + 400us, std::move(datagram));
    }
    return direct_.waiting.size();
  }
};

TEST_F(SendingProcess, TellsOfANeedForAKeyFrameWithoutWaitingForTheNextFrame) {
  CarProcess sender(loop_, clock_, {direct_, {Address{}}, cellular_}, config_of(1),
                    [](const ReceivedFrame&) {});
  car::Car receiver(config_of(2), entropy_, clock_.wall(), clock_.time);
  const auto run = [&](Duration span) {
    for (const Instant end = clock_.time + span; clock_.time < end;) step(receiver, clock_.time, sender);
  };
  sender.change().start_streaming(camera_.info());
  ASSERT_TRUE(receiver.watch(CarId{1}, clock_.time));
  for (int frame = 0; frame < 20; ++frame) {
    ASSERT_TRUE(sender.send_frame(*camera_.next(clock_.time, {})));
    run(33ms);
  }
  run(30ms);
  EXPECT_FALSE(sender.key_wanted());
  receiver.note_decode_failed(CarId{1});
  run(3ms);
  EXPECT_TRUE(sender.key_wanted());
}

TEST_F(SendingProcess, ThatIsStalledBeforeAResendLeavesAnswersNoRequestFromMeanwhile) {
  CarProcess sender(loop_, clock_, {direct_, {Address{}}, cellular_}, config_of(1),
                    [](const ReceivedFrame&) {});
  car::Car receiver(config_of(2), entropy_, clock_.wall(), clock_.time);
  sender.change().start_streaming(camera_.info());
  ASSERT_TRUE(receiver.watch(CarId{1}, clock_.time));
  size_t requests_meanwhile = 0;
  direct_.held_up = wire::Kind::kResend;
  direct_.meanwhile = [&] {
    if (requests_meanwhile == 0) requests_meanwhile = stall_sender(receiver, 12ms);
  };
  for (int frame = 0; frame < 30; ++frame) {
    ASSERT_TRUE(sender.send_frame(*camera_.next(clock_.time, sender.references(clock_.time))));
    if (frame == 29) direct_.sent.erase(direct_.sent.begin() + 3);
    for (const Instant end = clock_.time + 33ms; clock_.time < end;) step(receiver, clock_.time, sender);
  }
  EXPECT_GT(requests_meanwhile, 1U);
  EXPECT_EQ(sender.core().counters()[car::Counter::kPacketsResent], 1U);
}

TEST_F(SendingProcess, ThatIsStalledBeforeAFrameLeavesAnswersNoRequestFromMeanwhile) {
  CarProcess sender(loop_, clock_, {direct_, {Address{}}, cellular_}, config_of(1),
                    [](const ReceivedFrame&) {});
  car::Car receiver(config_of(2), entropy_, clock_.wall(), clock_.time);
  sender.change().start_streaming(camera_.info());
  ASSERT_TRUE(receiver.watch(CarId{1}, clock_.time));
  direct_.held_up = wire::Kind::kVideo;
  for (int frame = 0; frame < 30; ++frame) {
    if (frame == 29) direct_.meanwhile = [&] { stall_sender(receiver, 20ms); };
    ASSERT_TRUE(sender.send_frame(*camera_.next(clock_.time, sender.references(clock_.time))));
    direct_.meanwhile = nullptr;
    for (const Instant end = clock_.time + 33ms; clock_.time < end;) step(receiver, clock_.time, sender);
  }
  EXPECT_GT(sender.core().counters()[car::Counter::kRefusedPremature], 0U);
  EXPECT_EQ(sender.core().counters()[car::Counter::kPacketsResent], 0U);
}

TEST_F(SendingProcess, AndItsViewerSpendNothingUntilVideoHasLeftTheRadio) {
  const wire::Site site{.key = fleet_.issue(wire::Role::kRelay, 0, entropy_).credential.exchange_key};
  const auto with_relay = [&](uint32_t id) {
    car::Config config = config_of(id);
    config.city = std::make_shared<wire::City>(wire::City{.sites = {site}, .trust = fleet_.trust()});
    return config;
  };
  CarProcess sender(loop_, clock_, {direct_, {Address{}}, cellular_}, with_relay(1),
                    [](const ReceivedFrame&) {});
  car::Car receiver(with_relay(2), entropy_, clock_.wall(), clock_.time);
  const auto stream = [&](size_t* video_goes_to) {
    direct_.video_goes_to = video_goes_to;
    for (int frame = 0; frame < 15; ++frame) {
      ASSERT_TRUE(sender.send_frame(*camera_.next(clock_.time, {})));
      for (const Instant end = clock_.time + 33ms; clock_.time < end;) step(receiver, clock_.time, sender);
    }
  };
  for (car::Car* car : {&sender.change(), &receiver}) car->set_site(site.id, clock_.time);
  sender.change().start_streaming(camera_.info());
  ASSERT_TRUE(receiver.watch(CarId{1}, clock_.time));
  stream(&direct_.stuck_bytes);
  ASSERT_GT(direct_.stuck_bytes, 0);
  direct_.dropped_bytes = std::exchange(direct_.stuck_bytes, 0);
  stream(&direct_.dropped_bytes);
  EXPECT_EQ(cellular_.sent.size() + receiver.output().cellular.size(), 0);
  EXPECT_EQ(sender.core().counters()[car::Counter::kStreamBytes], 0);
  stream(nullptr);
  EXPECT_GT(cellular_.sent.size(), 0);
  EXPECT_GT(sender.core().counters()[car::Counter::kStreamBytes], 0);
}

TEST(CarProcess, NeverTakesItsOwnStallForLoss) {
  for (const Duration stall : {5ms, 12ms, 20ms})
    EXPECT_EQ(Pair().stream(stall, false), 0U) << to_ms(stall) << " ms";
}

}  // namespace
}  // namespace sidelink::node
