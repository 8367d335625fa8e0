#include "ledger/query/packing.h"

#include "ledger/query/bill.h"
#include "ledger/rows/legs.h"

namespace sidelink::ledger {
namespace {

std::vector<Bytes> to_payloads(std::span<const Row> entries) {
  std::vector<Bytes> payloads;
  while (!entries.empty()) {
    const size_t count = rows_fitting(entries, kRowPayloadBytesMax);
    ByteWriter out(payloads.emplace_back());
    put_rows(out, entries.first(count));
    entries = entries.subspan(count);
  }
  return payloads;
}

std::vector<Bytes> to_payloads(std::span<const BillLine> lines) {
  std::vector<Bytes> payloads;
  Bytes packed;
  for (BillLine line : lines) {
    line.open = 0;
    packed.clear();
    ByteWriter out(packed);
    out.put_varint(raw(line.site));
    out.put_varint(raw(line.stream));
    put_figures(out, line);
    if (payloads.empty() || payloads.back().size() + packed.size() > kRowPayloadBytesMax)
      payloads.emplace_back();
    ByteWriter(payloads.back()).put_bytes(packed);
  }
  return payloads;
}

std::vector<Bytes> to_payloads(ByteView bytes) {
  std::vector<Bytes> payloads;
  for (ByteReader in(bytes); in.remaining() > 0;) {
    const ByteView part = in.get_bytes(std::min(in.remaining(), kRowPayloadBytesMax));
    payloads.emplace_back(part.begin(), part.end());
  }
  return payloads;
}

}  // namespace

void Adjustments::add(Adjustments more) {
  std::ranges::move(more.lines, std::back_inserter(lines));
  std::ranges::move(more.entries, std::back_inserter(entries));
}

std::vector<Row> pack(CarId car, StreamId id, std::span<const Row> entries, Adjustments late) {
  std::vector<Row> rows;
  const auto add = [&](Section section, std::vector<Bytes> payloads) {
    for (size_t i = 0; i < payloads.size(); ++i) {
      rows.push_back({.key = to_key({.car = car, .stream = id, .writer = WriterId{i}}, section),
                      .up = payloads.size(),
                      .payload = std::move(payloads[i])});
    }
  };
  late.add({lines_of(entries, {.stream = false})});
  add(Section::kStatements, to_payloads(late.lines));
  add(Section::kDetails, to_payloads(late.entries));
  if (!entries.empty()) add(Section::kLegs, to_payloads(pack_legs(entries)));
  return rows;
}

std::vector<BillLine> unpack_statement(const Row& row) {
  const CarId car = to_entry_key(row.key).car;
  std::vector<BillLine> lines;
  for (ByteReader in(row.payload); in.remaining() > 0;) {
    BillLine& line = lines.emplace_back(BillLine{.car = car, .day = row.key.day()});
    line.site = static_cast<SiteId>(in.get_varint());
    line.stream = StreamId{in.get_varint()};
    get_figures(in, line);
  }
  return lines;
}

std::vector<Row> unpack_entries(std::span<const Row> packed) {
  std::vector<Row> entries;
  for_each_branch(packed, Level::kStream, [&](std::span<const Row> rows) {
    const Row& first = rows.front();
    Bytes legs;
    for (const Row& row : rows) {
      ByteReader in(row.payload);
      if (first.key.section() == Section::kLegs) {
        ByteWriter(legs).put_bytes(row.payload);
      } else if (first.key.section() != Section::kStatements) {
        std::ranges::move(get_rows(in), std::back_inserter(entries));
      }
    }
    // A home that is still copying them may have only some.
    if (rows.size() == first.up) std::ranges::move(unpack_legs(first.key, legs), std::back_inserter(entries));
  });
  normalize(entries);
  return entries;
}

}  // namespace sidelink::ledger
