// The entries of a write, as bytes.
//
// A key is most of an entry, and a live entry comes every second. So a busy relay numbers the keys that it
// sends to each home, and later gives only the number. No number is used twice in a relay's life, so a home
// either has the right key or knows that it has none.
#pragma once

#include <deque>

#include "ledger/rows/cut.h"
#include "ledger/rows/row.h"

namespace sidelink::ledger {

using KeyNumber = uint64_t;  // zero is none

inline constexpr Duration kKeyNumberLife = 16s;

class WritePacker {
 public:
  // The keys that it is given take the numbers from `first` on, unless that is zero.
  WritePacker(Cut cut, KeyNumber first);

  // Each says whether the write is then within that many bytes. If not, it has added nothing.
  bool add(const Row& row, size_t bytes_max);
  bool add(const Row& entry, KeyNumber number, size_t bytes_max);  // which an earlier write has given
  Bytes take() { return std::move(bytes_); }

 private:
  bool keep_if_within(size_t bytes_max);

  const KeyNumber first_;
  Bytes bytes_;
  size_t kept_ = 0;
  RowKey before_;
};

struct UnpackedWrite {
  Cut cut{};
  std::vector<Row> rows{};
  bool whole = true;  // or else it lacks the entries whose numbers are unknown
};

// For the writes of one relay.
class WriteUnpacker {
 public:
  std::optional<UnpackedWrite> unpack(ByteView bytes, Incarnation sender, Instant now);  // unless malformed
  void forget_old(Instant now);

 private:
  void remember(KeyNumber number, const RowKey& key);

  Incarnation sender_{};
  KeyNumber first_ = 0;
  std::deque<std::optional<RowKey>> keys_;             // from that number on
  std::deque<std::pair<Instant, KeyNumber>> reached_;  // all lower numbers had been given by then
};

}  // namespace sidelink::ledger
