// Many jobs that mostly wait, for a disk or a network, done on several threads.
#pragma once

#include <functional>

#include "base/result.h"

namespace sidelink {

// Calls `work` with each index below `count`, on up to `threads` threads, of which the caller is one. It
// stops soon after the first failure, and gives that.
Result<> for_each_index(size_t count, size_t threads, const std::function<Result<>(size_t)>& work);

}  // namespace sidelink
