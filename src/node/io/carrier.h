// Whether a link has a carrier, by its driver's word, without waiting for changes to other links.
//
// A question by netlink takes the kernel's lock on all links, which any change to any of them holds for tens
// of milliseconds. The count of a link's changes of carrier can be read from sysfs with no lock on any
// kernel. So a link that was found to work is asked about again only once that count or its flags have
// changed.
#pragma once

#include <optional>

#include "base/descriptor.h"

namespace sidelink::node {

class Carrier {
 public:
  bool is_there(unsigned interface, const Descriptor& netlink);  // always for the same interface

 private:
  std::optional<uint32_t> read_changes() const;

  Descriptor changes_;                 // none if sysfs is missing, or is another namespace's
  std::optional<uint32_t> worked_at_;  // that count, when the link was last found to work
};

}  // namespace sidelink::node
