#include "lab/world/census.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <utility>

#include "base/frame.h"
#include "lab/link/contention.h"
#include "lab/link/direct.h"
#include "lab/link/nr_pool.h"
#include "lab/record/least_rate.h"
#include "media/sources/true_sizes.h"

namespace sidelink::lab {
namespace {

constexpr double kRangeM = 200;    // beyond it, most packets are too weak to be decoded
constexpr double kEarshotM = 500;  // and beyond this, all are

// The share of the channel's time that one stream's offers take, and each viewer's feedback and notices.
constexpr double kOffersLoad = 0.004;
constexpr double kViewerLoad = 0.004;

// All traffic together may take this much, with its waits for access, but streams always have a little.
constexpr double kLoadMax = 0.93;
constexpr double kLoadMaxInSlots = 0.85;
constexpr double kBusyMaxInSlots = 0.5;  // blocks that collide are sensed as one, and by then many do
constexpr double kRoomMin = 0.08;
constexpr double kSensedShare = 0.7;  // of that time, where there are such waits
// Other traffic is averaged over so many slots, and a car's figure may be a few slots old.
constexpr size_t kForeignSlots = 16;
constexpr size_t kForeignLagSlots = 4;

constexpr uint8_t kHeardSlots = 12;  // a distant stream is decoded only now and then

constexpr double kSceneMost = 1.4;  // a generated scene's detail, over its mean

constexpr double kLimitUsed = 0.4;
constexpr double kLimitFallsAt = 0.55;  // a busy ratio of 0.62, as a radio may misread it

constexpr int kPlacesToKeepOne = 5;

// A car reckons airtime by itself, and may differ from the channel's model by this much either way.
constexpr double kReckoningError = 0.05;

constexpr size_t kPacketBytes = 1200;

Duration packet_time(const DirectSpec& spec) {
  return spec.nr_v2x ? airtime_of(spec, kPacketBytes) : Contention::mean_time(spec, kPacketBytes);
}

// Cars that are not told of their radio's slots must take it for one of that rate which waits for access.
Duration packet_time_as_told(DirectSpec spec) {
  if (spec.nr_v2x && !spec.nr_v2x->described)
    spec.rate_mbps = NrPool(*std::exchange(spec.nr_v2x, {})).rate_mbps();
  return packet_time(spec);
}

uint32_t sum(std::span<const uint32_t> slots) { return std::accumulate(slots.begin(), slots.end(), 0U); }
bool is_steady(std::span<const uint32_t> slots) { return std::ranges::count(slots, 0) == 0; }

void shift(std::span<uint32_t> slots) {
  std::shift_right(slots.begin(), slots.end(), 1);
  slots.front() = 0;
}

}  // namespace

Census::Census(const Group& group, const Propagation& propagation, double budget_share)
    : group_(group),
      propagation_(propagation),
      least_bytes_per_s_max_(record::least_bytes_per_s_max(group.cellular.overhead_bytes, budget_share)),
      smallest_frame_bytes_max_(
          std::max<double>(kSmallestFrameBytes, least_bytes_per_s_max_ / group.video.fps)),
      cars_(propagation.cars(), {.load = least_load()}),
      heard_(cars_.size() * cars_.size()),
      heard_lately_(heard_.size()) {}

bool Census::is_lean() const {
  return group_.video.adapts() && (group_.video.built_in || !group_.video.file.empty());
}

bool Census::halves() const {
  const bool slots =
      group_.direct.nr_v2x && group_.direct.nr_v2x->described && group_.direct.station_share == 1;
  return is_lean() && group_.video.fps > 29 && !slots;
}

double Census::upkeep_load() const { return kOffersLoad + kViewerLoad * std::max(group_.receivers, 2U); }

// With one viewer.
double Census::least_load() const {
  const double bytes = is_lean() ? kLeanFrameBytes : kSmallestFrameBytes;
  return (load_of(bytes) - upkeep_load()) / (is_lean() ? 2 : 1) + kOffersLoad + kViewerLoad;
}

Duration Census::on_air(size_t bytes) const {
  return group_.direct.nr_v2x ? airtime_of(group_.direct, bytes)
                              : Contention::time_on_air(group_.direct, bytes);
}

void Census::note_sent(uint32_t car, size_t bytes, Instant start) {
  Car& sender = cars_[car];
  for (; !sender.sent.empty() && start - sender.sent.front().first >= 1s; sender.sent.pop_front())
    sender.sent_in_all -= sender.sent.front().second;
  sender.sent_in_all += sender.sent.emplace_back(start, on_air(bytes)).second;
  sender.sent_most = std::max(sender.sent_most, sender.sent_in_all);
}

void Census::note_busy(uint32_t car, Duration in_all) {
  Car& each = cars_[car];
  each.busy_us.front() = static_cast<uint32_t>((in_all - each.busy).count());
  const Duration foreign = in_all - std::exchange(each.busy, in_all) - std::exchange(each.video_known, 0us);
  const bool slots = group_.direct.nr_v2x && group_.direct.nr_v2x->described;
  const double load = to_ms(foreign) / to_ms(record::kCrowdSlot) / (slots ? 1 : kSensedShare);
  each.foreign_lately = (each.foreign_lately + load) / 2;
  std::deque<double>& loads = each.foreign_loads;
  loads.push_front(loads.empty() ? load
                                 : std::lerp(loads.front(), load, 1.0 / static_cast<double>(loads.size())));
  if (loads.size() > kForeignSlots) loads.pop_back();
}

// What streams may take together, by the other traffic at that car. It has two bounds, since that varies.
// Traffic that has just ended leaves room at once.
Range Census::room_around(uint32_t car) const {
  const DirectSpec& direct = group_.direct;
  const std::deque<double>& loads = cars_[car].foreign_loads;
  Range foreign{0, 0};
  if (direct.gives_busy_share && !loads.empty()) {
    const auto [low, high] = std::ranges::minmax(loads | std::views::take(kForeignLagSlots));
    foreign = {loads.size() < kForeignSlots / 2 ? 0 : std::min(low, cars_[car].foreign_lately), high};
  }
  const double most = direct.nr_v2x && direct.nr_v2x->described ? kLoadMaxInSlots : kLoadMax;
  const auto room = [&](double load) {
    return std::min(direct.channel_share, load > 0 ? std::max(most - load, kRoomMin) : 1);
  };
  return {(1 - kReckoningError) * room(foreign.high), (1 + kReckoningError) * room(foreign.low)};
}

// The time for which it has sensed the channel, and the mean wait for access of what it has sent or decoded.
double Census::real_load(uint32_t car) const {
  const Duration wait = packet_time_as_told(group_.direct) - on_air(kPacketBytes);
  return to_seconds(Duration(sum(cars_[car].busy_us)) + sum(cars_[car].datagrams) * wait);
}

// Whether streams that take so much at their smallest leave no room for `more`.
bool Census::is_full(uint32_t car, double taken, double more) const {
  const double share = (1 - kReckoningError) * group_.direct.channel_share;
  const double loaded = group_.direct.nr_v2x ? std::min(share, kBusyMaxInSlots) : share;
  return taken + more > share || (taken + more > room_around(car).low && real_load(car) + more > loaded);
}

// A stream that its convoy does not decode is only other traffic.
bool Census::counts_for(uint32_t car, uint32_t other) const {
  const uint32_t front = car - car % group_.cars;
  const std::span convoy = std::span(heard_lately_).subspan(other * cars_.size() + front, group_.cars);
  return propagation_.distance_m(car, other) <= kRangeM || std::ranges::max(convoy) > 0;
}

double Census::load_of(double frame_bytes) const { return load_of(frame_bytes, packet_time(group_.direct)); }

double Census::load_of(double frame_bytes, Duration each_packet) const {
  const double packets_per_s = std::ceil(frame_bytes / kPacketVideoBytes) * group_.video.fps;
  return packets_per_s * to_seconds(each_packet) + upkeep_load();
}

double Census::nominal_frame_bytes() const { return group_.video.bitrate_mbps * 1e6 / 8 / group_.video.fps; }

void Census::note_video_heard(uint32_t from, uint32_t by) {
  ++heard_[from * cars_.size() + by].front();
  heard_lately_[from * cars_.size() + by] = kHeardSlots;
}

void Census::note_video(uint32_t car, size_t bytes) {
  cars_[car].video_bytes.front() += bytes;
  ++cars_[car].video_datagrams.front();
  cars_[car].left = false;
}

// The load of the smallest frames that the promises allow. Those of a generated scene are known.
double Census::claim_max() const {
  const Duration each_packet = packet_time_as_told(group_.direct);
  const VideoSpec& video = group_.video;
  const double most =
      load_of(std::max(smallest_frame_bytes_max_, video.adapts() ? 0 : nominal_frame_bytes()), each_packet);
  if (!is_lean() || !video.file.empty()) return most;
  const double pictures = halves() ? 2 : 1;
  const double age_s = (pictures + 1) / video.fps;  // as after a loss
  const double true_bytes =
      kSceneMost * std::max(video.detail, 1.0) * media::true_frame_bytes(from_seconds(age_s));
  const double lean_bytes = std::max<double>(kLeanFrameBytes, least_bytes_per_s_max_ / video.fps);
  const double video_load = load_of(std::max(true_bytes, lean_bytes), each_packet) - upkeep_load();
  return std::min(most, video_load / pictures + upkeep_load());
}

// A stream that has just begun has yet to show what it takes.
double Census::believed_load(const Car& car) const {
  if (!is_steady(car.video_datagrams)) return car.load;
  // The oldest slot may be its first.
  const uint32_t datagrams =
      sum(car.video_datagrams) - car.video_datagrams.back() + std::ranges::max(car.video_datagrams);
  return std::min(car.load, datagrams * to_seconds(packet_time_as_told(group_.direct)) + upkeep_load());
}

// A large claim would otherwise excuse any wait.
void Census::note_claim(uint32_t car, const wire::Claim& claim) {
  cars_[car].load = std::min(std::max(claim.need.load_least, least_load()), claim_max());
  cars_[car].unskipped_load = std::min(claim.need.unskipped_load(), 2 * cars_[car].load);
  if (claim.standing == wire::Standing::kWaiting) ++cars_[car].waiting_offers.front();
  cars_[car].left = claim.standing < wire::Standing::kSending;
}

record::Crowd Census::around(uint32_t car) const {
  record::Crowd crowd;
  double taken = 0;
  for (uint32_t other = 0; other < cars_.size(); ++other) {
    const Slots& slots = cars_[other].video_bytes;
    if (sum(slots) == 0) continue;
    crowd.streams_on_channel += slots.front() > 0 ? 1 : 0;
    const double distance = propagation_.distance_m(car, other);
    crowd.streams_in_earshot += other != car && distance < kEarshotM ? 1 : 0;
    taken += counts_for(car, other) ? believed_load(cars_[other]) : 0;
    if (!is_steady(slots) || (group_.road_spacing_m > 0 && distance > kRangeM)) continue;
    if (other == car) crowd.own_bytes = sum(slots);
    ++crowd.streams_in_range;
    crowd.range_bytes += sum(slots);
  }
  const double share = group_.direct.channel_share;
  const Range room = room_around(car);
  const double load = cars_[car].load;
  const bool keeps_one =
      is_lean() && !group_.stands() && !cars_[car].urgent && kPlacesToKeepOne * load <= room.high;
  crowd.full = taken > 0 && is_full(car, taken, (keeps_one ? 2 : 1) * load);
  const double video_load = std::max(0.0, share / (crowd.streams_in_earshot + 1.0) - upkeep_load());
  crowd.equal_bytes_per_s =
      static_cast<uint64_t>(video_load / to_seconds(packet_time(group_.direct)) * kPacketVideoBytes);
  return crowd;
}

record::Places Census::places_around(uint32_t car, Instant now) const {
  const bool large = nominal_load() > load_of(smallest_frame_bytes_max_);
  const bool shrinks = group_.video.adapts() && large && nominal_load() > cars_[car].load;
  const bool judged = shrinks || (large && !group_.video.adapts());
  record::Places places{.streams_waiting = 1};
  double heard_load = 0;
  double load = shrinks ? cars_[car].load : nominal_load();
  for (uint32_t other = 0; other < cars_.size(); ++other) {
    const Car& each = cars_[other];
    if (other == car) continue;
    if (sum(each.waiting_offers) > 0 && propagation_.distance_m(car, other) <= kRangeM)
      ++places.streams_waiting;
    const Slots& heard = heard_[other * cars_.size() + car];
    const bool ended = each.left || now - each.queued_at > kCaptureGapMax;
    if (!judged || ended || !is_steady(heard) || 2 * sum(heard) < sum(each.video_datagrams)) continue;
    ++places.streams_heard;
    heard_load += each.load;
  }
  if (places.streams_heard > 0) load = std::min(load, heard_load / places.streams_heard);
  places.places = std::max(1U, static_cast<uint32_t>(room_around(car).high / load));
  return places;
}

// Whether frames of that load would take most of the car's limit, which falls steeply on a busy channel.
bool Census::is_held_by_limit(uint32_t car, double load) const {
  const double share = group_.direct.station_share;
  return share < 1 &&
         (load > kLimitUsed * share || to_seconds(Duration(sum(cars_[car].busy_us))) > kLimitFallsAt);
}

record::Air Census::air_around(uint32_t car) const {
  record::Air air{.sent_most = cars_[car].sent_most};
  const double lean_load = load_of(kLeanFrameBytes, packet_time_as_told(group_.direct));
  double unskipped = 0;
  double lean = 0;
  double least = cars_[car].load;
  for (uint32_t other = 0; other < cars_.size(); ++other) {
    const Car& each = cars_[other];
    if (propagation_.distance_m(car, other) >= kEarshotM) continue;
    const bool urgent = each.urgent && other != car;
    air.may_give_way |= urgent && sum(each.waiting_offers) > 0 && group_.stands() && !cars_[car].urgent;
    if (sum(each.video_bytes) == 0 && other != car) continue;
    air.streams_urgent += urgent ? 1 : 0;
    unskipped += std::max(each.load, each.unskipped_load);
    if (is_steady(heard_[other * cars_.size() + car])) least = std::min(least, each.load);
    lean += std::max({each.load, each.unskipped_load, lean_load});
  }
  if (group_.video.adapts()) air.places_most = static_cast<uint32_t>(room_around(car).high / least);
  const double own = std::max(to_seconds(cars_[car].sent_most), kSensedShare * cars_[car].unskipped_load);
  air.tight = is_full(car, unskipped, 0) || is_held_by_limit(car, own);
  air.squeezed = air.tight || is_full(car, lean, 0) || is_held_by_limit(car, lean_load);
  return air;
}

void Census::next_slot() {
  for (Car& car : cars_) {
    car.sent_most = 0us;
    for (Slots* slots :
         {&car.video_bytes, &car.video_datagrams, &car.waiting_offers, &car.datagrams, &car.busy_us})
      shift(*slots);
  }
  for (Slots& slots : heard_) shift(slots);
  for (uint8_t& slots : heard_lately_) slots -= slots > 0 ? 1 : 0;
}

}  // namespace sidelink::lab
