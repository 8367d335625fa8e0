#include "node/camera/rtp_camera.h"

#include <poll.h>

#include "base/random.h"
#include "node/io/busy.h"
#include "node/io/clock.h"

namespace sidelink::node {
namespace {

constexpr Duration kReadReportsEvery = 20ms;
constexpr Duration kReportEvery = 1s;
constexpr Duration kMeasureFor = 1s;
constexpr Duration kHung = 2s;         // A decoder that takes this long over one batch is not merely slow.
constexpr double kBusyShareMax = 0.8;  // of the time, spent decoding

}  // namespace

Result<RtcpPort> RtcpPort::open(const Address& rtp) {
  if (rtp.port == UINT16_MAX) return fail("no port follows {}", rtp.port);
  return UdpSocket::open({.bind = {rtp.ip, static_cast<uint16_t>(rtp.port + 1)},
                          .buffer_bytes = 16 << 10,
                          .address_may_come = true})
      .map([](std::unique_ptr<UdpSocket> socket) { return RtcpPort(std::move(socket)); });
}

Batch RtcpPort::receive() {
  const Instant now = system_now();
  if (now < read_at_) return {};
  read_at_ = now + kReadReportsEvery;
  return socket_->receive();
}

void RtcpPort::send(const Address& to, ByteView datagram) {
  socket_->send(to, datagram);
  socket_->flush();
}

RtpCamera::RtpCamera(std::shared_ptr<RtpTransport> transport, const media::VideoDescription& video,
                     const CameraSettings& settings)
    : transport_(std::move(transport)),
      memory_(settings.memory),
      from_{.compressed = true, .dated = settings.timing.require_reports},
      decoder_(video, settings.recalled_timing(), settings.format.size,
               static_cast<uint32_t>(SystemEntropy().next())),
      heard_(system_now() + kStartAllowance),
      report_at_(system_now() + kReportEvery) {
  if (memory_->clock) decoder_.resume(*memory_->clock);
}

bool RtpCamera::is_overworked() {
  const Instant now = system_now();
  if (const Duration span = now - measured_from_; span >= kMeasureFor) {
    overworked_ = to_ms(std::exchange(decoding_, {})) > kBusyShareMax * to_ms(span);
    measured_from_ = now;
  }
  return overworked_;
}

Result<Reading> RtpCamera::read() {
  const Busy busy("reading the camera");
  for (const Instant until = system_now() + kWaitMax;;) {
    const Instant now = system_now();
    const Result<Batch> batch = transport_->receive();
    if (!batch) return fail(batch.error());
    for (const Arrival& arrival : batch->arrivals) {
      decoder_.on_datagram(arrival.bytes, arrival.at);
      if (!media::is_rtcp(arrival.bytes)) heard_ = now;
      from_.bytes += arrival.bytes.size();
    }
    if (const Duration spent = system_now() - now; spent < kHung) decoding_ += spent;
    if (!batch->drained && now < until) continue;
    if (batch->drained) decoder_.tick(now);
    for (const Arrival& arrival : transport_->receive_rtcp().arrivals)
      if (media::is_rtcp(arrival.bytes)) decoder_.on_datagram(arrival.bytes, arrival.at);
    if (transport_->wants_reports() && now >= report_at_) {
      report_at_ = now + kReportEvery;
      transport_->send_rtcp(decoder_.receiver_report(now));
    }
    if (const std::optional<Bytes> request = decoder_.take_key_request(now)) transport_->send_rtcp(*request);
    memory_->reports.keep(decoder_.clock().understatement().record(), now);
    Reading reading{decoder_.take_picture(), decoder_.take_problem(), from_};
    if (reading.picture) from_.bytes = 0;
    // Frames that wait for the decoder look like those of a camera that is behind.
    if (is_overworked() && !reading.problem.empty())
      reading.problem =
          "this computer cannot decode the camera's video as fast as it comes: lower the camera's "
          "picture size or frame rate";
    if (now - heard_ > kSilenceMax) {
      heard_ = now;
      return fail("no RTP has come for {} s", to_seconds(kSilenceMax));
    }
    if (reading.picture || !reading.problem.empty() || now >= until) return reading;
    wait_for(transport_->descriptor(), POLLIN, std::min(until, decoder_.next_wakeup()));
  }
}

}  // namespace sidelink::node
