#include "car/sending/journey_history.h"

#include <absl/container/inlined_vector.h>

#include <cmath>
#include <functional>
#include <ranges>

#include "car/path/timing.h"

namespace sidelink::car {
namespace {

constexpr size_t kSamplesMax = 64;
constexpr size_t kAnswersKept = 8;
constexpr size_t kAnswerTimesKept = 16;

// Journeys that are this close in time may have met the same delay, so together they count as one.
constexpr Duration kAlike = 4 * kFrameDeadline;

// Beyond this age a sample's weight falls as a power of it, so that no one scale is assumed for how long a
// delay holds. The oldest together weigh about as much as one of the last frame or two.
constexpr Duration kFresh = 30ms;
constexpr double kAgePower = 1.5;
constexpr double kWeightMin = 0.25 / kSamplesMax;

// At first the guess weighs this much, and half as much after so many samples.
constexpr double kGuessWeight = 0.15;
constexpr double kGuessSamples = 8;

// The spread around each measured journey is the guess's deviation divided by this.
constexpr int kSharper = 6;

// Repairs stop after this many samples in a row were too slow, unless that could still be a spike. The first
// quick answer starts them again. They also stop after kUnprovedMax frames, whatever the answers say, and
// then only something of their own size can start them again.
constexpr int kLateRunMax = 4;
constexpr int kUnprovedMax = 5;
constexpr int kUnprovedLate = 3;
constexpr Duration kSpikeMax = 700ms;
static_assert(kLateRunMax <= 5 && kUnprovedMax <= 5 && kSpikeMax + kAlike < 1s,
              "the promise is five late frames, or a second");

// After a late repair the next one usually comes within this time, and shows for nothing what a padded
// sounding would.
constexpr Duration kNextRepairWait = 1100ms;

constexpr size_t kAskedKept = 8;
constexpr Duration kAllowedMin = 5ms;  // with less time, no relay is quick enough

// A run of late journeys is the way's fault once the share of late ones before it makes it this unlikely, or
// it is this long. Three will do if they are slower than jitter has made others.
constexpr double kChanceOfRun = 0.0001;
constexpr int kRunMax = 16;
constexpr int kOddRunMin = 3;
constexpr Duration kJitterMax = 15ms;  // beyond the slowest of three

// A spacing that refuses repairs of so few packets also refuses those that would correct it. One under the
// least is lost in a sounding's jitter.
constexpr int kFewPackets = 4;
constexpr Duration kSoundedSpacingMin = 3ms;
constexpr size_t kGapsToMeasure = 7;  // the receiver's figure rests on so many

// Two quick journeys end a slow spell in which no more than an eighth of the last so many were quick, or
// nearly as quick as they. With more, it was the jitter of a slow cell, which goes on.
constexpr Duration kNearlyAsQuick = 10ms;
constexpr std::ptrdiff_t kSpellSamples = 16;

double weight_at(Duration age) { return std::pow(1 + to_ms(age) / to_ms(kFresh), -kAgePower) + kWeightMin; }

}  // namespace

void JourneyHistory::note_asked(FrameNumber frame, Duration left, Instant now) {
  asked_at_ = now;
  if (std::ranges::count(std::views::keys(asked_), frame) > 0) return;
  if (asked_.size() == kAskedKept) asked_.pop_front();
  asked_.emplace_back(frame, left);
  allowed_ = std::ranges::max(std::views::values(asked_));
}

void JourneyHistory::note_relay(SiteId site, Instant now) {
  if (std::exchange(relay_, site) == site) return;
  moved_at_ = now;
  unproved_.odd = unproved_.soundings_late = 0;
}

void JourneyHistory::note_sent(Cargo cargo, uint32_t number, wire::Timestamp sent, Instant now) {
  const Sent added{cargo, static_cast<uint16_t>(number), sent, now};
  // The receiver tells only of a frame's first repair.
  if (!under_way_.empty() && under_way_.back().cargo == cargo && under_way_.back().number == added.number)
    return;
  const auto is_same = [&](const Sent& each) { return each.cargo == cargo && each.number == added.number; };
  if (cargo == Cargo::kSounding && std::ranges::any_of(under_way_, is_same)) return;
  // A relay may pass a probe on twice, and the first answer's arrival would make the second seem quick.
  if (cargo == Cargo::kAnswer) {
    if (std::ranges::count(answered_, number) > 0) return;
    if (answered_.size() == kAnswersKept) answered_.pop_front();
    answered_.push_back(number);
  }
  if (cargo == Cargo::kRepair) {
    repair_sent_at_ = now;
    unproved_.since = std::min(unproved_.since, now);
    ++unproved_.frames;
  }
  if (under_way_.size() == kSamplesMax) under_way_.pop_front();
  under_way_.push_back(added);
}

void JourneyHistory::observe(const wire::Feedback::Delivered& newest, wire::Timestamp told) {
  spacing_ = newest.spacing;
  const auto found = std::ranges::find_if(under_way_, [&](const Sent& each) {
    return (each.cargo == Cargo::kRepair) == newest.repair && each.number == newest.number &&
           newest.arrived - each.sent > 0us;
  });
  if (found != under_way_.end()) {
    const Sent sent = *found;
    // The receiver reports only the newest arrival, so the earlier journeys are dropped unmeasured. But an
    // answer may have overtaken a repair.
    const auto is_over = [&](const Sent& each) {
      return newest.repair || each.cargo != Cargo::kRepair ||
             static_cast<int16_t>(repaired_ - each.number) >= 0;
    };
    under_way_.erase(std::remove_if(under_way_.begin(), found + 1, is_over), found + 1);
    bound_spacing(sent.cargo, newest.arrived - sent.sent);
    conclude(sent, newest.arrived - sent.sent);
  }
  if (const std::optional<Sent>& lone = unproved_.given_up; lone && newest.repair &&
                                                            lone->number == newest.number &&
                                                            newest.arrived - lone->sent < 2 * kFrameDeadline)
    unproved_.first_late = lone->at;
  // A relay drops what would be late, so what has not come by now counts as late. But an answer may have
  // come just before the newest arrival, which then hides it.
  for (; !under_way_.empty() && told - under_way_.front().sent > kFrameDeadline; under_way_.pop_front()) {
    const Sent& unheard = under_way_.front();
    if (unheard.cargo != Cargo::kAnswer || newest.arrived - unheard.sent <= 0us)
      conclude(unheard, 2 * kFrameDeadline);
  }
}

// A full packet adds no more than it takes beyond the quickest answer. A repair may be a frame's short last
// packet, so only a sounding can overrule the receiver, and repairs then keep the bound up to date until the
// receiver has measured them.
void JourneyHistory::bound_spacing(Cargo cargo, Duration took) {
  if (soundings_mislead_) {
    // A narrow figure may only have faded, so it counts once it has outlasted new packets.
    if (spacing_ >= kSoundedSpacingMin) gaps_unsure_ = 0;
    soundings_mislead_ = gaps_unsure_ <= kGapsToMeasure;
    return;
  }
  if (cargo == Cargo::kAnswer || (cargo == Cargo::kRepair && !spacing_max_) || answer_times_.empty()) return;
  const Duration most = std::max(took - std::ranges::min(answer_times_), 0us);
  const bool tested = spacing_max_ && gaps_unsure_ > kGapsToMeasure;
  soundings_mislead_ = tested && spacing_ >= most + kSoundedSpacingMin;
  if (tested || !spacing_max_) gaps_unsure_ = 0;
  spacing_max_ = most < spacing_ && !tested ? std::optional(most) : std::nullopt;
}

void JourneyHistory::conclude(const Sent& sent, Duration took) {
  add(sent.at, took - (sent.cargo == Cargo::kAnswer ? 0us : spacing()));
  const bool small = sent.cargo == Cargo::kAnswer;
  if (small) {
    answer_quick_ = took < allowed_;
    if (last_answers_.size() == 3) last_answers_.pop_front();
    last_answers_.push_back({sent.at, took});
  }
  if (small && took < kFrameDeadline) {
    if (answer_times_.size() == kAnswerTimesKept) answer_times_.pop_front();
    answer_times_.push_back(took);
  }
  // While small messages are late too, one that is no slower than they have been shows nothing of its size.
  const bool explained =
      !small && is_ordinary(took) &&
      !std::ranges::all_of(last_answers_, [&](const Sample& each) { return is_quick(each); });
  if (took >= allowed_ && !explained) {
    if (small && unproved_.frames > 0) unproved_.slowest_answer = std::max(unproved_.slowest_answer, took);
    if (sent.cargo == Cargo::kRepair && (++unproved_.late > 1 || took < 2 * kFrameDeadline))
      unproved_.first_late = std::min(unproved_.first_late, sent.at);
    if (sent.cargo == Cargo::kRepair && unproved_.first_late == kNever) unproved_.given_up = sent;
    if (sent.cargo == Cargo::kSounding) {
      unproved_.sounded_late = sent.at;
      ++unproved_.soundings_late;
    }
    if (!small) unproved_.odd = is_ordinary(took) ? 0 : unproved_.odd + 1;
  } else if (!small || (unproved_.sounded_late == kLongAgo &&
                        unproved_.slowest_answer >= (unproved_.odd > 0 ? kFrameDeadline : allowed_))) {
    unproved_ = {};
    for (const Sent& later : under_way_) {
      if (later.cargo != Cargo::kRepair) continue;
      unproved_.since = std::min(unproved_.since, later.at);
      ++unproved_.frames;
    }
  } else if (sent.at > unproved_.since) {
    unproved_.quick_answer = true;
  }
  forget_slow_spell();
}

// What is no slower than small messages have lately been was not made late by its size.
bool JourneyHistory::is_ordinary(Duration took) const {
  return std::ranges::any_of(answer_times_, [&](Duration each) { return took <= each; }) &&
         std::ranges::any_of(last_answers_,
                             [&](const Sample& each) { return took < each.took + kJitterMax; });
}

// Else its samples would outweigh the new ones for many seconds, since few repairs are bought to add any.
void JourneyHistory::forget_slow_spell() {
  const auto quick = [&](const Sample& each) { return is_quick(each); };
  const std::ptrdiff_t earlier = std::min(std::ssize(samples_) - 2, kSpellSamples);
  if (earlier < kLateRunMax) return;
  const auto last_two = samples_.end() - 2;
  const Duration near = std::max(last_two[0].took, last_two[1].took) + kNearlyAsQuick;
  const auto alike = [&](const Sample& each) { return is_quick(each) || each.took < near; };
  if (std::all_of(last_two, samples_.end(), quick) &&
      std::count_if(last_two - earlier, last_two, alike) <= earlier / 8)
    std::erase_if(samples_, std::not_fn(quick));
}

void JourneyHistory::add(Instant at, Duration took) {
  // A run of repairs sees the same delay again and again.
  const double weight =
      samples_.empty() ? 1 : std::clamp(to_ms(at - samples_.back().at) / to_ms(kAlike), 0.0, 1.0);
  if (samples_.size() == kSamplesMax) samples_.pop_front();
  samples_.push_back({at, took, weight});
}

bool JourneyHistory::all_too_slow(Instant now) const {
  const auto quick =
      std::find_if(samples_.rbegin(), samples_.rend(), [&](const Sample& each) { return is_quick(each); });
  const auto slow = quick - samples_.rbegin();
  // After a slow one, those still under way are likely to be slow too.
  return slow > 0 && slow + std::ranges::count(under_way_, Cargo::kRepair, &Sent::cargo) >= kLateRunMax &&
         (quick == samples_.rend() || now - quick->at > kSpikeMax);
}

bool JourneyHistory::stopped(Instant now) const {
  return unproved_.frames >= kUnprovedMax && unproved_.late >= kUnprovedLate &&
         now - unproved_.since > kSpikeMax;
}

bool JourneyHistory::is_hopeless(Instant now) const {
  return stopped(now) ||
         std::ranges::all_of(last_answers_, [](const Sample& each) { return each.took >= kFrameDeadline; });
}

bool JourneyHistory::is_asking(Instant now) const {
  return now - asked_at_ < kAskingFor && allowed_ >= kAllowedMin;
}

Duration JourneyHistory::usual_answer() const {
  absl::InlinedVector<Duration, 3> times;
  for (const Sample& each : last_answers_) times.push_back(each.took);
  std::ranges::sort(times);
  return times.empty() ? 2 * kFrameDeadline : times[times.size() / 2];
}

Lateness JourneyHistory::lateness(Instant now) const {
  Lateness lateness{.allowed = allowed_, .asked_at = asked_at_};
  for (const Sample& each : last_answers_) lateness.answer = std::min(lateness.answer, each.took);
  if (!is_asking(now)) return lateness;
  const bool suspect = unproved_.odd > 0 && unproved_.quick_answer && unproved_.slowest_answer == 0us;
  answer_quick_ && (suspect || stopped(now)) ? judge_size(lateness, now) : judge_run(lateness);
  lateness.spaced = answer_quick_ && !soundings_mislead_ && now - kRoundGap > repair_sent_at_ &&
                    spacing() >= kSoundedSpacingMin && usual_answer() + kFewPackets * spacing() >= allowed_;
  // The last relay has stopped repairs, and only a journey through this one can start them again.
  if (!lateness.of_size && all_too_slow(now) && samples_.back().at < moved_at_) {
    lateness.in_doubt = true;
    lateness.sound_at = moved_at_;
  }
  return lateness;
}

// Repairs may be seconds apart, so soundings of their size stand in for them.
void JourneyHistory::judge_size(Lateness& lateness, Instant now) const {
  lateness.of_size = true;
  lateness.stopped = stopped(now);
  lateness.from = std::max(unproved_.since, moved_at_);
  lateness.until = unproved_.sounded_late;
  lateness.in_doubt = lateness.until - kLateFor < lateness.from ||
                      (unproved_.odd < kOddRunMin && unproved_.soundings_late < 2 * kOddRunMin);
  if (lateness.in_doubt)
    lateness.sound_at = std::max(unproved_.first_late + kNextRepairWait, lateness.until + kAlike);
}

// Where jitter makes many journeys late, a short run of them counts only if they are slow even for that.
void JourneyHistory::judge_run(Lateness& lateness) const {
  const auto newest = samples_.rbegin();
  const auto quick = std::find_if(newest, samples_.rend(),
                                  [&](const Sample& each) { return is_quick(each) || each.at < moved_at_; });
  if (quick - newest < 2) return;
  std::vector<Duration> earlier;
  double late = 0;
  for (const Sample& each : std::ranges::subrange(quick, samples_.rend())) {
    if (each.took < kFrameDeadline) earlier.push_back(each.took);
    late += is_quick(each) ? 0 : 1;
  }
  const double late_share = (late + 2) / static_cast<double>(samples_.rend() - quick + 4);
  const bool lasting = quick - newest >= kRunMax || std::pow(late_share, quick - newest) < kChanceOfRun;
  std::ranges::sort(earlier);
  const Duration unusual = earlier.empty() ? allowed_ : earlier[earlier.size() * 19 / 20];
  const auto usual = std::find_if(newest, quick, [&](const Sample& each) { return each.took < unusual; });
  const bool odd = usual - newest >= 2 && !lasting;
  lateness.from = std::prev(odd ? usual : quick)->at;
  lateness.until = newest->at;
  lateness.in_doubt = odd ? usual - newest < kOddRunMin : !lasting;
  if (lateness.in_doubt && (!odd || lateness.until - kLateFor >= lateness.from))
    lateness.sound_at = lateness.until + kAlike / 2;
}

template <typename Weigh>
double JourneyHistory::share_in_time(Duration left, size_t packets, const Journey& guess,
                                     Weigh weight_of) const {
  left -= static_cast<int64_t>(packets) * spacing();
  double weights = kGuessWeight / (1 + static_cast<double>(samples_.size()) / kGuessSamples);
  double in_time = weights * chance_in_time(guess, left);
  for (const Sample& sample : samples_) {
    const double weight = sample.weight * weight_of(sample);
    weights += weight;
    in_time += weight * chance_in_time({sample.took, guess.deviation / kSharper}, left);
  }
  return in_time / weights;
}

double JourneyHistory::chance(Duration left, size_t packets, const Journey& guess, Instant now) const {
  if (all_too_slow(now) || stopped(now)) return 0;
  return share_in_time(left, packets, guess, [&](const Sample& each) { return weight_at(now - each.at); });
}

double JourneyHistory::usual_chance(Duration left, size_t packets, const Journey& guess) const {
  return share_in_time(left, packets, guess, [](const Sample&) { return 1.0; });
}

}  // namespace sidelink::car
