#include "ledger/files/shelf.h"

#include <fmt/format.h>

namespace sidelink::ledger {
namespace {

class EmptyShelf final : public Shelf {
 public:
  std::vector<FileName> list(Shard /*shard*/) const override { return {}; }
  bool has(const FileName& /*name*/) const override { return false; }
  Result<Bytes> read(const FileName& name, Extent /*extent*/) const override { return fail(lacks(name)); }
  void set_aside(const FileName& /*name*/) const override {}
  Result<> keep(const FileName& /*name*/, ByteView /*file*/) override { return fail("it keeps no files"); }
  void discard(const FileName& /*name*/) override {}
};

}  // namespace

std::string to_string(const FileName& name) {
  const std::chrono::year_month_day date(name.day);
  return fmt::format("the file of {}-{:02}-{:02} in shard {}", int{date.year()}, unsigned{date.month()},
                     unsigned{date.day()}, name.shard);
}

Error lacks(const FileName& name) { return {"it lacks " + to_string(name)}; }

void put_name(ByteWriter& out, const FileName& name) {
  out.put(name.shard);
  out.put(static_cast<uint16_t>(name.day.time_since_epoch().count()));
  out.put_bytes(name.hash);
}

FileName get_name(ByteReader& in) {
  return {in.get<Shard>(), Day{std::chrono::days{in.get<uint16_t>()}}, in.get_array<sizeof(FileHash)>()};
}

const Shelf& empty_shelf() {
  static const EmptyShelf kEmpty;
  return kEmpty;
}

}  // namespace sidelink::ledger
