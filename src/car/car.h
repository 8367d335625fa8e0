// One car's protocol: it may send one stream and watch several. It has no sockets, threads or clock.
// Its driver feeds it every datagram that has arrived, then calls tick(), then empties output().
#pragma once

#include <memory>

#include "base/random.h"
#include "base/tariff.h"
#include "car/common/config.h"
#include "car/common/counter.h"
#include "car/common/month_meter.h"
#include "car/common/path_state.h"
#include "car/common/shared_clock_state.h"
#include "car/common/troubles.h"
#include "wire/cell.h"
#include "wire/shared_time.h"

namespace sidelink::car {

inline constexpr size_t kWatchesMax = 8;

class Car {
 public:
  // `entropy` must outlive the car.
  Car(Config config, Entropy& entropy, WallTime wall, Instant now);
  ~Car();

  void set_wall_time(WallTime wall);  // about once a second
  void set_city(std::shared_ptr<const wire::City> city, Instant now);
  void set_identity(const wire::Identity& identity);  // a renewed credential of the same car
  void set_site(SiteId site, Instant now);
  void set_cell(wire::CellId cell);  // kNoCell: go by the position
  void set_bearers(const Bearers& bearers);
  void set_pose(const Pose& pose);
  const std::optional<Pose>& pose() const;
  void set_modem_up(bool up, Instant now);  // while it is down, nothing is sent over cellular or counted

  // The clock has lost or gained an unknown time, so no deadline can be translated to another car's any more.
  // The car's stream ends, and it joins those that it watches anew.
  void note_clock_broken(Instant now);

  // Frames are only offered until someone joins. A stream ends with its last receiver, or at a gap in capture
  // or in the numbering, and the next one is offered.
  void start_streaming(const SourceInfo& source);
  void stop_streaming(Instant now);  // the stream ends once its last frame is past repair
  void set_shared_time(std::optional<wire::SharedTime> time);  // none while the clock is not synchronised
  void set_radio_queue(size_t bytes);  // still waiting for the direct radio; say it just before references()
  void set_channel_busy(double share,
                        Instant now);  // of the time, as the radio senses it; once a second or more
  // Video from output() that never left the car earns no budget. A stream ends once its radio has been `dead`
  // for as long as a gap in capture may last.
  void note_unaired(size_t video_bytes, bool dead, Instant now);
  // Nor does video that has yet to leave. A driver whose radio can drop any says how much that is after each
  // note_unaired(), when the radio has been given all of output().
  void note_waiting_video(size_t bytes, Instant now);
  // Call it once for each frame, before encoding it. It moves the budget and the choice of sizes on.
  ReferenceState references(Instant capture);
  bool key_wanted(Instant now) const;  // by a receiver
  Result<> send_frame(const SourceFrame& frame, Instant now);
  // While nobody watches, a picture need not be encoded. Call skip_frame() for it instead, so that offers go
  // on.
  bool watched() const;
  // A car of 0.5.0 gives H.264 to its player with no word that it is unverified.
  bool mark_would_be_lost(Instant now);
  void skip_frame(Instant now);

  // Follows that car through all its streams, until unwatch().
  Result<> watch(CarId sender, Instant now);
  void note_asked_earlier(CarId sender, Duration by);  // than the watch() just made, so more frames were due
  void unwatch(CarId sender, Instant now);
  void note_decode_time(CarId sender, Duration spent);  // repairs must leave this much time
  void note_outcome(const FrameOutcome& outcome);       // of each frame that was handed over
  void note_decode_failed(CarId sender);  // frames are withheld until a key frame, which is asked for
  void ask_for_key_frame(CarId sender);   // and go on meanwhile

  // `arrived` is when the datagram reached the machine, which may be well before `now`.
  void on_direct(ByteView datagram, Instant arrived, Instant now);
  void on_cellular(ByteView datagram, Instant arrived, Instant now);

  // Runs the timers. Only this judges a packet lost or hands over a frame, so a backlog that is fed in first
  // never looks like loss. Due once next_wakeup() has passed, which any other call may bring forward.
  void tick(Instant now);
  Instant next_wakeup() const;

  Output& output();
  Troubles& troubles();

  // For each datagram from output().cellular, once it is known whether it left the car. Only then is it
  // counted.
  void settle(const Charge& charge, bool left, Instant now);

  std::vector<HeardOffer> offers(Instant now) const;
  std::optional<WatchState> watch_state(CarId sender) const;
  std::optional<StreamId> own_stream() const;  // on offer, or being sent
  size_t receiver_count() const;
  ChannelStatus channel(Instant now) const;
  bool below_floor() const;
  // Of the repair path that is doing worst, if the car is in several streams. No relay while none answers.
  PathState path_state() const;
  SharedClockState shared_clock_state() const;  // the worst, of the cars that it watches
  std::optional<SiteId> relay() const;

  std::vector<LedgerEntry> held_entries() const;  // totals that no relay has acknowledged
  // The same, to be stored about once a second for Config::held_entries.
  std::vector<LedgerEntry> entries_to_store();
  // More of those, and revocation records, from a file that could not be read at first.
  void restore(const std::vector<LedgerEntry>& entries, const std::vector<Bytes>& revocations);
  // What else should outlast a restart: see usage/spare_copies.h. Nothing if it need not be stored again yet.
  std::optional<Bytes> spares_to_store(bool last, Instant now);
  void restore_spares(ByteView stored);
  bool closed() const;  // no stream is under way, and no closing report is still waiting for its answer
  std::optional<RoundTripSample> last_round_trip() const;  // to the relay
  // How far its wall clock is ahead of the time that other clocks agree on, once that is known.
  std::optional<std::chrono::seconds> clock_error() const;
  // A later credential that a relay has sent. Store it, and then give it to set_identity().
  const std::optional<wire::Credential>& renewal() const;
  WriterId writer() const;
  const wire::Trust& trust() const;  // with the revocations learnt from relays
  const wire::Slips& slips() const;  // to be stored with those, and laid over the city file
  uint32_t slip_changes() const;
  const wire::Settings& settings() const;  // those of the fleet's that are in force
  MonthMeter& month();                     // for its status, and to be stored about once a second
  const MonthMeter& month() const;
  const Counters<Counter>& counters() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace sidelink::car
