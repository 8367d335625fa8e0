#include "ledger/packing.h"

#include "ledger/bill.h"
#include "ledger/tallies.h"

namespace sidelink::ledger {
namespace {

constexpr SiteId kLasting{1};  // in the keys of lasting details, where others have zero

std::vector<Row> to_rows(CarId car, StreamId id, Section section, std::vector<Bytes> payloads,
                         SiteId kind = {}) {
  std::vector<Row> rows(payloads.size());
  for (size_t i = 0; i < rows.size(); ++i) {
    rows[i] = {.key = to_key({.car = car, .stream = id, .site = kind, .writer = WriterId{i}}, section),
               .up = rows.size(),
               .payload = std::move(payloads[i])};
  }
  return rows;
}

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

}  // namespace

std::vector<Row> pack_statement(CarId car, StreamId id, std::span<const BillLine> lines) {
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
  return to_rows(car, id, Section::kStatements, std::move(payloads));
}

std::vector<Row> pack_details(CarId car, StreamId id, std::span<const Row> entries, const ClosedDays& days) {
  std::vector<Row> passing;
  std::vector<Row> lasting;
  for (const Row& entry : entries)
    (has_tally(entry) && days.keeps_tallies(entry.key.day()) ? passing : lasting).push_back(entry);
  std::vector<Row> rows = to_rows(car, id, Section::kDetails, to_payloads(passing));
  std::ranges::move(to_rows(car, id, Section::kDetails, to_payloads(lasting), kLasting),
                    std::back_inserter(rows));
  return rows;
}

std::vector<Row> pack_tallies(CarId car, StreamId id, std::span<const Row> tallies) {
  return to_rows(car, id, Section::kTallies, to_payloads(tallies));
}

KeyRange passing_details(CarId car, StreamId id) {
  return {to_key({.car = car, .stream = id}, Section::kDetails),
          to_key({.car = car, .stream = id, .writer = WriterId{UINT64_MAX}}, Section::kDetails)};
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

std::vector<Row> unpack_entries(const Row& row) {
  ByteReader in(row.payload);
  return get_rows(in);
}

}  // namespace sidelink::ledger
