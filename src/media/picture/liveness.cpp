#include "media/picture/liveness.h"

#include <bit>
#include <cmath>
#include <numeric>

#include "media/picture/raw_picture.h"

namespace sidelink::media {
namespace {

constexpr size_t kSeenMax = 3600;          // two minutes at 30 a second, in 55 MB
constexpr size_t kComparedMax = 96;        // in full, of those that look most alike
constexpr size_t kBuffersMax = 32;         // of a V4L2 driver
constexpr Duration kRepeatsMax = 200ms;    // a camera that gives no evidence for this long has failed
constexpr Duration kNewWithin = 160ms;     // less, since some cameras blend each picture with the last
constexpr Duration kCountFailsAfter = 2s;  // which is before a camera is opened again, and counts afresh
constexpr Duration kCountMendsAfter = 4s;
constexpr int kDoubtedAfterJump = 4;
// A busy scene overloads an encoder, whose errors can then pass for change. So there a picture must differ by
// a margin from any old one that is nearer to it than that of a moment ago is.
constexpr double kBusyChangePerBit = 3;
constexpr double kBusyNearerShare = 0.82;
constexpr double kBusyMargin = 1.4;
// A live picture is most like those just before it. One that old pictures or their blends explain better has
// jumped back. Less will keep a doubt than raise one, so that a loop that has been noticed is not lost again.
constexpr double kRaisesDoubtShare = 0.6;
constexpr double kKeepsDoubtShare = 0.95;
constexpr double kCarriesOnShare = 1.5;  // of the change over two pictures
constexpr double kLeavesShare = 0.85;
// A scene that repeats echoes steadily, and a fault suddenly.
constexpr size_t kEchoBeyond = 3;  // pictures
constexpr double kEchoMax = 0.71;
constexpr double kEchoAndRiseMax = 0.8;
// An old picture is blended into every column, and a wiper is not. So a fainter echo will do there, if the
// picture has also changed by more than the last did.
constexpr double kEchoEverywhereMax = 0.34;
constexpr double kSuddenShare = 1.15;
// In a full memory, chance gives up to 0.55, and a wiper seldom over 0.7.
constexpr double kSketchEchoRaisesDoubt = 0.7;
constexpr double kSketchEchoKeepsDoubt = 0.5;
constexpr double kSketchEchoAtStart = 0.3;  // raises one, where chance costs only a few pictures
constexpr size_t kRunMax = 15;              // pictures before the newest that are compared with sketches
constexpr size_t kShuffledWithin = 3 * kBuffersMax;
constexpr size_t kSparkleLasts = 2;  // pictures, if the camera blends or doubles them
constexpr size_t kInOrder = 4;
constexpr double kInOrderShare = 0.9;  // raises a doubt, which any disorder keeps

bool mostly_differ(std::span<const uint32_t> bands, std::span<const uint32_t> others) {
  return 2 * std::inner_product(bands.begin(), bands.end(), others.begin(), 0, std::plus{}, std::equal_to{}) <
         Edges::kBands;
}

// With no outline.
Sketch sketch_of(const Original& original) {
  Sketch sketch;
  for (int band = 0; band < Edges::kBands; ++band) {
    const uint64_t hash = original.band_hashes[band];
    sketch.noise[band * sketch.noise.size() / Edges::kBands] = static_cast<uint16_t>(hash);
    // The top and bottom ninth often hold a driver's own data, or a clock.
    if (band >= Edges::kBands / 9 && band < Edges::kBands * 8 / 9)
      sketch.hash = std::rotl(sketch.hash, 3) + hash;
  }
  return sketch;
}

}  // namespace

Life Liveness::judge(const Picture& picture, Instant capture, Provenance from) {
  began_at_ = std::min(began_at_, capture);
  uncounted_since_ = from.count == Count::kOld ? std::min(uncounted_since_, capture) : kNever;
  counted_since_ = from.count == Count::kNew ? std::min(counted_since_, capture) : kNever;
  if (uncounted_since_ < capture - kCountFailsAfter && !std::exchange(count_failed_, true))
    failed_at_ = capture;
  if (count_failed_ && from.count == Count::kNew) from.count = Count::kNone;
  remember(picture, capture, from.bytes);
  const bool changed = seen_.size() == 1 || seen_[0].sketch.hash != seen_[1].sketch.hash;
  if (changed) note_new_bytes();
  const Life life = judge_newest(from);
  if (changed) memory_.add(seen_[0].sketch);
  // In a still scene, all that can tell a sensor that was reset from a loop is that its count keeps rising,
  // for longer than all that it could replay.
  const bool outlasted = counted_since_ <= capture &&
                         capture - counted_since_ > std::max(kCountMendsAfter, failed_at_ - began_at_);
  if (life == Life::kLive || (life == Life::kStill && outlasted)) count_failed_ = false;
  return life;
}

// A picture that only repeats the one before is as old as that was.
void Liveness::note_new_bytes() {
  const Seen& now = seen_[0];
  changed_at_ = now.capture;
  replayed_ = memory_.has_bytes_of(now.sketch) || (as_fitted_ && memory_.has_bytes_of(*as_fitted_));
  // A sensor's noise never repeats. A longer loop than a driver's may be a recording that is played on
  // purpose.
  looped_ =
      replayed_ && std::any_of(seen_.begin() + 1, seen_.end(), [&](const Seen& old) {
        return old.sketches_before + kBuffersMax >= now.sketches_before && old.sketch.hash == now.sketch.hash;
      });
}

Life Liveness::judge_newest(const Provenance& from) {
  const bool stuck = looped_ || seen_[0].capture - changed_at_ >= kRepeatsMax;
  if (from.count == Count::kOld || (stuck && !from.compressed)) return Life::kDead;
  if (!replayed_ && (from.count == Count::kNew || (from.direct && !from.compressed && has_fresh_noise())))
    return Life::kLive;
  const Life life =
      judge_edges(from.compressed && seconds_ > 0 ? std::max(bits_ / seconds_, 1e-3) : HUGE_VAL);
  return replayed_ ? std::max(life, Life::kOld) : life;
}

void Liveness::remember(const Picture& picture, Instant capture, size_t bytes) {
  const double passed = seen_.empty() ? 0 : std::clamp(to_seconds(capture - seen_[0].capture), 0.0, 1.0);
  const Original original = original_of(picture);
  static_assert(std::tuple_size_v<decltype(original.band_hashes)> == Edges::kBands);
  bits_ = bits_ * std::exp(-passed) + 8.0 * static_cast<double>(bytes) / original.pixels;
  seconds_ = seconds_ * std::exp(-passed) + passed;

  if (seen_.size() == kSeenMax) seen_.pop_back();
  Seen& seen = seen_.emplace_front(
      Seen{.capture = capture, .sketches_before = memory_.added(), .edges = Edges(picture)});
  seen.sketch = sketch_of(original);
  seen.sketch.outline = seen.edges.outline();
  std::ranges::copy(original.band_hashes, seen.band_hashes.begin());
  sway_.add(picture, capture);
  as_fitted_.reset();
  if (picture.original) as_fitted_ = sketch_of(as_original(picture));
}

bool Liveness::has_fresh_noise() const {
  if (seen_.size() == 1 || memory_.has_noise_of(seen_[0].sketch) ||
      (as_fitted_ && memory_.has_noise_of(*as_fitted_)))
    return false;
  return std::all_of(seen_.begin() + 1, seen_.end(),
                     [&](const Seen& old) { return mostly_differ(seen_[0].band_hashes, old.band_hashes); });
}

bool Liveness::shimmers() const {
  return seen_.size() > 1 && !replayed_ && mostly_differ(seen_[0].band_hashes, seen_[1].band_hashes);
}

// From the nearest of the recent pictures, or of the older ones, blended with whichever of them suits best.
double Liveness::distance_from_blends(const Nearest& nearest, bool recent) const {
  const Edges& now = seen_[0].edges;
  std::vector<std::pair<double, size_t>> among;
  for (const auto& [rough, back] : nearest)
    if ((back <= kBuffersMax) == recent) among.emplace_back(now.distance(seen_[back].edges), back);
  double least = HUGE_VAL;
  if (among.empty()) return least;
  const Edges& best = seen_[std::ranges::min(among).second].edges;
  for (const auto& [alone, back] : among) least = std::min(least, now.distance(best, seen_[back].edges));
  return least;
}

// How like it is to pictures of which only the sketches are left.
Liveness::Recall Liveness::recall_newest() {
  const size_t last = std::min(seen_.size() - 1, kBuffersMax);
  std::vector<Edges::Outline> run, recent;
  for (size_t back = 0; back <= std::min(last, kRunMax); ++back) run.push_back(seen_[back].sketch.outline);
  for (size_t back = 0; back <= last; ++back)
    if (back == last || seen_[0].capture - seen_[back].capture >= kNewWithin)
      recent.push_back(seen_[back].sketch.outline);
  const size_t count = seen_.back().sketches_before;
  return {memory_.has_nearer(run, recent, count), memory_.echo(run, recent, count)};
}

// A driver may be shuffling buffers of which only sketches are left. So from the start of a run or of a doubt
// until each could have come again, the last pictures must lie in their order: the older, the less like the
// newest.
bool Liveness::begins_out_of_order() const {
  const size_t since_start = doubted_ > 0 ? std::min<size_t>(doubt_age_, seen_.size()) : seen_.size();
  if (seen_.back().sketches_before == 0 || since_start > kShuffledWithin) return false;
  double farthest = 0;
  for (size_t back = 1; back <= kInOrder && back < seen_.size(); ++back) {
    const double distance = seen_[0].edges.steadied_distance(seen_[back].edges);
    if (distance < (doubted_ > 0 ? 1 : kInOrderShare) * farthest) return true;
    farthest = std::max(farthest, distance);
  }
  return false;
}

// Whether an old picture has been blended into it.
bool Liveness::echoes(const Nearest& nearest) {
  std::vector<const Edges*> recent, old;
  for (size_t back = 1; back <= kEchoBeyond && back < seen_.size(); ++back)
    recent.push_back(&seen_[back].edges);
  for (const auto& [rough, back] : nearest)
    if (back > kEchoBeyond) old.push_back(&seen_[back].edges);
  const auto [echo, everywhere] = seen_[0].edges.echo(recent, old);
  const double rise = echoes_.back() == 0 ? 0 : echo - std::ranges::max(echoes_);
  std::shift_right(echoes_.begin(), echoes_.end(), 1);
  echoes_[0] = echo;
  const bool sudden = seen_.size() > 2 && seen_[0].edges.distance(seen_[1].edges) >
                                              kSuddenShare * seen_[1].edges.distance(seen_[2].edges);
  return echo > kEchoMax || echo + rise / 2 > kEchoAndRiseMax || (sudden && everywhere > kEchoEverywhereMax);
}

// A camera that has been at fault for long is trusted again more slowly.
void Liveness::note_doubt(bool raised, bool kept) {
  doubt_age_ = doubted_ > 0 ? doubt_age_ + 1 : 0;
  if (raised || (kept && doubt_age_ > kBuffersMax))
    doubted_ = kDoubtedAfterJump;
  else
    doubted_ = std::max(doubted_ - 1, kept ? kDoubtedAfterJump / 2 : 0);
}

// One old picture casts no doubt on the next, if that carries on from those before it. It is remembered
// already.
void Liveness::pass_over_stuck_buffer() {
  if (std::exchange(stuck_buffer_, 0) != memory_.added() || seen_.size() < 5) return;
  const double from_before = seen_[0].edges.distance(seen_[2].edges);
  if (from_before > kCarriesOnShare * seen_[2].edges.distance(seen_[4].edges) ||
      from_before >= kLeavesShare * seen_[0].edges.distance(seen_[1].edges))
    return;
  seen_.erase(seen_.begin() + 1);
  std::shift_left(echoes_.begin(), echoes_.end(), 1);
  doubted_ = 0;
}

// Amid a doubt, the pictures before the newest may be old ones, and no guide to where it should change.
bool Liveness::differs_from(size_t back, double bits, double margin) const {
  const size_t lag = doubted_ <= 1 && back + kSparkleLasts < seen_.size() ? kSparkleLasts : 0;
  return seen_[0].edges.differ(seen_[back].edges, {seen_[lag].edges, seen_[back + lag].edges}, bits, margin);
}

bool Liveness::only_sways(double bits) {
  const std::optional<Sway::Pair> pair = sway_.undo(kNewWithin);
  if (!pair) return false;
  const Edges newest(pair->newest), earlier(pair->earlier);
  return !newest.differ(earlier, {newest, earlier}, bits);
}

Life Liveness::judge_edges(double bits) {
  pass_over_stuck_buffer();
  const Seen& now = seen_[0];
  if (now.edges.flat() || now.capture - seen_.back().capture < kNewWithin) moved_at_ = now.capture;
  if (now.edges.flat()) return Life::kUnknown;
  Nearest nearest;
  nearest.reserve(seen_.size());
  for (size_t back = 0; const Seen& old : seen_) {
    if (now.capture - old.capture >= kNewWithin)
      nearest.emplace_back(nearest.empty() ? 0 : now.edges.rough_distance(old.edges), back);
    ++back;
  }
  // So little movement is no measure of what an earlier run's picture may differ by. Nor can so few
  // pictures show disorder, so a run begins in a doubt that its first picture can lift.
  if ((nearest.empty() || seen_.size() <= kInOrder) && seen_.back().sketches_before > 0) {
    doubted_ = std::max(doubted_, 1);
    return Life::kUnknown;
  }
  if (nearest.empty()) return differs_from(seen_.size() - 1, bits) ? Life::kLive : Life::kUnknown;
  const double moved = now.edges.distance(seen_[nearest[0].second].edges);
  const bool busy = moved > kBusyChangePerBit * bits;
  if (nearest.size() > kComparedMax) {
    std::ranges::nth_element(nearest, nearest.begin() + kComparedMax);
    nearest.resize(kComparedMax);
  }
  const bool echoed = echoes(nearest);
  const Recall recall = recall_newest();
  const bool early = now.capture - seen_.back().capture < kRepeatsMax || seen_.size() == kInOrder + 1;
  bool jumped = recall.matches || recall.echo > (early ? kSketchEchoAtStart : kSketchEchoRaisesDoubt) ||
                echoed || begins_out_of_order();
  Life life = Life::kLive;
  for (const auto& [distance, back] : nearest) {
    const Edges& old = seen_[back].edges;
    if (!differs_from(back, bits)) life = std::max(life, back <= kBuffersMax ? Life::kStill : Life::kOld);
    jumped = jumped || now.edges.jump_to(old, seen_[1].edges) ||
             (busy && now.edges.distance(old) < kBusyNearerShare * moved &&
              !differs_from(back, bits, kBusyMargin));
  }
  const double from_old = distance_from_blends(nearest, false);
  const double from_recent = std::min(moved, distance_from_blends(nearest, true));
  const bool nearer = from_old < kKeepsDoubtShare * from_recent;
  if (doubted_ == 0 && life != Life::kLive && jumped && moved_at_ == seen_[1].capture)
    stuck_buffer_ = memory_.added() + 1;
  note_doubt(jumped || from_old < kRaisesDoubtShare * from_recent || (nearer && life == Life::kOld),
             (nearer || recall.echo > kSketchEchoKeepsDoubt) && doubted_ > 0);
  if (life == Life::kLive && only_sways(bits)) life = Life::kStill;
  // One odd picture does not end a stillness that has lasted.
  const bool was_still = now.capture - moved_at_ > kRepeatsMax && moved_at_ < seen_[1].capture;
  if (life != Life::kStill) moved_at_ = now.capture;
  if (was_still) return Life::kStill;
  return doubted_ > 0 ? std::max(life, Life::kOld) : life;
}

}  // namespace sidelink::media
