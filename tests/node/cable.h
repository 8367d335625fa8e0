// Two network namespaces of a test's own, with a veth pair between them. While it lives, the thread that made
// it is at the relay's end, and so is any thread that this one starts. The cars' end is the relay's gateway.
#pragma once

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>

#include "base/address.h"
#include "base/descriptor.h"

namespace sidelink::node {

inline bool shell(const std::string& script) { return std::system(("set -e; " + script).c_str()) == 0; }

class Cable {
 public:
  static constexpr const char* kLink = "eth0";  // at both ends

  explicit Cable(bool ipv6) : ipv6_(ipv6) {
    if (unshare(CLONE_NEWNET) != 0) return;
    cars_ = here();
    if (unshare(CLONE_NEWNET) != 0) return;
    relay_ = here();
    works_ = plug_in();
  }
  ~Cable() { setns(before_.get(), CLONE_NEWNET); }

  bool works() const { return works_; }  // it takes root and iproute2
  Address relay(uint16_t port) const {
    return {parse_address(ipv6_ ? "[fd00::2]:1" : "10.9.0.2:1")->ip, port};
  }
  Address car() const { return {parse_address(ipv6_ ? "[fd64::7]:1" : "10.64.0.7:1")->ip}; }

  auto at_cars(const auto& work) const {
    setns(cars_.get(), CLONE_NEWNET);
    auto outcome = work();
    setns(relay_.get(), CLONE_NEWNET);
    return outcome;
  }
  bool shell_at_cars(const std::string& script) const {
    return at_cars([&] { return shell(script); });
  }

  bool plug_in() const {
    const auto set_up = [](int own, int other) {
      return fmt::format(
          "echo 0 > /proc/sys/net/ipv6/conf/eth0/accept_dad;"
          "ip link set lo up; ip link set eth0 address 02:00:00:00:00:0{0} gso_max_segs 1 up;"
          "ip address add 10.9.0.{0}/24 dev eth0; ip address add fd00::{0}/64 dev eth0 nodad;"
          "ip route add default via 10.9.0.{1}; ip route add default via fd00::{1};",
          own, other);
    };
    const char* queues = "numtxqueues 2 numrxqueues 2";  // so that two of three workers send by one
    return shell(fmt::format("ip link add eth0 {0} type veth peer name eth0 {0} netns /proc/{1}/fd/{2}",
                             queues, getpid(), cars_.get())) &&
           shell(set_up(2, 1)) &&
           shell_at_cars(set_up(1, 2) +
                         "ip address replace 10.64.0.7 dev lo; ip address replace fd64::7 dev lo nodad");
  }

 private:
  static Descriptor here() { return Descriptor(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)); }

  const bool ipv6_;
  const Descriptor before_ = here();
  Descriptor cars_;
  Descriptor relay_;
  bool works_ = false;
};

}  // namespace sidelink::node
