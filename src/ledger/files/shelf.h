// Where one disk keeps the files of closed days. It knows nothing of what is in them.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/calendar.h"
#include "base/result.h"
#include "ledger/homes/shards.h"

namespace sidelink::ledger {

using FileHash = std::array<uint8_t, 32>;

struct FileName {
  Shard shard = 0;
  Day day{};
  FileHash hash{};

  friend auto operator<=>(const FileName&, const FileName&) = default;  // NOLINT(modernize-use-nullptr)
};

std::string to_string(const FileName& name);  // for messages
Error lacks(const FileName& name);
void put_name(ByteWriter& out, const FileName& name);
FileName get_name(ByteReader& in);

inline constexpr uint64_t kDayFileBytesMax = uint64_t{1} << 30;

struct Extent {
  uint64_t offset = 0;
  uint64_t bytes = kDayFileBytesMax;
};

// Any thread may make any call, and each blocks.
class Shelf {
 public:
  virtual ~Shelf() = default;

  virtual std::vector<FileName> list(Shard shard) const = 0;  // ascending. It does not touch the disk
  virtual bool has(const FileName& name) const = 0;
  // Less, if the file ends sooner. A file that cannot be read is no longer listed.
  virtual Result<Bytes> read(const FileName& name, Extent extent) const = 0;
  // For a reader that has found the file damaged. It is no longer listed, and so is fetched again.
  virtual void set_aside(const FileName& name) const = 0;

  // Synced when it returns. After a crash the file is there whole, or not at all. The caller has checked it.
  virtual Result<> keep(const FileName& name, ByteView file) = 0;
  virtual void discard(const FileName& name) = 0;
};

const Shelf& empty_shelf();

}  // namespace sidelink::ledger
