#include "ledger/homes/epoch.h"

namespace sidelink::ledger {
namespace {

constexpr int kHomesBits = 4;  // of the byte that also counts the lives of a missed end

}  // namespace

Incarnation Epoch::founder(SiteId site) const {
  const auto found = std::ranges::find(founders, site, &SiteIncarnation::site);
  return found == founders.end() ? Incarnation{} : found->incarnation;
}

void Promise::merge(const Promise& other) {
  const uint64_t highest = std::max(ballot, other.ballot);
  if (other.accepted_in > accepted_in) *this = other;
  ballot = highest;
}

void put_epoch(ByteWriter& out, const Epoch& epoch) {
  out.put(epoch.ledger);
  out.put(epoch.number);
  out.put(epoch.city_version);
  out.put(static_cast<uint8_t>(epoch.missed.lives.size() << kHomesBits | epoch.homes.size()));
  for (const SiteId home : epoch.homes) {
    out.put(home);
    out.put(epoch.founder(home));
  }
  if (!epoch.missed.lives.empty()) out.put(epoch.missed.epoch);
  for (const auto& [site, life] : epoch.missed.lives) {
    out.put(site);
    out.put(life);
  }
}

Epoch get_epoch(ByteReader& in) {
  Epoch epoch{in.get<uint64_t>(), in.get<EpochNumber>(), in.get<uint32_t>()};
  const size_t counts = in.get<uint8_t>();
  for (size_t count = counts % (1 << kHomesBits); count > 0 && in.ok(); --count) {
    const SiteIncarnation home{in.get<SiteId>(), in.get<Incarnation>()};
    if (count > kHomesMax || (!epoch.homes.empty() && home.site <= epoch.homes.back())) in.reject();
    epoch.homes.push_back(home.site);
    if (home.incarnation != Incarnation{}) epoch.founders.push_back(home);
  }
  const size_t lives = counts >> kHomesBits;
  if (lives > kHomesMax) in.reject();
  if (lives > 0) epoch.missed.epoch = in.get<EpochNumber>();
  while (epoch.missed.lives.size() < lives && in.ok())
    epoch.missed.lives.push_back({in.get<SiteId>(), in.get<Incarnation>()});
  return epoch;
}

void put_promise(ByteWriter& out, const Promise& promise) {
  out.put(promise.ballot);
  out.put(promise.accepted_in);
  put_epoch(out, promise.accepted);
}

Promise get_promise(ByteReader& in) { return {in.get<uint64_t>(), in.get<uint64_t>(), get_epoch(in)}; }

}  // namespace sidelink::ledger
