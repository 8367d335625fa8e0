// The fuzz targets. Each takes any bytes at all, and aborts if the code under test breaks a rule.
#pragma once

#include "base/bytes.h"

namespace sidelink::test {

// Gives the bytes to every parser, and returns how many accepted them.
size_t fuzz_parsers(ByteView input);

// Reads the bytes as edits to the datagrams of a running street, and returns how many were made.
size_t fuzz_cores(ByteView input);

// Reads the bytes as a script of sound and damaged frames for the built-in codec's decoder, and returns how
// many were decoded.
size_t fuzz_tiles(ByteView input);

}  // namespace sidelink::test
