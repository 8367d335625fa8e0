#include "media/picture/liveness.h"

#include <bit>
#include <cmath>
#include <numeric>

namespace sidelink::media {
namespace {

constexpr size_t kSeenMax = 3600;          // two minutes at 30 a second, in 29 MB
constexpr size_t kComparedMax = 96;        // in full, of those that look most alike
constexpr size_t kBuffersMax = 32;         // of a V4L2 driver
constexpr Duration kRepeatsMax = 200ms;    // a camera that gives no evidence for this long has failed
constexpr Duration kNewWithin = 160ms;     // less, since some cameras blend each picture with the last
constexpr Duration kCountFailsAfter = 2s;  // which is before a camera is opened again, and counts afresh
constexpr Duration kCountMendsAfter = 4s;
constexpr int kDoubtedAfterJump = 4;
// A busy scene overloads an encoder, whose errors can then pass for change. So there a picture must differ by
// a margin from any old one that is nearer to it than that of a moment ago is.
struct Wariness {
  double busy_change_per_bit;
  double nearer_share;
};
constexpr Wariness kUsual{3, 0.82};
constexpr Wariness kInDoubt{1.5, 0.95};  // so that a loop that has been noticed is not lost again
constexpr double kBusyMargin = 1.4;

}  // namespace

Life Liveness::judge(const Picture& picture, Instant capture, Provenance from) {
  uncounted_since_ = from.count == Count::kOld ? std::min(uncounted_since_, capture) : kNever;
  counted_since_ = from.count == Count::kNew ? std::min(counted_since_, capture) : kNever;
  count_failed_ = count_failed_ || uncounted_since_ < capture - kCountFailsAfter;
  if (count_failed_ && from.count == Count::kNew) from.count = Count::kNone;
  remember(picture, capture, from.bytes);
  const Life life = judge_newest(capture, from);
  // In a still scene, all that can tell a sensor that was reset from a loop is that its count keeps rising.
  if (life == Life::kLive || (life == Life::kStill && counted_since_ < capture - kCountMendsAfter))
    count_failed_ = false;
  return life;
}

Life Liveness::judge_newest(Instant capture, const Provenance& from) {
  const uint64_t hash = seen_[0].hash;
  const bool changed = seen_.size() == 1 || hash != seen_[1].hash;
  const bool replayed = changed && hashes_.contains(hash);
  if (changed) {
    changed_at_ = capture;
    hashes_.add(hash);
  }
  // A sensor's noise never repeats. A longer loop than a driver's may be a recording that is played on
  // purpose.
  const auto recent = seen_.begin() + static_cast<ptrdiff_t>(std::min(seen_.size(), kBuffersMax + 1));
  const bool stuck = changed ? std::ranges::find(seen_.begin() + 1, recent, hash, &Seen::hash) != recent
                             : capture - changed_at_ >= kRepeatsMax;
  if (from.count == Count::kOld || (stuck && !from.compressed)) return Life::kDead;
  if (!replayed && (from.count == Count::kNew || (from.direct && !from.compressed && has_fresh_noise())))
    return Life::kLive;
  const Life life =
      judge_edges(from.compressed && seconds_ > 0 ? std::max(bits_ / seconds_, 1e-3) : HUGE_VAL);
  return replayed ? std::max(life, Life::kOld) : life;
}

void Liveness::remember(const Picture& picture, Instant capture, size_t bytes) {
  const double passed = seen_.empty() ? 0 : std::clamp(to_seconds(capture - seen_[0].capture), 0.0, 1.0);
  bits_ = bits_ * std::exp(-passed) + 8.0 * static_cast<double>(bytes) / picture.width() / picture.height();
  seconds_ = seconds_ * std::exp(-passed) + passed;

  if (seen_.size() == kSeenMax) seen_.pop_back();
  Seen& seen = seen_.emplace_front(Seen{.capture = capture, .edges = Edges(picture)});
  for (int band = 0; band < Edges::kBands; ++band) {
    uint64_t hash = 0;
    for (int plane = 0; plane < Picture::kPlanes; ++plane) {
      const auto top_of = [&](int each) {
        return picture.row(plane, each * picture.height(plane) / Edges::kBands);
      };
      hash = std::rotl(hash, 1) ^ content_hash({top_of(band), top_of(band + 1)});
    }
    seen.band_hashes[band] = static_cast<uint32_t>(hash);
    // The top and bottom ninth often hold a driver's own data, or a clock.
    if (band >= Edges::kBands / 9 && band < Edges::kBands * 8 / 9) seen.hash = std::rotl(seen.hash, 3) + hash;
  }
}

bool Liveness::has_fresh_noise() const {
  const auto& own = seen_[0].band_hashes;
  return seen_.size() > 1 && std::all_of(seen_.begin() + 1, seen_.end(), [&](const Seen& old) {
           return 2 * std::inner_product(own.begin(), own.end(), old.band_hashes.begin(), 0, std::plus{},
                                         std::equal_to{}) <
                  Edges::kBands;
         });
}

Life Liveness::judge_edges(double bits) {
  const Seen& now = seen_[0];
  if (now.edges.flat() || now.capture - seen_.back().capture < kNewWithin) moved_at_ = now.capture;
  if (now.edges.flat()) return Life::kUnknown;
  std::vector<std::pair<int, size_t>>
      nearest;  // by their rough distance, with how many pictures back they are
  nearest.reserve(seen_.size());
  for (size_t back = 0; const Seen& old : seen_) {
    if (now.capture - old.capture >= kNewWithin)
      nearest.emplace_back(nearest.empty() ? 0 : now.edges.rough_distance(old.edges), back);
    ++back;
  }
  if (nearest.empty()) return now.edges.differ(seen_.back().edges, bits) ? Life::kLive : Life::kUnknown;
  const double moved = now.edges.distance(seen_[nearest[0].second].edges);
  const Wariness wary = doubted_ > 0 ? kInDoubt : kUsual;
  const bool busy = moved > wary.busy_change_per_bit * bits;
  if (nearest.size() > kComparedMax) {
    std::ranges::nth_element(nearest, nearest.begin() + kComparedMax);
    nearest.resize(kComparedMax);
  }
  bool jumped = false;
  Life life = Life::kLive;
  for (const auto& [distance, back] : nearest) {
    const Edges& old = seen_[back].edges;
    if (!now.edges.differ(old, bits)) life = std::max(life, back <= kBuffersMax ? Life::kStill : Life::kOld);
    jumped = jumped || now.edges.jump_to(old, seen_[1].edges) ||
             (busy && now.edges.distance(old) < wary.nearer_share * moved &&
              !now.edges.differ(old, bits, kBusyMargin));
  }
  doubted_ = jumped ? kDoubtedAfterJump : std::max(doubted_ - 1, 0);
  // One odd picture does not end a stillness that has lasted.
  const bool was_still = now.capture - moved_at_ > kRepeatsMax && moved_at_ < seen_[1].capture;
  if (life != Life::kStill) moved_at_ = now.capture;
  if (was_still) return Life::kStill;
  return doubted_ > 0 ? std::max(life, Life::kOld) : life;
}

}  // namespace sidelink::media
