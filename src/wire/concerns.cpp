#include "wire/concerns.h"

namespace sidelink::wire {
namespace {

constexpr int kRoleBits = 2;

uint32_t narrowed(ByteReader& in, uint64_t value) {
  if (value > UINT32_MAX) in.reject();
  return static_cast<uint32_t>(value);
}

size_t get_count(ByteReader& in, size_t most) {
  const auto count = in.get<uint8_t>();
  if (count > most) in.reject();
  return in.ok() ? count : 0;
}

}  // namespace

void put_concerns(ByteWriter& out, const Concerns& concerns) {
  out.put(static_cast<uint8_t>(concerns.members.size()));
  for (const auto& [role, id, serial] : concerns.members) {
    out.put_varint(uint64_t{id} << kRoleBits | static_cast<uint8_t>(role));
    out.put_varint(serial);
  }
  out.put(static_cast<uint8_t>(concerns.key_records.size()));
  for (const uint32_t fingerprint : concerns.key_records) out.put(fingerprint);
  out.put_varint(concerns.key_records_after);
}

Concerns get_concerns(ByteReader& in) {
  Concerns concerns;
  concerns.members.resize(get_count(in, Concerns::kMembersMax));
  for (Concerns::Member& member : concerns.members) {
    const uint64_t name = in.get_varint();
    member = {static_cast<Role>(name % (1 << kRoleBits)), narrowed(in, name >> kRoleBits),
              narrowed(in, in.get_varint())};
  }
  concerns.key_records.resize(get_count(in, Concerns::kKeyRecordsMax));
  for (uint32_t& fingerprint : concerns.key_records) fingerprint = in.get<uint32_t>();
  concerns.key_records_after = narrowed(in, in.get_varint());
  return concerns;
}

}  // namespace sidelink::wire
