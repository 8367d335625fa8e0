#include "relay/car_socket.h"

#include <linux/sock_diag.h>
#include <netinet/udp.h>
#include <sys/epoll.h>

#include <cstring>

#include "node/io/clock.h"
#include "node/io/socket_address.h"
#include "node/io/socket_options.h"
#include "wire/cellular.h"

namespace sidelink::bench {
namespace {

using node::set_option;

constexpr size_t kSharedPorts = 64;
constexpr size_t kBatch = 32;
constexpr size_t kRunMax = 40;
constexpr size_t kRunBytesMax = 1 << 16;
constexpr int kBufferBytes = 64 << 20;

struct alignas(cmsghdr) Control {
  std::array<uint8_t, 128> bytes;
};

template <typename T>
void put_control(msghdr& message, int level, int type, const T& value) {
  auto* header =
      reinterpret_cast<cmsghdr*>(static_cast<uint8_t*>(message.msg_control) + message.msg_controllen);
  *header = {.cmsg_len = CMSG_LEN(sizeof value), .cmsg_level = level, .cmsg_type = type};
  std::memcpy(CMSG_DATA(header), &value, sizeof value);
  message.msg_controllen += CMSG_SPACE(sizeof value);
}

template <typename T>
T get_control(msghdr& message, int level, int type, T value = {}) {
  for (cmsghdr* each = CMSG_FIRSTHDR(&message); each != nullptr; each = CMSG_NXTHDR(&message, each))
    if (each->cmsg_level == level && each->cmsg_type == type)
      std::memcpy(&value, CMSG_DATA(each), sizeof value);
  return value;
}

// The kernel's stamps are by the wall clock. A stall between the two clocks' readings would shift them.
std::chrono::nanoseconds wall_ahead() {
  for (;;) {
    const Instant before = node::system_now();
    const auto wall = std::chrono::system_clock::now();
    if (node::system_now() - before < 10us) return wall.time_since_epoch() - before.time_since_epoch();
  }
}

uint32_t number_of(const Address& ipv4) { return ByteReader(node::ip_of(ipv4)).get<uint32_t>(); }

}  // namespace

Address car_address(const Address& block, uint32_t car, uint16_t port) {
  return node::from_socket_address({.v4 = {AF_INET, htons(port), {htonl(number_of(block) + car)}}});
}

Result<> CarSocket::open(const std::optional<Address>& block, bool offload) {
  block_ = block;
  offload_ = offload;
  arrivals_.resize(kBatch * kRunBytesMax);
  if (!block) poll_ = Descriptor(epoll_create1(EPOLL_CLOEXEC));
  while (sockets_.size() < (block ? 1 : kSharedPorts))
    if (Result<> added = add_socket(); !added) return added;
  return {};
}

Result<> CarSocket::add_socket() {
  epoll_event readable{EPOLLIN, {.u64 = sockets_.size()}};
  const Descriptor& socket = sockets_.emplace_back(node::open_socket(AF_INET));
  for (const auto& [forced, plain] :
       {std::pair(SO_RCVBUFFORCE, SO_RCVBUF), std::pair(SO_SNDBUFFORCE, SO_SNDBUF)})
    if (!set_option(socket, SOL_SOCKET, forced, kBufferBytes))
      set_option(socket, SOL_SOCKET, plain, kBufferBytes);
  node::SocketAddress name{.v4 = {AF_INET}};
  socklen_t length = sizeof name.v4;
  if (!(block_ ? node::bind_to_interface(socket, is_loopback(*block_) ? "lo" : "")
               : epoll_ctl(poll_.get(), EPOLL_CTL_ADD, socket.get(), &readable) == 0) ||
      !set_option(socket, IPPROTO_IP, IP_PKTINFO, 1) || !set_option(socket, SOL_SOCKET, SO_TIMESTAMPNS, 1) ||
      !set_option(socket, SOL_UDP, UDP_GRO, int{offload_}) || bind(socket.get(), &name.any, length) != 0 ||
      getsockname(socket.get(), &name.any, &length) != 0)
    return fail("cannot open the cars' socket: {}", last_error());
  port_ = ntohs(name.v4.sin_port);
  return {};
}

void CarSocket::send(uint32_t car, const Address& to, ByteView datagram) {
  if (!offload_ || car != run_car_ || to != run_to_ || datagram.size() != run_size_ ||
      run_.size() == kRunMax * run_size_)
    flush();
  run_car_ = car;
  run_to_ = to;
  run_size_ = datagram.size();
  run_.insert(run_.end(), datagram.begin(), datagram.end());
}

// What a network refuses is lost, as in a cell, and its car has counted it.
void CarSocket::flush() {
  if (run_.empty()) return;
  node::SocketAddress relay{};
  iovec bytes{run_.data(), run_.size()};
  Control control{};
  msghdr message{&relay, node::to_socket_address(run_to_, AF_INET, relay), &bytes, 1, &control};
  if (block_)
    put_control(message, IPPROTO_IP, IP_PKTINFO,
                in_pktinfo{.ipi_spec_dst = {htonl(number_of(*block_) + run_car_)}});
  if (run_.size() > run_size_) put_control(message, SOL_UDP, UDP_SEGMENT, run_size_);
  const ssize_t sent = sendmsg(sockets_[run_car_ % sockets_.size()].get(), &message, 0);
  SIDELINK_ASSERT(sent == std::ssize(run_) || !block_ || !is_loopback(*block_));
  run_.clear();
}

uint32_t CarSocket::car_of(size_t index, ByteView datagram) const {
  const uint32_t first = car_firsts_.at(wire::parse_cellular(datagram).value().stream);
  return first + (index - first) % kSharedPorts;
}

size_t CarSocket::receive(const Reader& reader) {
  if (block_) return receive(0, reader);
  std::array<epoll_event, kSharedPorts> ready{};
  const int count = epoll_wait(poll_.get(), ready.data(), ready.size(), 0);
  size_t received = 0;
  for (int i = 0; i < count; ++i) received += receive(ready[i].data.u64, reader);
  return received;
}

size_t CarSocket::receive(size_t index, const Reader& reader) {
  std::array<mmsghdr, kBatch> messages{};
  std::array<iovec, kBatch> buffers{};
  std::array<Control, kBatch> controls{};
  for (size_t i = 0; i < kBatch; ++i) {
    buffers[i] = {&arrivals_[i * kRunBytesMax], kRunBytesMax};
    messages[i].msg_hdr = {nullptr, 0, &buffers[i], 1, &controls[i], sizeof(Control)};
  }
  const int count = recvmmsg(sockets_[index].get(), messages.data(), kBatch, MSG_DONTWAIT, nullptr);
  const auto ahead = wall_ahead();
  for (int i = 0; i < count; ++i) {
    msghdr& message = messages[i].msg_hdr;
    const ByteView run = ByteView(arrivals_).subspan(i * kRunBytesMax, messages[i].msg_len);
    const auto stamp = get_control<timespec>(message, SOL_SOCKET, SO_TIMESTAMPNS);
    const Instant arrived(std::chrono::round<Duration>(stamp.tv_sec * 1s + stamp.tv_nsec * 1ns - ahead));
    const in_addr to = get_control<in_pktinfo>(message, IPPROTO_IP, IP_PKTINFO).ipi_addr;
    const size_t size = get_control(message, SOL_UDP, UDP_GRO, static_cast<int>(run.size()));
    for (size_t at = 0; at < run.size(); at += size) {
      const ByteView datagram = run.subspan(at, std::min(size, run.size() - at));
      reader(block_ ? ntohl(to.s_addr) - number_of(*block_) : car_of(index, datagram), datagram, arrived);
    }
  }
  return std::max(count, 0);
}

uint64_t CarSocket::dropped() const {
  uint64_t all = 0;
  for (const Descriptor& socket : sockets_) {
    std::array<uint32_t, SK_MEMINFO_VARS> figures{};
    socklen_t length = sizeof figures;
    getsockopt(socket.get(), SOL_SOCKET, SO_MEMINFO, figures.data(), &length);
    all += figures[SK_MEMINFO_DROPS];
  }
  return all;
}

}  // namespace sidelink::bench
