// A seeded search for a lost entry: random writes under loss, cuts, delays, crashes, disk faults and changes
// of the city, then a healed phase that demands progress. LEDGER_SEEDS="first count" searches further.
#include <gmock/gmock.h>

#include <set>

#include "ledger/city_steps.h"
#include "ledger/model_city.h"
#include "ledger/seeds.h"
#include "ledger/whole_reads.h"
#include "support/known_bug.h"

namespace sidelink::ledger {
namespace {

class Storm {
 public:
  explicit Storm(uint64_t seed)
      : city_(std::array{1, 2, 3, 3, 4, 5, 5, 5, 6, 6, 7, 9}[mix(seed) % 12], seed) {
    listed_ = sites_ = city_.nodes.begin()->second.file->sites();
    city_.loss_percent = std::array{0, 0, 2, 10}[draw(4)];
    city_.duplicate_percent = 5;
    city_.jitter = draw(4) == 0 ? 20ms : 1ms;
  }

  void rage(Duration span) {
    for (const Instant end = city_.now + span; city_.now < end && city_.violations.empty();) {
      step();
      if (draw(8) == 0) strike();
      city_.check_everything();
    }
  }

  void rage_while_retired_relays_die(Duration span) {
    retired_relays_die_ = true;
    rage(span);
    EXPECT_THAT(city_.violations, testing::IsEmpty());
  }

  void rage_after_an_upgrade(Duration span) {
    ASSERT_TRUE(comes_up(city_, 20s));
    for (const SiteId id : sites_) restart_on_a_file_of_format_4(city_, id);
    rage(span);
  }

  // Disks are lost as fast as the promise allows, over links so bad that entries keep only three copies and
  // catching up takes long.
  void grind(Duration span) {
    for (const Instant end = city_.now + span; city_.now < end && city_.violations.empty();) {
      if (draw(4) == 0) at_any_site(&Storm::disturb_links, draw(2) == 0);
      if (draw(8) == 0 && lost_.size() < losses_covered()) crash(any_site(), true);
      step();
      city_.check_everything();
    }
  }

  // Sites get second processes, which take turns with the first, while the others restart and forget.
  // Operators query, and write off sites that are missing.
  void haunt(Duration span) {
    for (const Instant end = city_.now + span; city_.now < end && city_.violations.empty();) {
      if (draw(6) == 0) disturb_links(any_site(), true);
      if (draw(8) == 0) swap_process();
      if (draw(16) == 0) disturb_disk(any_site());
      if (draw(16) == 0) at_any_site(&Storm::crash, draw(2) == 0);
      if (draw(80) == 0) restart_all();
      if (draw(4) == 0)
        city_.query(static_cast<CarId>(draw(16)), Layout(sites_), [&](SiteId) { return draw(4) > 0; });
      step();
      city_.check_everything();
    }
  }

  // A site starts late, files are reopened or put back under their relays, several sites are added at once,
  // and operators write sites off while the city changes.
  void meddle(Duration span) {
    if (const SiteId late = any_site(); draw(2) == 0) {
      city_.stop(late);
      after(4s, [=, this] { ASSERT_TRUE(city_.start(late).has_value()); });
    }
    for (const Instant end = city_.now + span; city_.now < end && city_.violations.empty();) {
      if (draw(12) == 0) disturb_links(any_site(), true);
      if (draw(12) == 0) at_any_site(&Storm::reopen, draw(2) == 0);
      if (const SiteId id = any_site(); draw(12) == 0) snapshots_[id] = node(id).disk;
      if (draw(40) == 0) add_too_many();
      if (draw(20) == 0) change_city();
      if (draw(60) == 0) restart_all();
      step();
      city_.check_everything();
    }
  }

  // Changes of many sites overlap, and homes are replaced as soon as they are missed, among every other
  // fault.
  void upheave(Duration span) {
    ASSERT_TRUE(comes_up(city_, 20s));
    homes_min_ = std::min(sites_.size(), kHomesMax);
    city_.heal_after = 500ms;
    for (const SiteId id : sites_) node(id).replica->set_heal_after(city_.heal_after);
    upend_city();
    for (const Instant end = city_.now + span; city_.now < end && city_.violations.empty();) {
      if (draw(100) == 0) upend_city();
      if (draw(60) == 0) at_any_site(&Storm::disturb_links, draw(2) == 0);
      if (draw(60) == 0) disturb_disk(any_site());
      if (const SiteId id = any_site(); draw(12) == 0) snapshots_[id] = node(id).disk;
      if (draw(20) == 0) at_any_site(&Storm::crash, draw(3) > 0);
      if (draw(100) == 0) at_any_site(&Storm::reopen, draw(2) == 0);
      if (draw(haunted_.empty() ? 400 : 30) == 0) swap_process();
      if (const SiteId id = any_site(); draw(150) == 0 && node(id).replica) {
        city_.stop(id);
        later_.emplace(city_.now + 7s, [=, this] { ASSERT_TRUE(city_.start(id).has_value()); });
      }
      if (draw(4) == 0)
        city_.query(static_cast<CarId>(draw(16)), Layout(listed_), [&](SiteId) { return draw(4) > 0; });
      step();
      city_.check_everything();
    }
  }

  void heal_and_demand_progress() {
    ASSERT_NO_FATAL_FAILURE(heal());
    ASSERT_EQ(doubts(), "");
  }

  std::string doubts() const { return read_doubts(Layout(sites_), {}, city_.ask()).value().warning(); }

  // Says whether the city settles once every fault has ended. Nothing may be missing either way.
  bool calm_down() {
    for (; !later_.empty(); later_.erase(later_.begin())) later_.begin()->second();
    city_.loss_percent = 0;
    const bool has_settled = city_.run_until([&] { return settled(); }, 20s);
    city_.check_everything();
    EXPECT_THAT(city_.violations, testing::IsEmpty());
    return has_settled;
  }

  void heal() {
    ASSERT_TRUE(calm_down()) << city_.describe();
    std::vector<LedgerEntry> everything;
    everything.reserve(city_.submitted.size());
    for (const auto& [key, row] : city_.submitted) everything.push_back(to_entry(row));
    const auto read = [&] { return read_entries(Layout(sites_), {}, city_.ask()).value(); };
    ASSERT_GE(read().size(), city_.acknowledged.size());

    const Ticket ticket = city_.submit(any_site(), everything);
    ASSERT_TRUE(city_.run_until([&] { return city_.saved(ticket); }, 5s));
    ASSERT_EQ(read(), everything);
  }

 private:
  uint64_t draw(uint64_t bound) { return city_.entropy.next() % bound; }
  SiteId any_site() { return sites_[draw(sites_.size())]; }
  // No call has two draws among its arguments, because processors differ in which of them comes first.
  void at_any_site(void (Storm::*fault)(SiteId, bool), bool worse) { (this->*fault)(any_site(), worse); }
  ModelCity::Node& node(SiteId id) { return city_.nodes.at(id); }
  void after(Duration span_max, std::function<void()> action) {
    later_.emplace(city_.now + Duration{draw(span_max.count())}, std::move(action));
  }
  bool settled() {
    return std::ranges::all_of(sites_, [&](SiteId id) {
      const auto& replica = node(id).replica;
      return replica && node(id).file->sites() == listed_ && replica->status().ready() &&
             !replica->status().moving;
    });
  }

  void step() {
    for (int i = 0; i < 3; ++i) write();
    city_.run_for(Duration{draw(60'000)});
    std::erase_if(lost_, [&](SiteId id) {
      return !haunted_.contains(id) && node(id).replica && node(id).replica->status().ready();
    });
    for (; !later_.empty() && later_.begin()->first <= city_.now; later_.erase(later_.begin()))
      later_.begin()->second();
  }

  void write() {
    const SiteId id = any_site();
    if (!node(id).replica) return;
    const int day = 21'000 + static_cast<int>(draw(2));
    const uint64_t stream = draw(4);
    LedgerEntry entry = entry_of(draw(16), 0, 0, stream, day);
    entry.key.site = site(draw(2));
    Row& total = totals_[to_key(entry.key)];
    entry.up = total.up += 1 + draw(1000);
    entry.down = total.down += draw(1000);
    city_.submit(id, {entry});
  }

  void strike() {
    const SiteId id = any_site();
    switch (draw(12)) {
      case 0:
        return disturb_links(id, true);
      case 1:
      case 2:
        return disturb_links(id, false);
      case 3:
        return disturb_disk(id);
      case 4:
        snapshots_[id] = node(id).disk;
        return;
      case 5:
        return change_city();
      case 6:
        if (draw(4) > 0) return;
        for (const SiteId each : sites_) crash(each, false);
        return;
      case 7:
        return crash(id, false);
      default:
        if (draw(3) == 0) crash(any_site(), true);
        return crash(id, true);
    }
  }

  void disturb_links(SiteId from, bool cut) {
    for (const SiteId to : sites_) {
      if (draw(4) == 0) continue;
      city_.links[{from, to}] = {cut, Duration{draw(2'000'000)}};
      after(3s, [=, this] { city_.links[{from, to}] = {}; });
    }
  }

  void disturb_disk(SiteId id) {
    if (!node(id).replica) return;
    node(id).store->set_full(draw(2) == 0);
    node(id).store->set_sync_extra(Duration{draw(500'000)});
    after(2s, [=, this] {
      for (MemoryStore* store : {node(id).store.get(), node(id).frozen.store.get()}) {
        if (store == nullptr) continue;
        store->set_full(false);
        store->set_sync_extra({});
      }
    });
  }

  // How many disks the promise covers now. One that is being retired counts as lost.
  size_t losses_covered() {
    if (homes_min_) return (*homes_min_ - 1) / 2;
    if (settled()) sites_before_ = sites_.size();
    const size_t smaller = std::min(sites_.size(), sites_before_);
    const size_t covered = smaller >= 5 ? 2 : (smaller >= 3 ? 1 : 0);
    return covered > 0 && sites_.size() < sites_before_ ? covered - 1 : covered;
  }

  void crash(SiteId id, bool lose_disk) {
    if (!node(id).replica) return;
    lose_disk &= lost_.size() < losses_covered();
    if (draw(2) == 0) node(id).store->flush();
    city_.stop(id);
    if (lose_disk) {
      lost_.insert(id);
      node(id).disk = draw(2) == 0 ? snapshots_[id] : MemoryDisk{};
    }
    after(draw(3) == 0 ? Duration(2s) : 50ms, [=, this] { ASSERT_TRUE(city_.start(id).has_value()); });
  }

  void reopen(SiteId id, bool put_back) {
    if (!node(id).replica) return;
    if (put_back && lost_.size() < losses_covered()) {
      lost_.insert(id);
      node(id).disk = snapshots_[id];
      node(id).disk.membership.record.held.reset();
    }
    node(id).store->reopen();
    city_.tick(id);
  }

  // The old relays refuse that file, and the new ones are stopped again.
  void add_too_many() {
    if (std::exchange(added_too_many_, true)) return;
    std::vector<SiteId> all = sites_;
    for (size_t more = 2 + draw(8); more > 0; --more) all.push_back(site(1000 + more));
    const Plan layout(all);
    for (const SiteId id : std::span(all).subspan(sites_.size())) {
      city_.nodes[id].file = layout;
      ASSERT_TRUE(city_.start(id).has_value());
      later_.emplace(city_.now + 3s, [=, this] { city_.nodes.erase(id); });
    }
  }

  // A site with two processes counts as one lost disk.
  void swap_process() {
    const SiteId id = haunted_.empty() || draw(4) == 0 ? any_site() : *haunted_.begin();
    if (!node(id).replica || (!lost_.contains(id) && lost_.size() >= losses_covered())) return;
    lost_.insert(id);
    haunted_.insert(id);
    city_.swap_process(id);
  }

  // If a disk may yet be lost, one site stays down, and is written off.
  void restart_all() {
    const SiteId missing = any_site();
    const bool stays_down = node(missing).replica && lost_.size() < losses_covered();
    if (stays_down) {
      city_.stop(missing);
      lost_.insert(missing);
      later_.emplace(city_.now + 3s, [=, this] { ASSERT_TRUE(city_.start(missing).has_value()); });
    }
    for (const SiteId id : sites_) {
      crash(id, draw(4) == 0);
      if (!stays_down) continue;
      after(2s, [=, this] {
        ASSERT_TRUE(!node(id).replica || id == missing || !node(id).file->has(missing) ||
                    node(id).replica->write_off({&missing, 1}).has_value());
      });
    }
  }

  // One site, once all is settled.
  void change_city() {
    if (!lost_.empty() || !settled()) return;
    sites_before_ = sites_.size();
    snapshots_.clear();
    if (sites_.size() > 1 && draw(2) == 0) {
      const SiteId retired = any_site();
      if (retired_relays_die_) city_.stop(retired);
      std::erase(sites_, retired);
    } else {
      sites_.push_back(site(sites_ever_++));
    }
    send_out(sites_);
  }

  // Each relay gets the new file in its own time.
  void send_out(const std::vector<SiteId>& listed) {
    listed_ = listed;
    const Plan file = city_.file_of(listed);
    for (const SiteId id : listed) {
      if (city_.nodes.contains(id)) continue;
      city_.nodes[id].file = file;
      after(1s, [=, this] { ASSERT_TRUE(city_.start(id).has_value()); });
    }
    for (const SiteId id : first_sites(sites_ever_)) {
      after(1s, [=, this] {
        if (node(id).file->city().version > file.city().version) return;
        node(id).file = file;
        for (Replica* replica : {node(id).replica.get(), node(id).frozen.replica.get()})
          ASSERT_TRUE(replica == nullptr || replica->set_plan(file).has_value());
      });
    }
  }

  // Any sites at all, at any time. Retired relays go on running, and faults go on striking them.
  void upend_city() {
    for (size_t more = sites_ever_ < 10 ? draw(4) : 0; more > 0; --more)
      sites_.push_back(site(sites_ever_++));
    std::vector<SiteId> listed = sites_;
    for (size_t fewer = draw(sites_.size()); fewer > 0 && listed.size() > *homes_min_; --fewer) {
      const auto gone = listed.begin() + static_cast<ptrdiff_t>(draw(listed.size()));
      if (city_.nodes.contains(*gone)) listed.erase(gone);
    }
    send_out(listed);
  }

  ModelCity city_;
  std::vector<SiteId> sites_;
  std::vector<SiteId> listed_;       // in the newest file
  std::optional<size_t> homes_min_;  // that any shard has had, in an upheaval
  size_t sites_before_ = city_.nodes.size();
  size_t sites_ever_ = city_.nodes.size();
  bool added_too_many_ = false;
  bool retired_relays_die_ = false;
  std::set<SiteId> lost_;  // disks that were lost, and have not caught up since
  std::set<SiteId> haunted_;
  std::map<SiteId, MemoryDisk> snapshots_;
  std::map<RowKey, Row> totals_;
  std::multimap<Instant, std::function<void()>> later_;
};

void search(uint64_t count, void (Storm::*faults)(Duration), uint64_t first = 1) {
  for_each_seed(
      count,
      [&](uint64_t seed) {
        Storm storm(seed);
        (storm.*faults)(12s);
        storm.heal_and_demand_progress();
      },
      first);
}

TEST(LedgerModel, NothingAcknowledgedIsEverMissingAndAHealedCityMakesProgress) { search(25, &Storm::rage); }
TEST(LedgerModel, TheSameFromSeed26) { search(25, &Storm::rage, 26); }
TEST(LedgerModel, TheSameFromSeed51) { search(25, &Storm::rage, 51); }
TEST(LedgerModel, TheSameFromSeed76) { search(25, &Storm::rage, 76); }

TEST(LedgerModel, TheSameWhenADisplacedHomeLosesItsDisk) {
  Storm storm(4'000'062);
  storm.rage(12s);
  storm.heal_and_demand_progress();
}

TEST(LedgerModel, TheSameWhileDisksAreLostOneAfterAnother) { search(20, &Storm::grind); }

TEST(LedgerModel, TheSameWhenADiskIsLostWhileANewCityBegins) {
  for (const uint64_t seed : {10'000'045, 20'000'015, 20'000'050}) {
    Storm storm(seed);
    storm.grind(6s);
    storm.heal_and_demand_progress();
  }
}

TEST(LedgerModel, TheSameAfterAnUpgrade) { search(15, &Storm::rage_after_an_upgrade); }

TEST(LedgerModel, TheSameWithTwinsQueriesAndMissingSites) { search(60, &Storm::haunt); }

TEST(LedgerModel, TheSameWhileOperatorsMeddle) { search(30, &Storm::meddle); }

TEST(LedgerModel, NothingIsMissingThoughRetiredRelaysDieAtOnce) {
  for_each_seed(20, [](uint64_t seed) { Storm(seed).rage_while_retired_relays_die(12s); });
}

TEST(KnownBugOfRetiring, AHealedCityMakesProgressThoughARetiredRelayDiedAtOnce) {
  size_t stuck = 0;
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    Storm storm(seed);
    storm.rage_while_retired_relays_die(12s);
    if (storm.calm_down()) {
      storm.heal();
    } else {
      ++stuck;
    }
  }
  known_bug([&] { EXPECT_EQ(stuck, 0); });
}

TEST(LedgerModel, TheSameWhileChangesOverlapAndShardsHeal) { search(20, &Storm::upheave); }

// In these, the founders of an epoch lost their disks in turn while it was being decided.
TEST(LedgerModel, DisksThatAreLostWithinTheCoverWhileShardsMoveRaiseNoDoubt) {
  for (const uint64_t seed : {2003, 2050, 2107, 71'001'582, 77'003'127}) {
    Storm storm(seed);
    storm.upheave(12s);
    storm.heal_and_demand_progress();
  }
}

}  // namespace
}  // namespace sidelink::ledger
