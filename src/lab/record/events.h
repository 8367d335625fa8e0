// What the emulator, the cameras and the displays tell the recorder, datagrams aside. Every instant is true
// time, and zero is the start of the run.
#pragma once

#include <optional>
#include <tuple>
#include <vector>

#include "base/frame.h"
#include "base/ids.h"
#include "base/ledger_entry.h"
#include "base/time.h"

// Lists a record's members in their stored order.
#define SIDELINK_FIELDS(...)                                                \
  [[maybe_unused]] static constexpr const char* kFieldNames = #__VA_ARGS__; \
  auto fields() { return std::tie(__VA_ARGS__); }                           \
  auto fields() const { return std::tie(__VA_ARGS__); }

namespace sidelink::lab::record {

// Before a camera's first frame, and again after its car restarts. It ends any stream before it.
struct SourceStarted {
  Instant at;
  CarId car{};
  uint64_t floor_bytes_per_s = 0;
  bool chained = false;  // a frame's reference is fixed, whatever the receivers have decoded
  SIDELINK_FIELDS(at, car, floor_bytes_per_s, chained)
};

struct Captured {
  Instant at;  // of capture, before encoding
  CarId car{};
  FrameNumber number = 0;
  std::optional<FrameNumber> reference;
  uint32_t bytes = 0;
  uint64_t hash = 0;  // of the content, or of the pixels that a loss-free decoder gives
  SIDELINK_FIELDS(at, car, number, reference, bytes, hash)
};

// The car asked its source for a frame of other than the usual size.
struct SizeAsked {
  Instant at;  // of the frame's capture
  CarId car{};
  FrameNumber number = 0;
  uint32_t bytes = 0;
  bool smaller = false;    // than the usual size
  Duration radio_queue{};  // how long the car's radio then needed for what it had not yet sent
  SIDELINK_FIELDS(at, car, number, bytes, smaller, radio_queue)
};

// The frame covers less than the whole picture.
struct Narrowed {
  static constexpr uint32_t kWhole = 10'000;

  Instant at;  // of the frame's capture
  CarId car{};
  FrameNumber number = 0;
  uint32_t view = 0;  // the parts of kWhole that it covers
  Narrowing cause{};
  SIDELINK_FIELDS(at, car, number, view, cause)
};

// A picture of which no frame was made, so it has no number.
struct Skipped {
  Instant at;  // of capture
  CarId car{};
  bool asked = false;  // by its car, for the channel's sake
  SIDELINK_FIELDS(at, car, asked)
};

enum class Refusal : uint8_t { kLate, kCost, kFloor, kNoPath, kCrowded };

// A sender refused one or more requests, and this is its own account of why.
struct Refused {
  Instant at;
  CarId car{};
  Refusal reason{};
  SIDELINK_FIELDS(at, car, reason)
};

// The car's status said that its stream is too thin to have repairs, as it sent or showed a frame.
struct SaidThin {
  Instant at;
  CarId car{};
  SIDELINK_FIELDS(at, car)
};

enum class Bar : uint8_t { kNone, kStopped, kOwnLimit, kTotalSpent, kTotalUnknown };

// From here on, the car's status said that the fleet's settings bar its repairs, or that nothing does.
struct SaidBarred {
  Instant at;
  CarId car{};
  Bar bar{};
  SIDELINK_FIELDS(at, car, bar)
};

// For a real clip, the PSNR of a camera's picture against what a screen might show, in hundredths of a dB.
struct Scored {
  Instant at;  // of capture
  CarId car{};
  FrameNumber number = 0;
  uint32_t view_lost = 0;
  std::vector<uint32_t> frames;  // its own frame, the one before that, and so on
  SIDELINK_FIELDS(at, car, number, view_lost, frames)
};

// A receiver asks to watch a sender, or stops (also when it is killed). Frames are due in between.
struct Watching {
  Instant at;
  CarId car{};
  CarId sender{};
  bool wanted = true;
  SIDELINK_FIELDS(at, car, sender, wanted)
};

struct Shown {
  Instant at;
  CarId car{};
  CarId sender{};
  FrameNumber number = 0;
  uint64_t hash = 0;  // worked out from what the display was given, in the same way as at capture
  SIDELINK_FIELDS(at, car, sender, number, hash)
};

// The display dropped its picture and said that the view is lost.
struct Blanked {
  Instant at;
  CarId car{};
  CarId sender{};
  SIDELINK_FIELDS(at, car, sender)
};

// A car's serving site: at the start, and at each handoff.
struct Moved {
  Instant at;
  CarId car{};
  SiteId site{};
  Duration outage{};  // it has no cellular for this long
  SIDELINK_FIELDS(at, car, site, outage)
};

// The least delays of a car's cellular leg over the kLegSlot that begins here, whether or not it was used.
inline constexpr Duration kLegSlot = 250ms;
struct LegDelays {
  Instant at;
  CarId car{};
  Duration up{};
  Duration down{};
  SIDELINK_FIELDS(at, car, up, down)
};

enum class CarTrouble : uint8_t {
  kKilled,
  kPaused,
  kStalled,  // its process was measured not to run; never in the simulator, unless it is injected
  kClockStep,
  kUplinkStalled,
  kSlowLeg,
};

struct CarFault {
  Instant at;
  CarId car{};
  CarTrouble trouble{};
  Instant until;  // kNever if it stays dead
  SIDELINK_FIELDS(at, car, trouble, until)
};

enum class SiteTrouble : uint8_t {
  kBlackout,
  kCellOutage,
  kKilled,  // until its process is started again
  kPaused,
  kCut,
  kSlowDisk,
  kFullDisk,
  kStalled,  // the relay's process was measured not to run
  kLagging,
  kRepairsDropped,
  kFlooded,
};

// A replacement or a twin is a site's second process, and has a disk of its own.
enum class RelayProcess : uint8_t { kEither, kFirst, kSecond };

// One for each site that an event names.
struct SiteFault {
  Instant at;
  SiteId site{};
  SiteTrouble trouble{};
  Instant until;  // kNever if it lasts
  bool cut_from_cars = false;
  std::vector<SiteId> cut_from_sites;  // "relays" and "all" list every other site
  bool one_way = false;
  uint8_t loss_percent = 100;       // of a blackout
  Instant disk_lost_from = kNever;  // a kill takes with it what the disk was given from then on
  Duration sync_extra{};            // of a slow disk
  RelayProcess process = RelayProcess::kEither;
  Duration frozen_for{};  // of a pause that ends at once because the other process takes over
  static constexpr size_t kFieldsInVersion1 = 7;
  SIDELINK_FIELDS(at, site, trouble, until, cut_from_cars, cut_from_sites, one_way, loss_percent,
                  disk_lost_from, sync_extra, process, frozen_for)
};

// The blackout with this span and site hits only the car at that position in each convoy.
struct BlackoutOfOne {
  Instant at;
  SiteId site{};
  Instant until;
  uint32_t position = 0;
  SIDELINK_FIELDS(at, site, until, position)
};

// The kill that struck that site at this moment was a loss of power.
struct PowerCut {
  Instant at;
  SiteId site{};
  SIDELINK_FIELDS(at, site)
};

// An event in the report's words, where the other records lack it or tell it otherwise. It excuses nothing.
struct Remark {
  Instant at;
  Instant until;
  std::string where;
  std::string what;
  std::string how;
  std::optional<SiteTrouble> amends;  // `how` is only about a fault of that kind there and then
  uint8_t loss_percent = 0;           // and of this level
  SIDELINK_FIELDS(at, until, where, what, how, amends, loss_percent)
};

// The billed bytes of one car for one stream at one site.
struct LedgerRow {
  StreamId stream{};
  SiteId site{};
  uint64_t up = 0;
  uint64_t down = 0;
  SIDELINK_FIELDS(stream, site, up, down)
};

// What a public query that was sure said of one car. Record one for every car that the query covered, also
// with no rows, and nothing for an answer that said it could not be sure. A second record of the same query
// gives what the car counted, in place of what is billed.
struct LedgerAnswer {
  Instant at;  // when the query was asked
  CarId car{};
  Instant answered;
  bool settled = false;  // the last query, after the run has settled; every car needs one
  std::vector<LedgerRow> rows;
  bool rehearsed = false;  // it wrote nothing back, so later answers need not keep up with it
  static constexpr size_t kFieldsInVersion1 = 5;
  SIDELINK_FIELDS(at, car, answered, settled, rows, rehearsed)
};

// Only release 0.3.0 wrote these, in runs of weeks, where its answers had no streams.
struct LedgerLegs {
  Instant at;  // when the query was answered
  CarId car{};
  std::vector<LedgerRow> rows;
  SIDELINK_FIELDS(at, car, rows)
};

// What a sure query said of one car on a day that the ledger had called closed before the query was asked.
struct ClosedDay {
  Instant at;
  CarId car{};
  uint16_t day = 0;  // since 1970
  std::vector<LedgerRow> billed;
  std::vector<LedgerRow> by_car;
  SIDELINK_FIELDS(at, car, day, billed, by_car)
};

// An entry that a car still holds, unacknowledged, when the run has settled.
struct HeldEntry {
  Instant at;
  CarId car{};
  LedgerRow totals;
  SIDELINK_FIELDS(at, car, totals)
};

// An entry of `owner` in a deposit that another car still keeps then.
struct KeptEntry {
  Instant at;
  CarId car{};
  CarId owner{};
  LedgerRow totals;
  SIDELINK_FIELDS(at, car, owner, totals)
};

// The disk with which a car ended the run lacks what it counted in this span, because it was put back to
// another copy.
struct CountsLost {
  Instant at;
  CarId car{};
  Instant until;
  SIDELINK_FIELDS(at, car, until)
};

// What the settled ledger says of one car's video on one stream and site. Before version 3 it was their sum.
struct LedgerVideo {
  Instant at;
  CarId car{};
  uint64_t due = 0;
  uint64_t shown = 0;
  uint64_t rescued = 0;
  uint64_t stream_bytes = 0;
  StreamId stream{};
  SiteId site{};
  static constexpr size_t kFieldsInVersion1 = 6;
  static constexpr size_t kFieldsInVersion2 = 6;
  SIDELINK_FIELDS(at, car, due, shown, rescued, stream_bytes, stream, site)
};

// The same figures of a HeldEntry.
struct HeldVideo : LedgerVideo {};

// One for each run of a relay's process. The simulator knows only the datagrams, and leaves the rest zero.
struct RelayFigures {
  SiteId site{};
  uint64_t datagrams = 0;  // in and out
  Duration cpu{};
  Duration hold_p99{};
  uint64_t rss_bytes_max = 0;
  uint64_t backhaul_bytes = 0;  // sent to other relays
  SIDELINK_FIELDS(site, datagrams, cpu, hold_p99, rss_bytes_max, backhaul_bytes)
};

// How late an emulator ran. The worst of them is reported.
struct HarnessLag {
  Duration p99{};
  Duration max{};
  SIDELINK_FIELDS(p99, max)
};

}  // namespace sidelink::lab::record
