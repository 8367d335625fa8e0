#include "car/channel/air_gauge.h"

#include <utility>

namespace sidelink::car {
namespace {

constexpr Duration kSlot = 100ms;
constexpr Duration kReadingLasts = 2500ms;

// The load must be under the share both of late and as a rule. Frames that shrink for a while make no room.
constexpr Duration kLately = 500ms;
constexpr Duration kAsARule = 10s;

// Readings err by a fifth, and come late. But a fall that is beyond their noise is followed at once.
constexpr Duration kForeignMemory = 4s;
constexpr double kForeignNoise = 0.05;
constexpr Duration kForeignKnownAfter = 500ms;
constexpr Duration kForeignSettledAfter = 1500ms;
constexpr double kForeignPlainAtOnce = 0.55;  // so busy a channel is full, whatever the error

constexpr int kSpanMemory = 16;  // readings

// A radio senses nothing while cars wait for access, which is 30% of a full packet's time.
constexpr double kSensedShare = 0.7;

// Collisions grow quickly above this load, whatever share the streams are allowed.
constexpr double kLoadMax = 0.7;
constexpr double kLoadMaxInSlots = 0.5;  // where nothing announces a resend, and nobody listens first
constexpr double kLoadMaxInCompany = 0.95;
constexpr double kBusyForeignLoad = 0.2;
constexpr double kNearlyFull = 0.85;  // of the share

// One ration is this much of the room, and can be saved up for a burst. Many streams in one range split
// both, because one burst strikes them all, and their resends would then swamp the channel.
constexpr double kRationShare = 0.6;
constexpr double kRationShareAmongMany = 0.37;  // more would take the place of a further stream
constexpr Duration kSavedFor = 15s;
constexpr double kStreamsUnsplit = 7;

}  // namespace

AirGauge::AirGauge(const ChannelSettings& settings)
    : airtime_(settings),
      slots_(settings.slots.has_value()),
      share_(std::min(settings.share, settings.slots ? kLoadMaxInSlots : kLoadMax)) {}

void AirGauge::note_reading(double busy_share, Instant now) {
  // What was only counted may have been far too little.
  const Duration decoded = std::exchange(decoded_, 0us);
  const bool overheard = std::exchange(overheard_, false);
  if (!has_readings(now)) {
    read_for_ = 0us;
    plainly_full_ = false;
    measured_for_ = kSlot;
    load_ = usual_load_ = busy_share / kSensedShare;
    spans_seen_ = 0;
  } else if (const Duration span = now - read_at_; is_in_step(span, now) && !deaf_) {
    read_for_ += span;
    const double foreign = busy_share - to_ms(decoded) / to_ms(span);
    const auto weight = [&](Duration memory) {
      return std::min(1.0, to_ms(span) / to_ms(std::min(read_for_, memory)));
    };
    foreign_busy_lately_ = std::lerp(foreign_busy_lately_, foreign, weight(kLately));
    foreign_busy_ = std::min(std::lerp(foreign_busy_, foreign, weight(kForeignMemory)),
                             foreign_busy_lately_ + kForeignNoise);
    // Streams that begin together collide, and that would pass for other traffic.
    plainly_full_ = plainly_full_ || (!overheard && foreign_busy_ > kForeignPlainAtOnce);
  }
  reading_ = busy_share;
  read_at_ = now;
}

// A reading that comes late follows a stall. The video that it sensed then still waits in the socket, or has
// been dropped there, so neither that reading nor the next can be set against what was decoded.
bool AirGauge::is_in_step(Duration span, Instant now) {
  if (span <= 0us) return false;
  const Duration late = usual_span_ * 3 / 2;
  if (spans_seen_ > 0 && span > late) out_of_step_until_ = now + late;
  spans_seen_ = std::min(spans_seen_ + 1, kSpanMemory);
  usual_span_ += (span - usual_span_) / spans_seen_;
  return now >= out_of_step_until_;
}

bool AirGauge::has_readings(Instant now) const { return now - read_at_ < kReadingLasts; }

std::optional<double> AirGauge::foreign_load(Instant now) const {
  const Duration known_after = plainly_full_ ? kSlot : kForeignKnownAfter;
  if (!has_readings(now) || read_for_ < known_after) return {};
  return std::max(foreign_busy_, 0.0) / (slots_ ? 1 : kSensedShare);
}

bool AirGauge::is_settling(Instant now) const {
  return has_readings(now) && !plainly_full_ && read_for_ < kForeignSettledAfter;
}

void AirGauge::note_datagram(size_t bytes, Instant now) {
  // Where nothing waits for access, the count is what the radio would have read.
  counted_ +=
      waits_for_access_ ? airtime_.of_datagram(bytes) : from_ms(to_ms(airtime_.bare(bytes)) / kSensedShare);
  slot_began_ = std::min(slot_began_, now);
  const Duration slot = now - slot_began_;
  if (slot < kSlot) return;
  slot_began_ = now;
  const double counted = to_ms(std::exchange(counted_, 0us)) / to_ms(slot);
  const double load = has_readings(now) ? reading_ / kSensedShare : counted;
  measured_for_ += slot;
  const auto weight = [&](Duration memory) {
    return std::min(1.0, to_ms(slot) / to_ms(std::min(memory, measured_for_)));
  };
  load_ = std::lerp(load_, load, weight(kLately));
  usual_load_ = std::lerp(usual_load_, load, weight(kAsARule));
}

double AirGauge::busy_share() const { return load_ * kSensedShare; }

double AirGauge::limit() const { return in_company() ? std::max(share_, kLoadMaxInCompany) : share_; }

double AirGauge::room() const { return measured_for_ > 0us ? limit() - std::max(load_, usual_load_) : 0; }

double AirGauge::ration_share() const {
  return (parts() > 1 ? kRationShareAmongMany : kRationShare) * room() / parts();
}

double AirGauge::parts() const { return std::max(1.0, streams_ - kStreamsUnsplit + 1); }

bool AirGauge::is_busy(Instant now) const { return foreign_load(now) > kBusyForeignLoad; }

bool AirGauge::has_room() const {
  // A count stands in only once a radio that reads the load would have done so.
  if (read_at_ == kLongAgo && measured_for_ < 2 * kSlot && !in_company()) return false;
  return room() > 0 && (in_company() || std::min(load_, usual_load_) <= kNearlyFull * share_);
}

bool AirGauge::is_nearly_full() const { return usual_load_ > kNearlyFull * limit(); }

double AirGauge::packets_per_s() const {
  return ration_share() / to_seconds(airtime_.of_datagram(wire::kDatagramBytesMax));
}

bool AirGauge::take(Ration& ration, size_t datagrams, size_t bytes_each, double depth, Instant now) const {
  const double airtime_s = static_cast<double>(datagrams) * to_seconds(airtime_.of_datagram(bytes_each));
  const double rate = ration_share();
  const Instant from = std::max(ration.paid_until, now);
  if (rate <= 0 || to_seconds(from - now) + airtime_s / rate > depth * to_seconds(kSavedFor) / parts())
    return false;
  ration.paid_until = from + from_seconds(airtime_s / rate);
  return true;
}

}  // namespace sidelink::car
