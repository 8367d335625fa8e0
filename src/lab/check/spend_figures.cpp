// Where the bytes went: on the direct link, and over cellular by use and by what came of them.
#include <algorithm>

#include "lab/check/figures.h"

namespace sidelink::lab::check {
namespace {

using namespace record;

constexpr Duration kFaultBlamedFor = 3s;

// From best to worst.
enum class Outcome : uint8_t { kUseful, kLate, kSpurious };

Outcome outcome_for(const PacketName& packet, CarId receiver) {
  const FrameAtReceiver& delivery = packet.frame->delivery(receiver);
  const auto story = delivery.stories.find(packet.index);
  const Instant resent = story == delivery.stories.end() ? kNever : story->second.resend_arrival;
  if (std::min(delivery.original_arrival(packet.index), resent) <= packet.frame->deadline())
    return Outcome::kSpurious;
  const bool arrived = story != delivery.stories.end() && story->second.repair_arrival() <= delivery.shown;
  return delivery.shown != kNever && arrived ? Outcome::kUseful : Outcome::kLate;
}

// An upload serves every receiver that is granted its packet, then or later, and is worth what the best made
// of it.
std::pair<Outcome, CarId> outcome_of(const MeteredDatagram& datagram, const PacketName& packet) {
  if (datagram.kind == CellularKind::kRepair) return {outcome_for(packet, datagram.car), datagram.car};
  std::optional<std::pair<Outcome, CarId>> best;
  for (const FrameAtReceiver& delivery : packet.frame->deliveries) {
    const auto story = delivery.stories.find(packet.index);
    if (story == delivery.stories.end() || story->second.grants.empty()) continue;
    const MeteredDatagram* grant = story->second.grants.front();
    const bool from_cache = datagram.kind == CellularKind::kUpload && grant->kind == CellularKind::kRelease;
    if (grant != &datagram && !from_cache) continue;
    const std::pair outcome{outcome_for(packet, delivery.receiver), delivery.receiver};
    if (!best || outcome < *best) best = outcome;
  }
  return best.value_or(std::pair{Outcome::kLate, datagram.car});
}

const char* cause_of_waste(const Convoy& convoy, const Frame& frame, CarId receiver) {
  for (const Viewing& viewing : frame.stream->viewings)
    if (viewing.receiver == receiver && viewing.from <= frame.capture() && frame.capture() <= viewing.until)
      return cause_of_miss(convoy, viewing, frame);
  return "stopped_watching";
}

// A receiver that knows of a real loss may be quicker to give up on the frame's other packets.
const char* cause_of_needless(const PacketName& packet, CarId receiver) {
  const FrameAtReceiver& delivery = packet.frame->delivery(receiver);
  if (delivery.original_arrival(packet.index) > packet.frame->deadline()) return "resent";
  return delivery.whole_first_sent <= packet.frame->deadline() ? "nothing_lost" : "others_lost";
}

void count_repair(const Convoy& convoy, const MeteredDatagram& datagram, CellularSums& figures) {
  figures.repair_bytes += datagram.bytes;
  const std::vector<PacketName> packets = convoy.packets_of(datagram);
  for (const PacketName& packet : packets) {
    const uint64_t bytes = datagram.bytes / packets.size();
    const auto [outcome, receiver] = outcome_of(datagram, packet);
    if (outcome == Outcome::kSpurious) {
      figures.spurious_bytes += bytes;
      figures.spurious_bytes_by_cause[cause_of_needless(packet, receiver)] += bytes;
    } else if (outcome == Outcome::kLate) {
      figures.late_bytes += bytes;
      figures.late_bytes_by_cause[cause_of_waste(convoy, *packet.frame, receiver)] += bytes;
    }
  }
}

const char* use_of(const MeteredDatagram& datagram) {
  switch (datagram.kind) {
    case CellularKind::kHandshake:
      return "handshakes";
    case CellularKind::kHeartbeat:
      return "heartbeats";
    case CellularKind::kFeedback:
      return datagram.packets.empty() ? "probes" : "requests";
    case CellularKind::kNotice:
      return "notices";
    case CellularKind::kUpload:
      return "uploads";
    case CellularKind::kRelease:
      return "releases";
    case CellularKind::kRepair:
      return "repairs";
    default:
      return "other";
  }
}

// A failover is a sender's moving its repairs to a relay other than its own site's. Its calls show nothing,
// since they alternate between two relays.
void count_failovers(const Convoy& convoy, const SiteFaults& faults, FailoverSums& figures) {
  std::map<CarId, SiteId> relays;
  for (const MeteredDatagram& datagram : convoy.all<MeteredDatagram>()) {
    if (!is_grant(datagram)) continue;
    SiteId& relay = relays.try_emplace(datagram.car, kNoSite).first->second;
    const SiteId left = std::exchange(relay, datagram.relay);
    if (left == datagram.relay) continue;
    const SiteId site = site_of(convoy, datagram.car, datagram.at);
    if (site == datagram.relay ||
        site_of(convoy, datagram.car, datagram.at - kFrameDeadline) == datagram.relay)
      continue;
    const bool faulty = std::ranges::any_of(faults.injected(), [&](const SiteFault& fault) {
      const bool near = fault.site == site || std::ranges::count(fault.cut_from_sites, site) > 0;
      return near && (fails_relay(fault) || fault.trouble == SiteTrouble::kCellOutage) &&
             fault.at <= datagram.at && datagram.at <= fault.until + kFaultBlamedFor;
    });
    ++(faulty ? figures.moves_with_fault : figures.moves_without_fault);
    if (!faulty && left == kNoSite) ++figures.first_attaches;
  }
}

}  // namespace

void measure_spend(const Convoy& convoy, const SiteFaults& faults, Findings& findings) {
  CellularSums& figures = findings.groups[convoy.info().group].cellular;
  for (const Stream& stream : convoy.streams()) {
    if (stream.first_sent == nullptr) continue;
    ++figures.streams;
    for (const Frame& frame : stream.frames) {
      figures.stream_bytes += frame.bytes_sent();
      findings.timeline.stream_bytes[second_of(frame.capture())] += frame.bytes_sent();
    }
    const Duration last_frame = convoy.group().fps > 0 ? from_seconds(1 / convoy.group().fps) : 0us;
    figures.stream_us += (stream.last_capture() - stream.first_capture() + last_frame).count();
  }
  for (const MeteredDatagram& datagram : convoy.all<MeteredDatagram>()) {
    if (!billed(datagram)) continue;
    ++figures.datagrams;
    figures.bytes += datagram.bytes;
    figures.bytes_by_use[use_of(datagram)] += datagram.bytes;
    findings.timeline.cellular_bytes[second_of(datagram.at)] += datagram.bytes;
    if (is_repair(datagram)) count_repair(convoy, datagram, figures);
  }
  DirectSums& direct = findings.groups[convoy.info().group].direct;
  for (const DirectTotals& totals : convoy.all<DirectTotals>()) {
    direct.video_bytes += totals.video_bytes;
    direct.other_bytes += totals.other_bytes;
    direct.carried += totals.carried;
    direct.lost += totals.lost;
  }
  for (const DirectFrame& frame : convoy.all<DirectFrame>()) {
    for (const DirectReception& reception : frame.receptions) {
      direct.packets_carried += frame.packets;
      for (const Stragglers& run : reception.stragglers)
        direct.packets_lost += run.arrival == kNever ? run.last - run.first + 1 : 0;
    }
  }
  for (const Beacon& beacon : convoy.all<Beacon>()) {
    direct.beacons_due += beacon.due;
    direct.beacons_heard += beacon.heard;
  }
  count_failovers(convoy, faults, findings.failover);
}

}  // namespace sidelink::lab::check
