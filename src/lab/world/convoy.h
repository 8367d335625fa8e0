// One convoy's surroundings: its direct radio, each car's cellular leg and coverage, the faults that strike
// its cars, and the meter. It knows a car only as a CarPort. Cars are named by position.
#pragma once

#include <deque>
#include <memory>
#include <span>

#include "lab/link/cellular.h"
#include "lab/link/direct.h"
#include "lab/link/site.h"
#include "lab/link/survey.h"
#include "lab/record/recorder.h"
#include "lab/world/agenda.h"
#include "lab/world/interfaces.h"
#include "wire/veil.h"

namespace sidelink::lab {

class SharedRadio;

class EmulatedConvoy {
 public:
  // Records at once all that the plan fixes: moves, watching, and the cars' faults. The arguments must
  // outlive it.
  EmulatedConvoy(const Scenario& scenario, uint32_t index, Network& network, std::span<SiteShare> sites,
                 record::Recorder& recorder);
  EmulatedConvoy(const EmulatedConvoy&) = delete;
  EmulatedConvoy& operator=(const EmulatedConvoy&) = delete;
  ~EmulatedConvoy();

  const ConvoyPlan& plan() const { return plan_; }
  const CellularLeg& leg(uint32_t position) const { return legs_[position]; }

  // Every position needs a car, which the caller owns, before the first advance().
  void seat(uint32_t position, CarPort& car);
  CarHost& host(uint32_t position);  // for a car in this process: sends at the network's now()

  // For a car elsewhere. `sent` may lie a little in the past.
  void car_sent_direct(uint32_t position, RunTime sent, ByteView datagram);
  void car_reserved(uint32_t position, Duration period, size_t bytes);
  void car_sent_cellular(uint32_t position, RunTime sent, SiteId relay, ByteView datagram);

  // On a shared channel, the SharedRadio carries the direct datagrams, and makes these calls.
  void share(SharedRadio& radio) { shared_radio_ = &radio; }
  bool are_linked(uint32_t a, uint32_t b) const { return std::max(a, b) - std::min(a, b) <= group_.reach(); }
  double loss_chance(uint32_t position, RunTime time);  // on the street, between that car and its neighbour
  bool lost(uint32_t from, uint32_t to, RunTime time) { return channel_.conditions().lost(from, to, time); }
  // `heard` says for each position when it would arrive but for the street, or kEndOfTime.
  void aired(uint32_t position, RunTime sent, ByteView datagram, RunTime on_air,
             std::span<const RunTime> heard);
  // As the fleet's cars read it, for the meter. It holds until the next call.
  ByteView unveiled(ByteView datagram);
  void overhear(uint32_t position, RunTime arrival, ByteView datagram);  // the meter does not see this

  // `entered` is from Cells::carry_down. It may lie up to the least leg delay in the past.
  void downlink(const CellDatagram& datagram, RunTime entered);

  // Hands over every datagram that is due, and only then lets the cars' timers fire.
  void advance(RunTime now);
  RunTime next_wakeup() const;  // any of the calls here may bring it forward

  // Of all its legs. A convoy can be run this far out of step with the rest of the world, unless it shares
  // airtime.
  DelayFloor floor_from(Way way, RunTime time);
  bool shares_airtime() const { return airtime_matters_; }

  // For a live demonstration, from now on. The caller records the blackout, once for all convoys.
  void add_blackout(const Event& event);
  void hand_off(SiteId site, RunTime now);
  void stop_cameras(RunTime time);

 private:
  class Host;
  // A downlink that is recorded only once a sleeping modem has taken it.
  struct Held {
    record::CellularTrip metered;
    RunTime ready;
    Bytes bytes;
    bool duplicated = false;
  };
  struct Seat {
    CarPort* car = nullptr;
    std::unique_ptr<Host> host;
    RunTime wake = kEndOfTime;
    bool alive = false;
    bool paused = false;
    SiteId site = kNoSite;  // as last told
    ModemState modem = ModemState::kUp;
    RunTime modem_told{};
    uint32_t turn_up = 0;
    uint32_t turn_down = 0;
    RunTime entered_last_up{-1};
    RunTime entered_last_down{-1};
    std::vector<Held> held;
    Duration sensed{};  // on the air in its range, unless the channel is shared
    RadioSurvey survey;
  };
  struct Due {
    enum class Kind : uint8_t { kDirect, kCellular, kModem } kind;
    uint8_t position = 0;
    SiteId relay{};
    uint32_t payload = 0;
  };
  // One copy of a datagram's bytes serves all its deliveries, and the buffer is used again.
  struct Payload {
    Bytes bytes;
    uint32_t deliveries = 0;
  };

  void record_plan();
  void record_leg_delays();
  void survey_radios(RunTime now);
  void plan_changes(uint32_t position);
  void plan_handoff(uint32_t position, const Handoff& handoff);
  void apply_changes(uint32_t position, RunTime time);
  template <typename Receive>
  void broadcast(uint32_t position, RunTime sent, ByteView datagram, RunTime on_air, Receive receive);
  uint32_t store(ByteView datagram);
  void schedule(RunTime arrival, Due delivery);
  void deliver(RunTime arrival, const Due& delivery);
  void hand_down(uint32_t position, record::CellularTrip metered, RunTime arrival, ByteView bytes,
                 bool duplicated);
  void look_at_modem(uint32_t position, RunTime at);
  void release_held(uint32_t position, RunTime now);

  const Scenario& scenario_;
  const Group& group_;
  ConvoyPlan plan_;
  wire::Veil veil_;
  Bytes lifted_;
  Network& network_;
  std::span<SiteShare> sites_;
  record::Recorder& recorder_;
  bool airtime_matters_;
  DirectChannel channel_;
  SharedRadio* shared_radio_ = nullptr;
  std::vector<CellularLeg> legs_;
  std::vector<Seat> seats_;
  Agenda<Due> traffic_;
  Agenda<uint32_t> changes_;  // positions; apart, to keep the busy heap small
  RunTime slot_ends_ = record::kLegSlot;
  // Only where a car has a use for it, since it wakes every car.
  RunTime survey_at_ = scenario_.policy.direct_resend || group_.channel > 0 || group_.direct.crowding > 0
                           ? RadioSurvey::kPeriod
                           : kEndOfTime;
  std::deque<Payload> payloads_;
  std::vector<uint32_t> payloads_free_;
  std::vector<uint32_t> payloads_lent_;  // free once the cars have run
  std::deque<Event> blackouts_added_;
};

}  // namespace sidelink::lab
