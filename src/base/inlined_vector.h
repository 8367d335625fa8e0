// Include this in place of Abseil's own header. An InlinedVector is moved by copying all of its storage, used
// or not, and GCC 12 takes that for a read of what was never written.
#pragma once

#pragma GCC diagnostic push
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif
#include <absl/container/inlined_vector.h>
#pragma GCC diagnostic pop
