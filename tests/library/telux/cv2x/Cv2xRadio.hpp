// A stand-in for the few calls of Qualcomm's telematics SDK that examples/cv2x_car.h makes. Its flows are
// IPv6 sockets on loopback, on free ports. It has no slots: the lab models those.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <functional>
#include <future>
#include <memory>

// NOLINTBEGIN: the names are the SDK's.
namespace telux::common {
enum class Status { SUCCESS, FAILED };
enum class ErrorCode { SUCCESS, GENERIC_FAILURE };
}  // namespace telux::common

namespace telux::cv2x {

using common::ErrorCode;
using common::Status;

enum class TrafficIpType { TRAFFIC_IP };

struct SpsFlowInfo {
  uint64_t periodicityMs = 100;
  uint32_t nbytesReserved = 0;
  bool autoRetransEnabled = true;
};

struct Cv2xRadioCapabilities {
  uint32_t linkIpMtuBytes = 1500;
};

class LoopbackSocket {
 public:
  LoopbackSocket() {
    socklen_t size = sizeof address_;
    if (bind(socket_, any(), size) != 0 || getsockname(socket_, any(), &size) != 0)
      throw std::runtime_error("there is no IPv6 on loopback");
  }
  LoopbackSocket(const LoopbackSocket&) = delete;
  ~LoopbackSocket() { close(socket_); }

  int getSock() const { return socket_; }
  bool lead_to(LoopbackSocket& peer) { return connect(socket_, peer.any(), sizeof address_) == 0; }

 private:
  sockaddr* any() { return reinterpret_cast<sockaddr*>(&address_); }

  int socket_ = socket(AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  sockaddr_in6 address_{.sin6_family = AF_INET6, .sin6_addr = in6addr_loopback};
};
using ICv2xTxFlow = LoopbackSocket;
using ICv2xRxSubscription = LoopbackSocket;

struct ICv2xRadio {
  using Socket = std::shared_ptr<LoopbackSocket>;
  using Answer = std::function<void(Socket, ErrorCode)>;

  std::future<Status> onReady() {
    return std::async(std::launch::deferred, [] { return Status::SUCCESS; });
  }
  Cv2xRadioCapabilities getCapabilities() const { return capabilities; }

  Status createTxSpsFlow(TrafficIpType, uint32_t, const SpsFlowInfo& info, uint16_t, bool, uint16_t,
                         std::function<void(Socket, Socket, ErrorCode, ErrorCode)> answer) {
    const auto video = std::make_shared<LoopbackSocket>();
    const auto events = std::make_shared<LoopbackSocket>();
    if (!video->lead_to(reserved_air) || !events->lead_to(event_air)) return Status::FAILED;
    reservation = info;
    answer(video, events, ErrorCode::SUCCESS, ErrorCode::SUCCESS);
    return Status::SUCCESS;
  }
  Status createRxSubscription(TrafficIpType, uint16_t, Answer answer) {
    const auto made = std::make_shared<LoopbackSocket>();
    answer(made, antenna.lead_to(*made) ? ErrorCode::SUCCESS : ErrorCode::GENERIC_FAILURE);
    return Status::SUCCESS;
  }
  Status changeSpsFlowInfo(Socket flow, const SpsFlowInfo& info, Answer answer) {
    reservation = info;
    answer(flow, ErrorCode::SUCCESS);
    return Status::SUCCESS;
  }
  Status closeTxFlow(Socket, Answer) { return Status::SUCCESS; }
  Status closeRxSubscription(Socket, Answer) { return Status::SUCCESS; }

  // For a test, which reads what each flow sends, and writes what the radio hears.
  LoopbackSocket reserved_air;
  LoopbackSocket event_air;
  LoopbackSocket antenna;
  Cv2xRadioCapabilities capabilities;
  SpsFlowInfo reservation;
};

}  // namespace telux::cv2x
// NOLINTEND
