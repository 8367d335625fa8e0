#include "media/codec/horizon_finder.h"

#include <libyuv/scale.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <span>

namespace sidelink::media {
namespace {

constexpr unsigned kPicturesPerLook = 3;

// Every picture is stretched to this. Straight lines stay straight, and still meet at the same point.
constexpr int kWidth = 320;
constexpr int kHeight = 180;
constexpr int kCellWidth = 8;  // of the patches in which one edge is sought
constexpr int kCellHeight = 4;

// An edge must be straight, and neither level like the skyline nor upright like a post.
constexpr float kCoherenceMin = 0.8F;
constexpr float kRunMin = 0.3F;
constexpr float kRunMax = 7;
// Differences of brightness across two pixels. An edge has half its vote at the second.
constexpr float kContrastMin = 2.5F;
constexpr float kContrastHalf = 10;

constexpr int kBinSide = 2;  // pixels of the thumbnail
constexpr int kBinsAcross = kWidth / kBinSide;
constexpr float kReach = 60;  // pixels from an edge at which its vote is halved
constexpr float kFading = 0.65F;
constexpr float kVotesMin = 0.25F;
// A point that only one side of the road votes for is anywhere on that side's line, so it counts for little.
constexpr float kOneSideShare = 0.05F;

// Vehicles, posts and trees stand along a true horizon, whereas a dashboard's lines meet on bare tarmac. A
// row counts in full if one near it has this share of the upright edges of the busiest row.
constexpr float kClutterShare = 0.6F;
constexpr double kBareRowShare = 0.1;

// A point further than this from the rows that are believed needs as many votes from both sides as a road
// with lines gives, which a hoarding in a square does not.
constexpr double kStrayMax = 0.06;
constexpr float kSureVotesMin = 2;

// In finds, of which there are up to ten a second.
constexpr HorizonRows kAnyHorizon{0.15, 0.85};
constexpr double kDoubtWeight = 6;
constexpr double kRememberedWeight = 60;
constexpr double kFindsRemembered = 1800;

// A car that stands, perhaps before a wall, must not forget the road. The change is in mean grey levels.
constexpr int kLooksAtSceneMax = 60;
constexpr int kSceneChangeMin = 4;

// A find with next to no votes from one side may be this far off, and counts for all the rows between.
constexpr double kWeakFindDoubt = 80.0 / 720;
// This share of the finds may lie beyond the rows on each side. All of them may be a little off.
constexpr double kOutlierShare = 0.1;
constexpr double kMargin = 12.0 / 720;
constexpr double kMoveMin = 8.0 / 720;

// Of the last so many sure finds, so many may lie beyond the rows on each side. The band's own margin holds
// one that is beyond them by the leeway.
constexpr size_t kRecentFinds = 30;
constexpr size_t kRecentOutliers = 2;
constexpr double kRecentLeeway = 16.0 / 720;

double squared(double value) { return value * value; }

}  // namespace

HorizonFinder::HorizonFinder(std::optional<HorizonRows> remembered) {
  static_assert(kBinsDown * kBinSide == kHeight);
  add_finds(kAnyHorizon, kDoubtWeight);
  if (remembered)
    add_finds({remembered->top + kMargin, std::max(remembered->top + kMargin, remembered->bottom - kMargin)},
              kRememberedWeight);
  rows_ = remembered.value_or(likely_rows());
}

void HorizonFinder::learn(const Picture& picture) {
  if (count_++ % kPicturesPerLook != 0) return;
  thumbnail_.resize(kWidth * kHeight);
  libyuv::ScalePlane(picture.row(0, 0), picture.width(), picture.width(), picture.height(), thumbnail_.data(),
                     kWidth, kWidth, kHeight, libyuv::kFilterBilinear);
  const auto change = [](uint8_t a, uint8_t b) { return std::abs(a - b); };
  if (scene_.empty() || std::transform_reduce(scene_.begin(), scene_.end(), thumbnail_.begin(), 0,
                                              std::plus{}, change) > kSceneChangeMin * kWidth * kHeight) {
    scene_ = thumbnail_;
    looks_at_scene_ = 0;
  }
  if (looks_at_scene_ == kLooksAtSceneMax) return;
  ++looks_at_scene_;
  find_edges();
  vote();
  const std::optional<Find> found = best_point();
  if (!found) return;
  last_ = found->point;
  for (double& weight : finds_) weight *= 1 - 1 / kFindsRemembered;
  const double doubt = (1 - found->sureness) * kWeakFindDoubt;
  add_finds({last_->y - doubt, last_->y + doubt}, 1);
  if (found->sureness >= 1) recent_.push_back(last_->y);
  if (recent_.size() > kRecentFinds) recent_.pop_front();
  const HorizonRows likely = likely_rows();
  if (std::max(std::abs(likely.top - rows_.top), std::abs(likely.bottom - rows_.bottom)) > kMoveMin)
    rows_ = likely;
}

void HorizonFinder::add_finds(HorizonRows rows, double weight) {
  const auto bin = [](double row) { return std::clamp(static_cast<int>(row * kBinsDown), 0, kBinsDown - 1); };
  for (int each = bin(rows.top); each <= bin(rows.bottom); ++each)
    finds_[each] += weight / (bin(rows.bottom) - bin(rows.top) + 1);
}

double HorizonFinder::quantile(double share) const {
  double left = share * std::reduce(finds_.begin(), finds_.end());
  int bin = 0;
  for (; bin + 1 < kBinsDown && left > finds_[bin]; ++bin) left -= finds_[bin];
  return (bin + 0.5) / kBinsDown;
}

HorizonRows HorizonFinder::likely_rows() const {
  const HorizonRows usual{quantile(kOutlierShare) - kMargin, quantile(1 - kOutlierShare) + kMargin};
  if (recent_.size() <= kRecentOutliers) return usual;
  std::vector<double> rows(recent_.begin(), recent_.end());
  std::ranges::sort(rows);
  return {std::min(usual.top, rows[kRecentOutliers] + kRecentLeeway),
          std::max(usual.bottom, rows.rbegin()[kRecentOutliers] - kRecentLeeway)};
}

// Each cell's direction comes from its structure tensor, over Scharr's gradients.
void HorizonFinder::find_edges() {
  constexpr float kScale = 16 * 16 * kCellWidth * kCellHeight;
  edges_.clear();
  uprights_.assign(kHeight / kCellHeight, 0);
  for (int top = 1; top + kCellHeight < kHeight; top += kCellHeight) {
    for (int left = 1; left + kCellWidth < kWidth; left += kCellWidth) {
      int xx = 0;
      int yy = 0;
      int xy = 0;
      for (int y = top; y < top + kCellHeight; ++y) {
        const uint8_t* row = &thumbnail_[y * kWidth + left];
        const uint8_t* up = row - kWidth;
        const uint8_t* down = row + kWidth;
        for (int x = 0; x < kCellWidth; ++x) {
          const auto dx = static_cast<int16_t>(3 * (up[x + 1] - up[x - 1] + down[x + 1] - down[x - 1]) +
                                               10 * (row[x + 1] - row[x - 1]));
          const auto dy = static_cast<int16_t>(3 * (down[x - 1] - up[x - 1] + down[x + 1] - up[x + 1]) +
                                               10 * (down[x] - up[x]));
          xx += dx * dx;
          yy += dy * dy;
          xy += dx * dy;
        }
      }
      // Slanting edges do not count, or at night the lane lines would draw the horizon down to themselves.
      uprights_[top / kCellHeight] += std::sqrt(static_cast<float>(std::max(0, xx - std::abs(xy))));
      const auto energy = static_cast<float>(xx + yy);
      if (energy < kScale * kContrastMin * kContrastMin || xy == 0) continue;
      const auto level = static_cast<float>(yy - xx);
      const float slant = 2 * static_cast<float>(xy);
      const float directed = std::sqrt(level * level + slant * slant);
      const float run = (level + directed) / slant;
      const float straightness = (directed / energy - kCoherenceMin) / (1 - kCoherenceMin);
      if (straightness <= 0 || std::abs(run) < kRunMin || std::abs(run) > kRunMax) continue;
      const float contrast = std::sqrt(energy / kScale);
      edges_.push_back({left + kCellWidth / 2.0F, top + kCellHeight / 2.0F, run,
                        straightness * contrast / (contrast + kContrastHalf)});
    }
  }
}

void HorizonFinder::vote() {
  for (std::vector<float>* votes : {&from_left_, &from_right_}) {
    votes->resize(kBinsAcross * kBinsDown);
    for (float& count : *votes) count = count < 1e-6F ? 0 : count * kFading;
  }
  for (const Edge& edge : edges_) {
    std::vector<float>& votes = edge.run > 0 ? from_left_ : from_right_;
    const float length = std::sqrt(1 + edge.run * edge.run);  // for each row
    const float rise = 1 / length;                            // for each pixel along the line
    for (float along = kCellWidth / 2.0F;; along += kBinSide) {
      const float x = edge.x + along * rise * edge.run;
      const float y = edge.y - along * rise;
      if (x < 0 || x >= kWidth || y < 0) break;
      votes[static_cast<int>(y) / kBinSide * kBinsAcross + static_cast<int>(x) / kBinSide] +=
          edge.weight * kReach / (kReach + along);
    }
  }
}

std::optional<HorizonFinder::Find> HorizonFinder::best_point() const {
  const auto around = [](const std::vector<float>& votes, int at) {
    const auto row = [&](int middle) { return votes[middle - 1] + votes[middle] + votes[middle + 1]; };
    return (row(at - kBinsAcross) + 2 * row(at) + row(at + kBinsAcross)) / 12;
  };
  std::optional<Find> best;
  double best_score = kVotesMin;
  const float busiest = std::max(1.0F, std::ranges::max(uprights_));
  for (int y = 1; y + 1 < kBinsDown; ++y) {
    const size_t row = std::clamp<size_t>(y * kBinSide / kCellHeight, 1, uprights_.size() - 3);
    const float clutter =
        std::min(1.0F, std::ranges::max(std::span(uprights_).subspan(row - 1, 4)) / busiest / kClutterShare);
    const double plausible = std::lerp(kBareRowShare, 1.0, squared(clutter));
    for (int x = 1; x + 1 < kBinsAcross; ++x) {
      const int at = y * kBinsAcross + x;
      if (from_left_[at] + from_right_[at] < best_score) continue;
      const float left = around(from_left_, at);
      const float right = around(from_right_, at);
      const Horizon point{(x + 0.5) / kBinsAcross, (y + 0.5) / kBinsDown};
      const bool strays = point.y < rows_.top - kStrayMax || point.y > rows_.bottom + kStrayMax;
      if (strays && std::sqrt(left * right) < kSureVotesMin) continue;
      // A camera that looks forward has the road near its middle, and the road moves little between looks.
      const Horizon expected = last_.value_or(Horizon{});
      const double surprise =
          squared(point.x - 0.5) + squared(point.y - 0.5) +
          std::min(0.1, squared(point.x - expected.x) + 4 * squared(point.y - expected.y));
      const double score =
          plausible * (std::sqrt(left * right) + kOneSideShare * (left + right)) / (1 + 6 * surprise);
      if (score <= best_score) continue;
      best_score = score;
      best = {point, std::min(1.0F, std::sqrt(left * right) / kSureVotesMin)};
    }
  }
  return best;
}

}  // namespace sidelink::media
