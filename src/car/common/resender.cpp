#include "car/common/resender.h"

#include <cmath>

namespace sidelink::car {
namespace {

constexpr double kVideoBytesSaved = 6e6;  // twelve seconds of a full stream
constexpr double kBytesOwedMax = 1e5;     // by cars that answered at once; replays cannot run up more
constexpr Duration kNeedMemory = 10s;
constexpr Duration kRequestWait = 300us;  // from when a copy is overdue until the next request, at the least

// A receiver's deadline is early by the way back, so a copy needs most of a round trip.
Instant send_by(const Race& race) { return race.needed_by - race.round_trip * 2 / 3; }

// As a ration runs low, it is kept for the packets that save the most frames.
double depth_for(double frames_per_packet) {
  return std::pow(std::min(frames_per_packet / kReceiversMax, 1.0), 0.25);
}

}  // namespace

void Resender::earn(size_t video_bytes) {
  const double share = context_.policy().resend_airtime_share;
  bytes_allowed_ =
      std::min(bytes_allowed_ + share * static_cast<double>(video_bytes), share * kVideoBytesSaved);
}

void Resender::note_overheard(FrameNumber frame, const Packet& packet) {
  if (copies_.contains({frame, packet.index})) return;  // some radios give back what they send
  bytes_allowed_ = std::max(bytes_allowed_ - static_cast<double>(packet.bytes.size()), -kBytesOwedMax);
}

void Resender::note_queued(size_t packets, Instant now) {
  radio_free_at_ =
      std::clamp(radio_free_at_, now, now + kFrameDeadline) + static_cast<int64_t>(packets) * spacing_;
}

void Resender::note_need(size_t packets, Instant now) {
  need_first_at_ = std::min(need_first_at_, now);
  const double memory_s = std::min(to_seconds(now - need_first_at_) + 1, to_seconds(kNeedMemory));
  const double since_s = to_seconds(now - std::min(std::exchange(need_last_at_, now), now));
  need_per_s_ = need_per_s_ * std::exp(-since_s / memory_s) + static_cast<double>(packets) / memory_s;
}

double Resender::chance(size_t packets, const Race& race, Instant now) const {
  const auto count = static_cast<double>(packets);
  const Duration wait = context_.channel.is_crowded(now) ? kUrgentWaitMax / 2 : kRequestWait;
  const Duration round = (race.round_trip + race.spacing) * 5 / 4 + wait;
  const double spare_ms = to_ms(send_by(race) - now) - count / 2 * to_ms(race.spacing);
  if (spare_ms < 0) return 0;
  const double rounds = race.measured ? std::max(1.0, 0.5 + spare_ms / to_ms(round)) : 1;
  return std::pow(1 - std::pow(race.loss, rounds), count);
}

// A request that was made while we were held up between a tick and the radio does not show its copy overdue.
void Resender::confirm_copies() {
  if (context_.resends_sent_at == kNever) return;
  for (auto& [name, copy] : copies_) {
    if (copy.left != kNever && !std::exchange(copy.confirmed, true))
      copy.left = std::max(copy.left, context_.resends_sent_at);
  }
}

bool Resender::answer(FrameNumber frame, std::span<const Packet> packets, const Race& race, double worth,
                      Instant now) {
  std::erase_if(copies_, [&](const auto& each) { return each.second.send_by < now - kFrameDeadline; });
  confirm_copies();
  std::vector<Packet> due;
  size_t bytes = 0;
  for (const Packet& packet : packets) {
    const auto last = copies_.find({frame, packet.index});
    if (last != copies_.end() && (!race.measured || race.made - race.round_trip < last->second.left))
      continue;
    due.push_back(packet);
    bytes += packet.bytes.size();
  }
  if (due.empty()) return true;
  const double copies_needed = static_cast<double>(packets.size()) / std::max(1 - race.loss, 0.2);
  if (now > send_by(race) || static_cast<double>(bytes) > bytes_allowed_ ||
      !context_.air.take(ration_, due.size(), bytes / due.size(), depth_for(worth / copies_needed), now))
    return false;
  bytes_allowed_ -= static_cast<double>(bytes);
  spacing_ = race.spacing;
  for (const Packet& packet : due) {
    Copy& copy =
        copies_[{frame, packet.index}] = {wire::begin_direct(wire::Kind::kResend, stream_), send_by(race)};
    ByteWriter(copy.datagram).put_bytes(packet.bytes);
  }
  wait_.begin(now, std::min(kUrgentWaitMax, (send_by(race) - now) / 2));
  return true;
}

bool Resender::has_savings(Instant now) const {
  Ration trial = ration_;
  return has_room(now) && bytes_allowed_ > wire::kDatagramBytesMax &&
         context_.air.take(trial, kSmallestFramePackets, wire::kDatagramBytesMax, depth_for(0.1), now);
}

void Resender::tick(Instant now) {
  if (!wait_.is_begun() || (context_.channel.is_crowded(now) && !context_.channel.gap_has_come(wait_, now)))
    return;
  wait_ = {};
  confirm_copies();
  for (auto& [name, copy] : copies_) {
    if (copy.left != kNever || now > copy.send_by) continue;
    note_queued(1, now);
    copy.left = radio_free_at_;
    context_.output.direct.push_back(std::move(copy.datagram));
    context_.resends_sent_at = kNever;
    context_.counters.add(Counter::kPacketsResent);
  }
}

}  // namespace sidelink::car
