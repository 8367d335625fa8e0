// The last ledger report of each stream that the car has left. It is paid for from a fund that the stream
// set aside, and tried up to three times, 600 ms apart.
#pragma once

#include "car/common/purse.h"
#include "car/path/heartbeats.h"

namespace sidelink::car {

class Closings {
 public:
  Closings(const Context& context, Heartbeats& heartbeats) : context_(context), heartbeats_(heartbeats) {}

  size_t try_bytes() const;  // what a small report and its reply are billed

  void begin(StreamId stream, Purse& purse, Instant now);
  void end(StreamId stream);  // it was answered, or the car has joined that stream again
  bool empty() const { return closings_.empty(); }

  // Gives its next wake-up. `attached`: the modem is up, and there is a current session.
  Instant tick(bool attached, Instant now);

 private:
  struct Closing {
    StreamId stream{};
    size_t bytes_left = 0;
    Instant due;
    Instant expires;
  };

  void send(Closing& closing, Instant now);

  const Context& context_;
  Heartbeats& heartbeats_;
  std::vector<Closing> closings_;
};

}  // namespace sidelink::car
