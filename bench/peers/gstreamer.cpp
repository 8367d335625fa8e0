// GStreamer's RTP stack with NACKs and RFC 4588 retransmission: the parts of rtpbin, with the settings that
// missed the fewest frames under the cap (docs/benchmarks.md).
#include <gst/app/app.h>
#include <gst/gst.h>

#include "peers/peer.h"

namespace sidelink::bench {
namespace {

constexpr uint8_t kVideoType = 96;
constexpr uint8_t kRepairType = 97;
constexpr int kClockHz = 90'000;
constexpr uint32_t kSource = 1;
constexpr size_t kHeaderBytes = 12;
constexpr size_t kRepairHeaderBytes = kHeaderBytes + 2;

// The receiver waits 6 ms for reordering when its requests are quick, and cannot afford to when they are not.
constexpr const char* kPatient = "rtx-max-retries=1 rtx-delay=6 rtx-delay-reorder=0 rtx-next-seqnum=true";
constexpr const char* kEager = "rtx-max-retries=1 rtx-delay=0 rtx-next-seqnum=false";
// Resends on the direct link are free, so there it keeps asking.
constexpr const char* kPersistent =
    "rtx-delay=0 rtx-delay-reorder=0 rtx-next-seqnum=true rtx-retry-timeout=3 rtx-min-retry-timeout=3 "
    "rtx-retry-period=45";

// What the two ends share.
constexpr const char* kCommon =
    "rtpsession name=session rtp-profile=avpf probation=0 bandwidth=4000000 rtcp-fraction=0.5 "
    "  rtcp-min-interval=1000000000 "
    "udpsrc name=control_in address=127.0.0.1 port=0 reuse=false ! session.recv_rtcp_sink "
    "session.send_rtcp_src ! udpsink name=control_out host=127.0.0.1 sync=false async=false ";

std::string caps() {
  return fmt::format("caps=\"application/x-rtp,media=video,encoding-name=X-BENCH,clock-rate={},payload={}\"",
                     kClockHz, kVideoType);
}

std::string type_map() {
  return fmt::format("payload-type-map=\"application/x-rtp-pt-map,{}=(uint){}\"", kVideoType, kRepairType);
}

std::string sender_description() {
  return fmt::format(
      "{} appsrc name=camera is-live=true format=time do-timestamp=true {} ! rtprtxsend {} "
      "! session.send_rtp_sink "
      "session.send_rtp_src ! udpsink name=video_out host=127.0.0.1 sync=false async=false",
      kCommon, caps(), type_map());
}

std::string receiver_description(const char* detection) {
  return fmt::format(
      "{} udpsrc name=video_in address=127.0.0.1 port=0 reuse=false {} ! session.recv_rtp_sink "
      "session.recv_rtp_src ! rtprtxreceive {} ! rtpssrcdemux "
      "! rtpjitterbuffer latency=60 do-lost=true do-retransmission=true {} "
      "! fakesink name=display signal-handoffs=true sync=false async=false",
      kCommon, caps(), type_map(), detection);
}

Contents classify_video(ByteView datagram) {
  if (datagram.size() <= kRepairHeaderBytes) return {};
  if ((datagram[1] & 0x7f) == kRepairType) return {Kind::kRepair, datagram.subspan(kRepairHeaderBytes)};
  return {Kind::kVideo, datagram.subspan(kHeaderBytes)};
}

GstCaps* caps_of_type(GstElement* /*session*/, guint type, gpointer /*unused*/) {
  return gst_caps_new_simple("application/x-rtp", "clock-rate", G_TYPE_INT, kClockHz, "payload", G_TYPE_INT,
                             type, nullptr);
}

void on_packet(GstElement* /*sink*/, GstBuffer* buffer, GstPad* /*pad*/, gpointer deliver) {
  GstMapInfo mapped;
  SIDELINK_ASSERT(gst_buffer_map(buffer, &mapped, GST_MAP_READ));
  (*static_cast<Deliver*>(deliver))(ByteView(mapped.data, mapped.size).subspan(kHeaderBytes));
  gst_buffer_unmap(buffer, &mapped);
}

class Pipeline {
 public:
  Pipeline() = default;
  Pipeline(const Pipeline&) = delete;
  Pipeline& operator=(const Pipeline&) = delete;
  ~Pipeline() {
    if (bin_ == nullptr) return;
    gst_element_set_state(bin_, GST_STATE_NULL);
    gst_object_unref(bin_);
  }

  // Its sources have their ports after this.
  Result<> build(const std::string& description) {
    g_autoptr(GError) error = nullptr;
    bin_ = gst_parse_launch(description.c_str(), &error);
    if (error != nullptr) return fail("GStreamer: {}", error->message);
    g_signal_connect(element("session"), "request-pt-map", G_CALLBACK(caps_of_type), nullptr);
    return enter(GST_STATE_READY);
  }

  Result<> enter(GstState state) {
    if (gst_element_set_state(bin_, state) == GST_STATE_CHANGE_FAILURE)
      return fail("GStreamer: a pipeline did not start");
    return {};
  }

  // Borrowed from the pipeline.
  GstElement* element(const char* name) const {
    GstElement* found = gst_bin_get_by_name(GST_BIN(bin_), name);
    gst_object_unref(found);
    return found;
  }

  Address address_of(const char* source) const {
    int port = 0;
    g_object_get(element(source), "port", &port, nullptr);
    return loopback_address(static_cast<uint16_t>(port));
  }

  void aim(const char* sink, const Address& to) const {
    g_object_set(element(sink), "port", to.port, nullptr);
  }

 private:
  GstElement* bin_ = nullptr;
};

class Gstreamer final : public Peer {
 public:
  explicit Gstreamer(Deliver deliver) : deliver_(std::move(deliver)) { gst_init(nullptr, nullptr); }

  Result<> connect(Road& road, uint32_t receiver, const char* detection) {
    if (auto built = sender_.build(sender_description()); !built) return built;
    if (auto built = receiver_.build(receiver_description(detection)); !built) return built;
    g_signal_connect(receiver_.element("display"), "handoff", G_CALLBACK(on_packet), &deliver_);
    camera_ = GST_APP_SRC(sender_.element("camera"));

    // Nothing flows back along the video's lane, so its sending end needs no listener.
    const auto video =
        road.open_lane(receiver, {Address{}, receiver_.address_of("video_in")}, classify_video);
    if (!video) return fail(video.error());
    const auto control =
        road.open_lane(receiver, {sender_.address_of("control_in"), receiver_.address_of("control_in")},
                       [](ByteView) { return Contents{}; });
    if (!control) return fail(control.error());
    sender_.aim("video_out", (*video)[kSender]);
    sender_.aim("control_out", (*control)[kSender]);
    receiver_.aim("control_out", (*control)[kReceiver]);
    return receiver_.enter(GST_STATE_PLAYING).and_then([&] { return sender_.enter(GST_STATE_PLAYING); });
  }

  Result<> send(const Packet& packet) override {
    Bytes datagram;
    ByteWriter writer(datagram);
    writer.put(uint8_t{0x80});
    writer.put(static_cast<uint8_t>(kVideoType | (packet.ends_frame ? 0x80 : 0)));
    writer.put(sequence_++);
    writer.put(static_cast<uint32_t>(std::llround(to_seconds(packet.capture) * kClockHz)));
    writer.put(kSource);
    writer.put_bytes(packet.payload);
    if (gst_app_src_push_buffer(camera_, gst_buffer_new_memdup(datagram.data(), datagram.size())) !=
        GST_FLOW_OK)
      return fail("GStreamer: the sender refused a packet");
    return {};
  }

 private:
  Deliver deliver_;
  Pipeline sender_;
  Pipeline receiver_;
  GstAppSrc* camera_ = nullptr;
  uint16_t sequence_ = 0;
};

}  // namespace

Result<std::unique_ptr<Peer>> start_gstreamer(Road& road, uint32_t receiver, const RoutePolicy& policy,
                                              const Tuning& tuning, Deliver deliver) {
  std::string detection = policy.resend_direct ? kPersistent : policy.control_on_cellular ? kEager : kPatient;
  // These are properties of the jitter buffer, and the last value given for one counts.
  for (const auto& [name, value] : tuning) detection += fmt::format(" {}={}", name, value);
  auto peer = std::make_unique<Gstreamer>(std::move(deliver));
  if (const auto connected = peer->connect(road, receiver, detection.c_str()); !connected)
    return fail(connected.error());
  return peer;
}

}  // namespace sidelink::bench
