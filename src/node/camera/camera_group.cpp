#include "node/camera/camera_group.h"

#include <net/if.h>

#include "node/io/cellular_fence.h"
#include "node/io/socket_address.h"
#include "node/io/socket_options.h"

namespace sidelink::node {
namespace {

constexpr Duration kLookGap = 500ms;

}  // namespace

const Result<>& CameraGroup::attend(Instant heard, Instant now) {
  if (!is_multicast(group_) || now - looked_at_ < kLookGap) return outcome_;
  if (heard < std::exchange(looked_at_, now)) {
    member_ = Descriptor();  // first, or its leaving would take the new membership with it
    joined_on_ = 0;
  }
  return outcome_ = join().map_error([&](const Error& error) {
    return Error{fmt::format("cannot join the multicast group {}: {}", ip_to_string(group_), error.message)};
  });
}

Result<> CameraGroup::join() {
  const Result<unsigned> link =
      interface_.empty() ? way_off_cellular(camera_.value_or(group_)) : if_nametoindex(interface_.c_str());
  if (!link) return fail(link.error());
  if (*link == 0) return fail("[video] interface must name a link that is there");
  if (*link == joined_on_) return {};
  Descriptor member = open_socket(is_ipv4(group_) ? AF_INET : AF_INET6);
  if (!join_group(member, group_, *link)) return fail("{}", last_error());
  member_ = std::move(member);
  joined_on_ = *link;
  return {};
}

}  // namespace sidelink::node
