#include "media/blocks/macroblock.h"

namespace sidelink::media::blocks {

const Kernels& best_kernels() {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx2")) return kWideKernels;
#endif
  return kNarrowKernels;
}

Result<> check_processor() {
#if defined(__x86_64__)
  if (!__builtin_cpu_supports("ssse3")) return fail("the built-in codec needs a processor with SSSE3");
#endif
  return {};
}

}  // namespace sidelink::media::blocks
