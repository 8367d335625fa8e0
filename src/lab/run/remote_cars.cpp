#include "lab/run/remote_cars.h"

#include "lab/run/local_cars.h"
#include "lab/run/ports.h"
#include "lab/run/seating.h"
#include "lab/world/ledger_audit.h"

namespace sidelink::lab::run {

class RemoteCars::Car final : public CarPort {
 public:
  Car(RemoteCars& process, EmulatedConvoy& convoy, uint32_t position, std::function<void()> on_sent)
      : process_(process),
        convoy_(convoy),
        position_(position),
        id_(convoy.plan().cars[position].id),
        on_sent_(std::move(on_sent)) {}

  void sent(const CarTunnel::Parcel& parcel, RunTime at) {
    // A real modem fails the send. This car hears of an outage a moment late, and has counted what it sent
    // meanwhile, so for the bill the outage begins then.
    if (parcel.relay != kNoSite && !convoy_.leg(position_).modem_up(at)) {
      return process_.recorder_.cellular(
          {recorded(at), id_, parcel.relay, record::Direction::kUp, record::CellularFate::kLost},
          parcel.bytes);
    }
    parcel.relay == kNoSite ? convoy_.car_sent_direct(position_, at, parcel.bytes)
                            : convoy_.car_sent_cellular(position_, at, parcel.relay, parcel.bytes);
    on_sent_();
  }

  void reserved(Duration period, size_t bytes) { convoy_.car_reserved(position_, period, bytes); }

  void receive_direct(RunTime arrival, ByteView datagram) override {
    receive_cellular(arrival, kNoSite, datagram);
  }
  void receive_cellular(RunTime /*arrival*/, SiteId relay, ByteView datagram) override {
    process_.tunnel_->send({id_, relay, datagram});
  }
  void set_coverage(SiteId site, ModemState modem) override {
    process_.tell({{"do", "coverage"},
                   {"car", id_},
                   {"site", site},
                   {"modem", modem},
                   {"start_due", start_due_.count()}});
  }
  void set_busy_share(double share) override {
    process_.tell({{"do", "busy"}, {"car", id_}, {"share", share}});
  }

  void start(RunTime due) override {
    start_due_ = process_.child_ ? due : kEndOfTime;
    if (process_.child_) return;
    if (Result<> spawned = process_.spawn(); !spawned) return process_.context_.leave(std::move(spawned));
    process_.start(*process_.clock_);
  }
  void kill() override {
    process_.child_.reset();
    add_to(process_.counts_of_past_lives_, std::exchange(process_.counts_, {}));
  }
  void set_paused(bool paused) override { process_.set_frozen(paused); }
  RunTime advance() override { return kEndOfTime; }

 private:
  RemoteCars& process_;
  EmulatedConvoy& convoy_;
  uint32_t position_;
  CarId id_;
  std::function<void()> on_sent_;
  RunTime start_due_ = kEndOfTime;  // a process that must first be made is dead until then, and not late
};

RemoteCars::RemoteCars(WorkerContext& context, record::Recorder& recorder, std::string name, Cores cores,
                       std::function<void()> on_change)
    : context_(context),
      recorder_(recorder),
      name_(std::move(name)),
      cores_(std::move(cores)),
      on_change_(std::move(on_change)) {}

RemoteCars::~RemoteCars() = default;

void RemoteCars::add(EmulatedConvoy& convoy, uint32_t position, std::function<void()> on_sent) {
  const CarPlan& plan = convoy.plan().cars[position];
  mortal_ = mortal_ || has_process_fault(plan);
  SIDELINK_ASSERT(!mortal_ || cars_.empty());
  cars_[plan.id] = std::make_unique<Car>(*this, convoy, position, std::move(on_sent));
  convoy.seat(position, *cars_[plan.id]);
}

Result<> RemoteCars::launch(node::Task& wake_on_input) {
  auto ours = node::UdpSocket::open({.bind = loopback_address(0)});
  if (!ours) return fail(ours.error());
  auto theirs = node::UdpSocket::open({.bind = loopback_address(0)});
  if (!theirs) return fail(theirs.error());
  their_socket_ = std::move(*theirs);
  street_port_ = (*ours)->local_address().port;
  tunnel_.emplace(std::move(*ours), their_socket_->local_address());
  wake_on_input.watch(tunnel_->descriptor());
  return spawn();
}

Result<> RemoteCars::spawn() {
  discard_waiting(*their_socket_);
  std::vector<CarId> cars;
  for (const auto& [id, car] : cars_) cars.push_back(id);
  std::ranges::sort(cars);
  auto child = Child::start(
      context_.loop, {.name = name_,
                      .orders = {{"role", "car"},
                                 {"run_setup", context_.run_setup},
                                 {"records", fmt::format("{}-life-{}", name_, ++lives_)},
                                 {"cars", cars},
                                 {"cores", cores_},
                                 {"mortal", mortal_},
                                 {"held", entries_to_message(held_)},
                                 {"street_port", street_port_}},
                      .descriptors = {their_socket_->descriptor()},
                      .on_message = std::bind_front(&RemoteCars::hear, this),
                      .on_end = [this](const Result<>& end) { end ? on_change_() : context_.leave(end); }});
  if (!child) return fail(child.error());
  child_ = std::move(*child);
  return {};
}

void RemoteCars::hear(const ControlMessage& message) {
  const std::string kind = message.at("is");
  if (kind == "figures") counts_ = message.at("counts");
  if (kind == "held") held_ = entries_from_message(message.at("entries"));
  if (kind == "reserve")
    cars_.at(message.at("car").get<CarId>())
        ->reserved(Duration(message.at("period").get<int64_t>()), message.at("bytes"));
  if (kind == "ready" && !std::exchange(ready_, true)) on_change_();
}

void RemoteCars::start(const RunClock& clock) {
  clock_ = clock;
  child_->send({{"do", "start"}, {"clock", clock}});
}

void RemoteCars::tell(const ControlMessage& message) {
  if (child_) child_->send(message);
}

void RemoteCars::receive() {
  tunnel_->drain([this](const CarTunnel::Parcel& parcel, Instant at) {
    cars_.at(parcel.car)->sent(parcel, clock_->from_system(at));
  });
}

void RemoteCars::set_frozen(bool frozen) {
  if (child_) frozen ? child_->freeze() : child_->thaw();
}

void RemoteCars::finish() {
  if (child_) {
    child_->send({{"do", "finish"}});
    child_->thaw();
    return;
  }
  for (const LedgerEntry& entry : held_) record_held(entry, recorded(clock_->now()), recorder_);
}

NamedCounts RemoteCars::counts() const {
  NamedCounts sum = counts_of_past_lives_;
  add_to(sum, counts_);
  return sum;
}

}  // namespace sidelink::lab::run
