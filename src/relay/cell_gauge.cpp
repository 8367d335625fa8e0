#include "relay/cell_gauge.h"

namespace sidelink::relay {
namespace {

constexpr size_t kStreamsMin = 12;
constexpr size_t kStreamsMax = 32;
constexpr Duration kIntervalMin = 40ms;
constexpr Duration kIntervalMax = 500ms;
constexpr Duration kStreamKept = 30s;  // after its last upload

// The least of a few delays is itself noisy, so what counts as a queue is this over their number.
constexpr Duration kNoise = 72ms;

// A car's delays range over this, so the least of n is too high by about this over n + 1.
constexpr Duration kSpread = 20ms;

// While a queue this long stands, what arrives is all that the cell can carry.
constexpr Duration kQueueSure = 15ms;
constexpr double kCapacityKept = 0.98;
constexpr double kNearlyFull = 0.7;

// The cell's room is cut at most this often, because senders take about this long to hear of a cut.
constexpr Duration kCutGap = 100ms;

constexpr Duration kWaveMax = 600ms;  // a burst that begins or ends for many cars at once passes in this time
constexpr double kCutPerMs = 6;
constexpr double kCutGentle = 24;
constexpr double kCutMax = 64;

// While a queue stands the cell is full, so a delay that outlasts this cut in the load is no queue.
constexpr double kLoadCut = 0.5;

// The room comes back slowly while the queue may return. After kWaveMax without one, everyday repairs get
// their half back within a second.
constexpr double kRecoveryPerSecond = 14;
constexpr double kEverydayRecoveryPerSecond = 160;

}  // namespace

void CellGauge::observe(StreamId id, Duration delay, size_t bytes, Instant now) {
  if (now - began_ > kIntervalMax) begin_interval(now);
  bytes_ += bytes;
  delay -= route_;
  const bool queued = now - queued_at_ <= kIntervalMax;
  Stream& stream = streams_.try_emplace(id, Stream{queued ? delay - queue_ : delay, now, now}).first->second;
  const bool counted = std::exchange(stream.last_heard, now) >= began_;
  stream.usual = std::min(stream.usual, delay);
  if (stream.first_heard >= began_) return;
  const Duration excess = delay - stream.usual;
  least_ = std::min(least_, excess + kSpread / (stream.intervals + 1));
  if (!counted) {
    ++witnesses_;
    ++stream.intervals;
    // In a queue it rises only over many seconds, which is longer than any flood.
    stream.usual += excess / (queued ? 1024 : 256);
  }
  if (witnesses_ >= kStreamsMin && now - began_ >= kIntervalMin) conclude(now);
}

void CellGauge::begin_interval(Instant now) {
  witnesses_ = 0;
  least_ = Duration::max();
  bytes_ = 0;
  began_ = now;
  if (now - swept_at_ < kStreamKept) return;
  swept_at_ = now;
  absl::erase_if(streams_, [&](const auto& each) { return now - each.second.last_heard > kStreamKept; });
}

void CellGauge::conclude(Instant now) {
  const double rate = static_cast<double>(bytes_) / to_seconds(now - std::exchange(began_, kLongAgo));
  const Duration queue_max = kNoise / static_cast<int>(std::min(witnesses_, kStreamsMax));
  const Duration queue = least_;
  const bool draining = queue < std::exchange(queue_, queue) - queue_max;
  if (queue > kQueueSure) capacity_ = std::max(rate, capacity_.value_or(0) * kCapacityKept);
  // A short delay may be the wires' or a busy machine's. It is the cell's only if the cell is nearly full.
  const bool nearly_full = capacity_ && rate > kNearlyFull * *capacity_;
  const bool queued = queue > kQueueSure || (queue > queue_max && nearly_full);
  queued_at_ = queued ? now : kLongAgo;
  if (!queued) spell_ = {now, 0, static_cast<double>(room(now))};
  if (queued) spell_.rate_max = std::max(spell_.rate_max, rate);
  const bool idle = queued && !draining && now - spell_.since > kWaveMax && rate < kLoadCut * spell_.rate_max;
  if (std::exchange(idle_, idle) && idle) {
    // The route has become longer, and the cell was never full.
    route_ += queue;
    capacity_.reset();
    queue_ = {};
    room_ = spell_.room;
    spell_ = {cut_at_ = now, 0, room_};
    return;
  }
  if (!queued || draining || now - cut_at_ < kCutGap) return;
  // Everyday repairs are cut gently, unless shedding the bursts' has had time to work and has not.
  const double before = room(now);
  const double cut = std::min(kCutMax, kCutPerMs * to_ms(queue));
  const double least =
      now - spell_.since > kWaveMax ? 0 : std::min<double>(before, wire::kRoomHalf) - kCutGentle;
  room_ = std::max({0.0, before - cut, least});
  cut_at_ = now;
}

wire::CellRoom CellGauge::room(Instant now) const {
  const double seconds = to_seconds(now - cut_at_);
  const double everyday = std::min<double>(
      wire::kRoomHalf, room_ + kEverydayRecoveryPerSecond * (seconds - to_seconds(kWaveMax)));
  return static_cast<wire::CellRoom>(
      std::min<double>(wire::kRoomFull, std::max(room_ + kRecoveryPerSecond * seconds, everyday)));
}

}  // namespace sidelink::relay
