// One descriptor that is readable whenever any of its members is, so that a loop can watch sockets that are
// replaced behind its back. A member leaves by being closed.
#pragma once

#include <sys/epoll.h>

#include "base/descriptor.h"

namespace sidelink::node {

class DescriptorSet {
 public:
  // False if that failed, and errno says why.
  bool add(int member) const {
    epoll_event event{EPOLLIN, {}};
    return epoll_ && epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, member, &event) == 0;
  }
  int descriptor() const { return epoll_.get(); }

 private:
  Descriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
};

}  // namespace sidelink::node
