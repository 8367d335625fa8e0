// One stream, from one receiver's side, once it has been let in: it takes in packets from both links, asks
// for what is lost, and keeps the sender told.
//
// Its one timer sends feedback every 100 ms on the direct link, for the clock bound and for credit. The
// assembler, the loss detector, the request router and the path have their own.
#pragma once

#include "car/path/receiver_path.h"
#include "car/path/relay_inquiry.h"
#include "car/receiving/cellular_arrivals.h"
#include "car/receiving/companions.h"
#include "car/receiving/needed_repairs.h"
#include "car/receiving/request_router.h"
#include "car/usage/miss_judge.h"
#include "wire/joining.h"

namespace sidelink::car {

class Receiver {
 public:
  Receiver(Context& context, RelayLink& link, CarId sender, StreamId stream, const wire::SessionKeys& keys,
           const wire::Welcome& welcome, Instant now);

  // The sender has let us in again, with new keys and no credit. What was shown stays shown.
  void readmit(const wire::SessionKeys& keys, const wire::Welcome& welcome, Instant now);

  void on_packet(wire::Kind kind, ByteView packet, Instant arrived);
  void on_notice(ByteView sealed, std::optional<SiteId> via, Instant arrived, Instant now);  // none: direct
  // A repeated welcome still has its first credit. A notice that came before it has what was lent since.
  void on_early_notice(ByteView sealed, Instant arrived, Instant now);
  void on_cellular(const RelayLink::Delivery& delivery, Instant now);
  void on_companion(CarId car, ByteView sealed, Instant arrived, Instant now) {  // its feedback, overheard
    companions_.on_feedback(car, sealed, arrived, now);
    wakeup_ = std::min(wakeup_, companions_.next_wakeup());
  }
  void set_wish(wire::Wish wish) { wish_ = wish; }
  void note_decode_time(Duration spent);
  void note_decode_failed();
  void ask_for_key_frame() { assembler_.ask_for_key_frame(); }

  void tick(Instant now);
  Instant next_wakeup() const { return std::min(wakeup_, ended() ? kNever : path_.next_wakeup()); }
  void leave(Instant now);

  StreamId stream() const { return stream_; }
  FrameNumber newest_frame() const { return frame_clock_.newest_known(); }
  const ReceiverPath& path() const { return path_; }
  SharedClockState shared_clock_state() const { return clock_.shared_state(); }
  bool needed_a_repair() const { return !needed_repairs_.empty(); }  // since the last key frame
  Circumstances circumstances(Instant now) const;
  bool ended() const { return over_at_ != kNever; }
  Instant over_at() const { return over_at_; }  // the notice of the end may overtake the last frame
  Instant last_in_range() const { return last_direct_; }
  double burst_loss() const { return detector_.loss_now(); }
  Instant last_heard() const { return last_heard_; }  // on either link
  // Long ago if it must join again.
  Instant last_notice() const { return clock_.wants_join() ? kLongAgo : last_notice_; }

 private:
  Journey journey() const;
  std::optional<wire::Notice> open_notice(ByteView sealed);  // and take any new key from it
  void set_key(const wire::Key& key);
  void take_credit(const wire::Welcome& welcome, Instant now);
  void on_answer(const RelayLink::Delivery& delivery, Instant now);
  void report_echo(SiteId via, Instant now);
  Bytes feedback_for_probe(Instant now);
  wire::Feedback compose_request(Instant now);
  bool asks() const;  // for what it lacks
  void ask(bool fresh, Instant now);
  void send_request(const wire::Feedback& request, int copies, Instant now);
  wire::Feedback compose(Instant now) const;
  bool complains(Instant now) const;  // of frames that fail, in place of acknowledging the others
  void keep_sender_told(Instant now);
  void send_direct(wire::Feedback feedback, Instant now);
  Bytes seal(wire::Feedback feedback, Bytes datagram = {});

  Context& context_;
  CarId sender_;
  StreamId stream_;
  bool acknowledges_;  // the encoder picks its references by what has been decoded
  bool may_complain_;
  wire::Channel channel_;
  wire::Sealer key_;
  SenderClock clock_;
  Credit credit_;
  size_t header_bytes_paid_ = 0;  // by the sender, for each downlink to us. We pay for any more
  ReceiverPath path_;
  RelayInquiry inquiry_;
  Assembler assembler_;
  FrameClock frame_clock_;
  LossDetector detector_{assembler_, frame_clock_};
  RequestRouter router_{context_, frame_clock_, detector_};
  Companions companions_;
  CellularArrivals cellular_arrivals_;
  NeededRepairs needed_repairs_;

  Instant over_at_ = kNever;
  wire::Wish wish_ = wire::Wish::kOrdinary;
  uint8_t rescues_ = 0;
  bool large_refused_ = false;
  SenderTrouble sender_trouble_{};
  MissCause refusal_{};
  bool key_wanted_told_ = true;
  bool late_repair_untold_ = false;
  bool searching_told_ = false;
  bool notices_by_cellular_ = false;  // the last answer had one, so the sender does not hear us
  FrameNumber newest_repaired_;
  uint64_t delivered_told_ = 0;
  Duration decode_time_{};
  Instant joined_at_;
  Instant last_heard_;
  Instant last_direct_;
  Instant last_notice_;
  Instant last_direct_notice_;
  Instant feedback_at_;
  GapWait feedback_wait_;
  Ration news_ration_;  // of bursts
  FrameNumber acknowledged_ = 0;
  bool complains_told_ = false;
  bool complaint_owed_ = false;
  Instant wakeup_ = kLongAgo;
};

}  // namespace sidelink::car
