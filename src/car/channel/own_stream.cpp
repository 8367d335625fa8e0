#include "car/channel/own_stream.h"

#include <utility>

#include "wire/direct.h"

namespace sidelink::car {
namespace {

// The share of the channel that a stream needs beside its video: for its offers and its part of what waiting
// streams send, and for each viewer's feedback and notices.
constexpr double kOffersLoad = 0.004;
constexpr double kViewerLoad = 0.004;

constexpr double kLoadStep = 0.0002;  // which the wire can tell

// The frame period and the frame size are averaged over about this many frames.
constexpr double kPeriodMemory = 256;
constexpr int kOddIntervalsMax = 3;
constexpr double kSizeMemory = 128;
constexpr double kExpectedSizeWeight = 8;

// Fewer than 15 frames a second are never sent. Cameras' clocks differ a little.
constexpr double kHalvedPeriodMaxS = 1.02 / 15;
// Of its time on the air. A smaller saving is not worth half the frames.
constexpr double kHalvedShareMax = 0.8;

bool is_video(const Bytes& datagram) { return wire::kind_of(datagram) == wire::Kind::kVideo; }

}  // namespace

void OwnStream::set_source(double full_bytes_per_s, bool narrows, double least_bytes_per_s, bool keeps_true) {
  least_bytes_per_s_ = least_bytes_per_s;
  full_bytes_per_s_ = full_bytes_per_s;
  narrows_ = narrows && full_bytes_per_s > 0;
  keeps_true_ = keeps_true;
}

void OwnStream::expect_bytes_per_s(double rate) {
  usual_bytes_per_s_ = rate;
  sizes_seen_ = kExpectedSizeWeight;
}

void OwnStream::note_piece(const SourceFrame& piece) {
  frame_bytes_ += static_cast<double>(piece.bytes.size());
  if (piece.more) return;
  if (asked_bytes_ > 0) {
    true_size_.note(
        {frame_bytes_, asked_bytes_, least_frame_bytes(), !piece.reference, begun_, halved_, keeps_true_});
  } else {
    true_size_.note_full_size();
  }
  sizes_seen_ = std::min(sizes_seen_ + 1, kSizeMemory);
  usual_bytes_per_s_ += (std::exchange(frame_bytes_, 0) / period_s_ - usual_bytes_per_s_) / sizes_seen_;
}

void OwnStream::note_capture(Instant capture) {
  if (capture <= last_capture_ && last_capture_ - capture < kCaptureGapMax)
    return;  // it was held for its turn
  const Duration interval = capture - std::exchange(last_capture_, capture);
  if (interval < 1ms || interval > kCaptureGapMax) return;
  // Pictures that are dropped, as in a stall, must not pass for a new rate. Only odd intervals in a row do.
  const double error_s = to_seconds(interval) - period_s_;
  odd_intervals_ = std::abs(error_s) > period_s_ / 4 ? odd_intervals_ + 1 : 0;
  if (odd_intervals_ == kOddIntervalsMax) periods_seen_ = odd_intervals_ = 0;
  if (odd_intervals_ > 0 && periods_seen_ > 0) return;
  periods_seen_ = std::min(periods_seen_ + 1, kPeriodMemory);
  period_s_ += error_s / periods_seen_;
}

void OwnStream::note_asked(size_t bytes, bool begun) {
  asked_bytes_ = static_cast<double>(bytes);
  begun_ = begun;
}

// In slots a lean frame has a reserved block, so a smaller one frees nothing, and an older reference pushes a
// frame over that block. Where other traffic fills the channel, so many frames are damaged that three
// receivers need all the repairs that the least rate earns.
bool OwnStream::can_squeeze() const {
  const bool needs_income = crowded_out_ && viewers_ == kReceiversMax;
  return is_lean() && (limit_ || !(in_slots_ || needs_income));
}

bool OwnStream::can_halve() const { return can_squeeze() && 2 * period_s_ <= kHalvedPeriodMaxS; }

bool OwnStream::skips(Instant capture) {
  // A picture that is skipped does not make the camera slower.
  if (halved_) note_capture(capture);
  if (halved_ && to_seconds(capture - unskipped_) < 1.5 * period_s_) return true;
  unskipped_ = capture;
  return false;
}

double OwnStream::lean_frame_bytes() const {
  return std::max<double>(keeps_true_ ? kLeanFrameBytes : kSmallestFrameBytes,
                          least_bytes_per_s_ * period_s_);
}

double OwnStream::least_frame_bytes() const {
  if (!can_squeeze()) return lean_frame_bytes();
  return std::max<double>(kSqueezedFrameBytes, least_bytes_per_s_ / 2 * period_s_);
}

void OwnStream::set_viewers(size_t count) { viewers_ = count > 0 ? count : viewers_; }

double OwnStream::upkeep_load() const { return kOffersLoad + kViewerLoad * static_cast<double>(viewers_); }

double OwnStream::load_of(Duration each_picture) const {
  return to_seconds(each_picture) / period_s_ + upkeep_load();
}

// The time for a picture, with its waits for access, as far as the car's limit allows.
Duration OwnStream::limited(Duration each_picture) const {
  if (!limit_) return each_picture;
  const double with_waits =
      to_ms(airtime_.of_datagram(wire::kDatagramBytesMax)) / to_ms(airtime_.on_air(wire::kDatagramBytesMax));
  return std::min(each_picture, from_seconds(*limit_ * with_waits * period_s_));
}

Duration OwnStream::smallest() const {
  return std::min(airtime_.of_frame(usual_frame_bytes()),
                  std::max(true_size_.airtime(), airtime_.of_frame(least_frame_bytes())));
}

bool OwnStream::is_over_limit() const { return limited(smallest()) < smallest(); }

// One whose usual frames are already the smallest still says that it narrows, so that it queues like any
// other.
wire::Need OwnStream::need() const {
  const double most = load_of(limited(airtime_.of_frame(usual_frame_bytes())));
  if (!narrows_) return {most, most, period()};
  const double small = std::min(load_of(smallest()), most - kLoadStep);
  const Duration halved =
      std::max(true_size_.halved_airtime(), airtime_.of_frame(2 * least_frame_bytes())) / 2;
  const bool halves = can_halve() && to_ms(halved) < kHalvedShareMax * to_ms(smallest());
  const double least = halves ? std::min(load_of(halved), small - kLoadStep) : small;
  // A guess takes room, but is no reason to skip pictures.
  const double guessed =
      std::max(0.0, std::min(load_of(true_size_.guess()) - least, most - kLoadStep - small));
  return {least + guessed, most, period(), small + guessed};
}

std::optional<double> OwnStream::frame_bytes_at(double load) const {
  if (!narrows_) return {};
  if (halved_) return std::min(2 * least_frame_bytes(), usual_frame_bytes());
  if (load >= load_of(airtime_.of_frame(usual_frame_bytes())) - 2 * kLoadStep) return {};
  if (load < lean_load() - kLoadStep) return std::min(least_frame_bytes(), usual_frame_bytes());
  if (load <= load_of(smallest()) + kLoadStep) return std::min(lean_frame_bytes(), usual_frame_bytes());
  return std::max(airtime_.frame_bytes_in(from_seconds((load - upkeep_load()) * period_s_)),
                  lean_frame_bytes());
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
    turn_.end = std::max(turn_.end, now) + airtime;
    turn_.length = turn_.end - turn_.start;
    const Duration expected = header.more ? std::max(left + airtime, usual_length_ - turn_.length) : left;
    wire::set_turn_mark(datagram, {turn_.start - turn_.ready, turn_.length, expected});
    if (header.is_last()) usual_length_ += (turn_.length - usual_length_) / 2;
  }
}

}  // namespace sidelink::car
