#include "car/loss/link_model.h"

#include <algorithm>
#include <cmath>

namespace sidelink::car {
namespace {

// A packet may come later than any has yet, so the model imagines this many that did. Even a link that has
// been in perfect order may swap two neighbours.
constexpr double kUnseenPackets = 0.2;
constexpr Duration kUnseenFrom = 1ms;

// Only a needless repair shows that reordering is shared, so that is remembered for this many times longer.
constexpr double kSharingMemory = 6;

constexpr double kBlockLossMin = 0.002;

}  // namespace

void LinkModel::Lateness::observe(Duration lateness) {
  if (lateness <= 0us) return;
  const size_t bins = std::min<size_t>(lateness / kStep + 1, later_.size());
  for (size_t bin = 0; bin < bins; ++bin) later_[bin] += 1;
  used_ = std::max(used_, bins);
}

void LinkModel::Lateness::fade(double kept) {
  while (used_ > 0 && later_[used_ - 1] < 0.05F) later_[--used_] = 0;
  for (size_t bin = 0; bin < used_; ++bin) later_[bin] *= static_cast<float>(kept);
}

double LinkModel::Lateness::later_than(Duration waited) const {
  const size_t bin = std::max(waited, 0us) / kStep;
  return bin < used_ ? later_[bin] : 0;
}

void LinkModel::observe_spacing(Duration spacing) {
  spacing_weight_ = std::min(spacing_weight_ + 1, 32.0);
  spacing_ += (static_cast<double>(spacing.count()) - spacing_) / spacing_weight_;
}

// Twice what chance would give is still taken for chance.
void LinkModel::observe_vain_doubt(int companions) {
  vain_doubts_ += 1;
  const double missing = std::min(1.0, chance_overtaken(0us) + std::max(usual_loss(), loss_now()));
  vain_repairs_beyond_chance_ =
      std::max(0.0, vain_repairs_beyond_chance_ - 2 * std::pow(missing, companions));
}

void LinkModel::observe_frame(const std::vector<bool>& arrived) {
  losses_.observe_frame(arrived);
  const auto came = static_cast<double>(std::count(arrived.begin(), arrived.end(), true));
  const double kept = std::exp(-static_cast<double>(arrived.size()) / kMemoryPackets);
  overtaken_.fade(kept);
  stalled_.fade(kept);
  packets_ = packets_ * kept + came;
  const double kept_longer = std::pow(kept, 1 / kSharingMemory);
  vain_doubts_ *= kept_longer;
  vain_repairs_beyond_chance_ *= kept_longer;
}

double LinkModel::chance_overtaken(Duration waited) const {
  if (waited >= kWaitMax) return 0;
  const Duration beyond = waited - std::max(overtaken_.longest(), kUnseenFrom);
  const double unseen =
      kUnseenPackets * (beyond > 0us ? std::exp(-1.5 * to_ms(beyond) / to_ms(kUnseenFrom)) : 1);
  return std::min(1.0, (overtaken_.later_than(waited) + unseen) / (packets_ + 10));
}

// The wait for a frame's end begins when the run's last packet is due. By then the run's first packet has
// been overdue for the length of the run.
double LinkModel::chance_stalled(Run run, Duration waited) const {
  if (!run.ends_frame) return 0;
  return stalled_.later_than(waited + kEndMargin + (run.length - 1) * spacing()) / (packets_ + 10);
}

// Weighs every way to split the run: some packets at its start are only late, some at its end, and those
// between are lost.
LinkModel::Odds LinkModel::odds(Run run, Duration waited) const {
  if (clumped_) {
    const double late = run.ends_frame ? chance_stalled(run, waited) : chance_overtaken(waited);
    return {late, std::max({usual_loss(), loss_now(), kBlockLossMin}), late * run.length};
  }
  constexpr int kEdgeMax = 6;
  const int length = run.length;
  const int edge = std::min(length, kEdgeMax);
  std::array<double, kEdgeMax + 1> head{1};
  std::array<double, kEdgeMax + 1> tail{1};
  std::array<double, 2 * kEdgeMax + 1> lost{};
  for (int i = 0; i < edge; ++i) {
    head[i + 1] = head[i] * chance_overtaken(waited + (length - 1 - i) * spacing());
    tail[i + 1] = tail[i] * chance_overtaken(waited + i * spacing());
  }
  for (int late = 0; late <= 2 * edge && late < length; ++late)
    lost[late] = losses_.chance_of_run(length - late);

  Odds odds{.no_loss = (length <= kEdgeMax ? tail[length] : 0) + chance_stalled(run, waited)};
  odds.late_packets = odds.no_loss * length;
  for (int first = 0; first <= edge; ++first) {
    for (int last = 0; last <= edge && first + last < length; ++last) {
      const bool open = run.ends_frame && last == 0;  // the loss may have gone on past the frame
      const double each = head[first] * tail[last] *
                          (open ? losses_.chance_of_run_or_longer(length - first) : lost[first + last]);
      odds.loss += each;
      odds.late_packets += each * (first + last);
    }
  }
  return odds;
}

double LinkModel::chance_lost(Run run, Duration waited) const {
  const Odds all = odds(run, waited);
  return all.no_loss > 0 ? all.loss / (all.loss + all.no_loss) : 1;
}

double LinkModel::chance_of_loss_among(int packets) const {
  return 1 - std::pow(1 - std::max(losses_.chance_of_run_or_longer(1), loss_now()), packets);
}

Duration LinkModel::lateness_max() const {
  return std::min(kWaitMax, std::max({overtaken_.longest(), stalled_.longest(), kWaitMax / 3}) + kUnseenFrom);
}

double LinkModel::late_packets_per_loss(Run run, Duration waited, int companions) const {
  const Odds all = odds(run, waited);
  if (all.late_packets <= 0) return 0;
  if (companions == 0) return all.late_packets / all.loss;
  // A stall is the sender's, so every receiver sees it, and their word adds nothing.
  const double stalled = chance_stalled(run, waited) * run.length;
  // One vain repair may be a coincidence.
  const double shared = (vain_repairs_beyond_chance_ - 1) / std::max(vain_doubts_, 1.0);
  const double seconded = std::clamp(shared, std::pow(chance_overtaken(waited), companions), 1.0);
  return ((all.late_packets - stalled) * seconded + stalled) / all.loss;
}

}  // namespace sidelink::car
