// A scenario as plain data: a city, its traffic, its radio conditions and its faults. Members carry the names
// and defaults of the file's keys (docs/development/scenarios.md).
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "lab/scenario/corner.h"

namespace sidelink::lab {

// True time, since the start of the run. An Instant is always on some party's own, possibly wrong, clock.
using RunTime = Duration;
inline constexpr RunTime kEndOfTime = kNever.time_since_epoch();

// No emulated hop is quicker. It lets the simulator's threads run this far ahead of each other.
inline constexpr Duration kHopDelayMin = 100us;

// A recorded step function that loops. Row i holds from times[i] to times[i + 1]; times[0] is zero.
struct Trace {
  std::filesystem::path file;
  std::vector<Duration> times;  // one more than there are values
  std::vector<double> values;

  double at(Duration time) const;
  Duration left_of_row(Duration time) const;
  Duration length() const { return times.back(); }
};
using Traces = std::vector<std::shared_ptr<const Trace>>;

// In place of a clip's file: the road that the product draws itself.
inline constexpr const char* kDrawnRoad = "road";

// What the simulator charges for decoding a clip's frame, unless the scenario says otherwise.
inline constexpr double kClipDecodeMs = 3;

struct VideoSpec {
  double bitrate_mbps = 4.0;
  double fps = 30;
  double size_spread = 0.10;
  double capture_ms = 0;
  double readout_ms = 0;  // the end of that time, over which the rows come
  double encode_ms = 4.0;
  std::optional<double> decode_ms;
  // Generated frames leave in the built-in encoder's tiles, which wins back most of the encoding time. It is
  // off so that the reference scenarios stay comparable with peers that send whole frames. Turn it on to
  // model a real car. See journal/pieces.md.
  bool built_in = false;
  double detail = 1;  // its smallest true frames, over those of the median real clip
  // The camera fires when its car advises, which saves about 0.6 points of missed frames with two streams. It
  // is off because most cameras run free. Turn it on to model a triggered one. See journal/busy-street.md.
  bool triggered = false;
  uint32_t keyframe_every = 0;
  double keyframe_ratio = 3.0;
  // The source answers a receiver's request with a key frame, which cuts short the frames that a loss spoils.
  // It is off because not every camera does. Turn it on to model one that does. See journal/pass-through.md.
  bool keyframe_on_request = false;
  // A late frame cannot serve as a reference, which gives the true figures for H.264 that goes to a player.
  // It is off because the library's viewers can decode without showing. Turn it on to model an RTP output.
  // See journal/pass-through.md.
  bool stock_player = false;
  std::filesystem::path file;  // absolute, or kDrawnRoad; empty for generated frames
  uint32_t width = 1280;       // a larger clip is shrunk to fit
  uint32_t height = 720;
  // Frames narrow in trouble, so fewer are missed. It is off for generated frames so that results at a fixed
  // size come first. Turn it on to model the built-in encoder's default. See journal/small-frames.md.
  std::optional<bool> adaptive;

  bool adapts() const { return adaptive.value_or(!file.empty()); }  // whether frames may shrink
  Duration decode_time() const { return from_ms(decode_ms.value_or(file.empty() ? 0 : kClipDecodeMs)); }
  double bytes_per_s() const { return bitrate_mbps * 1e6 / 8; }
};

struct CitySpec {
  uint32_t sites = 3;
  uint32_t domains = 0;         // of failure: site k is in domain k modulo this
  uint32_t metros = 1;          // each has as many sites in a row, on a grid of its own
  Range metro_delay_ms{5, 40};  // between two of them, one way. Each pair has its own
  double backhaul_delay_ms = 1.0;
  double backhaul_loss = 0.0;
  uint32_t cells_per_site = 1;
  double cell_uplink_mbps = 200;
  double cell_downlink_mbps = 600;
  Range close_at_s;  // when each of two operators begins to close the ledger; zeros for never
  // If not zero, every wall clock skips a day this often, and a timer closes and archives the days that are
  // over.
  double day_s = 0;
  double days_from_s = 0;
  double heal_after_s =
      0;  // a relay that is dead for so long loses its shards; zero for the product's default

  uint32_t cells() const { return sites * cells_per_site; }
  uint32_t sites_per_metro() const { return sites / metros; }
  uint32_t metro_of(SiteId site) const { return raw(site) / sites_per_metro(); }
  uint32_t grid_width() const;
  bool are_neighbours(SiteId a, SiteId b) const;  // no site is its own neighbour
  std::vector<SiteId> neighbours(SiteId site) const;
  Duration backhaul_delay() const;

  std::vector<SiteId> sites_where(const auto& holds) const {
    std::vector<SiteId> found;
    for (uint32_t site = 0; site < sites; ++site) {
      if (holds(static_cast<SiteId>(site))) found.push_back(static_cast<SiteId>(site));
    }
    return found;
  }
};

// The radio of a shared channel, if it is NR-V2X.
struct NrSpec {
  uint32_t bandwidth_mhz = 40;
  uint32_t subcarrier_khz = 30;
  uint32_t mcs = 22;
  double shannon_share = 0.6;  // of the bound, that a receiver reaches; as in TR 36.942, annex A
  double lead_ms = 1;          // the selection window's start, T1
  double window_ms = 10;       // and its end, T2, for video
  double short_window_ms = 5;  // for the cars' other datagrams
  double keep_chance = 0.8;
  double threshold_dbm = -110;  // in each subcarrier, from which another's reservation is avoided
  double timing_lost_share = 0;
  Range timing_lost_s{0.5, 2};
  bool described = true;  // false: the cars are told only to take no turns, like cars of 0.5.0
};

struct DirectSpec {
  double rate_mbps = 24;
  Range delay_ms{1.5, 3.0};
  double reorder_share = 0.02;
  Range reorder_ms{1.0, 4.0};
  double duplicate_share = 0.0;
  double fade_loss = 0.02;
  double fade_ms = 1.0;
  double burst_loss = 0.02;
  Range burst_s{1.0, 4.0};
  Range burst_level{0.2, 1.0};
  double shared = 0.5;
  double at_receiver = 0.0;  // the share of a link's own bursts that strike all the links of its rear car
  double crowding = 0.0;
  bool gives_busy_share = true;
  double station_share = 1;    // the cars' station_percent
  double channel_share = 0.7;  // the next two are settings of the cars on a shared channel
  bool turns = true;
  bool priority = true;
  std::optional<NrSpec> nr_v2x;
  Traces traces;
};

struct CellularSpec {
  Range leg_delay_ms{1.5, 20.0};
  double hold_ms = 100;
  double spike_ms = 120;
  double spike_share = 0.01;
  Range spike_length_ms{50, 350};
  double loss = 0.001;
  double duplicate_share = 0.0;
  uint32_t overhead_bytes = 28;
  Range handoff_outage_ms;
  // A car gets a new IP address at each handoff, which tests that relays follow it. It is off because a
  // carrier usually keeps the address. Turn it on to model one that does not. See journal/switches.md.
  bool handoff_new_address = false;
  // Cars are not told that they have no service, and the carrier bills what they send meanwhile. It is off
  // because the manual asks integrators to tell them. Turn it on for those who do not. See
  // journal/switches.md.
  bool silent_outages = false;
  // Modems sleep after this long without a packet (link/drx.h). It is off, at 0, because the brief's network
  // has no such delay. Turn it on to model a real carrier's. See journal/sleeping-modems.md.
  double drx_inactivity_ms = 0;
  double drx_on_ms = 10;
  double drx_short_cycle_ms = 40;
  uint32_t drx_short_cycles = 4;
  double drx_long_cycle_ms = 320;
  Traces traces;

  Duration leg_delay_min() const;  // the least that one leg can take, traces included
};

enum class Placement : uint8_t { kSpread, kZipf, kListed };

// One [[convoys]] table, with the top-level tables and its own overrides already merged.
struct Group {
  uint32_t count = 20;
  uint32_t receivers = 3;
  // Every car with one behind it streams, so most cars both send and receive. It is off because the reference
  // street has one sender to a convoy. Turn it on for the heaviest load on relays. See
  // journal/repair-path.md.
  bool chain = false;
  uint32_t cars = 4;
  uint32_t channel = 0;  // so many convoys share each channel; 0: each has a radio of its own
  double road_spacing_m = 0;
  Range road_speed_kmh;
  // Cars also send safety beacons, which shows what video and beacons cost each other. It is off so that a
  // channel's figures show the streams alone. Turn it on if the two share a channel. See
  // journal/channel-model.md.
  bool beacons = false;
  double urgent_share = 0;      // of its convoys, whose viewers mark every wish as urgent
  bool cellular_alone = false;  // these cars keep the direct resend off, whatever the scenario says
  Placement placement = Placement::kSpread;
  std::vector<SiteId> sites;  // when listed
  uint32_t cell = 0;          // which of each site's, from 1; 0 spreads the convoys over all
  bool names_cell = true;     // where a site has several
  Range handoff_every_s;
  Range handoff_gap_s{0.1, 0.8};
  double trip_share = 0;   // of the handoffs, those that lead to another metro
  Range trip_s{1, 3};      // without service on the way
  double trips_end_s = 0;  // if not zero, none begins after this
  Range start_s;
  Range join_s;
  Range session_s;
  Range idle_s{1, 5};
  Range clock_offset_ms;
  Range clock_drift_ppm;
  double shared_clock_ms =
      0;  // cars trust their wall clocks, and are told that they are this good; 0: they do not
  VideoSpec video;
  DirectSpec direct;
  CellularSpec cellular;
  std::optional<CornerSpec> corner;  // Its last car then chooses among the others' cameras.

  uint32_t reach() const { return corner ? cars - 1 : receivers; }  // of a radio, in cars each way
  bool stands() const { return channel > 0 && road_speed_kmh.high == 0; }
};

enum class Fault : uint8_t {
  kBlackout,
  kCellOutage,
  kKill,
  kPause,
  kCut,
  kSlowDisk,
  kFullDisk,
  kLag,
  kDropRepairs,
  kFlood,
  kReplace,
  kTwin,
  kRetire,
  kRelayClockStep,
  kClockStep,
  kKillCar,
  kStallUplink,
  kSlowLeg,
  kDetour,
  kPauseCar,
};
const char* name_of(Fault fault);  // as the file spells it
constexpr bool strikes_a_car(Fault fault) { return fault >= Fault::kClockStep; }

enum class DiskFate : uint8_t { kKept, kPowerLoss, kEmpty, kOld };
inline constexpr Duration kOldDiskAge = 10s;

inline constexpr Duration kTwinTurn = 700ms;

enum class CutFrom : uint8_t { kAll, kCars, kRelays, kListed };

struct Event {
  Fault fault = Fault::kBlackout;
  RunTime at{};
  RunTime until = kEndOfTime;  // at + for_s
  std::vector<SiteId> sites;
  double level = 1.0;
  std::optional<uint32_t> group;
  DiskFate disk = DiskFate::kKept;
  CutFrom from = CutFrom::kAll;
  std::vector<SiteId> from_sites;  // when listed
  // A plain cut loses everything in both directions, so these two are off. Turn on `one_way` to lose only
  // what the relay sends, which tests a relay that hears but is not heard. Turn on `held` to have what the
  // cut stops between relays arrive when it ends, which lets a catch-up overtake a write. See
  // journal/link-models.md.
  bool one_way = false;
  bool held = false;
  double ms = 0;
  double load = 0;  // of a flood, in what the relay can do
  uint32_t convoy = 0;
  uint32_t car = 0;

  bool covers(RunTime time) const { return at <= time && time < until; }
  bool names(SiteId site) const;
  // The car starts again with the state that it had stored `ms` before it was killed.
  bool rolls_back_a_car() const { return fault == Fault::kKillCar && disk == DiskFate::kOld; }
  bool cuts_cars() const { return from == CutFrom::kAll || from == CutFrom::kCars; }
  bool cuts_relay(SiteId other) const;

  // A second process, with the site's identity and an empty disk, has the site's address while the first is
  // frozen: a replacement throughout, and a twin at every other turn. At the end it is gone, with its disk.
  bool runs_a_second_process() const { return fault == Fault::kReplace || fault == Fault::kTwin; }
  bool is_second_turn(RunTime time) const {
    return fault == Fault::kReplace || (time - at) / kTwinTurn % 2 == 0;
  }
  std::vector<RunTime> turns() const;  // when the address changes hands, the event's end aside
};

// How the product is configured for the run. These come from the command line, not from the file.
struct PolicyOptions {
  bool repair = true;
  bool direct_resend = false;  // car::Policy says what it gains, and why it is off (journal/both-paths.md)
  double budget_percent = 8;
  // Further settings of the cars, each "name=value", for studies of one mechanism (world/product.cpp).
  std::vector<std::string> settings;
};

// What an operator has set. Only the simulator has these.
struct LimitsSpec {
  uint32_t car_bytes = 0;  // a month; 0 for none, and likewise the next
  uint32_t total_bytes = 0;
  double stopped_share = 0;  // of the cars, which get `repair = false`
  Range stopped_s;           // from when, and until when

  bool any() const { return car_bytes > 0 || total_bytes > 0 || stopped_share > 0; }
};

struct Scenario {
  std::string name;  // the file's stem
  uint64_t seed = 1;
  double duration_s = 60;
  std::chrono::seconds midnight_at = 20s;  // in the simulator
  CitySpec city;
  std::vector<Group> groups{Group{}};
  std::vector<Event> events;  // by `at`
  PolicyOptions policy;
  LimitsSpec limits;

  RunTime duration() const { return from_seconds(duration_s); }
  uint32_t convoy_count() const;
  uint32_t car_count() const;
};

}  // namespace sidelink::lab
