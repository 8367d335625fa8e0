#include "node/camera/rtsp_camera.h"

#include "base/number.h"
#include "node/camera/rtp_camera.h"
#include "node/camera/rtsp_connection.h"
#include "node/io/clock.h"
#include "node/io/udp_socket.h"

namespace sidelink::node {
namespace {

constexpr int kOk = 200;
constexpr int kRedirectsMax = 3;
constexpr int kPortTries = 64;
constexpr Duration kTimeoutDefault = 60s;

Result<RtspMessage> expect_ok(const Result<RtspMessage>& answer, std::string_view method) {
  if (!answer || answer->status == kOk) return answer;
  return fail("the camera answers {} with {:.80}", method, answer->first_line);
}

// Of "6000-6001", such as a Transport header has.
uint16_t first_of(const std::string& range) {
  return parse_number<uint16_t>(range.substr(0, range.find('-'))).value_or(0);
}

class RtspSession final : public RtpTransport {
 public:
  RtspSession(RtspConnection connection, std::string url, bool has_get_parameter)
      : connection_(std::move(connection)),
        url_(std::move(url)),
        keep_alive_(has_get_parameter ? "GET_PARAMETER" : "OPTIONS") {}

  // A camera has room for few sessions, and would keep this one until it timed out.
  ~RtspSession() override { connection_.send_request("TEARDOWN", url_); }

  Result<> play(const std::string& track) {
    Result<RtspMessage> answer =
        connection_.request("SETUP", track, "Transport: RTP/AVP/TCP;unicast;interleaved=0-1\r\n");
    if (answer && answer->status != kOk) answer = set_up_udp(track);
    if (answer = expect_ok(answer, "SETUP"); !answer) return fail(answer.error());
    const std::string session = answer->header("session");
    const std::string transport = answer->header("transport");
    connection_.set_session(session.substr(0, session.find(';')));
    connection_.set_channel(static_cast<uint8_t>(first_of(parameter_of(transport, "interleaved"))));
    camera_rtcp_ = {connection_.peer().ip,
                    static_cast<uint16_t>(first_of(parameter_of(transport, "server_port")) + 1)};
    if (const auto seconds = parse_number<uint16_t>(parameter_of(session, "timeout")); seconds > 0)
      timeout_ = *seconds * 1s;
    keep_alive_at_ = system_now() + timeout_ / 3;
    return expect_ok(connection_.request("PLAY", url_, "Range: npt=0.000-\r\n"), "PLAY").map([](const auto&) {
    });
  }

  int descriptor() const override { return rtp_ ? rtp_->descriptor() : connection_.descriptor(); }

  Result<Batch> receive() override {
    if (const Instant now = system_now(); now >= keep_alive_at_) {
      keep_alive_at_ = now + timeout_ / 3;
      if (const Result<> sent = connection_.send_request(keep_alive_, url_); !sent) return fail(sent.error());
    }
    Result<Batch> interleaved = connection_.receive();
    return interleaved && rtp_ ? rtp_->receive() : interleaved;
  }

  void send_rtcp(ByteView datagram) override {
    if (!rtp_)
      return static_cast<void>(connection_.send_rtcp(datagram));  // receive() tells of a broken connection
    rtcp_->send(camera_rtcp_, datagram);
    rtcp_->flush();
  }

  PortCounters counters() const override { return rtp_ ? rtp_->counters() : PortCounters{}; }

 private:
  // RTP has an even port, and RTCP the next. What comes to that one is not needed.
  Result<RtspMessage> set_up_udp(const std::string& track) {
    for (int tries = 0; tries < kPortTries; ++tries) {
      auto rtp = UdpSocket::open({});
      if (!rtp) return fail(rtp.error());
      const uint16_t port = (*rtp)->local_address().port;
      auto rtcp = UdpSocket::open({.bind = {.port = static_cast<uint16_t>(port | 1)}, .buffer_bytes = 4096});
      if (!rtcp) continue;
      rtp_ = std::move(*rtp);
      rtcp_ = std::move(*rtcp);
      return connection_.request(
          "SETUP", track, fmt::format("Transport: RTP/AVP;unicast;client_port={}-{}\r\n", port, port + 1));
    }
    return fail("no pair of UDP ports is free");
  }

  RtspConnection connection_;
  std::string url_;
  std::string_view keep_alive_;
  Duration timeout_ = kTimeoutDefault;
  Instant keep_alive_at_ = kNever;
  std::unique_ptr<UdpSocket> rtp_;
  std::unique_ptr<UdpSocket> rtcp_;
  Address camera_rtcp_;
};

Result<std::unique_ptr<LiveCamera>> open_at(const RtspAddress& address, const CameraSettings& settings,
                                            int redirects) {
  Result<RtspConnection> connection = RtspConnection::open(address, settings.stop);
  if (!connection) return fail(connection.error());
  const Result<RtspMessage> options = connection->request("OPTIONS", address.url);
  if (!options) return fail(options.error());
  Result<RtspMessage> answer = connection->request("DESCRIBE", address.url, "Accept: application/sdp\r\n");
  if (answer && answer->status / 100 == 3 && redirects < kRedirectsMax) {
    Result<RtspAddress> moved = parse_rtsp_address(answer->header("location"));
    if (!moved) return fail(moved.error());
    if (moved->host == address.host && moved->user.empty())
      std::tie(moved->user, moved->password) = std::tie(address.user, address.password);
    return open_at(*moved, settings, redirects + 1);
  }
  if (answer = expect_ok(answer, "DESCRIBE"); !answer) return fail(answer.error());
  const Result<media::VideoDescription> video = media::parse_sdp(answer->body);
  if (!video) return fail("the camera's SDP, line {}", video.error().message);

  std::string base = answer->header("content-base");
  if (base.empty()) base = address.url;
  if (video->session_control.starts_with("rtsp://")) base = video->session_control;
  const bool has_get_parameter = options->header("public").find("GET_PARAMETER") != std::string::npos;
  const auto session = std::make_shared<RtspSession>(std::move(*connection), base, has_get_parameter);
  if (const Result<> playing = session->play(join_url(base, video->control)); !playing)
    return fail(playing.error());
  return std::make_unique<RtpCamera>(session, *video, settings);
}

}  // namespace

Result<std::unique_ptr<LiveCamera>> open_rtsp_camera(const std::string& address,
                                                     const CameraSettings& settings) {
  return parse_rtsp_address(address).and_then(
      [&](const RtspAddress& parsed) { return open_at(parsed, settings, 0); });
}

}  // namespace sidelink::node
