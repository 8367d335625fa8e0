#include "relay/car_socket.h"

#include <linux/sock_diag.h>
#include <netinet/udp.h>

#include <cstring>

#include "node/io/clock.h"
#include "node/io/socket_address.h"
#include "node/io/socket_options.h"

namespace sidelink::bench {
namespace {

using node::set_option;

constexpr uint32_t kFirstAddress = 0x7f01'0000;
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

}  // namespace

Address car_address(uint32_t car, uint16_t port) {
  return node::from_socket_address({.v4 = {AF_INET, htons(port), {htonl(kFirstAddress + car)}}});
}

Result<> CarSocket::open(uint16_t relay_port, bool offload) {
  relay_port_ = relay_port;
  offload_ = offload;
  arrivals_.resize(kBatch * kRunBytesMax);
  socket_ = node::open_socket(AF_INET);
  if (!set_option(socket_, SOL_SOCKET, SO_RCVBUFFORCE, kBufferBytes))
    set_option(socket_, SOL_SOCKET, SO_RCVBUF, kBufferBytes);
  node::SocketAddress name{.v4 = {AF_INET}};
  socklen_t length = sizeof name.v4;
  if (!node::bind_to_interface(socket_, "lo") || !set_option(socket_, IPPROTO_IP, IP_PKTINFO, 1) ||
      !set_option(socket_, SOL_SOCKET, SO_TIMESTAMPNS, 1) ||
      !set_option(socket_, SOL_UDP, UDP_GRO, int{offload}) || bind(socket_.get(), &name.any, length) != 0 ||
      getsockname(socket_.get(), &name.any, &length) != 0)
    return fail("cannot open the cars' socket: {}", last_error());
  port_ = ntohs(name.v4.sin_port);
  return {};
}

void CarSocket::send(uint32_t car, ByteView datagram) {
  if (!offload_ || car != run_car_ || datagram.size() != run_size_ || run_.size() == kRunMax * run_size_)
    flush();
  run_car_ = car;
  run_size_ = datagram.size();
  run_.insert(run_.end(), datagram.begin(), datagram.end());
}

void CarSocket::flush() {
  if (run_.empty()) return;
  sockaddr_in relay{AF_INET, htons(relay_port_), {htonl(INADDR_LOOPBACK)}};
  iovec bytes{run_.data(), run_.size()};
  Control control{};
  msghdr message{&relay, sizeof relay, &bytes, 1, &control};
  put_control(message, IPPROTO_IP, IP_PKTINFO, in_pktinfo{.ipi_spec_dst = {htonl(kFirstAddress + run_car_)}});
  if (run_.size() > run_size_) put_control(message, SOL_UDP, UDP_SEGMENT, run_size_);
  const ssize_t sent = sendmsg(socket_.get(), &message, 0);
  SIDELINK_ASSERT(sent == std::ssize(run_));
  run_.clear();
}

size_t CarSocket::receive(const Reader& reader) {
  std::array<mmsghdr, kBatch> messages{};
  std::array<iovec, kBatch> buffers{};
  std::array<Control, kBatch> controls{};
  for (size_t i = 0; i < kBatch; ++i) {
    buffers[i] = {&arrivals_[i * kRunBytesMax], kRunBytesMax};
    messages[i].msg_hdr = {nullptr, 0, &buffers[i], 1, &controls[i], sizeof(Control)};
  }
  const int count = recvmmsg(socket_.get(), messages.data(), kBatch, MSG_DONTWAIT, nullptr);
  const auto ahead = wall_ahead();
  for (int i = 0; i < count; ++i) {
    msghdr& message = messages[i].msg_hdr;
    const ByteView run = ByteView(arrivals_).subspan(i * kRunBytesMax, messages[i].msg_len);
    const auto stamp = get_control<timespec>(message, SOL_SOCKET, SO_TIMESTAMPNS);
    const Instant arrived(std::chrono::round<Duration>(stamp.tv_sec * 1s + stamp.tv_nsec * 1ns - ahead));
    const in_addr to = get_control<in_pktinfo>(message, IPPROTO_IP, IP_PKTINFO).ipi_addr;
    const size_t size = get_control(message, SOL_UDP, UDP_GRO, static_cast<int>(run.size()));
    for (size_t at = 0; at < run.size(); at += size)
      reader(ntohl(to.s_addr) - kFirstAddress, run.subspan(at, std::min(size, run.size() - at)), arrived);
  }
  return std::max(count, 0);
}

uint64_t CarSocket::dropped() const {
  std::array<uint32_t, SK_MEMINFO_VARS> figures{};
  socklen_t length = sizeof figures;
  getsockopt(socket_.get(), SOL_SOCKET, SO_MEMINFO, figures.data(), &length);
  return figures[SK_MEMINFO_DROPS];
}

}  // namespace sidelink::bench
