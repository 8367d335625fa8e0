// The streams that a car is in: whether the relay in use has each one's binding, and what is known of where
// its peers are. It sends nothing, and does not judge whether that relay lives.
#pragma once

#include "car/common/purse.h"
#include "car/path/relay_search.h"
#include "car/path/relay_sessions.h"

namespace sidelink::car {

class Bindings {
 public:
  struct Member {
    StreamId stream{};
    CarId sender{};
    Purse* purse = nullptr;
    Instant joined;
    SiteId peer_site = kNoSite;

    bool bound = false;
    bool peer_missing = false;
    bool peer_silent = false;
    Instant peer_site_told = kLongAgo;
    Instant bound_at;
    Instant last_binding = kLongAgo;
    Instant last_sent = kLongAgo;
  };

  Bindings(const Context& context, const RelaySessions& sessions) : context_(context), sessions_(sessions) {}

  void add(StreamId stream, CarId sender, Purse& purse, Instant now);
  void remove(StreamId stream);
  bool empty() const { return members_.empty(); }
  std::span<Member> members() { return members_; }
  std::vector<StreamId> streams() const;
  Member* find(StreamId stream);
  Member& richest(Instant now);

  bool announced(StreamId stream) const;  // its binding has been sent to the relay in use
  wire::Heartbeat::Binding binding_of(const Member& member) const;

  // What the peers show. Those that give true have changed the situation.
  void set_peer_site(StreamId stream, SiteId site, Instant now);
  void note_peer_heard(StreamId stream);
  bool note_peer_silent(StreamId stream);
  bool note_feedback_path(StreamId stream, SiteId via, Instant arrived);

  // What the relay in use shows. A reply gives true if it has found a peer that was missing.
  void note_move(bool failed_over);
  void note_forgotten();
  bool note_reply(StreamId stream, const wire::Reply& reply, Instant arrived);

  // `trouble` is the relay's own, which comes before any with a peer. There must be a member.
  Situation assess(SiteId home, Trouble trouble, Instant now) const;

 private:
  const Member* find_cut_off(const RelaySession& session, Instant now) const;

  const Context& context_;
  const RelaySessions& sessions_;
  std::vector<Member> members_;
  uint32_t moves_ = 0;
  bool failed_over_ = false;  // the last move was a failover
};

}  // namespace sidelink::car
