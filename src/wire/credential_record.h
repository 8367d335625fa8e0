// What the fleet's key signs: shared by Fleet, which writes it, and Trust, which reads it.
//
// A record is: u32 number, u8 kind, the kind's body, and a signature by the newest fleet key.
#pragma once

#include "wire/credential.h"

namespace sidelink::wire {

enum class RecordKind : uint8_t {
  kRevoke,          // u8 role, u32 the least serial that stays good, then u32 ids
  kAddKey,          // the next fleet key
  kRetireOldKeys,   // no body: only the newest key stays in force
  kSettings = 128,  // this and the later kinds are slips: see slips.h
  kSite,
  kPool,       // a limit that some cars share. Only relays need it
  kSigner,     // the credential of the operator who signed the settings, with nothing after it
  kMonthWord,  // these two are no slips, and have no signature: see month.h
  kText,       // a piece of settings.toml, in its edition
};

inline constexpr size_t kRecordBytesMin = 5 + sizeof(Signature);
inline constexpr size_t kRevokedIdsMax = (kRevocationBytesMax - 10 - sizeof(Signature)) / sizeof(uint32_t);

struct Revocation {
  Role role{};
  uint32_t serial_min = 0;
  std::vector<uint32_t> ids;
};

// Of a record that has at least kRecordBytesMin.
uint32_t record_number(ByteView record);
RecordKind record_kind(ByteView record);
ByteView record_body(ByteView record);
uint32_t record_fingerprint(ByteView record);
Revocation revocation_in(ByteView record);

// Each starts with a label of its own, so that one cannot pass for the other.
Bytes signed_part(const Credential& credential);
Bytes signed_part_of_record(ByteView record_without_signature);

}  // namespace sidelink::wire
