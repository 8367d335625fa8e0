// How few frames a sender could have missed on this run's direct link, resends included, had it known every
// loss beforehand, paid nothing for control, and never met a delay. It buys the cheapest frames first, which
// is within one frame of the best choice when there is no window, and close to it when there is. References
// are ignored. A frame that was never sent, as on a full channel, is missed by every sender.
#include <algorithm>
#include <bit>
#include <set>

#include "lab/check/figures.h"

namespace sidelink::lab::check {
namespace {

constexpr Duration kStep = 200ms;  // the windows slide by this much
constexpr size_t kStepsInWindow = kBudgetWindow / kStep;

struct Purchase {
  const Frame* frame = nullptr;
  size_t rank = 0;  // among its frame's purchases, each of which builds on those before it
  double bytes = 0;
  size_t helped = 0;

  double price() const { return bytes / static_cast<double>(helped); }
};

using Losses = std::vector<std::vector<uint16_t>>;  // one list of packets for each receiver that lacks any

// Each packet goes up once, and down once for each receiver.
void add_purchases(const Frame& frame, const Losses& losses, double packet_bytes,
                   std::vector<Purchase>& out) {
  const auto cost = [&](unsigned receivers) {
    std::set<uint16_t> uploads;
    size_t downloads = 0;
    for (size_t i = 0; i < losses.size(); ++i) {
      if ((receivers >> i & 1) == 0) continue;
      uploads.insert(losses[i].begin(), losses[i].end());
      downloads += losses[i].size();
    }
    return packet_bytes * static_cast<double>(uploads.size() + downloads);
  };
  const unsigned everyone = (1U << losses.size()) - 1;
  for (unsigned served = 0, rank = 0; served != everyone; ++rank) {
    Purchase best;
    unsigned served_next = everyone;
    for (unsigned wider = served + 1; wider <= everyone; ++wider) {
      if ((wider & served) != served) continue;
      const Purchase option{&frame, rank, cost(wider) - cost(served),
                            static_cast<size_t>(std::popcount(wider ^ served))};
      if (best.frame != nullptr && option.price() >= best.price()) continue;
      best = option;
      served_next = wider;
    }
    out.push_back(best);
    served = served_next;
  }
}

// What is left to spend over the stream's life and, if asked, in each window and from the start.
class Spendable {
 public:
  Spendable(const Stream& stream, double share, bool windowed) : start_(stream.frames.front().capture()) {
    if (windowed) windows_.resize(step_of(stream.frames.back()) + 1);
    for (const Frame& frame : stream.frames) add(frame, share * frame.bytes_sent());
  }

  bool take(const Purchase& purchase) {
    const auto too_small = [&](double room) { return room < purchase.bytes; };
    if (too_small(life_) || std::ranges::any_of(windows_over(*purchase.frame), too_small)) return false;
    add(*purchase.frame, -purchase.bytes);
    return true;
  }

 private:
  size_t step_of(const Frame& frame) const { return (frame.capture() - start_) / kStep; }

  std::span<double> windows_over(const Frame& frame) {
    const auto from = std::span(windows_).subspan(std::min(step_of(frame), windows_.size()));
    return from.first(std::min(kStepsInWindow, from.size()));
  }

  void add(const Frame& frame, double bytes) {
    life_ += bytes;
    for (double& room : windows_over(frame)) room += bytes;
  }

  const Instant start_;
  double life_ = 0;
  std::vector<double> windows_;  // by the step in which each ends
};

uint64_t buy(const std::vector<Purchase>& purchases, Spendable room) {
  uint64_t helped = 0;
  absl::flat_hash_map<const Frame*, size_t> bought;
  for (const Purchase& purchase : purchases) {
    size_t& rank_next = bought[purchase.frame];
    if (purchase.rank != rank_next || !room.take(purchase)) continue;
    ++rank_next;
    helped += purchase.helped;
  }
  return helped;
}

}  // namespace

void measure_ceiling(const Convoy& convoy, Findings& findings) {
  FrameSums& figures = findings.groups[convoy.info().group].frames;
  for (const Stream& stream : convoy.streams()) {
    std::map<const Frame*, Losses> losses;
    uint64_t missed = 0;
    for (const Viewing& viewing : stream.viewings) {
      missed += viewing.skipped.size();
      for (const Frame& frame : viewing.frames) {
        const FrameAtReceiver& delivery = frame.delivery(viewing.receiver);
        if (delivery.whole_direct <= frame.deadline()) continue;
        ++missed;
        if (delivery.reception == nullptr || losses[&frame].size() >= kReceiversMax) continue;
        std::erase_if(
            losses[&frame].emplace_back(delivery.missing_at(frame.deadline())), [&](uint16_t packet) {
              const auto story = delivery.stories.find(packet);
              return story != delivery.stories.end() && story->second.resend_arrival <= frame.deadline();
            });
      }
    }
    std::vector<Purchase> purchases;
    for (const auto& [frame, lost] : losses)
      add_purchases(*frame, lost,
                    share_of(frame->sent->bytes, frame->sent->packets) + convoy.group().overhead_bytes,
                    purchases);
    std::ranges::stable_sort(purchases, {}, &Purchase::price);
    figures.missed_with_foresight +=
        missed - buy(purchases, Spendable(stream, convoy.run().budget_share, true));
    figures.missed_with_foresight_no_window +=
        missed - buy(purchases, Spendable(stream, convoy.run().budget_share, false));
  }
}

}  // namespace sidelink::lab::check
