// The small HTTP server beside a car or relay. Handlers run on its threads, never on the event loop's.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "http/server.h"

namespace sidelink::node {

struct HttpRequest {
  std::string captured;  // the first group of the route's pattern
  std::string body;
  Address peer;
  Address local;
  Duration waited{};  // unread
};

using HttpReply = http::Response;

HttpReply error_reply(int status, const std::string& reason);

// There is no POST, which a web page could send to loopback unasked; browsers ask first for these.
enum class Method : uint8_t { kGet, kPut, kDelete };

struct Route {
  Method method;
  std::string pattern;  // a regular expression for the whole path
  std::function<HttpReply(const HttpRequest&)> handle;
  // Refused to other machines, and to pages that reach loopback under a foreign name.
  bool local_only = false;
};

class HttpServer {
 public:
  static constexpr size_t kBodyBytesMax = 4096;

  static Result<std::unique_ptr<HttpServer>> open(const Address& listen, const std::vector<Route>& routes);

  Address address() const { return server_->address(); }

 private:
  explicit HttpServer(std::unique_ptr<http::Server> server) : server_(std::move(server)) {}
  std::unique_ptr<http::Server> server_;
};

}  // namespace sidelink::node
