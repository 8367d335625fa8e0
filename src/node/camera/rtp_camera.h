// A camera that sends RTP, whichever way its packets reach us.
#pragma once

#include "media/decoding/rtp_decoder.h"
#include "node/camera/live_camera.h"

namespace sidelink::node {

class RtpTransport {
 public:
  virtual ~RtpTransport() = default;

  virtual int descriptor() const = 0;  // readable when receive() has something
  virtual Result<Batch> receive() = 0;
  virtual void send_rtcp(ByteView datagram) = 0;
  virtual PortCounters counters() const { return {}; }
};

class RtpCamera final : public LiveCamera {
 public:
  RtpCamera(std::shared_ptr<RtpTransport> transport, const media::VideoDescription& video,
            const CameraSettings& settings);
  ~RtpCamera() override { memory_->clock = decoder_.clock(); }

  Result<Reading> read() override;
  PortCounters counters() const override { return transport_->counters(); }
  bool compresses() const override { return true; }

 private:
  std::shared_ptr<RtpTransport> transport_;
  std::shared_ptr<CameraMemory> memory_;
  media::RtpDecoder decoder_;
  Instant heard_;
};

}  // namespace sidelink::node
