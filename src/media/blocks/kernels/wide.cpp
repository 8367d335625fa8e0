// This is compiled for AVX2.
#if defined(__x86_64__)

#include "media/blocks/kernels/table.h"

namespace sidelink::media::blocks {

const Kernels kWideKernels = kTable;

}  // namespace sidelink::media::blocks

#endif
