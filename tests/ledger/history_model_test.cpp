// A seeded search through a fleet's history. Its sites change while newcomers are late or have bad disks,
// retired relays die early, numbers are used again, whole machines go back to any earlier time with their
// city files, and operators read with old ones. LEDGER_SEEDS="first count" searches further.
#include <gmock/gmock.h>

#include "ledger/city_steps.h"
#include "ledger/seeds.h"

namespace sidelink::ledger {
namespace {

constexpr Duration kListenFor = 1500ms;  // as the relay's process does
constexpr size_t kNumbers = 8;

class History {
 public:
  explicit History(uint64_t seed) : city_(1 + mix(seed) % 6, seed) {
    files_.push_back(*city_.nodes.begin()->second.file);
    EXPECT_TRUE(comes_up(city_, 5s));
    city_.heal_after = 4s;
    for (const SiteId id : sites()) node(id).replica->set_heal_after(city_.heal_after);
  }

  void go_through_a_change() {
    for (const auto step : {&History::take_snapshots, &History::cut_the_power, &History::change_sites,
                            &History::stop_retired_relays, &History::put_machines_back}) {
      if (testing::Test::HasFailure()) return;
      (this->*step)();
      expect_whole();
    }
  }

 private:
  struct Machine {
    MemoryDisk disk;
    Plan file;
  };

  uint64_t draw(uint64_t bound) { return city_.entropy.next() % bound; }
  const std::vector<SiteId>& sites() const { return files_.back().sites(); }
  SiteId any_of(const std::vector<SiteId>& some) { return some[draw(some.size())]; }
  ModelCity::Node& node(SiteId id) { return city_.nodes.at(id); }

  void start(SiteId id) {
    ASSERT_TRUE(city_.start(id));
    node(id).replica->listen_until(city_.now + kListenFor);
  }

  void install(SiteId id) {
    node(id).file = files_.back();
    ASSERT_TRUE(!node(id).replica || node(id).replica->set_plan(files_.back()));
  }

  void drive(Duration span) {
    for (const Instant end = city_.now + span; city_.now < end && city_.violations.empty();) {
      if (const SiteId id = any_of(sites()); node(id).replica)
        city_.submit(id, {entry_of(draw(16), ++bytes_)});
      city_.run_for(Duration{draw(200'000)});
      const auto car = static_cast<CarId>(draw(16));
      city_.query(car, files_[draw(files_.size())], [](SiteId) { return true; });
      city_.check_everything();
    }
  }

  void expect_whole() {
    for (int seconds = 0; seconds < 120 && !city_.settled() && city_.violations.empty(); ++seconds) drive(1s);
    ASSERT_THAT(city_.violations, testing::IsEmpty());
    ASSERT_TRUE(city_.settled()) << city_.describe();
    ASSERT_TRUE(saves(city_, any_of(sites()), {entry_of(0, ++bytes_)}, 3s));
    ASSERT_EQ(read_doubts(files_.back(), {}, city_.ask()).map(&Doubts::warning).value_or("no answer"), "");
  }

  void take_snapshots() {
    drive(1s);
    for (const SiteId id : sites()) snapshots_[id].push_back({node(id).disk, *node(id).file});
  }

  void cut_the_power() {
    if (draw(2) == 0) return;
    for (const SiteId id : sites()) start(id);
    drive(4s);
  }

  // The fleet never shrinks, so that it keeps its cover. A number that is used again names a new machine.
  std::vector<SiteId> list_other_sites() {
    std::vector<SiteId> listed = sites();
    std::vector<SiteId> added;
    for (const SiteId id : first_sites(kNumbers)) {
      if (std::ranges::count(listed, id) == 0 && draw(3) == 0) added.push_back(id);
    }
    for (size_t fewer = draw(added.size() + 1); fewer > 0 && !listed.empty(); --fewer)
      std::erase(listed, any_of(listed));
    listed.insert(listed.end(), added.begin(), added.end());
    files_.push_back(city_.file_of(listed));
    for (const SiteId id : added) {
      city_.nodes[id].disk = {};
      snapshots_.erase(id);
    }
    return added;
  }

  void change_sites() {
    const std::vector<SiteId> before = sites();
    const std::vector<SiteId> added = list_other_sites();
    for (const auto& [id, each] : city_.nodes) install(id);
    if (added.empty()) return;
    const SiteId doomed = any_of(before);
    const bool dies = before.size() >= 3 && std::ranges::count(sites(), doomed) == 0 && draw(2) == 0;
    if (dies) city_.stop(doomed);
    const SiteId troubled = any_of(added);
    const bool late = draw(3) == 0;
    for (const SiteId id : added) {
      if (id != troubled || !late) start(id);
    }
    drive(Duration{draw(4'000'000)});
    if (!late) draw(2) == 0 ? node(troubled).store->set_full(true) : node(troubled).store->set_sync_extra(1h);
    drive(Duration{draw(12'000'000)});
    start(troubled);
    if (dies && draw(2) == 0) restart_without(doomed);
    drive(3s);
  }

  // A retired relay that died early may still have shards, and then needs an operator's word.
  void restart_without(SiteId dead) {
    for (const auto& [id, each] : city_.nodes) {
      if (each.replica) start(id);
    }
    for (int seconds = 0; seconds < 10; ++seconds) {
      drive(1s);
      for (const auto& [id, each] : city_.nodes)
        ASSERT_TRUE(!each.replica || each.replica->write_off(std::array{dead, kNonePutBack}));
    }
  }

  void stop_retired_relays() {
    for (const SiteId id : files_.back().retired()) city_.stop(id);
  }

  // As many as the fleet covers. The worst is that the oldest go back furthest, and together.
  void put_machines_back() {
    const bool worst = draw(2) == 0;
    std::vector<SiteId> by_age = sites();
    std::ranges::stable_sort(by_age, std::greater{}, [&](SiteId id) { return snapshots_[id].size(); });
    std::set<SiteId> lost;
    for (size_t i = 0; i < (std::min(sites().size(), kHomesMax) - 1) / 2; ++i)
      lost.insert(worst ? by_age[i] : any_of(sites()));
    drive(3s);
    for (const SiteId id : lost) {
      city_.stop(id);
      const std::vector<Machine>& old = snapshots_[id];
      const Machine machine = old.empty() ? Machine{{}, files_.back()} : old[worst ? 0 : draw(old.size())];
      node(id).disk = machine.disk;
      node(id).file = machine.file;
      start(id);
    }
    drive(Duration{draw(6'000'000)});
    for (const SiteId id : lost) install(id);
  }

  ModelCity city_;
  std::vector<Plan> files_;
  std::map<SiteId, std::vector<Machine>> snapshots_;
  uint64_t bytes_ = 0;
};

TEST(LedgerModel, NothingIsMissingOrInDoubtThroughAFleetsHistory) {
  for_each_seed(4, [](uint64_t seed) {
    History history(seed);
    for (int changes = 0; changes < 3; ++changes) history.go_through_a_change();
  });
}

}  // namespace
}  // namespace sidelink::ledger
