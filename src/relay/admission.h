// Lets cars in: a sender by its attach, and a receiver by its sender's invitation and a try of its own.
//
// A car whose credential the relay has not checked takes public-key work, as long as it takes to serve twenty
// repairs. Such cars queue, and tick() lets in one at a time while no datagram is waiting. With time to spare
// after that, it does the same work ahead for the cars in the fleet's list, which then never queue.
#pragma once

#include "relay/answered_attaches.h"
#include "relay/forwarder.h"
#include "relay/known_cars.h"
#include "relay/strays.h"
#include "relay/waiting_room.h"

namespace sidelink::relay {

class Admission {
 public:
  Admission(Context& context, Accounts& accounts, Strays& strays, Sessions& sessions, Forwarder& forwarder)
      : context_(context), accounts_(accounts), strays_(strays), sessions_(sessions), forwarder_(forwarder) {}

  void on_attach(const Uplink& uplink);

  // Seats those cars, and then replies, so that the reply can bring their tries.
  void on_invitations(const Session& sender, const wire::Invitations& invitations, Moment moment);

  // For a probe that no session could open. If it is a try for a seat, the seat gets new keys and is given
  // back. Any other is counted if it proves itself, and a try waits for an invitation.
  Session* on_unopened_probe(const Uplink& uplink);
  // For one that a seat has opened, and that has its car's count.
  void carry_on(const Session& seat, const Uplink& uplink, const wire::Origin& origin);

  void on_attach_saved(uint32_t session, Instant now);

  KnownCars& known_cars() { return known_cars_; }
  std::vector<uint64_t> take_undated_answered() { return answered_.take_undated(); }
  void forget_secrets();                    // the relay's keys have changed
  void review_list() { listed_next_ = 0; }  // the list of credentials has changed

  void tick(bool behind, Instant now);  // `behind` says that datagrams are waiting to be read
  Instant next_wakeup() const;

 private:
  struct WaitingAttach {
    Address from;
    Bytes datagram;
    Instant arrived;
  };
  struct WaitingInvitation {
    StreamId stream{};
    CarId sender{};
    wire::Invitation invitation;
    Instant arrived;
  };

  using SeatKey = std::tuple<StreamId, CarId, CarId>;  // the stream, its sender and the receiver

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

  void answer(const OwedAnswer& owed, bool unsaved, Instant now);
  void answer_once_saved(OwedAnswer owed, const Uplink& uplink, const wire::Attach& attach);
  void count_unproved(CarId car, Instant now);
  bool on_invitation(const Session& sender, const wire::Invitation& invitation, Moment moment);
  void queue(const WaitingInvitation& waiting);
  void reply(const OwedReply& owed, Instant now);
  AttachPace pace_of(const wire::Attach& attach, const Uplink& uplink);
  void attach(const Uplink& uplink, const wire::Attach& attach);
  uint64_t billed(const Uplink& uplink, const std::optional<Tariff>& said) const;
  void count_unanswered(const Uplink& uplink, const wire::Attach& attach);
  void count_unseated(const Uplink& uplink, const wire::UpMessage& message);
  Instant work_due() const;  // with public keys
  void drop_first_attach();
  void admit_next(Instant now);
  void invite_next(Instant now);
  bool prepare(const wire::Credential& credential, Instant now);
  void prepare_next(Instant now);
  bool seat(const WaitingInvitation& waiting, Instant now);
  Session* find_seat(const WaitingInvitation& waiting);
  bool open_with_new_keys(Session& seat, const Uplink& uplink);

  Context& context_;
  Accounts& accounts_;
  Strays& strays_;
  Sessions& sessions_;
  Forwarder& forwarder_;
  KnownCars known_cars_{context_};
  WaitingRoom waiting_room_{context_.entropy.next()};
  // A try has no credential, so a stranger's is counted once its car is met, listed or introduced.
  WaitingRoom unproved_ = waiting_room_;
  uint64_t salt_last_ = context_.entropy.next();
  std::deque<WaitingAttach> attaches_;
  size_t known_attaches_ = 0;  // the first of those
  absl::flat_hash_map<SeatKey, WaitingInvitation> invitations_;
  std::deque<SeatKey> invitations_order_;
  std::deque<OwedReply> replies_;
  std::deque<OwedAnswer> answers_;  // that wait for the ledger
  bool attach_was_last_ = false;
  std::optional<uint32_t> listed_next_ = 0;  // the id from which the list is yet to be prepared
  Instant worked_at_ = kLongAgo;
  AnsweredAttaches answered_{std::exchange(context_.config.undated_answered, {})};
};

}  // namespace sidelink::relay
