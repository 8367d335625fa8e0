#include "node/car/local_api.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/number.h"
#include "node/car/car_service.h"

namespace sidelink::node {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kRefusalsLoggedEvery = 60s;

constexpr int kBadRequest = 400;
constexpr int kForbidden = 403;
constexpr int kNotFound = 404;
constexpr int kConflict = 409;

constexpr Duration kOpeningWait = 800ms;

HttpReply reply(const Json& body) {
  return {200, body.dump(2, ' ', false, Json::error_handler_t::replace) + "\n"};
}

std::string text_of(StreamId stream) { return fmt::format("{:016x}", raw(stream)); }
Json text_or_null(const std::string& text) { return text.empty() ? Json() : Json(text); }

Json named(const wire::Settings& settings) {
  Json all = Json::object();
  for (const wire::SettingRule& rule : wire::kSettingRules) {
    if (const auto given = settings.find(rule.setting); given != settings.end())
      all[std::string(rule.name)] = rule.is_switch ? Json(given->second != 0) : Json(given->second);
  }
  return all;
}

Json json_of(const car::MonthStatus& month) {
  return {{"bytes", month.bytes},
          {"whole", month.whole},
          {"limit_bytes", month.limit ? Json(*month.limit) : Json()},
          {"no_repairs", text_or_null(describe(month.bar))}};
}

const char* text_of(Codec codec) { return kCodecNames.at(static_cast<size_t>(codec)); }

Json json_of(const std::optional<Coverage>& coverage) {
  if (!coverage) return {};
  const auto [x, y, width, height] = coverage->window;
  Json covers{{"share", coverage->share()}, {"window", {}}, {"reason", {}}, {"unverified", coverage->still}};
  if (coverage->whole()) return covers;
  covers["window"] = {{"x", x}, {"y", y}, {"width", width}, {"height", height}};
  covers["reason"] = text_or_null(std::string(describe(coverage->cause)));
  return covers;
}

Json json_of(const car::ChannelStatus& channel) {
  return {{"standing", wire::kStandingNames.at(raw(channel.standing))},
          {"streams", channel.streams},
          {"streams_waiting", channel.streams_waiting},
          {"fair_mbps", channel.fair_bytes_per_s ? Json(*channel.fair_bytes_per_s * 8 / 1e6) : Json()},
          {"load", channel.load},
          {"load_is_read", channel.load_is_read},
          {"turn_wait_ms", to_ms(channel.turn_wait)}};
}

const char* state_of(const WatchStatus& watch) {
  if (!watch.refusal.empty()) return "refused";
  if (watch.state == car::WatchState::kWatching) return "watching";
  return watch.state == car::WatchState::kJoining ? "joining" : "waiting";
}

HttpReply offers(CarService& service) {
  Json all = Json::array();
  const std::vector<car::HeardOffer> heard = service.watching().offers();
  const Instant now = system_now();
  for (const car::HeardOffer& offer : heard) {
    Json position;
    if (const auto& pose = offer.pose) {
      const Position at = pose->position_at(now);
      position = {{"latitude", at.latitude},
                  {"longitude", at.longitude},
                  {"heading", pose->heading ? Json(*pose->heading) : Json()},
                  {"speed", pose->speed},
                  {"altitude", pose->altitude ? Json(*pose->altitude) : Json()},
                  {"age_ms", (now - pose->at) / 1ms}};
    }
    all.push_back({{"car", raw(offer.car)},
                   {"stream", text_of(offer.stream)},
                   {"codec", text_of(offer.codec)},
                   {"full", offer.full},
                   {"roadside", offer.pose && offer.pose->roadside},
                   {"position", position}});
  }
  return reply(all);
}

Json json_of(CarService& service, const std::optional<FollowerStatus>& follower) {
  if (!follower) return {};
  return {{"output", text_or_null(service.watching().name_of_output(follower->screen))},
          {"car", follower->car ? Json(raw(*follower->car)) : Json()},
          {"metres", follower->metres ? Json(std::lround(*follower->metres)) : Json()},
          {"reason", text_or_null(follower->reason)}};
}

Json json_of_corner(CarService& service, const std::optional<FollowerStatus>& follower) {
  if (!follower) return {};
  Json corner = json_of(service, follower);
  corner["camera"] = {};
  if (const auto& seen = follower->vantage.corner)
    corner["camera"] = {{"roadside", seen->roadside},
                        {"metres_right", std::lround(seen->metres_right())},
                        {"degrees_right", std::lround(seen->looks)}};
  return corner;
}

HttpReply status(CarService& service) {
  const CarStatus now = service.status();
  Json watching = Json::array();
  for (const WatchStatus& watch : now.watches)
    watching.push_back({{"car", raw(watch.car)},
                        {"output", text_or_null(service.watching().name_of_output(watch.screen))},
                        {"state", state_of(watch)},
                        {"reason", text_or_null(watch.reason)},
                        {"view_lost", watch.view_lost},
                        {"covers", json_of(watch.coverage)}});

  Json streaming;
  if (now.streaming)
    streaming = {
        {"stream", now.stream ? Json(text_of(*now.stream)) : Json()},
        {"receivers", now.receivers},
        {"below_floor", now.below_floor},
        {"floor_warning", text_or_null(now.floor_warning)},
        {"covers", json_of(now.coverage)},
        {"trouble", text_or_null(now.radio_trouble.empty() ? now.source_trouble : now.radio_trouble)}};
  return reply({{"car", raw(now.car)},
                {"site", raw(now.site)},
                {"path", name_of(now.path)},
                {"relay", now.relay ? Json(raw(*now.relay)) : Json()},
                {"path_trouble", text_or_null(now.path_trouble)},
                {"shared_clock", name_of(now.shared_clock)},
                {"round_trip_ms", now.round_trip ? Json(to_ms(now.round_trip->took)) : Json()},
                {"modem_up", now.modem_up},
                {"modem_trouble", text_or_null(now.modem_trouble)},
                {"radio_trouble", text_or_null(now.radio_trouble)},
                {"entries_held", now.entries_held},
                {"clock_trouble", text_or_null(now.clock_trouble)},
                {"disk_trouble", text_or_null(now.disk_trouble)},
                {"output_trouble", text_or_null(service.watching().output_trouble())},
                {"gpsd_trouble", text_or_null(now.gpsd_trouble)},
                {"settings_version", now.settings_version},
                {"settings", named(now.settings)},
                {"month", json_of(now.month)},
                {"channel", json_of(now.channel)},
                {"streaming", streaming},
                {"ahead", json_of(service, now.ahead)},
                {"corner", json_of_corner(service, now.corner)},
                {"watching", watching}});
}

HttpReply answer(CarService& service, const Result<>& outcome, int failure) {
  return outcome ? status(service) : error_reply(failure, outcome.error().message);
}

Result<Json> object_of(const HttpRequest& request, std::initializer_list<std::string_view> keys) {
  const Json body = request.body.empty() ? Json::object() : Json::parse(request.body, nullptr, false);
  if (!body.is_object()) return fail("the body must be a JSON object");
  for (const auto& item : body.items())
    if (std::ranges::count(keys, item.key()) == 0) return fail("unknown key \"{}\"", item.key());
  return body;
}

Result<Target> target_of(const HttpRequest& request) {
  if (request.captured == "ahead") return Target::ahead();
  if (request.captured == "corner") return Target::corner();
  const std::optional<uint32_t> number = parse_number<uint32_t>(request.captured);
  if (!number) return fail("\"{}\" is not a car's number", request.captured);
  return Target{CarId{*number}};
}

HttpReply put_site(CarService& service, const HttpRequest& request) {
  const auto apply = [&](const Json& body) -> Result<> {
    const Json site = body.value("site", Json());
    if (!site.is_number_unsigned() || site.get<uint64_t>() >= raw(kNoSite))
      return fail("site must be a site's number");
    return service.position().set_site(SiteId{site.get<uint16_t>()});
  };
  return answer(service, object_of(request, {"site"}).and_then(apply), kBadRequest);
}

HttpReply put_cell(CarService& service, const HttpRequest& request) {
  const auto apply = [&](const Json& body) -> Result<> {
    if (!body.value("cell", Json()).is_string())
      return fail("cell must be a string, such as \"310-260-1234\"");
    return service.position().set_cell(body["cell"].get<std::string>());
  };
  return answer(service, object_of(request, {"cell"}).and_then(apply), kBadRequest);
}

HttpReply put_position(CarService& service, const HttpRequest& request) {
  static constexpr double kTimeMsMax = 1e13;
  const std::initializer_list<std::string_view> keys{"latitude", "longitude", "heading", "speed",
                                                     "accuracy", "age_ms",    "time_ms", "altitude"};
  const auto apply = [&](const Json& body) -> Result<> {
    for (const std::string_view key : keys) {
      const Json value = body.value(std::string(key), Json());
      const bool needed = key == "latitude" || key == "longitude";
      if (!value.is_number() && (needed || !value.is_null())) return fail("{} must be a number", key);
    }
    const auto given = [&](const char* key) {
      return body.value(key, Json()).is_null() ? std::nullopt : std::optional(body[key].get<double>());
    };
    std::optional<Duration> time;
    if (const std::optional<double> ms = given("time_ms")) {
      if (*ms < 0 || *ms > kTimeMsMax) return fail("time_ms must be from 0 to {}", kTimeMsMax);
      time = from_ms(*ms);
    }
    const Duration age = from_ms(std::clamp(given("age_ms").value_or(0), -1.0, 1e9));
    return service.position().set_fix({body["latitude"], body["longitude"], given("heading"), given("speed"),
                                       given("accuracy"), age < 0us ? age : age + request.waited, time, false,
                                       given("age_ms").has_value(), given("altitude")});
  };
  return answer(service, object_of(request, keys).and_then(apply), kBadRequest);
}

Result<car::Intent> intent_of(const Json& body) {
  car::Intent intent;
  if (const Json turn = body.value("turn", Json()); !turn.is_null()) {
    if (turn != "left" && turn != "right" && turn != "straight")
      return fail(R"(turn must be "left", "right" or "straight")");
    intent.turn = turn == "left"    ? car::Turn::kLeft
                  : turn == "right" ? car::Turn::kRight
                                    : car::Turn::kStraight;
  }
  if (const Json metres = body.value("metres", Json()); !metres.is_null()) {
    if (!metres.is_number()) return fail("metres must be a number");
    intent.metres = metres.get<double>();
  }
  const Json route = body.value("route", Json());
  if (!route.is_null() && !route.is_array()) return fail("route must be a list of points");
  for (const Json& point : route) {
    if (!point.is_array() || point.size() != 2 || !point[0].is_number() || !point[1].is_number())
      return fail("point {} of the route must be [latitude, longitude]", intent.route.size() + 1);
    intent.route.push_back({point[0], point[1]});
  }
  return intent;
}

HttpReply put_intent(CarService& service, const HttpRequest& request) {
  const auto apply = [&](car::Intent intent) { return service.watching().intend(std::move(intent)); };
  return answer(service, object_of(request, {"turn", "metres", "route"}).and_then(intent_of).and_then(apply),
                kBadRequest);
}

HttpReply delete_intent(CarService& service, const HttpRequest&) {
  return answer(service, service.watching().intend({}), kConflict);
}

HttpReply put_service(CarService& service, const HttpRequest& request) {
  const auto apply = [&](const Json& body) -> Result<> {
    if (!body.value("available", Json()).is_boolean()) return fail("available must be true or false");
    service.links().set_service(body["available"]);
    return {};
  };
  return answer(service, object_of(request, {"available"}).and_then(apply), kBadRequest);
}

HttpReply put_channel(CarService& service, const HttpRequest& request) {
  const auto apply = [&](const Json& body) -> Result<> {
    if (!body.value("busy", Json()).is_number()) return fail("busy must be a number from 0 to 1");
    return service.links().set_channel_busy(body["busy"]);
  };
  return answer(service, object_of(request, {"busy"}).and_then(apply), kBadRequest);
}

HttpReply put_urgency(CarService& service, const HttpRequest& request) {
  const auto apply = [&](const Json& body) -> Result<> {
    if (!body.value("urgent", Json()).is_boolean()) return fail("urgent must be true or false");
    service.watching().set_urgent(body["urgent"]);
    return {};
  };
  return answer(service, object_of(request, {"urgent"}).and_then(apply), kBadRequest);
}

HttpReply put_horizon(CarService& service, const HttpRequest& request) {
  const auto apply = [&](const Json& body) -> Result<> {
    if (!body.value("x", Json()).is_number() || !body.value("y", Json()).is_number())
      return fail("x and y must be numbers");
    return service.streaming().set_horizon(media::Horizon{body["x"], body["y"]});
  };
  return answer(service, object_of(request, {"x", "y"}).and_then(apply), kBadRequest);
}

HttpReply delete_horizon(CarService& service, const HttpRequest&) {
  return answer(service, service.streaming().set_horizon(std::nullopt), kConflict);
}

HttpReply put_streaming(CarService& service, const HttpRequest& request) {
  if (const Result<Json> body = object_of(request, {}); !body)
    return error_reply(kBadRequest, body.error().message);
  return answer(service, service.streaming().start_streaming(kOpeningWait), kConflict);
}

HttpReply put_watching(CarService& service, const HttpRequest& request) {
  const Result<Target> car = target_of(request);
  const Result<Json> body = object_of(request, {"output"});
  if (!car || !body) return error_reply(kBadRequest, (car ? body.error() : car.error()).message);
  std::optional<std::string> output;
  if (body->contains("output")) {
    if (!(*body)["output"].is_string()) return error_reply(kBadRequest, "output must be an output's name");
    output = (*body)["output"].get<std::string>();
  }
  return answer(service, service.watching().watch(*car, output, system_now() - request.waited), kConflict);
}

HttpReply delete_watching(CarService& service, const HttpRequest& request) {
  const Result<Target> car = target_of(request);
  if (!car) return error_reply(kBadRequest, car.error().message);
  if (!service.watching().unwatch(*car))
    return error_reply(kNotFound, fmt::format("{} {} is not being watched",
                                              car->aim == Aim::kCorner ? "the" : "car", request.captured));
  return status(service);
}

HttpReply delete_streaming(CarService& service, const HttpRequest&) {
  if (service.streaming().is_given_pictures())
    return error_reply(kConflict,
                       "this car's own program or pipeline gives it pictures, and only that can stop them");
  service.streaming().stop_streaming();
  return status(service);
}

HttpReply delete_site(CarService& service, const HttpRequest&) {
  return answer(service, service.position().set_site(std::nullopt), kConflict);
}

}  // namespace

std::vector<Route> local_api_routes(CarService& service, const OwnUsers& users) {
  const auto logged_at = std::make_shared<std::atomic<Instant>>(kLongAgo);
  const auto route = [&service, &users, &logged_at](Method method, const char* pattern,
                                                    HttpReply (*handle)(CarService&, const HttpRequest&)) {
    const auto guarded = [&service, &users, logged_at, method, handle](const HttpRequest& request) {
      const Result<> allowed =
          method == Method::kGet ? Result<>() : users.own(Transport::kTcp, request.peer, request.local);
      if (allowed) return handle(service, request);
      // A client that has closed its socket never sees the answer.
      if (const Instant now = system_now(); logged_at->load() + kRefusalsLoggedEvery < now) {
        *logged_at = now;
        spdlog::warn("a request to the local API was refused: {}", allowed.error().message);
      }
      return error_reply(kForbidden, allowed.error().message);
    };
    return Route{method, pattern, guarded, true};
  };
  return {route(Method::kGet, "/v1/status", [](CarService& car, const HttpRequest&) { return status(car); }),
          route(Method::kGet, "/v1/offers", [](CarService& car, const HttpRequest&) { return offers(car); }),
          route(Method::kPut, "/v1/site", put_site),
          route(Method::kDelete, "/v1/site", delete_site),
          route(Method::kPut, "/v1/cell", put_cell),
          route(Method::kPut, "/v1/position", put_position),
          route(Method::kPut, "/v1/intent", put_intent),
          route(Method::kDelete, "/v1/intent", delete_intent),
          route(Method::kPut, "/v1/service", put_service),
          route(Method::kPut, "/v1/channel", put_channel),
          route(Method::kPut, "/v1/urgency", put_urgency),
          route(Method::kPut, "/v1/horizon", put_horizon),
          route(Method::kDelete, "/v1/horizon", delete_horizon),
          route(Method::kPut, "/v1/streaming", put_streaming),
          route(Method::kDelete, "/v1/streaming", delete_streaming),
          route(Method::kPut, "/v1/watching/([^/]{1,32})", put_watching),
          route(Method::kDelete, "/v1/watching/([^/]{1,32})", delete_watching)};
}

}  // namespace sidelink::node
