#include "lab/link/contention.h"

#include <algorithm>
#include <array>
#include <utility>

#include "lab/link/direct.h"

namespace sidelink::lab {
namespace {

// The timing of each category in 10 MHz, outside the context of a base station.
constexpr Duration kSlot = 13us;
constexpr std::array<Duration, 2> kIdleWait{32us + 2 * kSlot, 32us + 6 * kSlot};
constexpr Duration kGarbledWait = 120us;  // more, after a reception that failed
constexpr std::array<uint32_t, 2> kBackoffSlots{4, 16};
constexpr Duration kSenseTime = 4us;  // two cars that begin within it do not notice each other
constexpr Duration kPreamble = 44us;

const double kNoise = from_decibels(-97);
const double kSensed = from_decibels(-85);
const double kPreambleMargin = from_decibels(4);
const double kCaptureMargin = from_decibels(10);  // a signal that much stronger takes a reception over

// The signal over noise at which half of all full packets get through, for each rate of 802.11p.
double margin_at(double rate_mbps) {
  constexpr std::array<std::pair<double, double>, 7> kDecibels{
      {{3, 3.5}, {4.5, 6.3}, {6, 6.5}, {9, 9.4}, {12, 13}, {18, 16}, {24, 20.6}}};
  const auto* rate =
      std::ranges::find_if(kDecibels, [&](const auto& each) { return rate_mbps <= each.first; });
  return from_decibels(rate != kDecibels.end() ? rate->second : 22);
}

}  // namespace

Duration Contention::time_on_air(const DirectSpec& spec, size_t bytes) {
  return kPreamble + Duration{std::llround(static_cast<double>(bytes + kHeaderBytes) * 8 / spec.rate_mbps)};
}

Duration Contention::mean_time(const DirectSpec& spec, size_t bytes) {
  return kIdleWait[kBestEffort] + kSlot * (kBackoffSlots[kBestEffort] - 1) / 2 + time_on_air(spec, bytes);
}

Contention::Contention(const DirectSpec& spec, Propagation propagation, Dice dice)
    : spec_(&spec),
      propagation_(std::move(propagation)),
      fading_(dice.of("fading")),
      backoffs_(dice.of("backoffs")),
      margin_(margin_at(spec.rate_mbps)),
      stations_(propagation_.cars()) {}

void Contention::offer(uint32_t from, RunTime at, size_t bytes, Category category) {
  Access& access = stations_[from].access[category];
  access.queue.push_back({std::max(at, now_), time_on_air(*spec_, bytes)});
  plan(stations_[from], access);
  next_ = std::min(next_, access.sends_at);
}

void Contention::draw_backoff(uint32_t car, Category category) {
  Access& access = stations_[car].access[category];
  const Dice dice = backoffs_[car][access.draws++];
  access.backoff =
      static_cast<uint32_t>((category == kVoice ? dice[0] : dice).below(kBackoffSlots[category]));
}

// A datagram that finds the channel idle and the backoff run down goes at the next slot's edge.
void Contention::plan(const Station& station, Access& access) {
  if (station.busy_since != kEndOfTime || access.queue.empty()) return;
  const int64_t slots_until_ready = (access.queue.front().at - access.counts_from + kSlot - 1us) / kSlot;
  access.sends_at = access.counts_from + std::max<int64_t>(access.backoff, slots_until_ready) * kSlot;
}

void Contention::sense(uint32_t car, RunTime now) {
  Station& station = stations_[car];
  const bool busy = station.sending || station.power >= kSensed;
  if (busy == (station.busy_since != kEndOfTime)) return;
  const RunTime busy_since = std::exchange(station.busy_since, busy ? now : kEndOfTime);
  if (!busy) station.busy_time += now - busy_since;
  const Duration garbled_wait = !busy && std::exchange(station.heard_garbled, false) ? kGarbledWait : 0us;
  for (const Category category : {kVoice, kBestEffort}) {
    Access& access = station.access[category];
    if (!busy) {
      const RunTime ready = access.queue.empty() ? kEndOfTime : access.queue.front().at;
      if (access.backoff == 0 && ready > busy_since && ready <= now) draw_backoff(car, category);
      access.counts_from = now + kIdleWait[category] + garbled_wait;
      plan(station, access);
    } else if (access.sends_at > now + kSenseTime) {
      access.sends_at = kEndOfTime;
      if (access.backoff > 0 && now >= access.counts_from)
        access.backoff -=
            static_cast<uint32_t>(std::min<int64_t>(access.backoff, (now - access.counts_from) / kSlot + 1));
    }
  }
}

void Contention::hear(Station& station, uint32_t from, float power) const {
  station.power += power;
  if (station.sending) return;
  const bool locks = station.locked_on == kNobody
                         ? power >= kSensed && power >= kPreambleMargin * (station.power - power + kNoise)
                         : power >= kCaptureMargin * station.signal;
  if (locks) {
    station.locked_on = from;
    station.signal = power;
    station.garbled = false;
  }
  if (station.locked_on != kNobody && station.signal < margin_ * (station.power - station.signal + kNoise))
    station.garbled = true;
}

std::optional<Contention::Outcome> Contention::begin(uint32_t from, RunTime now) {
  Station& sender = stations_[from];
  const Category category = sender.access[kVoice].sends_at == now ? kVoice : kBestEffort;
  Access& access = sender.access[category];
  const Waiting datagram = access.queue.front();
  access.queue.pop_front();
  access.sends_at = kEndOfTime;
  if (waits_too_long(*spec_, now - datagram.at)) {
    plan(sender, access);
    if (access.sends_at != kEndOfTime) access.sends_at = std::max(access.sends_at, now);
    return Outcome{from, category, now, now, true};
  }
  for (Access& each : sender.access) each.sends_at = kEndOfTime;
  sender.sending = true;
  sender.locked_on = kNobody;
  sense(from, now);
  draw_backoff(from, category);

  Transmission& sent =
      on_air_.emplace_back(from, category, now, now + datagram.airtime, std::vector<float>(stations_.size()));
  const Dice fading = fading_[transmissions_++];
  for (uint32_t car = 0; car < stations_.size(); ++car) {
    if (car == from) continue;
    sent.powers[car] = propagation_.power(from, car, fading[car]);
    hear(stations_[car], from, sent.powers[car]);
    sense(car, now);
  }
  return {};
}

Contention::Outcome Contention::end(const Transmission& ending) {
  Outcome outcome{ending.from, ending.category, ending.start, ending.end};
  stations_[ending.from].sending = false;
  for (uint32_t car = 0; car < stations_.size(); ++car) {
    Station& station = stations_[car];
    station.power = on_air_.empty() ? 0 : station.power - ending.powers[car];
    if (station.locked_on == ending.from) {
      station.locked_on = kNobody;
      station.heard_garbled = station.garbled;
      if (!station.garbled) outcome.heard_by.push_back(car);
    }
    sense(car, ending.end);
  }
  return outcome;
}

void Contention::find_next() {
  next_ = std::ranges::min_element(stations_, {}, &Station::sends_at)->sends_at();
  for (const Transmission& each : on_air_) next_ = std::min(next_, each.end);
}

std::optional<Contention::Outcome> Contention::step() {
  now_ = next_;
  propagation_.drive_until(now_);
  std::optional<Outcome> outcome;
  if (const auto ending = std::ranges::find(on_air_, now_, &Transmission::end); ending != on_air_.end()) {
    const Transmission ended = std::move(*ending);
    on_air_.erase(ending);
    outcome = end(ended);
  } else {
    outcome = begin(
        static_cast<uint32_t>(std::ranges::find(stations_, now_, &Station::sends_at) - stations_.begin()),
        now_);
  }
  find_next();
  return outcome;
}

}  // namespace sidelink::lab
