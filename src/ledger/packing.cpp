#include "ledger/packing.h"

#include "base/seal.h"
#include "ledger/bill.h"
#include "ledger/tallies.h"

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

}  // namespace

void Unpacked::add(Unpacked more) {
  std::ranges::move(more.lines, std::back_inserter(lines));
  for (const auto rows : {&Unpacked::passing, &Unpacked::lasting, &Unpacked::tallies})
    std::ranges::move(more.*rows, std::back_inserter(this->*rows));
}

void Unpacked::add_own_day(std::span<const Row> entries) {
  Unpacked own{.tallies = tallies_at_close(entries)};
  Bill by_site({.stream = false});
  for (const Row& entry : entries) {
    if (is_seal(to_entry_key(entry.key))) continue;
    by_site.add(entry);
    (stands_for(own.tallies, entry) ? own.passing : own.lasting).push_back(entry);
  }
  own.lines = by_site.take();
  add(std::move(own));
}

std::vector<Row> pack(CarId car, StreamId id, const Unpacked& day) {
  std::vector<Row> rows;
  const auto add = [&](Section section, std::vector<Bytes> payloads) {
    // The sweeper finds a statement that lost by its passing details, so each has a row of them.
    if (section == Section::kDetails && payloads.empty()) payloads.emplace_back();
    for (size_t i = 0; i < payloads.size(); ++i) {
      rows.push_back({.key = to_key({.car = car, .stream = id, .writer = WriterId{i}}, section),
                      .up = payloads.size(),
                      .payload = std::move(payloads[i])});
    }
  };
  add(Section::kStatements, to_payloads(day.lines));
  add(Section::kDetails, to_payloads(day.passing));
  add(Section::kLastingDetails, to_payloads(day.lasting));
  add(Section::kTallies, to_payloads(day.tallies));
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

std::vector<Row> unpack_entries(const Row& row) {
  ByteReader in(row.payload);
  return get_rows(in);
}

}  // namespace sidelink::ledger
