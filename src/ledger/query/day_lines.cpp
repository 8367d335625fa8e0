#include "ledger/query/day_lines.h"

#include "ledger/query/bill.h"
#include "ledger/query/packing.h"

namespace sidelink::ledger {
namespace {

// Each line has one number, its car's or its site's, as a step from the last.
SumRows summing_by(bool car) {
  return [car](std::span<const Row> rows) {
    Bytes part;
    ByteWriter out(part);
    uint64_t before = 0;
    for (const BillLine& line : lines_of(rows, {.car = car, .stream = false, .site = !car, .day = false})) {
      const uint64_t number = car ? raw(line.car) : raw(line.site);
      out.put_varint(number - std::exchange(before, number));
      put_figures(out, line);
    }
    return part;
  };
}

}  // namespace

Bytes pack_day(Shard shard, StreamId statement, std::span<const Row> rows) {
  return write_day_file(shard, statement, rows, summing_by(false), summing_by(true));
}

bool is_whole(const Proposal& statement, std::span<const Row> rows) {
  uint64_t weight = 0;
  bool cut_short = false;
  std::set<CarId> without_legs;
  for_each_branch(rows, Level::kStream, [&](std::span<const Row> record) {
    const Section section = record.front().key.section();
    const CarId car = to_entry_key(record.front().key).car;
    cut_short |= record.size() != record.front().up;
    if (section != Section::kStatements) without_legs.erase(car);
    for (const Row& row : record) {
      if (section == Section::kStatements || section == Section::kDetails) weight += weight_of(row);
      if (section == Section::kStatements && !std::ranges::all_of(unpack_statement(row), is_adjustment))
        without_legs.insert(car);
    }
  });
  return weight >= statement.manifest.value_or(Manifest{}).weight &&
         (statement.statement < kFirstKeepingBallot || (!cut_short && without_legs.empty()));
}

bool proves(const DayLabel& label, const Proposal& statement) {
  return label.statement == statement.id() && statement.manifest &&
         label.weight == statement.manifest->weight &&
         label.hash == statement.manifest->hash.value_or(label.hash);
}

}  // namespace sidelink::ledger
