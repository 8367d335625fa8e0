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

  SiteId named() const override;
  bool hears(CarId car, SiteId via, Instant now) const;  // its probes come that way, and are answered
  bool reaches(CarId car, Instant now) const;            // a repair would get to it

  // A visit is a call to each receiver that should have one, or else a greeting. A call is a notice that asks
  // for a probe. The last two are false if they could not be paid for.
  bool should_call(CarId car, SiteId via, Instant now) const;
  void greet(SiteId site, Instant now);
  bool call(SiteId via, const wire::Carried& notice, const wire::Credential& credential, Instant now);
  bool answer(SiteId via, const wire::Carried& notice, Instant now);

  // For repairs. The path must be usable, and the caller has paid.
  void send(wire::Kind kind, ByteView body, Instant now, Instant send_by);
  wire::Stamp to_relay_clock(Instant ours) const;

  wire::CellRoom room() const;

 private:
  // When something last happened through each relay, if it did lately.
  class Lately {
   public:
    void note(SiteId site, Instant at);
    Instant via(SiteId site) const;
    std::pair<SiteId, Instant> last() const {
      return times_.empty() ? std::pair(kNoSite, kLongAgo) : times_.back();
    }

   private:
    absl::InlinedVector<std::pair<SiteId, Instant>, 2> times_;
  };
  struct Peer {
    ReceiverNews news;
    Lately heard;
    Lately called;
  };
  struct Move {
    SiteId to{};
    Instant began;
  };

  bool trips_in_time(Instant now) const override;
  Instant review(Instant now) override;
  void on_relay_found(SiteId site, Instant now) override;
  void on_answer(const RelayLink::Delivery& delivery, Instant now) override;
  int rank(SiteId site) const override;
  bool settled(Instant now) const override;
  Instant due(SiteId site, Instant now) const override;
  Duration try_gap(Instant now) const override;

  void judge_speed(const RelayLink::Delivery& delivery, Instant now);
  void judge_repairs(Instant now);
  void pick_quicker(Instant now);
  void race(Instant now);
  void begin_move(SiteId to, Instant now);
  void follow_stray(Instant now);
  void leave_relay(Instant now);
  void review_move(Instant now);
  Instant silence_ends() const;
  bool must_leave(Instant now) const;
  bool better(SiteId site, Instant now) const;
  void shun(SiteId site, Instant until);
  Instant shunned_until(SiteId site) const;
  const Peer* find(CarId car) const;
  Instant overdue_at(const Peer& peer, SiteId via) const;
  bool misses(const Peer& peer, Instant now) const;

  std::vector<Peer> peers_;
  std::optional<Move> move_;  // the relay in use serves until the receivers have come to the new one
  std::map<SiteId, Instant> shunned_;
  Instant silent_at_ = kLongAgo;  // when the relay in use last came back after a silence
  Instant slow_since_ = kNever;   // no round trip has left time for a repair since
  Instant retime_at_ = kNever;    // the relay in use alone
  Instant race_at_ = kNever;      // it and all the others
  Instant raced_at_ = kLongAgo;
  absl::InlinedVector<Instant, 3> unconfirmed_;  // the first grants since a receiver last counted a repair
};

}  // namespace sidelink::car
