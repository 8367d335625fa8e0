// The packed rows of one statement, as one file that proves itself. journal/day-files.md has the reasons.
//
//   front    a magic word, the version, the fleet's mark, the head's length and hash, and a check of these
//   head     the statement, its rows' weight and digests, and the length and hash of each part below
//   sites    one line for each site
//   totals   one line for each car, in pages of 256 cars
//   indexes  for each page, the length and hash of each car's record in each section
//   records  the rows, by section and then by car
//
// So any part is proved by the head and at most one index. The same rows always give the same hash.
#pragma once

#include <functional>

#include "base/result.h"
#include "ledger/rows/closed_days.h"
#include "wire/keys.h"

namespace sidelink::ledger {

// The fleet's first key, which its city file names through every rotation. Formats up to 6 have none.
using FleetMark = std::optional<wire::PublicKey>;

inline constexpr std::array kPackedSections{Section::kStatements, Section::kOldDetails, Section::kDetails,
                                            Section::kLegs};
inline bool is_packed(Section section) { return std::ranges::count(kPackedSections, section) > 0; }
// The day's branch in each of those sections.
std::array<KeyRange, kPackedSections.size()> packed_ranges(Shard shard, Day day);

// About the most lines that a row can make. Manifests store such weights, so the rule cannot change.
inline uint64_t weight_of(const Row& row) { return 1 + row.payload.size() / 16; }

// One section's rows of one car and statement.
inline KeyRange record_of(Section section, StreamId statement, CarId car) {
  return branch(to_key({.car = car, .stream = statement}, section), Level::kStream);
}

// What is known of a file without opening it.
struct DayLabel {
  Shard shard = 0;
  StreamId statement{};
  wire::Digest hash{};  // of its head
  uint64_t bytes = 0;
  uint64_t weight = 0;                                     // as a Manifest's
  std::array<uint64_t, kPackedSections.size()> digests{};  // of each section's rows

  Day day() const { return day_of(statement); }
  friend bool operator==(const DayLabel&, const DayLabel&) = default;
};
void put_label(ByteWriter& out, const DayLabel& label);
DayLabel get_label(ByteReader& in);

// Gives the part that sums these rows of Section::kStatements. query/day_lines.h has its form.
using SumRows = std::function<Bytes(std::span<const Row>)>;

// `rows` are all of that statement, and in key order. The file has no fleet's mark.
Bytes write_day_file(Shard shard, StreamId statement, std::span<const Row> rows, const SumRows& by_site,
                     const SumRows& by_car);
// The hash stays as it is.
void mark_day_file(Bytes& file, const FleetMark& fleet);

// Whatever it gives out has passed its hash, but for read(). An error names the part that has not.
class DayFile {
 public:
  using Read = std::function<Result<Bytes>(uint64_t offset, uint64_t count)>;

  static Result<DayFile> open(Read read, uint64_t bytes);
  static Result<DayFile> of(Bytes file);
  static Result<DayFile> view(ByteView file);  // for as long as those bytes last

  const DayLabel& label() const { return label_; }
  const FleetMark& fleet() const { return fleet_; }

  // Less, if the file ends sooner.
  Result<Bytes> read(uint64_t offset = 0, uint64_t count = UINT64_MAX) const;
  Result<> check() const;  // every byte

  // In key order, until `visit` returns false.
  Result<> scan(const KeyRange& range, const std::function<bool(Row&)>& visit) const;
  Result<std::vector<Row>> rows() const;
  Result<Bytes> sites() const { return checked(sites_, "sites"); }
  // Each page that may have one of these cars.
  Result<> totals(CarId first, CarId last, const std::function<void(ByteView)>& visit) const;

 private:
  struct Part {
    uint64_t offset = 0;
    uint64_t bytes = 0;
    std::array<uint8_t, 16> hash{};
  };
  struct CarPage {
    CarId first{};
    Part totals;
    Part index;
    std::array<Part, kPackedSections.size()> records;  // they have no hash
  };
  struct Record {
    CarId car{};
    Part part;
  };

  DayFile() = default;
  Result<> parse_head(ByteView head, uint64_t offset);
  Result<Bytes> checked(const Part& part, const char* what) const;
  std::span<const CarPage> pages_of(CarId first, CarId last) const;
  Result<std::vector<Record>> records_of(const CarPage& page, size_t section, CarId first, CarId last) const;
  Result<bool> scan_records(std::span<const Record> records, Section section,
                            const std::function<bool(Row&)>& visit) const;

  Read read_;
  DayLabel label_;
  FleetMark fleet_;
  Part sites_;
  std::vector<CarPage> pages_;
};

}  // namespace sidelink::ledger
