// One end of the control connection between a process of a run and its parent. Messages are JSON objects,
// each delivered whole and in order. No video or cellular traffic goes this way.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "base/descriptor.h"

namespace sidelink::lab::run {

using ControlMessage = nlohmann::json;

class ControlChannel {
 public:
  explicit ControlChannel(Descriptor socket) : socket_(std::move(socket)) {}

  int descriptor() const { return socket_.get(); }

  // Neither blocks. A message to a dead process is dropped: whoever waits for it sees closed().
  void send(const ControlMessage& message);
  std::optional<ControlMessage> receive();

  // The other process has ended, and all that it sent has been received.
  bool closed() const { return closed_; }

 private:
  Descriptor socket_;
  bool closed_ = false;
};

}  // namespace sidelink::lab::run
