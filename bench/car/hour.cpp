// Whether a car's core stays flat: one sender, three receivers and a relay stream for an hour of virtual
// time. The links are as plain as can be and nothing is recorded, so that all growth of the heap is the
// cores'.
#include <malloc.h>

#include <CLI/CLI.hpp>
#include <map>

#include "car/car.h"
#include "car/common/config.h"
#include "media/sources/frame_generator.h"
#include "relay/relay.h"
#include "wire/fleet.h"

namespace sidelink {
namespace {

constexpr size_t kCars = 1 + kReceiversMax;
constexpr size_t kRelay = kCars;
constexpr Duration kFrameInterval = 33'333us;
constexpr Duration kPacketTime = 400us;
constexpr Duration kLegDelay = 8ms;
constexpr uint64_t kLossPerMille = 10;
constexpr WallTime kWall{std::chrono::seconds{1'800'000'000}};

class Street {
 public:
  Street() {
    const wire::Fleet fleet(entropy_);
    const wire::Identity identity = fleet.issue(wire::Role::kRelay, 0, entropy_);
    const auto city =
        std::make_shared<wire::City>(wire::City{.sites = wire::grid_sites(1), .trust = fleet.trust()});
    city->sites[0].key = identity.credential.exchange_key;
    relay_.emplace(relay::Config{.identity = identity, .city = city}, entropy_, kWall, now_);
    for (uint32_t id = 0; id < kCars; ++id) {
      cars_[id].emplace(car::Config{fleet.issue(wire::Role::kCar, id, entropy_), city}, entropy_, kWall,
                        now_);
      cars_[id]->set_site(SiteId{0}, now_);
      if (id > 0) SIDELINK_ASSERT(cars_[id]->watch(CarId{0}, now_));
    }
    cars_[0]->start_streaming(camera_.info());
  }

  void run_for(Duration span) {
    spent = {};
    frames = 0;
    for (const Instant end = now_ + span; now_ < end;) step();
  }

  std::array<std::chrono::nanoseconds, kCars> spent{};
  uint64_t frames = 0;

 private:
  struct Flight {
    size_t from;
    size_t to;
    Bytes bytes;
  };

  template <typename Work>
  void drive(size_t id, Work work) {
    const auto began = std::chrono::steady_clock::now();
    car::Car& car = *cars_[id];
    work(car);
    if (car.next_wakeup() <= now_) car.tick(now_);
    spent[id] += std::chrono::steady_clock::now() - began;

    car::Output output = std::exchange(car.output(), {});
    frames += output.frames.size();
    for (car::CellularSend& send : output.cellular) {
      car.settle(send.charge, true, now_);
      flights_.emplace(now_ + kLegDelay, Flight{id, kRelay, std::move(send.bytes)});
    }
    for (const Bytes& datagram : output.direct) {
      radio_free_[id] = std::max(radio_free_[id], now_) + kPacketTime;
      for (size_t to = 0; to < kCars; ++to)
        if (to != id && entropy_.next() % 1000 >= kLossPerMille)
          flights_.emplace(radio_free_[id], Flight{id, to, datagram});
    }
  }

  void tick_relay() {
    relay_->tick(now_);
    for (const relay::Submission& saved : std::exchange(relay_->output().submissions, {}))
      relay_->on_ledger_saved(saved.ticket, now_);
    for (relay::Send& send : std::exchange(relay_->output().sends, {})) {
      if (send.charge) relay_->note_left(*send.charge, now_);
      flights_.emplace(now_ + kLegDelay, Flight{kRelay, send.to.port - 1U, std::move(send.bytes)});
    }
  }

  void deliver(const Flight& flight) {
    if (flight.to == kRelay) {
      relay_->on_datagram(loopback_address(flight.from + 1), flight.bytes, now_, now_);
      return tick_relay();
    }
    const auto input = flight.from == kRelay ? &car::Car::on_cellular : &car::Car::on_direct;
    drive(flight.to, [&](car::Car& car) { (car.*input)(flight.bytes, now_, now_); });
  }

  void step() {
    Instant next =
        std::min({capture_, relay_->next_wakeup(), flights_.empty() ? kNever : flights_.begin()->first});
    for (const auto& car : cars_) next = std::min(next, car->next_wakeup());
    now_ = std::max(now_ + 1us, next);
    while (!flights_.empty() && flights_.begin()->first <= now_)
      deliver(flights_.extract(flights_.begin()).mapped());
    if (capture_ <= now_) {
      const SourceFrame frame = *camera_.next(capture_, cars_[0]->references(capture_));
      drive(0, [&](car::Car& car) { SIDELINK_ASSERT(car.send_frame(frame, now_)); });
      capture_ += kFrameInterval;
    }
    for (size_t id = 0; id < kCars; ++id)
      if (cars_[id]->next_wakeup() <= now_) drive(id, [](car::Car&) {});
    if (relay_->next_wakeup() <= now_) tick_relay();
  }

  SeededEntropy entropy_{1};
  Instant now_{1s};
  Instant capture_ = now_;
  media::FrameGenerator camera_{{}, 1, CarId{0}};
  std::array<std::optional<car::Car>, kCars> cars_;
  std::array<Instant, kCars> radio_free_{};
  std::optional<relay::Relay> relay_;
  std::multimap<Instant, Flight> flights_;
};

}  // namespace
}  // namespace sidelink

int main(int argc, char** argv) {
  using namespace sidelink;
  CLI::App app(
      "A convoy's cores over a long drive in virtual time: processor time and heap, every ten minutes.");
  int minutes = 60;
  app.add_option("--minutes", minutes)->check(CLI::Range(10, 24 * 60))->capture_default_str();
  CLI11_PARSE(app, argc, argv);

  constexpr Duration kPeriod = 10min;
  Street street;
  fmt::print("minute  frames received  sender % of a core  receiver %  heap of all five, kB\n");
  for (int minute = 10; minute <= minutes; minute += 10) {
    street.run_for(kPeriod);
    const struct mallinfo2 heap = mallinfo2();
    fmt::print("{:6}  {:15}  {:18.3f}  {:10.3f}  {:20}\n", minute, street.frames,
               100.0 * street.spent[0] / kPeriod, 100.0 * street.spent[1] / kPeriod,
               (heap.uordblks + heap.hblkhd) / 1000);
  }
}
