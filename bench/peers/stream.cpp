#include "peers/stream.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "media/sources/frame_generator.h"
#include "node/io/clock.h"

namespace sidelink::bench {
namespace {

void sleep_until(Instant instant) { std::this_thread::sleep_for(instant - node::system_now()); }

}  // namespace

Stream::Stream(const lab::Scenario& scenario, const lab::ConvoyPlan& plan, Instant zero) : zero_(zero) {
  const lab::VideoSpec& video = scenario.groups[plan.group].video;
  encoding_ = from_ms(video.capture_ms + video.encode_ms);
  decoding_ = video.decode_time();
  media::FrameGenerator camera(
      {.bitrate_mbps = video.bitrate_mbps, .fps = video.fps, .size_spread = video.size_spread}, scenario.seed,
      plan.cars[kSender].id);
  const lab::Span session = plan.cars[kSender].sessions.at(0).span;
  uint32_t packets = 0;
  for (RunTime capture = session.from; capture < session.until;
       capture = session.from + from_seconds(static_cast<double>(frames_.size()) / video.fps)) {
    const size_t bytes = camera.next(Instant(capture), {})->bytes.size();
    const auto count = static_cast<uint32_t>((bytes + kPayloadBytesMax - 1) / kPayloadBytesMax);
    frames_.push_back({capture, bytes, packets, packets + count});
    packets += count;
  }
  deliveries_.assign(plan.cars.size() - 1, std::vector<RunTime>(packets, lab::kEndOfTime));
}

Result<> Stream::play(const std::vector<std::unique_ptr<Peer>>& sessions) const {
  if (node::system_now() > zero_) return fail("the peer was not ready in time: the machine is too busy");
  Bytes payload;
  for (const Frame& frame : frames_) {
    sleep_until(zero_ + frame.capture + encoding_);
    size_t left = frame.bytes;
    for (uint32_t packet = frame.packet_first; packet < frame.packet_end; ++packet) {
      payload.clear();
      ByteWriter(payload).put(packet);
      payload.resize(left / (frame.packet_end - packet));
      left -= payload.size();
      for (const auto& session : sessions)
        if (auto sent = session->send({payload, frame.capture, packet + 1 == frame.packet_end}); !sent)
          return sent;
    }
  }
  std::this_thread::sleep_for(kFrameDeadline);
  return {};
}

void Stream::deliver(uint32_t receiver, ByteView payload) {
  RunTime& delivery = deliveries_[receiver].at(packet_of(payload));
  delivery = std::min(delivery, node::system_now() - zero_);
}

nlohmann::json Stream::score(const Route& route) const {
  std::map<std::string, size_t> counts{{"cellular_bytes", route.billed_bytes()},
                                       {"resent_bytes", route.resent_bytes()}};
  for (const Frame& frame : frames_) counts["stream_bytes"] += frame.bytes;
  for (uint32_t receiver = 0; receiver < deliveries_.size(); ++receiver) score(receiver, route, counts);
  return counts;
}

void Stream::score(uint32_t receiver, const Route& route, std::map<std::string, size_t>& counts) const {
  const std::vector<RunTime>& deliveries = deliveries_[receiver];
  std::vector<RunTime> originals(deliveries.size(), lab::kEndOfTime);
  std::vector<RunTime> arrivals = originals;
  std::vector<size_t> repair_bytes(deliveries.size());
  for (const Trip& trip : route.trips()) {
    if (trip.receiver != receiver) continue;
    if (trip.kind == Kind::kVideo) originals.at(trip.packet) = trip.arrival;
    arrivals.at(trip.packet) = std::min(arrivals.at(trip.packet), trip.arrival);
    repair_bytes.at(trip.packet) += trip.billed_bytes;
  }

  counts["frames"] += frames_.size();
  for (const Frame& frame : frames_) {
    const RunTime deadline = frame.capture + kFrameDeadline - decoding_;
    const auto missed = [&](const std::vector<RunTime>& times) {
      return *std::max_element(times.begin() + frame.packet_first, times.begin() + frame.packet_end) >
             deadline;
    };
    // Judging at the socket forgives a peer its playout buffer, and whatever a busy machine adds to that.
    const bool frame_missed = missed(arrivals);
    counts["missed_at_socket"] += frame_missed;
    counts["missed_at_application"] += missed(deliveries);
    counts["missed_unrepaired"] += missed(originals);
    for (uint32_t packet = frame.packet_first; packet < frame.packet_end; ++packet) {
      const bool spurious = originals[packet] <= deadline;
      counts["repair_bytes"] += repair_bytes[packet];
      counts["spurious_bytes"] += spurious ? repair_bytes[packet] : 0;
      counts["late_bytes"] += !spurious && frame_missed ? repair_bytes[packet] : 0;
    }
  }
}

}  // namespace sidelink::bench
