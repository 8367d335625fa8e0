// Draws fresh drives, lets the product choose a camera in each, and judges that from the true positions.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <map>

#include "base/parallel.h"
#include "corners/ideal_lane.h"
#include "lab/streets/trials.h"
#include "quantile.h"

namespace {

using namespace sidelink;
using namespace sidelink::lab;

struct Options {
  uint64_t seed = 1;
  size_t drives = 10'000;
  size_t threads = 8;
  std::string gnss;
  bool dead_ends = false;
  bool no_approach = false;
  bool following = false;
  bool ideal = false;
  bool causes = false;
};

template <typename Judge>
auto judge_all(const Options& options, const Judge& judge) {
  std::vector<decltype(judge(0))> verdicts(options.drives);
  SIDELINK_ASSERT(for_each_index(options.drives, options.threads, [&](size_t index) {
    verdicts[index] = judge(options.seed + index);
    return Result<>();
  }));
  return verdicts;
}

void report_corners(const Options& options, size_t kind) {
  CornerSpec spec{
      .approach_enrolled = !options.no_approach, .gnss = kGnssKinds.at(kind), .corner_at_s = kDrawnCornerAt};
  if (options.dead_ends) spec.cameras = {Role::kDeadEnd, Role::kRoadsideAtDeadEnd};
  const auto verdicts = judge_all(options, [&](uint64_t seed) {
    const Drive drive = draw_corner(seed, spec);
    return std::tuple(seed, kLayoutNames[raw(drive.layout)], judge_corner(drive));
  });
  std::map<std::string, std::vector<uint64_t>> causes;
  std::array<int, 6> counts{};
  auto& [due, in_time, wrong, astray, broken, mislabelled] = counts;
  for (const auto& [seed, layout, verdict] : verdicts) {
    const auto count = [&, at = seed, where = layout](int& counter, bool holds, const std::string& cause) {
      counter += holds;
      if (holds) causes[fmt::format("{} ({})", cause, where)].push_back(at);
    };
    int late = 0;
    due += verdict.due;
    in_time += verdict.due && verdict.in_time;
    count(late, verdict.due && !verdict.in_time,
          fmt::format("late, {}: {}", verdict.due_role, verdict.doubt));
    count(wrong, !verdict.wrong.empty(), fmt::format("wrong, {}", verdict.wrong));
    count(astray, verdict.astray_s > 1, "astray");
    count(broken, verdict.broken, "broken");
    count(mislabelled, verdict.mislabelled_at != kNever, "mislabelled");
  }
  fmt::print("{:10} {} due, {:.1f}% in time; {} wrong, {} astray for over 1 s, {} broken, {} mislabelled\n",
             kGnssNames[kind], due, 100.0 * in_time / std::max(due, 1), wrong, astray, broken, mislabelled);
  if (!options.causes) return;
  for (const auto& [cause, seeds] : causes)
    fmt::print("{:6} {}, as in seed {}\n", seeds.size(), cause, seeds.front());
}

void report_following(const Options& options, size_t kind, bool bend) {
  const Gnss& gnss = kGnssKinds.at(kind);
  const auto verdicts =
      judge_all(options, [&](uint64_t seed) { return judge_following(draw_following(seed, gnss, bend), 0); });
  std::vector<double> waits;
  waits.reserve(verdicts.size());
  for (const FollowingVerdict& each : verdicts) waits.push_back(each.picked_s.value_or(INFINITY));
  const auto quick = std::ranges::count_if(waits, [](double wait) { return wait <= 3.05; });
  fmt::print("{:10} {:8} picked within 3 s: {:.1f}%, median {:.1f} s, p95 {:.1f} s; {} wrong, {} dropped\n",
             kGnssNames[kind], bend ? "bend" : "straight",
             100.0 * static_cast<double>(quick) / static_cast<double>(waits.size()), quantile(waits, 0.5),
             quantile(waits, 0.95), std::ranges::count(verdicts, true, &FollowingVerdict::wrong),
             std::ranges::count(verdicts, true, &FollowingVerdict::dropped));
}

// It picks the nearest car whose offset is within a bound.
void report_ideal(const Options& options, size_t kind, double from_s) {
  const auto drives = judge_all(options, [&](uint64_t seed) {
    return ideal_offsets(draw_following(seed, kGnssKinds.at(kind), false), from_s);
  });
  for (int centimetres = 100; centimetres <= 170; centimetres += 10) {
    int right = 0;
    int wrong = 0;
    for (const auto& cars : drives) {
      const auto pick = std::ranges::find_if(
          cars, [&](const auto& car) { return 100 * std::abs(car.second) < centimetres; });
      if (pick != cars.end()) ++(pick->first == 1 ? right : wrong);
    }
    fmt::print("{:10} ideal, with fixes from {:3} s, within {} cm: {:.1f}% picked, {} wrong\n",
               kGnssNames[kind], from_s, centimetres, 100.0 * right / static_cast<double>(drives.size()),
               wrong);
  }
}

}  // namespace

int main(int argc, char** argv) try {
  Options options;
  CLI::App app("Judges the choice of a camera on made-up drives");
  app.add_option("--seed", options.seed, "That of the first drive");
  app.add_option("--drives", options.drives, "For each kind of GNSS receiver")
      ->check(CLI::Range(1, 10'000'000));
  app.add_option("--threads", options.threads)->check(CLI::Range(1, 256));
  app.add_option("--gnss", options.gnss, "Only this kind")
      ->check(CLI::IsMember({"corrected", "ordinary", "scattered", "rough"}));
  app.add_flag("--dead-ends", options.dead_ends,
               "Give each drive only a car and a roadside camera on streets that end short of ours");
  app.add_flag("--no-approach", options.no_approach, "Enrol roadside cameras without their approach");
  app.add_flag("--following", options.following, "Judge the car ahead, and not the corner");
  app.add_flag("--ideal", options.ideal, "With --following: also what an ideal test of the lane would pick");
  app.add_flag("--causes", options.causes, "List each kind of failure, with a seed");
  CLI11_PARSE(app, argc, argv);
  for (size_t kind = 0; kind < kGnssKinds.size(); ++kind) {
    if (!options.gnss.empty() && options.gnss != kGnssNames[kind]) continue;
    if (!options.following) report_corners(options, kind);
    for (const bool bend : {false, true})
      if (options.following) report_following(options, kind, bend);
    for (const double from_s : {0, -3, -25})
      if (options.following && options.ideal) report_ideal(options, kind, from_s);
  }
  return 0;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 2;
}
