#include "lab/demo/live_page.h"

#include "lab/report/report.h"
#include "media/codec/jpeg.h"
#include "media/display/display.h"
#include "node/io/clock.h"

namespace sidelink::lab::demo {
namespace {

#include "assets.inc"

constexpr Duration kOpenLasts = 5s;  // enough for a reload, and for a hidden tab, which asks once a second
constexpr const char* kHtml = "text/html; charset=utf-8";
constexpr const char* kOtherReport =
    "<!DOCTYPE html><title>sidelink demo</title><p>That report is of an earlier demo, which left it in its "
    "folder as report.html. <a href=/>Another demo</a> is running here now.";

}  // namespace

Result<std::unique_ptr<LivePage>> LivePage::open(uint16_t port) {
  std::unique_ptr<LivePage> page(new LivePage);
  auto server = node::HttpServer::open(loopback_address(port), page->routes());
  if (!server) return fail(server.error());
  page->server_ = std::move(*server);
  return page;
}

// Whatever changes the run is a PUT, which a browser does not send for another site's page.
std::vector<node::Route> LivePage::routes() {
  using node::HttpReply, node::HttpRequest, node::Method;
  const HttpReply page{.body = lab::report::assemble_page(kPage, kScript), .type = kHtml};
  std::vector<node::Route> routes{
      {Method::kGet, "/", [page](const HttpRequest&) { return HttpReply(page); }},
      {Method::kGet, "/keeper.js",
       [](const HttpRequest&) { return HttpReply{.body = kKeeper, .type = "text/javascript"}; }},
      {Method::kGet, "/state", [this](const HttpRequest&) { return state(); }},
      {Method::kGet, R"(/report/(\w{1,32}))",
       [this](const HttpRequest& request) { return report(request.captured); }},
      {Method::kGet, "/picture", [this](const HttpRequest&) { return next_picture(kViews); }},
      {Method::kGet, "/corner", [this](const HttpRequest&) { return next_picture(kCorner); }},
      {Method::kPut, R"(/watching/(\w{1,32}))",
       [this](const HttpRequest& request) {
         return note_tab(request.captured, node::system_now() + kOpenLasts);
       }},
      {Method::kPut, R"(/leaving/(\w{1,32}))",
       [this](const HttpRequest& request) { return note_tab(request.captured, kLongAgo); }},
      {Method::kPut, R"(/buttons/(\w+))",
       [this](const HttpRequest& request) { return press(request.captured); }}};
  for (node::Route& route : routes) route.local_only = true;
  return routes;
}

std::string LivePage::address() const { return fmt::format("http://{}/", to_string(server_->address())); }

void LivePage::show(const char* part, nlohmann::json figures) {
  const std::scoped_lock lock(mutex_);
  state_[part] = std::move(figures);
}

void LivePage::show(Strip strip, std::shared_ptr<const media::Picture> picture) {
  const std::scoped_lock lock(mutex_);
  pictures_.at(strip) = std::move(picture);
  changed_.notify_all();
}

void LivePage::set_buttons(Buttons buttons) {
  const std::scoped_lock lock(buttons_mutex_);
  buttons_ = std::move(buttons);
}

bool LivePage::any_tab_open() {
  std::erase_if(open_until_, [](const auto& tab) { return tab.second <= node::system_now(); });
  return !open_until_.empty();
}

bool LivePage::watched() {
  const std::scoped_lock lock(mutex_);
  return any_tab_open();
}

void LivePage::wait_until_left() {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, kOpenLasts, [this] { return !any_tab_open(); });
}

node::HttpReply LivePage::note_tab(const std::string& tab, Instant open_until) {
  const std::scoped_lock lock(mutex_);
  open_until_[tab] = open_until;
  changed_.notify_all();
  return {.body = "{}"};
}

std::string LivePage::serve_report(std::string html) {
  const std::scoped_lock lock(mutex_);
  report_ = std::move(html);
  report_name_ = std::to_string(std::chrono::system_clock::now().time_since_epoch() / 1ms);
  return "/report/" + report_name_;
}

node::HttpReply LivePage::report(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  if (name != report_name_) return {.status = 404, .body = kOtherReport, .type = kHtml};
  return {.body = report_, .type = kHtml};
}

node::HttpReply LivePage::state() {
  const std::scoped_lock lock(mutex_);
  return {.body = state_.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)};
}

// Never one that was already there, so a browser cannot be handed a stale picture.
node::HttpReply LivePage::next_picture(Strip strip) {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const media::Picture> old = pictures_.at(strip);
  if (!changed_.wait_for(lock, media::kViewLostAfter, [&] { return pictures_.at(strip) != old; }))
    return {.status = 204};
  const std::shared_ptr<const media::Picture> picture = pictures_.at(strip);
  lock.unlock();
  const Result<Bytes> jpeg = media::to_jpeg(*picture);
  if (!jpeg) return node::error_reply(500, jpeg.error().message);
  return {.body = std::string(jpeg->begin(), jpeg->end()), .type = "image/jpeg"};
}

node::HttpReply LivePage::press(const std::string& name) {
  const std::scoped_lock lock(buttons_mutex_);
  const Result<> pressed = buttons_ ? buttons_(name) : fail("the cameras are not running");
  return pressed ? node::HttpReply{.body = "{}"} : node::error_reply(409, pressed.error().message);
}

}  // namespace sidelink::lab::demo
