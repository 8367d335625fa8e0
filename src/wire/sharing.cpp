#include "wire/sharing.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace sidelink::wire {
namespace {

// In the byte of a claim's standing.
constexpr uint8_t kHalves = 0x10;
constexpr uint8_t kHasForeignLoad = 0x20;
constexpr uint8_t kIdleBit = 0x40;
constexpr uint8_t kUrgentBit = 0x80;

constexpr double kLoadUnits = 10'000;
constexpr double kForeignUnits = 200;
constexpr Duration kPeriodUnit = 4us;
constexpr Duration kPeriodMin = 8ms;  // no camera is quicker, and a forged period must not make endless turns
constexpr Duration kAgeUnit = 100ms;
constexpr Duration kMarkUnit = 150us;
constexpr Duration kAgoUnit = 50us;

template <typename Field>
void put_nearest(ByteWriter& out, Duration span, Duration unit) {
  out.put(static_cast<Field>(
      std::clamp<int64_t>((span + unit / 2) / unit, 0, std::numeric_limits<Field>::max())));
}

void put_load(ByteWriter& out, double load) {
  out.put(static_cast<uint16_t>(std::lround(std::clamp(load, 0.0, 1.0) * kLoadUnits)));
}

void put_need(ByteWriter& out, const Need& need) {
  put_load(out, need.load_least);
  put_load(out, need.load_most);
  put_nearest<uint16_t>(out, need.period, kPeriodUnit);
}

Need get_need(ByteReader& in) {
  const Need need{in.get<uint16_t>() / kLoadUnits, in.get<uint16_t>() / kLoadUnits,
                  in.get<uint16_t>() * kPeriodUnit};
  return {std::min(need.load_least, need.load_most), need.load_most, std::max(need.period, kPeriodMin)};
}

}  // namespace

uint8_t with_wish(uint8_t byte, Wish wish) {
  return byte | (wish == Wish::kIdle ? kIdleBit : 0) | (wish == Wish::kUrgent ? kUrgentBit : 0);
}

uint8_t get_without_wish(ByteReader& in, Wish& wish) {
  const auto byte = in.get<uint8_t>();
  wish = (byte & kUrgentBit) != 0 ? Wish::kUrgent : (byte & kIdleBit) != 0 ? Wish::kIdle : Wish::kOrdinary;
  return byte & ~(kIdleBit | kUrgentBit);
}

void put_claim(ByteWriter& out, const Claim& claim) {
  out.put(with_wish(
      raw(claim.standing) | (claim.need.halves() ? kHalves : 0) | (claim.foreign_load ? kHasForeignLoad : 0),
      claim.wish));
  // Rounded down. If an age could grow, streams that began together would each take the others for older,
  // and none would ever give its place up.
  put_nearest<uint16_t>(out, claim.age - kAgeUnit / 2, kAgeUnit);
  put_need(out, claim.need);
  out.put(claim.neighbours);
  put_nearest<uint8_t>(out, claim.latency, kAgoUnit);
  if (claim.need.halves()) put_load(out, claim.need.load_small);
  if (claim.foreign_load)
    out.put(static_cast<uint8_t>(std::lround(std::clamp(*claim.foreign_load, 0.0, 1.0) * kForeignUnits)));
}

Claim get_claim(ByteReader& in) {
  Wish wish{};
  const uint8_t first = get_without_wish(in, wish);
  Claim claim{static_cast<Standing>(first & ~(kHalves | kHasForeignLoad)),
              in.get<uint16_t>() * kAgeUnit,
              get_need(in),
              in.get<uint64_t>(),
              in.get<uint8_t>() * kAgoUnit,
              wish};
  if ((first & kHalves) != 0)
    claim.need.load_small = std::min(in.get<uint16_t>() / kLoadUnits, claim.need.load_most);
  if ((first & kHasForeignLoad) != 0) claim.foreign_load = std::min(in.get<uint8_t>() / kForeignUnits, 1.0);
  if (claim.standing > Standing::kYielding) in.reject();
  return claim;
}

void put_turn_mark(ByteWriter& out, const TurnMark& mark) {
  for (const Duration span : {mark.waited, mark.elapsed, mark.left})
    put_nearest<uint8_t>(out, span, kMarkUnit);
}

TurnMark get_turn_mark(ByteReader& in) {
  return {in.get<uint8_t>() * kMarkUnit, in.get<uint8_t>() * kMarkUnit, in.get<uint8_t>() * kMarkUnit};
}

void put_sightings(ByteWriter& out, const std::vector<Sighting>& sightings) {
  out.put(static_cast<uint8_t>(sightings.size()));
  for (const Sighting& sighting : sightings) {
    out.put(sighting.stream);
    put_need(out, sighting.need);
    put_nearest<uint16_t>(out, sighting.ago, kAgoUnit);
    put_turn_mark(out, sighting.mark);
  }
}

std::vector<Sighting> get_sightings(ByteReader& in) {
  const auto count = in.get<uint8_t>();
  if (count > kSightingsMax) in.reject();
  std::vector<Sighting> sightings;
  while (in.ok() && sightings.size() < count)
    sightings.push_back({in.get<StreamId>(), get_need(in), in.get<uint16_t>() * kAgoUnit, get_turn_mark(in)});
  return sightings;
}

}  // namespace sidelink::wire
