#include "ledger/files/check.h"

#include <openssl/sha.h>

namespace sidelink::ledger {

FileHash hash_of(ByteView file) {
  FileHash hash{};
  SHA256(file.data(), file.size(), hash.data());
  return hash;
}

Result<> check_file(const FileName& name, ByteView file) {
  if (hash_of(file) != name.hash) return fail("{} is damaged", to_string(name));
  return {};
}

}  // namespace sidelink::ledger
