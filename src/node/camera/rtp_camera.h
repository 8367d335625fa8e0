// A camera that sends RTP, whichever way its packets reach us.
#pragma once

#include "media/decoding/rtp_decoder.h"
#include "node/camera/live_camera.h"
#include "node/io/clock.h"
#include "node/io/udp_socket.h"

namespace sidelink::node {

class RtpTransport {
 public:
  virtual ~RtpTransport() = default;

  virtual int descriptor() const = 0;   // readable when receive() has something
  virtual Result<Batch> receive() = 0;  // RTP, and any RTCP that comes the same way
  virtual Batch receive_rtcp() = 0;     // from a port of its own, if it has one
  virtual void send_rtcp(ByteView datagram) = 0;
  virtual bool wants_reports() const { return false; }  // receiver reports keep its session alive
  virtual PortCounters counters() const { return {}; }
};

// The port after RTP's. Reports are rare, and bear the time of their arrival, so it is read only now and
// then.
class RtcpPort {
 public:
  static Result<RtcpPort> open(const Address& rtp);

  Batch receive();
  void send(const Address& to, ByteView datagram);

 private:
  explicit RtcpPort(std::unique_ptr<UdpSocket> socket) : socket_(std::move(socket)) {}

  std::unique_ptr<UdpSocket> socket_;
  Instant read_at_ = kLongAgo;
};

class RtpCamera final : public LiveCamera {
 public:
  RtpCamera(std::shared_ptr<RtpTransport> transport, const media::VideoDescription& video,
            const CameraSettings& settings);
  ~RtpCamera() override { memory_->clock = decoder_.clock(); }

  Result<Reading> read() override;
  PortCounters counters() const override { return transport_->counters(); }

 private:
  bool is_overworked();

  std::shared_ptr<RtpTransport> transport_;
  std::shared_ptr<CameraMemory> memory_;
  media::Provenance from_;  // of the next picture
  media::RtpDecoder decoder_;
  Instant heard_;
  Instant report_at_;
  Instant measured_from_ = system_now();
  Duration decoding_{};  // since then
  bool overworked_ = false;
};

}  // namespace sidelink::node
