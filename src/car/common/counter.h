// Everything that a car counts, every refusal and abnormal outcome included.
#pragma once

#include "base/counters.h"

// clang-format off
#define SIDELINK_CAR_COUNTERS(X) \
  X(kFramesSent, "frames_sent", "Frames sent on the direct link") \
  X(kFramesDue, "frames_due", "Frames that watched cars sent, those of which nothing arrived included") \
  X(kFramesShown, "frames_shown", "Frames that were shown in time") \
  X(kFramesRescued, "frames_rescued", "Frames that were shown, and would not have been without a repair") \
  X(kFramesSmall, "frames_small", "Frames that the source was asked to make small") \
  X(kFramesReceived, "frames_received", "Whole frames handed to the decoder") \
  X(kFramesRepaired, "frames_repaired", "Whole frames that needed a repair") \
  X(kFramesIncomplete, "frames_incomplete", "Frames given up with packets missing") \
  X(kFramesWithheld, "frames_withheld", "Whole frames whose reference was missing") \
  X(kFramesBelowFloor, "frames_below_floor", "Frames captured while the source was under its floor rate") \
  X(kStreamBytes, "stream_bytes", "Video bytes sent") \
  X(kCellularBytes, "cellular_bytes", "Cellular bytes sent and received, headers included") \
  X(kPacketsAsked, "packets_asked", "Packets asked for") \
  X(kRequestsOverCellular, "requests_over_cellular", "Requests sent over cellular") \
  X(kPacketsUploaded, "packets_uploaded", "Packets uploaded to a relay") \
  X(kPacketsGranted, "packets_granted", "Repairs granted, one for each packet and receiver") \
  X(kPacketsResent, "packets_resent", "Packets sent again on the direct link") \
  X(kRefusedLate, "refused_late", "Requests refused as unlikely to arrive in time") \
  X(kRefusedPremature, "refused_premature", "Requests for a whole frame that had only been slow to encode") \
  X(kRefusedPrice, "refused_price", "Requests refused as not worth their bytes") \
  X(kRefusedBudget, "refused_budget", "Requests refused for lack of budget") \
  X(kRefusedHalf, "refused_half", "Requests refused because half of the last second's packets were repaired") \
  X(kRefusedFloor, "refused_floor", "Requests refused because the source is under its floor rate") \
  X(kRefusedNoPath, "refused_no_path", "Requests refused because a car has no working relay") \
  X(kRefusedCrowded, "refused_crowded", "Requests refused because the cell is crowded") \
  X(kOffersChecked, "offers_checked", "Offers whose signature was checked") \
  X(kOffersUnderOtherKeys, "offers_under_other_keys", "Unreadable offers under the radio keys that a rotation brings") \
  X(kJoinsRefused, "joins_refused", "Receivers turned away because the stream has three") \
  X(kHandoffs, "handoffs", "Moves of a stream to a better relay") \
  X(kFailovers, "failovers", "Moves away from a relay that failed") \
  X(kOldVersion, "old_version", "Direct datagrams refused because their car runs an earlier release") \
  X(kMalformed, "malformed", "Datagrams that did not parse") \
  X(kUnauthentic, "unauthentic", "Datagrams that were forged, replayed or from outside the fleet")
// clang-format on

namespace sidelink::car {

#define SIDELINK_ID(id, name, help) id,
enum class Counter { SIDELINK_CAR_COUNTERS(SIDELINK_ID) kCount };
#undef SIDELINK_ID

inline CounterInfo describe(Counter counter) {
#define SIDELINK_INFO(id, name, help) CounterInfo{name, help},
  static constexpr std::array kCatalogue{SIDELINK_CAR_COUNTERS(SIDELINK_INFO)};
#undef SIDELINK_INFO
  return kCatalogue.at(static_cast<size_t>(counter));
}

}  // namespace sidelink::car
