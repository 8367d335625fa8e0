#include "node/camera/rtsp_camera.h"

#include <absl/strings/match.h>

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
// Cameras lock an address out after a few bad logins, so each refusal doubles the wait before the next.
constexpr Duration kLoginWaitFirst = 10s;
constexpr Duration kLoginWaitMax = 10min;

Result<RtspMessage> expect_ok(const Result<RtspMessage>& answer, std::string_view method) {
  if (!answer || answer->status == kOk) return answer;
  return fail("the camera answers {} with {:.80}", method, answer->first_line);
}

// Gives the first port of a range such as "6000-6001" in a Transport header.
uint16_t first_of(const std::string& range) {
  return parse_number<uint16_t>(range.substr(0, range.find('-'))).value_or(0);
}

std::string session_of(const RtspMessage& answer) {
  const std::string header = answer.header("session");
  return header.substr(0, header.find(';'));
}

// A camera may name the address that its UDP comes from.
Result<Address> source_of(const std::string& transport) {
  const std::string host = parameter_of(transport, "source");
  return parse_address(absl::StrContains(host, ':') ? "[" + host + "]:1" : host + ":1");
}

class RtspSession final : public RtpTransport {
 public:
  RtspSession(RtspConnection connection, std::string url, bool has_get_parameter)
      : connection_(std::move(connection)), url_(std::move(url)), has_get_parameter_(has_get_parameter) {}

  // A camera has room for few sessions, and would keep this one until it timed out.
  ~RtspSession() override {
    if (!password_refused()) connection_.send_request("TEARDOWN", url_);
  }

  bool password_refused() const { return connection_.password_refused(); }

  Result<> play(const std::string& track) {
    Result<RtspMessage> answer =
        connection_.request("SETUP", track, "Transport: RTP/AVP/TCP;unicast;interleaved=0-1\r\n");
    if (answer && !password_refused() && !keep_tcp(*answer)) answer = set_up_udp(track);
    if (answer = expect_ok(answer, "SETUP"); !answer) return fail(answer.error());
    const std::string transport = answer->header("transport");
    connection_.set_session(session_of(*answer));
    connection_.set_channel(static_cast<uint8_t>(first_of(parameter_of(transport, "interleaved"))));
    source_ = source_of(transport).value_or(connection_.peer());
    camera_rtcp_ = {connection_.peer().ip,
                    static_cast<uint16_t>(first_of(parameter_of(transport, "server_port")) + 1)};
    if (const auto seconds = parse_number<uint16_t>(parameter_of(answer->header("session"), "timeout"));
        seconds > 0)
      timeout_ = *seconds * 1s;
    keep_alive_at_ = system_now() + timeout_ / 4;
    return expect_ok(connection_.request("PLAY", url_, "Range: npt=0.000-\r\n"), "PLAY").map([](const auto&) {
    });
  }

  int descriptor() const override { return rtp_ ? rtp_->descriptor() : connection_.descriptor(); }

  Result<Batch> receive() override {
    if (const Instant now = system_now(); now >= keep_alive_at_) {
      keep_alive_at_ = now + timeout_ / 4;
      // Some cameras heed only one of the two, whatever they list.
      const char* method = has_get_parameter_ && ++keep_alives_ % 2 == 1 ? "GET_PARAMETER" : "OPTIONS";
      if (const Result<> sent = connection_.send_request(method, url_); !sent) return fail(sent.error());
    }
    Result<Batch> interleaved = connection_.receive();
    if (!interleaved || !rtp_) return interleaved;
    const Batch all = rtp_->receive();
    const Batch own = only_the_cameras(all);
    if (all.arrivals.empty()) return own;
    strangers_since_ = own.arrivals.empty() ? std::min(strangers_since_, all.arrivals[0].at) : kNever;
    if (strangers_since_ < all.arrivals[0].at - LiveCamera::kSilenceMax / 2)
      return fail("RTP comes only from {}, which is not the camera's address",
                  ip_to_string(all.arrivals[0].from));
    return own;
  }

  void send_rtcp(ByteView datagram) override {
    if (!rtp_)
      return static_cast<void>(connection_.send_rtcp(datagram));  // receive() tells of a broken connection
    rtcp_->send(camera_rtcp_, datagram);
  }

  Batch receive_rtcp() override { return rtcp_ ? only_the_cameras(rtcp_->receive()) : Batch{}; }
  bool wants_reports() const override { return true; }
  PortCounters counters() const override { return rtp_ ? rtp_->counters() : PortCounters{}; }

 private:
  // Our ports can be reached from every network that the car is on.
  Batch only_the_cameras(const Batch& batch) {
    arrivals_.clear();
    std::ranges::copy_if(batch.arrivals, std::back_inserter(arrivals_), [this](const Arrival& arrival) {
      return arrival.from.ip == source_.ip || arrival.from.ip == connection_.peer().ip;
    });
    return {arrivals_, batch.drained};
  }

  // A camera that has only UDP may say so by agreeing, and naming UDP. That session is of no use.
  bool keep_tcp(const RtspMessage& answer) {
    if (answer.status != kOk) return false;
    const std::string transport = answer.header("transport");
    if (transport.empty() || absl::StrContains(transport, "/TCP") ||
        !parameter_of(transport, "interleaved").empty())
      return true;
    connection_.set_session(session_of(answer));
    connection_.request("TEARDOWN", url_);  // if it fails, so does the next request
    connection_.set_session("");
    return false;
  }

  // RTP has an even port, and RTCP the next.
  Result<RtspMessage> set_up_udp(const std::string& track) {
    for (int tries = 0; tries < kPortTries; ++tries) {
      auto rtp = UdpSocket::open({});
      if (!rtp) return fail(rtp.error());
      const uint16_t port = (*rtp)->local_address().port;
      if (port % 2 != 0) continue;
      auto rtcp = RtcpPort::open({.port = port});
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
  bool has_get_parameter_;
  uint32_t keep_alives_ = 0;
  Duration timeout_ = kTimeoutDefault;
  Instant keep_alive_at_ = kNever;
  std::unique_ptr<UdpSocket> rtp_;
  std::optional<RtcpPort> rtcp_;
  Address camera_rtcp_;
  Address source_;
  std::vector<Arrival> arrivals_;
  Instant strangers_since_ = kNever;  // no RTP has come from the camera since another's did
};

void put_off_login(CameraMemory& memory) {
  const int doublings = std::min(memory.refusals++, 10);
  memory.login_at = system_now() + std::min(kLoginWaitFirst * (1 << doublings), kLoginWaitMax);
}

Result<std::unique_ptr<LiveCamera>> open_at(const RtspAddress& address, const CameraSettings& settings,
                                            int redirects) {
  Result<RtspConnection> connection = RtspConnection::open(address, settings.stop);
  if (!connection) return fail(connection.error());
  const Result<RtspMessage> options = connection->request("OPTIONS", address.url);
  Result<RtspMessage> answer =
      options ? connection->request("DESCRIBE", address.url, "Accept: application/sdp\r\n") : options;
  if (connection->password_refused()) put_off_login(*settings.memory);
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
  if (const Result<> fresh = media::check_sender(*video); !fresh) return fail(fresh.error());

  std::string base = answer->header("content-base");
  base = resolve_base(address.url, base.empty() ? answer->header("content-location") : base);
  if (video->session_control.starts_with("rtsp://")) base = video->session_control;
  const bool has_get_parameter = options->header("public").find("GET_PARAMETER") != std::string::npos;
  const auto session = std::make_shared<RtspSession>(std::move(*connection), base, has_get_parameter);
  const Result<> playing = session->play(join_url(base, video->control));
  if (session->password_refused()) put_off_login(*settings.memory);
  if (!playing) return fail(playing.error());
  settings.memory->refusals = 0;
  return std::make_unique<RtpCamera>(session, *video, settings);
}

}  // namespace

Result<std::unique_ptr<LiveCamera>> open_rtsp_camera(const std::string& address,
                                                     const CameraSettings& settings) {
  if (const Duration wait = settings.memory->login_at - system_now(); wait > 0us)
    return fail("the camera refused the user or password, so it is not asked again for {:.0f} s",
                to_seconds(wait));
  return parse_rtsp_address(address).and_then(
      [&](const RtspAddress& parsed) { return open_at(parsed, settings, 0); });
}

}  // namespace sidelink::node
