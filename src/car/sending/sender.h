// One stream, from its sender's side: it seals and sends the frames, offers the stream, and answers its
// receivers. Who may watch is the audience's business, and what to repair is the granter's.
//
// Until the first join it only offers. The stream begins with the first frame that is sent, and ends when its
// last receiver has left and it owes no video. It has one timer, for the gap in capture that also ends it.
// Offers and upkeep ride on the frames.
#pragma once

#include "car/path/relay_inquiry.h"
#include "car/sending/granter.h"
#include "car/sending/reference_choice.h"
#include "car/sending/size_choice.h"

namespace sidelink::car {

class Sender {
 public:
  Sender(Context& context, RelayLink& link, const SourceInfo& source);

  // Whether that frame belongs to this stream, or must begin another.
  bool continues(Instant capture) const;
  bool follows(FrameNumber number) const;
  void send_piece(const SourceFrame& piece, uint8_t index, Instant now);  // `index` is its place in its frame
  void skip_frame(Instant now);
  ReferenceState references(Instant capture);
  bool key_wanted(Instant capture) const { return references_.key_wanted(capture); }
  void note_sent(Instant now) { granter_.note_sent(now); }
  void note_unaired(size_t video_bytes, bool radio_dead);
  void note_waiting_video(size_t bytes, Instant now);
  void stop() { stopped_ = true; }  // no frame will follow
  void end(Instant now);

  void on_join(const wire::DirectDatagram& join, Instant arrived, Instant now);
  void on_hail() { advertiser_.note_hail(); }
  void on_resend(ByteView packet) { granter_.on_resend(packet); }
  void on_direct_feedback(CarId car, ByteView sealed, Instant arrived, Instant now);
  void on_cellular(const RelayLink::Delivery& delivery, Instant now);
  void pay_again(int64_t bytes) { budget_.spend(bytes); }

  // Shuts out receivers whose credentials no longer hold.
  void drop_invalid(Instant now);

  void tick(Instant now);
  Instant next_wakeup() const;
  Instant ends_at() const;

  StreamId stream() const { return stream_; }
  const SenderPath& path() const { return path_; }
  SofteningRation& ration() { return granter_.ration(); }
  bool begun() const { return frame_count_ > 0; }
  bool watched() const { return !audience_.empty(); }
  bool awaits_rejoins(Instant now) const { return now < rejoins_until_; }
  size_t receiver_count() const { return audience_.watchers().size(); }
  bool below_floor() const { return budget_.below_floor(); }
  const Audience& audience() const { return audience_; }

 private:
  void advertise(Instant now);
  bool wanted(const SourceFrame& frame, Instant now) const;
  void wind_down(Instant now);
  bool owes_video() const;
  void open_frame(const SourceFrame& frame, Instant now);
  void transmit_held(Instant now);
  void number_frame(const SourceFrame& frame, Instant now);
  void earn(size_t bytes, Instant now);
  void count_aired(Instant now);
  void begin_packets(const SourceFrame& frame, Instant now);
  void transmit(const SourceFrame& piece, Instant now);
  void finish_frame(size_t bytes, Instant now);
  void answer_joins(Instant now);
  void on_feedback(CarId car, ByteView sealed, bool direct, Instant arrived, Instant now);
  void on_probe(const wire::Probe& probe, Instant arrived, Instant now);
  Bytes seal(Watcher& watcher, wire::Notice notice, bool direct, Instant now, size_t padded_to = 0);
  std::optional<uint16_t> sound(Watcher& watcher, const SenderPath::Sounding& sounding, Instant now);
  void notify_ahead(Instant now);
  void notify(Watcher& watcher, Instant now);  // on the direct link, in its next gap
  void send_notice(Watcher& watcher, const wire::Notice& notice, Instant now);
  void repeat_new_key(Instant now);
  void update_path(Instant now);
  void answer_probes(Instant now);
  bool answer_probes_at(SiteId site, Instant now);

  Context& context_;
  SourceInfo source_;
  StreamId stream_;
  Advertiser advertiser_{context_, stream_, source_.codec};
  Packetizer packetizer_{context_.entropy};
  Budget budget_;
  SenderPath path_;
  RelayInquiry inquiry_;  // while the stream is thin
  Audience audience_{context_, stream_, budget_, path_};
  Granter granter_{context_, stream_, source_, budget_, path_, audience_};
  ReferenceChoice references_{context_, source_, audience_, granter_};
  SizeChoice sizes_{context_, source_, budget_, granter_};

  uint64_t frame_count_ = 0;
  FrameNumber newest_ = 0;
  Instant newest_capture_;
  Instant last_capture_;          // of a frame that may not have been sent
  Instant gap_seen_at_ = kNever;  // when a tick first found no capture within kCaptureGapMax
  // What becomes of the pieces of the frame that is being encoded. A stream's first frame is gathered,
  // because its welcomes go before it and lend from all that it earns.
  enum class Outlet : uint8_t { kNone, kAir, kGathered } outlet_ = Outlet::kNone;
  size_t frame_bytes_ = 0;
  size_t unaired_bytes_ = 0;  // that wait to be taken back, until the open frame has earned
  int64_t aired_counted_ = 0;
  // The pieces that are being gathered. Else the last frame, if it stands alone and was not sent: nobody
  // watched, or it came past its deadline and would only have held up fresh ones. It goes out if the next
  // refers to it, or a first receiver is in time for it.
  std::vector<SourceFrame> held_;
  Ration notice_ration_;
  Ration misled_ration_;
  GapWait notice_wait_;
  bool stopped_ = false;
  bool large_refused_ = false;
  Instant large_judged_at_ = kLongAgo;
  Instant resumed_at_ = kLongAgo;     // after the last long break in sending
  Instant quiet_from_ = kNever;       // once nobody watches: when the last reports will be over
  Instant rejoins_until_ = kLongAgo;  // after a change of key, the stream waits for its receivers
};

}  // namespace sidelink::car
