#include "relay/door.h"

#include <bit>
#include <cmath>

#include "base/random.h"
#include "wire/format.h"

namespace sidelink::relay {
namespace {

constexpr Duration kPeriod = 10ms;
constexpr Duration kIdlePeriodMax = 100ms;  // how long a thread sleeps while it sheds
constexpr Duration kCaughtUp = 1ms;
constexpr int kGainOneIn = 20;  // a queue that shortens by less of the time that passes is standing
constexpr int kStrikesFree = 3;
// The kernel mostly finds such a thread another core within this time.
constexpr int kStrikesFreeStalled = 25;
constexpr int kStalledOneIn = 6;

// Of the width, at each further strike. The step doubles at every third.
constexpr double kStepFirst = 0.01;
constexpr int kStepsAlike = 3;
constexpr int kDoublingsMax = 3;
constexpr double kWidthMin = 1.0 / 64;

// A stream that is let in again may take most of a second to come, so a quicker pace would overshoot.
constexpr double kWideningPerSecond = 1.5;  // of the width, if all the time is spare
constexpr double kSpareKept = 0.02;
// A worker that is nearly full has little time to spare, and would take seconds to undo what one slow moment
// has shed. From this width on, an overshoot is small enough.
constexpr double kNearlyAll = 0.7;
constexpr double kNearlyAllWideningPerSecond = 50;

// A crowd that is arriving waits before the streams that are here give way. Ordinary traffic has a third of
// this share of attaches.
constexpr size_t kCrowdAttachesOneIn = 32;
constexpr double kCrowdStep = 0.25;
constexpr double kCrowdWideningPerSecond = 30;
constexpr Duration kCrowdLag = 5ms;  // up to which it only delays handshakes and rounds, and none fails

uint32_t place_of(double share) { return static_cast<uint32_t>(std::llround(std::ldexp(share, 32))); }

}  // namespace

std::optional<uint32_t> stream_key_of_uplink(ByteView datagram) {
  if (datagram.size() < kStreamKeyOffset + sizeof(uint32_t) ||
      datagram[0] < first_byte(wire::Kind::kAttach) || datagram[0] > first_byte(wire::Kind::kAnswerUp))
    return {};
  return ByteReader(datagram.subspan(kStreamKeyOffset)).get<uint32_t>();
}

DoorRule::Bar DoorRule::Bar::of(uint32_t stream_key, const Address& from) {
  return {stream_key, ByteReader(ByteView(from.ip).last(sizeof(uint32_t))).get<uint32_t>()};
}

bool DoorRule::admits(ByteView datagram, const Address& from) const {
  const std::optional<uint32_t> key = admits_all() ? std::nullopt : stream_key_of_uplink(datagram);
  if (!key) return true;
  const bool is_attach = datagram[0] == first_byte(wire::Kind::kAttach);
  return *key * factor - start <= (is_attach ? last_place_to_attach : last_place) &&
         std::ranges::count(bars, Bar::of(*key, from)) == 0;
}

DoorRule DoorRule::coarse() const {
  const uint32_t fine = std::min(UINT32_MAX >> 7, UINT32_MAX >> std::countl_zero(last_place | 1) >> 6);
  const uint64_t last = (uint64_t{last_place} + (start & fine)) | fine;
  if (last >= UINT32_MAX - UINT32_MAX / 8) return {.bars = bars};
  return {factor, start & ~fine, static_cast<uint32_t>(last), static_cast<uint32_t>(last), bars};
}

Door::Door(uint64_t salt) : rule_{.factor = static_cast<uint32_t>(mix(salt)) | 1} {}

void Door::note_turn(const Turn& turn, Instant now) {
  work_ += turn.work;
  stalled_ += turn.stalled;
  lag_least_ = std::min(lag_least_.value_or(turn.lag), turn.lag);
  if (now - began_ < kPeriod) return;
  review(std::min(now - std::exchange(began_, now), kIdlePeriodMax));
  work_ = stalled_ = {};
  lag_least_.reset();
  admitted_ = attaches_ = 0;
}

void Door::review(Duration span) {
  const Duration lag = lag_least_.value_or(0us);
  const int strikes_free = stalled_ * kStalledOneIn > span ? kStrikesFreeStalled : kStrikesFree;
  if (lag <= kCaughtUp) {
    strikes_ = steps_ = 0;
    lag_peak_ = {};
    widen(span);
  } else if (lag < lag_low_ - span / kGainOneIn) {
    strikes_ = std::clamp(strikes_ - 1, 0, strikes_free - 1);
    steps_ = 0;
  } else if (++strikes_ > strikes_free) {
    narrow(lag);
  }
  lag_low_ = lag > lag_peak_ ? lag : std::min(lag_low_, lag);
  lag_peak_ = std::max(lag_peak_, lag);
  start_ = std::fmod(start_ + width_ * (1 - width_) * to_seconds(span) / to_seconds(kTurn), 1);
  rule_.start = place_of(start_);
  rule_.last_place = place_of(width_) - 1;
  rule_.last_place_to_attach = place_of(width_ * attach_share_) - 1;
}

void Door::narrow(Duration lag) {
  if (attaches_ * kCrowdAttachesOneIn > admitted_ && attach_share_ > 2 * kWidthMin) {
    if (lag > kCrowdLag) attach_share_ *= 1 - kCrowdStep;
    return;
  }
  const double step = std::ldexp(kStepFirst, std::min(steps_++ / kStepsAlike, kDoublingsMax));
  width_ = std::max(width_ * (1 - step), kWidthMin);
}

void Door::widen(Duration span) {
  const double spare_s = std::max(to_seconds(span) * (1 - kSpareKept) - to_seconds(work_ + stalled_), 0.0);
  const double pace = width_ >= kNearlyAll ? kNearlyAllWideningPerSecond : kWideningPerSecond;
  width_ = std::min(width_ * (1 + pace * spare_s), 1.0);
  attach_share_ = std::min(attach_share_ * (1 + kCrowdWideningPerSecond * spare_s), 1.0);
}

bool Door::bar(StreamId stream, const Address& from, Instant now) {
  const auto bar = DoorRule::Bar::of(static_cast<uint32_t>(raw(stream)), from);
  if (rule_.bars.size() == DoorRule::kBarsMax || std::ranges::count(rule_.bars, bar) > 0) return false;
  rule_.bars.push_back(bar);
  bars_end_.push_back(now + kBarLife);
  return true;
}

void Door::tick(Instant now) {
  ticked_at_ = now;
  while (!bars_end_.empty() && now >= bars_end_.front()) {
    bars_end_.erase(bars_end_.begin());
    rule_.bars.erase(rule_.bars.begin());
  }
}

Instant Door::next_wakeup() const {
  return std::min(bars_end_.empty() ? kNever : bars_end_.front(),
                  width_ * attach_share_ < 1 ? ticked_at_ + kIdlePeriodMax : kNever);
}

}  // namespace sidelink::relay
