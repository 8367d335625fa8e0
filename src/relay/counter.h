// Everything that a relay counts, every refusal and abnormal outcome included.
#pragma once

#include "base/counters.h"

// clang-format off
#define SIDELINK_RELAY_COUNTERS(X) \
  X(kDatagramsIn, "datagrams_in", "Datagrams received") \
  X(kDatagramsOut, "datagrams_out", "Datagrams sent") \
  X(kBackhaulBytes, "backhaul_bytes", "Bytes sent to other relays") \
  X(kAttaches, "attaches", "Sessions begun by senders") \
  X(kSeats, "seats", "Seats taken by receivers") \
  X(kUnseated, "unseated", "Probes that no seat could open, as when a receiver searches for its sender") \
  X(kUploads, "uploads", "Packets uploaded") \
  X(kRepairs, "repairs", "Repairs sent to receivers") \
  X(kCacheHits, "cache_hits", "Packets released from the cache") \
  X(kCacheMisses, "cache_misses", "Packets released that never reached the cache") \
  X(kCacheFull, "cache_full", "Uploads not cached for lack of space") \
  X(kRefusedLate, "refused_late", "Repairs not sent because their time had passed") \
  X(kNoRoute, "no_route", "Messages for a car that is not served here, or has no keys for them yet") \
  X(kStale, "stale", "Datagrams that waited too long to be answered") \
  X(kAttachesDelayed, "attaches_delayed", "Attaches that waited while the relay was behind, and were then read") \
  X(kAttachesShed, "attaches_shed", "Attaches and invitations dropped under load") \
  X(kHandshakesShed, "handshakes_shed", "Handshakes between relays dropped unchecked, as in a flood") \
  X(kGrantsShed, "grants_shed", "Uploads and releases of shed streams that the kernel had not dropped") \
  X(kFloodsBarred, "floods_barred", "Times that a car was barred for sending over 10,000 datagrams a second") \
  X(kReportsShed, "reports_shed", "Ledger reports dropped because too many were waiting") \
  X(kCellularBytes, "cellular_bytes", "Cellular bytes sent and received, headers included") \
  X(kStreamBytes, "stream_bytes", "Video bytes that this site's senders have reported") \
  X(kFramesDue, "frames_due", "Frames that this site's receivers should have shown, by their reports") \
  X(kFramesShown, "frames_shown", "Frames that they showed") \
  X(kFramesRescued, "frames_rescued", "Frames that they showed only thanks to a repair") \
  X(kFramesMissedElsewhere, "frames_missed_elsewhere", "Frames that they missed with repairs off, or for the camera or a full channel") \
  X(kMissedCap, "frames_missed_cap", "Frames that they missed because the cap was spent") \
  X(kMissedSlowCell, "frames_missed_slow_cell", "Frames that they missed because repairs were, or would have been, late") \
  X(kMissedNoRelay, "frames_missed_no_relay", "Frames that they missed for want of a working relay") \
  X(kMissedFullChannel, "frames_missed_full_channel", "Frames that they missed because the radio could not carry the stream") \
  X(kMissedCamera, "frames_missed_camera", "Frames that they missed because of the sender's camera") \
  X(kMissedRepairsOff, "frames_missed_repairs_off", "Frames that they missed with repairs off") \
  X(kLastStreamsLost, "last_streams_lost", "Streams that fell silent with no last report, as all other cars did") \
  X(kLastCarsLeft, "last_cars_left", "Cars that made their last report as all other cars fell silent") \
  X(kCarClocksWrong, "car_clocks_wrong", "Reports from a car whose wall clock is wrong") \
  X(kLimitReached, "limit_reached", "Sessions or seats refused at a size limit") \
  X(kRenewalsSent, "renewals_sent", "Renewed credentials sent to cars") \
  X(kRenewalsFaulty, "renewals_faulty", "Renewals not sent, because the list of credentials is damaged") \
  X(kSessionsRevoked, "sessions_revoked", "Sessions ended by a revocation or an expiry") \
  X(kOldVersion, "old_version", "Datagrams refused because their sender runs an earlier release") \
  X(kMalformed, "malformed", "Datagrams that did not parse") \
  X(kUnauthentic, "unauthentic", "Datagrams that were forged, replayed or from outside the fleet")
// clang-format on

namespace sidelink::relay {

#define SIDELINK_ID(id, name, help) id,
enum class Counter { SIDELINK_RELAY_COUNTERS(SIDELINK_ID) kCount };
#undef SIDELINK_ID

inline CounterInfo describe(Counter counter) {
#define SIDELINK_INFO(id, name, help) CounterInfo{name, help},
  static constexpr std::array kCatalogue{SIDELINK_RELAY_COUNTERS(SIDELINK_INFO)};
#undef SIDELINK_INFO
  return kCatalogue.at(static_cast<size_t>(counter));
}

}  // namespace sidelink::relay
