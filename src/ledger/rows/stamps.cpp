#include "ledger/rows/stamps.h"

#include "base/time.h"

namespace sidelink::ledger {
namespace {

constexpr std::chrono::sys_days kDayOfStamps{std::chrono::days(1)};
constexpr size_t kStampBytesMax = 14;

// The mark's tag is the first name, and the row's `down` the last. A beginning has neither.
RowKey key_of(Shard shard, const Mark& mark) { return with_mark(stamp_key(shard, kBeginnings), mark); }

}  // namespace

RowKey stamp_key(Shard shard, uint32_t name) {
  return car_day_key(shard, Section::kLosses, kDayOfStamps, CarId{name});
}

uint32_t stamp_name(const RowKey& key) { return raw(to_entry_key(key).car); }

bool is_stamp(const RowKey& key) { return key.section() == Section::kLosses && key.day() == kDayOfStamps; }

RowKey beginning_key(Shard shard, uint64_t id) { return key_of(shard, {.serial = id}); }

bool is_beginning(const RowKey& key) { return is_stamp(key) && stamp_name(key) == kBeginnings; }

std::vector<Row> start_rows(const RowKey& beginning, SiteId home, std::span<const Row> found, bool begins) {
  std::vector<Row> rows;
  const auto add_row = [&](uint32_t name_first) {
    rows.push_back(
        {key_of(beginning.shard(), {raw(home), mark_of(beginning).serial, name_first}), 1, UINT32_MAX});
  };
  add_row(0);
  for (const Row& stamp : found) {
    if (stamp.key == beginning) return {};
    if (is_beginning(stamp.key)) continue;
    const uint32_t name = stamp_name(stamp.key);
    if (rows.back().payload.size() + kStampBytesMax > kRowPayloadBytesMax) {
      rows.back().down = name - 1;
      add_row(name);
    }
    ByteWriter out(rows.back().payload);
    out.put(name);
    out.put_varint(stamp.up);
  }
  return begins && rows.front().payload.empty() ? std::vector<Row>{{beginning, 1}} : rows;
}

ColdStart::ColdStart(const Row& row) {
  const Mark mark = mark_of(row.key);
  id = mark.serial;
  if (row.down == 0) return;
  home = SiteId{mark.number};
  name_first = mark.tag;
  name_last = static_cast<uint32_t>(row.down);
  for (ByteReader in(row.payload); in.ok() && in.remaining() > 0;) {
    const auto name = in.get<uint32_t>();
    found[name] = in.get_varint();
  }
}

bool ColdStart::lacked(uint32_t name, uint64_t count) const {
  return name_first <= name && name <= name_last && (!found.contains(name) || found.at(name) < count);
}

}  // namespace sidelink::ledger
