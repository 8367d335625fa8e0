// The wish to watch one car: it joins whatever stream that car offers, and again whenever it must.
#pragma once

#include "car/receiving/offer_board.h"
#include "car/receiving/receiver.h"

namespace sidelink::car {

class Watch {
 public:
  Watch(Context& context, RelayLink& link, const OfferBoard& offers, CarId sender)
      : context_(context), link_(link), offers_(offers), sender_(sender) {}

  void note_offer();
  void set_wish(wire::Wish wish, Instant now);
  void review_wish(Instant now);  // the car's urgency or its speed may have changed

  // False if the datagram belongs to none of this watch's streams.
  bool on_direct(const wire::DirectDatagram& datagram, Instant arrived, Instant now);

  void tick(Instant now);
  Instant next_wakeup() const { return receiver_ ? std::min(wakeup_, receiver_->next_wakeup()) : wakeup_; }

  void stop(Instant now);
  void withdraw(Instant now);  // from the queue, if the stream waits for a place
  void start_over(Instant now);
  void drop_invalid(Instant now);

  CarId sender() const { return sender_; }
  const wire::Credential& credential() const { return credential_; }  // of the sender, if there is a receiver
  Receiver* receiver() const { return receiver_.get(); }
  WatchState state() const;
  bool is_live(Instant now) const;  // its sender has just sent something new under the keys of this watch

 private:
  struct Join {
    StreamId stream{};
    wire::Credential credential;
    wire::Initiator initiator;
    Bytes datagram;  // without the timestamp that each copy gets
    Instant offer_heard;
    Instant began;
    Instant due;
    bool sent = false;
    Instant placed_at = kNever;  // when its stream was first heard to have a place
    GapWait gap{};               // while its stream waits
  };
  // Video or a notice that came before its key. A stream's first frame nearly always does, and may even come
  // before its offer.
  struct Early {
    StreamId stream{};
    Instant arrived;
    Bytes packet;
  };

  // Of a stream that may be the sender's, and that we have not joined.
  struct Video {
    StreamId stream{};
    Instant first = kLongAgo;
    Instant last = kLongAgo;
  };

  std::optional<StreamId> freshly_offered(Instant now) const;
  bool may_be_senders(StreamId stream, Instant now) const;
  void note_video(StreamId stream, Instant now);
  Duration retry_gap(Duration waited, SenderTrouble trouble, Instant now) const;
  Instant keep_hailing(Instant now);
  Instant keep_joining(Instant now);
  Instant grace_until(const OfferBoard::Entry& entry, Instant now);
  void begin_join(const OfferBoard::Entry& entry, Instant now, bool withdrawn = false);
  void keep_early(const wire::DirectDatagram& datagram, Instant arrived);
  void on_welcome(ByteView message, Instant arrived, Instant now);

  Context& context_;
  RelayLink& link_;
  const OfferBoard& offers_;
  CarId sender_;
  wire::Wish asked_ = wire::Wish::kOrdinary;
  wire::Wish wish_ = asked_;  // as the sender is told
  std::optional<Join> join_;
  std::optional<Join> earlier_join_;  // the one that it replaced, whose welcome may yet come
  Video video_;
  Instant hail_due_ = kLongAgo;
  Instant repeated_at_ = kLongAgo;  // the sender's offer
  std::deque<Early> early_;
  std::optional<Early> early_notice_;  // the newest
  std::unique_ptr<Receiver> receiver_;
  wire::Credential credential_;  // of the receiver's sender
  std::optional<StreamId> ended_;
  std::optional<StreamId> lost_;      // we left it only because it was out of range
  Instant lost_heard_at_ = kLongAgo;  // its video, since then
  bool channel_full_ = false;
  Instant doubted_at_ = kLongAgo;  // when the sender last began to seem to have forgotten us
  Instant refused_at_ = kLongAgo;
  Instant wakeup_ = kLongAgo;
};

}  // namespace sidelink::car
