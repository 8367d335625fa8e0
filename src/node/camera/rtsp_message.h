// RTSP's text (RFC 2326): addresses, messages, and Basic and Digest passwords (RFC 7617 and 7616).
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace sidelink::node {

struct RtspAddress {
  std::string url;  // without the user and password
  std::string host;
  std::string port;
  std::string user;
  std::string password;
};
Result<RtspAddress> parse_rtsp_address(const std::string& text);

// What a Content-Base header means as a whole address, in answer to a request for `url`.
std::string resolve_base(const std::string& url, const std::string& base);
// Where an SDP's control attribute points.
std::string join_url(const std::string& base, const std::string& control);

struct RtspMessage {
  static constexpr size_t kBytesMax = 64 << 10;

  std::string first_line;
  int status = 0;                                            // zero in a request of the camera's own
  std::vector<std::pair<std::string, std::string>> headers;  // names in lower case
  std::string body;
  size_t size = 0;

  std::string header(std::string_view name) const;
};
// Whether `text` starts as a message does, or might once more of it has come.
bool may_begin_message(std::string_view text);
// The message that `text` starts with, or none if more must come.
Result<std::optional<RtspMessage>> parse_rtsp_message(std::string_view text);

// What follows `key=` in a list such as a Transport header's, without its quotes.
std::string parameter_of(const std::string& list, std::string_view key);

// The value of an Authorization header that answers that refusal. `count` is of the answers so far, from 1.
Result<std::string> authorise(const RtspMessage& refusal, const RtspAddress& address, std::string_view method,
                              const std::string& url, uint32_t count);

}  // namespace sidelink::node
