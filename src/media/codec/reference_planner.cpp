#include "media/codec/reference_planner.h"

#include <algorithm>
#include <bit>

namespace sidelink::media {
namespace {

constexpr uint32_t kLagMax = 16;
// Loss makes the lag grow or jump about. Only a slow path keeps it the same for this many frames.
constexpr int kLagRepeatsNeeded = 3;

bool decoded_by_all(FrameNumber number, const ReferenceState& receivers) {
  const FrameNumber age = receivers.newest - number;
  return age < 64 && (receivers.decoded >> age & 1) != 0;
}

}  // namespace

ReferencePlan ReferencePlanner::plan(FrameNumber number, const ReferenceState& receivers) {
  learn_lag(receivers.decoded);
  const std::optional<size_t> read = buffer_to_read(number, receivers);
  if (!read) return plan_key(number);
  const size_t written = buffer_to_write(number, *read);
  held_[written] = number;
  return {.reference = held_[*read], .buffer_read = *read, .buffer_written = written};
}

ReferencePlan ReferencePlanner::plan_key(FrameNumber number) {
  held_.fill(number);
  key_ = number;
  return {};
}

void ReferencePlanner::learn_lag(uint64_t decoded) {
  const auto lag = static_cast<uint32_t>(std::countr_zero(decoded));
  lag_repeats_ = lag == lag_seen_ && lag <= kLagMax ? std::min(lag_repeats_ + 1, kLagRepeatsNeeded) : 0;
  lag_seen_ = lag;
  if (lag < lag_ || lag_repeats_ == kLagRepeatsNeeded) lag_ = lag;
}

std::optional<size_t> ReferencePlanner::buffer_to_read(FrameNumber number,
                                                       const ReferenceState& receivers) const {
  if (!key_ || receivers.key_wanted) return std::nullopt;
  std::optional<size_t> best;
  for (size_t i = 0; i < kBuffers; ++i)
    if (decoded_by_all(held_[i], receivers) && (!best || number - held_[i] < number - held_[*best])) best = i;
  if (best || number - *key_ > lag_) return best;

  // On a slow path each key frame would replace the last before its acknowledgement came, for ever. So the
  // key frame is taken on trust until that is due.
  for (size_t i = 0; i < kBuffers; ++i)
    if (held_[i] == *key_) return i;
  return std::nullopt;
}

size_t ReferencePlanner::buffer_to_write(FrameNumber number, size_t read) const {
  const auto age = [&](size_t buffer) { return number - held_[buffer]; };
  size_t older = (read + 1) % kBuffers;
  size_t newer = (read + 2) % kBuffers;
  if (age(older) < age(newer)) std::swap(older, newer);
  // One frame must be kept until its acknowledgement is due, or the reference could never move on.
  const bool awaited = age(older) < age(read) && age(older) <= lag_;
  return awaited ? newer : older;
}

}  // namespace sidelink::media
