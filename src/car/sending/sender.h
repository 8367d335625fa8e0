// One stream, from its sender's side: it seals and sends the frames, offers the stream, and answers its
// receivers. Who may watch is the audience's business, and what to repair is the granter's.
//
// It has one timer, for the gap in capture that ends a stream. Offers and upkeep ride on the frames.
#pragma once

#include "car/sending/granter.h"

namespace sidelink::car {

class Sender {
 public:
  Sender(Context& context, RelayLink& link, const SourceInfo& source);

  // Whether that frame belongs to this stream, or must begin another.
  bool continues(Instant capture) const;
  bool follows(FrameNumber number) const;
  void send_frame(const SourceFrame& frame, Instant now);
  ReferenceState references(Instant capture) const;
  void stop() { stopped_ = true; }  // no frame will follow
  void end(Instant now);

  void on_join(const wire::DirectDatagram& join, Instant arrived, Instant now);
  void on_feedback(CarId car, ByteView sealed, bool direct, Instant arrived, Instant now);

  // Shuts out receivers whose credentials no longer hold.
  void drop_invalid(Instant now);

  void tick(Instant now);
  Instant next_wakeup() const;
  Instant ends_at() const;

  StreamId stream() const { return stream_; }
  size_t receiver_count() const { return audience_.watchers().size(); }
  bool below_floor() const { return budget_.below_floor(); }

 private:
  void draw_key();
  void offer(Instant now);
  void notify(Watcher& watcher, wire::Notice notice, bool direct, Instant now);
  void remind(Watcher& watcher, Instant now);
  void notify_on_every_link(Watcher& watcher, const wire::Notice& notice, Instant now);

  Context& context_;
  RelayLink& link_;
  SourceInfo source_;
  StreamId stream_;
  wire::Key key_{};
  std::optional<wire::Sealer> sealer_;
  Budget budget_;
  Audience audience_{context_, stream_, budget_};
  Granter granter_{context_, stream_, source_.chained, budget_, link_, audience_};

  uint64_t frame_count_ = 0;
  FrameNumber newest_ = 0;
  Instant last_capture_;
  Instant gap_seen_at_ = kNever;  // when a tick first found no capture within kCaptureGapMax
  Instant last_key_capture_ = kLongAgo;
  // A frame that was past its deadline when it came, as after a stall, would only hold up fresh ones. If it
  // stands alone it waits here, and goes out only if the next refers to another.
  std::vector<Bytes> unsent_;
  uint8_t disturbances_told_;
  bool stopped_ = false;
  bool holding_ = false;
  Instant holding_judged_at_ = kLongAgo;

  wire::Offer offer_;
  Bytes offer_datagram_;
  Instant offer_signed_at_ = kLongAgo;
  Instant offered_at_ = kLongAgo;
};

}  // namespace sidelink::car
