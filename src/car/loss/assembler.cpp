#include "car/loss/assembler.h"

namespace sidelink::car {
namespace {

constexpr size_t kOpenFramesMax = 64;
constexpr size_t kDecodedKept = 512;

// A frame that completes late is never shown, but later ones may refer to it.
constexpr Duration kReferenceWait = 110ms;

// A whole frame waits for an earlier one's repair only while it has this much time to spare itself.
constexpr Duration kSpareMin = 8ms;

wire::Feedback::Decoded newest_of(const std::deque<FrameNumber>& frames) {
  wire::Feedback::Decoded decoded{.newest = frames.back()};
  for (auto each = frames.rbegin(); each != frames.rend() && decoded.newest - *each < 32; ++each)
    decoded.mask |= uint32_t{1} << (decoded.newest - *each);
  return decoded;
}

}  // namespace

const OpenFrame* Assembler::find(FrameNumber number) const {
  const auto found = std::ranges::find(frames_, number, &OpenFrame::number);
  return found == frames_.end() ? nullptr : &*found;
}

OpenFrame* Assembler::open(FrameNumber number, wire::Timestamp capture) {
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
  if (frame != nullptr && !frame->agrees_with(header)) return Outcome::kForged;
  if (frame != nullptr && frame->has(header.index)) return Outcome::kUnwanted;

  // Nothing is allocated for a frame until one of its packets has proved genuine.
  std::array<uint8_t, wire::kPayloadBytesMax> payload;
  if (!key.open(packet, wire::kPacketHeaderBytes, wire::nonce_of(header), payload.data()))
    return Outcome::kForged;
  if (frame == nullptr) frame = open(header.frame, header.capture);
  frame->add(header, ByteView(payload).first(packet.size() - wire::kPacketHeaderBytes - wire::kTagBytes),
             tagger_, welcome_tags_);
  frame->repaired = frame->repaired || repair;
  return frame->whole() && !frame->genuine() ? Outcome::kForged : Outcome::kNew;
}

void Assembler::expect(FrameNumber number, wire::Timestamp capture) {
  if (wire::ahead(number, next_) >= 0 && find(number) == nullptr) open(number, capture);
}

void Assembler::forget_guesses_after(FrameNumber number) {
  std::erase_if(frames_, [&](const OpenFrame& frame) {
    return frame.count == 0 && wire::ahead(frame.number, number) > 0;
  });
}

Instant Assembler::deadline(const OpenFrame& frame, Instant now) const {
  return wire::unwrap(clock_.to_ours(frame.capture + kFrameDeadline), now);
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

// After a stall, decoding a backlog of late frames would make fresh ones late too. An encoder that follows
// acknowledgements goes on without them.
bool Assembler::is_superseded(size_t position) const {
  return is_acknowledged(codec_) && position + 1 < frames_.size() && frames_[position + 1].count != 0;
}

// A late frame is not begun if the decoder would still be busy with it at the last moment at which a later
// one can be begun. It waits until then, unless the next frame needs it.
Instant Assembler::yields_decoder_until(size_t position, Duration decode_time, Duration frame_interval,
                                        Instant now) const {
  const OpenFrame& frame = frames_[position];
  const Instant due = deadline(frame, now);
  const bool needed = position + 1 < frames_.size() && frames_[position + 1].count != 0 &&
                      frames_[position + 1].reference() == frame.number;
  if (now <= due || needed || !is_acknowledged(codec_) || frame_interval <= 2 * decode_time) return kLongAgo;
  const Instant last_moment = now + frame_interval - (now + decode_time - due) % frame_interval;
  const Duration busy = std::min(2 * decode_time, frame_interval / 2);  // either may take longer than usual
  return std::max(now, decoder_free_at_) + busy > last_moment ? last_moment : kLongAgo;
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
    const bool usable = has_reference(frame) && !(now >= kept_until && is_superseded(position));
    const Instant yields_until = usable && (frame.genuine() || frame.has_new_piece())
                                     ? yields_decoder_until(position, decode_time, frame_interval, now)
                                     : kLongAgo;
    if (now < yields_until) {
      next = std::min(next, yields_until);
      ++position;
    } else if (frame.genuine() && usable) {
      if (now < waits_until) return std::min(next, waits_until);
      skip_to(position);
      hand_over_first(now);
      decoder_free_at_ = std::clamp(decoder_free_at_, now, now + kFrameDeadline) + decode_time;
      position = 0;
      next = kNever;
      earlier_hope = kLongAgo;
    } else if (now >= kept_until || (frame.whole() && (hopeless || !frame.genuine()))) {
      give_up(frame);
      frames_.erase(frames_.begin() + static_cast<ptrdiff_t>(position));
    } else if (frame.has_new_piece() && usable && now >= earlier_hope) {
      skip_to(position);
      hand_over_pieces(frames_.front());
      position = 0;
    } else {
      if (frame.has_new_piece() && usable) next = std::min(next, earlier_hope);
      // Frames that wait behind a reference past its deadline are being missed, so ask for a fresh start.
      if (frame.whole() && !could_be_shown(frame, now)) key_wanted_ = true;
      next = std::min(next, kept_until);
      if (!orphaned) earlier_hope = std::max(earlier_hope, due - decode_time);
      ++position;
    }
  }
  return next;
}

// A decoder that has begun on a frame cannot go back to an earlier one.
void Assembler::skip_to(size_t position) {
  for (size_t earlier = 0; earlier < position; ++earlier) give_up(frames_[earlier]);
  frames_.erase(frames_.begin(), frames_.begin() + static_cast<ptrdiff_t>(position));
  next_ = frames_.front().number;
}

void Assembler::hand_over_pieces(OpenFrame& frame) {
  while (frame.has_new_piece()) {
    const wire::Piece piece = frame.take_piece();
    context_.output.pieces.push_back({sender_, stream_, codec_, frame.number, frame.reference(), piece.index,
                                      Bytes(piece.video.begin(), piece.video.end())});
  }
}

void Assembler::hand_over_first(Instant now) {
  OpenFrame& frame = frames_.front();
  const Instant due = deadline(frame, now);
  const std::optional<FrameNumber> reference = frame.reference();
  frame.unwrap_into(context_.output.frames.emplace_back(
      ReceivedFrame{sender_, stream_, codec_, frame.number, reference, due, {}, frame.repaired}));
  // A driver takes frames before pieces, and this frame holds all of its own.
  std::erase_if(context_.output.pieces, [&](const ReceivedPiece& piece) { return piece.sender == sender_; });
  context_.counters.add(Counter::kFramesReceived);
  if (frame.repaired) context_.counters.add(Counter::kFramesRepaired);

  if (now <= due) last_shown_capture_ = frame.capture;
  if (decoded_.size() == kDecodedKept) decoded_.pop_front();
  decoded_.push_back(frame.number);
  recently_decoded_ = newest_of(decoded_);
  ++delivered_count_;
  key_wanted_ = false;
  key_asked_for_ = key_asked_for_ && reference.has_value();
  next_ = frame.number + 1;
  frames_.erase(frames_.begin());
}

void Assembler::give_up(const OpenFrame& frame) {
  if (frame.count == 0) return;
  // Were it begun again, its pieces would be handed over twice.
  if (frame.has_given_pieces()) next_ = frame.number + 1;
  context_.counters.add(frame.whole() ? Counter::kFramesWithheld : Counter::kFramesIncomplete);
  if (!has_reference(frame)) key_wanted_ = true;
}

void Assembler::note_decode_failed() {
  decoded_.clear();
  recently_decoded_.reset();
  key_wanted_ = true;
}

}  // namespace sidelink::car
