// On x86-64 this is compiled for SSSE3.
#include "media/blocks/kernels/table.h"

namespace sidelink::media::blocks {

const Kernels kNarrowKernels = kTable;

}  // namespace sidelink::media::blocks
