#include "node/camera/rtp_camera.h"

#include <poll.h>

#include "base/random.h"
#include "node/io/busy.h"
#include "node/io/clock.h"

namespace sidelink::node {

RtpCamera::RtpCamera(std::shared_ptr<RtpTransport> transport, const media::VideoDescription& video,
                     const CameraSettings& settings)
    : transport_(std::move(transport)),
      memory_(settings.memory),
      decoder_(video, settings.timing, settings.format.size, static_cast<uint32_t>(SystemEntropy().next())),
      heard_(system_now() + kStartAllowance) {
  if (memory_->clock) decoder_.resume(*memory_->clock);
}

Result<Reading> RtpCamera::read() {
  const Busy busy("reading the camera");
  for (const Instant until = system_now() + kWaitMax;;) {
    const Instant now = system_now();
    const Result<Batch> batch = transport_->receive();
    if (!batch) return fail(batch.error());
    for (const Arrival& arrival : batch->arrivals) {
      decoder_.on_datagram(arrival.bytes, arrival.at);
      heard_ = now;
    }
    if (!batch->drained && now < until) continue;
    if (batch->drained) decoder_.tick(now);
    if (const std::optional<Bytes> request = decoder_.take_key_request(now)) transport_->send_rtcp(*request);
    Reading reading{decoder_.take_picture(), decoder_.take_problem()};
    if (now - heard_ > kSilenceMax) {
      heard_ = now;
      return fail("no RTP has come for {} s", to_seconds(kSilenceMax));
    }
    if (reading.picture || !reading.problem.empty() || now >= until) return reading;
    wait_for(transport_->descriptor(), POLLIN, std::min(until, decoder_.next_wakeup()));
  }
}

}  // namespace sidelink::node
