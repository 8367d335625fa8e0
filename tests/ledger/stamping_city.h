// A city of five homes, and operators' machines that stamp it.
#pragma once

#include "ledger/billing/stamps_seen.h"
#include "ledger/city_steps.h"
#include "ledger/closing_city.h"
#include "ledger/query/sections.h"
#include "support/scratch_folder.h"

namespace sidelink::ledger {

inline constexpr int kUndated = -20'000;

class Stamps : public Closing {
 protected:
  using Disks = std::map<SiteId, MemoryDisk>;
  using Rows = decltype(MemoryDisk::totals);

  // Whether that machine doubts the car's bill. It stamps the shard if no stamp is missing.
  bool doubts(int first = 0, int last = 99, const char* machine = "ours") {
    StampsSeen seen = StampsSeen::load(folder_ / machine).value();
    const StampsSeen::Look look = seen.look(layout_, kShard, city_.ask()).value();
    EXPECT_TRUE(seen.note(layout_, look, city_.ask()) && seen.save());
    return look.doubts(day(first), day(last)) ||
           !read_doubts(layout_, {day(first), day(last), kCar}, city_.ask()).value().losses.empty();
  }
  void name_the_day(int last) {
    StampsSeen seen = StampsSeen::load(folder_ / "ours").value();
    ASSERT_TRUE(seen.stamp(layout_, seen.look(layout_, kShard, city_.ask()).value(), city_.ask()) &&
                seen.save());
    ASSERT_TRUE(name_last_day(layout_, kShard, day(last), {}, city_.ask()));
  }
  void close_now(int number) {
    ASSERT_TRUE(close_days(layout_, kShard, std::array{day(number)}, city_.entropy, city_.ask()).value());
  }
  Disks snapshot() {
    Disks disks;
    for (const auto& [id, node] : city_.nodes) disks[id] = node.disk;
    return disks;
  }
  void start_on(Disks disks) {
    city_.acknowledged.clear();
    for (const SiteId id : first_sites(5)) city_.stop(id);
    city_.run_for(1s);
    city_.links.clear();
    for (auto& [id, node] : city_.nodes) node.disk = disks[id];
    for (const SiteId id : first_sites(5)) ASSERT_TRUE(city_.start(id));
  }
  // The site is down from now on. Its disk has all that the others had.
  MemoryDisk take_out(SiteId id) {
    city_.run_for(45s);
    MemoryDisk disk = city_.nodes[id].disk;
    city_.stop(id);
    return disk;
  }
  void restart_all_with(SiteId id, const MemoryDisk& disk) {
    Disks mixed = snapshot();
    mixed[id] = disk;
    put_back(mixed);
  }
  Rows backup() {
    std::vector<Row> rows;
    EXPECT_TRUE(read_sections(layout_, {}, city_.ask(), append_to(rows)));
    Rows all;
    for (const Row& row : rows) merge(all.try_emplace(row.key, row).first->second, row);
    return all;
  }
  // As if a release before 0.7.0 had closed the days.
  void forget_what_closers_found() {
    Disks disks = snapshot();
    for (auto& [id, disk] : disks)
      erase_if(disk.totals, [](const auto& row) {
        return row.first.section() == Section::kLosses && is_plausible(row.first.day());
      });
    put_back(disks);
  }
  Rows rows_without_stamps() {
    Rows rows = city_.nodes[layout_.homes(kShard)[kShard % 5]].disk.totals;
    erase_if(rows, [](const auto& row) { return is_stamp(row.first); });
    return rows;
  }
  void put_back(Disks disks) {
    start_on(std::move(disks));
    ASSERT_TRUE(comes_up(city_, 10s));
  }
  int draw(size_t bound) { return static_cast<int>(city_.entropy.next() % bound); }

  const ScratchFolder folder_;
};

struct KnownBugOfStamps : Stamps {};

}  // namespace sidelink::ledger
