// The promises, clause by clause (docs/development/checker.md). Each check looks at one convoy and adds to
// the findings; each conclusion looks at the whole run's findings.
#pragma once

#include <array>

#include "lab/check/convoy.h"
#include "lab/check/faults.h"
#include "lab/check/findings.h"

namespace sidelink::lab::check {

inline constexpr std::array kPromises{"frames", "once", "late_sent", "budget", "ledger", "failover"};

inline constexpr Rule kNeverCaptured{"frames", "never_captured"};
inline constexpr Rule kAltered{"frames", "altered"};
inline constexpr Rule kStale{"frames", "stale"};
inline constexpr Rule kShownTwice{"frames", "shown_twice"};
inline constexpr Rule kOutOfOrder{"frames", "out_of_order"};
inline constexpr Rule kUndecodable{"frames", "undecodable"};
inline constexpr Rule kNotBlanked{"frames", "not_blanked"};
inline constexpr Rule kWrongCorner{"frames", "wrong_corner"};
inline constexpr Rule kCornerMislabelled{"frames", "corner_mislabelled"};

inline constexpr Rule kSentTwice{"once", "sent_twice"};
inline constexpr Rule kGrantedTwice{"once", "granted_twice"};
inline constexpr Rule kUnasked{"once", "unasked"};
inline constexpr Rule kBlindResend{"once", "blind_resend"};
inline constexpr Rule kUnknownPacket{"once", "unknown_packet"};
inline constexpr Rule kOverHalf{"once", "over_half_of_packets"};

inline constexpr Rule kLateUplink{"late_sent", "uplink"};
inline constexpr Rule kLateDownlink{"late_sent", "downlink"};
inline constexpr Rule kSecondBatch{"late_sent", "more_than_a_batch"};
inline constexpr Rule kHopeless{"late_sent", "hopeless"};

inline constexpr Rule kOverWindow{"budget", "window"};
inline constexpr Rule kOverFromStart{"budget", "from_start"};
inline constexpr Rule kOverLife{"budget", "whole_life"};
inline constexpr Rule kNoStream{"budget", "no_stream_named"};
inline constexpr Rule kRepairBelowFloor{"budget", "repair_below_floor"};
inline constexpr Rule kUnderTrueSize{"budget", "frame_under_true_size"};
inline constexpr Rule kOverRate{"budget", "over_nominal_rate"};

inline constexpr Rule kAcknowledgedLost{"ledger", "acknowledged_entry_lost"};
inline constexpr Rule kDoubleCounted{"ledger", "double_counted"};
inline constexpr Rule kTotalFell{"ledger", "total_fell"};
inline constexpr Rule kClosedDayChanged{"ledger", "closed_day_changed"};
inline constexpr Rule kIncomplete{"ledger", "incomplete"};
inline constexpr Rule kWrongDay{"ledger", "wrong_day"};
inline constexpr Rule kVideoFigures{"ledger", "video_figures"};
inline constexpr Rule kNoAnswer{"ledger", "no_settled_answer"};

inline constexpr Rule kDirectInterrupted{"failover", "direct_video_interrupted"};
inline constexpr Rule kNeverStarted{"failover", "stream_did_not_start"};
inline constexpr Rule kWaitedWithRoom{"failover", "waited_though_channel_had_room"};
inline constexpr Rule kYieldedEarly{"failover", "yielded_early"};
inline constexpr Rule kStarved{"failover", "starved"};
inline constexpr Rule kStartedWhenFull{"failover", "started_on_full_channel"};
inline constexpr Rule kStayedWhenOverfull{"failover", "stayed_on_overfull_channel"};
inline constexpr Rule kSqueezedWithRoom{"failover", "one_packet_though_channel_had_room"};
inline constexpr Rule kSkippedWithRoom{"failover", "skipped_though_channel_had_room"};
inline constexpr Rule kSkippedTooMany{"failover", "under_15_frames_a_second"};
inline constexpr Rule kOverStationLimit{"failover", "over_station_limit"};
inline constexpr Rule kNoRepairPath{"failover", "no_repair_path"};
inline constexpr Rule kNoPathBeforeJoining{"failover", "no_path_before_joining"};
inline constexpr Rule kWithheldInDoubt{"failover", "withheld_in_doubt"};
inline constexpr Rule kPathLost{"failover", "path_lost"};
inline constexpr Rule kNoRescues{"failover", "no_rescues"};
inline constexpr Rule kRescuesStopped{"failover", "rescues_stopped"};

// Cases that a promise itself sets aside. They are counted and listed, and fail no run.
inline constexpr Rule kSourceFell{"budget", "source_below_floor"};
inline constexpr Rule kStillHeld{"ledger", "still_held"};
inline constexpr Rule kLastSecond{"ledger", "last_second"};
inline constexpr Rule kReachedNoDisk{"ledger", "reached_no_disk"};
inline constexpr Rule kCapWins{"failover", "cap_wins"};
inline constexpr Rule kClockInDoubt{"failover", "clock_in_doubt"};

void check_frames(const Convoy& convoy, Findings& findings);
void check_corners(const Convoy& convoy, Findings& findings);
void check_resends(const Convoy& convoy, Findings& findings);
void check_once(const Convoy& convoy, Findings& findings);
void check_late_sent(const Convoy& convoy, const SiteFaults& faults, Findings& findings);
void check_hopeless(const Convoy& convoy, Findings& findings);
void check_budget(const Convoy& convoy, Findings& findings);
void check_ledger(const Convoy& convoy, const SiteFaults& faults, Findings& findings);
void check_closed_days(const Convoy& convoy, Findings& findings);
void check_days(const Convoy& convoy, Findings& findings);
void add_ledger_video(const Convoy& convoy, Findings& findings);
void check_answers(const Convoy& convoy, Findings& findings);
void check_direct_video(const Convoy& convoy, const SiteFaults& faults, Findings& findings);
void check_channel(const Convoy& convoy, Findings& findings);
void check_repair_paths(const Convoy& convoy, const SiteFaults& faults, Findings& findings);

void conclude_late_sent(const record::RunInfo& run, Findings& findings);
void conclude_ledger(const record::RunInfo& run, Findings& findings);
void conclude_ledger_video(const record::RunInfo& run, Findings& findings);
void conclude_rescues(const record::RunInfo& run, Findings& findings);

// Whether the stream's last `span` fell short of its declared floor, by more than a stall of the camera can.
bool below_floor(const Stream& stream, Instant at, Duration span);

// Where no message has to wait for the air, a clock bound is at most this much looser than the least delay.
inline constexpr Duration kOwnRadioDoubtMax = 2ms;

// How long before its deadline a frame must be whole to be "in time", if the clock bound is the best
// possible.
Duration time_to_show(const Convoy& convoy, const Viewing& viewing);
Duration least_delay(const Convoy& convoy);  // of the direct link

// Whether the direct link to that receiver was working when the frame was captured.
bool link_good(const Convoy& convoy, const Frame& frame, CarId receiver);

double ledger_gap_share(const LedgerSums& ledger);

inline double share_of(uint64_t part, uint64_t whole) {
  return whole == 0 ? 0 : static_cast<double>(part) / static_cast<double>(whole);
}

inline double seconds_at(Instant at) { return to_seconds(at.time_since_epoch()); }

}  // namespace sidelink::lab::check
