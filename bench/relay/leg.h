// One convoy's traffic with one relay, in sidelink's own cellular protocol: real credentials, handshakes,
// tags and ledger reports. What only other cars would open, the video and the feedback in probes, is filler
// of the right size.
#pragma once

#include "relay/convoy.h"
#include "wire/attach.h"

namespace sidelink::bench {

class Leg {
 public:
  // What the legs of one convoy share.
  struct Party {
    Convoy& convoy;
    StreamId stream{};
    WriterId writer{};
    Day day{};
    bool has_two_legs = false;
    FrameNumber frame = 0;
    std::array<wire::Identity, kConvoyCars> identities{};
    // Each car's counts that their own relay cannot take. Any report carries them, until one is saved.
    std::array<std::vector<wire::ReportEntry>, kConvoyCars> owed{};
  };

  Leg(Party& party, const wire::Site& site);
  Leg(Party& party, const Leg& earlier);  // of the same cars, with the same relay

  SiteId site() const { return site_; }
  bool connected() const { return bound_ == kConvoyCars; }
  bool has_session(size_t position) const { return cars_[position].bound; }
  Instant connect();  // as Convoy's
  // Since the oldest call, if nothing has come after it.
  Duration silence(Instant now) const { return now - std::min(now, asked_at_); }
  void give_up_sessions();

  void beat(size_t position, bool report);
  void repair(const Repair& repair);
  void ask(size_t receiver);
  void close(size_t position);
  void on_datagram(size_t position, const wire::CellularDatagram& datagram, ByteView bytes, Instant arrived);

  bool holds_count(size_t position) const;
  const Convoy::Usage& reported(size_t position) const { return cars_[position].reported; }
  uint64_t downlinks_lost(size_t position) const;

 private:
  // When recent numbered messages were sent, so that each answer is counted once.
  class Awaited {
   public:
    void note(uint16_t number, Instant now) { slots_[number % slots_.size()] = {number, now}; }
    Instant take(uint16_t number);

   private:
    std::array<std::pair<uint16_t, Instant>, 16> slots_{};
  };
  // The downlinks of one session, in billed bytes.
  struct Session {
    uint64_t name = 0;
    uint64_t arrived = 0;
    uint64_t relays_count = 0;  // as car::RelayCounts follows it
    uint32_t told_until = 0;

    uint64_t sent() const { return std::max(arrived, relays_count); }
  };
  struct Car {
    bool bound = false;
    bool closing = false;
    std::optional<wire::Channel> channel;
    std::optional<wire::Sealer> probe_key;
    uint32_t counter = 0;
    Convoy::Usage usage;
    Session session;
    uint16_t report_number = 0;
    uint16_t saved_report = 0;
    Awaited heartbeats;
    Awaited reports;
    Convoy::Usage reported;
    uint64_t lost_earlier = 0;                // downlinks of sessions before this one
    std::vector<wire::Channel> old_channels;  // of those, in case their relay was only slow
    std::vector<wire::ReportEntry> carrying;  // of what is owed, in every report from `carrying_since` on
    uint16_t carrying_since = 0;
    std::optional<wire::PairSecret> secret;
  };

  StreamId stream_on_day() const { return on_day(party_.stream, party_.day); }
  CarId id_of(size_t position) const { return CarId{party_.convoy.number_of(position)}; }
  wire::SeatName seat() const { return {party_.stream, id_of(kSender), party_.writer}; }
  Meter& meter() { return party_.convoy.meter(); }

  void try_to_connect();
  void begin_session(size_t position, uint64_t name, wire::Channel channel);
  void bind(size_t position);
  wire::ReportEntry own_entry(size_t position);
  void owe(size_t position, const wire::ReportEntry& entry);
  void owe_session(size_t position, const Session& session);

  void send(size_t position, ByteView datagram, Instant now);
  Bytes& begin(size_t position, wire::Kind kind);
  void finish(size_t position, Instant now);
  size_t write(size_t position, wire::UpMessage& message);
  void post(size_t position, wire::UpMessage message, Instant now);
  void post_with_report(size_t position, wire::UpMessage message, Instant now);
  void answer(const wire::Probes& probes);

  void on_attached(ByteView datagram, const wire::Reply& reply);
  bool open(Car& car, ByteView bytes, uint32_t counter, const wire::Reply& reply);
  void on_saved(size_t position, uint16_t report, Instant arrived);

  Party& party_;
  SiteId site_;
  Address address_;
  size_t bound_ = 0;  // how many of the cars have a session
  Instant asked_at_ = kNever;
  Duration clock_ahead_{};         // the least by which the relay's clock is ahead of ours
  Instant trying_since_ = kNever;  // to attach, or after that to seat the receivers
  Instant retry_at_ = kLongAgo;
  std::vector<uint64_t> attach_names_;
  std::array<Car, kConvoyCars> cars_;
};

}  // namespace sidelink::bench
