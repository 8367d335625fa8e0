#include "wire/credential_record.h"

namespace sidelink::wire {

uint32_t record_number(ByteView record) { return ByteReader(record).get<uint32_t>(); }

RecordKind record_kind(ByteView record) { return static_cast<RecordKind>(record[sizeof(uint32_t)]); }

ByteView record_body(ByteView record) {
  return record.subspan(kRecordBytesMin - sizeof(Signature), record.size() - kRecordBytesMin);
}

uint32_t record_fingerprint(ByteView record) {
  return ByteReader(record.last(sizeof(Signature))).get<uint32_t>();
}

Revocation revocation_in(ByteView record) {
  ByteReader in(record_body(record));
  Revocation revocation{in.get<Role>(), in.get<uint32_t>()};
  while (in.ok() && in.remaining() >= sizeof(uint32_t)) revocation.ids.push_back(in.get<uint32_t>());
  return revocation;
}

}  // namespace sidelink::wire
