// A network that has held a car's attaches delivers them all at once. The car waits for none of their
// answers, and its stream's budget has kept room for only so many. So a relay answers no faster than the car
// can have sent them, in whatever order they come, and remembers that for longer than the cap's window.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "wire/attach.h"

namespace sidelink::relay {

class AttachPaces {
 public:
  // For an attach that has been proved. It counts the answer, if it allows one.
  bool allows_answer(StreamId stream, const wire::Attach& attach, Instant arrived);

 private:
  using Key = std::tuple<StreamId, CarId, WriterId>;
  struct Pace {
    uint32_t number = 0;  // of the newest attach
    Instant arrived;
    Instant last_heard;
    double answers_ahead = -1;
  };

  void forget_old(Instant now);

  absl::flat_hash_map<Key, Pace> paces_;
  std::deque<std::pair<Instant, Key>> order_;  // each once, by when it is next looked at
};

}  // namespace sidelink::relay
