#include "lab/run/control_channel.h"

#include <sys/socket.h>

namespace sidelink::lab::run {

void ControlChannel::send(const ControlMessage& message) {
  const std::string text = message.dump(-1, ' ', false, ControlMessage::error_handler_t::replace);
  ::send(socket_.get(), text.data(), text.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

std::optional<ControlMessage> ControlChannel::receive() {
  ssize_t size = recv(socket_.get(), nullptr, 0, MSG_DONTWAIT | MSG_PEEK | MSG_TRUNC);
  // A process that ends with messages unread is reported once, ahead of its own last messages.
  if (size < 0 && errno == ECONNRESET)
    size = recv(socket_.get(), nullptr, 0, MSG_DONTWAIT | MSG_PEEK | MSG_TRUNC);
  if (size <= 0) {
    closed_ = size == 0 || (errno != EAGAIN && errno != EINTR);
    return std::nullopt;
  }
  std::string text(size, '\0');
  if (recv(socket_.get(), text.data(), text.size(), MSG_DONTWAIT) != size) return std::nullopt;
  return ControlMessage::parse(text);
}

}  // namespace sidelink::lab::run
