// Steps that the tests of replicas take on a ModelCity.
#pragma once

#include <gtest/gtest.h>

#include "ledger/model_city.h"
#include "ledger/whole_reads.h"

namespace sidelink::ledger {

inline bool comes_up(ModelCity& city, Duration span = 1s) {
  return city.run_until([&] { return city.all_ready(); }, span);
}

inline bool saves(ModelCity& city, SiteId at, std::vector<LedgerEntry> entries, Duration span = 1s) {
  const Ticket ticket = city.submit(at, std::move(entries));
  return city.run_until([&] { return city.saved(ticket); }, span);
}

inline std::vector<LedgerEntry> many_entries(uint32_t count) {
  std::vector<LedgerEntry> entries;
  entries.reserve(count);
  for (uint32_t i = 0; i < count; ++i)
    entries.push_back(entry_of(i % 500, 100 + i, 7, i, 21'000 + static_cast<int>(i % 3)));
  return entries;
}

inline void restart_empty(ModelCity& city, SiteId id) {
  city.stop(id);
  city.nodes[id].disk = {};
  ASSERT_TRUE(city.start(id).has_value());
}

inline void restart_on_a_file_of_format_4(ModelCity& city, SiteId id) {
  city.stop(id);
  city.nodes[id].disk.membership.record = {.held = ~ShardSet()};
  ASSERT_TRUE(city.start(id).has_value());
}

// In a city of five.
inline void lose_every_disk_and_restore(ModelCity& city, const decltype(MemoryDisk::totals)& backup) {
  city.acknowledged.clear();
  for (const SiteId id : first_sites(5)) city.stop(id);
  city.run_for(1s);
  for (auto& [id, node] : city.nodes) node.disk = {.totals = backup};
  for (const SiteId id : first_sites(5)) ASSERT_TRUE(city.start(id));
  ASSERT_TRUE(comes_up(city, 5s));
}

inline void cut_off(ModelCity& city, SiteId id, bool cut) {
  for (const auto& [other, node] : city.nodes)
    city.links[{id, other}].cut = city.links[{other, id}].cut = cut;
}

inline Result<size_t> count_entries(const ModelCity& city, const std::vector<SiteId>& sites) {
  return read_entries(Layout(sites), {}, city.ask()).map([](const auto& entries) { return entries.size(); });
}

// It starts those of the sites that are down. Retired relays that run get the file too.
inline void give_file(ModelCity& city, const std::vector<SiteId>& sites) {
  const Plan file = city.file_of(sites);
  for (const SiteId id : sites) city.nodes[id];
  for (auto& [id, node] : city.nodes) {
    node.file = file;
    if (node.replica) {
      ASSERT_TRUE(node.replica->set_plan(file));
    } else {
      ASSERT_TRUE(std::ranges::count(sites, id) == 0 || city.start(id));
    }
  }
}

inline bool settles(ModelCity& city, Duration span = 15s) {
  return city.run_until([&] { return city.settled(); }, span);
}

}  // namespace sidelink::ledger
