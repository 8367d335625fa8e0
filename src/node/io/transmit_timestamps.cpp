#include "node/io/transmit_timestamps.h"

#include <linux/errqueue.h>
#include <linux/net_tstamp.h>

#include "node/io/socket_options.h"
#include "node/io/udp_calls.h"

namespace sidelink::node {
namespace {

constexpr int kBatch = 32;
constexpr size_t kStampsMax = 40'000;
constexpr size_t kCopyBytesMax = 1500;
constexpr int kNumbered = SOF_TIMESTAMPING_OPT_ID | SOF_TIMESTAMPING_OPT_TSONLY;

// Nothing is sent, since the socket may not broadcast. An item that is not known is refused before that.
bool kernel_takes_numbers() {
  const Descriptor probe = open_socket(AF_INET);
  sockaddr_in everyone{AF_INET, htons(9), {INADDR_BROADCAST}};
  msghdr header{&everyone, sizeof everyone};
  udp::Control control;
  udp::add_item(header, control, SOL_SOCKET, kStampNumberItem, uint32_t{1});
  return probe && set_option(probe, SOL_SOCKET, SO_TIMESTAMPING, kNumbered) &&
         sendmsg(probe.get(), &header, MSG_DONTWAIT) < 0 && (errno == EACCES || errno == ENETUNREACH);
}

}  // namespace

bool number_stamps(const Descriptor& socket) {
  return may_number_stamps && kernel_takes_numbers() && set_option(socket, SOL_SOCKET, SO_TIMESTAMPNS, 0) &&
         set_option(socket, SOL_SOCKET, SO_TIMESTAMPING, kNumbered);
}

void read_stamp_numbers(const Descriptor& socket, std::vector<uint32_t>& out) {
  std::array<udp::Control, kBatch> controls;
  std::array<mmsghdr, kBatch> errors;
  for (int count = kBatch; count == kBatch;) {
    for (size_t i = 0; i < kBatch; ++i)
      errors[i] = {.msg_hdr = {.msg_control = &controls[i], .msg_controllen = sizeof controls[i]}};
    count = recvmmsg(socket.get(), errors.data(), kBatch, MSG_ERRQUEUE | MSG_DONTWAIT, nullptr);
    for (int i = 0; i < count && out.size() < kStampsMax; ++i) {
      msghdr& header = errors[i].msg_hdr;
      for (cmsghdr* item = CMSG_FIRSTHDR(&header); item != nullptr; item = CMSG_NXTHDR(&header, item)) {
        if (item->cmsg_type != (item->cmsg_level == IPPROTO_IP ? IP_RECVERR : IPV6_RECVERR) ||
            item->cmsg_level == SOL_SOCKET)
          continue;
        const auto error = udp::read_item<sock_extended_err>(item);
        if (error.ee_origin == SO_EE_ORIGIN_TIMESTAMPING) out.push_back(error.ee_data);
      }
    }
  }
}

void read_stamp_copies(const Descriptor& socket, std::vector<Bytes>& out) {
  std::array<std::array<uint8_t, kCopyBytesMax>, kBatch> packets;
  std::array<iovec, kBatch> vectors;
  std::array<mmsghdr, kBatch> errors;
  for (int count = kBatch; count == kBatch;) {
    for (size_t i = 0; i < kBatch; ++i) {
      vectors[i] = {packets[i].data(), packets[i].size()};
      errors[i] = {.msg_hdr = {.msg_iov = &vectors[i], .msg_iovlen = 1}};
    }
    count = recvmmsg(socket.get(), errors.data(), kBatch, MSG_ERRQUEUE | MSG_DONTWAIT, nullptr);
    for (int i = 0; i < count && out.size() < kStampsMax; ++i)
      out.emplace_back(packets[i].begin(),
                       packets[i].begin() + std::min<size_t>(errors[i].msg_len, kCopyBytesMax));
  }
}

}  // namespace sidelink::node
