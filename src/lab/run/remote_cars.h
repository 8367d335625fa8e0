// A process of cars, as its street sees it: a CarPort for each car, and real signals for the cars' faults.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "lab/run/car_tunnel.h"
#include "lab/run/child.h"
#include "lab/run/cores.h"
#include "lab/run/worker.h"
#include "lab/world/convoy.h"

namespace sidelink::lab::run {

class RemoteCars {
 public:
  // `on_change` is called when the process has become ready or has finished.
  RemoteCars(WorkerContext& context, record::Recorder& recorder, std::string name, Cores cores,
             std::function<void()> on_change);
  ~RemoteCars();

  // Seats a car of this process in its convoy. One that may be killed or paused must be the only one.
  // `on_sent` is called whenever the car has sent something.
  void add(EmulatedConvoy& convoy, uint32_t position, std::function<void()> on_sent);
  Result<> launch(node::Task& wake_on_input);

  bool ready() const { return ready_; }
  void start(const RunClock& clock);
  void tell(const ControlMessage& message);

  void receive();  // hands all that the cars sent to their convoys
  void flush() { tunnel_->flush(); }

  void set_frozen(bool frozen);  // for a stall that is injected

  // A dead car's stored entries are recorded here. A live one records its own, and ends.
  void finish();
  bool finished() const { return !child_ || child_->ended(); }

  NamedCounts counts() const;

 private:
  class Car;

  Result<> spawn();
  void hear(const ControlMessage& message);

  WorkerContext& context_;
  record::Recorder& recorder_;
  std::string name_;
  Cores cores_;
  std::function<void()> on_change_;
  absl::flat_hash_map<CarId, std::unique_ptr<Car>> cars_;
  std::unique_ptr<node::UdpSocket> their_socket_;  // kept, so that a restarted process has the same address
  uint16_t street_port_ = 0;
  std::optional<CarTunnel> tunnel_;
  std::unique_ptr<Child> child_;
  std::optional<RunClock> clock_;
  uint32_t lives_ = 0;
  bool ready_ = false;
  bool mortal_ = false;
  std::vector<LedgerEntry> held_;  // the street stands in for the disk of a car that may be killed
  NamedCounts counts_;
  NamedCounts counts_of_past_lives_;
};

}  // namespace sidelink::lab::run
