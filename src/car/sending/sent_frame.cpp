#include "car/sending/sent_frame.h"

namespace sidelink::car {
namespace {

constexpr size_t kAsksMax = 8;

}  // namespace

void SentFrame::add(SealedPackets made) {
  for (const ByteView packet : made.packets) packets.emplace_back(packet);
  sealed_bytes += made.bytes.size();
  sealed.push_back(std::move(made.bytes));
  for (Ask& ask : asks) {
    ask.lost.resize(packets.size());
    ask.granted.resize(packets.size());
  }
}

void SentFrame::take(CarId car, const wire::Feedback& feedback, const wire::Request& request, bool direct,
                     bool premature, Instant made, const ChannelSettings& radio) {
  auto ask = std::ranges::find(asks, car, &Ask::car);
  if (ask == asks.end()) {
    if (asks.size() == kAsksMax) return;
    const std::vector<bool> none(packets.size());
    ask = asks.insert(ask, {car, none, none});
  } else if (feedback.counter < ask->counter) {
    return;
  }

  std::vector<uint16_t> named = request.packets;
  const uint16_t named_last = request.whole ? 0 : named.back();
  if (request.rest) named.pop_back();
  if ((request.whole || request.rest) && !premature)
    for (uint16_t index = named_last; index < static_cast<uint16_t>(packets.size()); ++index)
      named.push_back(index);
  ask->wanted.clear();
  ask->doubtful.clear();
  ask->awaited.clear();
  for (const uint16_t index : named) {
    if (index < packets.size() && ask->granted[index]) ask->awaited.push_back(index);
    if (index >= packets.size() || ask->granted[index]) continue;
    if (!std::ranges::binary_search(request.doubtful, std::min(index, named_last))) ask->lost[index] = true;
    (ask->lost[index] ? ask->wanted : ask->doubtful).push_back(index);
  }
  ask->counter = feedback.counter;
  ask->direct = direct;
  ask->in_burst = feedback.burst_loss > 0;
  ask->burst_loss = feedback.burst_loss;
  ask->unreachable = feedback.unreachable;
  ask->decode_time = feedback.decode_time;
  ask->since_shown = feedback.since_shown;
  ask->race.made = made;
  ask->race.needed_by = deadline - feedback.decode_time;
  ask->race.take_link(feedback, radio);
  ask->first_made = std::min(ask->first_made, made);
  ask->helped = feedback.resends && feedback.resends->helper != CarId{};
  ask->misses = feedback.resends ? feedback.resends->misses : 5;
  ask->whole = request.whole;
  ask->has_news = true;
  has_news = has_news || !ask->wanted.empty() || !ask->doubtful.empty() || feedback.resends;
}

void SentFrame::settle_doubts(size_t receivers) {
  for (Ask& ask : asks) {
    for (const uint16_t index : ask.doubtful) {
      const size_t missing = std::ranges::count_if(asks, [&](const Ask& each) {
        return each.lost[index] || std::ranges::binary_search(each.doubtful, index);
      });
      if (missing < std::max<size_t>(receivers, 2)) continue;
      ask.lost[index] = ask.has_news = true;
      ask.wanted.insert(std::ranges::lower_bound(ask.wanted, index), index);
    }
    std::erase_if(ask.doubtful, [&](uint16_t index) { return ask.lost[index]; });
  }
}

Duration SentFrame::time_left(const Ask& ask, Instant now) const { return deadline - ask.decode_time - now; }

size_t SentFrame::lost_outside_bursts() const {
  size_t count = 0;
  for (size_t index = 0; index < packets.size(); ++index)
    if (std::ranges::any_of(asks, [&](const Ask& ask) { return !ask.in_burst && ask.lost[index]; })) ++count;
  return count;
}

size_t SentFrame::upload_count(const Asks& chosen) const {
  size_t count = 0;
  for (uint16_t index = 0; index < static_cast<uint16_t>(packets.size()); ++index) {
    const bool wanted = std::ranges::any_of(chosen, [&](const Ask* ask) { return ask->wants(index); });
    if (wanted && !packets[index].is_at(chosen.front()->route)) ++count;
  }
  return count;
}

int64_t SentFrame::cost(const Asks& chosen, const Prices& prices) const {
  size_t bytes = 0;
  for (uint16_t index = 0; index < static_cast<uint16_t>(packets.size()); ++index) {
    const size_t receivers = std::ranges::count_if(chosen, [&](const Ask* ask) { return ask->wants(index); });
    if (receivers == 0) continue;
    const SentPacket& packet = packets[index];
    // At worst each cached packet takes a release of its own.
    const size_t carried = packet.is_at(chosen.front()->route) ? wire::kReleaseBytesMax + packets.size() / 8
                                                               : packet.bytes.size();
    bytes += prices.billed_up(wire::grant_bytes(receivers) + carried) +
             receivers * prices.billed_down(packet.bytes.size());
  }
  return static_cast<int64_t>(bytes);
}

}  // namespace sidelink::car
