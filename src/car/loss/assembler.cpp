#include "car/loss/assembler.h"

#include <cstring>

namespace sidelink::car {
namespace {

constexpr size_t kOpenFramesMax = 64;
constexpr size_t kDecodedKept = 512;

// A frame that completes late is never shown, but later ones may refer to it.
constexpr Duration kReferenceWait = 110ms;

// A whole frame waits for an earlier one's repair only while it has this much time to spare itself.
constexpr Duration kSpareMin = 8ms;

}  // namespace

const OpenFrame* Assembler::find(FrameNumber number) const {
  const auto found = std::ranges::find(frames_, number, &OpenFrame::number);
  return found == frames_.end() ? nullptr : &*found;
}

OpenFrame* Assembler::open(FrameNumber number, wire::Stamp capture) {
  if (frames_.size() == kOpenFramesMax) {
    give_up(frames_.front());
    frames_.erase(frames_.begin());
  }
  const auto later = std::ranges::find_if(
      frames_, [&](const OpenFrame& each) { return wire::ahead(each.number, number) > 0; });
  return &*frames_.insert(later, {number, capture});
}

Assembler::Outcome Assembler::add(const wire::PacketHeader& header, ByteView packet, wire::Sealer& key,
                                  bool repair) {
  if (wire::ahead(header.frame, next_) < 0) return Outcome::kUnwanted;
  const auto known = std::ranges::find(frames_, header.frame, &OpenFrame::number);
  OpenFrame* frame = known == frames_.end() ? nullptr : &*known;
  const bool begun = frame != nullptr && frame->count != 0;
  if (begun && (header.count != frame->count || header.capture != frame->capture ||
                header.reference_distance != frame->reference_distance)) {
    return Outcome::kForged;
  }
  if (begun && frame->present[header.index]) return Outcome::kUnwanted;

  // Nothing is allocated for a frame until one of its packets has proved genuine.
  std::array<uint8_t, wire::kPayloadBytesMax> first;
  const size_t offset = header.index * wire::kPayloadBytesMax;
  const size_t size = packet.size() - wire::kPacketHeaderBytes - wire::kTagBytes;
  uint8_t* target = begun ? frame->bytes.data() + offset : first.data();
  if (!key.open(packet, wire::kPacketHeaderBytes, wire::nonce_of(header), target)) return Outcome::kForged;
  if (!begun) {
    if (frame == nullptr) frame = open(header.frame, header.capture);
    *frame = {header.frame,
              header.capture,
              header.count,
              header.reference_distance,
              header.count,
              false,
              false,
              std::vector<bool>(header.count),
              Bytes(header.count * wire::kPayloadBytesMax)};
    std::memcpy(frame->bytes.data() + offset, first.data(), size);
  }
  if (header.index + 1 == header.count) frame->bytes.resize(offset + size);
  frame->present[header.index] = true;
  frame->repaired = frame->repaired || repair;
  if (--frame->missing > 0) return Outcome::kNew;
  frame->genuine =
      tagger_.open({frame->number, frame->capture, frame->reference_distance}, frame->bytes, welcome_tags_);
  return frame->genuine ? Outcome::kNew : Outcome::kForged;
}

void Assembler::expect(FrameNumber number, wire::Stamp capture) {
  if (wire::ahead(number, next_) >= 0 && find(number) == nullptr) open(number, capture);
}

void Assembler::forget_guesses_after(FrameNumber number) {
  std::erase_if(frames_, [&](const OpenFrame& frame) {
    return frame.count == 0 && wire::ahead(frame.number, number) > 0;
  });
}

Instant Assembler::deadline(const OpenFrame& frame, Instant now) const {
  return wire::unwrap(clock_.to_peer(frame.capture + kFrameDeadline), now);
}

bool Assembler::has_reference(const OpenFrame& frame) const {
  const FrameNumber reference = frame.number - frame.reference_distance;
  return frame.reference_distance == 0 ||
         std::find(decoded_.rbegin(), decoded_.rend(), reference) != decoded_.rend();
}

bool Assembler::could_be_shown(const OpenFrame& frame, Instant now) const {
  if (frame.count == 0 || has_reference(frame)) return true;
  const OpenFrame* reference = find(frame.number - frame.reference_distance);
  return reference != nullptr && now < deadline(*reference, now) + 5ms && could_be_shown(*reference, now);
}

bool Assembler::may_have_overtaken(const OpenFrame& frame) const {
  if (delivered_count_ == 0 || frame.number == next_) return false;
  const OpenFrame* before = find(frame.number - 1);
  return before == nullptr || before->count == 0;
}

Instant Assembler::deliver(Duration decode_time, Duration frame_interval, Instant now) {
  Instant next = kNever;
  Instant earlier_hope = kLongAgo;  // until when a frame before this one might yet be shown
  for (size_t position = 0; position < frames_.size();) {
    const OpenFrame& frame = frames_[position];
    const Instant due = deadline(frame, now);
    const bool orphaned =
        frame.count != 0 && !has_reference(frame) && find(frame.number - frame.reference_distance) == nullptr;
    // A reference of which nothing has arrived can still come, unless a later frame has been handed over.
    const bool hopeless =
        orphaned && (now >= due || wire::ahead(frame.number - frame.reference_distance, next_) < 0);
    const Instant kept_until = due + (frame.count == 0 ? 0us : kReferenceWait);
    if (frame.count != 0 && frame_interval > 0us && may_have_overtaken(frame))
      earlier_hope = std::max(earlier_hope, due - frame_interval - decode_time);
    const Instant waits_until = std::min(earlier_hope, due - decode_time - kSpareMin);
    if (frame.genuine && has_reference(frame)) {
      if (now < waits_until) return std::min(next, waits_until);
      hand_over(position, now);
      position = 0;
      next = kNever;
      earlier_hope = kLongAgo;
    } else if (now >= kept_until || (frame.whole() && (hopeless || !frame.genuine))) {
      give_up(frame);
      frames_.erase(frames_.begin() + static_cast<ptrdiff_t>(position));
    } else {
      // Frames that wait behind a reference past its deadline are being missed, so ask for a fresh start.
      if (frame.whole() && !could_be_shown(frame, now)) key_wanted_ = true;
      next = std::min(next, kept_until);
      if (!orphaned) earlier_hope = std::max(earlier_hope, due - decode_time);
      ++position;
    }
  }
  return next;
}

void Assembler::hand_over(size_t position, Instant now) {
  for (size_t earlier = 0; earlier < position; ++earlier) give_up(frames_[earlier]);
  OpenFrame& frame = frames_[position];
  const Instant due = deadline(frame, now);
  const auto reference =
      frame.reference_distance == 0 ? std::nullopt : std::optional(frame.number - frame.reference_distance);
  context_.output.frames.push_back(
      {sender_, stream_, codec_, frame.number, reference, due, std::move(frame.bytes), frame.repaired});
  context_.counters.add(Counter::kFramesReceived);
  if (frame.repaired) context_.counters.add(Counter::kFramesRepaired);

  if (now <= due) last_shown_capture_ = frame.capture;
  if (decoded_.size() == kDecodedKept) decoded_.pop_front();
  decoded_.push_back(frame.number);
  ++delivered_count_;
  key_wanted_ = false;
  key_asked_for_ = key_asked_for_ && reference.has_value();
  next_ = frame.number + 1;
  frames_.erase(frames_.begin(), frames_.begin() + static_cast<ptrdiff_t>(position) + 1);
}

void Assembler::give_up(const OpenFrame& frame) {
  if (frame.count == 0) return;
  context_.counters.add(frame.whole() ? Counter::kFramesWithheld : Counter::kFramesIncomplete);
  if (!has_reference(frame)) key_wanted_ = true;
}

void Assembler::note_decode_failed() {
  decoded_.clear();
  key_wanted_ = true;
}

std::optional<wire::Feedback::Decoded> Assembler::decoded() const {
  if (decoded_.empty()) return {};
  wire::Feedback::Decoded decoded{.newest = decoded_.back()};
  for (auto each = decoded_.rbegin(); each != decoded_.rend() && decoded.newest - *each < 32; ++each) {
    decoded.mask |= uint32_t{1} << (decoded.newest - *each);
  }
  return decoded;
}

}  // namespace sidelink::car
