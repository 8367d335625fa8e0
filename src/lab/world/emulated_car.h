// One lab car: the loop of `sidelink car`, with the emulator behind its ports, and a planned camera, displays
// and wrong clocks around it. It has no I/O of its own (a real clip's file aside), and reads the time from
// its host.
#pragma once

#include <map>

#include "lab/world/camera.h"
#include "lab/world/emulated_ports.h"
#include "lab/world/refusal_log.h"
#include "lab/world/screen.h"

namespace sidelink::lab {

class Driver;

class EmulatedCar final : public CarPort {
 public:
  // The references must outlive it.
  EmulatedCar(const Scenario& scenario, const ConvoyPlan& convoy, uint32_t position, const Product& product,
              CarHost& host, record::Recorder& recorder, EmulatedCarOptions options = {});
  ~EmulatedCar() override;

  void receive_direct(RunTime arrival, ByteView datagram) override;
  void lend_direct(RunTime arrival, ByteView datagram) override;
  void receive_cellular(RunTime arrival, SiteId relay, ByteView datagram) override;
  void set_coverage(SiteId site, ModemState modem) override;
  void set_busy_share(double share) override { process_->change().set_channel_busy(share, process_->now()); }
  void start(RunTime due) override;
  void kill() override;
  void set_paused(bool paused) override { paused_ = paused; }
  RunTime advance() override;

  // Once the run has settled: records the entries that it still holds, or had stored if it is dead, and the
  // counts that it has lost.
  void record_held_entries();

  const std::optional<Error>& error() const { return error_; }  // the first that stopped its camera
  const car::Car* car() const { return process_ ? &process_->core() : nullptr; }  // none while it is dead

 private:
  struct DiskCopy {
    std::vector<LedgerEntry> entries;
    RunTime stored{};
    std::vector<record::CountsLost> counts_lost;
    Bytes spares;
  };

  EmulatedScreen& screen_of(CarId sender);
  void show(const ReceivedFrame& frame);
  void run_screens(RunTime now);
  void note_if_thin();
  void note_bar();
  void run_camera();
  void tell_site(SiteId site);
  void store_entries(RunTime now);
  void roll_back(RunTime now);

  CarContext context_;
  const ConvoyPlan& convoy_;
  uint32_t position_;
  const Product& product_;
  SeededEntropy seeded_{0};
  PlannedClock clock_{context_};
  RadioPort radio_;
  ModemPort modem_;
  std::optional<node::CarProcess> process_;
  std::unique_ptr<Camera> camera_;
  std::vector<EmulatedScreen> screens_;
  std::unique_ptr<Driver> driver_;  // at a corner
  RefusalLog refusals_;
  RunTime camera_wake_ = kEndOfTime;
  RunTime screens_wake_ = kEndOfTime;
  RunTime store_wake_ = kEndOfTime;
  bool paused_ = false;
  std::optional<SiteId> site_untold_;  // a new one, which the process learns when it next runs
  std::optional<Error> error_;
  std::map<const Event*, DiskCopy> old_states_;  // for each rollback that is still to come
  std::vector<record::CountsLost> counts_lost_;
  Bytes spares_;                          // as stored
  std::vector<Bytes> slips_;              // likewise, if there are any
  record::Bar bar_ = record::Bar::kNone;  // as last recorded
  Bytes month_;
};

}  // namespace sidelink::lab
