// Nothing goes on the direct link twice unasked. Each copy answers a request of its own, which was put to the
// car that sends it, had reached that car, and was made after that car's last copy could have arrived.
#include <fmt/core.h>

#include "lab/check/rules.h"

namespace sidelink::lab::check {
namespace {

using namespace record;

bool asks_for(const DirectMessage& request, const DirectMessage& resend, CarId sender) {
  const PacketRange& packet = resend.packets.front();
  const auto names = [&](const PacketRange& range) {
    return range.frame == packet.frame && range.first <= packet.first && packet.first <= range.last;
  };
  const auto heard = [&](const DirectFate& fate) {
    return fate.listener == resend.car && fate.arrival <= resend.at;
  };
  return request.to.value_or(sender) == resend.car && std::ranges::any_of(request.packets, names) &&
         std::ranges::any_of(request.fates, heard);
}

}  // namespace

void check_resends(const Convoy& convoy, Findings& findings) {
  const std::vector<DirectMessage>& messages = convoy.all<DirectMessage>();
  if (std::ranges::count(messages, DirectKind::kResend, &DirectMessage::kind) == 0) return;
  Duration delay_min = kFrameDeadline;
  for (const DirectTotals& totals : convoy.all<DirectTotals>())
    delay_min = std::min(delay_min, totals.delay_min);

  absl::flat_hash_map<std::pair<StreamId, FrameNumber>, std::vector<const DirectMessage*>> requests;
  absl::flat_hash_map<std::tuple<CarId, StreamId, FrameNumber, uint16_t>, Instant> last_copies;
  for (const DirectMessage& message : messages) {
    if (message.kind == DirectKind::kRequest)
      for (const PacketRange& range : message.packets)
        requests[{message.stream, range.frame}].push_back(&message);
    if (message.kind != DirectKind::kResend || message.packets.empty()) continue;
    const PacketRange& packet = message.packets.front();
    const Frame* frame = convoy.find_frame(message.stream, packet.frame, message.at);
    const auto answered = [&] {
      Instant& last =
          last_copies.try_emplace({message.car, message.stream, packet.frame, packet.first}, frame->sent->at)
              .first->second;
      const Instant copied = std::exchange(last, message.at);
      // A car that was held up between its clock and its radio takes its copy for that much older than it is.
      const CarFault* halt = convoy.halt_of(message.car, frame->capture(), copied);
      const Instant overdue = (halt != nullptr ? halt->at : copied) + delay_min;
      return std::ranges::any_of(requests[{message.stream, packet.frame}], [&](const DirectMessage* request) {
        return request->at >= overdue && asks_for(*request, message, frame->stream->sender);
      });
    };
    if (convoy.run().direct_resend && frame != nullptr && answered()) continue;
    findings.violate(
        kBlindResend, message.at,
        fmt::format("{} sent packet {} of frame {} again, with no request since its last copy was due",
                    convoy.name_of(message.car), packet.first, packet.frame));
  }
}

}  // namespace sidelink::lab::check
