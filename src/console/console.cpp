#include "console/console.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <openssl/crypto.h>

#include "base/number.h"
#include "console/answers.h"

namespace sidelink::console {
namespace {

struct Asset {
  std::string_view path;
  const char* type;
  const char* text;
};
#include "assets.inc"

// A path has a number between its two parts, if it has a second.
struct Route {
  std::string_view before;
  const char* after;
  Answer (*answer)(const Asked&);
  bool needs_month;
};
constexpr std::array kRoutes{
    Route{"/v1/sites", nullptr, answer_sites, false},   Route{"/v1/sites/", "", answer_site, false},
    Route{"/v1/month", nullptr, answer_month, true},    Route{"/v1/splits", nullptr, answer_splits, true},
    Route{"/v1/cars", nullptr, answer_cars, true},      Route{"/v1/cars/", "", answer_car, true},
    Route{"/v1/bill", nullptr, answer_bill, false},     Route{"/v1/cars/", "/hours", answer_hours, false},
    Route{"/v1/senders", nullptr, answer_senders, true}};

std::optional<uint32_t> match(const Route& route, std::string_view path) {
  if (route.after == nullptr) return path == route.before ? std::optional(0U) : std::nullopt;
  if (!path.starts_with(route.before)) return {};
  path.remove_prefix(route.before.size());
  if (!path.ends_with(route.after)) return {};
  return parse_number<uint32_t>(path.substr(0, path.size() - std::strlen(route.after)));
}

// A program sends it as a bearer. A browser asks its user for a name, which is ignored, and a password.
bool has_token(const http::Request& request, const std::string& token) {
  const std::string& header = request.authorization;
  const std::string rest = header.substr(header.find(' ') + 1);
  std::string given = absl::StartsWithIgnoreCase(header, "Bearer ") ? rest : "";
  if (absl::StartsWithIgnoreCase(header, "Basic ") && absl::Base64Unescape(rest, &given))
    given.erase(0, given.find(':') + 1);
  return CRYPTO_memcmp(wire::sha256(bytes_of(given)).data(), wire::sha256(bytes_of(token)).data(),
                       sizeof(wire::Digest)) == 0;
}

std::string dump(const Json& body) {
  return body.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

http::Response respond(Json body, bool as_csv) {
  http::Response response{.status = body.contains("reading") ? 202 : 200};
  if (body.contains("next") && body.at("next").is_string())
    response.headers.emplace_back("Link",
                                  fmt::format("<{}>; rel=\"next\"", body.at("next").get<std::string>()));
  if (!as_csv || !body.contains("rows")) {
    response.body = dump(body);
    return response;
  }
  for (Json& row : body.at("rows")) row["sure"] = row.value("sure", body.at("sure").get<bool>());
  response.body = csv_of(body.at("rows"));
  response.type = "text/csv; charset=utf-8";
  return response;
}

}  // namespace

http::Response Console::refuse(int status, const std::string& reason) {
  http::Response response{status, dump({{"error", reason}})};
  if (status == 401) response.headers.emplace_back("WWW-Authenticate", "Basic realm=\"sidelink console\"");
  if (status == 405) response.headers.emplace_back("Allow", "GET, HEAD");
  return response;
}

http::Response Console::dispatch(const http::Request& request) {
  if (!token_ && !is_local(request)) return refuse(403, "without a token, this is served only as localhost");
  if (token_ && !has_token(request, *token_))
    return refuse(401, "give the console's token, as a bearer or a password");
  if (request.method != "GET") return refuse(405, "the console only reads");
  if (const auto asset = std::ranges::find(kAssets, request.path, &Asset::path); asset != kAssets.end())
    return {.body = asset->text, .type = asset->type};
  for (const Route& route : kRoutes) {
    const std::optional<uint32_t> number = match(route, request.path);
    if (!number) continue;
    const Picture picture = watcher_.picture();
    if (!picture.sites) return refuse(503, "the relays are being asked for the first time");
    if (route.needs_month && !picture.month)
      return refuse(503, picture.month_error.empty() ? "the month is being read for the first time"
                                                     : picture.month_error);
    Query query(request.query);
    const bool has_rows = route.after == nullptr || *route.after != '\0';
    const bool as_csv = has_rows && query.choice("format", {"json", "csv"}) == "csv";
    Answer answer = route.answer({picture, request.path, *number, query, bills_});
    return answer ? respond(std::move(*answer), as_csv)
                  : refuse(answer.error().status, answer.error().reason);
  }
  return refuse(404, "there is no such path; /v1/openapi.json lists them");
}

http::Response Console::answer(const http::Request& request) {
  http::Response response = dispatch(request);
  response.headers.insert(response.headers.end(),
                          {{"Content-Security-Policy", "default-src 'self'; base-uri 'none'"},
                           {"X-Content-Type-Options", "nosniff"},
                           {"Cache-Control", "no-store"}});
  return response;
}

}  // namespace sidelink::console
