#include "ledger/rows/legs.h"

#include <bit>

namespace sidelink::ledger {
namespace {

// Small differences of either sign become small numbers.
uint64_t fold(uint64_t difference) { return difference << 1 ^ -(difference >> 63); }
uint64_t unfold(uint64_t folded) { return folded >> 1 ^ -(folded & 1); }

// Writes or reads. Each call takes the value to write, and gives it, or the one read.
class Bits {
 public:
  Bits() = default;
  explicit Bits(ByteView bytes) : reading_(true), in_(bytes) {}

  uint64_t number(uint64_t value, uint64_t guess, uint64_t& width) {
    if (guess != 0) value = fold(value - guess);
    width = std::min<uint64_t>(width + unfold(gamma(fold(std::bit_width(value) - width) + 1) - 1), 64);
    value = width == 0 ? 0 : below_top(value, width - 1);
    return guess != 0 ? guess + unfold(value) : value;
  }
  bool ok() const { return in_.ok(); }
  Bytes take() {
    plain(0, 7);
    return std::move(out_);
  }

 private:
  uint64_t plain(uint64_t value, uint64_t count) {
    const uint64_t mask = (uint64_t{1} << count) - 1;
    if (!reading_) {
      held_ |= __uint128_t{value & mask} << held_bits_;
      for (held_bits_ += count; held_bits_ >= 8; held_bits_ -= 8, held_ >>= 8)
        out_.push_back(static_cast<uint8_t>(held_));
      return value & mask;
    }
    for (; held_bits_ < count; held_bits_ += 8) held_ |= __uint128_t{in_.get<uint8_t>()} << held_bits_;
    held_bits_ -= count;
    return static_cast<uint64_t>(std::exchange(held_, held_ >> count)) & mask;
  }
  uint64_t below_top(uint64_t value, uint64_t top) { return uint64_t{1} << top | plain(value, top); }
  // Elias's code, for numbers from 1 to 255.
  uint64_t gamma(uint64_t value) {
    uint64_t top = 0;
    while (top < 7 && plain(value >> (top + 1) != 0 ? 1 : 0, 1) != 0) ++top;
    return below_top(value, top);
  }

  bool reading_ = false;
  ByteReader in_{{}};
  Bytes out_;
  __uint128_t held_ = 0;
  uint64_t held_bits_ = 0;
};

class Columns {
 public:
  explicit Columns(Bits& bits) : bits_(bits) {}

  // Writes the entry, or reads into it. Its car stays as it is.
  void code(LedgerEntry& entry) {
    EntryKey& key = entry.key;
    Lane* lane = &lane_of(last_.key.side);
    size_t column = 0;
    const auto number = [&]<typename T>(T& value, auto guess) {
      value = static_cast<T>(bits_.number(static_cast<uint64_t>(value), static_cast<uint64_t>(guess),
                                          lane->widths.at(column++)));
    };
    number(key.side, 0);
    lane = &lane_of(key.side);
    number(key.stream, last_.key.stream);
    number(key.site, last_.key.site);
    number(key.writer, key.side == Side::kRelay ? WriterId{} : run_);
    const bool other_end =
        key.side != Side::kCar && key.stream == last_.key.stream && key.site == last_.key.site;
    number(entry.up, other_end ? last_.up : 0);
    number(entry.down, other_end && key.side == Side::kRelay ? last_.down : 0);
    uint64_t present = 0;
    for (size_t i = 0; i < kVideoCounts.size(); ++i)
      present |= uint64_t{entry.video.*kVideoCounts[i] != 0} << i;
    number(present, lane->present);
    lane->present = present;
    for (const auto count : kVideoCounts) {
      (present & 1) != 0 ? number(entry.video.*count, count == &Video::shown ? entry.video.due : 0)
                         : void(++column);
      present >>= 1;
    }
    if (key.side == Side::kCar) run_ = key.writer;
    last_ = entry;
  }

 private:
  struct Lane {
    std::array<uint64_t, 7 + kVideoCounts.size()> widths{};
    uint64_t present = 0;  // a bit for each video count that its last entry had
  };
  Lane& lane_of(Side side) { return lanes_[std::min<size_t>(raw(side), lanes_.size() - 1)]; }

  Bits& bits_;
  std::array<Lane, 3> lanes_;  // the car's entries, the relays', and the rest
  LedgerEntry last_;
  WriterId run_{};
};

}  // namespace

Bytes pack_legs(std::span<const Row> entries) {
  Bits bits;
  uint64_t width = 0;
  bits.number(entries.size(), 0, width);
  Columns columns(bits);
  for (const Row& row : entries) {
    LedgerEntry entry = to_entry(row);
    columns.code(entry);
  }
  return bits.take();
}

std::vector<Row> unpack_legs(const RowKey& car_day, ByteView bytes) {
  Bits bits(bytes);
  uint64_t width = 0;
  Columns columns(bits);
  std::vector<Row> entries;
  for (uint64_t left = bits.number(0, 0, width); left > 0; --left) {
    LedgerEntry entry{{.car = to_entry_key(car_day).car}};
    columns.code(entry);
    if (!bits.ok()) return {};
    entries.push_back(to_row(entry));
  }
  return entries;
}

}  // namespace sidelink::ledger
