// A file proves itself.
#pragma once

#include "ledger/files/shelf.h"

namespace sidelink::ledger {

FileHash hash_of(ByteView file);
// Whether these are all the bytes of the file of that name.
Result<> check_file(const FileName& name, ByteView file);

}  // namespace sidelink::ledger
