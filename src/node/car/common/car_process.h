// Drives a car's core with two ports and a clock. It knows nothing of cameras, screens or files.
// Everything here belongs to the loop's thread.
#pragma once

#include <functional>
#include <optional>

#include "car/car.h"
#include "node/io/clock.h"
#include "node/io/event_loop.h"
#include "node/io/tickets.h"

namespace sidelink::node {

struct CarLinks {
  Port& direct;
  std::vector<Address> direct_to;  // one multicast group, or each peer
  Port& cellular;                  // relays are at their addresses in the city
  std::function<bool()> direct_too_slow = [] { return false; };
  std::function<std::string()> direct_down = [] { return ""; };  // why; empty if it is not
  std::function<void(const car::Reservation&)> reserve;  // only for a radio with slots; told of each change
  // Without it the car keeps one guise, as in the emulator, whose meter goes by the camera's numbers.
  std::function<void()> change_addresses;
};

class CarProcess {
 public:
  // Takes each whole frame, to decode it and then judge its deadline.
  using FrameHandler = std::function<void(ReceivedFrame)>;

  // The loop, the clock and the ports must outlive it.
  CarProcess(EventLoop& loop, const Clock& clock, CarLinks links, car::Config config, FrameHandler on_frame);

  // With no loop, as in the emulator: its owner calls run() whenever due() has come.
  CarProcess(const Clock& clock, CarLinks links, car::Config config, Entropy& entropy, FrameHandler on_frame);
  Instant due() const { return due_; }  // on the system clock
  void run();

  const car::Car& core() const { return core_; }

  // For telling the core anything else, with now() as the time. The loop then acts on the outcome.
  car::Car& change();
  std::optional<Bytes> spares_to_store(bool last) { return core_.spares_to_store(last, now()); }
  std::vector<LedgerEntry> entries_to_store() { return core_.entries_to_store(); }
  Instant now();

  ReferenceState references(Instant capture);  // for the frame about to be encoded
  // The frame, or the piece of one, is on its way when this returns.
  Result<> send_frame(const SourceFrame& frame);
  void note_decode_time(CarId sender, Duration spent) { core_.note_decode_time(sender, spent); }
  void note_outcome(const FrameOutcome& outcome) { core_.note_outcome(outcome); }
  void set_city(std::shared_ptr<const wire::City> city);

  // The handler takes each piece that comes before its frame is whole, so that decoding can begin.
  void on_piece(std::function<void(ReceivedPiece)> handler) { on_piece_ = std::move(handler); }

  void annex_with(std::function<Bytes(Instant capture)> maker) { annex_of_ = std::move(maker); }

  bool key_wanted() const { return core_.key_wanted(now_); }

  bool radio_too_slow() const { return links_.direct_too_slow(); }
  std::string radio_down() const { return links_.direct_down(); }
  car::Troubles& troubles() { return core_.troubles(); }

  bool modem_up() const { return modem_up_; }

  // For a port without a descriptor: something has arrived.
  void wake(Instant at = kLongAgo);

 private:
  Instant cycle();
  bool drain(Port& port);
  void follow_guise(Instant now);
  void follow_suspend();
  void follow_shared_time();
  void follow_radio();
  void follow_modem();
  void follow_bearers();
  void follow_reservation();
  auto settler();
  void transmit();
  void send_output();

  const Clock& clock_;
  CarLinks links_;
  std::shared_ptr<const wire::City> city_;
  FrameHandler on_frame_;
  std::function<void(ReceivedPiece)> on_piece_;
  std::function<Bytes(Instant)> annex_of_;
  Instant now_;
  Instant shared_time_due_;
  Duration suspended_ = clock_.suspended();
  car::Car core_;
  bool modem_up_ = true;
  Instant radio_due_ = kNever;
  Bearers bearers_;
  car::Reservation reservation_;
  Tickets<car::Charge> tickets_{links_.cellular};
  Instant backlog_since_ = kNever;
  std::vector<ReceivedFrame> frames_;
  std::vector<ReceivedPiece> pieces_;
  Instant due_ = kLongAgo;
  std::optional<Task> task_;
};

}  // namespace sidelink::node
