// A busy relay through half an hour in which some shards have no majority. Its cars change site every 3 s, so
// each of them begins new entries that often. LEDGER_CARS sets their number.
#include <gmock/gmock.h>

#include "ledger/model_city.h"
#include "ledger/relay/outbox.h"
#include "ledger/whole_reads.h"

namespace sidelink::ledger {
namespace {

constexpr size_t kSites = 9;
constexpr size_t kSitesCut = 4;  // the last ones
constexpr Duration kStep = 5ms;
constexpr int64_t kStepsPerSecond = 1s / kStep;
constexpr uint64_t kHandoffEvery = 3;  // seconds
constexpr size_t kHeaderBytes = 56;    // IP, UDP and the backhaul's seal

class BusyRelay {
 public:
  explicit BusyRelay(uint32_t cars) : cars_(cars) {
    for (size_t i = 0; i < kSites; ++i) {
      stores_[i].emplace(disks_[i]);
      replicas_[i] = Replica::start(site(i), Plan(layout_.sites()), *stores_[i], entropy_).value();
    }
    outbox_.emplace(*replicas_[0], std::vector<Row>{});
  }

  // Gives the bytes a second that the busy relay sent and received.
  double run(Duration span, bool driving = true) {
    bytes_ = 0;
    for (const Instant end = now_ + span; now_ < end; now_ += kStep) {
      if (driving) drive();
      step();
    }
    return static_cast<double>(bytes_) / to_seconds(span);
  }

  bool has_majority(CarId car) const {
    const auto homes = layout_.homes(shard_of(car));
    return static_cast<size_t>(std::ranges::count_if(homes, [&](SiteId home) { return !is_cut(home); })) >=
           layout_.majority(0);
  }

  uint64_t relay_bytes_in_ledger() const {
    const AskSite ask = [&](SiteId home, const Question& question) {
      return replicas_[raw(home)]->answer(question);
    };
    const std::vector<LedgerEntry> entries = read_entries(layout_, {}, ask).value();
    uint64_t bytes = 0;
    for (const LedgerEntry& entry : entries) bytes += entry.key.side == Side::kRelay ? entry.up : 0;
    return bytes;
  }

  size_t entries_waiting() const { return outbox_->entries_waiting(); }

  bool cut = false;
  uint64_t relay_bytes_counted = 0;
  struct Report {
    Instant made;
    Shard shard = 0;
    EpochNumber epoch = 0;
  };
  std::map<Ticket, Report> reports_open;  // of shards that have a majority
  Duration report_wait_max{};
  Duration moving_report_wait_max{};  // of those whose shard was healed meanwhile

 private:
  EpochNumber epoch_of(Shard shard) const { return replicas_[0]->layout().epoch(shard).number; }
  bool is_cut(SiteId id) const { return cut && raw(id) >= kSites - kSitesCut; }

  // Once a second, the relay enters its count of each car, and each car reports its own.
  void drive() {
    const uint64_t second = now_.time_since_epoch() / 1s;
    for (uint32_t car = now_.time_since_epoch() / kStep % kStepsPerSecond; car < cars_;
         car += kStepsPerSecond) {
      const uint64_t visit = (second + car) / kHandoffEvery;
      relay_bytes_counted += 1000;
      LedgerEntry entry = entry_of(car, totals_[{car, visit}] += 1000, 0, visit);
      outbox_->submit({++ticket_, {entry}}, now_);
      const Shard shard = shard_of(entry.key.car);
      if (has_majority(entry.key.car)) reports_open[ticket_] = {now_, shard, epoch_of(shard)};
      entry.key.side = Side::kRelay;
      outbox_->submit({0, {entry}}, now_);
    }
  }

  void step() {
    outbox_->tick(now_);
    for (size_t i = 0; i < kSites; ++i) {
      do replicas_[i]->tick(now_);
      while (replicas_[i]->next_wakeup() <= now_);
      for (const auto& [to, bytes] : replicas_[i]->take_messages()) {
        const bool passes = is_cut(site(i)) == is_cut(to);
        if (i == 0 || (to == site(0) && passes)) bytes_ += bytes.size() + kHeaderBytes;
        if (passes) replicas_[raw(to)]->receive(site(i), bytes, now_);
      }
    }
    for (const Ticket ticket : outbox_->take_saved()) {
      const auto report = reports_open.extract(ticket);
      if (!report) continue;
      const auto [made, shard, epoch] = report.mapped();
      Duration& wait_max = epoch == epoch_of(shard) ? report_wait_max : moving_report_wait_max;
      wait_max = std::max(wait_max, now_ - made);
    }
  }

  uint32_t cars_;
  Layout layout_{first_sites(kSites)};
  SeededEntropy entropy_{1};
  std::array<MemoryDisk, kSites> disks_;
  std::array<std::optional<MemoryStore>, kSites> stores_;
  std::array<std::unique_ptr<Replica>, kSites> replicas_;
  std::optional<Outbox> outbox_;
  absl::btree_map<std::pair<uint32_t, uint64_t>, uint64_t> totals_;
  Instant now_;
  Ticket ticket_ = 0;
  size_t bytes_ = 0;
};

void check_outage(uint32_t cars) {
  BusyRelay relay(cars);
  relay.run(1s, false);
  const double usual = relay.run(30s);
  relay.run(1s, false);
  const Duration usual_wait = std::exchange(relay.report_wait_max, {});

  relay.cut = true;
  double worst = 0;
  for (int i = 0; i < 180; ++i) worst = std::max(worst, relay.run(10s));
  relay.run(1s, false);
  const size_t waiting = relay.entries_waiting();
  EXPECT_GT(waiting, cars * 100);
  EXPECT_LE(worst, 3 * usual);
  EXPECT_THAT(relay.reports_open, testing::IsEmpty());
  EXPECT_LE(relay.report_wait_max, usual_wait + 20ms);
  EXPECT_LE(relay.moving_report_wait_max, usual_wait + 150ms);

  relay.cut = false;
  double healing = 0;
  int seconds = 0;
  for (; relay.entries_waiting() > cars && seconds < 300; seconds += 10)
    healing = std::max(healing, relay.run(10s));
  relay.run(1s, false);
  EXPECT_EQ(relay.relay_bytes_in_ledger(), relay.relay_bytes_counted);
  fmt::print(
      "{} cars: {:.0f} B/s as usual, {:.2f} times that in the outage's worst 10 s; then {} entries were "
      "saved within {} s, at {:.1f} times\n",
      cars, usual, worst / usual, waiting, seconds, healing / usual);
}

TEST(LongOutage, CostsLittleTrafficSparesOtherShardsAndLosesNothing) {
  const char* cars = std::getenv("LEDGER_CARS");
  check_outage(cars == nullptr ? 100 : std::stoi(cars));
}

TEST(LongOutage, TheSameAtAQuietSite) { check_outage(8); }

TEST(Healing, NoReportWaitsLongerWhileItsShardMoves) {
  BusyRelay relay(100);
  relay.run(1s, false);
  relay.run(30s);
  relay.run(1s, false);
  const Duration usual_wait = relay.report_wait_max;
  relay.cut = true;
  relay.run(kHealAfter + 2min);
  EXPECT_GT(relay.moving_report_wait_max, 0ms);
  EXPECT_LE(to_ms(relay.moving_report_wait_max), to_ms(usual_wait + 20ms));
}

}  // namespace
}  // namespace sidelink::ledger
