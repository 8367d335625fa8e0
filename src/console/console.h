// The console as HTTP sees it: who may ask, the page's files, and the paths of the API. It changes nothing.
#pragma once

#include "console/bills.h"
#include "console/watcher.h"
#include "http/server.h"

namespace sidelink::console {

class Console {
 public:
  // Without a token, it serves only this machine. The sources must outlive it.
  Console(const Sources& sources, std::optional<std::string> token)
      : token_(std::move(token)), watcher_(sources), bills_(sources) {}

  Watcher& watcher() { return watcher_; }
  http::Response answer(const http::Request& request);  // from any thread
  static http::Response refuse(int status, const std::string& reason);

 private:
  http::Response dispatch(const http::Request& request);

  const std::optional<std::string> token_;
  Watcher watcher_;
  Bills bills_;
};

}  // namespace sidelink::console
