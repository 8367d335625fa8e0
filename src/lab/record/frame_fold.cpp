#include "lab/record/frame_fold.h"

namespace sidelink::lab::record {
namespace {

// Marks packets from `first` up to, but not including, `end`.
void mark_lost(DirectReception& reception, uint16_t first, uint16_t end) {
  if (first >= end) return;
  auto& list = reception.stragglers;
  if (list.empty() || list.back().arrival != kNever || list.back().last + 1 != first)
    list.push_back({first, first, kNever});
  list.back().last = end - 1;
}

}  // namespace

FrameFold::Place FrameFold::place_of(const VideoPacket& packet) const {
  const auto ahead = static_cast<int32_t>(packet.frame - frame_.number);
  if (frame_.packets == 0 || packet.stream != frame_.stream || ahead > 0) return Place::kNewFrame;
  return ahead == 0 && packet.index >= index_next_ ? Place::kThisFrame : Place::kSentBefore;
}

void FrameFold::begin(Instant sent, CarId from, const VideoPacket& packet) {
  frame_.at = sent;
  frame_.car = from;
  frame_.stream = packet.stream;
  frame_.number = packet.frame;
  frame_.packets = packet.count;
  frame_.bytes = 0;
  frame_.receptions.clear();
  index_next_ = 0;
  open_ = true;
}

DirectReception& FrameFold::reception_of(CarId listener) {
  for (DirectReception& reception : frame_.receptions)
    if (reception.listener == listener) return reception;
  DirectReception& reception = frame_.receptions.emplace_back(DirectReception{listener, false, frame_.at});
  mark_lost(reception, 0, index_next_);
  return reception;
}

void FrameFold::add(const VideoPacket& packet, std::span<const DirectFate> fates) {
  for (const DirectFate& fate : fates) {
    DirectReception& reception = reception_of(fate.listener);
    reception.in_burst |= fate.in_burst;
    mark_lost(reception, index_next_, packet.index);
    if (fate.arrival <= frame_.at + kPromptWithin) {
      reception.prompt_by = std::max(reception.prompt_by, fate.arrival);
    } else if (fate.arrival == kNever) {
      mark_lost(reception, packet.index, packet.index + 1);
    } else {
      reception.stragglers.push_back({packet.index, packet.index, fate.arrival});
    }
  }
  frame_.packets = std::max(frame_.packets, packet.count);
  frame_.bytes += packet.bytes;
  index_next_ = packet.index + 1;
}

const DirectFrame* FrameFold::finish() {
  if (!open_) return nullptr;
  open_ = false;
  for (DirectReception& reception : frame_.receptions) mark_lost(reception, index_next_, frame_.packets);
  return &frame_;
}

}  // namespace sidelink::lab::record
