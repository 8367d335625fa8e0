// A frame that has been sent, or is being sent, and is still in time, with what each receiver has asked of
// it.
#pragma once

#include <vector>

#include "car/common/resender.h"

namespace sidelink::car {

// Packets of one frame that became ready together.
struct SealedPackets {
  Bytes bytes;  // end to end
  std::vector<ByteView> packets;
};

struct SentPacket {
  ByteView bytes;  // in its frame's `sealed`
  absl::InlinedVector<SiteId, kReceiversMax> uploaded_to;

  bool is_at(SiteId site) const { return std::ranges::count(uploaded_to, site) > 0; }
};

// What one receiver has asked of one frame.
struct Ask {
  CarId car{};
  std::vector<bool> lost;  // at any time
  std::vector<bool> granted;
  std::vector<uint16_t> wanted;    // lost, still missing and not granted; ascending
  std::vector<uint16_t> doubtful;  // wanted only if every receiver misses them
  std::vector<uint16_t> awaited;   // granted, and still missing

  uint32_t counter = 0;  // of the feedback that last changed it
  bool direct = false;   // that feedback came on the direct link
  bool in_burst = false;
  double burst_loss = 0;
  bool unreachable = false;
  Duration decode_time{};
  Duration since_shown{};

  Race race;
  bool helped = false;    // it has asked another receiver for the resends
  bool has_news = false;  // for the resender
  bool whole = false;     // nothing of the frame had come
  int misses = 0;         // as wire::Feedback::Resends has them
  Instant first_made = kNever;
  double radio_chance = 0;  // that resends alone bring all that is wanted

  SiteId route = kNoSite;          // as last judged. Asks that are chosen together have the same
  double chance = 0;               // of a repair being in time, as last judged
  double value = 0;                // in frames, when it was first priced
  double hunger = 0;               // as Hunger gives it
  double packets_ahead = 0;        // likewise
  std::optional<Counter> refusal;  // the first, since every refused ask is too late in the end

  bool overdue() const { return hunger > 0; }  // it is granted at any price
  double chance_missed() const {               // once its frame is over
    if (std::ranges::count(lost, true) == 0) return 0;
    return (wanted.empty() ? 1 - chance : 1) * (1 - radio_chance);
  }
  bool wants(uint16_t index) const { return std::ranges::binary_search(wanted, index); }

  // Counted once, however often the receiver asks again, and not while resends are likely to serve it.
  void refuse(Counter reason, Counters<Counter>& counters) {
    if (refusal || radio_chance > 0.5) return;
    refusal = reason;
    counters.add(reason);
  }
};

using Asks = absl::InlinedVector<Ask*, kReceiversMax>;

struct SentFrame {
  FrameNumber number = 0;
  Instant deadline;
  Instant first_sent = kNever;
  std::vector<Bytes> sealed;
  size_t sealed_bytes = 0;
  std::vector<SentPacket> packets;
  bool small = false;     // it was asked to be, so that it could be repaired
  double dependants = 0;  // later frames that are lost with it
  absl::InlinedVector<Ask, kReceiversMax> asks;
  bool has_news = false;
  bool unaired = false;
  bool finished = false;  // its last piece has been sent
  // If it ended later than usual, a request made before this for all of it, or for the rest, is premature.
  Instant unseen_until;

  void add(SealedPackets made);

  // If it is `premature`, only the packets that the receiver knows of are taken.
  void take(CarId car, const wire::Feedback& feedback, const wire::Request& request, bool direct,
            bool premature, Instant made, const ChannelSettings& radio);

  // A doubt that all the stream's receivers share is a loss.
  void settle_doubts(size_t receivers);

  // Until a repair must be at that receiver.
  Duration time_left(const Ask& ask, Instant now) const;

  size_t lost_outside_bursts() const;  // packets, by any receiver
  size_t upload_count(const Asks& chosen) const;

  // Of granting all that they want. It is never less than what is then spent.
  int64_t cost(const Asks& chosen, const Prices& prices) const;
};

}  // namespace sidelink::car
