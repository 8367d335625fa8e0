// Promise 2: each packet crosses once, only when asked for, and only while it can still be in time.
#include <fmt/core.h>

#include "lab/check/rules.h"

namespace sidelink::lab::check {
namespace {

using namespace record;

// The batch that a freeze excuses: it leaves at once, and is no more than one send call takes.
constexpr Duration kBatchWithin = 2ms;
constexpr uint64_t kBatchDatagramsMax = 64;
constexpr Duration kHalfOver = 1s;

void check_story(const Convoy& convoy, const Frame& frame, CarId receiver, uint16_t packet,
                 const PacketStory& story, Findings& findings) {
  const auto violate = [&](const Rule& rule, const MeteredDatagram& datagram, const char* how) {
    findings.violate(rule, datagram.at,
                     fmt::format("packet {} of frame {} was {} {}, through relay {}", packet,
                                 frame.captured->number, how, convoy.name_of(receiver), raw(datagram.relay)));
  };
  for (size_t i = 1; i < story.grants.size(); ++i)
    violate(kGrantedTwice, *story.grants[i], "granted again for");
  for (size_t i = 1; i < story.repairs.size(); ++i) violate(kSentTwice, *story.repairs[i], "sent again to");
  if (!story.grants.empty() && story.grants[0]->at < story.asked) {
    violate(kUnasked, *story.grants[0], "granted with no request from");
  } else if (!story.repairs.empty() && story.repairs[0]->at < story.asked) {
    violate(kUnasked, *story.repairs[0], "sent with no request from");
  }
}

// Packets granted to one receiver, against half of those that went out on the direct link, over each second.
void check_half(const Convoy& convoy, const Stream& stream, Findings& findings) {
  std::map<CarId, std::deque<Instant>> granted;
  for (const MeteredDatagram* grant : stream.cellular) {
    if (!is_grant(*grant)) continue;
    const Instant from = grant->at - kHalfOver;
    size_t sent = 0;
    for (const Frame& frame : stream.frames_in(from - kCaptureGapMax, grant->at))
      if (frame.sent != nullptr && frame.sent->at > from && frame.sent->at <= grant->at)
        sent += frame.sent->packets;
    for (const CarId receiver : grant->receivers) {
      std::deque<Instant>& packets = granted[receiver];
      while (!packets.empty() && packets.front() <= from) packets.pop_front();
      packets.insert(packets.end(), convoy.packets_of(*grant).size(), grant->at);
      if (2 * packets.size() > sent)
        findings.violate(kOverHalf, grant->at,
                         fmt::format("{} was granted {} packets in a second in which {} were sent",
                                     convoy.name_of(receiver), packets.size(), sent));
    }
  }
}

// The freeze that came between the last moment at which sending was right and this datagram, if any did.
std::optional<Instant> freeze_before(const Convoy& convoy, const SiteFaults& faults,
                                     const MeteredDatagram& datagram, Instant send_by) {
  const auto explains = [&](const auto& freeze) {
    return freeze.at <= send_by && datagram.at <= freeze.until + kBatchWithin;
  };
  if (datagram.direction == Direction::kDown) {
    for (const SiteFault& freeze : faults.freezes(datagram.relay))
      if (explains(freeze)) return freeze.at;
    return {};
  }
  for (const CarFault& fault : convoy.all<CarFault>()) {
    const bool freeze = fault.trouble == CarTrouble::kPaused || fault.trouble == CarTrouble::kStalled;
    if (fault.car == datagram.car && freeze && explains(fault)) return fault.at;
  }
  return {};
}

}  // namespace

void check_once(const Convoy& convoy, Findings& findings) {
  check_resends(convoy, findings);
  for (const Stream& stream : convoy.streams()) {
    for (const Frame& frame : stream.frames)
      for (const FrameAtReceiver& delivery : frame.deliveries)
        for (const auto& [packet, story] : delivery.stories)
          check_story(convoy, frame, delivery.receiver, packet, story, findings);
    check_half(convoy, stream, findings);
    for (const MeteredDatagram* datagram : stream.cellular) {
      if (!is_repair(*datagram)) continue;
      if (convoy.packets_of(*datagram).empty()) {
        findings.violate(kUnknownPacket, datagram->at,
                         convoy.name_of(datagram->car) + " was billed for a repair of no packet on record");
      } else if (is_grant(*datagram) && datagram->receivers.empty()) {
        findings.violate(kUnasked, datagram->at,
                         convoy.name_of(datagram->car) + " made a grant for no receiver");
      }
    }
  }
}

void check_late_sent(const Convoy& convoy, const SiteFaults& faults, Findings& findings) {
  for (const MeteredDatagram& datagram : convoy.all<MeteredDatagram>()) {
    if (!is_repair(datagram)) continue;
    const bool up = datagram.direction == Direction::kUp;
    Instant deadline = kNever;
    for (const PacketName& packet : convoy.packets_of(datagram))
      deadline = std::min(deadline, packet.frame->deadline());
    const Instant send_by = deadline - (up ? 2 : 1) * convoy.group().leg_delay_min;
    if (datagram.at <= send_by) continue;

    const std::string party =
        up ? convoy.name_of(datagram.car) : fmt::format("relay {}", raw(datagram.relay));
    if (const auto freeze = freeze_before(convoy, faults, datagram, send_by)) {
      ++findings.late_sent_by_freeze[fmt::format("{} at {:.6f} s", party, seconds_at(*freeze))];
      continue;
    }
    findings.violate(up ? kLateUplink : kLateDownlink, datagram.at,
                     fmt::format("{} sent a repair of frame {} with {:.3f} ms left", party,
                                 datagram.packets.front().frame, to_ms(deadline - datagram.at)));
  }
}

void conclude_late_sent(const RunInfo& run, Findings& findings) {
  for (const auto& [freeze, datagrams] : findings.late_sent_by_freeze)
    if (datagrams > kBatchDatagramsMax)
      findings.violate(kSecondBatch, Instant{run.duration},
                       fmt::format("{} late repairs followed the freeze of {}", datagrams, freeze));
}

}  // namespace sidelink::lab::check
