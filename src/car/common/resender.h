// Sends requested packets of one stream again on the direct link, for its sender or for a receiver that
// passes them on. A packet gets one copy for each request that was made after its last copy was overdue, for
// as long as the deadline and the channel's room allow.
#pragma once

#include <map>

#include "car/common/context.h"

namespace sidelink::car {

// How one receiver's request races its frame's deadline. Instants are on the clock of the car that answers.
struct Race {
  static constexpr Duration kRoundTripUnknown = 7ms;

  // Until it is measured. It may be too short, so it never shows that a copy is overdue.
  static Duration round_trip_guess(const ChannelSettings& radio) {
    return kRoundTripUnknown + (radio.slots ? 3 * radio.slots->short_window / 2 : 0us);
  }

  Instant made;       // when the request would have come, had it been as quick as the quickest
  Instant needed_by;  // at the receiver, for decoding
  double loss = 0;    // the chance that a copy is lost
  Duration round_trip = kRoundTripUnknown;
  Duration spacing = 700us;
  bool measured = false;  // the round trip, by the receiver

  void take_link(const wire::Feedback& feedback, const ChannelSettings& radio) {
    if (!measured) round_trip = round_trip_guess(radio);
    if (!feedback.resends) return;
    spacing = feedback.resends->spacing;
    if (feedback.resends->round_trip == 0us) return;
    measured = true;
    round_trip = feedback.resends->round_trip;
  }
};

class Resender {
 public:
  struct Packet {
    uint16_t index = 0;
    ByteView bytes;
  };

  Resender(Context& context, StreamId stream) : context_(context), stream_(stream) {}

  // Video earns the bytes that `resend_airtime_share` allows.
  void earn(size_t video_bytes);
  // The share is the stream's, so what other cars resend is spent for us too.
  void note_overheard(FrameNumber frame, const Packet& packet);
  bool is_overspent() const { return bytes_allowed_ < 0; }
  // Our own video has joined the radio's queue, so copies wait behind it.
  void note_queued(size_t packets, Instant now);

  // A frame is over, and had lost so many packets outside bursts.
  void note_need(size_t packets, Instant now);
  // Resends that cannot mend all the usual losses mostly add to them, so there must be room for all of
  // them. Other streams' resends take the same room, so beside those there must be as much again.
  bool has_room(Instant now) const {
    return context_.policy().direct_resend && context_.air.has_room() &&
           context_.air.packets_per_s() > (context_.channel.is_crowded(now) ? 2 : 1) * need_per_s_;
  }

  // That rounds of resends alone would bring so many packets in time.
  double chance(size_t packets, const Race& race, Instant now) const;

  // Whether each of the packets now has a copy on its way. `worth` is the frames that this is expected to
  // save.
  bool answer(FrameNumber frame, std::span<const Packet> packets, const Race& race, double worth,
              Instant now);
  bool has_savings(Instant now) const;

  // Sends the copies, at once or in the next gap between other streams' turns.
  void tick(Instant now);
  Instant next_wakeup() const { return wait_.at; }

 private:
  struct Copy {
    Bytes datagram;  // until it leaves
    Instant send_by;
    Instant left = kNever;   // the radio
    bool confirmed = false;  // by the driver's word on when it was sent
  };

  void confirm_copies();

  Context& context_;
  StreamId stream_;
  std::map<std::pair<FrameNumber, uint16_t>, Copy> copies_;  // the last of each packet
  GapWait wait_;
  Ration ration_;
  double bytes_allowed_ = 0;
  double need_per_s_ = 0;  // in packets
  Instant need_first_at_ = kNever;
  Instant need_last_at_ = kNever;
  Duration spacing_ = Race{}.spacing;
  Instant radio_free_at_ = kLongAgo;
};

}  // namespace sidelink::car
