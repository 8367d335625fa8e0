#include "car/loss/loss_detector.h"

#include <cmath>

namespace sidelink::car {
namespace {

// What a needless packet costs, in frames: once repairs take the whole budget, and however little they take.
// In a burst it costs the third figure for each receiver.
constexpr double kPacketCostMax = 0.45;
constexpr double kPacketCostMin = 0.05;
constexpr double kPacketCostInBurst = 0.15;

// What a repair is billed for each byte of video, over both legs and with their headers.
constexpr double kBilledPerByte = 2.2;

// Half a frame is worth nothing. So where bytes are dear, in a burst or among several receivers, a request
// waits for the rest while more loss is at least this likely.
constexpr double kMoreLossLikely = 0.3;

// A request keeps out of its frame only if its repair then keeps this share of its chance of being in time.
constexpr double kChanceKept = 0.5;

constexpr double kWaitCostPerMs = 0.001;  // in frames: even with time to spare, sooner is better

constexpr size_t kBlocksReserved = 4;  // by one radio, at most

constexpr size_t kVainDoubtsKept = 32;

}  // namespace

LossDetector::Track& LossDetector::track(FrameNumber number, Instant now) {
  const auto found = std::ranges::find(tracks_, number, &Track::number);
  return found != tracks_.end() ? *found : tracks_.emplace_back(Track{.number = number, .last_news = now});
}

bool LossDetector::awaits(const wire::PacketHeader& header) const {
  const auto frame = std::ranges::find(tracks_, header.frame, &Track::number);
  return frame != tracks_.end() && (header.index >= frame->arrived.size() || !frame->arrived[header.index]);
}

void LossDetector::Track::grow_to(const wire::PacketHeader& header) {
  const int count = header.count_least();
  if (count < size() || (count == size() && header.more)) return;
  // While the count was unknown, the last entry stood for the rest of the frame. It is now a single packet,
  // and is judged afresh.
  if (open) lost.back() = doubted.back() = false;
  open = header.more;
  arrived.resize(count);
  lost.resize(count);
  doubted.resize(count);
  passed_at.resize(count, kNever);
  plans.resize(count);
  std::ranges::for_each(plans.begin() + highest + 1, plans.end(), [](Plan& plan) { plan = {}; });
}

// Gives the time at which the frame's last packet is overdue. No packet follows it to reveal its loss.
Instant LossDetector::end_due(const Track& frame) const {
  if (slots()) {
    const Instant by_window = frame.highest_at + slots()->window;
    const Instant usual = slot_clock_.end_of(frame.capture, frame.highest_at).value_or(by_window);
    // A frame that is still coming after that was given to the radio late.
    return (usual < frame.highest_at ? by_window
                                     : std::min(usual, by_window + (frame.open ? kFrameDeadline : 0ms))) +
           LinkModel::kEndMargin;
  }
  const Instant by_pace = frame.highest_at + (frame.size() - 1 - frame.highest) * model_.spacing();
  if (!frame.open) return by_pace + LinkModel::kEndMargin;
  const Instant usual = frame_clock_.usual_end(frame.capture, frame.size(), frame.highest_at);
  return std::clamp(usual, by_pace, by_pace + kFrameDeadline) + LinkModel::kEndMargin;
}

void LossDetector::on_original(const wire::PacketHeader& header, Instant arrived) {
  take_back(header.frame);
  Track& frame = track(header.frame, arrived);
  const int index = header.index;
  // A frame that was overdue is only late, so what has not been asked for is judged afresh.
  if (frame.highest < 0) frame = {.number = header.frame, .capture = header.capture};
  if (frame.open || frame.highest < 0) frame.grow_to(header);
  // A copy of a packet looks new to the assembler once that has given its frame up.
  if (header.count_least() > frame.size() || frame.arrived[index]) return;
  frame.arrived[index] = true;
  while (frame.first_missing < frame.size() && frame.arrived[frame.first_missing]) ++frame.first_missing;
  frame.last_news = arrived;
  wakeup_ = kLongAgo;
  if (index < frame.highest && frame.doubted[index] && !frame.lost[index]) {
    model_.observe_vain_doubt(companions_);
    if (vain_doubts_.size() == kVainDoubtsKept) vain_doubts_.pop_front();
    vain_doubts_.emplace_back(header.frame, header.index);
  }
  if (index < frame.highest) return model_.observe_late(arrived - frame.passed_at[index]);

  observe_pace(frame, header, arrived);
  std::fill(frame.passed_at.begin() + frame.highest + 1, frame.passed_at.begin() + index, arrived);
  frame.highest = index;
  frame.highest_at = arrived;
  frame.unpaused_until = header.count;
}

void LossDetector::on_repair(const wire::PacketHeader& header) {
  if (std::erase(vain_doubts_, std::pair(header.frame, header.index)) > 0) model_.observe_vain_repair();
}

// Only packets that left together show the link's pace. The last is short, and has none behind it to show
// whether it was overtaken.
void LossDetector::observe_pace(Track& frame, const wire::PacketHeader& header, Instant arrived) {
  if (header.is_last()) frame_ended_at_ = arrived;
  if (slots()) {
    if (!header.is_last()) return;
    model_.observe_spacing(0us);
    // Stalls are counted by the packet.
    const Duration late = arrived - slot_clock_.end_of(header.capture, arrived).value_or(arrived);
    for (int packet = 0; packet < header.count; ++packet) model_.observe_stall(late);
    slot_clock_.observe_end(header.capture, arrived);
    frame_clock_.observe_end(header, slot_clock_.end_of(header.capture, arrived).value(), 0us);
  } else if (header.is_last()) {
    if (frame.unpaused_packets > 0) model_.observe_spacing(frame.unpaused_time / frame.unpaused_packets);
    // In a frame of two packets it is all that there is to learn from.
    if (header.index == 1 && frame.highest == 0 && frame.unpaused_until > 1)
      model_.observe_stall(arrived - frame.highest_at - model_.spacing());
    frame_clock_.observe_end(header, arrived, model_.spacing());
  } else if (header.index < frame.unpaused_until) {
    const int packets = header.index - frame.highest;
    model_.observe_stall(arrived - frame.highest_at - packets * model_.spacing());
    frame.unpaused_time += arrived - frame.highest_at;
    frame.unpaused_packets += packets;
  }
}

// If the first frame to come after a silence is the first that was missed, the camera paused and nothing was
// lost.
void LossDetector::take_back(FrameNumber number) {
  if (!before_guess_) return;
  if (before_guess_->first == number) {
    model_.restore(before_guess_->second);
    frame_clock_.set_burst_loss(model_.loss_now());
  }
  before_guess_.reset();
}

// A frame teaches the model once it is whole, or once no original can be expected any more.
void LossDetector::retire(Instant now) {
  std::erase_if(tracks_, [&](Track& frame) {
    const bool whole = frame.highest >= 0 && frame.first_missing == frame.size();
    const OpenFrame* open = assembler_.find(frame.number);
    const Instant quiet_since =
        frame.highest >= 0 ? std::max(frame.last_news, end_due(frame)) : frame.last_news;
    // A frame that was guessed at, and then dropped before its time, never existed.
    const bool imagined =
        frame.highest < 0 && open == nullptr && wire::ahead(frame.number, frame_clock_.newest_known()) > 0;
    // The sender must hear of a burst before it sizes the next frame.
    const Instant over_at = quiet_since + model_.lateness_max();
    if (!frame.counted && !whole && now < over_at) wakeup_ = std::min(wakeup_, over_at);
    if (!frame.counted && !imagined && (whole || now >= over_at)) {
      frame.counted = true;
      if (frame.highest < 0 && frame.overdue && !before_guess_)
        before_guess_ = {frame.number, model_.losses()};
      model_.observe_frame(frame.arrived.empty() ? std::vector<bool>(frame_clock_.count()) : frame.arrived);
      frame_clock_.set_burst_loss(model_.loss_now());
    }
    return whole || imagined || (open == nullptr && now - quiet_since > LinkModel::kWaitMax);
  });
}

bool LossDetector::judge(const Journey& journey, bool eager, Instant now) {
  while (const std::optional<FrameClock::Guess> guess = frame_clock_.take_overdue(now)) {
    assembler_.expect(guess->number, guess->capture);
    Track& frame = track(guess->number, now);
    frame.overdue = frame.has_untold = frame.highest < 0;
  }
  wakeup_ = frame_clock_.next_overdue(now);
  retire(now);

  bool found = false;
  for (Track& frame : tracks_) {
    const OpenFrame* open = assembler_.find(frame.number);
    if (open == nullptr) continue;
    const bool more_coming = judge_frame(frame, *open, journey, now) > kMoreLossLikely;
    const bool dear = model_.loss_now() > 0 ||
                      (companions_ > 0 && std::count(frame.lost.begin(), frame.lost.end(), true) > 0);
    if (!frame.has_untold || (more_coming && dear && !eager)) continue;
    if (waits_for_end(frame, {journey, assembler_.deadline(*open, now)}, now)) {
      wakeup_ = std::min(wakeup_, end_due(frame));
      continue;
    }
    frame.has_untold = false;
    frame.told = found = true;
  }
  return found;
}

bool LossDetector::could_collide(Instant now) const {
  return assembler_.context().channel.could_collide(model_.spacing(), now);
}

bool LossDetector::video_is_due(Instant now) const {
  return slots() && now - frame_ended_at_ > slots()->short_window / 2;
}

// A request that collides with a packet takes it from every receiver, and most doubts are settled by the time
// that the frame ends. A lone receiver tells no doubts and harms nobody else, so it gains by asking at once.
bool LossDetector::waits_for_end(const Track& frame, const Race& race, Instant now) const {
  if (frame.highest < 0 || frame.arrived.back()) return false;
  const Instant end = end_due(frame);
  // In slots, a request keeps clear only of the blocks that were announced.
  if (slots())
    return now < end &&
           frame_clock_.count() * wire::kDatagramBytesMax > kBlocksReserved * slots()->block_bytes;
  if (companions_ == 0 || !could_collide(now)) return false;
  return now < end && chance_in_time(race.journey, race.deadline - end) >=
                          kChanceKept * chance_in_time(race.journey, race.deadline - now);
}

// Gives the chance that more of the frame will turn out to be lost.
double LossDetector::judge_frame(Track& frame, const OpenFrame& open, const Journey& journey, Instant now) {
  const int count = frame.size();
  double no_more = 1;
  for (int begin = frame.first_missing; begin < count; ++begin) {
    if (frame.arrived[begin]) continue;
    int end = begin > frame.highest ? count : begin;
    while (end < count && !frame.arrived[end]) ++end;
    bool undecided = frame.open && end == count && !frame.lost.back();
    for (int index = begin; index < end && !undecided; ++index)
      undecided = !(frame.lost[index] || open.has(index));
    if (undecided)
      no_more *= 1 - judge_run(frame, begin, end, {journey, assembler_.deadline(open, now)}, now);
    begin = end;
  }
  return 1 - no_more;
}

// Gives the chance that the run, if it is still in doubt, holds a loss.
double LossDetector::judge_run(Track& frame, int begin, int end, const Race& race, Instant now) {
  const bool open_ended = frame.open && end == frame.size();
  const Run run{std::max(end, open_ended ? frame_clock_.count() : 0) - begin, end > frame.highest};
  const Instant since = run.ends_frame ? end_due(frame) : frame.passed_at[end - 1];
  if (now < since) {
    wakeup_ = std::min(wakeup_, since);
    return model_.chance_of_loss_among(run.length);
  }
  Plan& plan = frame.plans[begin];
  if (plan.end != end) {
    plan = {end, best_time_to_ask(run, since, 0, race, now),
            companions_ > 0 ? best_time_to_ask(run, since, companions_, race, now) : kNever};
  }
  if (plan.ask_at <= now) {
    std::fill(frame.lost.begin() + begin, frame.lost.begin() + end, true);
    frame.has_untold = true;
    return 0;
  }
  if (plan.doubt_at <= now) {
    plan.doubt_at = kNever;
    const std::ranges::subrange doubted(frame.doubted.begin() + begin, frame.doubted.begin() + end);
    if (std::count(doubted.begin(), doubted.end(), true) < end - begin) frame.has_untold = true;
    std::fill(doubted.begin(), doubted.end(), true);
  }
  wakeup_ = std::min({wakeup_, plan.ask_at, plan.doubt_at});
  return frame.has_untold ? model_.chance_lost(run, now - since) : 1;
}

// Bytes are cheap while the usual losses leave much of the budget idle, and grow dear quickly as they near
// it. A stream of short frames can buy few packets, so each costs at least its share of a frame.
double LossDetector::needless_packet_cost() const {
  const double receivers = 1 + companions_;
  if (model_.loss_now() > 0) return kPacketCostInBurst * receivers;
  const double demand = kBilledPerByte * receivers * model_.usual_loss();
  const double budget = assembler_.context().policy().budget_share;
  const double load = demand < budget ? demand / budget : 1;
  return std::max(
      {kPacketCostMin, kPacketCostMax * load * load * load, receivers / std::max(frame_clock_.count(), 1)});
}

// Waiting saves packets that turn up after all, and makes the repair likelier to be late. This finds the
// moment at which the two together cost least, if it takes that many other receivers' word as well.
Instant LossDetector::best_time_to_ask(Run run, Instant suspect_since, int seconders, const Race& race,
                                       Instant now) const {
  const double packet_cost = needless_packet_cost();
  Instant best = now;
  double cost_best = INFINITY;
  for (Instant when = now; when < suspect_since + LinkModel::kWaitMax + LinkModel::kStep;
       when += LinkModel::kStep) {
    const double wait_cost =
        kWaitCostPerMs * to_ms(when - now) - chance_in_time(race.journey, race.deadline - when);
    if (wait_cost >= cost_best) break;
    const double cost =
        wait_cost + packet_cost * model_.late_packets_per_loss(run, when - suspect_since, seconders);
    if (cost < cost_best) {
      best = when;
      cost_best = cost;
    }
  }
  return best;
}

wire::Request LossDetector::request_for(const Track& frame, const OpenFrame& open) {
  wire::Request request{.frame = frame.number, .whole = open.count == 0};
  // A repair may have told of packets beyond those of which originals have.
  const auto place = [&](int index) { return std::min(index, frame.size() - 1); };
  const auto places = static_cast<uint16_t>(open.count + (open.more ? 1 : 0));
  for (uint16_t index = 0; index < places; ++index) {
    if (open.has(index)) continue;
    const bool lost = frame.overdue || frame.lost[place(index)];
    if (!lost && !frame.doubted[place(index)]) continue;
    request.packets.push_back(index);
    if (!lost) request.doubtful.push_back(index);
    request.rest = index == open.count;
  }
  return request;
}

std::vector<wire::Request> LossDetector::requests(Duration journey_min, Instant now) const {
  std::vector<wire::Request> requests;
  for (const Track& frame : tracks_) {
    const OpenFrame* open = assembler_.find(frame.number);
    if (!frame.told || open == nullptr || now + journey_min >= assembler_.deadline(*open, now)) continue;
    if (!assembler_.could_be_shown(*open, now)) continue;
    wire::Request request = request_for(frame, *open);
    if (request.whole || !request.packets.empty()) requests.push_back(std::move(request));
  }
  // The older ones have been asked for already, and may only be waiting for their repairs.
  if (requests.size() > wire::kRequestsMax)
    requests.erase(requests.begin(), requests.end() - wire::kRequestsMax);
  return requests;
}

}  // namespace sidelink::car
