#include "lab/run/trunk.h"

namespace sidelink::lab::run {
namespace {

constexpr size_t kCopiesAtOnce = 32;         // for each car, so that a long partition ends in no flood
constexpr int64_t kDriftOnePartIn = 10'000;  // between two machines' clocks, at most
// It comes last, because the kernel picks a relay's worker by a datagram's first bytes.
constexpr size_t kUplinkLabelBytes = 3 * sizeof(uint32_t);

}  // namespace

ByteView TrunkRelayEnd::label(const Flow& flow, const Kept& kept, bool copy) {
  labelled_.clear();
  ByteWriter writer(labelled_);
  writer.put(flow.source);
  writer.put(life_);
  writer.put(kept.number);
  writer.put(static_cast<uint64_t>(kept.sent.time_since_epoch().count()));
  writer.put(static_cast<uint8_t>(copy));
  writer.put_bytes(kept.bytes);
  return labelled_;
}

TrunkRelayEnd::Labelled TrunkRelayEnd::wrap(const Address& to, ByteView datagram, Instant now) {
  Flow& flow = flows_[key_of(to)];
  flow.kept.push_back({flow.number_next++, now, Bytes(datagram.begin(), datagram.end())});
  return {label(flow, flow.kept.back(), false), flow.kept.back().number};
}

// Its number must still be accounted for, so an empty copy takes its place.
void TrunkRelayEnd::withdraw(const Address& to, uint32_t number) {
  for (Kept& kept : flows_[key_of(to)].kept) {
    if (kept.number == number) kept.bytes.clear();
  }
}

ByteView TrunkRelayEnd::unwrap(const Address& from, ByteView labelled) {
  if (labelled.size() < kUplinkLabelBytes) return {};
  ByteReader reader(labelled.last(kUplinkLabelBytes));
  const auto source = reader.get<uint32_t>();
  const auto life = reader.get<uint32_t>();
  const auto number_next = reader.get<uint32_t>();
  Flow& flow = flows_[key_of(from)];
  if (flow.source != source) flow = {source};
  while (life == life_ && !flow.kept.empty() && flow.kept.front().number < number_next) flow.kept.pop_front();
  return labelled.first(labelled.size() - kUplinkLabelBytes);
}

void TrunkRelayEnd::send_copies(Instant now, const std::function<void(const Address&, ByteView)>& send) {
  for (auto& [key, flow] : flows_) {
    while (!flow.kept.empty() && now - flow.kept.front().sent > kKeepFor) flow.kept.pop_front();
    for (size_t i = 0; i < std::min(flow.kept.size(), kCopiesAtOnce) && now - flow.kept[i].sent >= kCopyAfter;
         ++i)
      send({key.first, key.second}, label(flow, flow.kept[i], true));
  }
}

Instant TrunkClock::to_own(uint32_t life, Instant theirs, Instant arrived) {
  const Duration offset = arrived - theirs;
  const Duration drift = (arrived - measured_) / kDriftOnePartIn;
  if (std::exchange(life_, life) != life || offset <= offset_ + drift) {
    offset_ = offset;
    measured_ = arrived;
    return arrived;
  }
  return theirs + offset_ + drift;
}

TrunkStreetEnd::Unwrapped TrunkStreetEnd::unwrap(ByteView labelled, Instant arrived, TrunkClock& clock) {
  ByteReader reader(labelled);
  const auto source = reader.get<uint32_t>();
  const auto life = reader.get<uint32_t>();
  const auto number = reader.get<uint32_t>();
  const Instant theirs{Duration{static_cast<int64_t>(reader.get<uint64_t>())}};
  const bool copy = reader.get<uint8_t>() != 0;
  if (!reader.ok() || source != source_) return {};
  if (std::exchange(life_, life) != life) {
    number_next_ = 0;
    seen_beyond_.clear();
  }
  if (number < number_next_ || !seen_beyond_.insert(number).second) return {.copy = copy};
  while (seen_beyond_.erase(number_next_) > 0) ++number_next_;
  return {reader.get_rest(), clock.to_own(life, theirs, arrived), copy};
}

Bytes TrunkStreetEnd::wrap(ByteView datagram) const {
  Bytes labelled;
  ByteWriter writer(labelled);
  writer.put_bytes(datagram);
  writer.put(source_);
  writer.put(life_);
  writer.put(number_next_);
  return labelled;
}

}  // namespace sidelink::lab::run
