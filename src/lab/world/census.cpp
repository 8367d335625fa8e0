#include "lab/world/census.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/frame.h"
#include "lab/link/contention.h"
#include "lab/link/direct.h"
#include "lab/link/nr_pool.h"
#include "lab/record/least_rate.h"

namespace sidelink::lab {
namespace {

constexpr double kRangeM = 200;    // beyond it, most packets are too weak to be decoded
constexpr double kEarshotM = 500;  // and beyond this, all are

// The share of the channel's time that one stream's feedback, notices and offers take.
constexpr double kUpkeepLoad = 0.012;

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
      smallest_frame_bytes_max_(std::max<double>(
          kSmallestFrameBytes,
          record::least_bytes_per_s_max(group.cellular.overhead_bytes, budget_share) / group.video.fps)),
      cars_(propagation.cars(), {.load = load_of(kSmallestFrameBytes)}),
      heard_(cars_.size() * cars_.size()) {}

double Census::load_of(double frame_bytes) const { return load_of(frame_bytes, packet_time(group_.direct)); }

double Census::load_of(double frame_bytes, Duration each_packet) const {
  const double packets_per_s = std::ceil(frame_bytes / kPacketVideoBytes) * group_.video.fps;
  return packets_per_s * to_seconds(each_packet) + kUpkeepLoad;
}

double Census::nominal_frame_bytes() const { return group_.video.bitrate_mbps * 1e6 / 8 / group_.video.fps; }

void Census::note_video(uint32_t car, size_t bytes) {
  cars_[car].video_bytes.front() += bytes;
  ++cars_[car].video_datagrams.front();
  cars_[car].left = false;
}

// A claim is believed only within what the promises allow, or a large one would excuse any wait.
void Census::note_claim(uint32_t car, const wire::Claim& claim) {
  const double bytes = std::max(smallest_frame_bytes_max_, group_.video.adapts() ? 0 : nominal_frame_bytes());
  const double most = load_of(bytes, packet_time_as_told(group_.direct));
  cars_[car].load = std::clamp(claim.need.load_least, load_of(kSmallestFrameBytes), most);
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
    taken += distance < kEarshotM ? cars_[other].load : 0;
    if (!is_steady(slots) || (group_.road_spacing_m > 0 && distance > kRangeM)) continue;
    if (other == car) crowd.own_bytes = sum(slots);
    ++crowd.streams_in_range;
    crowd.range_bytes += sum(slots);
  }
  const double share = group_.direct.channel_share;
  crowd.full = taken > 0 && taken + cars_[car].load > (1 - kReckoningError) * share;
  const double video_load = std::max(0.0, share / (crowd.streams_in_earshot + 1.0) - kUpkeepLoad);
  crowd.equal_bytes_per_s =
      static_cast<uint64_t>(video_load / to_seconds(packet_time(group_.direct)) * kPacketVideoBytes);
  return crowd;
}

record::Places Census::places_around(uint32_t car, Instant now) const {
  const bool large = nominal_load() > load_of(smallest_frame_bytes_max_);
  const bool shrinks = group_.video.adapts() && large && nominal_load() > cars_[car].load;
  const bool judged = shrinks || (large && !group_.video.adapts());
  record::Places places{.streams_waiting = 1};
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
    load = std::min(load, each.load);
  }
  places.places =
      std::max(1U, static_cast<uint32_t>((1 + kReckoningError) * group_.direct.channel_share / load));
  return places;
}

void Census::next_slot() {
  for (Car& car : cars_) {
    for (Slots* slots : {&car.video_bytes, &car.video_datagrams, &car.waiting_offers}) shift(*slots);
  }
  for (Slots& slots : heard_) shift(slots);
}

}  // namespace sidelink::lab
