// Keeps this computer in the multicast group to which a camera sends. The camera's link may come late, or be
// reset, and a membership goes with its link. Every socket that is bound to the group hears it.
#pragma once

#include <optional>
#include <string>

#include "base/address.h"
#include "base/descriptor.h"
#include "base/time.h"

namespace sidelink::node {

class CameraGroup {
 public:
  // It is joined on `interface`, or else on the link that leads to `camera`, or else by the group's route.
  CameraGroup(const Address& group, std::optional<Address> camera, std::string interface)
      : group_(group), camera_(camera), interface_(std::move(interface)) {}

  // Call it often. An error says why the group is not joined. An address that is no group needs nothing.
  // A link can lose its memberships and keep its index, so the group is joined anew while nothing is `heard`.
  const Result<>& attend(Instant heard, Instant now);

 private:
  Result<> join();

  Address group_;
  std::optional<Address> camera_;
  std::string interface_;
  Descriptor member_;
  unsigned joined_on_ = 0;
  Instant looked_at_ = kLongAgo;
  Result<> outcome_;
};

}  // namespace sidelink::node
