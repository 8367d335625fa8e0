// The sender's end of a repair path. It hears each receiver's probes, and chooses the stream's relay: one
// that all of them can reach, and its own site's if that is one.
#pragma once

#include "car/path/path.h"

namespace sidelink::car {

class SenderPath final : public Path {
 public:
  // What a receiver last said of itself, and whether the direct link reaches it.
  struct ReceiverNews {
    CarId car{};
    SiteId home = kNoSite;
    bool searching = false;  // its probes go unanswered
    bool offline = false;
    bool blind = false;
    uint8_t repairs = 0;  // a count of those that it has had

    friend bool operator==(const ReceiverNews&, const ReceiverNews&) = default;
  };

  SenderPath(Context& context, RelayLink& link, StreamId stream, Allowance& budget)
      : Path(context, link, stream, context.id(), budget) {}

  void set_receivers(std::span<const ReceiverNews> receivers, Instant now);
  void note_heard(CarId car, SiteId via, Instant arrived);

  SiteId named() const;                                  // where receivers should be
  bool hears(CarId car, SiteId via, Instant now) const;  // its probes come that way, and are answered
  bool reaches(CarId car, Instant now) const;            // a repair would get to it

  // Each is false if it could not be paid for. A call is a notice that asks for a probe.
  bool answer(SiteId via, const wire::Carried& notice, Instant now);
  bool call(SiteId via, const wire::Carried& notice, const std::optional<wire::Credential>& introduction,
            Instant now);
  void greet(SiteId site, Instant now);

  // For repairs. The path must be usable, and the caller has paid.
  void send(wire::Kind kind, ByteView body, Instant now, Instant send_by);
  wire::Stamp to_relay_clock(Instant ours) const;

  wire::CellRoom room() const;

 private:
  struct Peer {
    ReceiverNews news;
    absl::InlinedVector<std::pair<SiteId, Instant>, 2> heard;  // lately, and when last through each relay

    Instant heard_via(SiteId site) const;
  };

  bool trips_in_time(Instant now) const override;
  Instant review(Instant now) override;
  void on_round_trip(SiteId site, Duration took, Instant now) override;
  int rank(SiteId site) const override;
  SiteId preferred(Instant now) const override;
  Duration call_gap_max() const override { return kCallGap; }
  Duration try_gap(int tries, int relays, Instant now) const override;

  void judge_repairs(Instant now);
  const Peer* find(CarId car) const;
  Instant overdue_at(const Peer& peer, SiteId via) const;
  bool misses(const Peer& peer, Instant now) const;

  std::vector<Peer> peers_;
  Instant slow_since_ = kNever;  // no round trip has left time for a repair since
  Instant retime_at_ = kNever;
  bool move_for_speed_ = false;                  // that is all that is wrong with the relay in use
  absl::InlinedVector<Instant, 3> unconfirmed_;  // the first grants since a receiver last counted a repair
};

}  // namespace sidelink::car
