#include "node/service/http_server.h"

#include <nlohmann/json.hpp>
#include <regex>

#include "node/io/cellular_fence.h"

namespace sidelink::node {
namespace {

constexpr size_t kPathBytesMax = 256;  // matching a pattern takes stack for each letter

using Routes = std::vector<std::pair<std::regex, Route>>;

std::string_view name_of(Method method) {
  return std::array{"GET", "PUT", "DELETE"}.at(static_cast<size_t>(method));
}

HttpReply dispatch(const Routes& routes, const http::Request& request) {
  if (request.path.size() > kPathBytesMax)
    return error_reply(414, fmt::format("the path is over {} bytes", kPathBytesMax));
  for (const auto& [pattern, route] : routes) {
    std::smatch match;
    if (name_of(route.method) != request.method || !std::regex_match(request.path, match, pattern)) continue;
    if (route.local_only && !is_local(request)) return error_reply(403, "this is served only on loopback");
    return route.handle(
        {match.size() > 1 ? match[1].str() : "", request.body, request.peer, request.local, request.waited});
  }
  return error_reply(404, fmt::format("there is no {} {}", request.method, request.path));
}

}  // namespace

HttpReply error_reply(int status, const std::string& reason) {
  const nlohmann::json body{{"error", reason}};
  return {status, body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n"};
}

Result<std::unique_ptr<HttpServer>> HttpServer::open(const Address& listen,
                                                     const std::vector<Route>& routes) {
  Routes compiled;
  for (const Route& route : routes) compiled.emplace_back(route.pattern, route);
  auto server =
      http::Server::open({.listen = listen,
                          .body_bytes_max = kBodyBytesMax,
                          .answer = [routes = std::move(compiled)](
                                        const http::Request& request) { return dispatch(routes, request); },
                          .refuse = error_reply,
                          .admits = keep_client_off_cellular});
  if (!server) return fail("cannot serve HTTP on {}", server.error().message);
  return std::unique_ptr<HttpServer>(new HttpServer(std::move(*server)));
}

}  // namespace sidelink::node
