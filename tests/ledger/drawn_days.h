// Statements of drawn cars, as rows and as files.
#pragma once

#include <random>

#include "ledger/query/day_lines.h"
#include "ledger/query/packing.h"

namespace sidelink::ledger {

inline constexpr Shard kDrawnShard = 5;

inline std::vector<CarId> cars_of_the_drawn_shard(size_t count) {
  std::vector<CarId> cars;
  for (uint32_t car = 1; cars.size() < count; ++car) {
    if (shard_of(CarId{car}) == kDrawnShard) cars.push_back(CarId{car});
  }
  return cars;
}

// One car in five is parked, and one in seven has an adjustment.
struct DrawnDay {
  DrawnDay(Day day, uint64_t seed, size_t cars) : proposal{day, kFirstKeepingBallot + (seed << 32) + 1} {
    std::mt19937_64 dice(seed);
    const auto draw_entries = [&](CarId car, Day on, uint64_t count) {
      std::vector<Row> entries;
      while (entries.size() < count) {
        const EntryKey key{car, make_stream_id(on, dice()), static_cast<SiteId>(dice() % 4),
                           dice() % 2 == 0 ? Side::kCar : Side::kRelay, WriterId{dice()}};
        entries.push_back(to_row({key, 1 + dice() % 100'000, dice() % 100'000, {.due = dice() % 3}}));
      }
      normalize(entries);
      return entries;
    };
    for (const CarId car : cars_of_the_drawn_shard(cars)) {
      Adjustments late;
      if (dice() % 7 == 0) late.entries = draw_entries(car, day - kOneDay, 2);
      for (const Row& entry : late.entries)
        late.lines.push_back(
            {car, to_entry_key(entry.key).stream, {}, day, {entry.up}, {}, {}, 0, 0, 0, entry.up});
      const std::vector<Row> own = draw_entries(car, day, dice() % 5 == 0 ? 0 : 1 + dice() % 60);
      std::ranges::move(pack(car, proposal.id(), own, late), std::back_inserter(rows));
    }
    normalize(rows);
    file = pack_day(kDrawnShard, proposal.id(), rows);
    label = DayFile::view(file).value().label();
    proposal.manifest = {.weight = label.weight, .basis = 1, .hash = label.hash};
  }

  Row ballot(CloseStage stage = CloseStage::kDecided) const {
    return ballot_row(kDrawnShard, proposal.statement, stage, proposal);
  }

  Proposal proposal;
  std::vector<Row> rows;
  Bytes file;
  DayLabel label;
};

}  // namespace sidelink::ledger
