#include "car/channel/own_stream.h"

#include <utility>

#include "wire/direct.h"

namespace sidelink::car {
namespace {

// The share of the channel that a stream needs beside its video: for its feedback, notices and offers, and
// for its part of what waiting streams send.
constexpr double kUpkeepLoad = 0.012;

constexpr double kLoadStep = 0.0002;  // which the wire can tell

// The frame period and the frame size are averaged over about this many frames.
constexpr double kPeriodMemory = 256;
constexpr double kSizeMemory = 128;
constexpr double kExpectedSizeWeight = 8;

// Frames are cut into packets, and so miss their time on the air by up to this share, which is let pass.
constexpr double kExcessBorne = 0.1;
constexpr double kExcessMemory = 32;  // pictures
// In frames. Some may be saved for a key frame.
constexpr double kArrearsMin = -2;
constexpr double kArrearsMax = 4;

bool is_video(const Bytes& datagram) { return wire::kind_of(datagram) == wire::Kind::kVideo; }

}  // namespace

void OwnStream::set_source(double full_bytes_per_s, bool narrows, double least_bytes_per_s) {
  least_bytes_per_s_ = least_bytes_per_s;
  full_bytes_per_s_ = full_bytes_per_s;
  narrows_ = narrows && full_bytes_per_s > 0;
}

void OwnStream::expect_bytes_per_s(double rate) {
  usual_bytes_per_s_ = rate;
  sizes_seen_ = kExpectedSizeWeight;
}

void OwnStream::note_piece(const SourceFrame& piece) {
  frame_bytes_ += static_cast<double>(piece.bytes.size());
  if (piece.more) return;
  sizes_seen_ = std::min(sizes_seen_ + 1, kSizeMemory);
  usual_bytes_per_s_ += (std::exchange(frame_bytes_, 0) / period_s_ - usual_bytes_per_s_) / sizes_seen_;
}

void OwnStream::note_capture(Instant capture) {
  if (capture <= last_capture_ && last_capture_ - capture < kCaptureGapMax)
    return;  // it was held for its turn
  const Duration interval = capture - std::exchange(last_capture_, capture);
  if (interval < 1ms || interval > kCaptureGapMax) return;
  // One dropped picture must not pass for a new rate, but three odd intervals in a row do.
  const double error_s = to_seconds(interval) - period_s_;
  const bool odd = std::abs(error_s) > period_s_ / 4;
  periods_seen_ = odd ? std::floor(periods_seen_ / 16) : std::min(periods_seen_ + 1, kPeriodMemory);
  if (!odd || periods_seen_ == 0) period_s_ += error_s / std::max(periods_seen_, 1.0);
}

bool OwnStream::allow(Instant capture, size_t bytes) {
  // A picture that is skipped for our share does not make the camera slower.
  if (bytes > 0) note_capture(capture);
  if (allowed_ > 0us && bytes > 0) {
    const double excess = to_seconds(taken_) / to_seconds(allowed_) - 1;
    arrears_ = std::clamp(arrears_ + excess - kExcessBorne, kArrearsMin, kArrearsMax);
    excess_ += (excess - excess_) / kExcessMemory;
    oversized_ += ((excess > kExcessBorne ? 1 : 0) - oversized_) / kExcessMemory;
  } else {
    arrears_ = kArrearsMin;
    excess_ = oversized_ = 0;
  }
  taken_ = 0us;
  allowed_ = airtime_.of_frame(static_cast<double>(bytes));
  return arrears_ < 1;
}

double OwnStream::least_frame_bytes() const {
  return std::max<double>(kSmallestFrameBytes, least_bytes_per_s_ * period_s_);
}

double OwnStream::load_of(double frame_bytes) const {
  return to_seconds(airtime_.of_frame(frame_bytes)) / period_s_ + kUpkeepLoad;
}

wire::Need OwnStream::need() const {
  wire::Need need = need_if_obedient();
  if (arrears_ < kArrearsMax - 1 || excess_ <= kExcessBorne) return need;
  // If only a few are too large, as key frames are, the source can still shrink.
  const Duration least = oversized_ < 0.5 ? airtime_.of_frame(least_frame_bytes()) : allowed_;
  const double taken = (1 + excess_) * to_seconds(least) / period_s_ + kUpkeepLoad;
  need.load_least = std::max(need.load_least, std::min(taken, need.load_most - kLoadStep));
  return need;
}

wire::Need OwnStream::need_if_obedient() const {
  const double most = load_of(bytes_per_s() * period_s_);
  // One whose usual frames are already the smallest still says that it narrows, so that it queues like any
  // other.
  return {narrows_ ? std::min(load_of(least_frame_bytes()), most - kLoadStep) : most, most, period()};
}

std::optional<double> OwnStream::bytes_per_s_at(double load) const {
  if (!narrows_ || load >= need().load_most - 2 * kLoadStep) return {};
  const double bytes = airtime_.frame_bytes_in(from_seconds((load - kUpkeepLoad) * period_s_));
  return std::max(bytes, least_frame_bytes()) / period_s_;
}

Duration OwnStream::expected_length(const SourceFrame& first_piece) const {
  const Duration piece = airtime_.of_frame(static_cast<double>(first_piece.bytes.size()));
  return first_piece.more ? std::max(piece, usual_length_) : piece;
}

void OwnStream::mark(std::span<Bytes> datagrams, Instant ready, Instant now) {
  Duration left{};
  for (const Bytes& datagram : datagrams)
    left += is_video(datagram) ? airtime_.of_datagram(datagram.size()) : 0us;
  for (Bytes& datagram : datagrams) {
    if (!is_video(datagram)) continue;
    const wire::DirectDatagram video = wire::parse_direct(datagram).value();
    const wire::PacketHeader header = wire::parse_packet(video.body).value();
    if (header.index == 0) {
      const Instant start = std::clamp(turn_.end, now, now + period());
      turn_ = {ready, start, start};
      stream_ = video.stream;
    }
    const Duration airtime = airtime_.of_datagram(datagram.size());
    left -= airtime;
    taken_ += airtime;
    turn_.end = std::max(turn_.end, now) + airtime;
    turn_.length = turn_.end - turn_.start;
    const Duration expected = header.more ? std::max(left + airtime, usual_length_ - turn_.length) : left;
    wire::set_turn_mark(datagram, {turn_.start - turn_.ready, turn_.length, expected});
    if (header.is_last()) usual_length_ += (turn_.length - usual_length_) / 2;
  }
}

}  // namespace sidelink::car
