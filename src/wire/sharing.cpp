#include "wire/sharing.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace sidelink::wire {
namespace {

constexpr double kLoadUnits = 10'000;
constexpr double kForeignUnits = 200;
constexpr uint8_t kNotMeasured = 0xff;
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

void put_claim(ByteWriter& out, const Claim& claim) {
  out.put(claim.standing);
  // Rounded down. If an age could grow, streams that began together would each take the others for older,
  // and none would ever give its place up.
  put_nearest<uint16_t>(out, claim.age - kAgeUnit / 2, kAgeUnit);
  put_need(out, claim.need);
  out.put(claim.neighbours);
  put_nearest<uint8_t>(out, claim.latency, kAgoUnit);
  put_load(out, claim.need.load_small);
  out.put(claim.wish);
  out.put(claim.foreign_load
              ? static_cast<uint8_t>(std::lround(std::clamp(*claim.foreign_load, 0.0, 1.0) * kForeignUnits))
              : kNotMeasured);
}

Wish get_wish(ByteReader& in) {
  const auto wish = in.get<Wish>();
  if (wish > Wish::kUrgent) in.reject();
  return wish;
}

Claim get_claim(ByteReader& in) {
  Claim claim{in.get<Standing>(), in.get<uint16_t>() * kAgeUnit, get_need(in), in.get<uint64_t>(),
              in.get<uint8_t>() * kAgoUnit};
  claim.need.load_small = std::min(in.get<uint16_t>() / kLoadUnits, claim.need.load_most);
  claim.wish = get_wish(in);
  if (const auto foreign = in.get<uint8_t>(); foreign != kNotMeasured)
    claim.foreign_load = std::min(foreign / kForeignUnits, 1.0);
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
