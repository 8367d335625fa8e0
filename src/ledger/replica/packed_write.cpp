#include "ledger/replica/packed_write.h"

#include <absl/container/inlined_vector.h>

#include <ranges>

#include "base/prefetch.h"
#include "ledger/replica/message.h"

namespace sidelink::ledger {
namespace {

// Of a write's first byte.
constexpr uint8_t kHasCut = 1;
constexpr uint8_t kHasNumbers = 2;

// No fresh row begins with this bit. The other seven begin the distance from the write's first number.
constexpr uint8_t kIsNumber = 128;

constexpr Duration kKeptFor = kKeyNumberLife + 4s;
constexpr KeyNumber kGapMax = 100'000;

}  // namespace

WritePacker::WritePacker(Cut cut, KeyNumber first) : first_(first) {
  bytes_.reserve(kMessageBytesMax + 64);
  ByteWriter out(bytes_);
  out.put(static_cast<uint8_t>((cut != Cut{} ? kHasCut : 0) | (first != 0 ? kHasNumbers : 0)));
  if (cut != Cut{}) out.put(cut);
  if (first != 0) out.put_varint(first);
  kept_ = bytes_.size();
}

bool WritePacker::keep_if_within(size_t bytes_max) {
  const bool fits = bytes_.size() <= bytes_max;
  fits ? void(kept_ = bytes_.size()) : bytes_.resize(kept_);
  return fits;
}

bool WritePacker::add(const Row& row, size_t bytes_max) {
  ByteWriter out(bytes_);
  put_fresh_row(out, row, before_);
  if (!keep_if_within(bytes_max)) return false;
  before_ = row.key;
  return true;
}

bool WritePacker::add(const Row& entry, KeyNumber number, size_t bytes_max) {
  ByteWriter out(bytes_);
  const KeyNumber distance = first_ - number;
  out.put(static_cast<uint8_t>(kIsNumber | distance % kIsNumber));
  out.put_varint(distance / kIsNumber);
  put_totals(out, entry);
  return keep_if_within(bytes_max);
}

void WriteUnpacker::remember(KeyNumber number, const RowKey& key) {
  if (keys_.empty() || (number > first_ && number - first_ > keys_.size() + kGapMax)) {
    keys_.clear();
    first_ = number;
  }
  if (number < first_ && first_ - number > kGapMax) return;
  for (; number < first_; --first_) keys_.emplace_front();  // another write has overtaken this one
  if (number - first_ >= keys_.size()) keys_.resize(number - first_ + 1);
  if (key.section() == Section::kEntries) keys_[number - first_] = key;
}

std::optional<UnpackedWrite> WriteUnpacker::unpack(ByteView bytes, Incarnation sender, Instant now) {
  constexpr size_t kRowBytesUsual = 8;
  if (sender != sender_) *this = {};
  sender_ = sender;
  ByteReader in(bytes);
  const auto flags = in.get<uint8_t>();
  UnpackedWrite write{(flags & kHasCut) != 0 ? in.get<Cut>() : Cut{}};
  const KeyNumber first = (flags & kHasNumbers) != 0 ? in.get_varint() : 0;
  write.rows.reserve(bytes.size() / kRowBytesUsual);
  RowKey before;
  absl::InlinedVector<std::pair<size_t, KeyNumber>, 256> numbered;  // they wait for the memory together
  for (KeyNumber next = first; in.remaining() > 0;) {
    if (ByteReader(in).get<uint8_t>() < kIsNumber) {
      before = write.rows.emplace_back(get_fresh_row(in, before)).key;
      if (!in.ok() || !is_possible(write.rows.back())) return std::nullopt;
      if (first != 0) remember(next++, before);
      continue;
    }
    const KeyNumber low = in.get<uint8_t>() - kIsNumber;
    const KeyNumber number = first - (in.get_varint() * kIsNumber + low);
    if (number - first_ < keys_.size()) prefetch(&keys_[number - first_], sizeof(RowKey));
    numbered.emplace_back(write.rows.size(), number);
    get_totals(in, write.rows.emplace_back());
  }
  for (const auto& [index, number] : numbered | std::views::reverse) {
    const std::optional<RowKey> key = number - first_ < keys_.size() ? keys_[number - first_] : std::nullopt;
    if (key) write.rows[index].key = *key;
    if (key && !is_possible(write.rows[index])) return std::nullopt;
    if (!key) write.rows.erase(write.rows.begin() + static_cast<ptrdiff_t>(index));
    write.whole &= key.has_value();
  }
  if (first != 0 && (reached_.empty() || now >= reached_.back().first + 1s))
    reached_.emplace_back(now, first_ + keys_.size());
  return in.finished() ? std::optional(std::move(write)) : std::nullopt;
}

void WriteUnpacker::forget_old(Instant now) {
  for (; !reached_.empty() && now >= reached_.front().first + kKeptFor; reached_.pop_front()) {
    const KeyNumber end = reached_.size() == 1 ? first_ + keys_.size() : reached_.front().second;
    for (; first_ < end && !keys_.empty(); ++first_) keys_.pop_front();
  }
}

}  // namespace sidelink::ledger
