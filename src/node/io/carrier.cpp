#include "node/io/carrier.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <net/if.h>
#include <unistd.h>

#include "node/io/netlink.h"
#include "node/io/routes.h"

namespace sidelink::node {
namespace {

constexpr unsigned kLowerUp = 1 << 16;  // IFF_LOWER_UP, which <net/if.h> lacks

Descriptor open_attribute(const std::string& link, const char* name) {
  return Descriptor(open(fmt::format("/sys/class/net/{}/{}", link, name).c_str(), O_RDONLY | O_CLOEXEC));
}

std::optional<std::string> line_in(const Descriptor& file) {
  std::array<char, 128> text;
  const ssize_t size = pread(file.get(), text.data(), text.size(), 0);
  return size > 0 ? std::optional(std::string(text.data(), size - 1)) : std::nullopt;
}

Descriptor open_changes(unsigned interface, const LinkState& link) {
  const bool ours = line_in(open_attribute(link.name, "ifindex")) == std::to_string(interface) &&
                    line_in(open_attribute(link.name, "address")).value_or("") ==
                        fmt::format("{:02x}", fmt::join(link.hardware_address, ":"));
  return ours ? open_attribute(link.name, "carrier_changes") : Descriptor();
}

// From Linux 6.9, this list takes no lock. IPv6 lists even the links on which it is switched off, but not
// those that are too narrow for it.
bool is_listed_as_working(unsigned interface, const Descriptor& socket) {
  constexpr unsigned kWorking = IFF_RUNNING | kLowerUp;
  return netlink::is_listed<ifinfomsg>(socket, RTM_GETLINK, AF_INET6, [&](ifinfomsg link) {
    return std::cmp_equal(link.ifi_index, interface) && (link.ifi_flags & kWorking) == kWorking;
  });
}

}  // namespace

std::optional<uint32_t> Carrier::read_changes() const {
  const std::optional<std::string> line = line_in(changes_);
  return line ? std::optional<uint32_t>(std::strtoul(line->c_str(), nullptr, 10)) : std::nullopt;
}

bool Carrier::is_there(unsigned interface, const Descriptor& netlink) {
  if (interface <= kLoopback) return true;
  if (worked_at_ && (changes_ ? read_changes() == worked_at_ && is_running(interface, netlink)
                              : is_listed_as_working(interface, netlink)))
    return true;
  const LinkState link = state_of(interface, netlink);
  worked_at_ = link.carries ? std::optional(link.carrier_changes) : std::nullopt;
  if (!link.carries) return false;
  changes_ = open_changes(interface, link);
  if (read_changes() != worked_at_) changes_ = Descriptor();
  return true;
}

}  // namespace sidelink::node
