// Serves the demo's page on loopback, and holds what it shows. Any thread may call it.
//
//   GET /             the page           PUT /watching/TAB   keeps the demo going for a few seconds more
//   GET /state        the figures        PUT /buttons/NAME   burst, jam, handoff, kill or finish
//   GET /picture      the next picture   PUT /leaving/TAB    that tab has read the verdict
//   GET /corner       the same of the corner
//   GET /report/NAME  once there is one
//   GET /keeper.js    the page's service worker
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>

#include "base/time.h"
#include "media/picture/picture.h"
#include "node/service/http_server.h"

namespace sidelink::lab::demo {

class LivePage {
 public:
  enum Strip : uint8_t { kViews, kCorner };
  using Buttons = std::function<Result<>(const std::string& name)>;

  static Result<std::unique_ptr<LivePage>> open(uint16_t port);  // zero: any free one

  std::string address() const;

  void show(const char* part, nlohmann::json figures);
  void show(Strip strip, std::shared_ptr<const media::Picture> picture);

  // Gives its path, which no other demo's report has. So an old link never opens a later demo's.
  std::string serve_report(std::string html);

  // They are called on the server's threads. Once this has returned, the earlier ones are no longer in use.
  void set_buttons(Buttons buttons);

  bool watched();          // whether any tab has the page open, even unseen
  void wait_until_left();  // by every such tab; for a few seconds at most

 private:
  LivePage() = default;
  std::vector<node::Route> routes();
  node::HttpReply state();
  node::HttpReply report(const std::string& name);
  node::HttpReply note_tab(const std::string& tab, Instant open_until);
  bool any_tab_open();
  node::HttpReply next_picture(Strip strip);
  node::HttpReply press(const std::string& name);

  std::mutex mutex_;
  std::condition_variable changed_;
  nlohmann::json state_ = nlohmann::json::object();
  std::string report_;
  std::string report_name_;
  std::map<std::string, Instant> open_until_;  // by tab
  std::array<std::shared_ptr<const media::Picture>, 2> pictures_;
  std::mutex buttons_mutex_;
  Buttons buttons_;
  std::unique_ptr<node::HttpServer> server_;  // last, so that its threads end first
};

}  // namespace sidelink::lab::demo
