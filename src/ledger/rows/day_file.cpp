#include "ledger/rows/day_file.h"

#include "base/quota.h"

namespace sidelink::ledger {
namespace {

constexpr std::string_view kMagic = "sidelink day";
constexpr uint32_t kVersion = 1;
constexpr size_t kMarkOffset = kMagic.size() + sizeof kVersion;
constexpr size_t kCheckOffset =
    kMarkOffset + sizeof(wire::PublicKey) + sizeof(uint32_t) + sizeof(wire::Digest);
constexpr size_t kCarsInAPage = 256;
constexpr uint64_t kReadBytesUsual = 64 << 10;

using ShortHash = std::array<uint8_t, 16>;
constexpr size_t kFrontBytes = kCheckOffset + sizeof(ShortHash);

ShortHash short_hash(ByteView bytes) {
  return ByteReader(wire::sha256(bytes)).get_array<sizeof(ShortHash)>();
}

Result<Bytes> copy_of(ByteView file, uint64_t offset, uint64_t count) {
  const ByteView part = file.subspan(offset, count);
  return Bytes(part.begin(), part.end());
}

CarId car_of(const RowKey& key) { return to_entry_key(key).car; }

void put_part(ByteWriter& out, ByteView part) {
  out.put_varint(part.size());
  if (!part.empty()) out.put_bytes(short_hash(part));
}

// Takes from the front of `rows` those of cars up to that one.
std::span<const Row> take_up_to(std::span<const Row>& rows, CarId car) {
  const size_t count =
      std::ranges::partition_point(rows, [&](const Row& row) { return car_of(row.key) <= car; }) -
      rows.begin();
  return std::exchange(rows, rows.subspan(count)).first(count);
}

// The parts that follow the sites, as they grow.
struct Parts {
  std::array<std::span<const Row>, kPackedSections.size()> left;
  Bytes totals;
  Bytes indexes;
  std::array<Bytes, kPackedSections.size()> records;

  void add_page(StreamId statement, std::span<const CarId> cars, const SumRows& by_car, ByteWriter& head) {
    std::span<const Row> stated = left.front();
    const Bytes page_totals = by_car(take_up_to(stated, cars.back()));
    Bytes index;
    ByteWriter index_out(index);
    std::array<size_t, kPackedSections.size()> record_bytes{};
    CarId car_before = cars.front();
    for (const CarId car : cars) {
      index_out.put_varint(raw(car) - raw(std::exchange(car_before, car)));
      for (size_t i = 0; i < kPackedSections.size(); ++i) {
        const size_t begin = records[i].size();
        ByteWriter out(records[i]);
        RowKey before = record_of(kPackedSections[i], statement, car).first;
        for (const Row& row : take_up_to(left[i], car)) put_row(out, row, std::exchange(before, row.key));
        put_part(index_out, ByteView(records[i]).subspan(begin));
        record_bytes[i] += records[i].size() - begin;
      }
    }
    head.put(cars.front());
    put_part(head, page_totals);
    put_part(head, index);
    for (const size_t bytes : record_bytes) head.put_varint(bytes);
    ByteWriter(totals).put_bytes(page_totals);
    ByteWriter(indexes).put_bytes(index);
  }
};

void count_in(DayLabel& label, const Row& row) {
  const Section section = row.key.section();
  label.digests.at(std::ranges::find(kPackedSections, section) - kPackedSections.begin()) ^= digest(row);
  if (section == Section::kStatements || section == Section::kDetails) label.weight += weight_of(row);
}

void put_contents(ByteWriter& out, const DayLabel& label) {
  out.put(label.shard);
  out.put(label.statement);
  out.put_varint(label.weight);
  for (const uint64_t digest : label.digests) out.put(digest);
}

void get_contents(ByteReader& in, DayLabel& label) {
  label.shard = in.get<Shard>();
  label.statement = in.get<StreamId>();
  label.weight = in.get_varint();
  for (uint64_t& digest : label.digests) digest = in.get<uint64_t>();
}

}  // namespace

std::array<KeyRange, kPackedSections.size()> packed_ranges(Shard shard, Day day) {
  std::array<KeyRange, kPackedSections.size()> ranges;
  std::ranges::transform(kPackedSections, ranges.begin(), [&](Section section) {
    return branch(car_day_key(shard, section, day), Level::kDay);
  });
  return ranges;
}

void put_label(ByteWriter& out, const DayLabel& label) {
  put_contents(out, label);
  out.put_bytes(label.hash);
  out.put_varint(label.bytes);
}

DayLabel get_label(ByteReader& in) {
  DayLabel label;
  get_contents(in, label);
  label.hash = in.get_array<sizeof label.hash>();
  label.bytes = in.get_varint();
  return label;
}

Bytes write_day_file(Shard shard, StreamId statement, std::span<const Row> rows, const SumRows& by_site,
                     const SumRows& by_car) {
  DayLabel label{shard, statement};
  std::vector<CarId> cars;
  for (const Row& row : rows) {
    SIDELINK_ASSERT(row.key.shard() == shard &&
                    record_of(row.key.section(), statement, car_of(row.key)).holds(row.key));
    count_in(label, row);
    if (cars.empty() || cars.back() != car_of(row.key)) cars.push_back(car_of(row.key));
  }
  std::ranges::sort(cars);
  cars.erase(std::unique(cars.begin(), cars.end()), cars.end());
  Parts parts;
  for (size_t i = 0; i < kPackedSections.size(); ++i)
    parts.left[i] = std::ranges::equal_range(rows, kPackedSections[i], {},
                                             [](const Row& row) { return row.key.section(); });

  Bytes head;
  ByteWriter head_out(head);
  put_contents(head_out, label);
  const Bytes sites = by_site(parts.left.front());
  put_part(head_out, sites);
  for (size_t i = 0; i < cars.size(); i += kCarsInAPage)
    parts.add_page(statement, std::span(cars).subspan(i, std::min(kCarsInAPage, cars.size() - i)), by_car,
                   head_out);

  Bytes file;
  ByteWriter out(file);
  out.put_bytes(bytes_of(kMagic));
  out.put(kVersion);
  out.put_bytes(wire::PublicKey{});
  out.put(static_cast<uint32_t>(head.size()));
  out.put_bytes(wire::sha256(head));
  out.put_bytes(short_hash(file));
  for (const ByteView part : std::initializer_list<ByteView>{head, sites, parts.totals, parts.indexes})
    out.put_bytes(part);
  for (const Bytes& records : parts.records) out.put_bytes(records);
  return file;
}

void mark_day_file(Bytes& file, const FleetMark& fleet) {
  std::ranges::copy(fleet.value_or(wire::PublicKey{}), file.begin() + kMarkOffset);
  std::ranges::copy(short_hash(ByteView(file).first(kCheckOffset)), file.begin() + kCheckOffset);
}

Result<DayFile> DayFile::of(Bytes file) {
  const auto kept = std::make_shared<const Bytes>(std::move(file));
  return open([kept](uint64_t offset, uint64_t count) { return copy_of(*kept, offset, count); },
              kept->size());
}

Result<DayFile> DayFile::view(ByteView file) {
  return open([file](uint64_t offset, uint64_t count) { return copy_of(file, offset, count); }, file.size());
}

Result<DayFile> DayFile::open(Read read, uint64_t bytes) {
  DayFile file;
  file.read_ = std::move(read);
  file.label_.bytes = bytes;
  const Result<Bytes> front = file.read(0, kFrontBytes);
  if (!front) return fail(front.error());
  if (front->size() < kFrontBytes) return fail("it is cut short, at {} bytes", bytes);
  ByteReader in(*front);
  if (!std::ranges::equal(in.get_bytes(kMagic.size()), bytes_of(kMagic)))
    return fail("it is not the file of a closed day");
  const auto version = in.get<uint32_t>();
  if (const auto mark = in.get_array<sizeof(wire::PublicKey)>(); mark != wire::PublicKey{})
    file.fleet_ = mark;
  const auto head_bytes = in.get<uint32_t>();
  file.label_.hash = in.get_array<sizeof(wire::Digest)>();
  if (in.get_array<sizeof(ShortHash)>() != short_hash(ByteView(*front).first(kCheckOffset)))
    return fail("it is altered, in its front");
  if (version != kVersion)
    return fail("its format is version {}, and this release reads version {}", version, kVersion);
  const Result<Bytes> head = file.read(kFrontBytes, head_bytes);
  if (!head) return fail(head.error());
  if (head->size() < head_bytes) return fail("it is cut short, at {} bytes", bytes);
  if (wire::sha256(*head) != file.label_.hash) return fail("it is altered, in its head");
  return file.parse_head(*head, kFrontBytes + head_bytes).map([&] { return std::move(file); });
}

Result<> DayFile::parse_head(ByteView head, uint64_t offset) {
  ByteReader in(head);
  const auto get_part = [&] {
    Part part{.bytes = in.get_varint()};
    if (part.bytes > 0) part.hash = in.get_array<sizeof part.hash>();
    return part;
  };
  get_contents(in, label_);
  sites_ = get_part();
  while (in.remaining() > 0) {
    CarPage page{in.get<CarId>(), get_part(), get_part()};
    for (Part& records : page.records) records.bytes = in.get_varint();
    if (!pages_.empty() && page.first <= pages_.back().first) in.reject();
    pages_.push_back(page);
  }
  const auto place = [&](Part& part) {
    if (part.bytes > UINT32_MAX) in.reject();
    part.offset = std::exchange(offset, offset + part.bytes);
  };
  place(sites_);
  for (CarPage& page : pages_) place(page.totals);
  for (CarPage& page : pages_) place(page.index);
  for (size_t i = 0; i < kPackedSections.size(); ++i) {
    for (CarPage& page : pages_) place(page.records[i]);
  }
  if (!in.finished()) return fail("its head is malformed");
  if (label_.bytes < offset) return fail("it is cut short, at {} of {} bytes", label_.bytes, offset);
  if (label_.bytes > offset) return fail("it has {} bytes after its end", label_.bytes - offset);
  return {};
}

Result<Bytes> DayFile::read(uint64_t offset, uint64_t count) const {
  give_way();
  offset = std::min(offset, label_.bytes);
  count = std::min(count, label_.bytes - offset);
  return read_(offset, count).and_then([&](Bytes bytes) -> Result<Bytes> {
    if (bytes.size() != count) return fail("it is cut short, at {} bytes", offset + bytes.size());
    return bytes;
  });
}

Result<Bytes> DayFile::checked(const Part& part, const char* what) const {
  if (part.bytes == 0) return Bytes();
  Result<Bytes> bytes = read(part.offset, part.bytes);
  if (bytes && short_hash(*bytes) != part.hash) return fail("it is altered, in its {}", what);
  return bytes;
}

std::span<const DayFile::CarPage> DayFile::pages_of(CarId first, CarId last) const {
  auto begin = std::ranges::upper_bound(pages_, first, {}, &CarPage::first);
  if (begin != pages_.begin()) --begin;
  return {begin, std::ranges::upper_bound(begin, pages_.end(), last, {}, &CarPage::first)};
}

Result<> DayFile::totals(CarId first, CarId last, const std::function<void(ByteView)>& visit) const {
  for (const CarPage& page : pages_of(first, last)) {
    if (Result<> read = checked(page.totals, "totals").map(visit); !read) return read;
  }
  return {};
}

Result<std::vector<DayFile::Record>> DayFile::records_of(const CarPage& page, size_t section, CarId first,
                                                         CarId last) const {
  std::vector<Record> records;
  const Part& all = page.records[section];
  if (all.bytes == 0) return records;
  const Result<Bytes> index = checked(page.index, "index");
  if (!index) return fail(index.error());
  ByteReader in(*index);
  uint64_t offset = all.offset;
  for (uint64_t car = raw(page.first); in.remaining() > 0;) {
    car += in.get_varint();
    for (size_t i = 0; i < kPackedSections.size(); ++i) {
      Part part{offset, in.get_varint()};
      if (part.bytes == 0) continue;
      part.hash = in.get_array<sizeof part.hash>();
      if (i != section) continue;
      if (part.bytes > all.bytes) in.reject();
      offset += part.bytes;
      if (raw(first) <= car && car <= raw(last)) records.push_back({static_cast<CarId>(car), part});
    }
  }
  if (!in.finished() || offset != all.offset + all.bytes) return fail("its index is malformed");
  return records;
}

// Says whether to go on.
Result<bool> DayFile::scan_records(std::span<const Record> records, Section section,
                                   const std::function<bool(Row&)>& visit) const {
  Bytes buffer;
  ByteReader buffered(buffer);
  for (const auto& [car, part] : records) {
    if (buffered.remaining() < part.bytes) {
      const uint64_t to_the_end = records.back().part.offset + records.back().part.bytes - part.offset;
      Result<Bytes> more = read(part.offset, std::clamp(kReadBytesUsual, part.bytes, to_the_end));
      if (!more) return fail(more.error());
      buffered = ByteReader(buffer = std::move(*more));
    }
    const ByteView record = buffered.get_bytes(part.bytes);
    if (short_hash(record) != part.hash) return fail("it is altered, in the rows of car {}", raw(car));
    const KeyRange keys = record_of(section, label_.statement, car);
    ByteReader in(record);
    for (RowKey before = keys.first; in.remaining() > 0;) {
      Row row = get_row(in, before);
      if (!in.ok() || !keys.holds(row.key) || row.key.shard() != label_.shard)
        return fail("the rows of car {} are malformed", raw(car));
      before = row.key;
      if (!visit(row)) return false;
    }
  }
  return true;
}

Result<> DayFile::scan(const KeyRange& range, const std::function<bool(Row&)>& visit) const {
  const auto visit_within = [&](Row& row) { return !range.holds(row.key) || visit(row); };
  const auto days = packed_ranges(label_.shard, label_.day());
  for (size_t i = 0; i < kPackedSections.size(); ++i) {
    const KeyRange part{std::max(range.first, days[i].first), std::min(range.last, days[i].last)};
    if (part.last < part.first) continue;
    for (const CarPage& page : pages_of(car_of(part.first), car_of(part.last))) {
      const Result<bool> going = records_of(page, i, car_of(part.first), car_of(part.last))
                                     .and_then([&](const std::vector<Record>& records) {
                                       return scan_records(records, kPackedSections[i], visit_within);
                                     });
      if (!going || !*going) return going.map([](bool) {});
    }
  }
  return {};
}

Result<std::vector<Row>> DayFile::rows() const {
  std::vector<Row> all;
  const auto keep = [&](Row& row) {
    all.push_back(std::move(row));
    return true;
  };
  return scan(all_keys(), keep).map([&] { return std::move(all); });
}

Result<> DayFile::check() const {
  DayLabel found{label_.shard, label_.statement, label_.hash, label_.bytes};
  std::optional<RowKey> before;
  bool ascending = true;
  const auto count = [&](const Row& row) {
    count_in(found, row);
    ascending = !before || *before < row.key;
    before = row.key;
    return ascending;
  };
  return sites()
      .and_then([&](const Bytes&) { return totals({}, CarId{UINT32_MAX}, [](ByteView) {}); })
      .and_then([&] { return scan(all_keys(), count); })
      .and_then(
          [&] { return ascending && found == label_ ? Result<>() : fail("its head does not fit its rows"); });
}

}  // namespace sidelink::ledger
