#include "node/io/busy.h"

namespace sidelink::node {

// It is never destroyed, since a library's threads may outlive the program's static objects.
Overdue& Busy::all() {
  static auto* const kept = new Overdue;
  return *kept;
}

}  // namespace sidelink::node
