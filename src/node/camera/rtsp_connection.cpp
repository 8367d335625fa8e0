#include "node/camera/rtsp_connection.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <cstring>

#include "node/camera/live_camera.h"
#include "node/io/cellular_fence.h"
#include "node/io/clock.h"
#include "node/io/name_lookup.h"
#include "node/io/socket_address.h"

namespace sidelink::node {
namespace {

constexpr Duration kPatience = 5s;
constexpr int kBadRequest = 400;
constexpr int kUnauthorised = 401;
constexpr size_t kFramingBytes = 4;  // a dollar sign, the channel and the length
constexpr int kForbidden = 403;

// Whether these bytes start as an interleaved packet does, or might once more have come. A dollar sign alone
// is not enough, since some cameras leave rubbish between their packets.
bool may_begin_packet(ByteView bytes, uint8_t channel) {
  const int channel_max = std::max(channel + 1, 15);
  constexpr uint8_t kRtpVersion = 2;
  if (bytes[0] != '$') return false;
  return bytes.size() <= kFramingBytes ||
         (bytes[1] <= channel_max && bytes[kFramingBytes] >> 6 == kRtpVersion);
}

void switch_on(int socket, int level, int option) {
  const int on = 1;
  setsockopt(socket, level, option, &on, sizeof on);
}

}  // namespace

Result<RtspConnection> RtspConnection::open(RtspAddress address, std::stop_token stop) {
  RtspConnection connection(std::move(address), std::move(stop));
  return connection.connect().map([&] { return std::move(connection); });
}

Result<> RtspConnection::connect() {
  const Result<Places> places = look_up(address_.host, address_.port, stop_);
  if (!places) return fail("cannot find {}: {}", address_.host, places.error().message);
  begin_ = end_ = 0;
  std::string cause;
  for (const addrinfo* place = places->get(); place != nullptr; place = place->ai_next) {
    socket_ = Descriptor(socket(place->ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    SocketAddress peer{};
    std::memcpy(&peer, place->ai_addr, std::min<size_t>(place->ai_addrlen, sizeof peer));
    if (const Result<> kept = keep_off_cellular(descriptor(), from_socket_address(peer)); !kept) {
      cause = kept.error().message;
      continue;
    }
    int error = ::connect(descriptor(), place->ai_addr, place->ai_addrlen) == 0 ? 0 : errno;
    socklen_t size = sizeof error;
    if (error == EINPROGRESS) error = wait(POLLOUT, system_now() + kPatience) ? 0 : ETIMEDOUT;
    if (error == 0) getsockopt(descriptor(), SOL_SOCKET, SO_ERROR, &error, &size);
    cause = std::generic_category().message(error);
    if (error != 0) continue;
    peer_ = from_socket_address(peer);
    switch_on(descriptor(), IPPROTO_TCP, TCP_NODELAY);
    return {};
  }
  return fail("cannot connect: {}", cause);
}

Result<> RtspConnection::wait(short events, Instant until) const {
  while (!stop_.stop_requested() && system_now() < until)
    if (wait_for(descriptor(), events, system_now() + LiveCamera::kWaitMax)) return {};
  return fail("the camera has not answered for {} s", to_seconds(kPatience));
}

Result<RtspMessage> RtspConnection::request(std::string_view method, const std::string& url,
                                            std::string_view headers) {
  const Instant until = system_now() + kPatience;
  const auto exchange = [&] {
    answer_.reset();
    Result<> done = send_request(method, url, headers);
    while (done && !answer_)
      done = wait(POLLIN, until).and_then([this] { return fill(); }).and_then([this](bool) {
        return parse(true);
      });
    return done;
  };
  for (bool again = false;; again = true) {
    // Some cameras close the connection after they have refused a request, for its password or its transport.
    const bool refused = answer_ && answer_->status >= kBadRequest;
    Result<> done = exchange();
    if (!done && refused && system_now() < until) done = connect().and_then(exchange);
    if (!done) return fail(done.error());
    password_refused_ = answer_->status == kForbidden || (answer_->status == kUnauthorised && again);
    if (answer_->status != kUnauthorised) return *answer_;
    if (address_.user.empty())
      return fail("the camera answers 401: give its user and password in the address");
    if (again) return fail("the camera answers 401: the user or password is wrong");
  }
}

Result<> RtspConnection::send_request(std::string_view method, const std::string& url,
                                      std::string_view headers) {
  std::string text = fmt::format("{} {} RTSP/1.0\r\nCSeq: {}\r\nUser-Agent: sidelink\r\n{}", method, url,
                                 ++sequence_, headers);
  if (!session_.empty()) text += fmt::format("Session: {}\r\n", session_);
  if (refusal_) {
    const Result<std::string> answer = authorise(*refusal_, address_, method, url, ++authorised_);
    if (!answer) return fail(answer.error());
    text += fmt::format("Authorization: {}\r\n", *answer);
  }
  return send(bytes_of(text + "\r\n"));
}

Result<> RtspConnection::send_rtcp(ByteView datagram) {
  Bytes framed{'$', static_cast<uint8_t>(channel_ + 1)};
  ByteWriter(framed).put(static_cast<uint16_t>(datagram.size()));
  ByteWriter(framed).put_bytes(datagram);
  return send(framed);
}

// We send so little that a full buffer means a camera that does not read.
Result<> RtspConnection::send(ByteView bytes) {
  const ssize_t sent = ::send(descriptor(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (sent == std::ssize(bytes)) return {};
  return fail("cannot write to the camera: {}", sent < 0 ? last_error() : "it does not read");
}

Result<Batch> RtspConnection::receive() {
  const Result<bool> drained = fill();
  return drained.and_then([this](bool) { return parse(false); }).map([&] {
    return Batch{arrivals_, *drained};
  });
}

// Says whether nothing more is waiting.
Result<bool> RtspConnection::fill() {
  std::memmove(buffer_.data(), buffer_.data() + begin_, end_ - begin_);
  end_ -= std::exchange(begin_, 0);
  const ssize_t count = recv(descriptor(), buffer_.data() + end_, buffer_.size() - end_, 0);
  if (count == 0) return fail("the camera closed the connection");
  if (count < 0 && errno != EAGAIN && errno != EINTR) return fail("the connection broke: {}", last_error());
  if (count < 0) return true;
  // A camera that uses Nagle's algorithm holds a frame's last packet until the others are acknowledged.
  switch_on(descriptor(), IPPROTO_TCP, TCP_QUICKACK);
  arrived_ = system_now();
  end_ += count;
  return end_ < buffer_.size();
}

Result<> RtspConnection::parse(bool up_to_answer) {
  arrivals_.clear();
  while (begin_ < end_ && !(up_to_answer && answer_)) {
    const ByteView rest = ByteView(buffer_).subspan(begin_, end_ - begin_);
    if (may_begin_packet(rest, channel_)) {
      // Only one track is set up, so the channel does not matter, and some cameras name the wrong one.
      ByteReader in(rest);
      in.get<uint16_t>();
      const ByteView packet = in.get_bytes(in.get<uint16_t>());
      if (!in.ok()) break;
      arrivals_.push_back({peer_, arrived_, packet});
      begin_ += kFramingBytes + packet.size();
      continue;
    }
    // Until a camera has answered once, anything else shows that it does not speak RTSP.
    const std::string_view text(reinterpret_cast<const char*>(rest.data()), rest.size());
    if (!may_begin_message(text) && (sequence_ > 1 || rest[0] <= ' ')) {
      ++begin_;
      continue;
    }
    const auto message = parse_rtsp_message(text);
    if (!message) return fail(message.error());
    if (!*message) break;
    begin_ += (*message)->size;
    if ((*message)->status != 0) answer_ = *message;
    if ((*message)->status != kUnauthorised) continue;
    refusal_ = *message;
    authorised_ = 0;
  }
  return {};
}

}  // namespace sidelink::node
