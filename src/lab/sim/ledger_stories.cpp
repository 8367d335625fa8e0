#include "lab/sim/ledger_stories.h"

#include <algorithm>

#include "lab/scenario/draw.h"

namespace sidelink::lab::sim {
namespace {

class LedgerStories {
 public:
  LedgerStories(Scenario& scenario, double trouble_s)
      : scenario_(scenario), dice_(Dice(scenario.seed).of("ledger stories")), trouble_s_(trouble_s) {}

  void draw(std::span<const SiteId> fragile) {
    if (scenario_.city.sites > 1 && chance(0.03)) draw_long_partition();
    if (scenario_.city.sites > 1 && chance(0.1)) draw_restart_of_all_but_some();
    if (!fragile.empty() && chance(0.25)) draw_second_process(fragile[next().below(fragile.size())]);
    if (!fragile.empty() && chance(0.1)) draw_vote_of_a_lost_disk(fragile[next().below(fragile.size())]);
  }

 private:
  Dice next() { return dice_[drawn_++]; }
  bool chance(double share) { return next().chance(share); }
  double between(double low, double high) { return next().within({low, high}); }

  Event& add(Fault fault, std::vector<SiteId> sites, double from_s, double until_s) {
    const auto in_trouble = [&](double seconds, double margin_s) {
      return from_ms(std::round(1e3 * std::min(seconds, trouble_s_ - margin_s)));
    };
    return scenario_.events.emplace_back(Event{.fault = fault,
                                               .at = in_trouble(from_s, 0.01),
                                               .until = in_trouble(std::max(until_s, from_s + 0.01), 0),
                                               .sites = std::move(sites)});
  }

  // That many of the city's sites, and all the rest.
  std::pair<std::vector<SiteId>, std::vector<SiteId>> split(size_t count) {
    std::vector<SiteId> some, rest;
    for (size_t site = 0; site < scenario_.city.sites; ++site) {
      const bool taken = next().below(scenario_.city.sites - site) < count - some.size();
      (taken ? some : rest).push_back(static_cast<SiteId>(site));
    }
    return {some, rest};
  }

  Event& partition(std::vector<SiteId> side, std::vector<SiteId> other_side, double from_s, double until_s) {
    Event& cut = add(Fault::kCut, std::move(side), from_s, until_s);
    cut.from = CutFrom::kListed;
    cut.from_sites = std::move(other_side);
    return cut;
  }

  // Longer than a relay waits for any vote.
  void draw_long_partition() {
    const double from_s = between(0.2, trouble_s_);
    const double more_s = std::round(between(12, 45));
    trouble_s_ += more_s;
    scenario_.duration_s += more_s;
    auto [side, rest] = split(1 + next().below(scenario_.city.sites / 2));
    partition(std::move(side), std::move(rest), from_s, trouble_s_);
  }

  void draw_restart_of_all_but_some() {
    const double at_s = between(0.5, trouble_s_ - 1);
    const double back_s = at_s + between(0.05, 1);
    const DiskFate disk = chance(0.5) ? DiskFate::kKept : DiskFate::kPowerLoss;
    auto [late, early] = split(scenario_.city.sites > 2 && chance(0.3) ? 2 : 1);
    add(Fault::kKill, std::move(early), at_s, back_s).disk = disk;
    add(Fault::kKill, std::move(late), at_s, back_s + between(1, 6)).disk = disk;
  }

  // The old process is most dangerous if it wakes among homes that missed its successor's writes, or that
  // have restarted since they met it.
  void draw_second_process(SiteId site) {
    const double at_s = between(0.2, trouble_s_ - 2);
    const double until_s = std::min(at_s + between(0.5, 5), trouble_s_ - 0.5);
    add(chance(0.3) ? Fault::kTwin : Fault::kReplace, {site}, at_s, until_s);
    if (chance(0.8)) {
      auto [behind, ahead] = split(scenario_.city.sites / 2);
      std::erase(behind, site);
      if (chance(0.5)) std::erase(ahead, site);
      const double from_s = at_s + between(-0.1, 0.5);
      if (!behind.empty() && !ahead.empty())
        partition(std::move(behind), std::move(ahead), from_s, until_s + between(0.1, 2));
    }
    if (chance(0.3)) {
      std::vector<SiteId> restarted = split(1 + next().below(scenario_.city.sites)).first;
      std::erase(restarted, site);
      const double from_s = between(at_s, until_s);
      if (!restarted.empty()) add(Fault::kKill, std::move(restarted), from_s, from_s + between(0.01, 0.5));
    }
  }

  // A busy relay cannot store its writes, and they reach only one home, which loses its disk and catches up.
  // Just enough others then get them late, and the first hears no newer totals that would hide what it lacks.
  void draw_vote_of_a_lost_disk(SiteId voter) {
    const SiteId acceptor = scenario_.groups.front().sites.front();
    if (voter == acceptor) return;
    const double at_s = between(0.5, std::max(0.5, trouble_s_ - 3));
    const double lost_s = at_s + between(0.5, 1);
    const double released_s = lost_s + between(0.1, 0.3);
    const double until_s = released_s + 2;
    std::vector<SiteId> late, never;
    for (const SiteId site : split(0).second) {
      if (site != voter && site != acceptor)
        (late.size() < scenario_.city.sites / 2 ? late : never).push_back(site);
    }
    const auto cut = [&](std::vector<SiteId> sites, double from_s, double to_s) -> Event& {
      Event& event = partition({acceptor}, std::move(sites), from_s, to_s);
      event.one_way = true;
      return event;
    };
    add(Fault::kFullDisk, {acceptor}, at_s, until_s);
    cut(late, at_s, released_s).held = true;
    if (!never.empty()) cut(never, at_s, until_s);
    add(Fault::kKill, {voter}, lost_s, lost_s).disk = DiskFate::kEmpty;
    cut({voter}, released_s, until_s);
  }

  Scenario& scenario_;
  Dice dice_;
  uint64_t drawn_ = 0;
  double trouble_s_;
};

}  // namespace

void add_ledger_stories(Scenario& scenario, double trouble_s, std::span<const SiteId> fragile) {
  LedgerStories(scenario, trouble_s).draw(fragile);
}

}  // namespace sidelink::lab::sim
