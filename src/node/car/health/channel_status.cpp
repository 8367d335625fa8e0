#include "node/car/health/channel_status.h"

namespace sidelink::node {

std::string explain_channel(const car::ChannelStatus& channel) {
  if (channel.standing == wire::Standing::kWaiting)
    return "the radio channel is full, so the stream waits for a place";
  if (channel.standing == wire::Standing::kYielding)
    return "the radio channel is full, so the stream is about to give its place to one that waits";
  return "";
}

void add_channel_metrics(Metrics& out, const car::ChannelStatus& channel) {
  out.gauge("channel_streams", "Streams on the air in range, this car's included",
            static_cast<double>(channel.streams));
  out.gauge("channel_streams_waiting", "Streams in range that wait for a place, this car's included",
            static_cast<double>(channel.streams_waiting));
  out.gauge("channel_full", "Whether this car's stream waits for a place",
            channel.standing == wire::Standing::kWaiting);
  out.gauge("channel_fair_bytes_per_second",
            "The rate to which this car's stream is narrowed, or 0 if it is not",
            channel.fair_bytes_per_s.value_or(0));
  out.gauge("channel_turn_wait_seconds", "How long the last frame waited for its turn",
            to_seconds(channel.turn_wait));
  out.gauge("channel_load_ratio", "The share of the channel's time that is taken; 0 unless resends are on",
            channel.load);
  out.counter("channel_datagrams_dropped",
              "Requests, feedback and notices not sent, to spare a crowded channel",
              static_cast<double>(channel.datagrams_dropped));
}

std::string_view explain(car::RadioFit fit) {
  if (fit == car::RadioFit::kFits) return "";
  return fit == car::RadioFit::kNoFrame
             ? "the radio leaves no time for a frame: it needs a shorter selection window, or larger blocks"
             : "the radio leaves no time for a repair: it needs shorter selection windows";
}

}  // namespace sidelink::node
