// A process of one car, or of several. Both of each car's links are UDP to the street, which applies the
// scenario's conditions; what arrives while this process is stalled waits in its socket.
#include <absl/container/flat_hash_map.h>

#include "lab/run/car_tunnel.h"
#include "lab/run/child.h"
#include "lab/run/cores.h"
#include "lab/run/local_cars.h"
#include "lab/run/picture_tap.h"
#include "lab/run/punctuality.h"
#include "lab/world/run_records.h"
#include "wire/format.h"

namespace sidelink::lab::run {
namespace {

// A car's timers are believed only this soon after the socket was last emptied.
constexpr Duration kDrainedFresh = 100us;

// The sockets are drained at most this many times in a row, so that timers still run on a slow machine.
constexpr int kDrainsMax = 8;

class CarWorker final : public Worker {
 public:
  CarWorker(WorkerContext& context, CarTunnel tunnel, std::unique_ptr<record::Recorder> recorder)
      : context_(context),
        mortal_(context.orders.at("mortal")),
        tunnel_(std::move(tunnel)),
        recorder_(std::move(recorder)),
        local_cars_(context, *recorder_),
        task_(context.loop, [this] { return cycle(); }) {
    context.parent.send({{"is", "ready"}});
  }

  void start(const RunClock& clock) override {
    clock_ = clock;
    for (const CarId car : context_.orders.at("cars")) {
      Seat& seat = seats_.emplace_back(*this, car);
      seats_by_car_[car] = &seat;
      EmulatedCarOptions options{.held_entries = entries_from_message(context_.orders.at("held"))};
      if (mortal_) options.store_entries = [this](const auto& entries) { store(entries); };
      if (context_.run_setup.pictures) options.on_picture = std::bind_front(&CarWorker::publish, this);
      seat.emulated = &local_cars_.add(seat.convoy, seat.position, seat, clock_, std::move(options));
    }
    task_.watch(tunnel_.descriptor());
  }

  void obey(const std::string& command, const ControlMessage& message) override {
    if (command == "stop_cameras") {
      for (Seat& seat : seats_)
        seat.convoy.cars[seat.position].stop_camera(Duration(message.at("at").get<int64_t>()));
      return;
    }
    Seat& seat = *seats_by_car_.at(message.at("car").get<CarId>());
    if (command == "busy") {
      if (seat.emulated->car() != nullptr) seat.emulated->set_busy_share(message.at("share"));
      return;
    }
    // The first coverage is also the order to start the car.
    if (seat.emulated->car() == nullptr) {
      seat.wake = std::min(Duration(message.at("start_due").get<int64_t>()), clock_.now());
      seat.emulated->start(seat.wake);
    }
    seat.emulated->set_coverage(message.at("site"), message.at("modem"));
    seat.wake = std::min(seat.wake, clock_.now());
    task_.wake();
  }

  void finish() override {
    report();
    local_cars_.record_held_entries();
    finished_ = true;
    context_.leave(recorder_->close());
  }

 private:
  struct Seat final : CarHost {
    Seat(CarWorker& owner, CarId id)
        : worker(owner),
          car(id),
          position(place_of(owner.context_.scenario, id).position),
          convoy(plan_convoy(owner.context_.scenario, place_of(owner.context_.scenario, id).convoy)) {}

    RunTime now() override { return worker.clock_.now(); }
    // The video of a car that may be killed waits until its capture is on record. Otherwise the checker could
    // find a frame shown that no camera is known to have taken.
    void send_direct(ByteView datagram) override {
      worker.tunnel_.send({car, kNoSite, datagram});
      if (!worker.mortal_ || wire::kind_of(datagram) != wire::Kind::kVideo) worker.tunnel_.flush();
    }
    void reserve(Duration period, size_t bytes) override {
      worker.context_.parent.send(
          {{"is", "reserve"}, {"car", car}, {"period", period.count()}, {"bytes", bytes}});
    }
    // At once, because the car may go on to spend milliseconds in its codec.
    void send_cellular(SiteId relay, ByteView datagram) override {
      worker.tunnel_.send({car, relay, datagram});
      worker.tunnel_.flush();
    }

    CarWorker& worker;
    CarId car;
    uint32_t position;
    ConvoyPlan convoy;
    EmulatedCar* emulated = nullptr;
    RunTime wake = kEndOfTime;
  };

  // The clock is read first: a stall while the last batch is handed over leaves a new backlog behind it.
  void drain() {
    drained_ = clock_.now();
    tunnel_.drain([this](const CarTunnel::Parcel& parcel, Instant at) {
      Seat& seat = *seats_by_car_.at(parcel.car);
      if (seat.emulated->car() == nullptr) return;
      const RunTime arrival = clock_.from_system(at);
      parcel.relay == kNoSite ? seat.emulated->receive_direct(arrival, parcel.bytes)
                              : seat.emulated->receive_cellular(arrival, parcel.relay, parcel.bytes);
      seat.wake = std::min(seat.wake, arrival);
    });
  }

  Instant cycle() {
    if (seats_.empty() || finished_) return kNever;
    drain();
    RunTime now = clock_.now();
    for (Seat& seat : seats_) {
      if (seat.wake > now) continue;
      for (int i = 0; i < kDrainsMax && clock_.now() - drained_ > kDrainedFresh; ++i) drain();
      const RunTime due = std::exchange(seat.wake, seat.emulated->advance());
      now = clock_.now();
      record_if_stalled(std::span(seat.convoy.cars).subspan(seat.position, 1), {due, now}, *recorder_);
    }
    if (mortal_) recorder_->flush();
    tunnel_.flush();
    if (now >= report_next_) report();
    return clock_.to_system(std::min(report_next_, std::ranges::min_element(seats_, {}, &Seat::wake)->wake));
  }

  void report() {
    report_next_ = clock_.now() + kReportEvery;
    context_.parent.send({{"is", "figures"}, {"counts", local_cars_.counts()}});
    if (Result<> cameras = local_cars_.check_cameras(); !cameras) context_.leave(std::move(cameras));
  }

  void store(const std::vector<LedgerEntry>& entries) {
    context_.parent.send({{"is", "held"}, {"entries", entries_to_message(entries)}});
  }

  void publish(CarId car, CarId sender, FrameNumber number, const media::Picture& picture, bool repaired) {
    auto tap = taps_.find({car, sender});
    if (tap == taps_.end()) {
      auto created = PictureTap::create(ViewId{car, sender}.file(context_.run_setup.folder), picture.size());
      if (!created) return context_.leave(fail(created.error()));
      tap = taps_.emplace(std::pair(car, sender), std::move(*created)).first;
    }
    tap->second.publish(number, picture, repaired);
  }

  WorkerContext& context_;
  bool mortal_;
  CarTunnel tunnel_;
  std::unique_ptr<record::Recorder> recorder_;
  RunClock clock_;
  std::deque<Seat> seats_;
  absl::flat_hash_map<CarId, Seat*> seats_by_car_;
  LocalCars local_cars_;
  std::map<std::pair<CarId, CarId>, PictureTap> taps_;
  RunTime drained_{};
  RunTime report_next_{};
  bool finished_ = false;
  node::Task task_;
};

}  // namespace

Result<std::unique_ptr<Worker>> make_car_worker(WorkerContext& context) {
  keep_to(context.orders.at("cores"));
  auto socket = node::UdpSocket::adopt(Descriptor(kChannelDescriptor + 1));
  if (!socket) return fail(socket.error());
  auto recorder = record::Recorder::open(context.run_setup.folder, context.orders.at("records"),
                                         run_info(context.scenario, "run"));
  if (!recorder) return fail(recorder.error());
  CarTunnel tunnel(std::move(*socket), loopback_address(context.orders.at("street_port")));
  return std::make_unique<CarWorker>(context, std::move(tunnel), std::move(*recorder));
}

}  // namespace sidelink::lab::run
