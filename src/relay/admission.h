// Lets cars in: a sender by its attach, and a receiver by its sender's invitation and a try of its own.
//
// A car whose credential the relay has not checked takes public-key work, as long as it takes to serve twenty
// repairs. Such cars queue, and tick() lets in one at a time while no datagram is waiting. With time to spare
// after that, it does the same work ahead for the cars in the fleet's list, which then never queue. A worker
// leaves that work to another thread once more than a few cars need it.
#pragma once

#include "relay/attach_paces.h"
#include "relay/forwarder.h"
#include "relay/key_checks.h"
#include "relay/strays.h"
#include "relay/waiting_room.h"

namespace sidelink::relay {

class Admission {
 public:
  Admission(Context& context, Accounts& accounts, Strays& strays, Sessions& sessions, Forwarder& forwarder)
      : context_(context), accounts_(accounts), strays_(strays), sessions_(sessions), forwarder_(forwarder) {}

  void on_attach(const Uplink& uplink);

  // Seats those cars, and then replies, so that the reply can bring their tries. `counter` is the call's.
  void on_invitations(const Session& sender, const wire::Invitations& invitations, uint32_t counter,
                      Moment moment);

  // For a probe that no session could open. If it is a try for a seat, the seat gets new keys and is given
  // back. Any other is counted if it proves itself, and a try waits for an invitation.
  Session* on_unopened_probe(const Uplink& uplink);
  // For one that a seat has opened, and that has its car's count.
  void carry_on(const Session& seat, const Uplink& uplink, const wire::Origin& origin);

  void on_attach_saved(uint32_t session, Instant now);

  KnownCars& known_cars() { return known_cars_; }
  std::vector<uint64_t> take_undated_answered() {
    return context_.commons.answered.use(std::mem_fn(&AnsweredAttaches::take_undated));
  }
  void review_list() { listed_next_ = 0; }  // the list of credentials has changed, or the relay's keys

  void tick(bool behind, Instant now);  // `behind` says that datagrams are waiting to be read
  Instant next_wakeup() const;

 private:
  struct WaitingAttach {
    Address from;
    Bytes datagram;
    Instant arrived;
    KeyCheck check;
  };
  using SeatKey = std::tuple<StreamId, CarId, CarId, WriterId>;  // stream, sender, receiver and its run
  struct WaitingInvitation {
    StreamId stream{};
    CarId sender{};
    wire::Invitation invitation;
    CallOrder call;
    Instant arrived;
    KeyCheck check;

    SeatKey key() const { return {stream, sender, invitation.car, invitation.writer}; }
  };

  struct OwedReply {
    uint32_t session = 0;
    Instant arrived;
    std::optional<SeatKey> awaits;  // the last of its call's invitations that has to queue
    bool strangers = false;
  };

  struct OwedAnswer {
    uint32_t session = 0;
    Instant arrived;
    wire::PairSecret secret;
    bool stranger = false;
    bool with_deposit = false;
  };
  struct UndatedAnswer {
    OwedAnswer owed;
    bool unsaved = false;
    Instant due;
  };

  void answer(const OwedAnswer& owed, bool unsaved, Instant now);
  void answer_once_saved(OwedAnswer owed, const Uplink& uplink, const wire::Attach& attach);
  void count_unproved(CarId car, Instant now);
  bool on_invitation(WaitingInvitation waiting, Instant now);
  void queue(const WaitingInvitation& waiting);
  void reply(const OwedReply& owed, Instant now);
  void attach(const Uplink& uplink, const wire::Attach& attach);
  uint64_t billed(const Uplink& uplink, const std::optional<Tariff>& said) const;
  void count_unanswered(const Uplink& uplink, const wire::Attach& attach);
  void keep_late(WaitingAttach late);
  void count_late(const WaitingAttach& late, Instant now);
  void prepare(const wire::Credential& credential, Instant now);
  bool count_unseated(const Uplink& uplink, const wire::UpMessage& message);  // true if it proves itself
  bool is_answered(uint64_t name) const;
  void keep_try(const Uplink& uplink, bool proved);
  const wire::Credential* next_listed();
  bool needs_preparing(const wire::Credential& credential) const;
  void begin_checks(Instant now);
  Instant work_due() const;  // with public keys
  void drop_first_attach();
  bool admit_next(bool checked, Instant now);
  void drop_given_up(Instant now);
  void prepare_next(Instant now);
  bool seat(const WaitingInvitation& waiting, Instant now);
  Session* find_seat(const WaitingInvitation& waiting);
  bool open_with_new_keys(Session& seat, const Uplink& uplink);

  Context& context_;
  Accounts& accounts_;
  Strays& strays_;
  Sessions& sessions_;
  Forwarder& forwarder_;
  KnownCars known_cars_{context_.config, context_.wall};
  AttachPaces paces_;
  uint64_t room_key_ = context_.entropy.next();
  WaitingRoom waiting_room_{room_key_};
  WaitingRoom proved_tries_{room_key_, 16};  // which no forgery can push out
  size_t proved_count_ = 0;                  // of those that have come since `proved_since_`
  Instant proved_since_ = kLongAgo;
  uint64_t salt_last_ = context_.entropy.next();
  std::deque<WaitingAttach> attaches_;
  size_t known_attaches_ = 0;  // the first of those
  std::deque<WaitingAttach>
      late_attaches_;  // too late for an answer, and checked for their counts when nobody waits
  absl::flat_hash_map<SeatKey, WaitingInvitation> invitations_;
  std::deque<SeatKey> invitations_order_;
  std::deque<OwedReply> replies_;
  std::deque<OwedAnswer> answers_;     // that wait for the ledger
  std::deque<UndatedAnswer> undated_;  // and for a second clock
  bool attach_was_last_ = false;
  bool awaits_checks_ = false;               // nobody can be let in until another thread has checked them
  std::optional<uint32_t> listed_next_ = 0;  // the id from which the list is yet to be prepared
  Instant worked_at_ = kLongAgo;
  std::deque<std::pair<CarId, KeyCheck>> listed_checks_;
};

}  // namespace sidelink::relay
