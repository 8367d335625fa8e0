#include "node/car/links/traces.h"

#include <fmt/core.h>

namespace sidelink::node {
namespace {

constexpr size_t kFramesWaiting = 4;
constexpr int32_t kFramesToAgree = 3;
constexpr Duration kRowEvery = 1s;     // so that a file cut short by a power loss still ends near the truth
constexpr Duration kSilenceMax = 60s;  // beyond this one header is not believed
constexpr Duration kIdleMax = 2s;      // cellular is not sampled between streams, so that time is left out

}  // namespace

void DirectTrace::on_packet(const wire::PacketHeader& header) {
  if (!first_) first_ = header.frame;
  const int32_t distance = wire::ahead(header.frame, *first_);
  if (distance < 0) return;
  auto found = frames_.find(distance);
  if (found == frames_.end()) {
    if (!frames_.empty() && (static_cast<uint32_t>(distance) < frames_.begin()->first || !believes(header)))
      return;
    found = frames_.emplace(distance, Frame{header.capture, {}}).first;
  }
  std::vector<bool>& arrived = found->second.arrived;
  arrived.resize(std::max<size_t>(arrived.size(), header.count_least()));
  arrived[header.index] = true;
  if (frames_.size() > kFramesWaiting) write_oldest();
}

// Headers are not authenticated. One that is far from the last is believed once a few frames agree with it.
bool DirectTrace::believes(const wire::PacketHeader& header) {
  if (std::chrono::abs(header.capture - frames_.rbegin()->second.capture) <= kSilenceMax) {
    doubted_.reset();
    return true;
  }
  const bool agrees = doubted_ && std::chrono::abs(header.capture - doubted_->capture) <= kRowEvery;
  if (!agrees) doubted_ = header;
  return wire::ahead(header.frame, doubted_->frame) >= kFramesToAgree;
}

void DirectTrace::write_oldest() {
  const auto oldest = frames_.extract(frames_.begin());
  const auto& [next_distance, next] = *frames_.begin();
  const std::vector<bool>& arrived = oldest.mapped().arrived;
  const Duration span = std::max(next.capture - oldest.mapped().capture, 0us);
  const Duration own = std::min(span / (next_distance - oldest.key()), kCaptureGapMax);
  for (int64_t slot = 0; packet_time_ * slot < own && !arrived.empty(); ++slot)
    write_row(time_ + packet_time_ * slot, !arrived[slot % arrived.size()]);
  if (own < span) write_row(time_ + own, true);  // the frames between were lost whole
  time_ += span;
}

void DirectTrace::write_row(Duration time, bool lost) {
  if (lost == row_lost_ && time < row_time_ + kRowEvery) return;
  if (row_time_ == Duration::min()) rows_ += "time_ms,loss\n";
  rows_ += fmt::format("{:.3f},{:d}\n", to_ms(time), lost);
  row_time_ = time;
  row_lost_ = lost;
}

std::string DirectTrace::take_rows(bool last) {
  while (last && frames_.size() > 1) write_oldest();
  if (last && row_time_ != Duration::min() && time_ > row_time_)
    rows_ += fmt::format("{:.3f},{:d}\n", to_ms(time_), row_lost_);
  return std::exchange(rows_, {});
}

void CellularTrace::on_sent(ByteView datagram, Instant at) {
  const auto parsed = wire::parse_cellular(datagram);
  if (!parsed || !wire::carries_heartbeat(parsed->kind)) return;
  probes_[probes_sent_++ % probes_.size()] = {parsed->stream, static_cast<uint16_t>(parsed->counter), at};
}

void CellularTrace::on_received(ByteView datagram, Instant at) {
  const auto parsed = wire::parse_cellular(datagram);
  if (!parsed || !wire::carries_reply(parsed->kind)) return;
  const auto message = wire::parse_down_message(*parsed);
  if (!message || message->reply.held >= wire::kHeldMax) return;
  const wire::Reply& reply = message->reply;
  for (Probe& probe : probes_) {
    if (probe.sent > at || probe.stream != parsed->stream || probe.counter != reply.echo) continue;
    const Instant sent = std::exchange(probe.sent, kNever);
    if (row_at_ == kNever)
      rows_ += "time_ms,delay_ms\n";
    else if (sent > row_at_)
      time_ += std::min(sent - row_at_, kIdleMax);
    else
      return;
    row_at_ = sent;
    rows_ += fmt::format("{:.3f},{:.3f}\n", to_ms(time_), to_ms(std::max(at - sent - reply.held, 0us)) / 2);
    return;
  }
}

}  // namespace sidelink::node
